package native

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/latency"
	"github.com/fedsearch/fedsearch/internal/base/outlier"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/stripe"
)

const (
	// A reply is slow if it takes minSlowness, and a quarter, longer than is usual on another replica.
	minSlowness = 80 * time.Millisecond
	// minDurationSampleCount replies show what is usual on a replica.
	minDurationSampleCount = 4
	// The medians of minMedianSampleCount replies of two equal replicas rarely differ by half of their spread.
	minMedianSampleCount = 32
	// The copies that a replica gets while it is avoided are probeInterval, and requestsPerProbe requests, apart.
	probeInterval, requestsPerProbe = 500 * time.Millisecond, 8
	// A replica counts as shedding load for this long after a refusal.
	sheddingDuration = 5 * time.Second
	// unresponsiveRank exceeds the rank of a replica that fails to reach only some sources of a request.
	unresponsiveRank = 2 * (site.MaxStreamCount + 1)
)

// replica is one process of a site, or a balancer in front of several.
type replica struct {
	*endpoint
	address, siteURL *url.URL
	server           *stripe.Server

	// failureTime is that of the last connection failure or silence, and zero if a response has followed, at responseTime. Both are in Unix
	// nanoseconds.
	failureTime, responseTime atomic.Int64
	// requestCount counts the site requests in flight.
	requestCount atomic.Int64
	// score rises with the requests that were slow or failed here, and that another replica serves.
	score outlier.Score
	// durations holds those of the whole replies to pages.
	durations latency.Estimator
	// failedSources has the name of each source that this replica has failed to reach in its last read of it.
	failedSources     sync.Map
	failedSourceCount atomic.Int64
	// probeTime is when the next probe is due, in Unix nanoseconds. avoidedCount counts the requests since the last.
	probeTime, avoidedCount atomic.Int64
	// overloadTime is that of the last refusal for a lack of CPU or memory, in Unix nanoseconds.
	overloadTime atomic.Int64
}

func isOverload(err error) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && source.IsGatewayOverload(failure.Code, failure.Detail)
}

func (r *replica) isShedding() bool {
	return time.Since(time.Unix(0, r.overloadTime.Load())) < sheddingDuration
}

func (r *replica) isUnresponsive() bool { return r.failureTime.Load() != 0 }

func (r *replica) markUnresponsive() { r.failureTime.Store(time.Now().UnixNano()) }

// rank orders the replicas for request, which may be nil. A healthy replica has rank 0.
func (r *replica) rank(request *site.Request) (rank int) {
	if r.score.IsEjected() {
		rank++
	}
	if r.isUnresponsive() {
		rank += unresponsiveRank
	}
	if request == nil || r.failedSourceCount.Load() == 0 {
		return rank
	}
	failedCount := 0
	for index := range request.Streams {
		if r.hasFailedToRead(request.Streams[index].SourceName) {
			failedCount++
		}
	}
	if failedCount == len(request.Streams) { // An unresponsive replica may merely have been late.
		return rank + 2*unresponsiveRank
	}
	return rank + 2*failedCount
}

// selectReplica returns a replica with the least rank for request, which may be nil: of unresponsive ones the one that has failed first,
// and of others a random one with the fewest requests in flight. It returns one of avoided only if there is no other.
func (c *siteClient) selectReplica(request *site.Request, avoided ...*replica) *replica {
	start := rand.N(len(c.replicas))
	selected, leastRank := c.replicas[start], -1
	for offset := range c.replicas {
		candidate := c.replicas[(start+offset)%len(c.replicas)]
		rank := candidate.rank(request)
		isBetter := leastRank < 0 || cmp.Or(cmp.Compare(rank, leastRank), cmp.Compare(candidate.failureTime.Load(), selected.failureTime.Load()),
			cmp.Compare(candidate.requestCount.Load(), selected.requestCount.Load())) < 0
		if isBetter && !slices.Contains(avoided, candidate) {
			selected, leastRank = candidate, rank
		}
	}
	return selected
}

// hasOtherReplica reports whether a replica besides current is responsive.
func (c *siteClient) hasOtherReplica(current *replica) bool {
	return slices.ContainsFunc(c.replicas, func(other *replica) bool { return other != current && !other.isUnresponsive() })
}

// getSilence returns the time since the last response of r.
func (r *replica) getSilence() time.Duration { return time.Since(time.Unix(0, r.responseTime.Load())) }

