package link

import (
	"sync"
	"time"
)

// checksPerTimeout is how often a node is checked in each silence timeout. A call counts checks and not time, so a pause of this
// process does not count against the other node.
const checksPerTimeout = 4

// silenceWatcher checks a node on behalf of all calls that wait for it with one silence timeout. A timer for each call would wake
// it five times in a round trip.
type silenceWatcher struct {
	peer     *Peer
	interval time.Duration

	mutex sync.Mutex
	// checkCountByCall holds, for each waiting call, the number of checks that the unanswered ping has lasted for.
	checkCountByCall map[*Call]int
	isScheduled      bool
}

func newSilenceWatcher(peer *Peer, silenceTimeout time.Duration) *silenceWatcher {
	return &silenceWatcher{peer: peer, interval: silenceTimeout / checksPerTimeout, checkCountByCall: map[*Call]int{}}
}

func (w *silenceWatcher) add(call *Call) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.checkCountByCall[call] = 0
	if !w.isScheduled {
		w.isScheduled = true
		time.AfterFunc(w.interval, w.checkPeer)
	}
}

// remove also discards a signal that a chunk has overtaken.
func (w *silenceWatcher) remove(call *Call) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	delete(w.checkCountByCall, call)
	if len(call.silent) > 0 {
		<-call.silent
	}
}

// checkPeer pings a quiet node, and signals the calls for which it is silent. A ping that is older than a call counts for at most two
// checks at a time.
func (w *silenceWatcher) checkPeer() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isScheduled = len(w.checkCountByCall) > 0
	if !w.isScheduled {
		return
	}
	time.AfterFunc(w.interval, w.checkPeer)
	w.peer.Ping(w.interval)
	silentCheckCount := 1 + int(w.peer.getSilence()/w.interval)
	for call, previousCount := range w.checkCountByCall {
		checkCount := min(previousCount+2, silentCheckCount)
		w.checkCountByCall[call] = checkCount
		if checkCount > checksPerTimeout {
			delete(w.checkCountByCall, call)
			call.silent <- struct{}{}
		}
	}
}
