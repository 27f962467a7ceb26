// Package export writes all the results of a query to a file, and resumes exactly after any interruption.
//
// Invariant: the checkpoint file describes a prefix of the output that is already on disk, and holds the token that
// continues after it. A rerun verifies that prefix, truncates what follows, and continues from the token. The
// item list, the list of copies and the originals are then derived from the whole output.
// The manifest is written last, and replaces the checkpoint. A catch-up appends to a finished export; see catch_up.go.
package export

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/ledger"
	"github.com/fedsearch/fedsearch/internal/query"
)

// checkpointInterval bounds the rate of fsync calls, and the work that a crash loses.
const checkpointInterval = 500 * time.Millisecond

// The formats, named as their file extensions.
const (
	formatJSONL = "jsonl"
	formatCSV   = "csv"
	formatDAT   = "dat"
)

var errWriteFailed = errors.New("write the rows")

// Options describes an export.
type Options struct {
	// OutputPath ends in .jsonl, .csv or .dat.
	OutputPath string
	// Request has a Query, unless Selection is set. Its RestartSources applies when the export resumes.
	Request api.SearchRequest
	// Selection, if not nil, lists the rows to export. Of Request, only AllowIncomplete may then be set.
	Selection *Selection
	// Numbering applies to a load file.
	Numbering Numbering
	// SaveOriginals downloads the original of each row, and ListCopies lists the rows that are one message. Both
	// also apply to a finished export.
	SaveOriginals, ListCopies bool
	// CatchUp reads the search of a finished export again, and appends the rows that the output lacks.
	CatchUp bool
	// ClientVersion goes into the manifest.
	ClientVersion string
	// OnProgress, if set, receives the number of rows in the output: at the start, and after each batch.
	OnProgress func(rowCount int64)
	// OnPassProgress replaces OnProgress during a catch-up. It receives the number of rows that the pass has read in this run.
	OnPassProgress func(rowCount int64)
	// OnPassRestart, if set, receives the directory into which a catch-up has moved the files of a pass that cannot continue, and the cause.
	OnPassRestart func(directory string, cause error)
	// OnPassDiscard, if set, is called if the pass of a Selection has repaired nothing, so that the manifest does not list it.
	OnPassDiscard func()
	// OnRepeat, if set, receives the first row of each source that the walk has repeated without a mark. The row is dropped.
	OnRepeat func(row api.RecordReference)
	// OnOriginalsProgress, if set, receives the number of rows whose originals have been dealt with, and of all rows.
	OnOriginalsProgress func(doneCount, rowCount int64)
	// OnProductionProgress, if set, receives the number of rows that the load file has, and of all rows.
	OnProductionProgress func(doneCount, rowCount int64)
}

// GetManifestPath returns the path of the manifest of the export at outputPath.
func GetManifestPath(outputPath string) string { return outputPath + ".manifest.json" }

// GetCheckpointPath returns the path of the file that exists while the export at outputPath is unfinished.
func GetCheckpointPath(outputPath string) string { return outputPath + ".checkpoint" }

type exporter struct {
	Options
	server *client.Client
	output *os.File
	// sink receives the rows of the walk. It is output, or the spool of a catch-up.
	sink *os.File
	// digest has consumed the first state.ByteCount bytes of sink.
	digest hash.Hash
	state  checkpoint
	// isStarted is true once a checkpoint file for state exists.
	isStarted    bool
	lastSaveTime time.Time
	buffer       []byte
	// sourceInfoByName describes the sources at the start of this run's stream.
	sourceInfoByName map[string]api.SourceInfo
	// ledger has the rows of the output and the sink. rescopedNames are the sources that it knows as rescoped.
	ledger        *ledger.Ledger
	rescopedNames []string
	// mailIndexBySource is built with ledger.
	mailIndexBySource map[string]mailIndex
	// base is nil unless this is a catch-up. It is the manifest before the pass.
	base *Manifest
	// withheld describes the output before the pass.
	withheld withheldRows
	// readRowCount counts the rows that this run has received.
	readRowCount int64
}

// Run starts or resumes an export and returns its manifest. If the export is already finished, Run verifies its
// files and adds only what they lack. It refuses to overwrite a file that is not part of the same export.
func Run(ctx context.Context, server *client.Client, options Options) (*Manifest, error) {
	switch format := getFormat(options.OutputPath); format {
	case formatJSONL, formatCSV:
		return runExport(ctx, server, options, format)
	case formatDAT:
		return runProduction(ctx, server, options)
	default:
		return nil, fmt.Errorf("output file %q must end in .jsonl, .csv or .dat", options.OutputPath)
	}
}

func getFormat(outputPath string) string {
	return strings.ToLower(strings.TrimPrefix(filepath.Ext(outputPath), "."))
}

