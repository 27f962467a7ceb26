package prefetch

import (
	"cmp"
	"math"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
)

const (
	// maxPageSpeculationBytes bounds what one page holds before its speculation pauses. The merge may need a reply of
	// every source, and below that size it would wait for the last ones in turn, holding its memory for longer.
	maxPageSpeculationBytes = 48 << 20
	// maxStepBytes bounds what a request reserves before its reply arrives.
	maxStepBytes = 1 << 20
	// minExportReplyBytes keeps an export from sending a request for each row when its share is small.
	minExportReplyBytes = 48 << 10
	// minExportSourceBytes is what an export is admitted with for each source, and keeps whatever its share is.
	minExportSourceBytes = 2*minExportReplyBytes + requestOverheadBytes
	// exportPageBytes is about what the rows between two checkpoints hold.
	exportPageBytes = 2 << 20
	// exportRepliesPerSource is what an export holds of each source: the next reply, and the undelivered part of the one that the merge is
	// consuming. That is 1.5 on average; without the margin, streams pause at each peak (journal/decisions/export-memory.md).
	exportRepliesPerSource = 1.6
	// maxExportPagesAhead bounds the replies of one source that an export asks for beyond the demands of the merge.
	maxExportPagesAhead = 64
	// consumptionDecay is the weight that the consumption up to the previous checkpoint keeps.
	consumptionDecay = 0.875
	// Equal sources differ from the mean consumption by up to consumptionTolerance, since a checkpoint falls anywhere in a round of turns.
	consumptionTolerance = 0.3
	// equalShare of an export's memory does not follow the consumption, so that a source whose rows become dense has some to start with.
	equalShare = 0.25
)

// The caller of each function in this file holds Prefetcher.mutex.

// getMaxSpeculativeBytes has no bound for an export, whose replies are sized to its share. When the share falls, a bound would pause
// all streams, and the merge would then wait for them one at a time.
func (p *Prefetcher) getMaxSpeculativeBytes() int64 {
	if p.options.IsExport {
		return math.MaxInt64
	}
	return maxPageSpeculationBytes
}

// recordConsumption follows a checkpoint at which the source has consumed rowCount rows in all.
func (w *worker) recordConsumption(rowCount int64) {
	newRowCount := max(rowCount-cmp.Or(w.consumedRowCount, w.Start.RowCount), 0)
	rowBytes := float64(w.lastBatch.heldBytes) / float64(max(w.lastBatch.rowCount, 1))
	w.consumedRowCount, w.consumption = rowCount, consumptionDecay*w.consumption+float64(newRowCount)*rowBytes
}

// getExportWeight returns the relative size of the source's replies. The means are those of the active sources.
func (w *worker) getExportWeight(meanLatency, meanConsumption float64) float64 {
	weight := 1.0
	if latency := w.Policy.GetLatency(); latency > 0 && meanLatency > 0 {
		weight = (1 + float64(latency)/meanLatency) / 2
	}
	if math.Abs(w.consumption-meanConsumption) > consumptionTolerance*meanConsumption {
		weight *= equalShare + (1-equalShare)*w.consumption/meanConsumption
	}
	return weight
}

