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
	File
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

// readReceipts maps row numbers to their originals. It passes over a cut line, whose row is then downloaded again.
func readReceipts(directory string) (map[int64]*File, error) {
	content, err := os.ReadFile(filepath.Join(directory, receiptsFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	originalByRowNumber := map[int64]*File{}
	for line := range bytes.Lines(content) {
		if entry := new(receipt); json.Unmarshal(line, entry) == nil {
			originalByRowNumber[entry.RowNumber] = &entry.File
		}
	}
	return originalByRowNumber, nil
}

func (e *exporter) removeReceipts(manifest *Manifest) (err error) {
	for rowNumber := int64(1); manifest.Originals != nil && rowNumber <= manifest.RowCount && err == nil; rowNumber += rowsPerDirectory {
		err = removeIfPresent(filepath.Join(e.OutputPath+originalsSuffix, formatRowNumber(rowNumber), receiptsFileName))
	}
	return err
}
