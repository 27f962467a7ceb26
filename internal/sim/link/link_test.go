package link

import (
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const roundTrip = 300 * time.Millisecond

// pipeListener accepts the server end of the latest net.Pipe.
type pipeListener struct {
	net.Listener
	serverEnd net.Conn
}

func (p *pipeListener) Accept() (net.Conn, error) { return p.serverEnd, nil }

func connect(t *testing.T, listener *Listener) (client, server net.Conn) {
	t.Helper()
	client, listener.Listener.(*pipeListener).serverEnd = net.Pipe()
	server, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() {
		client.Close()
		server.Close()
	})
	return client, server
}

// measureReply returns the time from a write of byteCount bytes until the client has read them.
func measureReply(t *testing.T, client, server net.Conn, byteCount int) time.Duration {
	t.Helper()
	start := time.Now()
	go func() { _, _ = server.Write(make([]byte, byteCount)) }()
	_, err := io.CopyN(io.Discard, client, int64(byteCount))
	require.NoError(t, err)
	return time.Since(start)
}

func TestReplyTakesRoundTripAndTransmissionTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := NewListener(&pipeListener{}, Settings{RoundTrip: roundTrip, MegabitsPerSecond: 8})
		client, server := connect(t, listener)
		assert.Equal(t, roundTrip+500*time.Millisecond, measureReply(t, client, server, 500_000))

		_, otherServer := connect(t, listener)
		_, err := otherServer.Write(make([]byte, 100_000))
		require.NoError(t, err)
		assert.Equal(t, roundTrip+101*time.Millisecond, measureReply(t, client, server, 1000), "connections share the cap")

		listener.SetSettings(Settings{Off: true, RoundTrip: roundTrip})
		assert.Zero(t, measureReply(t, client, server, 1000))
		assert.EqualValues(t, 602_000, listener.WrittenBytes.Load())
	})
}

func TestOnlyTheFirstRequestWaitsForTheHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, server := connect(t, NewListener(&pipeListener{}, Settings{RoundTrip: roundTrip, HandshakeRoundTrips: 2}))
		assert.Equal(t, 2*roundTrip, measureReply(t, server, client, 100))
		assert.Zero(t, measureReply(t, server, client, 100))
	})
}

func TestLossCostsFastRetransmitOrTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const sampleCount = 5000
		client, server := connect(t, NewListener(&pipeListener{}, Settings{RoundTrip: roundTrip, LossPercent: 5}))
		fractions := map[time.Duration]float64{}
		for range sampleCount {
			fractions[measureReply(t, client, server, 4*packetBytes)] += 1.0 / sampleCount
		}
		// Each tolerance exceeds six standard deviations.
		assert.InDelta(t, 0.815, fractions[roundTrip], 0.035, "no packet of four is lost")
		assert.InDelta(t, 0.129, fractions[2*roundTrip], 0.03, "one of the first three is lost")
		assert.InDelta(t, 0.0475, fractions[2*roundTrip+minRetransmissionTimeout], 0.02, "the last is lost")
	})
}

func TestLostTailBlocksTheNextWriteWhichRevealsIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const gap = 10 * time.Millisecond
		listener := NewListener(&pipeListener{}, Settings{RoundTrip: roundTrip})
		client, server := connect(t, listener)
		_, err := server.Write([]byte("a"))
		require.NoError(t, err)
		lost := server.(*connection).queue[0]
		server.(*connection).mutex.Lock()
		lost.isTailLost, lost.due = true, lost.due.Add(roundTrip)
		server.(*connection).mutex.Unlock()
		time.Sleep(gap)
		assert.Equal(t, 2*roundTrip, measureReply(t, client, server, 1))
	})
}

func TestLostRequestsDelayTheReplyButNotEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := NewListener(&pipeListener{}, Settings{RoundTrip: roundTrip, LossPercent: 5})
		client, server := connect(t, listener)
		assert.Zero(t, measureReply(t, server, client, 1000*packetBytes))
		listener.SetSettings(Settings{RoundTrip: roundTrip})
		assert.GreaterOrEqual(t, measureReply(t, client, server, 1), 2*roundTrip)
		assert.Equal(t, roundTrip, measureReply(t, client, server, 1))
	})
}

func TestBytesArriveInOrderAndBeforeTheEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listener := NewListener(&pipeListener{}, Settings{RoundTrip: roundTrip, Jitter: roundTrip, LossPercent: 10})
		client, server := connect(t, listener)
		expected := make([]byte, 2*sendBufferBytes)
		for index := range expected {
			expected[index] = byte(index % 251)
		}
		go func() {
			defer server.Close()
			for part := range slices.Chunk(expected, 50_000) {
				_, _ = server.Write(part)
			}
		}()
		actual, err := io.ReadAll(client)
		require.NoError(t, err)
		assert.True(t, slices.Equal(expected, actual))
		assert.Zero(t, listener.OpenConnections.Load())
	})
}
