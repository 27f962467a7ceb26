package scheduler

import (
	"cmp"
	"time"
)

// journal/decisions/admission.md has the measurements behind these values.
const (
	// The source has a standing queue if the fastest reply of a round is later than usual by timeout/queueDelayDivisor plus the scatter.
	queueDelayDivisor = 10
	roundSampleCount  = 8
	// minCongestionLimit requests are always admitted, since so few are not what overloads a source.
	minCongestionLimit       = 16
	minCutRatio, maxCutRatio = 0.5, 0.75
	// A source is merely slow if two late rounds in a row differ by less than this part of their latency. A queue would have shrunk
	// after a cut, or grown without one, also by the requests of other nodes.
	minLatencyChange = 0.05
	// So it is if they differ by less than scatterFactor times the scatter, which is an average over about scatterSampleCount replies.
	scatterFactor, scatterSampleCount = 1.5, 16
	// Each such round doubles a bound. After maxSteadyCount in a row, each also moves the usual latency halfway to its own.
	maxSteadyCount = 2
	// Two late rounds in a row show a queue if they differ by this part of their latency, and by more than the replies of the second. The
	// bounds of all nodes then keep the latency steady, so the next maxCautiousRoundCount steady rounds add only a quarter to a bound.
	minQueueChange, maxCautiousRoundCount = 0.25, 4
	// minLateReplyCount late replies in a row make a node send its reads to the source's owner.
	minLateReplyCount = 2
	// A queue leaves the throughput as it was. If that falls below this part of the last, the first cut waits for another round.
	minThroughputRatio = 0.6
)

// congestionLimit bounds the page requests in flight to a source that declares no max_concurrency, while that source queues them.
// The excess then waits in this node's queue, which is fair and has a timeout. A source whose latency does not change with the
// requests in flight is merely slow, and gets no bound. The mutex of the queue guards it.
type congestionLimit struct {
	// limit is 0 if there is no bound.
	limit int
	// usualLatency is the least latency since steady rounds last raised it. lateLatency is that of the last round if it was late.
	usualLatency, lateLatency time.Duration
	// throughput is that of the last round, in requests a second by Little's law.
	throughput float64
	// scatter is the mean difference between the latencies of successive replies, of which the last had lastLatency. A queue delays
	// such replies alike, so the scatter is what the latency of a round can change by chance.
	scatter, lastLatency time.Duration
	// previousMaxLatency is maxLatency of the last round.
	previousMaxLatency time.Duration
	// steadyCount counts the late rounds in a row that were as slow as the one before.
	steadyCount int
	// cautiousRoundCount is what remains of maxCautiousRoundCount.
	cautiousRoundCount int
	// lateReplyCount counts the last replies that were all late. In a large fleet, a node gets too few replies for rounds.
	lateReplyCount int

	// A round consists of the first replies to the requests that were sent after roundTime. minLatency is that of the fastest, which
	// was sent with activeCount requests in flight, and maxLatency that of the slowest.
	roundTime                time.Time
	sampleCount, activeCount int
	minLatency, maxLatency   time.Duration
}

func (c *congestionLimit) isReached(activeCount int) bool {
	return c.limit > 0 && activeCount >= c.limit
}

func (c *congestionLimit) recordReply(admitted grant, latency, timeout time.Duration, now time.Time) {
	c.scatter += ((latency - cmp.Or(c.lastLatency, latency)).Abs() - c.scatter) / scatterSampleCount
	c.lastLatency = latency
	c.lateReplyCount++
	if usualLatency := cmp.Or(c.usualLatency, c.minLatency); usualLatency == 0 || latency <= computeMaxLatency(usualLatency, timeout) {
		c.lateReplyCount = 0
	}
	if admitted.time.Before(c.roundTime) {
		return
	}
	if c.sampleCount == 0 || latency < c.minLatency {
		c.minLatency, c.activeCount = latency, admitted.activeCount
	}
	c.maxLatency = max(c.maxLatency, latency)
	c.sampleCount++
	if c.sampleCount == roundSampleCount {
		c.endRound(timeout)
		c.roundTime, c.sampleCount, c.previousMaxLatency, c.maxLatency = now, 0, c.maxLatency, 0
	}
}

