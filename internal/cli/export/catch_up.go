package export

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/ledger"
	"github.com/fedsearch/fedsearch/internal/query"
)

// A catch-up pass has three steps, and the checkpoint says which one a rerun continues.
//
//  1. It reads the search like an export, but writes only the rows that the output lacks, and writes them to a spool.
//     The output and its manifest stay valid.
//  2. It pairs the moved mails and the edited rows, and appends the other rows of the spool to the output. A rerun repeats this whole.
//  3. It writes the derived files and the manifest, and removes the spool and then the checkpoint.

const spoolSuffix = ".catch-up.partial"

// passCheckpoint is the part of a checkpoint that only a pass has. The checkpoint's Content is then that of the spool.
type passCheckpoint struct {
	// Number counts from 1, and Base is the output before the pass.
	Number int     `json:"number"`
	Base   Content `json:"base"`
	// Seen marks the rows of Base that the pass has found.
	Seen       ledger.PassState `json:"seen,omitempty"`
	SeenSHA256 string           `json:"seen_sha256,omitempty"`
	// SecondWalk is nil until the first walk has ended.
	SecondWalk *secondWalk `json:"second_walk,omitempty"`
	// Appended is nil until step 2 has ended. It is the new manifest, without what the derived files add.
	Appended *Manifest `json:"appended,omitempty"`
}

// secondWalk is the position of the walk in ledger.SecondWalkOrder. At its end, version 0.7.0 kept the walked sources in Sources.
type secondWalk struct {
	ledger.SecondWalk
	IsAtEnd bool `json:"at_end"`
}

func hashPassState(state ledger.PassState) string {
	encoded, _ := json.Marshal(state) // It cannot fail.
	return fmt.Sprintf("%x", sha256.Sum256(encoded))
}

// capturePassState copies the progress of a pass from the ledger to the state.
func (e *exporter) capturePassState() {
	if pass := e.state.Pass; pass != nil && e.ledger != nil {
		pass.Seen = e.ledger.GetPassState()
		pass.SeenSHA256 = hashPassState(pass.Seen)
	}
}

// resumePass sets the state from the checkpoint of a pass. If that pass has published manifest, it only verifies the output.
func (e *exporter) resumePass(saved *checkpoint, manifest *Manifest, search Search) error {
	pass, checkpointPath := saved.Pass, GetCheckpointPath(e.OutputPath)
	if manifest == nil {
		return fmt.Errorf("the unfinished catch-up needs the manifest %q, which is missing", GetManifestPath(e.OutputPath))
	}
	if err := e.verifyOutput(manifest.Search, search, manifest.Content); err != nil {
		return err
	}
	isPublished := len(manifest.CatchUps) == pass.Number && pass.Appended != nil && pass.Appended.Content == manifest.Content
	isUnpublished := len(manifest.CatchUps) == pass.Number-1 && pass.Base == manifest.Content
	switch {
	case !saved.isEqual(search) || !isPublished && !isUnpublished:
		return refusePass(checkpointPath, "belongs to another export")
	case saved.RowCounts == nil || saved.IsDropped == nil:
		return refusePass(checkpointPath, "is damaged")
	case (len(pass.Seen) > 0 || saved.PageToken != "" && manifest.RowCount > 0) && hashPassState(pass.Seen) != pass.SeenSHA256:
		return refusePass(checkpointPath, "is damaged")
	}
	e.state, e.isStarted = *saved, true
	return nil
}

// runCatchUp starts or resumes a pass over the finished export of base, and returns the new manifest.
func (e *exporter) runCatchUp(ctx context.Context, base *Manifest) (manifest *Manifest, err error) {
	isResumed := e.state.Pass != nil
	if !base.HasPastedList && query.HasChangedReading(base.Query) && (!isResumed || e.state.Pass.Appended == nil) {
		return nil, fmt.Errorf("output file %q cannot be caught up: its query has terms that version 0.7.0 joined by AND and that are now a list; "+
			"write AND or a comma between them, and export to another path", e.OutputPath)
	}
	if !isResumed {
		if err := e.startPass(base); err != nil {
			return nil, err
		}
	}
	pass := e.state.Pass
	e.base, manifest = base, base
	if pass.Appended == nil {
		if err := e.readAndAppend(ctx); isResumed && hasProblemCode(err, api.CodeInvalidToken) {
			return nil, fmt.Errorf("%w: %w", ErrPassRefused, err)
		} else if err != nil {
			return nil, err
		}
	}
	// The manifest of a selection may have been signed, and a rerun may only be meant to verify it.
	isDiscarded := e.Selection != nil && len(base.CatchUps) < pass.Number && pass.Appended.Content == base.Content &&
		slices.Equal(pass.Appended.MissingRows, base.MissingRows) && pass.Appended.GetLastCatchUp().Changes == nil
	if len(base.CatchUps) < pass.Number && !isDiscarded {
		if manifest, err = e.publishPass(ctx); err != nil {
			return nil, err
		}
	}
	if err := removeIfPresent(e.OutputPath + spoolSuffix); err != nil {
		return nil, err
	}
	if err := os.Remove(GetCheckpointPath(e.OutputPath)); err != nil || !isDiscarded {
		return manifest, err
	}
	if e.OnPassDiscard != nil {
		e.OnPassDiscard()
	}
	return base, e.amendFinishedExport(ctx, base)
}

func (e *exporter) startPass(base *Manifest) error {
	if err := e.recoverPendingManifest(base); err != nil {
		return err
	}
	number := len(base.CatchUps) + 1
	for _, path := range []string{e.OutputPath + spoolSuffix, e.getChangesPath(number)} {
		if fileExists(path) {
			return newForeignFileError(path)
		}
	}
	e.state = newCheckpoint(base.Search)
	e.state.Pass = &passCheckpoint{Number: number, Base: base.Content}
	e.state.Operators, e.state.ReconfiguredSources = base.Operators, base.listReconfiguredSources()
	return nil
}

