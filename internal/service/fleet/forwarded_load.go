package fleet

import (
	"math"
	"runtime"
	"sync"
	"time"
)

// The more large replies one pool receives, the more often one finds an open congestion window. So a source's pages go to its first owner
// alone up to about these rates of the whole fleet, which take a tenth of a processor, and above them to its standbys too.
const (
	ownerRequestsPerSecond = 400
	ownerBytesPerSecond    = 16 << 20
	// ownerPoolFraction of an owner's connections may be in use on average, which leaves the others to bursts.
	ownerPoolFraction = 0.5
	// The time constant of a load is long enough for a node to send loadSampleCount reads at ownerRequestsPerSecond. That is 10 s
	// with 200 nodes.
	loadSampleCount     = 20
	minLoadTimeConstant = time.Second
	// busyReadsPerSecond for each processor are about half of what a node can send. A hop adds a tenth to the processor time of a page.
	busyReadsPerSecond = 1000
)

var busySecondsPerRead = 1 / float64(busyReadsPerSecond*runtime.GOMAXPROCS(0))

// estimateOwnerSeconds returns the time for which a read of expectedBytes occupies an owner that has connectionLimit connections, of
// which it holds one for latency.
func estimateOwnerSeconds(expectedBytes int, latency time.Duration, connectionLimit int) float64 {
	return max(1.0/ownerRequestsPerSecond, float64(expectedBytes)/ownerBytesPerSecond, latency.Seconds()/(ownerPoolFraction*float64(connectionLimit)))
}

// forwardedLoad estimates how many owners the fleet's pages of one source need, from those of this node.
type forwardedLoad struct {
	mutex sync.Mutex
	// ownerCount is the work of the fleet's recent reads, in owners. It decays exponentially from updateTime.
	ownerCount float64
	updateTime time.Time
}

// addRead records that each of nodeCount nodes sends a read at now, which takes ownerSeconds.
func (l *forwardedLoad) addRead(ownerSeconds float64, nodeCount int, now time.Time) {
	timeConstant := max(minLoadTimeConstant.Seconds(), float64(loadSampleCount*nodeCount)/ownerRequestsPerSecond)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.After(l.updateTime) {
		l.ownerCount *= math.Exp(-now.Sub(l.updateTime).Seconds() / timeConstant)
		l.updateTime = now
	}
	l.ownerCount += ownerSeconds * float64(nodeCount) / timeConstant
}

// countOwners returns the number of owners that the last read may choose from.
func (l *forwardedLoad) countOwners() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return 1 + int(min(l.ownerCount, standbyCount))
}

// recordRead counts a read of any source at now, and reports whether this node sends more than busyReadsPerSecond for each processor.
func (f *Fleet) recordRead(now time.Time) (isBusy bool) {
	f.readLoad.addRead(busySecondsPerRead, 1, now)
	return f.readLoad.countOwners() > 1
}
