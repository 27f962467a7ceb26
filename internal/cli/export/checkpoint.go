package export

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

// A checkpoint of version 1 lacks the members from HasMayRepeatColumn on, one of version 2 lacks EscapesInnerFormulas, and one of
// version 3 lacks those from UnreadRows on.
const (
	checkpointVersion  = "fedsearch-export-checkpoint/4"
	checkpointVersion3 = "fedsearch-export-checkpoint/3"
	checkpointVersion2 = "fedsearch-export-checkpoint/2"
	checkpointVersion1 = "fedsearch-export-checkpoint/1"
)

// Search identifies an export. It does not name the server, because any node can resume a token.
type Search struct {
	Query string    `json:"query"`
	Order api.Order `json:"order"`
	// SelectedSources is sorted. It is empty for all the sources that the caller may read.
	SelectedSources []string `json:"selected_sources,omitempty"`
	Format          string   `json:"format"`
	// Review replaces Query in the export of a Selection.
	Review Review `json:"review,omitzero"`
	// HasPastedList is query.HasChangedReading of Query. It is false in a search that version 0.7.0 has stored, and identifies nothing.
	HasPastedList bool `json:"has_pasted_list,omitempty"`
}

// Content identifies the bytes of an output file, or of a prefix of it.
type Content struct {
	ByteCount int64  `json:"byte_count"`
	SHA256    string `json:"sha256"`
}

type checkpoint struct {
	Version string `json:"version"`
	Search
	Content
	StartedAt time.Time `json:"started_at"`
	// PageToken continues after Content. It is empty at the start, and keeps its last value at the end.
	PageToken string           `json:"page_token,omitempty"`
	IsAtEnd   bool             `json:"at_end"`
	RowCounts map[string]int64 `json:"row_counts"`
	IsDropped map[string]bool  `json:"dropped_sources"`
	// CSVFields names the fields that have a column.
	CSVFields []string `json:"csv_fields,omitempty"`
	// HasMayRepeatColumn is false for a CSV header of version 1. The mark then goes into other_fields.
	HasMayRepeatColumn bool       `json:"has_may_repeat_column,omitempty"`
	Operators          []Operator `json:"run_by,omitempty"`
	// RestartedSources were read again from their start. LostSources lost their position in the last run.
	RestartedSources []string `json:"restarted_sources,omitempty"`
	LostSources      []string `json:"lost_sources,omitempty"`
	// InitialRestartSources is RestartSources of the run that started the export, which had no position to discard.
	InitialRestartSources []string `json:"initial_restart_sources,omitempty"`
	// UnverifiedSources collects those of every batch, since Summary covers only the last stream.
	UnverifiedSources []string `json:"unverified_sources,omitempty"`
	// Summary is set at the end.
	Summary *api.ExportSummary `json:"summary,omitempty"`
	// EscapesInnerFormulas is that of the manifest. It is chosen with the header, so that one rule decodes a whole file.
	EscapesInnerFormulas bool `json:"escapes_inner_formulas,omitempty"`
	// HistoryBySource is optional in every version.
	HistoryBySource map[string]sourceHistory `json:"source_history,omitempty"`
	// UnreadRows sums those of every batch. It is nil if an earlier release, which did not count them, began the export.
	UnreadRows *api.UnreadRows `json:"unread_rows,omitempty"`
	// UnmarkedRepeatCounts has SearchedSource.RepeatedRowCount for each source.
	UnmarkedRepeatCounts map[string]int64 `json:"unmarked_repeat_counts,omitempty"`
	// ReconfiguredSources names the sources whose position was voided by a change of their settings.
	ReconfiguredSources []string `json:"reconfigured_sources,omitempty"`
	// MissingRows is that of the manifest.
	MissingRows []MissingRow `json:"missing_rows,omitempty"`
	// Pass is set during a catch-up.
	Pass *passCheckpoint `json:"catch_up,omitempty"`
}

func newCheckpoint(search Search) checkpoint {
	return checkpoint{
		Version: checkpointVersion, Search: search, StartedAt: getPresentTime(),
		Content:   Content{SHA256: hex.EncodeToString(sha256.New().Sum(nil))},
		RowCounts: map[string]int64{}, IsDropped: map[string]bool{}, UnreadRows: new(api.UnreadRows),
	}
}

func getPresentTime() time.Time { return time.Now().UTC().Truncate(time.Second) }

func (c *checkpoint) countRows() (rowCount int64) {
	for _, sourceRowCount := range c.RowCounts {
		rowCount += sourceRowCount
	}
	return rowCount
}

