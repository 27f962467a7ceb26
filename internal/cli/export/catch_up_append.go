package export

import (
	"bufio"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"os"
	"path/filepath"
	"regexp"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/ledger"
)

// The values of Change.Status.
const (
	changeMissing = "missing"
	changeMoved   = "moved"
)

// Change is one line of the list of the rows that a pass did not find under their ids.
type Change struct {
	RowNumber int64 `json:"row_number"`
	api.RecordReference
	Status string `json:"status"`
	// MovedTo is the present identity of a moved mail.
	MovedTo *api.RecordReference `json:"moved_to,omitempty"`
}

var changesSuffixPattern = regexp.MustCompile(`^\.catch-up-\d+\.jsonl$`)

func (e *exporter) getChangesPath(passNumber int) string {
	return fmt.Sprintf("%s.catch-up-%d.jsonl", e.OutputPath, passNumber)
}

// moveKey identifies a move in one pass.
type moveKey struct {
	sourceName string
	moveID     uint32
}

// passAppender performs step 2 of a pass.
type passAppender struct {
	*exporter
	// manifest and pass receive the results.
	manifest     *Manifest
	pass         *CatchUp
	targetByMove map[moveKey]api.RecordReference
}

// appendSpool sets and saves passCheckpoint.Appended. outputDigest has consumed the base.
func (e *exporter) appendSpool(ctx context.Context, outputDigest hash.Hash) error {
	manifest, err := e.buildManifest(ctx)
	if err != nil {
		return err
	}
	result := e.ledger.FinishPass(e.describeFirstWalk(), &e.state.Pass.SecondWalk.SecondWalk)
	appender := &passAppender{exporter: e, manifest: manifest, targetByMove: map[moveKey]api.RecordReference{}, pass: &CatchUp{
		StartedAt: e.state.StartedAt, AfterRow: e.base.RowCount, UncheckedSources: result.UncheckedSources,
		SecondWalkSources: e.state.Pass.SecondWalk.WalkedSources,
	}}
	if err := appender.appendRows(outputDigest); err != nil {
		return err
	}
	if len(result.MissingRowCounts) > 0 || result.MovedRowCount > 0 {
		if err := appender.writeChanges(); err != nil {
			return err
		}
	}
	appender.pass.FinishedAt = getPresentTime()
	manifest.mergeBase(e.base, appender.pass)
	e.ledger, e.state.Pass.Appended = nil, manifest
	return e.saveCheckpoint()
}

// appendRows appends the rows of the spool to the base, except moved mails, edits and refused containers.
// It sets the manifest's content and row counts.
func (a *passAppender) appendRows(outputDigest hash.Hash) error {
	encodeRow, err := a.newRowEncoder()
	if err != nil {
		return err
	}
	if err := errors.Join(a.checkOutputPath(), a.output.Truncate(a.base.ByteCount)); err != nil {
		return err
	}
	a.manifest.Content, a.manifest.RowCounts = a.base.Content, map[string]int64{}
	maps.Copy(a.manifest.RowCounts, a.base.RowCounts)
	maps.DeleteFunc(a.manifest.RowCounts, func(_ string, rowCount int64) bool { return rowCount == 0 }) // mergeBase adds the searched ones.
	writer := bufio.NewWriterSize(io.MultiWriter(io.NewOffsetWriter(a.output, a.base.ByteCount), outputDigest), fileBufferBytes)
	for stored, err := range a.iterateWrittenRows() {
		if err != nil {
			return err
		}
		outcome := a.ledger.GetOutcome(stored.identify(a.ledger))
		if outcome.IsMovedHere {
			a.targetByMove[moveKey{stored.Source, outcome.MoveID}] = stored.RecordReference
		}
		isServedVersion := a.withheld.takeServedRow(stored.RecordReference, stored.fields)
		// A refused container leaves its source unchecked, which a later pass can repair.
		if outcome.IsKnownRow() && !isServedVersion || ledger.IsRefusedContainer(stored.ID, stored.fields) {
			continue
		}
		row := api.Row{Source: stored.Source, ID: stored.ID, Fields: stored.fieldsText, Late: a.state.Order != api.OrderInterleave}
		row.MayRepeat = outcome.HasOtherVersion || isServedVersion
		if a.buffer, err = encodeRow(a.buffer[:0], row); err != nil {
			return err
		}
		_, _ = writer.Write(a.buffer) // Flush returns the error.
		a.manifest.ByteCount += int64(len(a.buffer))
		a.manifest.RowCounts[row.Source]++
		a.pass.AddedRowCount++
	}
	if err := writer.Flush(); err != nil {
		return err
	}
	a.manifest.SHA256 = hex.EncodeToString(outputDigest.Sum(nil))
	return a.output.Sync()
}

