package prefetch

import (
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
)

const (
	// requestOverheadBytes is the state of a stream and its request, and a stack of 8 KiB, which TLS or a decompressor doubles.
	requestOverheadBytes = 24 << 10
	// sharedRequestOverheadBytes is the state of a stream that joins another's request to their site.
	sharedRequestOverheadBytes = 4 << 10
	// largeReplyOverheadBytes is the buffers and the decompressor of a reply that takes many reads, as one of largeReplyBytes does.
	largeReplyOverheadBytes = 64 << 10
	largeReplyBytes         = 32 << 10

	// A page is a scan if it reads minScanRowsPerMatch rows for each match, and at least minScanRowCount rows. The size of the rows
	// plays no part: a page of large mails is a page.
	minScanRowsPerMatch = 8
	minScanRowCount     = 128
)

// Footprint predicts the memory that reading one source takes.
type Footprint struct {
	RowSize *RowSize
	// RowsPerMatch is the expected number of rows for each match.
	RowsPerMatch float64
	// sharesRequest is true if an earlier source of the page is at the same site.
	sharesRequest bool
}

func (f Footprint) getOverheadBytes() int64 {
	if f.sharesRequest {
		return sharedRequestOverheadBytes
	}
	return requestOverheadBytes
}

// cost is what reading some rows takes.
type cost struct{ requestCount, rowCount, matchCount, heldBytes int64 }

func (c cost) add(other cost) cost {
	return cost{
		requestCount: c.requestCount + other.requestCount, rowCount: c.rowCount + other.rowCount,
		matchCount: c.matchCount + other.matchCount, heldBytes: c.heldBytes + other.heldBytes,
	}
}

func (c cost) isScan() bool {
	return c.rowCount >= max(minScanRowsPerMatch*c.matchCount, minScanRowCount)
}

// estimateExtendedRows returns the rows that demand is expected to scan for its MinMatchCount. A lease without them could not grow
// while other pages are queued, so the page would read its sources in turn and hold its memory for longer.
func (f Footprint) estimateExtendedRows(demand iterator.Demand) int64 {
	return min(int64(float64(demand.MinMatchCount)*f.RowsPerMatch), demand.MaxRowCount)
}

func (f Footprint) estimateCost(rowCount int64) cost {
	rowBytes := f.RowSize.GetBytes()
	matchCount := min(int64(float64(rowCount)/f.RowsPerMatch)+1, rowCount)
	heldBytes := f.getOverheadBytes() + rowCount*stream.RowOverheadBytes + matchCount*(rowBytes+stream.MatchOverheadBytes)
	if rowCount*rowBytes >= largeReplyBytes {
		heldBytes += largeReplyOverheadBytes
	}
	if rowBytes > largeReplyOverheadBytes {
		heldBytes += 2 * rowBytes // A parser holds a whole row, in a buffer that doubles.
	}
	return cost{rowCount: rowCount, matchCount: matchCount, heldBytes: heldBytes}
}
