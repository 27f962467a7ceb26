package link

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const testSilenceTimeout = 160 * time.Millisecond

// newScriptedPeer returns a connected peer whose node answers only pings: each after the next of answerDelays, and then none.
func newScriptedPeer(answerDelays ...time.Duration) *Peer {
	p := NewEndpoint(nil, slog.New(slog.DiscardHandler)).NewPeer("")
	p.session = newClientSession(func(kind frameKind, _ uint64, _ []byte) {
		if kind == framePing && len(answerDelays) > 0 {
			time.AfterFunc(answerDelays[0], p.recordReceipt)
			answerDelays = answerDelays[1:]
		}
	})
	return p
}

// measureSilence returns the time from the node's last answer to the failure of a call.
func measureSilence(ctx context.Context, t *testing.T, p *Peer) time.Duration {
	t.Helper()
	p.receiveTime = time.Now()
	call := p.Start(nil, testSilenceTimeout)
	defer call.Close()
	_, _, err := call.Receive(ctx)
	require.ErrorIs(t, err, ErrSilent)
	assert.True(t, p.IsSilent(testSilenceTimeout))
	return time.Since(p.receiveTime)
}

func TestCallFailsOneTimeoutAfterItsNodeStopsAnswering(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		expected := testSilenceTimeout + testSilenceTimeout/checksPerTimeout
		assert.Equal(t, expected, measureSilence(t.Context(), t, newScriptedPeer()))
		assert.Equal(t, expected, measureSilence(t.Context(), t, newScriptedPeer(make([]time.Duration, 1000)...)))
	})
}

func TestNodeThatHasAnsweredLateGetsABoundedGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newScriptedPeer(testSilenceTimeout/2, 2*testSilenceTimeout, 6*testSilenceTimeout)
		assert.InDelta(t, maxGrace+testSilenceTimeout, measureSilence(t.Context(), t, p), float64(testSilenceTimeout/2))
	})
}

func TestPreconnectAfterAFailureWaitsForAFreeSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newScriptedPeer()
		session := p.session
		p.session = nil
		p.hasFailed = true
		slots := p.endpoint.preconnectSlots
		for range maxPreconnectCount {
			slots <- struct{}{}
		}
		p.Preconnect()
		p.Preconnect()
		time.Sleep(2 * downDelay)
		assert.Zero(t, p.GetOutageStartTime(), "the start of a dial")

		p.mutex.Lock()
		p.session = session
		p.connectTime = time.Now()
		p.mutex.Unlock()
		<-slots
		time.Sleep(2 * handshakeTimeout)
		synctest.Wait()
		assert.EqualValues(t, 1, session.lastID, "requests")
		assert.Len(t, slots, maxPreconnectCount-1, "a silent node frees its slot")
	})
}

func TestPreconnectEndsASilentConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newScriptedPeer()
		var isDisconnected bool
		p.disconnect = func() { isDisconnected = true }
		p.Ping(0)
		time.Sleep(2 * maxSilence)
		p.Preconnect()
		assert.True(t, isDisconnected)
	})
}