// newRowEncoder returns the function that appends a row in the format and with the columns of the base.
func (a *passAppender) newRowEncoder() (func([]byte, api.Row) ([]byte, error), error) {
	if a.base.Format == formatJSONL {
		return func(buffer []byte, row api.Row) ([]byte, error) { return appendJSONLines(buffer, []api.Row{row}), nil }, nil
	}
	layout, err := readCSVLayout(io.NewSectionReader(a.output, 0, a.base.ByteCount), a.base)
	if err != nil {
		return nil, err
	}
	return newCSVEncoder(layout).appendRow, nil
}

// writeChanges lists and counts the rows of the base that are missing or have moved.
func (a *passAppender) writeChanges() (err error) {
	path := a.getChangesPath(a.state.Pass.Number)
	a.pass.Changes = &File{Name: filepath.Base(path)}
	// startPass has found no file at path, so one that exists now is from an earlier run of this pass.
	a.pass.Changes.Content, err = replaceFile(path, a.encodeChanges, func(Content) error { return a.checkOutputPath() })
	return err
}

func (a *passAppender) encodeChanges(writer io.Writer) error {
	encoder, rowNumber := newJSONEncoder(writer), int64(0)
	for row, err := range a.iterateBaseRows() {
		if err != nil {
			return err
		}
		rowNumber++
		change := Change{RowNumber: rowNumber, RecordReference: row.RecordReference}
		switch outcome := a.ledger.GetOutcome(row.identify(a.ledger)); {
		case outcome.IsMissing:
			change.Status = changeMissing
			a.pass.MissingRowCount++
		case outcome.IsMovedAway:
			change.Status, change.MovedTo = changeMoved, new(a.targetByMove[moveKey{row.Source, outcome.MoveID}])
			a.pass.MovedRowCount++
		default:
			continue
		}
		if err := encoder.Encode(&change); err != nil {
			return err
		}
	}
	return nil
}

// readChanges calls visit with each change that pass has listed.
func (e *exporter) readChanges(pass *CatchUp, visit func(*Change)) error {
	file, err := os.Open(e.resolvePath(pass.Changes.Name))
	if err != nil {
		return err
	}
	for decoder := json.NewDecoder(file); decoder.More() && err == nil; {
		var change Change
		if err = decoder.Decode(&change); err == nil {
			visit(&change)
		}
	}
	return errors.Join(err, file.Close())
}

// readMoves maps the row number of each mail that a pass has found under another id to the latest such id.
func (e *exporter) readMoves(manifest *Manifest) (map[int64]*api.RecordReference, error) {
	targetByRowNumber := map[int64]*api.RecordReference{}
	for _, pass := range manifest.CatchUps {
		if pass.MovedRowCount == 0 {
			continue
		}
		if err := e.readChanges(&pass, func(change *Change) {
			if change.MovedTo != nil {
				targetByRowNumber[change.RowNumber] = change.MovedTo
			}
		}); err != nil {
			return nil, err
		}
	}
	return targetByRowNumber, nil
}

// readMissingRowNumbers returns the rows that the last pass did not find in a source that it read whole.
func (e *exporter) readMissingRowNumbers(manifest *Manifest) (isMissing map[int64]bool, err error) {
	isMissing = map[int64]bool{}
	if pass := manifest.GetLastCatchUp(); pass != nil && pass.MissingRowCount > 0 {
		err = e.readChanges(pass, func(change *Change) { isMissing[change.RowNumber] = change.Status == changeMissing })
	}
	return isMissing, err
}

func (r *storedRow) identify(known *ledger.Ledger) ledger.Identity {
	return known.Identify(r.Source, r.ID, r.fields)
}
