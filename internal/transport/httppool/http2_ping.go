package httppool

import (
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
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
// delay it sends a PING, and after another it reports the silence to the pool.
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

	if !pingTime.IsZero() && time.Since(pingTime) >= delay {
		c.pool.handleSilence(c, awaitTime, pingTime)
	}
}

// handleSilence dials a new connection. Until that has answered, the server may merely be slow, and the open windows are worth keeping.
// Then it fails the connections that have received nothing since awaitTime, whose requests are sent again.
func (p *http2Pool) handleSilence(silent *http2Connection, awaitTime, pingTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.answeredDialTime.Load() > pingTime.UnixNano() {
		for _, c := range append(slices.Clone(p.connections), silent) {
			if c.isSilentSince(awaitTime) {
				c.fail(errConnectionDead)
			}
		}
		return
	}
	hasNewer := slices.ContainsFunc(p.connections, func(c *http2Connection) bool { return c.dialTime.After(pingTime) })
	if hasNewer || p.dialCount > 0 || time.Now().Before(p.redialTime) {
		return
	}
	if p.countUsable() >= p.options.MaxConnections {
		silent.close()
	}
	p.busyTime = time.Now()
	p.startDials(p.countUsable() + 1)
}

// isSilentSince is false for a connection with unread input, whose reader is short of CPU time.
func (c *http2Connection) isSilentSince(startTime time.Time) bool {
	transport, _ := getTransport(c.socket)
	if hasInput, _ := rawconn.PeekInput(transport); hasInput {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.dialTime.Before(startTime) && c.receiveTime.Before(startTime)
}
