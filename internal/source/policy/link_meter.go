package policy

import "time"

const (
	// A reply is back to back with the previous one if their gap, or their overlap, is under maxGapFraction of its transfer time.
	maxGapFraction = 0.25
	// minBackToBackCount such replies in a row are no coincidence. One is enough on a link that is known to be slow.
	minBackToBackCount = 2
	// Any other reply raises the bound by boundGrowthFraction of its size, in case the link has become faster.
	boundGrowthFraction = 0.25
)

// linkMeter finds a saturated link by bulk replies that arrive back to back, and bounds the window by their rate. The transfer time of
// a single reply would not do, because it may be that of one slow connection. queue.mutex guards it.
type linkMeter struct {
	lastEndTime     time.Time
	backToBackCount int
	// boundBytes is +Inf until the link has been saturated.
	boundBytes float64
}

// recordReply reports whether a reply that ends now has waited for the previous one. targetDelay is the tolerated time to a first byte.
func (m *linkMeter) recordReply(replyBytes float64, firstByteTime, now time.Time, targetDelay time.Duration) (isBackToBack bool) {
	transferTime := now.Sub(firstByteTime)
	gap := firstByteTime.Sub(m.lastEndTime).Abs()
	m.lastEndTime = now
	if transferTime < minToleratedDelay || gap > scale(transferTime, maxGapFraction) {
		m.backToBackCount = 0
		m.boundBytes += boundGrowthFraction * replyBytes
		return false
	}
	m.backToBackCount++
	if m.isSaturated() {
		m.boundBytes = replyBytes * (1 + float64(targetDelay)/float64(transferTime))
	}
	return true
}

func (m *linkMeter) isSaturated() bool {
	return m.backToBackCount >= minBackToBackCount || m.backToBackCount > 0 && m.boundBytes < initialWindowBytes
}
