package export

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strings"
)

// scanDocuments returns the lines that progress describes, after the header.
func (p *producer) scanDocuments() *bufio.Scanner {
	lines := bufio.NewScanner(io.NewSectionReader(p.output, 0, p.progress.ByteCount))
	lines.Buffer(nil, math.MaxInt)
	lines.Scan()
	return lines
}

// verifyDocuments compares each native and each text with its hash in the load file.
func (p *producer) verifyDocuments() error {
	lines := p.scanDocuments()
	for lines.Scan() {
		for pathColumn, hashColumn := range map[string]string{"NATIVEPATH": "SHA256", "TEXTPATH": "TEXTSHA256"} {
			name := strings.ReplaceAll(getLoadFileValue(lines.Text(), pathColumn), `\`, "/")
			if name == "" {
				continue
			}
			actual, err := hashFile(p.resolvePath(name))
			if err != nil {
				return fmt.Errorf("verify the production: %w", err)
			}
			if actual.SHA256 != getLoadFileValue(lines.Text(), hashColumn) {
				return fmt.Errorf("file %q has changed since it was produced", p.resolvePath(name))
			}
		}
	}
	return lines.Err()
}

// verifyProducedRows checks that the export starts with the rows of the load file, which writeDocuments skips by their number.
// An export that was restored from an older copy can have others in those positions. It returns the rows whose native has been
// saved since they were produced, and those whose attachments were not read.
func (p *producer) verifyProducedRows() (lateFamilies []*family, _ error) {
	file, err := os.Open(p.getRowsPath() + itemsSuffix)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	replacements, isReplacement := p.progress.Production.ReplacementByControlNumber, map[string]bool{}
	for _, controlNumber := range replacements {
		isReplacement[controlNumber] = true
	}
	hasUnreadAttachments := map[string]bool{}
	for _, controlNumber := range p.progress.Production.UnreadAttachmentsNumbers {
		hasUnreadAttachments[controlNumber] = true
	}
	items, lines := json.NewDecoder(file), p.scanDocuments()
	for lines.Scan() {
		getValue := func(column string) string { return getLoadFileValue(lines.Text(), column) }
		controlNumber := getValue("BEGDOC")
		if getValue("PARENTDOC") != "" || isReplacement[controlNumber] {
			continue
		}
		var item Item
		if err := items.Decode(&item); err != nil && !errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("read the item list: %w", err)
		}
		if !isLoadFileValue(getValue("SOURCE"), item.Source) || !isLoadFileValue(getValue("SOURCEID"), item.ID) {
			return nil, fmt.Errorf("%q is not the export from which document %s was produced; restore the directory as the last run has left it",
				p.OutputPath+workSuffix, controlNumber)
		}
		hasLateNative := item.Original != nil && getValue("NATIVEPATH") == "" && replacements[controlNumber] == ""
		for range 2 { // One replacement can add the native, and another the attachments.
			controlNumber = cmp.Or(replacements[controlNumber], controlNumber)
		}
		if hasLateNative || hasUnreadAttachments[controlNumber] {
			lateFamilies = append(lateFamilies, &family{item: item, replacedNumber: controlNumber, hasUnreadAttachments: !hasLateNative})
		}
	}
	return lateFamilies, lines.Err()
}
