package httppool

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"
)

const (
	// maxPingsPerSecond bounds the PINGs with which a whole pool keeps its congestion windows open.
	maxPingsPerSecond = 10
	// windowPingDelay plus a round trip separates those PINGs. The gaps in what the server sends then stay below its
	// retransmission timeout, after which it would start slowly again.
	windowPingDelay = minRetransmissionTimeout * 6 / 10
	// windowPingDuration is how long after its last large reply a connection is pinged.
	windowPingDuration = 30 * time.Second
)

var errConnectionDead = errors.New("httppool: the HTTP/2 connection left a PING unanswered, while a newer one works")

// keepWindowsOpen is called after a large reply. It pings the fastest connections for as long as one has an open window.
func (p *http2Pool) keepWindowsOpen() {
	wasPinging := p.isPinging.Swap(true)
	if wasPinging {
		return
	}
	go func() {
		defer p.isPinging.Store(false)
		for open := p.listOpenWindows(); len(open) > 0 && !p.refusesPings.Load(); open = p.listOpenWindows() {
			interval := p.roundTrip.get() + windowPingDelay
			for _, window := range open[:min(len(open), int(maxPingsPerSecond*interval.Seconds()))] {
				window.connection.pingWindow()
			}
			time.Sleep(interval)
		}
	}()
}

type openWindow struct {
	connection *http2Connection
	slowness   float64
}

// listOpenWindows returns the fastest connection first.
func (p *http2Pool) listOpenWindows() (open []openWindow) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Now()
	for _, c := range p.connections {
		c.mutex.Lock()
		slowness := c.getSlowness(now, p.roundTrip.get())
		if !c.isRetired && slowness < maxOpenSlowness && now.Sub(c.measureTime) < windowPingDuration {
			open = append(open, openWindow{c, slowness})
		}
		c.mutex.Unlock()
	}
	slices.SortStableFunc(open, func(left, right openWindow) int { return cmp.Compare(left.slowness, right.slowness) })
	return open
}

func (c *http2Connection) pingWindow() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	// The window is kept until the next PING, so it does not age against a connection that was used since.
	c.activeTime = time.Now().Add(c.pool.roundTrip.get() + windowPingDelay)
	c.sendPing()
}

// sendPing is called with the mutex held.
func (c *http2Connection) sendPing() {
	var payload [8]byte
	binary.BigEndian.PutUint64(payload[:], uint64(time.Since(c.prefaceTime)))
	_ = c.writer.WritePing(false, payload)
	if c.pingTime.IsZero() {
		c.pingTime = time.Now()
	}
	c.awaitFrame(c.pingTime)
}

// handlePingAcknowledgement takes a sample of the round trip. payload holds the age of the connection when the PING was sent.
func (c *http2Connection) handlePingAcknowledgement(payload [8]byte) {
	age := c.receiveTime.Sub(c.prefaceTime)
	if sendAge := time.Duration(binary.BigEndian.Uint64(payload[:])); sendAge > 0 && sendAge < age {
		c.pool.roundTrip.add(age - sendAge)
	}
}

// getSilenceDelay returns the time within which a live connection answers, even if TCP has to repeat a packet.
func (p *http2Pool) getSilenceDelay() time.Duration {
	return 2*p.roundTrip.get() + minRetransmissionTimeout
}

// awaitFrame is called with the mutex held, when something is sent that the server must answer.
func (c *http2Connection) awaitFrame(now time.Time) {
	if c.awaitTime.IsZero() {
		c.awaitTime = now
	}
	if !c.isCheckDue {
		c.isCheckDue = true
		time.AfterFunc(c.pool.getSilenceDelay(), c.checkLiveness)
	}
}

// checkLiveness finds a connection that has died without a reset, as when a firewall has dropped its state. After one silence
// delay it sends a PING. After another, the pool replaces its silent connections. The streams fail, and so are sent again, only once
// a newer connection has answered, because until then the server may merely be slow.
func (c *http2Connection) checkLiveness() {
	delay := c.pool.getSilenceDelay()
	c.mutex.Lock()
	awaitTime := c.awaitTime
	c.isCheckDue = !awaitTime.IsZero() && c.err == nil
	if !c.isCheckDue {
		c.mutex.Unlock()
		return
	}
	time.AfterFunc(max(delay-time.Since(awaitTime), delay/4), c.checkLiveness)
	if c.pingTime.IsZero() && time.Since(awaitTime) >= delay {
		c.sendPing()
	}
	pingTime := c.pingTime
	c.mutex.Unlock()

	if pingTime.IsZero() || time.Since(pingTime) < delay {
		return
	}
	if c.pool.answeredDialTime.Load() > pingTime.UnixNano() {
		c.fail(errConnectionDead)
	} else {
		c.pool.replaceSilentConnections(c, awaitTime)
	}
}

// replaceSilentConnections retires silent and the connections that have received nothing since silenceStartTime, which are likely
// to have died with it, and dials a new one.
func (p *http2Pool) replaceSilentConnections(silent *http2Connection, silenceStartTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if silent.isReplaced {
		return
	}
	silent.isReplaced = true
	for _, c := range p.connections {
		c.mutex.Lock()
		if c == silent || c.hasAnswered && c.receiveTime.Before(silenceStartTime) {
			c.retire()
		}
		c.mutex.Unlock()
	}
	p.startDials(p.countUsable() + 1)
}
