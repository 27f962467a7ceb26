package httppool

import (
	"container/list"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// A pool may open initialSizeLimit connections at once, and then double in each maintenanceInterval. A burst, as
	// after a restart, is served in a few round trips by those, and not by a connection for each request.
	initialSizeLimit = 32
	// The pools of a process share its descriptors, of which 20,000 are assumed. Above the first bound no pool
	// dials ahead of demand. Above the second, requests wait for a connection that their pool already has.
	maxProcessWarmConnections = 10_000
	maxProcessConnections     = 14_000
	idleSampleSize            = 4
	// distrustDuration is how long no connection is reused after the server has sent a response twice.
	distrustDuration = 10 * time.Minute
)

// processConnectionCount counts the open and the dialing HTTP/1.1 connections of all pools.
var processConnectionCount atomic.Int64

// http1Pool holds HTTP/1.1 connections. A dial belongs to the pool, not to a request: a waiter takes whichever
// connection is free first.
type http1Pool struct {
	options           Options
	onNegotiatedHTTP2 func()
	dialContext       context.Context
	cancelDials       context.CancelFunc
	drainCount        atomic.Int64
	roundTrip         roundTripMeter
	ejector           ejector
	// awaitTime is when the first request was sent that no response has followed, in Unix nanoseconds, or 0.
	awaitTime atomic.Int64

	mutex sync.Mutex
	// idle is a stack. fastIdle holds the connections whose windows are open, which are kept for large replies, in the order of
	// their release. bulkBusy holds those that are waiting for a large reply.
	idle, fastIdle, bulkBusy []*connection
	// waiters holds a chan grant for each request without a connection. It is empty unless idle and fastIdle are.
	waiters                                    list.List
	windowWaiters                              []*windowWaiter
	replies                                    replyMeter
	openCount, dialCount, sizeLimit, warmCount int
	sampleOffset, reservedCount                int
	isWarm, isClosed                           bool
	// The peaks of the count of busy connections and waiters, in this demandWindow and the one before.
	peakDemand, previousPeakDemand                      int
	windowEndTime, redialTime, distrustEndTime, useTime time.Time
	// handshakeRoundTrip is what the kernel has measured on the newest connection, or 0.
	handshakeRoundTrip time.Duration
	// claimCount counts the calls of Client.ClaimConnection whose requests have yet to take a connection. The last was at claimTime.
	claimCount int
	claimTime  time.Time
	// replacementTime is when replaceIdleIfSilent last closed the idle connections.
	replacementTime time.Time
}

type grant struct {
	connection *connection
	err        error
}

func newHTTP1Pool(options Options, onNegotiatedHTTP2 func()) *http1Pool {
	p := &http1Pool{options: options, onNegotiatedHTTP2: onNegotiatedHTTP2, sizeLimit: max(initialSizeLimit, options.WarmConnections, options.BurstConnections)}
	p.windowEndTime = time.Now().Add(demandWindow)
	p.dialContext, p.cancelDials = context.WithCancel(context.Background())
	return p
}

// acquire returns a connection, which the caller passes to release or discard.
func (p *http1Pool) acquire(ctx context.Context, isBulk bool) (*connection, error) {
	if isBulk {
		if c := p.acquireFast(ctx); c != nil {
			return c, nil
		}
		if err := ctx.Err(); err != nil {
			return nil, err
		}
	}
	p.mutex.Lock()
	if p.isClosed {
		p.mutex.Unlock()
		return nil, ErrClosed
	}
	p.claimCount = max(p.claimCount-1, 0)
	stack, index := &p.idle, len(p.idle)-1
	if index < 0 {
		stack, index = &p.fastIdle, 0 // That window is the next to close.
	}
	if len(*stack) > 0 {
		c := (*stack)[index]
		*stack = slices.Delete(*stack, index, index+1)
		p.startDials()
		p.mutex.Unlock()
		return c, nil
	}
	result := p.waitForGrant(ctx)
	return result.connection, result.err
}