func (e *exporter) saveCheckpoint() error {
	if err := e.sink.Sync(); err != nil {
		return err
	}
	e.capturePassState()
	e.state.SHA256, e.lastSaveTime = hex.EncodeToString(e.digest.Sum(nil)), time.Now()
	return e.writeJSONFile(GetCheckpointPath(e.OutputPath), &e.state)
}

// readCheckpoint returns nil if there is none. A malformed one beside a manifest is taken for that of a pass, which may have no spool.
func (e *exporter) readCheckpoint(isOutputCreated bool) (*checkpoint, error) {
	path := GetCheckpointPath(e.OutputPath)
	saved, err := readJSONFile[checkpoint](path, checkpointVersion, checkpointVersion3, checkpointVersion2, checkpointVersion1)
	if errors.Is(err, errMalformedFile) && !isOutputCreated && fileExists(GetManifestPath(e.OutputPath)) {
		return nil, refusePass(path, "is damaged")
	}
	return saved, err
}

// restoreState sets the state from the files of an earlier run. It returns the manifest if the export has one, also
// during a catch-up.
func (e *exporter) restoreState(search Search, isOutputCreated bool) (*Manifest, error) {
	saved, err := e.readCheckpoint(isOutputCreated)
	if err != nil {
		return nil, err
	}
	manifest, err := readJSONFile[Manifest](GetManifestPath(e.OutputPath), manifestVersion)
	if err != nil {
		return nil, err
	}
	info, err := e.output.Stat()
	if err != nil {
		return nil, err
	}
	// isDiscarded is true if the output is new, or the user has deleted or emptied it to start again.
	isDiscarded := info.Size() == 0 && (isOutputCreated || manifest == nil || manifest.ByteCount > 0)
	if !isDiscarded {
		saved = e.selectCheckpoint(saved, manifest, info.Size())
	}
	switch {
	case !info.Mode().IsRegular():
		return nil, e.refuseOutput("is not a regular file")
	case saved != nil && saved.Pass != nil && !isDiscarded:
		return manifest, e.resumePass(saved, manifest, search)
	case e.CatchUp && (saved != nil || manifest == nil || isDiscarded):
		return nil, fmt.Errorf("output file %q %w", e.OutputPath, ErrNotFinished)
	case saved != nil && saved.Pass == nil && !isOutputCreated && (info.Size() > 0 || (saved.ByteCount == 0 && saved.isEqual(search))):
		return nil, e.resumeFrom(saved, search)
	case isDiscarded:
		search.HasPastedList = query.HasChangedReading(search.Query)
		e.state = newCheckpoint(search)
		return nil, e.prepareEmptyOutput(saved, manifest, isOutputCreated)
	case manifest == nil:
		return nil, e.refuseOutput("already exists and has no checkpoint or manifest")
	case info.Size() != manifest.ByteCount:
		return nil, e.refuseOutput("has changed since it was exported")
	default:
		return manifest, e.openFinishedOutput(manifest, search)
	}
}

// selectCheckpoint returns saved, or nil if manifest supersedes it. resumePass compares the checkpoint of a pass.
func (e *exporter) selectCheckpoint(saved *checkpoint, manifest *Manifest, outputBytes int64) *checkpoint {
	if saved != nil && saved.Pass == nil && e.supersedesCheckpoint(manifest, saved.Content, outputBytes) {
		return nil
	}
	return saved
}

func (e *exporter) openFinishedOutput(manifest *Manifest, search Search) error {
	err := e.verifyOutput(manifest.Search, search, manifest.Content)
	if err == nil {
		e.removeSupersededCheckpoint()
	}
	return err
}

// supersedesCheckpoint reports whether manifest, which may be nil, describes more of the output than a checkpoint with saved does, or as
// much. A backup that deletes nothing keeps an old checkpoint beside the finished export, and resuming from it would cut confirmed rows.
func (e *exporter) supersedesCheckpoint(manifest *Manifest, saved Content, outputBytes int64) bool {
	if manifest == nil || saved.ByteCount > manifest.ByteCount || outputBytes < manifest.ByteCount {
		return false
	}
	if outputBytes == manifest.ByteCount {
		return true
	}
	digest := sha256.New()
	_, err := io.Copy(digest, io.NewSectionReader(e.output, 0, manifest.ByteCount))
	return err != nil || hex.EncodeToString(digest.Sum(nil)) == manifest.SHA256
}

