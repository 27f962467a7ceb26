package site

import (
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// maxRescannedRows is the number of rows before a match that a resume may scan again, to save a checkpoint.
const maxRescannedRows = 16

// NewBatchFrame returns the frame of batch. It has a checkpoint after each match, before a match that follows many other
// rows, and at the end.
func NewBatchFrame(streamIndex int, batch *iterator.Batch) *Frame {
	frame, previousCount := &Frame{StreamIndex: streamIndex, Batch: batch}, 0
	addCheckpoint := func(rowCount int) {
		checkpoint, isFound := batch.Resumer.GetContinuation(rowCount)
		if isFound && (checkpoint.RowCount > previousCount || len(frame.Checkpoints) == 0) {
			frame.Checkpoints, previousCount = append(frame.Checkpoints, checkpoint), checkpoint.RowCount
		}
	}
	for index := range batch.Matches {
		rowCount := batch.Matches[index].Index
		if rowCount-previousCount > maxRescannedRows {
			addCheckpoint(rowCount)
		}
		addCheckpoint(rowCount + 1)
	}
	addCheckpoint(batch.RowCount)
	return frame
}
