package policy

import (
	"cmp"
	"math"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/latency"
)

// journal/scheduler.md has the measurements behind these values.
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
	// minBackgroundDuty is the least fraction of the time for which background work has a read in flight, however late pages are.
	minBackgroundDuty = 0.125
	// pageMemory is how long after the last page the source is taken to have readers. It exceeds their think time.
	pageMemory = 15 * time.Second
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
	// Before joinTime no read joins those in flight. lastDrainTime is when the window was last empty or began to drain.
	joinTime, lastDrainTime, refillEndTime time.Time
	isDraining                             bool

	// backgroundBytes is a further bound on background work while the source has readers. It falls while pages are later than
	// without that work, which they can be without a standing queue: on a slow link, a single large reply delays them.
	backgroundBytes float64
	pageTarget      delayTarget
	lastPageTime    time.Time
	// backgroundResumeTime realizes a bound that is smaller than one reply, as a pause after each background read.
	backgroundResumeTime time.Time
}

func newWindow() window {
	return window{sizeBytes: initialWindowBytes, link: linkMeter{boundBytes: math.Inf(1)}}
}

func (w *window) getBulkBytes() int {
	return w.inFlightBytes[ClassScan] + w.inFlightBytes[ClassBackground]
}

func (w *window) hasReaders(now time.Time) bool { return now.Sub(w.lastPageTime) < pageMemory }

// getDelay returns the time until a read of class may be sent, or untilRelease. Each class may have one read in flight whatever its
// size, and a scan does not wait for the bytes of background work.
func (w *window) getDelay(class Class, now time.Time) time.Duration {
	if class == ClassPage {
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
		if w.hasReaders(now) {
			maxBytes = min(maxBytes, w.backgroundBytes)
			delay = max(delay, w.backgroundResumeTime.Sub(now))
		}
	}
	if usedBytes > 0 && usedBytes >= maxBytes {
		return untilRelease
	}
	return delay
}

// add puts the read of call in flight, and notes in admitted what is ahead of it.
func (w *window) add(call *Call, admitted *grant) {
	admitted.precedingBytes = w.inFlightBytes[ClassBackground]
	if !call.IsBulk() {
		return
	}
	admitted.precedingBytes = w.getBulkBytes()
	admitted.isTrivial = call.ExpectedBytes > 0 && call.ExpectedBytes < trivialReplyBytes
	// A small reply can be much work for the source, as a count is.
	admitted.byteCount = max(call.ExpectedBytes, LargeReplyBytes)
	w.inFlightBytes[call.Class] += admitted.byteCount
	if call.Class == ClassBackground && w.bulkTarget.baseline == 0 && w.hasReaders(admitted.time) {
		// The initial window is a guess, which only a scan is urgent enough to try beside readers.
		w.sizeBytes = float64(admitted.byteCount)
	}

	if admitted.precedingBytes == 0 {
		w.lastDrainTime = admitted.time
		if w.isDraining {
			w.isDraining = false
			w.refillEndTime = admitted.time.Add(w.bulkTarget.baseline)
		}
	}
	// After a drain the window refills evenly over a round trip. At once, it would be a queue of that length.
	if admitted.time.Before(w.refillEndTime) {
		w.joinTime = admitted.time.Add(scale(w.bulkTarget.baseline, float64(admitted.byteCount)/w.sizeBytes))
	}
}

// recordSuccess adapts the window to the delay of a reply's first byte.
func (w *window) recordSuccess(admitted grant, delay time.Duration, now time.Time) {
	delay = max(delay, time.Microsecond)
	if admitted.class == ClassPage {
		w.adjustBackgroundBytes(admitted, delay, now)
		return
	}
	if admitted.isTrivial {
		return
	}
	w.adjustSize(admitted, delay, now)
	if admitted.class == ClassBackground && w.hasReaders(now) {
		replyBytes := float64(admitted.byteCount)
		w.backgroundBytes = max(w.backgroundBytes, minBackgroundDuty*replyBytes)
		unqueuedDuration := now.Sub(admitted.time) - max(delay-w.bulkTarget.baseline, 0)
		w.backgroundResumeTime = now.Add(scale(unqueuedDuration, replyBytes/w.backgroundBytes-1))
	}
}

