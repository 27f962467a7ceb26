package httppool

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// maxSpreadConnections bounds the growth of a pool whose connections are slow rather than full.
	maxSpreadConnections = 64
	maxColdDialCount     = 20
	// spareConnectionCount connections are kept free of large replies, for small ones and for the next large one.
	spareConnectionCount = 6
	// targetStreamCount is the load of a connection above which the pool grows. It is below the 100 concurrent
	// streams that RFC 9113 recommends as a server's least limit, so growth starts before a request has to queue.
	targetStreamCount = 48
	// On a connection with more than maxBatchCount streams, that many small requests may follow each other within
	// batchDuration, so that one write carries them.
	batchDuration = 2 * time.Millisecond
	maxBatchCount = 4
)

// http2Pool spreads requests over several HTTP/2 connections. http.Transport would use only one until it is full.
type http2Pool struct {
	options   Options
	roundTrip roundTripMeter
	sharing   sharingMeter
	ejector   ejector
	// refusesPings is true once the server has answered ENHANCE_YOUR_CALM.
	refusesPings atomic.Bool
	isPinging    atomic.Bool
	// answeredDialTime is when the connection that last answered its preface was dialed, in Unix nanoseconds.
	answeredDialTime atomic.Int64
	// changed, unless nil, is closed when a stream or a dial has ended.
	changed atomic.Pointer[chan struct{}]

	mutex sync.Mutex
	// connections includes the retired ones until their last streams have ended.
	connections                       []*http2Connection
	nextIndex, dialCount, waiterCount int
	// dialErr is the error of the last dial that failed. No dial ahead of demand starts before redialTime.
	dialErr         error
	failedDialCount int
	redialTime      time.Time
	// batch is the connection of the last small request, until batchEndTime.
	batch        *http2Connection
	batchEndTime time.Time
	batchCount   int
	// busyTime is when the pool last needed all its connections, and useTime when it last had a request.
	busyTime, useTime time.Time
	isClosed          bool
}

func newHTTP2Pool(options Options) *http2Pool {
	return &http2Pool{options: options}
}

func (p *http2Pool) send(ctx context.Context, request *Request) (*http.Response, error) {
	isBulk := network.IsBulk(ctx)
	for retryCount := 0; ; retryCount++ {
		c, err := p.acquire(ctx, isBulk)
		if err != nil {
			return nil, err
		}
		s := &http2Stream{connection: c, ctx: ctx, isBulk: isBulk, updated: make(chan struct{}, 1)}
		span := profile.FromContext(ctx).StartRequest()
		response, err := s.send(request)
		response, err = meterResponse(ctx, span, response, err)
		if s.id != 0 && p.ejector.recordOutcome(isBulk, &c.score, s.sendTime, response) {
			c.close()
		}
		if err == nil || ctx.Err() != nil || !s.isStale(err) || retryCount == maxStaleRetryCount {
			return response, err
		}
	}
}

// acquire returns a connection with a stream reserved.
func (p *http2Pool) acquire(ctx context.Context, isBulk bool) (*http2Connection, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var changed *chan struct{}
	for failedDialCount := p.failedDialCount; !p.isClosed; {
		p.useTime = time.Now()
		if c := p.selectConnection(isBulk); c != nil {
			p.reserveStream(c, isBulk)
			return c, nil
		}
		if p.failedDialCount > failedDialCount && p.countUsable() == 0 {
			return nil, p.dialErr
		}
		if p.failedDialCount == failedDialCount {
			p.grow()
			// A burst at a cold pool, as when its node succeeds an owner, gets a connection for each batch.
			p.startDials(min(1+p.waiterCount/maxBatchCount, maxColdDialCount))
		}
		// The connections are examined once more after subscribing, so that no change is missed.
		if changed != nil {
			if err := p.waitForChange(ctx, *changed); err != nil {
				return nil, err
			}
		}
		changed = p.subscribe()
	}
	return nil, ErrClosed
}

// waitForChange releases the mutex while it waits.
func (p *http2Pool) waitForChange(ctx context.Context, changed <-chan struct{}) error {
	endWait := startWait(ctx, p.dialCount > 0)
	defer endWait()
	p.waiterCount++
	p.mutex.Unlock()
	select {
	case <-changed:
	case <-ctx.Done():
	}
	p.mutex.Lock()
	p.waiterCount--
	return ctx.Err()
}

// subscribe returns a channel that the next signalChange closes. The mutex is held.
func (p *http2Pool) subscribe() *chan struct{} {
	changed := p.changed.Load()
	if changed == nil {
		changed = new(make(chan struct{}))
		p.changed.Store(changed)
	}
	return changed
}

