package httppool

import (
	"cmp"
	"math"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/latency"
)

// A server's congestion window decides how many round trips a large reply takes: four for 170 KB on a new connection,
// and one on a connection that has just carried as much. The window closes again when the connection is idle, and
// stays small where packets are lost. The client cannot see it, so it measures how fast each connection delivers, and
// gives a large reply to the one that should deliver it first. On a clean link that keeps few connections busy, and on
// a lossy one it spreads the replies.
const (
	// minMeasuredBytes is above TCP's initial window, below which every connection is equally fast.
	minMeasuredBytes = 16 << 10
	// minMeasuredRoundTrip excludes the links on which slow start costs less than the server's work.
	minMeasuredRoundTrip = 10 * time.Millisecond
	// coldBytesPerRoundTrip is the mean rate of slow start over a typical reply of a scan.
	coldBytesPerRoundTrip = 48 << 10
	// minRetransmissionTimeout plus a round trip is the idle time after which Linux halves a window.
	minRetransmissionTimeout = 200 * time.Millisecond
	// minSlowness keeps the requests of one connection from looking free, and lets its estimate age.
	minSlowness = 1.0 / 64
	// maxOpenSlowness is the slowness below which a window counts as open.
	maxOpenSlowness = 0.5
	// maxUsefulSlowness is the slowness from which a new connection, with its slow start, replaces one that has lost packets.
	maxUsefulSlowness = 1.25
	// sharingMeter averages over about this many bytes.
	sharingMeterBytes = 4 << 20
)

// roundTripMeter estimates the round trip to the origin from the times to a response header, or on HTTP/2 to an acknowledgement.
type roundTripMeter struct{ samples latency.Estimator }

// get returns the shortest of the recent samples, because each may include a queue or the server's work.
func (m *roundTripMeter) get() time.Duration { return m.samples.GetEstimate().Minimum }

func (m *roundTripMeter) add(sample time.Duration) { m.samples.AddSample(sample) }

// sharingMeter estimates the slowness with which a pool's open windows really deliver. On a clean link it is near zero. Where packets
// are lost, a window that was open for one reply shrinks during the next few, so replies that share it take many round trips.
type sharingMeter struct{ bits atomic.Uint64 }

func (m *sharingMeter) get() float64 {
	return cmp.Or(math.Float64frombits(m.bits.Load()), maxOpenSlowness/2)
}

// add may lose an update to a concurrent one, which an average tolerates.
func (m *sharingMeter) add(slowness float64, byteCount int64) {
	weight := min(float64(byteCount)/sharingMeterBytes, 1)
	m.bits.Store(math.Float64bits(m.get()*(1-weight) + slowness*weight))
}

func computeSlowness(byteCount int64, duration, roundTrip time.Duration) float64 {
	return max(duration.Seconds()/roundTrip.Seconds()*coldBytesPerRoundTrip/float64(byteCount), minSlowness)
}

// throughput is what one connection has shown. The pool's mutex guards it.
type throughput struct {
	// slowness is the time for a byte, relative to a new connection. It is 0 before the first sample.
	slowness float64
	// activeTime is until when the server sends enough to keep its window.
	measureTime, activeTime time.Time
}

// addSample records that the connection received byteCount bytes between the header and the end of a reply.
// It returns false if that is too few to measure.
func (t *throughput) addSample(byteCount int64, duration, roundTrip time.Duration) bool {
	if byteCount < minMeasuredBytes || roundTrip < minMeasuredRoundTrip {
		return false
	}
	sample := computeSlowness(byteCount, duration, roundTrip)
	if t.slowness == 0 {
		// Slow start has left the window at about the size of the reply.
		t.slowness = sample / 4
	} else {
		t.slowness = math.Sqrt(t.slowness * sample)
	}
	t.measureTime = time.Now()
	if t.activeTime.Before(t.measureTime) {
		t.activeTime = t.measureTime
	}
	return true
}

// getSlowness returns 1 for a new connection. An idle connection approaches that, but stays ahead of one never used.
func (t *throughput) getSlowness(now time.Time, roundTrip time.Duration) float64 {
	if t.slowness == 0 {
		return 1
	}
	halvingCount := now.Sub(t.activeTime).Seconds() / (roundTrip + minRetransmissionTimeout).Seconds()
	return max(min(t.slowness*math.Exp2(halvingCount), 0.99), t.slowness)
}

// estimateCost returns the relative time for a further request. A large reply costs the time until the connection
// has delivered it. A small one avoids the connections that carry large ones, and those with many streams: one that
// is stalled by a lost packet accumulates streams, so a hedge goes elsewhere.
func (c *http2Connection) estimateCost(isBulk bool, now time.Time) float64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slowness := c.getSlowness(now, c.pool.roundTrip.get())
	switch {
	case isBulk && slowness < maxOpenSlowness:
		// An open window grows with its load, so sharing it costs less than in proportion.
		replyCount := float64(c.bulkCount.Load())
		return slowness*math.Sqrt(replyCount+1) + replyCount*(c.pool.sharing.get()-minSlowness)
	case isBulk:
		return slowness * float64(c.bulkCount.Load()+1)
	case slowness < maxOpenSlowness:
		return float64(c.streamCount.Load() + c.bulkCount.Load()*targetStreamCount + targetStreamCount/2)
	}
	return float64(c.streamCount.Load() + c.bulkCount.Load()*targetStreamCount)
}

// isSlowerThanNew reports whether lost packets have left the connection's window below what slow start gives.
func (c *http2Connection) isSlowerThanNew() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.slowness > maxUsefulSlowness
}

// measureReply is called with the mutex held when a large reply has ended.
func (c *http2Connection) measureReply(s *http2Stream) {
	// The bytes of other streams count too, since they shared the congestion window.
	byteCount := c.receivedBytes - s.startBytes
	duration := c.receiveTime.Sub(s.headerTime)
	roundTrip := c.pool.roundTrip.get()
	isMeasured := c.addSample(byteCount, duration, roundTrip)
	if !isMeasured {
		return
	}
	if s.expectsOpenWindow {
		c.pool.sharing.add(computeSlowness(byteCount, duration, roundTrip), s.bodyBytes)
	}
	c.pool.keepWindowsOpen()
}