// IsProduction reports whether outputPath names a load file.
func IsProduction(outputPath string) bool { return getFormat(outputPath) == formatDAT }

func (o *Options) describeSearch(format string) Search {
	return Search{
		Query: o.Request.Query, Order: cmp.Or(o.Request.Order, api.OrderInterleave), SelectedSources: uniteNames(o.Request.Sources, nil),
		Format: format, Review: o.Selection.describe(),
	}
}

func runExport(ctx context.Context, server *client.Client, options Options, format string) (manifest *Manifest, err error) {
	output, isCreated, err := openOutput(options.OutputPath, options.CatchUp)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, closeOutput(output)) }()

	newExporter := func() *exporter {
		return &exporter{Options: options, server: server.WithLedger(nil), output: output, sink: output, digest: sha256.New()}
	}
	e, search := newExporter(), options.describeSearch(format)
	manifest, err = e.advance(ctx, search, isCreated)
	if cause := err; errors.Is(cause, ErrPassRefused) && (e.CatchUp || e.Selection != nil) { // The pass of a selection needs no option.
		directory, err := e.setPassAside(search)
		if err != nil {
			return nil, err
		}
		if e.OnPassRestart != nil {
			e.OnPassRestart(directory, cause)
		}
		return newExporter().advance(ctx, search, false)
	}
	if err != nil && isCreated && !e.isStarted && e.checkOutputPath() == nil {
		err = errors.Join(err, os.Remove(options.OutputPath))
	}
	return manifest, err
}

// advance continues from the state of the files to a finished export.
func (e *exporter) advance(ctx context.Context, search Search, isOutputCreated bool) (*Manifest, error) {
	manifest, err := e.restoreState(search, isOutputCreated)
	if err == nil {
		err = removeTemporaryFiles(filepath.Dir(e.OutputPath), e.isOwnFileName)
	}
	switch {
	case err != nil:
	case manifest == nil:
		manifest, err = e.runToEnd(ctx)
	case e.CatchUp || e.state.Pass != nil || manifest.hasFailedLookups() && e.canRepair(ctx):
		manifest, err = e.runCatchUp(ctx, manifest)
	default:
		err = e.amendFinishedExport(ctx, manifest)
	}
	if err == nil {
		err = e.removeReceipts(manifest)
	}
	return manifest, err
}

// isOwnFileName reports whether replaceFile writes the file with this name beside the output.
func (e *exporter) isOwnFileName(name string) bool {
	paths := []string{GetCheckpointPath(e.OutputPath), GetManifestPath(e.OutputPath), e.getPendingManifestPath(), e.OutputPath + itemsSuffix, e.OutputPath + copiesSuffix}
	suffix, hasPrefix := strings.CutPrefix(name, filepath.Base(e.OutputPath))
	return hasPrefix && changesSuffixPattern.MatchString(suffix) ||
		slices.ContainsFunc(paths, func(path string) bool { return filepath.Base(path) == name })
}

// readToEnd writes the remaining rows of the search to the sink, and saves the position that it has reached.
func (e *exporter) readToEnd(ctx context.Context) (err error) {
	rowCount := e.state.countRows()
	if e.base != nil {
		rowCount = e.base.RowCount
	}
	e.state.Operators, err = e.appendOperator(ctx, e.state.Operators, rowCount)
	if err != nil {
		return err
	}
	e.reportProgress()
	if !e.state.IsAtEnd {
		if err := e.recordSources(ctx); err != nil {
			return err
		}
		if e.state.PageToken == "" {
			e.state.InitialRestartSources = e.Request.RestartSources
		}
		e.keepExhaustedSources(ctx)
		err = e.copyRemainingRows(ctx)
	}
	if err == nil && e.state.Pass != nil {
		err = e.copySecondWalk(ctx)
	}
	if e.isStarted && !errors.Is(err, ErrOutputReplaced) && !errors.Is(err, errWriteFailed) {
		err = errors.Join(err, e.saveCheckpoint())
	}
	return err
}

func (e *exporter) runToEnd(ctx context.Context) (*Manifest, error) {
	if err := e.readToEnd(ctx); err != nil {
		return nil, err
	}
	e.ledger = nil
	manifest, err := e.buildManifest(ctx)
	if err != nil {
		return nil, err
	}
	if err := e.writeDerivedFiles(ctx, manifest); err != nil {
		return nil, err
	}
	return manifest, os.Remove(GetCheckpointPath(e.OutputPath))
}

func uniteNames(left, right []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(left, right))))
}