// divideExportShare sizes the replies of the active workers by their sources' latencies, and by how fast the merge consumes each. A source
// delivers one reply in each round trip, and the merge advances at the pace of the slowest, so equal sizes would waste memory on the near
// ones and, in a time order, on the sparse ones. Half of the weight ignores the latency, which lets the near ones catch up after the
// merge has waited for another.
//
// It returns the size that the lease should keep. That has each stream's part, also while other streams still hold more than
// theirs. Otherwise the stream would pause, and the merge would wait for such streams one round trip at a time.
func (p *Prefetcher) divideExportShare() (leaseBytes int64) {
	active := slices.DeleteFunc(slices.Clone(p.demanded), func(w *worker) bool { return w.isInactive || w.failure != nil })
	leaseBytes = max(p.consumedBytes, exportPageBytes)
	share := p.usage.LeaseExportShare(p.delivery.getMaxLeaseBytes())
	meanReplyBytes := float64((share-leaseBytes)/int64(max(len(active), 1))-requestOverheadBytes) / exportRepliesPerSource
	var meanLatency, meanConsumption, meanWeight float64
	for _, current := range active {
		meanLatency += float64(current.Policy.GetLatency()) / float64(len(active))
		meanConsumption += current.consumption / float64(len(active))
	}
	for _, current := range active {
		meanWeight += current.getExportWeight(meanLatency, meanConsumption) / float64(len(active))
	}
	for _, current := range active {
		current.exportReplyBytes = int64(current.getExportWeight(meanLatency, meanConsumption) / meanWeight * meanReplyBytes)
		replyBytes := min(current.exportReplyBytes, current.estimateCost(int64(current.Definition.Capabilities.MaxPageSize)).heldBytes)
		heldBytes := current.countBatchBytes() + max(current.stepBytes, replyBytes+requestOverheadBytes)
		leaseBytes += max(int64(exportRepliesPerSource*float64(replyBytes))+requestOverheadBytes, minExportSourceBytes, heldBytes)
	}
	return leaseBytes
}

// getExportReplyBytes returns the memory that one reply of an export may take.
func (w *worker) getExportReplyBytes() int64 { return max(w.exportReplyBytes, minExportReplyBytes) }

// fitExportDemand limits demand to the rows that the export has memory for. An export consumes every row in the end, so within that
// limit it asks for full replies, also where the merge has asked for less so far.
func (w *worker) fitExportDemand(demand iterator.Demand) iterator.Demand {
	rowBytes := w.RowSize.GetBytes() + stream.RowOverheadBytes + stream.MatchOverheadBytes
	if w.lastBatch.rowCount > 0 {
		rowBytes = w.lastBatch.heldBytes/w.lastBatch.rowCount + 1
		pageSize := int64(max(w.Definition.Capabilities.MaxPageSize, 1))
		pageCount := min(max(w.getExportReplyBytes()/rowBytes/pageSize, 1), maxExportPagesAhead)
		demand.MinRowCount = max(demand.MinRowCount, w.finished.rowCount+pageCount*pageSize)
	}
	maxRows := w.finished.rowCount + max(w.getExportReplyBytes()/rowBytes, 1)
	demand.MinRowCount = min(demand.MinRowCount, maxRows)
	demand.MaxRowCount = min(demand.MaxRowCount, maxRows)
	demand.ExpectedRowCount = demand.MinRowCount
	return demand
}

// limitRetainedBytes lowers the bytes of matches that one reply of an export keeps, in case its rows are much larger than the last
// ones. A page keeps byteCount, because the size of its replies can show in its next token.
func (w *worker) limitRetainedBytes(byteCount int) int {
	if !w.prefetcher.options.IsExport {
		return byteCount
	}
	return min(byteCount, 2*int(w.getExportReplyBytes()))
}

// limitStepBytes bounds what a step reserves before its replies arrive.
func (w *worker) limitStepBytes(heldBytes int64) int64 {
	if w.prefetcher.options.IsExport {
		heldBytes = min(heldBytes, w.getExportReplyBytes()+requestOverheadBytes)
	}
	return min(heldBytes, maxStepBytes)
}

// isFarEnoughAhead reports whether the stream pauses because of its unconsumed batches. Without it the nearest sources
// would take an export's whole share, and the merge would wait for the others in turn.
func (w *worker) isFarEnoughAhead() bool {
	if !w.prefetcher.options.IsExport {
		return false
	}
	isAhead := len(w.batches) > 0 && w.countBatchBytes() > w.getExportReplyBytes()
	w.prefetcher.hasPausedWorker = w.prefetcher.hasPausedWorker || isAhead
	return isAhead
}

// countBatchBytes returns the memory of the current batch and of the queued ones.
func (w *worker) countBatchBytes() int64 {
	byteCount := int64(w.currentBytes)
	for _, batch := range w.batches {
		byteCount += int64(batch.ByteCount)
	}
	return byteCount
}