// removeSupersededCheckpoint follows the verification of the output against its manifest.
func (e *exporter) removeSupersededCheckpoint() {
	_ = removeIfPresent(GetCheckpointPath(e.OutputPath)) // It fails on a read-only copy, which must still be verified.
}

func (e *exporter) prepareEmptyOutput(saved *checkpoint, manifest *Manifest, isOutputCreated bool) error {
	if err := e.removeEarlierFiles(saved, manifest); err != nil || isOutputCreated {
		return err
	}
	return e.output.Chmod(fileMode)
}

// removeEarlierFiles removes the files that describe a deleted output, if a checkpoint or a manifest shows that they
// belong to an export. Originals are never removed, and must not be mixed with those of another export.
func (e *exporter) removeEarlierFiles(saved *checkpoint, manifest *Manifest) error {
	descriptions := []string{e.OutputPath + itemsSuffix, e.OutputPath + copiesSuffix, e.getPendingManifestPath(), GetManifestPath(e.OutputPath), GetCheckpointPath(e.OutputPath)}
	obstacles := []string{e.OutputPath + originalsSuffix}
	if saved == nil && manifest == nil {
		obstacles = append(obstacles, descriptions...)
	}
	if saved != nil && saved.Pass != nil {
		descriptions = slices.Insert(descriptions, 0, e.OutputPath+spoolSuffix, e.getChangesPath(saved.Pass.Number))
	}
	for index := 0; manifest != nil && index < len(manifest.CatchUps); index++ {
		if manifest.CatchUps[index].Changes != nil {
			descriptions = slices.Insert(descriptions, 0, e.getChangesPath(index+1))
		}
	}
	if index := slices.IndexFunc(obstacles, fileExists); index >= 0 {
		return newForeignFileError(obstacles[index])
	}
	for _, path := range descriptions {
		if err := removeIfPresent(path); err != nil {
			return err
		}
	}
	return nil
}

func (e *exporter) resumeFrom(saved *checkpoint, search Search) error {
	if saved.RowCounts == nil || saved.IsDropped == nil || (saved.ByteCount > 0 && saved.PageToken == "" && !saved.IsAtEnd) {
		return e.refuseOutput("has a damaged checkpoint")
	}
	if err := e.verifyOutput(saved.Search, search, saved.Content); err != nil {
		return err
	}
	// A checkpoint of no bytes matches any file, so also require that the file starts as an export does.
	expected := []byte(jsonLinePrefix)
	if search.Format == formatCSV {
		expected = []byte(csvHeaderPrefix)
	}
	actual, err := io.ReadAll(io.NewSectionReader(e.output, 0, int64(len(expected))))
	if err != nil {
		return err
	}
	if !bytes.HasPrefix(expected, actual) {
		return e.refuseOutput("is not the file that its checkpoint describes")
	}
	e.state = *saved
	e.isStarted = true
	e.state.Version = checkpointVersion
	if saved.PageToken == "" && !saved.IsAtEnd {
		e.state.UnreadRows = new(api.UnreadRows)
	}
	_ = e.output.Chmod(fileMode) // It fails on a file system without modes, where the export must still resume.
	return e.output.Truncate(saved.ByteCount)
}

func (s Search) isEqual(other Search) bool {
	return s.Query == other.Query && s.Order == other.Order && s.Format == other.Format && s.Review == other.Review &&
		slices.Equal(s.SelectedSources, other.SelectedSources)
}

// verifyOutput checks that the output belongs to the requested search and starts with content. It fills the digest.
func (e *exporter) verifyOutput(saved, requested Search, content Content) error {
	if saved.Review != (Review{}) && saved.Review != requested.Review {
		return e.refuseOutput(fmt.Sprintf("holds the export of other rows (%d with the tag %q)", saved.Review.RowCount, saved.Review.Tag))
	}
	if !saved.isEqual(requested) {
		return e.refuseOutput(fmt.Sprintf("holds the export of another search (query %q, order %s, sources %q)", saved.Query, saved.Order, saved.SelectedSources))
	}
	if _, err := io.Copy(e.digest, io.NewSectionReader(e.output, 0, content.ByteCount)); err != nil {
		return err
	}
	if hex.EncodeToString(e.digest.Sum(nil)) != content.SHA256 {
		return e.refuseOutput("has changed since it was exported")
	}
	return nil
}

func (e *exporter) refuseOutput(reason string) error {
	return fmt.Errorf("output file %q %s; choose another path, or delete the file to start again", e.OutputPath, reason)
}
