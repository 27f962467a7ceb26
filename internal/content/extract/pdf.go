package extract

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/pdf"
)

// isPDF allows for the bytes before the header that viewers accept, but not for a text that quotes a header.
func isPDF(content []byte) bool {
	const searchBytes = 1024
	index := bytes.Index(content[:min(len(content), searchBytes)], []byte("%PDF-"))
	return index == 0 || (index > 0 && bytes.Contains(content[max(0, len(content)-searchBytes):], []byte("%%EOF")))
}

func (x *extraction) readPDF(file File) error {
	var scannedPages []int
	if err := x.recordFailure(pdf.Read(x.ctx, file.Content, pdfSink{x, &scannedPages})); err != nil {
		return err
	}
	return x.readScannedPages(file.Content, scannedPages)
}

// pdfSink adds the content of a PDF file to the open part.
type pdfSink struct {
	x *extraction
	// scannedPages collects the numbers of the pages that are left to OCR.
	scannedPages *[]int
}

func (s pdfSink) WriteText(text string) error { return s.x.writeVerbatim(&s.x.part.body, text) }
func (s pdfSink) WriteNote(text string) error { return s.x.writeNote(text) }
func (s pdfSink) AddFault(fault pdf.Fault)    { s.x.addReason(Reason(fault)) }
func (s pdfSink) Spend(byteCount int) error   { return s.x.spend(byteCount) }
func (s pdfSink) Reserve(byteCount int) error { return s.x.reserve(byteCount) }
func (s pdfSink) Release(byteCount int)       { s.x.release(byteCount) }

func (s pdfSink) AddAlternative(alternative reading.Alternative) error {
	return s.x.addAlternative(&s.x.part.body, alternative)
}

// metadataRules leaves out the identifiers, dates and thumbnails that programs write into XMP.
var metadataRules = vocabulary{}.addRule(elementRule{isSetting: true}, `producer creatortool createdate modifydate metadatadate
	documentid instanceid originaldocumentid format pdfversion trapped image action when softwareagent changed part conformance
	schema namespaceuri prefix name valuetype category`)

func (s pdfSink) AddMetadata(packet []byte) error {
	err := s.x.scanXML(bytes.NewReader(packet), &dateHandler{xmlHandler: &markupHandler{x: s.x, rules: metadataRules}, x: s.x})
	// Unbalanced tags hide none of the values.
	if errors.Is(err, errUnbalanced) {
		return nil
	}
	return err
}

func (s pdfSink) AddFile(name string, content []byte) error {
	return s.x.addPart(s.x.part.name+"/"+cmp.Or(name, "attachment"), func() error { return s.x.readFile(File{Name: name, Content: content}) })
}
