package prefetch

import (
	"sync/atomic"

	"github.com/fedsearch/fedsearch/internal/scan"
)

const initialRowBytes = 640

// RowSize is a node's running average of one source's row size. It only sizes leases. The zero value is ready.
type RowSize struct{ average atomic.Int64 }

func (r *RowSize) getBytes() int64 {
	if average := r.average.Load(); average > 0 {
		return average
	}
	return initialRowBytes
}

// addBatch may lose an update to a concurrent one, which an average tolerates.
func (r *RowSize) addBatch(batch *scan.Batch) {
	var byteCount int64
	for index := range batch.Matches {
		byteCount += int64(len(batch.Matches[index].Fields))
	}
	const priorRowCount = 64
	r.average.Store((r.getBytes()*priorRowCount + byteCount) / (priorRowCount + int64(len(batch.Matches))))
}