// computeMaxLatency returns the latency above which a reply is late.
func computeMaxLatency(usualLatency, timeout time.Duration) time.Duration {
	return usualLatency + max(timeout/queueDelayDivisor, usualLatency/2)
}

func (c *congestionLimit) endRound(timeout time.Duration) {
	previousLatency, steadyCount := c.lateLatency, c.steadyCount
	c.lateLatency, c.steadyCount = 0, 0
	// A queue moves both the fastest and the slowest reply of a round.
	change, noise := min((c.minLatency-previousLatency).Abs(), (c.maxLatency-c.previousMaxLatency).Abs()), scale(c.scatter, scatterFactor)
	isSteady := previousLatency > 0 && change < max(scale(previousLatency, minLatencyChange), noise)
	if previousLatency > 0 && change > max(scale(previousLatency, minQueueChange), c.maxLatency-c.minLatency, noise) {
		c.cautiousRoundCount = maxCautiousRoundCount
	}
	throughput := float64(c.activeCount) / c.minLatency.Seconds()
	hasSlowed := throughput < minThroughputRatio*c.throughput
	c.throughput = throughput
	maxLatency := computeMaxLatency(c.usualLatency, timeout) + c.scatter
	switch {
	case c.usualLatency > 0 && c.minLatency <= maxLatency:
		c.usualLatency = min(c.usualLatency, c.minLatency)
		c.limit += c.limit / 4
		if c.limit > 4*c.activeCount {
			c.limit = 0
		}
	case c.usualLatency == 0:
		c.usualLatency = c.minLatency
	case isSteady && c.cautiousRoundCount > 0:
		c.limit = cmp.Or(c.limit+c.limit/4, max(c.activeCount, minCongestionLimit))
		c.lateLatency, c.cautiousRoundCount = c.minLatency, c.cautiousRoundCount-1
	case isSteady:
		// The cuts of other nodes can balance the queue by chance. A higher bound shows whether there is one.
		c.limit, c.lateLatency, c.steadyCount = 2*min(c.limit, 2*c.activeCount), c.minLatency, steadyCount+1
		if c.steadyCount > maxSteadyCount {
			c.usualLatency += (c.minLatency - c.usualLatency) / 2
		}
	case c.limit == 0 && (c.activeCount <= minCongestionLimit || hasSlowed && previousLatency == 0):
		c.lateLatency = c.minLatency
	default:
		ratio := min(max(float64(maxLatency)/float64(c.minLatency), minCutRatio), maxCutRatio)
		c.limit, c.lateLatency = max(int(ratio*float64(c.activeCount)), minCongestionLimit), c.minLatency
	}
}

// HasLateReplies reports whether the source may be queueing its requests. The bounds of many nodes add up to a long queue, so the
// reads of all should then wait in that of one.
func (p *Policy) HasLateReplies() bool {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	return p.queue.congestion.lateReplyCount >= minLateReplyCount
}

// IsCongested reports whether this node bounds its requests to the source, or may be about to.
func (p *Policy) IsCongested() bool {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	c := &p.queue.congestion
	return c.limit > 0 || c.lateLatency > 0 || c.lateReplyCount >= minLateReplyCount
}

// AdoptCongestion sets the result of HasLateReplies to isCongested, which is that of IsCongested on the source's owner.
func (p *Policy) AdoptCongestion(isCongested bool) {
	p.queue.mutex.Lock()
	defer p.queue.mutex.Unlock()
	p.queue.congestion.lateReplyCount = 0
	if isCongested {
		p.queue.congestion.lateReplyCount = minLateReplyCount
	}
}