func (w *window) adjustSize(admitted grant, delay time.Duration, now time.Time) {
	target := &w.bulkTarget
	// The first reply sets the baseline by itself. If it was slow, a drain corrects that.
	target.unloadedDelay = cmp.Or(target.unloadedDelay, delay)
	// The reads of a burst overtake each other, and each waits longer than the last. Neither is a trait of the source.
	replyBytes := float64(admitted.byteCount)
	isBackToBack := w.link.recordReply(replyBytes, admitted.time.Add(delay), now, target.baseline+target.getTolerance())
	if admitted.precedingBytes == 0 && !isBackToBack || target.baseline == 0 {
		target.updateBaseline(delay)
	}
	if !isBackToBack {
		target.updateJitter(delay)
	}
	w.bulkDelays.AddSample(delay)
	recentDelay := max(delay, w.bulkDelays.GetEstimate().Median)
	target.baseline = min(target.baseline, recentDelay)

	// Over the replies of a full window, this multiplies it by headroom.
	headroom := float64(windowGrowthFactor)
	hasQueue := recentDelay > target.baseline+target.getTolerance()/2
	if hasQueue {
		// A queue delays consecutive replies. One that is slow by itself is in the tail of the service time.
		headroom = min(target.getHeadroom(min(delay, cmp.Or(w.previousBulkDelay, delay))), headroom)
	}
	w.previousBulkDelay = delay
	usedBytes := float64(admitted.precedingBytes) + replyBytes
	maxBytes := max(w.sizeBytes, windowGrowthFactor*max(usedBytes, float64(w.getBulkBytes())))
	minBytes := replyBytes
	if w.link.isSaturated() && !w.hasReaders(now) {
		minBytes = w.link.boundBytes // Less would leave the link idle at times, which helps only pages.
	}
	w.sizeBytes = min(max(w.sizeBytes+replyBytes*(headroom-1), minBytes), maxBytes, w.link.boundBytes)

	// A drain would delay scans that otherwise do not wait.
	mayDrain := hasQueue && usedBytes >= w.sizeBytes || admitted.class == ClassBackground && w.inFlightBytes[ClassScan] == 0
	if mayDrain && now.Sub(w.lastDrainTime) > drainIntervalRoundTrips*target.baseline {
		// The time limit keeps one slow read from holding up all others.
		w.joinTime = now.Add(2 * now.Sub(admitted.time))
		w.lastDrainTime = now
		w.isDraining = true
	}
}

func (w *window) adjustBackgroundBytes(admitted grant, delay time.Duration, now time.Time) {
	if !w.hasReaders(now) {
		w.backgroundBytes = math.Inf(1)
	}
	headroom := 1 + toleratedDelayFraction
	if admitted.precedingBytes == 0 || delay < w.pageTarget.baseline-w.pageTarget.getTolerance()/2 {
		w.pageTarget.updateBaseline(delay)
		w.pageTarget.updateJitter(delay)
	} else {
		// Without a baseline every page is late, until two have been sent alone.
		// The lower bound keeps one slow query from counting as more than a few late pages.
		headroom = min(max(w.pageTarget.getHeadroom(delay), 0.5), 1+toleratedDelayFraction/2)
	}
	if headroom < 1 {
		w.backgroundBytes = min(w.backgroundBytes, float64(admitted.precedingBytes))
	}
	// A change takes a round trip to show, so the pages of one round trip count as one.
	weight := min(float64(now.Sub(w.lastPageTime))/float64(delay), 1)
	w.backgroundBytes *= math.Pow(headroom, weight)
	w.lastPageTime = now
}
