package engine

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
)

// profiledReader records how long the merge waits for each source, and why it does so more than once.
type profiledReader struct {
	iterator.BatchReader
	recorder *profile.Page
	sources  []plan.Source
	// causeByIndex says why the merge would need a further batch of each source that it has read.
	causeByIndex map[int]api.RoundTripCause
}

// ReadBatch implements iterator.BatchReader.
func (r *profiledReader) ReadBatch(index int) (batch *iterator.Batch, err error) {
	planned := &r.sources[index]
	r.recorder.RecordBlocked(planned.Name, func() { batch, err = r.BatchReader.ReadBatch(index) })
	if r.recorder == nil || err != nil {
		return batch, err
	}
	if cause := r.causeByIndex[index]; cause != "" && batch != nil && !batch.IsPipelined {
		r.recorder.RecordRoundTripCause(planned.Name, cause)
	}
	if r.causeByIndex == nil {
		r.causeByIndex = map[int]api.RoundTripCause{}
	}
	r.causeByIndex[index] = classifyBatch(batch, planned)
	return batch, nil
}

// classifyBatch returns why batch, which is nil if every demand was served, does not suffice.
func classifyBatch(batch *iterator.Batch, planned *plan.Source) api.RoundTripCause {
	switch {
	case batch == nil:
		return api.RoundTripForecast
	case planned.IsRemote: // The next batch of a demand takes no round trip to the gateway.
		return ""
	case batch.IsSearching && planned.Method.IsAddressable():
		return api.RoundTripShiftedOffset
	case batch.IsSearching:
		return api.RoundTripLostCursor
	case batch.IsShort:
		return api.RoundTripShortReply
	case batch.RowCount == 0 && batch.IsStalled:
		return api.RoundTripEmptyReply
	}
	return api.RoundTripFullReply
}
