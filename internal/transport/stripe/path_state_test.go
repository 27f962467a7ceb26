package stripe

import (
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

const testRoundTrip = 200 * time.Millisecond

func TestOnlyAnIsolatedDelayIsTakenForALoss(t *testing.T) {
	sharedSocket := &net.TCPConn{}
	for _, test := range []struct {
		// Each letter is a reply: prompt, late, late on a shared connection, late on a new one, with a gap, cancelled late, or in slow start.
		// K and T are late on a path that the kernel sees, with and without a trace of a loss. A comma is a prompt reply that comes at once after the previous one.
		replies                   string
		roundTrip                 time.Duration
		needsParity, needsStripes bool
	}{
		{".........", testRoundTrip, false, false},
		{"....L....", testRoundTrip, true, true},
		{"....K....", testRoundTrip, true, true},
		{"....T....", testRoundTrip, false, false},
		{"....G....", testRoundTrip, true, true},
		{"....C....", testRoundTrip, true, true},
		{"....SS.S....", testRoundTrip, true, true},
		{"....LL.L....", testRoundTrip, false, false},
		{",,,,L,,,,", testRoundTrip, false, false},
		{",,,,L,,,,,,L,,,,", testRoundTrip, true, true},
		{"....N....", testRoundTrip, false, false},
		{"....L....", time.Millisecond, false, false},
		{"....W....", testRoundTrip, false, false},
	} {
		state := pathState{load: &loadMeter{}}
		var filter isolationFilter
		now := time.Now()
		for _, letter := range test.replies {
			outcome := wholeOutcome{socket: &net.TCPConn{}, headerDelay: test.roundTrip, isAnswered: letter != 'C', isReused: letter != 'N'}
			switch letter {
			case 'S':
				outcome.socket, outcome.headerDelay = sharedSocket, 2*testRoundTrip
			case 'L', 'N', 'C':
				outcome.headerDelay = 2 * testRoundTrip
			case 'K', 'T':
				outcome.headerDelay, outcome.path = 2*testRoundTrip, rawconn.Path{MinRoundTrip: testRoundTrip, HasLoss: letter == 'K'}
			case 'G':
				outcome.longestDelay = test.roundTrip
			case 'W':
				outcome.byteCount, outcome.longestDelay = 30_000, test.roundTrip
			}
			if letter != ',' {
				now = now.Add(time.Second)
			}
			state.recordWholeReply(outcome, &filter, now)
		}
		needsParity, needsStripes := state.getNeeds(now)
		assert.Equal(t, []bool{test.needsParity, test.needsStripes}, []bool{needsParity, needsStripes}, "%+v", test)
	}
}

func TestOverloadPausesTheDivisionOfReplies(t *testing.T) {
	for name, outcome := range map[string]wholeOutcome{
		"late":                    {headerDelay: 3 * testRoundTrip, isAnswered: true, isReused: true},
		"late on new connections": {headerDelay: 5 * testRoundTrip, isAnswered: true},
		"never answered":          {headerDelay: 5 * testRoundTrip, isReused: true},
	} {
		now := time.Now()
		state := pathState{load: &loadMeter{}, roundTrip: testRoundTrip, roundTripTime: now, isDistant: true}
		recordReplies := func(outcome wholeOutcome) (needsStripes bool) {
			for range 2 * loadSampleCount {
				state.recordWholeReply(outcome, &isolationFilter{}, now)
			}
			_, needsStripes = state.getNeeds(now)
			return needsStripes
		}
		assert.False(t, recordReplies(outcome), name)
		state.recordLateStripe()
		assert.Zero(t, state.parityReplyCount, name)
		assert.True(t, recordReplies(wholeOutcome{headerDelay: testRoundTrip, isAnswered: true, isReused: true}), name)
	}
}

func TestSlowServerGetsNoStripesWhileOtherLinksArePrompt(t *testing.T) {
	state := pathState{load: &loadMeter{}, roundTrip: testRoundTrip, parityReplyCount: 100}
	for range 2 * loadSampleCount {
		state.recordLoad(3 * testRoundTrip)
		for range 19 {
			state.load.addReply(false)
		}
	}
	_, needsStripes := state.getNeeds(time.Now())
	assert.False(t, needsStripes)
	assert.False(t, state.withdrawReplacement())
}

func TestRefusalMakesANearLinkSlowOnlyBriefly(t *testing.T) {
	link := NewLink(time.Second)
	server := link.AddServer(nil, nil)
	server.RecordOverload()
	assert.True(t, link.IsSlow())
	for range 2 * loadSampleCount {
		link.path.recordWholeReply(wholeOutcome{headerDelay: time.Millisecond, isAnswered: true, isReused: true}, &server.isolation, time.Now())
	}
	assert.False(t, link.IsSlow())
}

func TestParityEndsWithTheLosses(t *testing.T) {
	state := pathState{load: &loadMeter{}}
	for range 100 {
		state.recordLateStripe()
	}
	for range maxReplyCount {
		state.countStripedReply()
	}
	_, needsStripes := state.getNeeds(time.Now())
	assert.False(t, needsStripes)
}

func TestReplacementsHaveABudget(t *testing.T) {
	state := pathState{load: &loadMeter{}}
	replacementCount := 0
	for range 1000 {
		state.countStripedReply()
		for state.withdrawReplacement() {
			replacementCount++
		}
	}
	assert.InDelta(t, 1000*replacementRatio+replacementBurst, replacementCount, 1)
}

func TestCongestionSuspendsStripesButOneStallDoesNot(t *testing.T) {
	state := pathState{load: &loadMeter{}}
	now := time.Now()
	recordReplies := func(count int, interval, delay time.Duration) (needsStripes bool) {
		state.recordLateStripe()
		for range count {
			now = now.Add(interval)
			state.recordStripedHeader(delay, true, now)
		}
		_, needsStripes = state.getNeeds(now)
		return needsStripes
	}
	assert.True(t, recordReplies(200, 10*time.Millisecond, testRoundTrip))
	recordReplies(200, 0, 3*testRoundTrip)
	assert.True(t, recordReplies(200, 10*time.Millisecond, testRoundTrip))
	assert.False(t, recordReplies(200, 10*time.Millisecond, 2*testRoundTrip))
	assert.False(t, recordReplies(100, 10*time.Millisecond, testRoundTrip))
	now = now.Add(minSuspension)
	assert.False(t, recordReplies(200, 10*time.Millisecond, 2*testRoundTrip))
	assert.Equal(t, 4*minSuspension, state.suspension)
}

func TestQueueOfTheNetworkStopsTheStripesOfALossyLinkButASlowServerDoesNot(t *testing.T) {
	state, now := pathState{load: &loadMeter{}, parityReplyCount: 100, isDistant: true}, time.Now()
	recordHeaders := func(serverDelay, queueDelay time.Duration) (needsParity bool) {
		header := http.Header{serverDelayHeader: {strconv.FormatInt(serverDelay.Microseconds(), 10)}}
		for range 2 * queueSampleCount {
			state.queue.addHeader(header, testRoundTrip+serverDelay+queueDelay, now)
		}
		needsParity, needsStripes := state.getNeeds(now)
		assert.Equal(t, needsParity, needsStripes)
		assert.Equal(t, needsParity, state.withdrawReplacement())
		return needsParity
	}
	assert.True(t, recordHeaders(time.Millisecond, 0))
	assert.True(t, recordHeaders(4*minQueueDelay, minQueueDelay/2))
	assert.False(t, recordHeaders(time.Millisecond, 2*minQueueDelay))
	assert.True(t, recordHeaders(time.Millisecond, 0))

	state.queue.queuedShare = (maxQueuedShare + maxDividedShare) / 2
	needsParity, needsStripes := state.getNeeds(now)
	assert.Equal(t, []bool{false, true}, []bool{needsParity, needsStripes}, "a short queue")
	state.queue.queuedShare, state.parityReplyCount = 1, 0
	_, needsStripes = state.getNeeds(now)
	assert.True(t, needsStripes, "a queue without a loss")
}

func TestOnlyALongQueueStopsParity(t *testing.T) {
	const busyInterval, quietInterval = 20 * time.Millisecond, time.Second
	for name, test := range map[string]struct {
		isDistant bool
		interval  time.Duration
		// Each element of queuedTenths lasts 200 headers, and says how many of ten have waited.
		queuedTenths []int
		needsParity  bool
	}{
		"busy host":                       {true, quietInterval, []int{4}, true},
		"full link":                       {true, quietInterval, []int{8}, false},
		"full link after the parity ends": {true, quietInterval, []int{8, 4}, false},
		"link that was full long ago":     {true, quietInterval, []int{8, 0, 0, 0, 4}, true},
		"full link behind a proxy":        {false, busyInterval, []int{8, 4}, false},
		"relieved link behind a proxy":    {false, busyInterval, []int{8, 1}, true},
		"jitter behind a proxy":           {false, quietInterval, []int{8}, true},
	} {
		state, now := pathState{load: &loadMeter{}, parityReplyCount: 100, isDistant: test.isDistant}, time.Now()
		for index := range 200 * len(test.queuedTenths) {
			delay := testRoundTrip
			if index%10 >= 10-test.queuedTenths[index/200] {
				delay += 4 * minQueueDelay
			}
			now = now.Add(test.interval)
			state.queue.addHeader(http.Header{serverDelayHeader: {"0"}}, delay, now)
		}
		needsParity, _ := state.getNeeds(now)
		assert.Equal(t, test.needsParity, needsParity, name)
	}
}

func TestServerStatesTheLossOfAllItsDistantSockets(t *testing.T) {
	var meter lossMeter
	addSockets := func(socketCount int, path rawconn.Path) (isLossy bool) {
		for range socketCount {
			socket := &acceptedSocket{}
			meter.addPath(socket, path)
			isLossy = meter.addPath(socket, path) // The counters have not changed.
		}
		return isLossy
	}
	assert.False(t, addSockets(100, rawconn.Path{MinRoundTrip: time.Millisecond, SentCount: 300, LostCount: 1}), "local sockets")
	assert.False(t, addSockets(1, rawconn.Path{MinRoundTrip: testRoundTrip, SentCount: 300, LostCount: 100}), "one socket")
	assert.True(t, addSockets(10, rawconn.Path{MinRoundTrip: testRoundTrip, SentCount: 300, LostCount: 1}))
	assert.False(t, addSockets(100, rawconn.Path{MinRoundTrip: testRoundTrip, SentCount: 300}))

	link := NewLink(time.Second)
	link.recordHeader(http.Header{}, usedConnection{})
	assert.Zero(t, link.path.parityReplyCount)
	link.recordHeader(http.Header{lossHeader: {"1"}}, usedConnection{})
	assert.Equal(t, statedLossReplyCount, link.path.parityReplyCount)
}

func TestResponseStatesItsTimeInTheServer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recorder := httptest.NewRecorder()
		NewTable(1).StatePath(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			for range 2 {
				time.Sleep(7 * time.Millisecond)
				_, _ = writer.Write([]byte("row"))
			}
		})).ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/", nil))
		assert.Equal(t, "7000", recorder.Header().Get(serverDelayHeader))
	})
}

func TestClientsShareTheConnectionsOfAServer(t *testing.T) {
	table := NewTable(3)
	var counts []int
	for _, clientID := range []string{"a", "a", "b", "c", "d", "a"} {
		counts = append(counts, table.recordProbe(clientID))
	}
	assert.Equal(t, []int{3, 3, 1, 1, 0, 1}, counts)
}
