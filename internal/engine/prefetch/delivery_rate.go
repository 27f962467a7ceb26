package prefetch

import (
	"math"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/limiter"
)

// baseExportBytes is what an export may hold however slowly it delivers.
const baseExportBytes = 8 << 20

// deliveryRate is a moving average of the memory that an export's checkpoints free within limiter.MaxWait.
type deliveryRate struct {
	byteCount  float64
	updateTime time.Time
}

func (r *deliveryRate) addBytes(byteCount int64) {
	now := time.Now()
	decay := math.Exp(-float64(now.Sub(r.updateTime)) / float64(limiter.MaxWait))
	r.byteCount = r.byteCount*decay + float64(byteCount)
	r.updateTime = now
}

// getMaxLeaseBytes bounds the read-ahead, so that the export can free half of it while another is queued. Memory returns only as rows
// are delivered, so without the bound a slow client would keep what it does not need.
func (r *deliveryRate) getMaxLeaseBytes() int64 { return baseExportBytes + 2*int64(r.byteCount) }
