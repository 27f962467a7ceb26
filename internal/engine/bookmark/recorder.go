package bookmark

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

// maxDenseRowsPerMatch is the number of rows for each match up to which reading all of them counts as cheap.
const maxDenseRowsPerMatch = 2

// Scope says which sources a list selects rows of. The others are read from their positions, which takes no space in the list.
type Scope int

// The scopes, in descending order of size.
const (
	ScopeAll Scope = iota
	// ScopeWithoutCursors covers the sources that need no cursor for it.
	ScopeWithoutCursors
	// ScopeSparse covers those of them in which most rows that the page read do not match.
	ScopeSparse
	ScopeNone
)

// Recorder is a iterator.BatchReader that observes the reads of one page.
type Recorder struct {
	iterator.BatchReader
	sources []recordedSource
	// hasLateDemand is true if the merge asked for rows after it had seen a reply.
	hasReply, hasLateDemand bool
}

type recordedSource struct {
	// demandedRowCount is that of the first demand.
	demandedRowCount int
	batches          []*iterator.Batch
}

// NewRecorder returns a Recorder of reader, which serves sourceCount sources.
func NewRecorder(reader iterator.BatchReader, sourceCount int) *Recorder {
	return &Recorder{BatchReader: reader, sources: make([]recordedSource, sourceCount)}
}

// AddDemand implements iterator.BatchReader.
func (r *Recorder) AddDemand(index int, demand iterator.Demand) {
	r.hasLateDemand = r.hasReply
	if recorded := &r.sources[index]; recorded.demandedRowCount == 0 {
		recorded.demandedRowCount = int(demand.MinRowCount)
	}
	r.BatchReader.AddDemand(index, demand)
}

// ReadBatch implements iterator.BatchReader.
func (r *Recorder) ReadBatch(index int) (*iterator.Batch, error) {
	batch, err := r.BatchReader.ReadBatch(index)
	if batch != nil {
		r.hasReply = true
		r.sources[index].batches = append(r.sources[index].batches, batch)
	}
	return batch, err
}

// WasMergeCheap reports whether merging the page of rowCount rows again is as good as a list: it took one reply of each source,
// all asked for at once, and few spare rows. It never is if it read a source for which hidesWork is true.
// The result depends only on what the merge consumed, so it is the same on every node.
func (r *Recorder) WasMergeCheap(rowCount int, hidesWork, rereadsTies func(index int) bool) bool {
	readRowCount := 0
	for index, recorded := range r.sources {
		readRowCount += recorded.demandedRowCount
		if len(recorded.batches) == 0 {
			continue
		}
		if len(recorded.batches) > 1 || hidesWork(index) {
			return false
		}
		batch := recorded.batches[0]
		if readRowCount += max(batch.RowCount-recorded.demandedRowCount, 0); rereadsTies(index) {
			readRowCount += batch.EarlierTieCount
		}
	}
	return !r.hasLateDemand && readRowCount <= maxDenseRowsPerMatch*max(rowCount, api.DefaultPageSize)
}

// SetRows gives list the rows of page, which was merged from start, and the reads that fetch them.
func (r *Recorder) SetRows(list *List, start *token.Token, page *merge.Page, scope Scope, define func(index int) *stream.Definition) error {
	list.rows = page.Rows
	list.digest = hashRows(page.Rows)
	list.sources = slices.Grow(list.sources[:0], len(r.sources))[:len(r.sources)]
	clear(list.sources)
	list.StreamStart = nil
	byteCount := 0
	deliveredBySource := map[int][]*iterator.Match{}
	for _, row := range page.Rows {
		list.sources[row.SourceIndex].matchCount++
		deliveredBySource[row.SourceIndex] = append(deliveredBySource[row.SourceIndex], row.Match)
		byteCount += len(row.ID) + len(row.Fields)
	}
	list.meanRowBytes = byteCount / max(len(page.Rows), 1)

	streamStart := start.State
	for index := range list.sources {
		reads, batches := &list.sources[index], r.sources[index].batches
		reads.hasEnded = start.State.Sources[index].HasRemainingRows() && !page.Next.Sources[index].HasRemainingRows()
		if !reads.hasEnded && reads.matchCount == 0 {
			continue
		}
		skipsToEnd := reads.selectMethod(define(index), batches, listMatches(batches, deliveredBySource[index]), scope)
		if !skipsToEnd {
			continue
		}
		if streamStart == start.State {
			streamStart = start.State.Clone()
		}
		moveToOpenEnd(&streamStart.Sources[index], batches)
	}
	if streamStart == start.State {
		return nil
	}
	var err error
	list.StreamStart, err = start.Encode(streamStart)
	return err
}