// keepExhaustedSources does not drop a source whose rows are all in the output, since the manifest would call it partly exported.
// IsDropped can name such a source, if an earlier run lacked its grant.
func (e *exporter) keepExhaustedSources(ctx context.Context) {
	if e.state.PageToken == "" || len(e.Request.DropSources)+len(e.state.IsDropped) == 0 {
		return
	}
	request := api.ExplainRequest{SearchRequest: api.SearchRequest{PageToken: e.state.PageToken}}
	explanation, err := e.server.Explain(ctx, request)
	if problem, ok := errors.AsType[*api.Problem](err); ok && problem.Code == api.CodeForbidden {
		for _, revoked := range problem.Sources { // These must be dropped in any case.
			request.DropSources = append(request.DropSources, revoked.Source)
		}
		explanation, err = e.server.Explain(ctx, request)
	}
	if err != nil { // The stream reports the failure.
		return
	}
	isExhausted := func(name string) bool {
		return slices.ContainsFunc(explanation.Sources, func(source api.SourceExplanation) bool {
			return source.Status == api.StatusExhausted && token.IsSameSource(source.Source, name)
		})
	}
	e.Request.DropSources = slices.DeleteFunc(slices.Clone(e.Request.DropSources), isExhausted)
	maps.DeleteFunc(e.state.IsDropped, func(name string, _ bool) bool { return isExhausted(name) })
}

// copyRemainingRows also restarts a source in RestartSources whose position was lost again between two runs.
func (e *exporter) copyRemainingRows(ctx context.Context) error {
	if e.Selection != nil {
		return e.copySelectedRows(ctx)
	}
	byteCount, restartedNames := e.state.ByteCount, e.buildRequest().RestartSources
	for {
		err := e.copyRows(ctx)
		problem, ok := errors.AsType[*api.Problem](err)
		if !ok {
			return err
		}
		e.state.LostSources = uniteNames(e.state.LostSources, api.ListLostSources(problem.Sources))
		for _, failure := range problem.Sources {
			if failure.Code == api.SourceReconfigured {
				e.state.ReconfiguredSources = uniteNames(e.state.ReconfiguredSources, []string{failure.Source})
			}
		}
		neededNames := e.buildRequest().RestartSources
		if e.state.ByteCount > byteCount || !slices.ContainsFunc(neededNames, func(name string) bool { return !slices.Contains(restartedNames, name) }) {
			return err
		}
		restartedNames = uniteNames(restartedNames, neededNames)
	}
}

// buildRequest returns the request for the rows after the current state.
func (e *exporter) buildRequest() api.SearchRequest {
	request := e.Request
	request.RestartSources = nil
	if e.state.Pass != nil {
		request.Query, request.Order = query.InsertImpliedOperators(request.Query), api.OrderInterleave
	}
	for name := range e.state.IsDropped {
		if !slices.Contains(e.Request.RestartSources, name) {
			request.DropSources = uniteNames(request.DropSources, []string{name})
		}
	}
	if e.state.PageToken == "" {
		return request
	}
	restartSources := slices.DeleteFunc(slices.Clone(e.Request.RestartSources), e.isRestartRedundant)
	return api.SearchRequest{PageToken: e.state.PageToken, AllowIncomplete: request.AllowIncomplete, DropSources: request.DropSources, RestartSources: restartSources}
}

// isRestartRedundant reports whether an earlier run has restarted sourceName, and a rerun of its command line must not do so again.
// That needs a lost position, a drop or another scope since then.
func (e *exporter) isRestartRedundant(sourceName string) bool {
	if !slices.Contains(e.state.RestartedSources, sourceName) && !slices.Contains(e.state.InitialRestartSources, sourceName) {
		return false
	}
	if slices.Contains(e.Request.DropSources, sourceName) { // The server refuses a request that both drops and restarts a source.
		return true
	}
	scopes := slices.Clone(e.state.HistoryBySource[sourceName].Scopes)
	if info := e.sourceInfoByName[sourceName]; info.Scope != "" && !info.IsScopeStale {
		scopes = append(scopes, info.Scope)
	}
	return !slices.Contains(e.state.LostSources, sourceName) && !e.state.IsDropped[sourceName] && !hasDifferentScopes(scopes)
}

func (e *exporter) copyRows(ctx context.Context) error {
	request := e.buildRequest()
	if err := e.prepareLedger(ctx, request.RestartSources); err != nil {
		return err
	}
	for {
		batch, earlierIDsByRow, err := e.copyStream(ctx, &request)
		if batch == nil {
			return err
		}
		markMovedMail(ctx, e.server, earlierIDsByRow)
		if err := e.storeBatch(ctx, batch, &request, earlierIDsByRow); err != nil || batch.NextPageToken == "" {
			return err
		}
		request = e.buildRequest()
		request.RestartSources = nil
	}
}

