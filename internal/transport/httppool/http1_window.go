package httppool

import (
	"context"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// A request waits for a busy connection if that should take less than waitFraction of what it saves, and for at most twice that limit. A
// reply that does not wait opens a further window, which later replies need. journal/decisions/slow-start.md has the measurements.
const waitFraction = 1.0 / 3

// transfer is what the pool expects of the reply that a connection waits for. The pool's mutex guards it.
type transfer struct {
	// expectedBytes is the result of network.GetExpectedBytes.
	expectedBytes int
	// nextWindowBytes is the window at endTime.
	nextWindowBytes int64
	endTime         time.Time
}

// windowWaiter is a request that waits for a busy connection on which replyBytes take fewer than extraRoundTripCount extra round trips.
type windowWaiter struct {
	replyBytes          int64
	extraRoundTripCount int
	granted             chan *connection
}

func (w *windowWaiter) gainsFrom(windowBytes int64) bool {
	return countExtraRoundTrips(windowBytes, w.replyBytes) < w.extraRoundTripCount
}

// getTiming takes the fastest header for the round trip if the kernel sees only a nearby proxy. The mutex is held.
func (p *http1Pool) getTiming() pathTiming {
	estimate := p.roundTrip.samples.GetEstimate()
	timing := pathTiming{roundTrip: estimate.Minimum, headerDelay: estimate.Median}
	if p.handshakeRoundTrip >= minMeasuredRoundTrip {
		timing.roundTrip = min(timing.roundTrip, p.handshakeRoundTrip)
	}
	return timing
}

// acquireFast returns a connection with an open window for a large reply, or nil if any connection serves it as well.
func (p *http1Pool) acquireFast(ctx context.Context) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	replyBytes := p.replies.predictBytes(network.GetExpectedBytes(ctx))
	now := time.Now()
	index, extraRoundTripCount := p.selectFast(replyBytes, now)
	if extraRoundTripCount > 0 {
		waiter := &windowWaiter{replyBytes: replyBytes, extraRoundTripCount: extraRoundTripCount}
		if maxWait := p.planWait(waiter, p.selectWaitFraction(ctx, waiter), now); maxWait > 0 {
			if c := p.waitForWindow(ctx, waiter, maxWait); c != nil {
				return c
			}
			if ctx.Err() != nil {
				return nil
			}
			index, _ = p.selectFast(replyBytes, time.Now())
		}
	}
	if index < 0 {
		return nil
	}
	c := p.fastIdle[index]
	p.fastIdle = slices.Delete(p.fastIdle, index, index+1)
	p.startDials()
	return c
}

// selectFast returns the index in fastIdle of the connection that has been idle longest among those whose windows hold replyBytes. Such turns
// keep about twice the windows open that the mean load needs. Without one it returns that of the largest window, or -1.
func (p *http1Pool) selectFast(replyBytes int64, now time.Time) (selectedIndex, extraRoundTripCount int) {
	selectedIndex = -1
	largestBytes, timing := int64(network.InitialWindowBytes), p.getTiming()
	for index, c := range p.fastIdle {
		if windowBytes := c.window.estimateBytes(now, timing); windowBytes > largestBytes {
			selectedIndex, largestBytes = index, windowBytes
			if windowBytes >= replyBytes {
				break
			}
		}
	}
	return selectedIndex, countExtraRoundTrips(largestBytes, replyBytes)
}

// planWait returns the timeout for waiter, or 0 unless more suitable connections are released within fraction of their saving than
// requests wait already.
func (p *http1Pool) planWait(waiter *windowWaiter, fraction float64, now time.Time) (maxWait time.Duration) {
	roundTrip := p.getTiming().roundTrip
	suitableCount := 0
	for _, c := range p.bulkBusy {
		savedCount := waiter.extraRoundTripCount - countExtraRoundTrips(c.transfer.nextWindowBytes, waiter.replyBytes)
		limit := time.Duration(fraction * float64(p.replies.estimateSaving(savedCount, roundTrip)))
		// A reply that is long overdue may take any time.
		if savedCount > 0 && c.transfer.endTime.Sub(now).Abs() < limit {
			suitableCount++
			maxWait = max(maxWait, 2*limit)
		}
	}
	if suitableCount <= len(p.windowWaiters) {
		return 0
	}
	return maxWait
}

