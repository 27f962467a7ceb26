package fleet

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
)

// declineDuration is how long an owner that declined a source is passed over for it.
const declineDuration = 250 * time.Millisecond

// declineTable remembers the nodes that have just declined a source.
type declineTable struct {
	// hasEntries lets requests skip the mutex.
	hasEntries    atomic.Bool
	mutex         sync.Mutex
	endTimeByPeer map[*link.Peer]time.Time
}

func (t *declineTable) add(peer *link.Peer) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.endTimeByPeer == nil {
		t.endTimeByPeer = map[*link.Peer]time.Time{}
	}
	t.endTimeByPeer[peer] = time.Now().Add(declineDuration)
	t.hasEntries.Store(true)
}

func (t *declineTable) contains(peer *link.Peer) bool {
	if !t.hasEntries.Load() {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Now().Before(t.endTimeByPeer[peer]) {
		return true
	}
	delete(t.endTimeByPeer, peer)
	t.hasEntries.Store(len(t.endTimeByPeer) > 0)
	return false
}
