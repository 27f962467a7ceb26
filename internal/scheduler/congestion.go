package scheduler

import "time"

// journal/decisions/admission.md has the measurements behind these values.
const (
	// The source has a standing queue if the fastest reply of a round is later than usual by timeout/queueDelayDivisor.
	queueDelayDivisor = 10
	roundSampleCount  = 8
	// minCongestionLimit requests are always admitted, since so few are not what overloads a source.
	minCongestionLimit       = 16
	minCutRatio, maxCutRatio = 0.5, 0.75
	// A source is merely slow if two late rounds in a row differ by less than this part of their latency. A queue would have shrunk
	// after a cut, or grown without one, also by the requests of other nodes.
	minLatencyChange = 0.05
	// maxSteadyCount such rounds double a bound, and the next one ends it.
	maxSteadyCount = 2
	// A queue leaves the throughput as it was. If that falls below this part of the last, the first cut waits for another round.
	minThroughputRatio = 0.6
)

// congestionLimit bounds the page requests in flight to a source that declares no max_concurrency, while that source queues them.
// The excess then waits in this node's queue, which is fair and has a timeout. A source whose latency does not change with the
// requests in flight is merely slow, and gets no bound. The mutex of the queue guards it.
type congestionLimit struct {
	// limit is 0 if there is no bound.
	limit int
	// usualLatency is the least latency since the source was last found slow. lateLatency is that of the last round if it was late.
	usualLatency, lateLatency time.Duration
	// throughput is that of the last round, in requests a second by Little's law.
	throughput float64
	// steadyCount counts the late rounds in a row that were as slow as the one before.
	steadyCount int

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
	previousLatency, steadyCount := c.lateLatency, c.steadyCount
	c.lateLatency, c.steadyCount = 0, 0
	isSteady := (c.minLatency - previousLatency).Abs() < scale(previousLatency, minLatencyChange)
	throughput := float64(c.activeCount) / c.minLatency.Seconds()
	hasSlowed := throughput < minThroughputRatio*c.throughput
	c.throughput = throughput
	maxLatency := c.usualLatency + max(toleratedDelay, c.usualLatency/2)
	switch {
	case c.usualLatency > 0 && c.minLatency <= maxLatency:
		c.usualLatency = min(c.usualLatency, c.minLatency)
		c.limit += c.limit / 4
		if c.limit > 4*c.activeCount {
			c.limit = 0
		}
	case c.usualLatency == 0 || isSteady && (c.limit == 0 || steadyCount == maxSteadyCount):
		c.usualLatency, c.limit = c.minLatency, 0
	case isSteady:
		// The cuts of other nodes can balance the queue by chance. A higher bound shows whether there is one.
		c.limit, c.lateLatency, c.steadyCount = 2*c.limit, c.minLatency, steadyCount+1
	case c.limit == 0 && (c.activeCount <= minCongestionLimit || hasSlowed && previousLatency == 0):
		c.lateLatency = c.minLatency
	default:
		ratio := min(max(float64(maxLatency)/float64(c.minLatency), minCutRatio), maxCutRatio)
		c.limit, c.lateLatency = max(int(ratio*float64(c.activeCount)), minCongestionLimit), c.minLatency
	}
}
