package stripe

import "sync"

const (
	// loadMeter averages over about loadSampleCount replies. It starts at initialLateShare, so that a few must be prompt first.
	loadSampleCount, initialLateShare = 8, 0.15
	// A pause is taken for slow start below maxCalmShare. Above maxDialShare no pool grows and no connection is replaced, and above
	// minOverloadShare no reply gets stripes.
	maxCalmShare, maxDialShare, minOverloadShare = 0.1, 0.35, 0.6
)

// loadMeter holds the share of recent replies that began late. Slow start delays no header and a loss few, so a high share means that a
// process is short of CPU. Its reads then pause as in slow start, and further connections would make that worse.
type loadMeter struct {
	mutex     sync.Mutex
	lateShare float64
}

// processLoad has the replies of all links, since each link of a large fleet has too few.
var processLoad = &loadMeter{lateShare: initialLateShare}

func (m *loadMeter) addReply(isLate bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lateShare -= m.lateShare / loadSampleCount; isLate {
		m.lateShare += 1.0 / loadSampleCount
	}
}

func (m *loadMeter) getLateShare() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lateShare
}
