package prefetch

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

const (
	initialRowBytes  = 640
	maxRowSizeWeight = 64

	// maxProbeCount pages may read a source before the node has seen a reply of it.
	maxProbeCount = 16
	// maxProbeDuration ends that limit for a source that does not answer.
	maxProbeDuration = time.Second
)

// RowSize is a node's running average of one source's row size. It only sizes leases and the source's window. The zero value is ready.
type RowSize struct {
	average atomic.Int64
	// weight is the number of rows that average stands for. It starts at zero, so the first reply replaces the guess.
	weight atomic.Int64

	// measured is closed by the first batch, or maxProbeDuration after the first page.
	measured    <-chan struct{}
	finishProbe context.CancelFunc
	startProbe  sync.Once
	probeCount  atomic.Int64
}

// GetBytes returns the average, or a guess before the first row.
func (r *RowSize) GetBytes() int64 {
	if average := r.average.Load(); average > 0 {
		return average
	}
	return initialRowBytes
}

// raiseGuess takes the size of rows that do not match until there is a match, which a scan may see only after many replies. It never lowers
// the guess, because a connector may omit the content of such rows.
func (r *RowSize) raiseGuess(rowBytes int) {
	if r.weight.Load() == 0 {
		r.average.Store(max(r.GetBytes(), int64(rowBytes)))
	}
}

// addBatch may lose an update to a concurrent one, which an average tolerates.
func (r *RowSize) addBatch(batch *iterator.Batch) {
	if !r.isMeasured() {
		defer r.finishProbe()
	}
	if len(batch.Matches) == 0 {
		return
	}
	weight := r.weight.Load()
	byteCount, rowCount := r.GetBytes()*weight, weight+int64(len(batch.Matches))
	for index := range batch.Matches {
		if byteCount += int64(len(batch.Matches[index].Fields)); batch.Matches[index].IsWithheld {
			byteCount += r.GetBytes()
		}
	}
	r.average.Store(byteCount / rowCount)
	r.weight.Store(min(rowCount, maxRowSizeWeight))
}

// isMeasured starts the probe on its first call.
func (r *RowSize) isMeasured() bool {
	r.startProbe.Do(func() {
		var probe context.Context
		probe, r.finishProbe = context.WithTimeout(context.Background(), maxProbeDuration)
		r.measured = probe.Done()
	})
	select {
	case <-r.measured:
		return true
	default:
		return false
	}
}

// waitUntilMeasured keeps a burst of pages from being admitted on a guess of the row size, which may be a thousand
// times too small. A page goes ahead if it is among the first for any of its sources, so no probe waits for another.
func waitUntilMeasured(ctx context.Context, unmeasured []*RowSize) {
	isProbe := false
	for _, rowSize := range unmeasured {
		isProbe = rowSize.probeCount.Add(1) <= maxProbeCount || isProbe
	}
	for index := 0; index < len(unmeasured) && !isProbe; index++ {
		select {
		case <-unmeasured[index].measured:
		case <-ctx.Done():
		}
	}
}
