package httppool

import (
	"context"
	"slices"
	"time"
)

// maxOpenIdleTime is below the time between a reply's end and the next request from which the server halves its window.
const maxOpenIdleTime = minRetransmissionTimeout - 10*time.Millisecond

// acquireFast returns a connection with an open window, or nil. It waits for a busy one if each has at most one
// waiter and slow start has been taking longer than that wait. Otherwise a further connection opens its window.
func (p *http1Pool) acquireFast(ctx context.Context) *connection {
	p.mutex.Lock()
	if last := len(p.fastIdle) - 1; last >= 0 && !p.isFast(p.fastIdle[last]) {
		p.demoteClosedWindows()
	}
	if len(p.fastIdle) > 0 {
		defer p.mutex.Unlock()
		return p.takeFast(p.selectFast(time.Now()))
	}
	maxWait := p.roundTrip.get() * 3 / 2
	if p.fastWaiters.Len() >= p.busyFastCount || time.Duration(p.slowStartDuration.Load()) < maxWait {
		p.mutex.Unlock()
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	return p.waitForGrant(ctx, &p.fastWaiters).connection
}

// selectFast returns the index in fastIdle of the connection that has been idle longest without losing any of its window, or else of the
// most recent one. Such turns keep about twice the windows open that the mean load needs, and a stack only those.
func (p *http1Pool) selectFast(now time.Time) int {
	index := slices.IndexFunc(p.fastIdle, func(c *connection) bool { return now.Sub(c.activeTime) < maxOpenIdleTime })
	if index < 0 {
		return len(p.fastIdle) - 1
	}
	return index
}

func (p *http1Pool) takeFast(index int) *connection {
	c := p.fastIdle[index]
	p.fastIdle = slices.Delete(p.fastIdle, index, index+1)
	p.markFast(c)
	p.startDials()
	return c
}

func (p *http1Pool) markFast(c *connection) {
	c.isBusyFast = true
	p.busyFastCount++
}

func (p *http1Pool) isFast(c *connection) bool {
	return c.slowness > 0 && c.getSlowness(time.Now(), p.roundTrip.get()) < maxOpenSlowness
}

// demoteClosedWindows moves the connections that have been idle too long from fastIdle to idle. The mutex is held.
func (p *http1Pool) demoteClosedWindows() {
	p.fastIdle = slices.DeleteFunc(p.fastIdle, func(c *connection) bool {
		isClosed := !p.isFast(c)
		if isClosed {
			c.throughput = throughput{}
			p.idle = append(p.idle, c)
		}
		return isClosed
	})
}

func (p *http1Pool) clearFast(c *connection) {
	if c.isBusyFast {
		c.isBusyFast = false
		p.busyFastCount--
	}
}
