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
	// queueMeter averages over about queueSampleCount headers. A narrow link has no parity above maxQueuedShare. Above maxDividedShare a lossy
	// one has no stripes at all, since their windows together would evade the congestion control.
	queueSampleCount, maxQueuedShare, maxDividedShare = 32, 0.2, 0.3
	// A link is narrow for narrowPeriod after the share has exceeded minNarrowShare. A busy host and the bursts of a link with spare
	// bandwidth stay below that.
	minNarrowShare, narrowPeriod = 0.55, 10 * time.Minute
)

// queueMeter finds a link that has no bandwidth for parity. Its queue delays packets before it drops any, which random loss does not.
type queueMeter struct {
	// roundTrip excludes the time in the server, and is as of roundTripTime.
	roundTrip     time.Duration
	roundTripTime time.Time
	queuedShare   float64
	// meanInterval is the time between two headers. narrowEndTime is when the link ceases to be narrow.
	meanInterval  time.Duration
	narrowEndTime time.Time
}

// isNarrow is as of the last header.
func (m *queueMeter) isNarrow() bool { return m.roundTripTime.Before(m.narrowEndTime) }

// addHeader takes the header of a response that has arrived delay after its request was sent.
func (m *queueMeter) addHeader(header http.Header, delay time.Duration, now time.Time) {
	microseconds, err := strconv.ParseUint(header.Get(serverDelayHeader), 10, 32)
	if delay -= time.Duration(microseconds) * time.Microsecond; err != nil || delay < 0 {
		return
	}
	m.meanInterval += (min(now.Sub(m.roundTripTime), time.Second) - m.meanInterval) / queueSampleCount
	m.roundTrip, m.roundTripTime = filterMinimum(m.roundTrip, m.roundTripTime, delay, now), now
	if m.queuedShare -= m.queuedShare / queueSampleCount; delay > m.roundTrip+minQueueDelay {
		m.queuedShare += 1.0 / queueSampleCount
	}
	if m.queuedShare > minNarrowShare {
		m.narrowEndTime = now.Add(narrowPeriod)
	}
}
