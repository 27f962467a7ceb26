package merge

import (
	"fmt"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

type testRow struct {
	key iterator.Key
	// id is empty for a row that does not match.
	id        string
	byteCount int
}

// batching says how a testReader splits a stream. The row order must not depend on it.
type batching struct {
	batchSize int
	// endsWithEmptyBatch reports the end of a stream only after its last row.
	endsWithEmptyBatch bool
	// hasFewCheckpoints gives a checkpoint only after a match and at the end of a batch, as a gateway may.
	hasFewCheckpoints bool
}

// testReader is a Reader over rows in memory. Its batches have a fixed size, so that no page depends on a forecast.
type testReader struct {
	batching
	streams []testStream
}

type testStream struct {
	rows []testRow
	// startIndex, nextIndex and demandedIndex are indexes of rows.
	startIndex, nextIndex, demandedIndex int
	lowerBound                           iterator.Key
	isAtEnd, isDown                      bool
}

func newTestReader(rowsBySource [][]testRow, state *State, split batching) *testReader {
	reader := &testReader{batching: split}
	for index, rows := range rowsBySource {
		start := &state.Sources[index]
		startIndex := 0
		if start.Continuation.Position != "" {
			startIndex, _ = strconv.Atoi(start.Continuation.Position)
		}
		reader.streams = append(reader.streams, testStream{rows: rows, startIndex: startIndex, nextIndex: startIndex, isAtEnd: start.AtEnd})
	}
	return reader
}

func (*testReader) FlushDemands() {}

func (r *testReader) AddDemand(index int, demand iterator.Demand) {
	stream := &r.streams[index]
	stream.demandedIndex = max(stream.demandedIndex, stream.startIndex+int(demand.MinRowCount))
}

func (r *testReader) ReadBatch(index int) (*iterator.Batch, error) {
	stream := &r.streams[index]
	switch {
	case stream.isAtEnd:
		return nil, fmt.Errorf("source %d is read after its end", index)
	case stream.nextIndex >= stream.demandedIndex:
		return nil, nil
	case stream.isDown:
		return nil, source.Errorf(api.SourceUnreachable, "connection refused")
	}
	rows := stream.rows[stream.nextIndex:min(stream.nextIndex+r.batchSize, len(stream.rows))]
	batch := &iterator.Batch{RowCount: len(rows), LowerBound: stream.lowerBound}
	var checkpoints iterator.Checkpoints
	for offset, row := range rows {
		if row.id != "" {
			match := iterator.Match{Index: offset, ID: row.id, Key: row.key, LacksKey: !row.key.HasValue(), Fields: make([]byte, row.byteCount)}
			batch.Matches = append(batch.Matches, match)
		}
		if row.id != "" || !r.hasFewCheckpoints || offset == len(rows)-1 {
			continuation := iterator.Continuation{Key: row.key, Position: strconv.Itoa(stream.nextIndex + offset + 1)}
			checkpoints = append(checkpoints, iterator.Checkpoint{RowCount: offset + 1, Continuation: continuation})
		}
		batch.LowerBound = row.key
	}
	stream.nextIndex, stream.lowerBound = stream.nextIndex+len(rows), batch.LowerBound
	stream.isAtEnd = stream.nextIndex == len(stream.rows) && (len(rows) == 0 || !r.endsWithEmptyBatch)
	batch.IsLast, batch.Resumer = stream.isAtEnd, checkpoints
	return batch, nil
}