func (p *http2Pool) signalChange() {
	if p.changed.Load() != nil {
		changed := p.changed.Swap(nil)
		if changed != nil {
			close(*changed)
		}
	}
}

// selectConnection returns the connection of the least cost, or nil if none can take a stream. Ties go round-robin.
func (p *http2Pool) selectConnection(isBulk bool) (selected *http2Connection) {
	if c := p.batch; !isBulk && p.useTime.Before(p.batchEndTime) && p.batchCount < maxBatchCount &&
		c.streamCount.Load() > maxBatchCount && c.streamCount.Load() < min(c.maxStreamCount.Load(), targetStreamCount) {
		p.batchCount++
		return c
	}
	p.nextIndex++
	var leastCost float64
	for offset := range p.connections {
		c := p.connections[(p.nextIndex+offset)%len(p.connections)]
		if c.streamCount.Load() >= c.maxStreamCount.Load() {
			continue
		}
		if cost := c.estimateCost(isBulk, p.useTime); selected == nil || cost < leastCost {
			selected = c
			leastCost = cost
		}
	}
	if selected != nil && !isBulk {
		p.batch, p.batchEndTime, p.batchCount = selected, p.useTime.Add(batchDuration), 1
	}
	return selected
}

func (p *http2Pool) reserveStream(c *http2Connection, isBulk bool) {
	streamCount := c.streamCount.Add(1)
	if !isBulk {
		if streamCount > targetStreamCount/2 {
			p.busyTime = p.useTime
		}
		if streamCount > targetStreamCount && p.useTime.After(p.redialTime) {
			p.grow()
		}
		return
	}
	c.bulkCount.Add(1)
	// Replace the idle connections that are slower than a new one, and dial when few are free of large replies.
	busyCount, size := 0, p.countUsable()
	for _, other := range p.connections {
		if other.bulkCount.Load() > 0 {
			busyCount++
		} else if other.isSlowerThanNew() {
			other.close()
		}
	}
	neededCount := min(busyCount+busyCount/2+spareConnectionCount, maxSpreadConnections)
	if neededCount >= size {
		p.busyTime = p.useTime
	}
	if p.useTime.After(p.redialTime) {
		p.startDials(max(size, neededCount))
	}
}

func (p *http2Pool) grow() {
	p.busyTime = p.useTime
	size := p.countUsable()
	p.startDials(size + 1 + size/2)
}

// countUsable also drops the connections that have ended.
func (p *http2Pool) countUsable() (count int) {
	p.connections = slices.DeleteFunc(p.connections, func(c *http2Connection) bool {
		if c.maxStreamCount.Load() > 0 {
			count++
			return false
		}
		return c.streamCount.Load() == 0
	})
	return count
}

func (p *http2Pool) startDials(targetSize int) {
	for size := p.countUsable(); !p.isClosed && size+p.dialCount < min(targetSize, p.options.MaxConnections); {
		p.dialCount++
		go p.addConnection()
	}
}

func (p *http2Pool) addConnection() {
	dialTime := time.Now()
	socket, err := p.options.dial(context.Background(), protocolHTTP2)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.dialCount--
	if p.dialCount > 0 && err == nil {
		// The other dials end about now too, and the waiters should spread over all of them.
		time.AfterFunc(2*batchDuration, p.signalChange)
	} else {
		defer p.signalChange()
	}
	switch {
	case err != nil:
		p.failedDialCount++
		p.dialErr, p.redialTime = err, time.Now().Add(redialDelay)
	case p.isClosed:
		_ = socket.Close()
	default:
		p.connections = append(p.connections, newHTTP2Connection(p, socket, dialTime))
	}
}

// maintain restores the warm connections, and retires one surplus connection if the load has fallen. It reports
// whether the pool is still active.
func (p *http2Pool) maintain(isWarm bool, warmCount int) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	keptCount := 0
	if isWarm {
		keptCount = warmCount
	}
	if time.Since(p.useTime) < idleTimeout {
		keptCount = max(keptCount, 1)
	}
	if size := p.countUsable(); size > keptCount && time.Since(p.busyTime) > demandWindow {
		now := time.Now()
		slices.MaxFunc(p.connections, func(left, right *http2Connection) int {
			return cmp.Compare(left.estimateCost(true, now), right.estimateCost(true, now))
		}).close()
	} else if isWarm {
		p.startDials(keptCount)
	}
	return !p.isClosed && (isWarm || len(p.connections)+p.dialCount > 0)
}

func (p *http2Pool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	for _, c := range p.connections {
		c.close()
	}
	p.signalChange()
}