// recordResponse records the result of a request with ctx, whose err is nil if the response has status 200.
func (r *replica) recordResponse(ctx context.Context, err error) {
	if isOverload(err) {
		r.overloadTime.Store(time.Now().UnixNano())
		r.server.RecordOverload()
	}
	failure, isFailure := errors.AsType[*source.Error](err)
	switch {
	case ctx.Err() != nil && !scheduler.IsExpired(ctx) && !errors.Is(ctx.Err(), context.DeadlineExceeded):
	case isFailure && failure.IsConnectionFailure:
		r.markUnresponsive()
	default:
		r.responseTime.Store(time.Now().UnixNano())
		r.failureTime.Store(0)
	}
}

// recordReply scores the replica of reply, which has ended. It is compared with the fastest other replica, because half of the replies
// of a site can be slow ones.
func (c *siteClient) recordReply(reply *siteReply) {
	if len(c.replicas) == 1 {
		return
	}
	current, duration, penalty := reply.replica, time.Since(reply.sendTime), -1.0
	if reply.call.isPage { // The duration of any other request depends on how much it scans.
		current.durations.AddSample(duration)
		for _, other := range c.replicas {
			usual := other.durations.GetEstimate()
			isComparable := other != current && usual.SampleCount >= minDurationSampleCount && other.rank(nil) == 0
			if isComparable && isSlowReply(duration, current.durations.GetEstimate(), usual) {
				penalty = 1
			}
		}
	}
	current.score.Add(penalty, reply.sendTime)
}

// isSlowReply compares a reply of one replica, whose estimate is own, with what is usual on another. The delays of a node that is short of
// CPU widen the spread of both, but not the gap between their medians. So a smaller excess counts if the medians show it too.
func isSlowReply(duration time.Duration, own, usual latency.Estimate) bool {
	computeBound := func(noise time.Duration) time.Duration { return usual.Median + max(usual.Median/4, noise, minSlowness) }
	hasMedians := min(own.SampleCount, usual.SampleCount) >= minMedianSampleCount
	return duration > computeBound(4*usual.Spread) || hasMedians && min(duration, own.Median) > computeBound(usual.Spread/2)
}

func (r *replica) hasFailedToRead(sourceName string) bool {
	_, hasFailed := r.failedSources.Load(sourceName)
	return hasFailed
}

// isFutileBeside reports whether r has failed to reach every source of request, and other has not. Its prompt failure would replace the
// late reply of other.
func (r *replica) isFutileBeside(other *replica, request *site.Request) bool {
	return r.rank(request) >= 2*unresponsiveRank && other.rank(request) < 2*unresponsiveRank
}

// recordStreamEnd records whether current has reached a source. It reports whether another replica should read the source now. After
// a timeout, that would make the page wait for a second one.
func (c *siteClient) recordStreamEnd(current *replica, sourceName string, failure *site.Failure) (shouldRepeat bool) {
	isUnreachable := failure != nil && (failure.Code == api.SourceUnreachable || failure.IsAuthenticationFailure)
	if !isUnreachable && (failure == nil || failure.Code != api.SourceTimeout) {
		if current.failedSourceCount.Load() > 0 {
			if _, hadFailed := current.failedSources.LoadAndDelete(sourceName); hadFailed {
				current.failedSourceCount.Add(-1)
			}
		}
		return false
	}
	if _, hadFailed := current.failedSources.LoadOrStore(sourceName, nil); !hadFailed {
		current.failedSourceCount.Add(1)
	}
	// An unresponsive replica counts too, since it may merely be late with its first replies.
	return isUnreachable && slices.ContainsFunc(c.replicas, func(other *replica) bool { return !other.hasFailedToRead(sourceName) })
}

// probeAvoidedReplicas sends a copy of call to the replicas that rank behind selected, so that no page waits to learn of a recovery.
func (c *siteClient) probeAvoidedReplicas(call *siteCall, selected *replica) {
	selectedRank, timeout := selected.rank(call.request), 2*c.policy.GetTimeout()
	for _, avoided := range c.replicas {
		now, probeTime := time.Now(), avoided.probeTime.Load()
		isDue := avoided.rank(call.request) > selectedRank && avoided.avoidedCount.Add(1) >= requestsPerProbe && now.UnixNano() >= probeTime
		if !isDue || !avoided.probeTime.CompareAndSwap(probeTime, now.Add(timeout).UnixNano()) {
			continue
		}
		avoided.avoidedCount.Store(0)
		go func() {
			defer avoided.probeTime.Store(now.Add(probeInterval).UnixNano())
			ctx, cancel := context.WithTimeout(c.probeContext, timeout)
			defer cancel()
			if reply, err := avoided.openReply(ctx, call, 0); err == nil {
				_ = c.readReply(ctx, reply, func(*site.Frame) error { return nil }) // It has recorded the outcome.
			}
		}()
	}
}
