package link

import (
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// maxSegmentBytes is the granularity of the bandwidth cap and of loss within one write.
	maxSegmentBytes = 32 << 10
	// sendBufferBytes is the default limit of a Linux socket. Write blocks while this much is in flight.
	sendBufferBytes = 4 << 20
	// lingerTimeout bounds the delivery of queued bytes after Close.
	lingerTimeout = time.Minute
)

// segment is a part of one write that is in flight.
type segment struct {
	data []byte
	// arrival is when the segment arrives if nothing is lost, and due is when it is next examined.
	arrival, due time.Time
	// isTailLost means that the last packet was lost, so the time of recovery depends on whether more follow.
	isTailLost bool
}

var segmentPool = sync.Pool{New: func() any { return new(segment) }}

// connection delivers written bytes late and in order, so a loss blocks everything behind it.
type connection struct {
	net.Conn
	listener *Listener
	// handshakeEnd and lastRead belong to the reader.
	handshakeEnd, lastRead time.Time

	mutex sync.Mutex
	// Invariant: while queue is not empty, timer is armed or deliverSegments is running. A segment leaves the queue
	// only after it is written, so a direct write on an empty queue cannot overtake one.
	queue       []*segment
	queuedBytes int
	timer       *time.Timer
	hasCapacity sync.Cond
	// requestRecoveryEnd is when the last lost packet from the client arrives. No reply leaves before it.
	requestRecoveryEnd time.Time
	isClosed           bool
	writeErr           error
}

func newConnection(inner net.Conn, listener *Listener, handshakeEnd time.Time) *connection {
	c := &connection{Conn: inner, listener: listener, handshakeEnd: handshakeEnd}
	c.hasCapacity.L = &c.mutex
	c.timer = time.AfterFunc(time.Hour, c.deliverSegments)
	c.timer.Stop()
	return c
}

// Read waits for the handshake. A packet lost on its way from the client delays the replies instead of the read:
// a sleeping reader would recover overlapping losses one after another, and TCP recovers them together.
func (c *connection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if byteCount == 0 {
		return 0, err
	}
	time.Sleep(time.Until(c.handshakeEnd))
	now := time.Now()
	if settings := c.listener.getActiveSettings(); settings.drawLoss(countPackets(byteCount)) {
		// The client's next packet reveals the loss. The gap since its last packet estimates when that is sent.
		gap := now.Sub(c.lastRead)
		if gap >= settings.RoundTrip {
			gap = minRetransmissionTimeout
		}
		delay := settings.RoundTrip + min(gap, minRetransmissionTimeout) + settings.drawRetransmissionLoss()
		c.mutex.Lock()
		c.requestRecoveryEnd = getLater(c.requestRecoveryEnd, now.Add(delay))
		c.mutex.Unlock()
	}
	c.lastRead = now
	return byteCount, err
}

func (c *connection) Write(data []byte) (int, error) {
	c.listener.WrittenBytes.Add(int64(len(data)))
	settings := c.listener.getActiveSettings()
	c.mutex.Lock()
	if settings == (Settings{}) && len(c.queue) == 0 {
		c.mutex.Unlock()
		return c.Conn.Write(data)
	}
	defer c.mutex.Unlock()
	latency := settings.RoundTrip + rand.N(settings.Jitter+1)
	byteCount := 0
	for part := range slices.Chunk(data, maxSegmentBytes) {
		for c.queuedBytes >= sendBufferBytes && c.writeErr == nil {
			c.hasCapacity.Wait()
		}
		if c.writeErr != nil {
			return byteCount, c.writeErr
		}
		c.enqueueSegment(&settings, part, latency)
		byteCount += len(part)
	}
	return byteCount, nil
}

func (c *connection) enqueueSegment(settings *Settings, data []byte, latency time.Duration) {
	next := segmentPool.Get().(*segment)
	next.data = append(next.data[:0], data...)
	next.arrival = getLater(c.listener.reserveBandwidth(settings, len(data)), c.requestRecoveryEnd).Add(latency)
	next.due = next.arrival
	next.isTailLost = settings.drawLoss(1)
	if next.isTailLost || settings.drawLoss(countPackets(len(data))-1) {
		// Fast retransmit: the acknowledgment of a later packet reveals the loss after one round trip.
		next.due = next.due.Add(settings.RoundTrip + settings.drawRetransmissionLoss())
	}
	c.queuedBytes += len(data)
	c.queue = append(c.queue, next)
	if len(c.queue) == 1 {
		c.timer.Reset(time.Until(next.due))
	}
}

// deliverSegments writes the segments that are due, and arms the timer for the rest.
func (c *connection) deliverSegments() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for buffers := c.collectDueSegments(); len(buffers) > 0; buffers = c.collectDueSegments() {
		segmentCount := len(buffers)
		c.mutex.Unlock()
		err := c.writeBuffers(buffers)
		c.mutex.Lock()
		if err != nil {
			c.writeErr = err
			segmentCount = len(c.queue)
		}
		for _, delivered := range c.queue[:segmentCount] {
			c.queuedBytes -= len(delivered.data)
			segmentPool.Put(delivered)
		}
		c.queue = slices.Delete(c.queue, 0, segmentCount)
		c.hasCapacity.Broadcast()
	}
	if len(c.queue) > 0 {
		c.timer.Reset(time.Until(c.queue[0].due))
	} else if c.isClosed {
		_ = c.closeInner() // Close has already returned.
	}
}

// writeBuffers uses Write for a single buffer, because a vectored write bypasses package rawconn.
func (c *connection) writeBuffers(buffers net.Buffers) (err error) {
	if len(buffers) == 1 {
		_, err = c.Conn.Write(buffers[0])
	} else {
		_, err = buffers.WriteTo(c.Conn)
	}
	return err
}

func (c *connection) collectDueSegments() net.Buffers {
	var buffers net.Buffers
	now := time.Now()
	for index, next := range c.queue {
		if next.isTailLost && !next.due.After(now) {
			// Only the next segment can reveal the loss. Without one the sender waits for its timeout.
			gap := minRetransmissionTimeout
			if index+1 < len(c.queue) {
				gap = min(gap, max(c.queue[index+1].arrival.Sub(next.arrival), 0))
			}
			next.due = next.due.Add(gap)
			next.isTailLost = false
		}
		if next.due.After(now) {
			break
		}
		buffers = append(buffers, next.data)
	}
	return buffers
}

// Close returns at once. The client sees the end of the stream after the bytes in flight.
func (c *connection) Close() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isClosed {
		return net.ErrClosed
	}
	c.isClosed = true
	c.writeErr = net.ErrClosed
	c.hasCapacity.Broadcast()
	if len(c.queue) == 0 {
		return c.closeInner()
	}
	if err := c.SetReadDeadline(time.Now()); err != nil {
		return err
	}
	return c.SetWriteDeadline(time.Now().Add(lingerTimeout))
}

func (c *connection) closeInner() error {
	c.listener.OpenConnections.Add(-1)
	return c.Conn.Close()
}
