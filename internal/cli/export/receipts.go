package export

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// receiptsFileName is the log of the downloads in one directory of originals. It exists until the item list has them. A file's
// name alone proves nothing, since users save files of their own beside the originals.
const receiptsFileName = ".fedsearch-downloads.jsonl"

type receipt struct {
	RowNumber int64 `json:"row_number"`
	// RowSHA256 is that of the row's item, since a catch-up that starts again gives the number to another row. A receipt of
	// version 0.7.0 lacks it.
	RowSHA256 string `json:"row_sha256,omitempty"`
	File
}

// getOriginal returns the file of r if that belongs to item. r may be nil.
func (r *receipt) getOriginal(item *Item, isAppendedRow bool) *File {
	if r == nil || r.RowSHA256 != item.SHA256 && (r.RowSHA256 != "" || isAppendedRow) {
		return nil
	}
	return &r.File
}

// appendReceipt starts with a line break, which ends a line that a crash has cut.
func appendReceipt(directory string, entry receipt) error {
	line, err := json.Marshal(entry)
	if err != nil {
		return err
	}
	file, err := os.OpenFile(filepath.Join(directory, receiptsFileName), os.O_WRONLY|os.O_CREATE|os.O_APPEND, fileMode)
	if err != nil {
		return err
	}
	_, err = file.Write(append([]byte{'\n'}, line...))
	return errors.Join(err, file.Close())
}

// readReceipts maps row numbers to their last receipts. It passes over a cut line, whose row is then downloaded again.
func readReceipts(directory string) (map[int64]*receipt, error) {
	content, err := os.ReadFile(filepath.Join(directory, receiptsFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	receiptByRowNumber := map[int64]*receipt{}
	for line := range bytes.Lines(content) {
		if entry := new(receipt); json.Unmarshal(line, entry) == nil {
			receiptByRowNumber[entry.RowNumber] = entry
		}
	}
	return receiptByRowNumber, nil
}

func (e *exporter) removeReceipts(manifest *Manifest) (err error) {
	for rowNumber := int64(1); manifest.Originals != nil && rowNumber <= manifest.RowCount && err == nil; rowNumber += rowsPerDirectory {
		err = removeIfPresent(filepath.Join(e.OutputPath+originalsSuffix, formatRowNumber(rowNumber), receiptsFileName))
	}
	return err
}
