package stripe

import (
	"net"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

const (
	// On a link with a round trip below minRoundTrip, a retransmission cannot be told from a busy process.
	minRoundTrip = 20 * time.Millisecond
	// minLossDelay is the least delay that is taken for a retransmission.
	minLossDelay = 50 * time.Millisecond
	// roundTripDrift is the inverse of the rate at which the estimate of the round trip rises without a shorter sample.
	roundTripDrift = 1000
	isolationCount = 4
	// maxHandshakeRoundTrips bounds the first request on a connection through a proxy, with TCP and TLS.
	maxHandshakeRoundTrips = 4
	// A link is busy if its replies are at most maxBusyInterval apart. It must then show two losses within confirmationReplyCount replies.
	maxBusyInterval, confirmationReplyCount = 100 * time.Millisecond, 500

	// A loss starts a trial of trialReplyCount replies in stripes. Each late stripe adds replyCountPerLoss, up to maxReplyCount.
	// At 0.3% loss, one reply in 15 to 30 has a late stripe.
	trialReplyCount, replyCountPerLoss, maxReplyCount = 150, 300, 1500
	// statedLossReplyCount replies have parity after one with lossHeader.
	statedLossReplyCount = 30

	// Each reply in stripes earns replacementRatio of a new connection. Unbounded replacements ended in storms of handshakes.
	replacementRatio, replacementBurst = 0.25, 8

	// Stripes make a congested link worse. They are suspended after congestedPeriodCount periods in a row, in each of which more than a
	// quarter of their replies began late. A period lasts at least minPeriod, and has at least minPeriodReplyCount replies.
	congestedPeriodCount, minPeriodReplyCount = 3, 8
	minPeriod                                 = 500 * time.Millisecond
	// A suspension is four times as long as the previous one if that has ended within suspensionMemory.
	minSuspension, maxSuspension, suspensionMemory = 5 * time.Second, 10 * time.Minute, time.Minute
)

// pathState decides from the timing of replies whether a link needs parity. The kernel's counters alone would miss all that is behind a proxy.
type pathState struct {
	// load is that of the process, and ownLoad that of this link, whose servers may be overloaded alone.
	load    *loadMeter
	ownLoad loadMeter
	// sharedLoss is that of the process. It does not apply once losslessCount, the replies in stripes since the link's own last loss
	// while it did, has reached replyCountPerLoss. The count restarts with each episode of sharedLoss.
	sharedLoss    *sharedLossMeter
	losslessCount int
	// isForced is the value of ForcesNewLinks when the link was created.
	isForced bool
	// roundTrip is the least recent time to the header of a reply, as of roundTripTime.
	roundTrip     time.Duration
	roundTripTime time.Time
	queue         queueMeter
	// isDistant is true if the kernel's own round trip is at least minRoundTrip, so that slow start delays a large reply.
	isDistant bool
	// unconfirmedCount is positive for confirmationReplyCount whole replies after one that has shown a loss.
	unconfirmedCount int

	// parityReplyCount replies are still to have parity.
	parityReplyCount  int
	spentReplacements float64

	periodEndTime                                     time.Time
	periodReplyCount, periodLateCount, congestedCount int
	suspension                                        time.Duration
	suspensionEndTime                                 time.Time
}

// wholeOutcome is the timing of a reply without stripes.
type wholeOutcome struct {
	socket net.Conn
	path   rawconn.Path
	// headerDelay is the time to the header, or to the failure of a request that is not answered.
	headerDelay time.Duration
	// longestDelay is the longest wait within a write of the server, or time by which a write was overdue.
	longestDelay time.Duration
	byteCount    int
	isAnswered   bool
	// isReused is false if headerDelay may include the handshake of a proxy.
	isReused bool
}

// mayHaveLoss is false if the kernel sees the long path and no loss on it. A delay is then that of a stalled process.
func mayHaveLoss(path rawconn.Path) bool { return path.HasLoss || path.MinRoundTrip < minRoundTrip }

// getNeeds reports whether replies need parity, and whether they need stripes if they are large.
func (s *pathState) getNeeds(now time.Time) (needsParity, needsStripes bool) {
	if s.isForced {
		return true, true
	}
	isLossy := s.parityReplyCount > 0 || s.roundTrip >= minRoundTrip && s.losslessCount < replyCountPerLoss && s.sharedLoss.isLossy()
	isCongested := isLossy && s.isFull() && s.queue.queuedShare > maxDividedShare
	if isCongested || now.Before(s.suspensionEndTime) || s.getLateShare() > minOverloadShare {
		return false, false
	}
	needsParity = isLossy && !s.isFull()
	return needsParity, needsParity || s.isDistant
}

// isFull reports whether the link has no bandwidth for parity. A path that the kernel does not see leads through a further process, whose
// delays would pass for a queue, so it counts only if the link is busy enough to fill one.
func (s *pathState) isFull() bool {
	return s.queue.isNarrow() && s.queue.queuedShare > maxQueuedShare && (s.isDistant || s.queue.meanInterval <= maxBusyInterval)
}

// getFlushDelay returns what a reply can wait for further writes without a noticeable cost.
func (s *pathState) getFlushDelay() time.Duration { return min(s.roundTrip/10, maxFlushDelay) }

// getLossDelay returns a delay that every retransmission exceeds.
func (s *pathState) getLossDelay() time.Duration { return max(s.roundTrip*2/3, minLossDelay) }

// isDelayed reports whether a reply that began after headerDelay has waited for anything.
func (s *pathState) isDelayed(headerDelay time.Duration) bool {
	return headerDelay > s.roundTrip+max(s.roundTrip/4, minLossDelay)
}

func (s *pathState) recordLoad(headerDelay time.Duration) {
	s.load.addReply(s.isDelayed(headerDelay))
	s.ownLoad.addReply(s.isDelayed(headerDelay))
}

func (s *pathState) getLateShare() float64 {
	if s.isForced {
		return 0
	}
	return max(s.load.getLateShare(), s.ownLoad.getLateShare())
}

func (s *pathState) addRoundTrip(sample time.Duration, now time.Time) {
	s.roundTrip, s.roundTripTime = filterMinimum(s.roundTrip, s.roundTripTime, sample, now), now
}

// filterMinimum returns the least recent sample. previousTime is zero for the first.
func filterMinimum(previous time.Duration, previousTime time.Time, sample time.Duration, now time.Time) time.Duration {
	if previousTime.IsZero() {
		return sample
	}
	return min(sample, previous+now.Sub(previousTime)/roundTripDrift)
}

// recordWholeReply takes the filter of the reply's server, since the replies of another would hide the stall of a process.
func (s *pathState) recordWholeReply(outcome wholeOutcome, filter *isolationFilter, now time.Time) {
	isComparable := outcome.isAnswered && outcome.isReused && !s.roundTripTime.IsZero()
	if outcome.isAnswered {
		s.addRoundTrip(outcome.headerDelay, now)
	}
	if s.roundTrip < minRoundTrip {
		s.ownLoad.addReply(false) // Only a refusal makes a near link slow.
		return
	}
	// A reply that never began, or had a new connection, counts once no proxy's handshake can explain its delay.
	if isComparable || outcome.headerDelay > maxHandshakeRoundTrips*s.roundTrip {
		s.recordLoad(outcome.headerDelay)
	}
	isLate := outcome.headerDelay > s.roundTrip+s.getLossDelay() || outcome.byteCount <= maxStripeBytes && outcome.longestDelay > s.getLossDelay()
	s.countSharedReply()
	s.shareWholeReply(outcome, isLate, filter, now)
	if !outcome.isReused || isLate && !mayHaveLoss(outcome.path) || !isLate && !outcome.isAnswered {
		return
	}
	s.unconfirmedCount = max(s.unconfirmedCount-1, 0)
	if !filter.addReply(isLate, outcome.socket, now) {
		return
	}
	// A trial takes many connections on a busy link, where the next loss soon follows.
	if s.unconfirmedCount > 0 || now.Sub(filter.lateTime) > isolationCount*maxBusyInterval {
		s.parityReplyCount = max(s.parityReplyCount, trialReplyCount)
	}
	s.unconfirmedCount = confirmationReplyCount
}

func (s *pathState) countSharedReply() {
	if hasEpisodeEnded := s.sharedLoss.countReply(); hasEpisodeEnded {
		s.losslessCount = 0
	}
}

// shareWholeReply passes a late reply on to sharedLoss once the next reply of its server is prompt, as the previous one was.
func (s *pathState) shareWholeReply(outcome wholeOutcome, isLate bool, filter *isolationFilter, now time.Time) {
	switch {
	case !outcome.isReused:
	case isLate:
		group, isLong := s.sharedLoss.addLateReply(now), max(outcome.headerDelay-s.roundTrip, outcome.longestDelay) >= minSharedLossDelay
		if filter.unsharedGroup = nil; filter.promptCount > 0 && isLong && mayHaveLoss(outcome.path) {
			filter.unsharedGroup = group
		}
	case outcome.isAnswered && filter.unsharedGroup != nil:
		s.shareLoss(filter.unsharedGroup)
		filter.unsharedGroup = nil
	}
}

func (s *pathState) shareLoss(group *lateGroup) {
	if s.getLateShare() <= maxDialShare && s.sharedLoss.addLoss(s, group) {
		s.losslessCount = 0
	}
}

// isolationFilter finds the late replies of one server that isolationCount prompt ones precede and follow. A stalled process or a full
// queue delays all replies.
type isolationFilter struct {
	// promptCount counts the replies since the last late one. lateSocket has carried that one, and is nil unless it was isolated.
	promptCount int
	lateSocket  net.Conn
	lateTime    time.Time
	// unsharedGroup is that of the last reply, if pathState.sharedLoss may count it.
	unsharedGroup *lateGroup
}

// addReply reports whether the reply has shown that the last late one was isolated.
func (f *isolationFilter) addReply(isLate bool, socket net.Conn, now time.Time) bool {
	switch {
	case !isLate:
		f.promptCount++
		return f.promptCount == isolationCount && f.lateSocket != nil
	case f.promptCount >= isolationCount:
		f.promptCount, f.lateSocket, f.lateTime = 0, socket, now
	case socket != f.lateSocket: // One loss delays all streams of an HTTP/2 connection.
		f.promptCount, f.lateSocket = 0, nil
	}
	return false
}

// countStripedReply is called before a reply is requested in stripes.
func (s *pathState) countStripedReply() {
	s.parityReplyCount = max(s.parityReplyCount-1, 0)
	if s.sharedLoss.isLossy() {
		s.losslessCount++
	}
	s.countSharedReply()
	s.spentReplacements = max(s.spentReplacements-replacementRatio, 0)
}

func (s *pathState) withdrawReplacement() bool {
	if s.spentReplacements > replacementBurst-1 || s.getLateShare() > maxDialShare || s.isFull() {
		return false
	}
	s.spentReplacements++
	return true
}

// recordStripedHeader records the time until a reply in stripes has begun, or has failed.
func (s *pathState) recordStripedHeader(delay time.Duration, isAnswered bool, now time.Time) {
	if isAnswered {
		s.addRoundTrip(delay, now)
		s.recordLoad(delay)
	}
	if s.periodReplyCount++; s.isDelayed(delay) {
		s.periodLateCount++
	}
	if s.periodReplyCount < minPeriodReplyCount || now.Before(s.periodEndTime) {
		return
	}
	if s.congestedCount++; 4*s.periodLateCount <= s.periodReplyCount {
		s.congestedCount = 0
	}
	s.periodEndTime, s.periodReplyCount, s.periodLateCount = now.Add(minPeriod), 0, 0
	if s.congestedCount >= congestedPeriodCount {
		s.suspend(now)
	}
}

// recordLateStripe takes a late stripe for a loss, unless a server or this process is slow.
func (s *pathState) recordLateStripe() {
	if s.getLateShare() <= maxDialShare {
		s.parityReplyCount = min(s.parityReplyCount+replyCountPerLoss, maxReplyCount)
	}
	s.shareLoss(nil)
}

func (s *pathState) suspend(now time.Time) {
	s.parityReplyCount, s.congestedCount = 0, 0
	switch {
	case now.Before(s.suspensionEndTime):
		return
	case now.Sub(s.suspensionEndTime) < suspensionMemory:
		s.suspension = min(4*s.suspension, maxSuspension)
	default:
		s.suspension = minSuspension
	}
	s.suspensionEndTime = now.Add(s.suspension)
}
