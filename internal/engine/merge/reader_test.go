package merge

import (
	"fmt"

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
	isAtEnd, isDown                      bool
}

func newTestReader(rowsBySource [][]testRow, state *State, split batching) *testReader {
	reader := &testReader{batching: split}
	for index, rows := range rowsBySource {
		start := &state.Sources[index].Position
		startIndex := int(start.RowCount)
		reader.streams = append(reader.streams, testStream{rows: rows, startIndex: startIndex, nextIndex: startIndex, isAtEnd: start.AtEnd})
	}
	return reader
}

func (r *testReader) Request(index int, demand iterator.Demand) {
	stream := &r.streams[index]
	stream.demandedIndex = max(stream.demandedIndex, stream.startIndex+int(demand.MinRowCount))
}

func (r *testReader) Next(index int) (*iterator.Batch, error) {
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
	batch := &iterator.Batch{
		Start:       iterator.Position{RowCount: int64(stream.nextIndex)},
		Rules:       &iterator.Rules{Layout: iterator.Layout{Class: iterator.ClassOrdered, HasKey: true}},
		Checkpoints: iterator.Checkpoints{List: []iterator.Checkpoint{{}}},
	}
	for offset, row := range rows {
		batch.Hashes, batch.Keys = append(batch.Hashes, uint64(stream.nextIndex+offset)), append(batch.Keys, row.key)
		if row.id != "" {
			batch.Matches = append(batch.Matches, iterator.Match{Index: offset, ID: row.id, Fields: make([]byte, row.byteCount)})
		}
	}
	stream.nextIndex += len(rows)
	stream.isAtEnd = stream.nextIndex == len(stream.rows) && (len(rows) == 0 || !r.endsWithEmptyBatch)
	batch.End = batch.ConsumeRows(batch.Start, len(rows))
	batch.IsLast = stream.isAtEnd
	return batch, nil
}