// waitForGrant joins waiters and releases the mutex.
func (p *http1Pool) waitForGrant(ctx context.Context) grant {
	granted := make(chan grant, 1)
	element := p.waiters.PushBack(granted)
	p.startDials()
	endWait := startWait(ctx, p.openCount == 0 || p.waiters.Len() <= p.dialCount)
	defer endWait()
	p.mutex.Unlock()

	select {
	case result := <-granted:
		return result
	case <-ctx.Done():
	}
	p.mutex.Lock()
	p.waiters.Remove(element)
	p.mutex.Unlock()
	if len(granted) > 0 {
		if result := <-granted; result.err == nil {
			p.release(result.connection)
		}
	}
	return grant{err: ctx.Err()}
}

// release returns a connection that is between two exchanges.
func (p *http1Pool) release(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	c.mayBeStale = true
	p.useTime = time.Now()
	if p.isClosed || p.useTime.Before(p.distrustEndTime) || c.slowness > maxUsefulSlowness || c.isEjected {
		p.remove(c)
		return
	}
	if c.hasUnmeasuredReply {
		c.hasUnmeasuredReply = false
		p.measureWindow(c, p.useTime)
	}
	p.endTransfer(c)
	windowBytes := c.window.estimateBytes(p.useTime, p.getTiming())
	switch isFast := windowBytes > network.InitialWindowBytes && !c.score.IsSuspect(); {
	case isFast && p.grantWindow(c, windowBytes):
	case p.waiters.Len() > 0:
		grantToWaiter(&p.waiters, grant{connection: c})
	case isFast:
		p.fastIdle = append(p.fastIdle, c)
	case c.score.IsSuspect():
		p.idle = slices.Insert(p.idle, 0, c) // A retry then takes another connection.
	default:
		p.idle = append(p.idle, c)
	}
}

// discard closes an acquired connection, and replaces it if it is needed.
func (p *http1Pool) discard(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.remove(c)
}

// remove is discard with the mutex held.
func (p *http1Pool) remove(c *connection) {
	if c.hasRepeatedResponse {
		// A repeat that arrives after the next request was written cannot be told from that request's response.
		p.distrustEndTime = time.Now().Add(distrustDuration)
	}
	go c.close() // Closing a TLS connection writes to it, which can block.
	p.endTransfer(c)
	p.openCount--
	p.startDials()
}

func grantToWaiter(queue *list.List, result grant) {
	queue.Remove(queue.Front()).(chan grant) <- result
}

// getTargetSize returns the recent peak of demand with headroom for its random variation, and for half of its recent growth again.
func (p *http1Pool) getTargetSize() int {
	if p.options.hasReservedSize {
		return p.reservedCount
	}
	peak := max(p.peakDemand, p.previousPeakDemand)
	size := peak + peak/8 + int(math.Sqrt(float64(peak))) + (peak-p.previousPeakDemand)/2
	if p.isWarm {
		size = max(size, p.warmCount)
	} else if time.Since(p.useTime) < idleTimeout {
		size = max(size, min(p.openCount, spareConnectionCount))
	}
	return min(size, p.options.MaxConnections)
}

// startDials records the demand, and dials for the waiters and then for the target size. The mutex is held.
func (p *http1Pool) startDials() {
	demand := p.openCount - len(p.idle) - len(p.fastIdle) + p.waiters.Len()
	p.peakDemand = max(p.peakDemand, min(demand, p.sizeLimit))
	for !p.isClosed && p.shouldDial(demand) {
		p.startDial()
	}
}

func (p *http1Pool) startDial() {
	p.dialCount++
	processConnectionCount.Add(1)
	go p.addConnection()
}

func (p *http1Pool) shouldDial(demand int) bool {
	size := p.openCount + p.dialCount
	if size >= min(p.sizeLimit, p.options.MaxConnections) {
		return false
	}
	if size < demand {
		return size <= p.options.WarmConnections || processConnectionCount.Load() < maxProcessConnections
	}
	return p.isWarm && size < p.getTargetSize() && p.canDialSpare()
}

func (p *http1Pool) canDialSpare() bool {
	return processConnectionCount.Load() < maxProcessWarmConnections && !time.Now().Before(p.redialTime)
}