// waitForWindow returns nil after maxWait, or when ctx is done. It releases the mutex while it waits.
func (p *http1Pool) waitForWindow(ctx context.Context, waiter *windowWaiter, maxWait time.Duration) (c *connection) {
	waiter.granted = make(chan *connection, 1)
	p.windowWaiters = append(p.windowWaiters, waiter)
	endWait := startWait(ctx, false)
	defer endWait()
	timer := time.NewTimer(maxWait)
	defer timer.Stop()
	p.mutex.Unlock()
	select {
	case c = <-waiter.granted:
	case <-timer.C:
	case <-ctx.Done():
	}
	p.mutex.Lock()
	p.windowWaiters = slices.DeleteFunc(p.windowWaiters, func(other *windowWaiter) bool { return other == waiter })
	if len(waiter.granted) > 0 {
		return <-waiter.granted
	}
	return c
}

// grantWindow passes c to the first request that waits for a window of its size, and reports whether there is one.
func (p *http1Pool) grantWindow(c *connection, windowBytes int64) bool {
	index := slices.IndexFunc(p.windowWaiters, func(waiter *windowWaiter) bool { return waiter.gainsFrom(windowBytes) })
	if index >= 0 {
		p.windowWaiters[index].granted <- c
		p.windowWaiters = slices.Delete(p.windowWaiters, index, index+1)
	}
	return index >= 0
}

// startTransfer notes what the request for a large reply, which c sends at now, should do to its window.
func (p *http1Pool) startTransfer(ctx context.Context, c *connection, now time.Time) {
	expectedBytes := network.GetExpectedBytes(ctx)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	timing := p.getTiming()
	if timing.roundTrip > 0 && timing.roundTrip < minMeasuredRoundTrip {
		return
	}
	windowBytes, replyBytes := c.window.estimateBytes(now, timing), p.replies.predictBytes(expectedBytes)
	extraRoundTripCount := countExtraRoundTrips(windowBytes, replyBytes)
	p.hedgeSlowStart(ctx, c, &windowWaiter{replyBytes: replyBytes, extraRoundTripCount: extraRoundTripCount}, now)
	c.transfer = transfer{
		expectedBytes: expectedBytes, nextWindowBytes: computeNextWindow(windowBytes, replyBytes),
		endTime: now.Add(timing.headerDelay + timing.roundTrip*time.Duration(extraRoundTripCount)),
	}
	p.bulkBusy = append(p.bulkBusy, c)
}

// measureWindow updates the window of c, whose reply has ended at now. The mutex is held.
func (p *http1Pool) measureWindow(c *connection, now time.Time) {
	timing := p.getTiming()
	roundTrip, replyBytes := timing.roundTrip, c.receivedBytes
	isPlanned := c.transfer.nextWindowBytes > 0
	if roundTrip < minMeasuredRoundTrip || !isPlanned && c.window.byteCount == 0 && replyBytes <= network.InitialWindowBytes {
		c.window = sendWindow{}
		return
	}
	windowBytes := c.window.estimateBytes(c.prefixTime.Add(-timing.headerDelay), timing)
	if isPlanned {
		p.replies.addSize(c.transfer.expectedBytes, replyBytes)
	}
	expectedCount := countExtraRoundTrips(windowBytes, replyBytes)
	if replyBytes > network.InitialWindowBytes {
		p.replies.addDuration(expectedCount, c.bodyDuration, roundTrip)
	}
	c.window = sendWindow{byteCount: computeNextWindow(windowBytes, replyBytes), endTime: now}
	switch observedCount := int((c.bodyDuration + roundTrip/2) / roundTrip); {
	case observedCount < expectedCount:
		c.window.byteCount = computeNextWindow(replyBytes>>observedCount, replyBytes)
	case observedCount > expectedCount+1: // A lost packet has ended slow start.
		c.window.byteCount = replyBytes / int64(observedCount+1)
	}
}

// endTransfer is called with the mutex held when c is released or removed.
func (p *http1Pool) endTransfer(c *connection) {
	if c.transfer.nextWindowBytes > 0 {
		c.transfer = transfer{}
		c.drainGrace.Store(0)
		p.bulkBusy = slices.DeleteFunc(p.bulkBusy, func(other *connection) bool { return other == c })
	}
}

// demoteClosedWindows moves the connections that have been idle too long from fastIdle to idle. The mutex is held.
func (p *http1Pool) demoteClosedWindows() {
	now, timing := time.Now(), p.getTiming()
	p.fastIdle = slices.DeleteFunc(p.fastIdle, func(c *connection) bool {
		isClosed := c.window.estimateBytes(now, timing) == network.InitialWindowBytes
		if isClosed {
			c.throughput, c.window = throughput{}, sendWindow{}
			p.idle = append(p.idle, c)
		}
		return isClosed
	})
}
