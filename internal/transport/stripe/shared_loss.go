package stripe

import (
	"sync"
	"time"
)

// One link of a quiet client has a late reply about twice a minute at 0.3% loss, and a page waits for about ten links. So the links of a
// process pool their losses: once two have had one lately, the others add parity too, until their own replies have shown none.

const (
	// A loss counts for sharedLossReplyCount replies of the process. At 0.3% loss, about 15 of those are late even without stripes.
	sharedLossReplyCount = 1000
	// An episode of shared losses ends episodeGapReplyCount replies after they have expired. Those of a few links often expire and return.
	episodeGapReplyCount = 10 * sharedLossReplyCount
	// minSharedLossDelay is the least delay of a whole reply that counts for other links.
	minSharedLossDelay = 100 * time.Millisecond
	// Late replies that end within stallInterval of each other have waited for this process.
	stallInterval = 30 * time.Millisecond
)

// sharedLossMeter holds the recent losses of all links. It is safe for concurrent use, and a nil one records nothing.
type sharedLossMeter struct {
	mutex      sync.Mutex
	replyCount int
	// lastPath has had the latest loss, at lastLossCount replies. The latest loss of any other link counts up to endCount replies.
	lastPath                *pathState
	lastLossCount, endCount int
	lastGroup               *lateGroup
}

// lateGroup counts the late replies that have ended together. sharedLossMeter.mutex guards it.
type lateGroup struct {
	replyCount int
	endTime    time.Time
}

var processLoss = &sharedLossMeter{}

// countReply counts a reply of a link with a long round trip, and reports whether the last episode has ended.
func (m *sharedLossMeter) countReply() (hasEpisodeEnded bool) {
	if m == nil {
		return true
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.replyCount++
	return m.replyCount >= m.endCount+episodeGapReplyCount
}

// addLateReply returns the group of a whole reply that has ended late at now.
func (m *sharedLossMeter) addLateReply(now time.Time) *lateGroup {
	if m == nil {
		return nil
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lastGroup == nil || now.Sub(m.lastGroup.endTime) > stallInterval {
		m.lastGroup = &lateGroup{}
	}
	m.lastGroup.replyCount++
	m.lastGroup.endTime = now
	return m.lastGroup
}

// addLoss records a loss of path, and reports whether it has. group is nil, or that of the late reply, which must then be its only one.
func (m *sharedLossMeter) addLoss(path *pathState, group *lateGroup) bool {
	if m == nil {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if group != nil && group.replyCount > 1 {
		return false
	}
	if m.lastPath != nil && m.lastPath != path {
		m.endCount = m.lastLossCount + sharedLossReplyCount
	}
	m.lastPath, m.lastLossCount = path, m.replyCount
	return true
}

// isLossy reports whether two links have had a loss within sharedLossReplyCount replies.
func (m *sharedLossMeter) isLossy() bool {
	if m == nil {
		return false
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.replyCount < m.endCount
}
