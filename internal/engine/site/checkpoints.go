package site

import (
	"math"
	"sort"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// maxRescannedRows is the number of rows before a match that a resume may scan again, to save a checkpoint.
const maxRescannedRows = 16

// computeTieRank returns the iterator.Match.TieRank of the row at index. The keys of batch.Rows ascend.
func computeTieRank(batch *iterator.Batch, index int) int32 {
	key := batch.Rows[index].Key
	runStart := sort.Search(index, func(earlier int) bool { return batch.Rows[earlier].Key.Compare(key) >= 0 })
	if runStart == 0 {
		runStart = -batch.EarlierTieCount
	}
	return int32(min(index-runStart+1, math.MaxInt32))
}

// NewBatchFrame returns the frame of batch, which belongs to the stream at streamIndex, and takes ownership of batch. The
// frame has a checkpoint after each match, before a match that follows many other rows, and at the end.
func (r *Request) NewBatchFrame(streamIndex int, batch *iterator.Batch) *Frame {
	frame, previousCount := &Frame{StreamIndex: streamIndex}, 0
	addCheckpoint := func(rowCount int) {
		checkpoint, isFound := batch.Resumer.GetContinuation(rowCount)
		if isFound && (checkpoint.RowCount > previousCount || len(frame.Checkpoints) == 0) {
			frame.Checkpoints, previousCount = append(frame.Checkpoints, checkpoint), checkpoint.RowCount
		}
	}
	frame.Batch = new(*batch)
	frame.Batch.Rows = nil // Only the matches leave the site.
	frame.Batch.Matches = make([]iterator.Match, len(batch.Matches))
	for index, match := range batch.Matches {
		match.Read, match.ReplyIndex = nil, 0
		if batch.Rows != nil {
			match.TieRank = computeTieRank(batch, match.Index)
		}
		frame.Batch.Matches[index] = match
		if !r.Streams[streamIndex].hasMatchCheckpoints() {
			continue
		}
		if match.Index-previousCount > maxRescannedRows {
			addCheckpoint(match.Index)
		}
		addCheckpoint(match.Index + 1)
	}
	addCheckpoint(batch.RowCount)
	return frame
}
