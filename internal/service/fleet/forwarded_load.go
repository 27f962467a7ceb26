package fleet

import (
	"math"
	"sync"
	"time"
)

// The more large replies one pool receives, the more often one finds an open congestion window. So a source's pages go to its first owner
// alone up to about these rates of the whole fleet, which take a tenth of a processor, and above them to its standbys too.
const (
	ownerRequestsPerSecond = 400
	ownerBytesPerSecond    = 16 << 20
	// loadTimeConstant is long enough that one of 200 nodes sends 20 reads in it at ownerRequestsPerSecond.
	loadTimeConstant = 10 * time.Second
)

// forwardedLoad estimates how many owners the fleet's pages of one source need, from those of this node.
type forwardedLoad struct {
	mutex sync.Mutex
	// ownerSeconds is the work of the recent reads, in seconds of one owner. It decays exponentially from updateTime.
	ownerSeconds float64
	updateTime   time.Time
}

// addRead records a read of expectedBytes at now.
func (l *forwardedLoad) addRead(expectedBytes int, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.After(l.updateTime) {
		l.ownerSeconds *= math.Exp(-now.Sub(l.updateTime).Seconds() / loadTimeConstant.Seconds())
		l.updateTime = now
	}
	l.ownerSeconds += max(1.0/ownerRequestsPerSecond, float64(expectedBytes)/ownerBytesPerSecond)
}

// countOwners returns the number of owners that the last read may choose from, if each of nodeCount nodes has the load of this one.
func (l *forwardedLoad) countOwners(nodeCount int) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return 1 + int(min(l.ownerSeconds/loadTimeConstant.Seconds()*float64(nodeCount), standbyCount))
}
