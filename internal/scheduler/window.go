package scheduler

import (
	"cmp"
	"math"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/latency"
)

// journal/decisions/scheduler.md has the measurements behind these values.
const (
	// initialWindowBytes lets the first scan of several sources go out at once, and takes under 2 s at 20 Mbit/s.
	initialWindowBytes = 4 << 20
	// windowGrowthFactor is how much the window grows in a round trip while no queue shows, and how far it may exceed its use.
	windowGrowthFactor = 4
	// A request may wait in the source's queue for toleratedDelayFraction of the baseline, or for minToleratedDelay.
	toleratedDelayFraction = 0.2
	minToleratedDelay      = 15 * time.Millisecond
	// A window that stays full is drained once in drainIntervalRoundTrips, to measure the baseline again. That costs one round trip.
	drainIntervalRoundTrips = 32
	// A reply below trivialReplyBytes, such as that of a health probe, comes sooner than a full one can, so it is no baseline.
	trivialReplyBytes = 1 << 10
)

// delayTarget is the time to a reply's first byte that a source has without our load.
type delayTarget struct {
	// baseline is zero until it is known. Only a request that had no load ahead of it can raise it.
	baseline, unloadedDelay, previousDelay time.Duration
	// jitter holds the differences of consecutive delays, which a standing queue does not inflate.
	jitter latency.Estimator
}

// updateBaseline takes the lesser of the last two unloaded delays, so that one slow reply does not raise it.
func (t *delayTarget) updateBaseline(unloadedDelay time.Duration) {
	t.baseline = min(t.unloadedDelay, unloadedDelay)
	t.unloadedDelay = unloadedDelay
}

func (t *delayTarget) updateJitter(delay time.Duration) {
	t.jitter.AddSample((delay - cmp.Or(t.previousDelay, delay)).Abs())
	t.previousDelay = delay
}

func (t *delayTarget) getTolerance() time.Duration {
	return max(scale(t.baseline, toleratedDelayFraction), minToleratedDelay, 2*t.jitter.GetEstimate().Median)
}

// getHeadroom returns the factor on the load that would make delay the tolerated one, if a queue of that load caused it.
func (t *delayTarget) getHeadroom(delay time.Duration) float64 {
	return float64(t.baseline+t.getTolerance()) / float64(delay)
}

// window bounds the bytes of bulk replies in flight to what the source and its link deliver without a queue, as delay-based
// congestion control does. Pages are not subject to it. queue.mutex guards it.
//
// If the source becomes slower for another reason, the window shrinks until a read is sent alone, or is drained. That read moves the
// baseline, and the window grows again.
type window struct {
	sizeBytes         float64
	inFlightBytes     [classCount]int
	bulkTarget        delayTarget
	bulkDelays        latency.Estimator
	previousBulkDelay time.Duration
	link              linkMeter
	background        backgroundLimit
	// Before joinTime no read joins those in flight. lastDrainTime is when the window was last empty or began to drain.
	joinTime, lastDrainTime, refillEndTime time.Time
	isDraining, isDisabled                 bool
}

func newWindow() window {
	return window{sizeBytes: initialWindowBytes, link: linkMeter{boundBytes: math.Inf(1)}}
}

func (w *window) getBulkBytes() int {
	return w.inFlightBytes[ClassScan] + w.inFlightBytes[ClassBackground]
}

// getDelay returns the time until a read of class may be sent, or untilRelease. Each class may have one read in flight whatever its
// size, and a scan does not wait for the bytes of background work.
func (w *window) getDelay(class Class, now time.Time) time.Duration {
	if class == ClassPage || class == ClassDownload || w.isDisabled {
		return 0
	}
	var delay time.Duration
	if w.getBulkBytes() > 0 {
		delay = w.joinTime.Sub(now)
	}
	usedBytes := float64(w.inFlightBytes[class])
	maxBytes := w.sizeBytes
	if class == ClassBackground {
		maxBytes -= float64(w.inFlightBytes[ClassScan])
		if w.background.hasReaders(now) {
			maxBytes = min(maxBytes, w.background.maxBytes)
			delay = max(delay, w.background.resumeTime.Sub(now))
		}
	}
	if usedBytes > 0 && usedBytes >= maxBytes {
		return untilRelease
	}
	return delay
}

