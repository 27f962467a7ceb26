package connpool

import (
	"context"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/source"
)

// minSilence is how long a pool waits for the end of any operation before it pings an idle connection. A dial takes several
// round trips, so on a link where that takes longer, its duration applies. The ping gets twice as long.
const minSilence = 500 * time.Millisecond

var errSilent = source.Errorf(api.SourceUnreachable, "an idle connection left a ping unanswered")

// watchSilence is called with the mutex held when an operation starts. It finds connections that have died without a reset, as when
// a firewall has lost its state or the host has frozen, before each of them fails a request.
func (m *member) watchSilence() {
	if m.silenceTimer == nil {
		m.silenceTimer = time.AfterFunc(m.getSilenceDelay(), m.checkSilence)
	}
}

// endSilence is called with the mutex held when the server has answered.
func (m *member) endSilence() {
	if m.silenceTimer != nil {
		m.silenceTimer.Stop()
		m.silenceTimer = nil
	}
}

func (m *member) getSilenceDelay() time.Duration { return max(minSilence, m.minDialDuration) }

// checkSilence tells a slow operation from dead connections by a ping. If that fails, the idle connections are replaced.
func (m *member) checkSilence() {
	a := m.account
	a.mutex.Lock()
	m.silenceTimer = nil
	r := a.takeIdleAt(a.findIdle(&waiter{member: m}))
	if r == nil {
		a.mutex.Unlock()
		return
	}
	ping, timeout := m.startUsage(r, false), 2*m.getSilenceDelay()
	a.mutex.Unlock()
	ctx, cancel := sleep.WithRunningTimeout(context.Background(), timeout)
	defer cancel()
	if r.Ping(ctx) == nil {
		m.release(ping, nil)
		return
	}
	m.release(ping, errSilent)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	m.dialWarmConnections()
}
