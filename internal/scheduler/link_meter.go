package scheduler

import (
	"math"
	"time"
)

const (
	// A reply is back to back with the previous one if their gap, or their overlap, is under maxGapFraction of its transfer time.
	maxGapFraction = 0.25
	// minBackToBackCount such replies in a row are no coincidence. One is enough on a link that is known to be slow.
	minBackToBackCount = 2
	// Any other reply raises the bound by boundGrowthFraction of its size, in case the link has become faster.
	boundGrowthFraction = 0.25
	// pacedFraction of the link's rate lets a queue drain, and leaves gaps below maxGapFraction.
	pacedFraction = 0.9
	// peakRateMeter measures over at most maxRateInterval, and remembers a rate until the end of the next peakRatePeriod.
	maxRateInterval, peakRatePeriod = 4 * time.Second, 30 * time.Second
)

// linkMeter finds a saturated link by bulk replies that arrive back to back, and bounds the window by their rate. The transfer time of
// a single reply would not do, because it may be that of one slow connection. queue.mutex guards it.
type linkMeter struct {
	lastEndTime     time.Time
	backToBackCount int
	// boundBytes is +Inf until the link has been saturated.
	boundBytes float64
	// The rates of the last reply on a saturated link, in bytes a second. They differ by its compression.
	rowRate, receiveRate float64
	peak                 peakRateMeter
}

// recordReply reports whether a reply that ends now has waited for the previous one. targetDelay is the tolerated time to a first byte.
func (m *linkMeter) recordReply(admitted grant, observed observation, now time.Time, targetDelay time.Duration) (isBackToBack bool) {
	replyBytes := float64(admitted.byteCount)
	firstByteTime := admitted.time.Add(observed.firstByteDelay)
	transferTime := now.Sub(firstByteTime)
	gap := firstByteTime.Sub(m.lastEndTime).Abs()
	m.lastEndTime = now
	// TCP's slow start looks like a slow link until a reply disproves it. Its first bytes may have arrived together.
	if float64(observed.receivedBytes-2*LargeReplyBytes) > 2*m.receiveRate*transferTime.Seconds() {
		m.boundBytes = math.Inf(1)
	}
	// Where packets are lost each connection is slow. Paced reads would then arrive back to back for ever, on an almost idle link.
	peakRate := m.peak.recordReply(admitted.time, observed.receivedBytes, now)
	if peakRate > 2*m.receiveRate {
		m.boundBytes = math.Inf(1)
	}
	isConnectionSlow := 2*float64(observed.receivedBytes) < peakRate*transferTime.Seconds()
	if transferTime < minToleratedDelay || isConnectionSlow || gap > scale(transferTime, maxGapFraction) {
		m.backToBackCount = 0
		m.boundBytes += boundGrowthFraction * replyBytes
		return false
	}
	m.backToBackCount++
	if m.isSaturated() {
		m.rowRate = replyBytes / transferTime.Seconds()
		m.receiveRate = float64(observed.receivedBytes) / transferTime.Seconds()
		m.boundBytes = replyBytes + m.rowRate*targetDelay.Seconds()
	}
	return true
}

func (m *linkMeter) isSaturated() bool {
	return m.backToBackCount >= minBackToBackCount || m.backToBackCount > 0 && m.boundBytes < initialWindowBytes
}

// getPacingDelay returns the time for which a reply of byteCount bytes takes a saturated link.
func (m *linkMeter) getPacingDelay(byteCount int) time.Duration {
	return scale(time.Second, float64(byteCount)/(pacedFraction*m.rowRate))
}

// peakRateMeter finds a rate that the link has recently reached with all its connections. It counts only the replies to reads that were
// sent within an interval, so it never exceeds the link's rate.
type peakRateMeter struct {
	intervalStartTime, periodStartTime time.Time
	intervalBytes                      int64
	// The peaks of this period and of the one before, in bytes a second.
	rate, previousRate float64
}

func (m *peakRateMeter) recordSend(isWindowEmpty bool, now time.Time) {
	if isWindowEmpty || now.Sub(m.intervalStartTime) > maxRateInterval {
		m.intervalStartTime, m.intervalBytes = now, 0
	}
}

// recordReply returns the peak rate in bytes a second.
func (m *peakRateMeter) recordReply(sendTime time.Time, receivedBytes int64, now time.Time) float64 {
	if now.Sub(m.periodStartTime) > peakRatePeriod {
		m.periodStartTime, m.rate, m.previousRate = now, 0, m.rate
	}
	if !sendTime.Before(m.intervalStartTime) && now.After(m.intervalStartTime) {
		m.intervalBytes += receivedBytes
		m.rate = max(m.rate, float64(m.intervalBytes)/now.Sub(m.intervalStartTime).Seconds())
	}
	return max(m.rate, m.previousRate)
}
