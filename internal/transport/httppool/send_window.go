package httppool

import (
	"cmp"
	"math/bits"
	"time"

	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// idleMargin is added to an idle time, for the delays of the request in both processes.
	idleMargin = 10 * time.Millisecond
	// nominalReplyBytes stands for the size of a large reply whose caller has no prediction.
	nominalReplyBytes = 32 << 10
)

// pathTiming is the round trip to a server, and the usual time from a request to its header, which includes the server's work.
type pathTiming struct{ roundTrip, headerDelay time.Duration }

// sendWindow estimates the server's congestion window on one HTTP/1.1 connection, by the rules of Linux. The zero value is the initial window.
type sendWindow struct {
	// byteCount was the window at endTime, when the last reply ended.
	byteCount int64
	endTime   time.Time
}

// estimateBytes returns the window for the reply to a request that is sent at now. The server halves it for each retransmission
// timeout in which it has sent nothing.
func (w sendWindow) estimateBytes(now time.Time, timing pathTiming) int64 {
	if w.byteCount == 0 {
		return network.InitialWindowBytes
	}
	silence := max(now.Sub(w.endTime), 0) + timing.headerDelay + idleMargin
	return max(w.byteCount>>(silence/(timing.roundTrip+minRetransmissionTimeout)), network.InitialWindowBytes)
}

// countExtraRoundTrips returns the round trips of slow start after the first, for replyBytes on a window of windowBytes.
func countExtraRoundTrips(windowBytes, replyBytes int64) int {
	return bits.Len64(uint64((max(replyBytes, 1)-1)/windowBytes+1)) - 1
}

// computeNextWindow returns the window after replyBytes on one of windowBytes. It grows by the acknowledged bytes up to twice the reply, and
// loses half of what the reply has left unused.
func computeNextWindow(windowBytes, replyBytes int64) int64 {
	return max(min(windowBytes, replyBytes)+replyBytes, (windowBytes+replyBytes)/2)
}

// replyMeter learns the sizes of a pool's large replies, and what an open window saves. The pool's mutex guards it.
type replyMeter struct {
	// sizeRatio is the bytes on the wire for each byte that callers predict, and nominalRatio for each of nominalReplyBytes.
	sizeRatio, nominalRatio float64
	// fittingDuration is the mean time of a body that should have fitted its window, and slowStartDuration that of the others, which should
	// have taken slowStartCount extra round trips. The times are equal if the server keeps its windows, or if the link's bandwidth sets them.
	fittingDuration, slowStartDuration time.Duration
	slowStartCount                     float64
	// excessDuration is the mean time by which a body exceeds its round trips of slow start. It rises with the queue and the losses of the link.
	excessDuration time.Duration
}

// selectRatio takes the result of network.GetExpectedBytes.
func (m *replyMeter) selectRatio(expectedBytes int) (ratio *float64, baseBytes float64) {
	if expectedBytes == 0 {
		return &m.nominalRatio, nominalReplyBytes
	}
	return &m.sizeRatio, float64(expectedBytes)
}

func (m *replyMeter) predictBytes(expectedBytes int) int64 {
	ratio, baseBytes := m.selectRatio(expectedBytes)
	return int64(cmp.Or(*ratio, 1) * baseBytes)
}

// addSize follows a rise faster than a fall, because only a window that is too small costs a round trip.
func (m *replyMeter) addSize(expectedBytes int, replyBytes int64) {
	ratio, baseBytes := m.selectRatio(expectedBytes)
	sample := float64(replyBytes) / baseBytes
	switch {
	case *ratio == 0:
		*ratio = sample
	case sample > *ratio:
		*ratio += (sample - *ratio) / 4
	default:
		*ratio += (sample - *ratio) / 16
	}
}

func (m *replyMeter) addDuration(extraRoundTripCount int, bodyDuration, roundTrip time.Duration) {
	excess := min(max(bodyDuration-time.Duration(extraRoundTripCount)*roundTrip, 0), roundTrip)
	m.excessDuration += (excess - m.excessDuration) / 32
	if extraRoundTripCount == 0 {
		m.fittingDuration += (bodyDuration - m.fittingDuration) / 8
	} else {
		m.slowStartDuration += (bodyDuration - m.slowStartDuration) / 4
		m.slowStartCount += (float64(extraRoundTripCount) - m.slowStartCount) / 4
	}
}

// estimateSaving returns the time that a reply gains if it needs roundTripCount fewer round trips.
func (m *replyMeter) estimateSaving(roundTripCount int, roundTrip time.Duration) time.Duration {
	perRoundTrip := time.Duration(float64(m.slowStartDuration-m.fittingDuration) / max(m.slowStartCount, 1))
	return time.Duration(roundTripCount) * min(perRoundTrip, roundTrip)
}
