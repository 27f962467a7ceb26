package scheduler

import (
	"math"
	"time"
)

const (
	// minBackgroundDuty is the least fraction of the time for which background work has a read in flight, however late pages are.
	minBackgroundDuty = 0.125
	// pageMemory is how long after the last page the source is taken to have readers. It exceeds their think time.
	pageMemory = 15 * time.Second
)

// backgroundLimit is a further bound on background work while the source has readers. It falls while pages are later than without that
// work, which they can be without a standing queue: on a slow link, a single large reply delays them. queue.mutex guards it.
type backgroundLimit struct {
	maxBytes     float64
	pageTarget   delayTarget
	lastPageTime time.Time
	// resumeTime realizes a bound that is smaller than one reply, as a pause after each background read.
	resumeTime time.Time
	// Background work last began at startTime. It had lastBytes in flight when a read last ended, at endTime.
	startTime, endTime time.Time
	lastBytes          int
}

func (l *backgroundLimit) hasReaders(now time.Time) bool { return now.Sub(l.lastPageTime) < pageMemory }

// startPause follows a background read of byteCount bytes that took duration.
func (l *backgroundLimit) startPause(byteCount int, duration time.Duration, now time.Time) {
	l.maxBytes = max(l.maxBytes, minBackgroundDuty*float64(byteCount))
	l.resumeTime = now.Add(scale(duration, float64(byteCount)/l.maxBytes-1))
}

// recordPage adapts maxBytes to the delay of a page's first byte. inFlightBytes are those of background work.
func (l *backgroundLimit) recordPage(delay time.Duration, inFlightBytes int, now time.Time) {
	competingBytes := 0
	if now.Sub(l.startTime) > delay {
		competingBytes = inFlightBytes
	}
	if now.Sub(l.endTime) < delay {
		competingBytes = max(competingBytes, l.lastBytes)
	}
	if !l.hasReaders(now) {
		l.maxBytes = math.Inf(1)
	}
	headroom := 1 + toleratedDelayFraction
	if competingBytes == 0 || delay < l.pageTarget.baseline-l.pageTarget.getTolerance()/2 {
		l.pageTarget.updateBaseline(delay)
		l.pageTarget.updateJitter(delay)
	} else {
		// Without a baseline every page is late, until two have been sent alone.
		// A page sees only the remainder of a reply, so its delay counts twice. The lower bound limits the effect of one slow query.
		headroom = min(max(math.Pow(l.pageTarget.getHeadroom(delay), 2), 0.5), 1+toleratedDelayFraction/2)
	}
	if headroom < 1 {
		l.maxBytes = min(l.maxBytes, float64(competingBytes))
	}
	// A change takes a round trip to show, so the pages of one round trip count as one.
	weight := min(float64(now.Sub(l.lastPageTime))/float64(delay), 1)
	l.maxBytes *= math.Pow(headroom, weight)
	l.lastPageTime = now
}