// copyStream copies the stream of request. That stream may be the last request that user_limits allows, so it closes it if a lookup of
// markMovedMail is refused, and returns the batch that it has not stored, with its result of recordCopies.
func (e *exporter) copyStream(ctx context.Context, request *api.SearchRequest) (*client.Batch, map[*api.Row][]string, error) {
	lookupServer := e.server.WithRetryFilter(func(err error) bool { return !isOverloaded(err) })
	for batch, err := range e.server.Export(ctx, *request) {
		if err != nil {
			return nil, nil, err
		}
		if batch.NextPageToken == "" && (batch.Summary == nil || batch.Summary.Sources == nil) {
			return nil, nil, errors.New("the end of the export stream names no sources; check that the server runs this release")
		}
		if err := e.startWriting(); err != nil {
			return nil, nil, err
		}
		earlierIDsByRow := e.recordCopies(batch.Rows)
		if markMovedMail(ctx, lookupServer, earlierIDsByRow) {
			return batch, earlierIDsByRow, nil
		}
		if err := e.storeBatch(ctx, batch, request, earlierIDsByRow); err != nil {
			return nil, nil, err
		}
	}
	return nil, nil, nil
}

// storeBatch writes the next batch of request, and clears its RestartSources.
func (e *exporter) storeBatch(ctx context.Context, batch *client.Batch, request *api.SearchRequest, earlierIDsByRow map[*api.Row][]string) error {
	if len(earlierIDsByRow) > 0 && ctx.Err() != nil { // A cancelled lookup has marked these rows.
		return ctx.Err()
	}
	if err := e.writeRows(batch); err != nil {
		return err
	}
	e.recordPosition(batch)
	for _, name := range request.RestartSources {
		delete(e.state.IsDropped, name)
		e.recordRestart(name)
	}
	e.state.RestartedSources = uniteNames(e.state.RestartedSources, request.RestartSources)
	e.state.LostSources = slices.DeleteFunc(e.state.LostSources, func(name string) bool { return slices.Contains(request.RestartSources, name) })
	request.RestartSources = nil // The scopes of all batches follow the restart.
	e.recordScopes(batch.ScopeBySource)
	return e.recordProgress()
}

// startWriting writes the first checkpoint, since the sink may hold bytes only while a checkpoint claims it.
func (e *exporter) startWriting() error {
	if e.isStarted {
		return nil
	}
	if err := e.writeJSONFile(GetCheckpointPath(e.OutputPath), &e.state); err != nil {
		return err
	}
	if e.state.Pass != nil {
		if err := e.openSpool(); err != nil {
			return err
		}
	}
	e.isStarted = true
	return nil
}

// recordProgress follows each batch.
func (e *exporter) recordProgress() error {
	if time.Since(e.lastSaveTime) >= checkpointInterval {
		if err := e.saveCheckpoint(); err != nil {
			return err
		}
	}
	e.reportProgress()
	return nil
}

func (e *exporter) getSinkFormat() string {
	if e.state.Pass != nil {
		return formatJSONL
	}
	return e.state.Format
}

// writeRows writes the rows of batch that the ledger lacks. After errWriteFailed the ledger is ahead of the sink, so the
// state must not be saved.
func (e *exporter) writeRows(batch *client.Batch) (err error) {
	e.readRowCount += int64(len(batch.Rows))
	batch.Rows = e.selectNewRows(batch.Rows)
	if e.getSinkFormat() == formatCSV {
		e.buffer, err = e.appendCSVBatch(e.buffer[:0], batch)
	} else {
		e.buffer = appendJSONLines(e.buffer[:0], batch.Rows)
	}
	if err == nil {
		_, err = e.sink.WriteAt(e.buffer, e.state.ByteCount)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errWriteFailed, err)
	}
	e.digest.Write(e.buffer)
	e.state.ByteCount += int64(len(e.buffer))
	for _, row := range batch.Rows {
		e.state.RowCounts[row.Source]++
	}
	return nil
}

// recordPosition advances the state past batch, whose rows are in the sink.
func (e *exporter) recordPosition(batch *client.Batch) {
	for _, name := range e.Request.DropSources {
		e.state.IsDropped[name] = true
	}
	e.state.PageToken, e.state.IsAtEnd = cmp.Or(batch.NextPageToken, e.state.PageToken), batch.NextPageToken == ""
	e.state.UnverifiedSources = append(e.state.UnverifiedSources, batch.UnverifiedSources...)
	slices.Sort(e.state.UnverifiedSources)
	e.state.UnverifiedSources = slices.Compact(e.state.UnverifiedSources)
	e.state.Summary = batch.Summary
	if e.state.UnreadRows != nil {
		e.state.UnreadRows.Add(batch.UnreadRows)
	}
}

func (e *exporter) reportProgress() {
	if e.state.Pass != nil && e.OnPassProgress != nil {
		e.OnPassProgress(e.readRowCount)
	} else if e.state.Pass == nil && e.OnProgress != nil {
		e.OnProgress(e.state.countRows())
	}
}
