package stripe

import "sync"

const (
	// loadMeter averages over about loadSampleCount replies.
	loadSampleCount = 8
	// Above maxDialShare no pool grows and no connection is replaced, and above minOverloadShare no reply gets stripes.
	maxDialShare, minOverloadShare = 0.35, 0.6
)

// loadMeter holds the share of recent replies that began late. Slow start delays no header and a loss few, so a high share means that a
// process is short of CPU. Further connections would make that worse.
type loadMeter struct {
	mutex     sync.Mutex
	lateShare float64
}

// processLoad has the replies of all links, since each link of a large fleet has too few.
var processLoad = &loadMeter{}

func (m *loadMeter) addReply(isLate bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lateShare -= m.lateShare / loadSampleCount; isLate {
		m.lateShare += 1.0 / loadSampleCount
	}
}

func (m *loadMeter) saturate() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lateShare = 1
}

func (m *loadMeter) getLateShare() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.lateShare
}