// readAndAppend performs the steps 1 and 2.
func (e *exporter) readAndAppend(ctx context.Context) (err error) {
	if err := e.verifyDerivedFiles(e.base); err != nil {
		return err
	}
	if info, err := e.output.Stat(); err != nil {
		return err
	} else if walk := e.state.Pass.SecondWalk; info.Size() != e.base.ByteCount && (walk == nil || !walk.IsAtEnd) {
		return e.refuseOutput("has changed since it was exported")
	}
	outputDigest := e.digest
	e.sink, e.digest = nil, sha256.New()
	defer func() {
		if e.sink != nil {
			err = errors.Join(err, e.sink.Close())
		}
	}()
	if e.isStarted {
		if err := e.openSpool(); err != nil {
			return err
		}
	}
	if err := e.readToEnd(ctx); err != nil {
		return err
	}
	return e.appendSpool(ctx, outputDigest)
}

// openSpool opens the sink of a pass, verifies it against the state and fills the digest. The checkpoint must exist.
func (e *exporter) openSpool() (err error) {
	path := e.OutputPath + spoolSuffix
	if e.state.ByteCount > 0 && !fileExists(path) {
		return refusePass(path, "is missing")
	}
	if e.sink, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, fileMode); err != nil {
		return err
	}
	if _, err := io.Copy(e.digest, io.NewSectionReader(e.sink, 0, e.state.ByteCount)); err != nil {
		return err
	}
	if fmt.Sprintf("%x", e.digest.Sum(nil)) != e.state.SHA256 {
		return refusePass(path, "has changed since it was written")
	}
	return e.sink.Truncate(e.state.ByteCount)
}

// iterateBaseRows reads the rows that the output had before the pass.
func (e *exporter) iterateBaseRows() storedRows {
	return iterateStoredRows(io.NewSectionReader(e.output, 0, e.base.ByteCount), e.base.Format, e.base.EscapesInnerFormulas)
}

// loadExportedRows adds the rows of the base to known, and marks those that the pass has seen.
func (e *exporter) loadExportedRows(ctx context.Context, known *ledger.Ledger) error {
	e.withheld = withheldRows{}
	for row, err := range e.iterateBaseRows() {
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		known.Add(row.identify(known))
		e.withheld.addRow(row.RecordReference, row.fields)
	}
	if seen := e.state.Pass.Seen; len(seen) > 0 && known.RestorePassState(seen) != nil {
		return refusePass(GetCheckpointPath(e.OutputPath), "is damaged")
	}
	return nil
}

// copySecondWalk reads the sources with a second access path again. It follows the end of the first walk.
func (e *exporter) copySecondWalk(ctx context.Context) (err error) {
	if e.ledger == nil { // An earlier run has ended the first walk.
		if e.sourceInfoByName, err = e.fetchSourceInfo(ctx); err != nil {
			return err
		}
	}
	// The first walk may have stated a scope that was unknown at its start. The spool has each row that has changed, so the ledger
	// can still compare them by the rules of that scope.
	if err := e.prepareLedger(ctx, nil); err != nil {
		return err
	}
	first, pass := e.describeFirstWalk(), e.state.Pass
	if pass.SecondWalk == nil {
		pass.SecondWalk = &secondWalk{SecondWalk: *first.NewSecondWalk()}
	}
	walk := pass.SecondWalk
	if walk.IsAtEnd {
		walk.WalkedSources, walk.Sources = uniteNames(walk.WalkedSources, walk.Sources), nil
		return nil
	}
	first.RowCounts = e.ledger.CountSeenRows()
	err = walk.Run(first, e.Request.DropSources, func(request api.SearchRequest) error { return e.copySecondWalkRows(ctx, request) })
	walk.IsAtEnd = err == nil
	return err
}

func (e *exporter) describeFirstWalk() *ledger.FirstWalk {
	summary := *cmp.Or(e.state.Summary, new(api.ExportSummary))
	summary.UnverifiedSources = uniteNames(summary.UnverifiedSources, e.state.UnverifiedSources)
	first := &ledger.FirstWalk{Query: query.InsertImpliedOperators(e.state.Query), Order: e.state.Order, Summary: &summary}
	if e.Selection == nil { // A lookup by id has no second walk.
		first.InfoByName = e.sourceInfoByName
	}
	return first
}

func (e *exporter) copySecondWalkRows(ctx context.Context, request api.SearchRequest) error {
	for batch, err := range e.server.Export(ctx, request) {
		if err != nil {
			return err
		}
		groupErr := e.state.Pass.SecondWalk.RecordBatch(batch.Rows, batch.NextPageToken) // A failed write saves no state.
		if err := e.writeRows(batch); err != nil {
			return err
		}
		if err := cmp.Or(e.recordProgress(), groupErr); err != nil {
			return err
		}
	}
	return nil
}

// publishPass performs step 3.
func (e *exporter) publishPass(ctx context.Context) (*Manifest, error) {
	appended := e.state.Pass.Appended
	pending, err := readJSONFile[Manifest](e.getPendingManifestPath(), manifestVersion)
	if err != nil {
		return nil, err
	}
	if pending != nil && pending.Content == appended.Content && pending.Items != nil && e.verifyFile(pending.Items) == nil {
		return pending, e.publishPendingManifest()
	}
	if e.base.Items != nil {
		if err := e.verifyFile(e.base.Items); err != nil {
			return nil, err
		}
	}
	return appended, e.writeDerivedFiles(ctx, appended)
}
