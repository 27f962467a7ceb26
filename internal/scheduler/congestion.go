package scheduler

import "time"

// journal/decisions/admission.md has the measurements behind these values.
const (
	// The source has a standing queue if the fastest reply of a round is later than usual by timeout/queueDelayDivisor.
	queueDelayDivisor = 10
	roundSampleCount  = 8
	// minCongestionLimit requests are always admitted, since so few are not what overloads a source.
	minCongestionLimit = 16
	// A cut to between these fractions must shorten the latency to maxResponsiveRatio of what it was.
	minCutRatio, maxCutRatio = 0.5, 0.75
	maxResponsiveRatio       = 0.9
	// A queue leaves the throughput as it was. If that falls below this fraction from one round to the next, the source has slowed.
	minThroughputRatio = 0.6
)

// congestionLimit bounds the page requests in flight to a source that declares no max_concurrency, while that source queues them.
// The excess then waits in this node's queue, which is fair and has a timeout. A source whose latency does not fall with the
// requests in flight is merely slow, and gets no bound. The mutex of the queue guards it.
type congestionLimit struct {
	// limit is 0 if there is no bound.
	limit int
	// usualLatency is the least latency since the source was last found slow. cutLatency is that of the last round if it caused a cut.
	usualLatency, cutLatency time.Duration
	// throughput is that of the last round, in requests a second by Little's law.
	throughput float64

	// A round consists of the first replies to the requests that were sent after roundTime. minLatency is that of the fastest, which
	// was sent with activeCount requests in flight.
	roundTime                time.Time
	sampleCount, activeCount int
	minLatency               time.Duration
}

func (c *congestionLimit) isReached(activeCount int) bool {
	return c.limit > 0 && activeCount >= c.limit
}

func (c *congestionLimit) recordReply(admitted grant, latency, timeout time.Duration, now time.Time) {
	if admitted.time.Before(c.roundTime) {
		return
	}
	if c.sampleCount == 0 || latency < c.minLatency {
		c.minLatency, c.activeCount = latency, admitted.activeCount
	}
	c.sampleCount++
	if c.sampleCount == roundSampleCount {
		c.endRound(timeout / queueDelayDivisor)
		c.roundTime, c.sampleCount = now, 0
	}
}

func (c *congestionLimit) endRound(toleratedDelay time.Duration) {
	cutLatency := c.cutLatency
	c.cutLatency = 0
	throughput := float64(c.activeCount) / c.minLatency.Seconds()
	hasSlowed := throughput < minThroughputRatio*c.throughput
	c.throughput = throughput
	maxLatency := c.usualLatency + max(toleratedDelay, c.usualLatency)
	switch {
	case c.usualLatency > 0 && c.minLatency <= maxLatency:
		c.usualLatency = min(c.usualLatency, c.minLatency)
		c.limit += c.limit / 4
		if c.limit > 4*c.activeCount {
			c.limit = 0
		}
	case c.usualLatency == 0 || hasSlowed || cutLatency > 0 && c.minLatency > scale(cutLatency, maxResponsiveRatio):
		c.usualLatency, c.limit = c.minLatency, 0
	case c.activeCount > minCongestionLimit:
		ratio := min(max(float64(maxLatency)/float64(c.minLatency), minCutRatio), maxCutRatio)
		c.limit, c.cutLatency = max(int(ratio*float64(c.activeCount)), minCongestionLimit), c.minLatency
	case c.limit > 0:
		// The bound cannot fall further, so a round that is no faster than this one ends it.
		c.cutLatency = c.minLatency
	}
}
