package stripe

import (
	"net/http"
	"strconv"
	"time"
)

const (
	// serverDelayHeader holds the microseconds from the start of a handler to its first write.
	serverDelayHeader = "Fedsearch-Server-Delay"
	// A header has waited in a queue if the network took minQueueDelay longer than its least recent time.
	minQueueDelay = 7 * time.Millisecond
	// queueMeter averages over about queueSampleCount headers. A link whose queue grows with parity has none above maxQueuedShare. Above
	// maxDividedShare a lossy one has no stripes at all, since their windows together would evade the congestion control.
	queueSampleCount, maxQueuedShare, maxDividedShare = 32, 0.2, 0.3
	// Above maxUnexplainedShare, a queue counts even if it does not grow with parity.
	maxUnexplainedShare = 0.55
	// A queue grows with parity if that multiplies the mean delay by minQueueGrowth and adds minQueueDelay. No header counts as later than
	// maxQueueDelay, so that a retransmission weighs little.
	minQueueGrowth, maxQueueDelay = 1.25, 100 * time.Millisecond
	minParitySampleCount          = 8
	// A link is then narrow for minNarrowPeriod, or for four times the previous period if that has just ended.
	minNarrowPeriod, maxNarrowPeriod = 2 * time.Minute, 30 * time.Minute
)

// queueMeter finds a link that has no bandwidth for parity. Its queue delays packets before it drops any, which random loss does not.
type queueMeter struct {
	// roundTrip excludes the time in the server, and is as of roundTripTime.
	roundTrip     time.Duration
	roundTripTime time.Time
	queuedShare   float64
	// Each mean stays as it is while the replies are of the other kind.
	withParity, withoutParity meanDelay
	// isNarrow is true, as of the last header, until narrowEndTime.
	isNarrow      bool
	narrowPeriod  time.Duration
	narrowEndTime time.Time
}

// meanDelay averages over about queueSampleCount headers.
type meanDelay struct {
	sampleCount int
	delay       time.Duration
}

func (m *meanDelay) addSample(delay time.Duration) {
	m.sampleCount = min(m.sampleCount+1, queueSampleCount)
	m.delay += (min(delay, maxQueueDelay) - m.delay) / time.Duration(m.sampleCount)
}

// compareDelays sets isNarrow for a period if the queue has grown with parity. The queue outlasts the parity, so the delays of the next
// replies do not end that period.
func (m *queueMeter) compareDelays(now time.Time) {
	if m.isNarrow = now.Before(m.narrowEndTime); m.isNarrow {
		m.withParity = meanDelay{}
		return
	}
	if m.withParity.sampleCount < minParitySampleCount || m.withParity.delay <= time.Duration(minQueueGrowth*float64(m.withoutParity.delay))+minQueueDelay {
		return
	}
	if m.narrowPeriod = min(4*m.narrowPeriod, maxNarrowPeriod); now.Sub(m.narrowEndTime) > minNarrowPeriod {
		m.narrowPeriod = minNarrowPeriod
	}
	m.isNarrow, m.narrowEndTime = true, now.Add(m.narrowPeriod)
}

// addHeader takes the header of a response that has arrived delay after its request was sent.
func (m *queueMeter) addHeader(header http.Header, delay time.Duration, hasParity bool, now time.Time) {
	microseconds, err := strconv.ParseUint(header.Get(serverDelayHeader), 10, 32)
	if delay -= time.Duration(microseconds) * time.Microsecond; err != nil || delay < 0 {
		return
	}
	m.roundTrip, m.roundTripTime = filterMinimum(m.roundTrip, m.roundTripTime, delay, now), now
	if m.queuedShare -= m.queuedShare / queueSampleCount; delay > m.roundTrip+minQueueDelay {
		m.queuedShare += 1.0 / queueSampleCount
	}
	if hasParity {
		m.withParity.addSample(delay - m.roundTrip)
	} else {
		m.withoutParity.addSample(delay - m.roundTrip)
	}
	m.compareDelays(now)
}