// add puts the bulk read of call in flight, and notes in admitted what is ahead of it.
func (w *window) add(call *Call, admitted *grant) {
	admitted.precedingBytes = w.getBulkBytes()
	w.link.peak.recordSend(admitted.precedingBytes == 0, admitted.time)
	admitted.isTrivial = call.ExpectedBytes > 0 && call.ExpectedBytes < trivialReplyBytes
	// A small reply can be much work for the source, as a count is.
	admitted.byteCount = max(call.ExpectedBytes, LargeReplyBytes)
	if call.Class == ClassBackground && w.inFlightBytes[ClassBackground] == 0 {
		w.background.startTime = admitted.time
	}
	w.inFlightBytes[call.Class] += admitted.byteCount
	if call.Class == ClassBackground && w.bulkTarget.baseline == 0 && w.background.hasReaders(admitted.time) {
		// The initial window is a guess, which only a scan is urgent enough to try beside readers.
		w.sizeBytes = float64(admitted.byteCount)
	}

	if w.isDraining {
		// What outlasts a drain is in the tail of the service time, and no load.
		admitted.precedingBytes = 0
		w.isDraining = false
		w.refillEndTime = admitted.time.Add(w.bulkTarget.baseline)
	}
	if admitted.precedingBytes == 0 {
		w.lastDrainTime = admitted.time
	}
	// After a drain the window refills evenly over a round trip. At once, it would be a queue of that length.
	if admitted.time.Before(w.refillEndTime) {
		w.joinTime = admitted.time.Add(scale(w.bulkTarget.baseline, float64(admitted.byteCount)/w.sizeBytes))
	}
	// A window holds whole replies, so on a slow link it would keep one waiting ahead of each page.
	if w.link.isSaturated() && w.background.hasReaders(admitted.time) {
		w.joinTime = admitted.time.Add(w.link.getPacingDelay(admitted.byteCount))
	}
}

// remove ends a bulk read.
func (w *window) remove(admitted grant, now time.Time) {
	if admitted.class == ClassBackground {
		w.background.lastBytes = w.inFlightBytes[ClassBackground]
		w.background.endTime = now
	}
	w.inFlightBytes[admitted.class] -= admitted.byteCount
}

func (w *window) recordPage(firstByteDelay time.Duration, now time.Time) {
	w.background.recordPage(firstByteDelay, w.inFlightBytes[ClassBackground], now)
}

// recordSuccess adapts the window to the delay of a reply's first byte.
func (w *window) recordSuccess(admitted grant, observed observation, now time.Time) {
	if admitted.class == ClassPage {
		w.recordPage(observed.firstByteDelay, now)
		return
	}
	if admitted.isTrivial || admitted.class == ClassDownload {
		return
	}
	previousBaseline := w.bulkTarget.baseline
	w.adjustSize(admitted, observed, now)
	// No drain measures the baseline of pages again, and a shorter path would hide a queue of that length.
	if previousBaseline-w.bulkTarget.baseline > w.bulkTarget.getTolerance() {
		w.background.pageTarget.baseline = min(w.background.pageTarget.baseline, w.bulkTarget.baseline)
	}
	if admitted.class == ClassBackground && w.background.hasReaders(now) {
		queueTime := max(observed.firstByteDelay-w.bulkTarget.baseline, 0)
		w.background.startPause(admitted.byteCount, now.Sub(admitted.time)-queueTime, now)
	}
}

func (w *window) adjustSize(admitted grant, observed observation, now time.Time) {
	delay := observed.firstByteDelay
	target := &w.bulkTarget
	// The first reply sets the baseline by itself. If it was slow, a drain corrects that.
	target.unloadedDelay = cmp.Or(target.unloadedDelay, delay)
	// The reads of a burst overtake each other, and each waits longer than the last. Neither is a trait of the source.
	replyBytes := float64(admitted.byteCount)
	isBackToBack := w.link.recordReply(admitted, observed, now, target.baseline+target.getTolerance())
	if admitted.precedingBytes == 0 && !isBackToBack || target.baseline == 0 {
		target.updateBaseline(delay)
	}
	if !isBackToBack {
		target.updateJitter(delay)
	}
	w.bulkDelays.AddSample(delay)
	recentDelay := max(delay, w.bulkDelays.GetEstimate().Median)

	// Over the replies of a full window, this multiplies it by headroom.
	headroom := float64(windowGrowthFactor)
	if admitted.class == ClassBackground && w.background.hasReaders(now) {
		// A reply that took long to transfer may have filled the link.
		transferTime := max(now.Sub(admitted.time)-delay, 1)
		headroom = min(headroom, 1+float64(delay)/float64(transferTime))
	}
	hasQueue := recentDelay > target.baseline+target.getTolerance()/2
	if hasQueue {
		// A queue delays consecutive replies. One that is slow by itself is in the tail of the service time.
		headroom = min(target.getHeadroom(min(delay, cmp.Or(w.previousBulkDelay, delay))), headroom)
	}
	w.previousBulkDelay = delay
	usedBytes := float64(admitted.precedingBytes) + replyBytes
	maxBytes := max(w.sizeBytes, windowGrowthFactor*max(usedBytes, float64(w.getBulkBytes())))
	minBytes := replyBytes
	if w.link.isSaturated() && !w.background.hasReaders(now) {
		minBytes = w.link.boundBytes // Less would leave the link idle at times, which helps only pages.
	}
	w.sizeBytes = min(max(w.sizeBytes+replyBytes*(headroom-1), minBytes), maxBytes, w.link.boundBytes)

	// A drain of a window that is not full would delay reads that otherwise do not wait.
	if hasQueue && usedBytes >= w.sizeBytes && now.Sub(w.lastDrainTime) > drainIntervalRoundTrips*target.baseline {
		// The time limit keeps one slow read from holding up all others.
		w.joinTime = now.Add(2 * now.Sub(admitted.time))
		w.lastDrainTime = now
		w.isDraining = true
	}
}