func (p *http1Pool) addConnection() {
	socket, err := p.options.dial(p.dialContext, protocolHTTP1)
	if errors.Is(err, errNegotiatedHTTP2) {
		p.onNegotiatedHTTP2()
	}
	isPrimed := false
	if err == nil {
		isPrimed, err = p.primeSpare(socket)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialCount--
	if err == nil && p.isClosed {
		_ = socket.Close()
		err = ErrClosed
	}
	if err != nil {
		processConnectionCount.Add(-1)
		p.redialTime = time.Now().Add(redialDelay)
		// While the pool has a connection, the waiters can still be served.
		for p.openCount == 0 && p.waiters.Len() > 0 {
			grantToWaiter(&p.waiters, grant{err: err})
		}
		return
	}

	p.openCount++
	p.handshakeRoundTrip = rawconn.InspectPath(socket).MinRoundTrip
	c := newConnection(p, socket)
	if isPrimed {
		c.prefixTime = time.Now()
	}
	c.mayBeStale = p.waiters.Len() == 0
	if c.mayBeStale {
		p.idle = slices.Insert(p.idle, 0, c)
	} else {
		grantToWaiter(&p.waiters, grant{connection: c})
	}
}

// maintain moves the pool toward its target size, and reports whether it is still active.
func (p *http1Pool) maintain(isWarm bool, warmCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isWarm = isWarm
	p.warmCount = warmCount
	if now := time.Now(); now.After(p.windowEndTime) {
		p.previousPeakDemand = p.peakDemand
		p.peakDemand = 0
		p.windowEndTime = now.Add(demandWindow)
	}
	p.sizeLimit = max(initialSizeLimit, p.options.WarmConnections, p.options.BurstConnections, 2*min(p.openCount+p.dialCount, max(p.peakDemand, p.previousPeakDemand)))
	p.demoteClosedWindows()
	p.replaceIdleIfSilent(time.Now())
	surplusCount := p.openCount - p.getTargetSize()
	if processConnectionCount.Load() >= maxProcessConnections {
		// Another pool may be short of descriptors.
		surplusCount = max(surplusCount, min(len(p.idle)/2, p.openCount-p.options.WarmConnections))
	}
	p.closeIdle(surplusCount)
	p.startDials()
	return !p.isClosed && (isWarm || p.openCount+p.dialCount > 0)
}

// closeIdle closes the count least recently used connections, and those that the server has closed. The mutex is held.
func (p *http1Pool) closeIdle(count int) {
	var closing []*connection
	mayHaveEnded := p.sampleIdle()
	p.idle = slices.DeleteFunc(p.idle, func(c *connection) bool {
		count--
		isEnded := count < 0 && mayHaveEnded && !c.isQuiet()
		if isEnded && time.Since(c.dialTime) < redialDelay {
			p.redialTime = time.Now().Add(redialDelay)
		}
		if isEnded || count >= 0 {
			closing = append(closing, c)
		}
		return isEnded || count >= 0
	})
	// They must not count as demand while each is removed.
	p.openCount -= len(closing)
	for _, c := range closing {
		p.openCount++
		p.remove(c)
	}
}

// sampleIdle reports whether the server may have closed idle connections. A test of each costs a system call, and a server closes
// either all or those that have been idle longest, so a large pool tests the next few in turn. The mutex is held.
func (p *http1Pool) sampleIdle() (mayHaveEnded bool) {
	if len(p.idle) <= idleSampleSize {
		return true
	}
	p.sampleOffset++
	for index := range idleSampleSize {
		transport, _ := getTransport(p.idle[(p.sampleOffset+index*len(p.idle)/idleSampleSize)%len(p.idle)].socket)
		if hasInput, isKnown := rawconn.PeekInput(transport); hasInput || !isKnown {
			return true
		}
	}
	return false
}

func (p *http1Pool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for p.waiters.Len() > 0 {
		grantToWaiter(&p.waiters, grant{err: ErrClosed})
	}
	p.cancelDials()
	p.closeAllIdle()
}

func (p *http1Pool) closeAllIdle() {
	p.idle = append(p.idle, p.fastIdle...)
	p.fastIdle = nil
	p.closeIdle(math.MaxInt)
}
