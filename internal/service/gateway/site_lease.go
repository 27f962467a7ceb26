package gateway

import (
	"context"
	"errors"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// A site request leases siteLeaseBytes, and streamLeaseBytes for the goroutines and the parser of each stream.
	siteLeaseBytes, streamLeaseBytes = 64 << 10, 48 << 10
	// A source is large if the streams of its pages receive largeStreamBytes of matches on average. The means follow a change over
	// streamSmoothingCount streams.
	largeStreamBytes, streamSmoothingCount = 512 << 10, 8
	// More streams of a large source than maxLargeStreamCount would only wait for each other, at the source or on its connections.
	maxLargeStreamCount = 96
)

// leaseEstimate is the memory of a site request without and for its first rows.
type leaseEstimate struct {
	class                   limiter.Class
	overheadBytes, rowBytes int64
	// largeSource may be nil.
	largeSource *upstream
}

// acquire gives a request for a large source an account of its own, so that the caller's other requests pass it in the queue.
func (e *leaseEstimate) acquire(ctx context.Context, memory *limiter.Limiter, accountID string) (*limiter.Lease, error) {
	if e.largeSource == nil {
		return memory.Admit(ctx, accountID, e.class, e.overheadBytes+e.rowBytes)
	}
	e.largeSource.leaseWaiterCount.Add(1)
	defer e.largeSource.leaseWaiterCount.Add(-1)
	lease, err := memory.Admit(ctx, accountID+" "+e.largeSource.name, e.class, e.overheadBytes+e.rowBytes)
	if errors.Is(err, limiter.ErrOverloaded) {
		return nil, source.Errorf(api.SourceRateLimited, source.CostlySourcePrefix+source.GatewayOverloadDetail)
	}
	return lease, err
}

func (r *siteReply) estimateLease() leaseEstimate {
	expected := leaseEstimate{overheadBytes: siteLeaseBytes + int64(len(r.streams))*streamLeaseBytes}
	for index := range r.streams {
		asked, target := r.streams[index].asked, r.streams[index].upstream
		rowBytes := min(max(asked.Demand.MinRowCount, 0), native.GatewayPageSize) * expectedRowBytes
		switch {
		case asked.Class != scheduler.ClassPage: // Such a stream holds few of the rows that it reads, and those only briefly.
			expected.class, rowBytes = limiter.Bulk, rowBytes/4
		case target != nil && target.isLarge():
			expected.largeSource, rowBytes = target, max(rowBytes, target.meanStreamBytes.Load())
		}
		expected.rowBytes += rowBytes
	}
	return expected
}

// recordMemory learns from a reply that has ended. Of two concurrent samples of one source, one may be lost.
func (r *siteReply) recordMemory() {
	for index := range r.streams {
		if ended := &r.streams[index]; ended.upstream != nil && ended.asked.Class == scheduler.ClassPage && ended.replyCount > 0 {
			updateStreamMean(&ended.upstream.meanStreamBytes, int64(ended.maxBatchBytes))
			updateStreamMean(&ended.upstream.meanSurplusBytes, ended.unretainedBytes.Load()*ended.sent.MatchCount/max(ended.sent.RowCount, 1))
		}
	}
}

func updateStreamMean(mean *atomic.Int64, byteCount int64) {
	previous := mean.Load()
	mean.Store(previous + (min(byteCount, maxStreamBytes)-previous)/streamSmoothingCount)
}

func (u *upstream) isLarge() bool {
	return u.meanStreamBytes.Load()+u.meanSurplusBytes.Load() >= largeStreamBytes
}
