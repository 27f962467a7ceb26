package stripe

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"net/http"
	"strconv"
	"sync"
	"time"
)

const (
	// maxHeaderDelay bounds the delay of the first block, since a client takes a late header for a fault.
	maxHeaderDelay = 10 * time.Millisecond
	// A reply is abandoned if its body, or too many requests for its stripes, have not arrived within joinTimeout.
	joinTimeout = 2 * time.Second
	// joinGrace is how long a reply that has ended waits for the requests of the stripes that it can do without.
	joinGrace = 50 * time.Millisecond
	// The execution waits until enough stripes have less than maxBacklogBytes unsent. Any other is dropped at maxLagBytes.
	maxBacklogBytes, maxLagBytes = 4 * maxShardBytes, 32 * maxShardBytes
	writeTimeout                 = 30 * time.Second
)

// sharedReply is the http.ResponseWriter of one execution.
type sharedReply struct {
	shape               Shape
	flushDelay, spacing time.Duration
	// ctx ends when the stripes that remain cannot deliver the reply.
	ctx       context.Context //nolint:containedctx // A reply lives for one request.
	cancel    context.CancelFunc
	joinTimer *time.Timer
	header    http.Header

	// mutex guards the remaining fields, whose changes are broadcast on changed.
	mutex   sync.Mutex
	changed sync.Cond
	// requestBody is nil until a request has brought it.
	requestBody []byte
	// status is zero, and sentHeader nil, before the first write.
	status     int
	sentHeader http.Header
	// block holds the bytes that are in no stripe yet. flushTimer is nil unless they are due.
	block                                  []byte
	flushTimer                             *time.Timer
	stripes                                []stripeQueue
	joinedCount, activeCount, droppedCount int
	hasBlock, hasEnded                     bool
}

type stripeQueue struct {
	// dueTime is when the first of the unsent bytes may be sent.
	dueTime                      time.Time
	unsent                       []byte
	isJoined, hasLeft, isDropped bool
}

func newSharedReply(ctx context.Context, asked reference) *sharedReply {
	r := &sharedReply{shape: asked.shape, flushDelay: asked.flushDelay, spacing: asked.spacing, header: http.Header{}}
	r.stripes = make([]stripeQueue, asked.shape.countStripes())
	r.changed.L = &r.mutex
	r.ctx, r.cancel = context.WithCancel(context.WithoutCancel(ctx))
	r.joinTimer = time.AfterFunc(joinTimeout, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if r.requestBody == nil || r.joinedCount < r.shape.DataCount {
			r.abandon()
		}
	})
	return r
}

// abandon requires the mutex.
func (r *sharedReply) abandon() {
	r.cancel()
	r.changed.Broadcast()
}

func (r *sharedReply) Header() http.Header { return r.header }

func (r *sharedReply) WriteHeader(status int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.commitHeader(status)
}

// commitHeader requires the mutex.
func (r *sharedReply) commitHeader(status int) {
	if r.status == 0 {
		r.status, r.sentHeader = status, r.header.Clone()
		r.sentHeader.Set(executionHeader, generateID())
	}
}

func (r *sharedReply) Write(data []byte) (writtenCount int, _ error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.commitHeader(http.StatusOK)
	maxBlockBytes := r.shape.DataCount * maxShardBytes
	for writtenCount < len(data) {
		for r.ctx.Err() == nil && r.countCurrentStripes() < r.shape.DataCount {
			r.changed.Wait()
		}
		if r.ctx.Err() != nil {
			return writtenCount, r.ctx.Err()
		}
		length := min(len(data)-writtenCount, maxBlockBytes-len(r.block))
		r.block = append(r.block, data[writtenCount:writtenCount+length]...)
		if writtenCount += length; len(r.block) == maxBlockBytes {
			r.queueBlock(false)
		}
	}
	return writtenCount, nil
}

// countCurrentStripes returns the number of stripes that can take another block. It requires the mutex.
func (r *sharedReply) countCurrentStripes() (count int) {
	for index := range r.stripes {
		if queue := &r.stripes[index]; !queue.isDropped && len(queue.unsent) < maxBacklogBytes {
			count++
		}
	}
	return count
}

// FlushError sends the written bytes within flushDelay. http.ResponseController calls it.
func (r *sharedReply) FlushError() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.flushTimer == nil {
		delay := r.flushDelay
		if !r.hasBlock {
			delay = min(delay, maxHeaderDelay)
		}
		r.flushTimer = time.AfterFunc(delay, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if r.flushTimer = nil; len(r.block) > 0 {
				r.queueBlock(false)
			}
		})
	}
	return r.ctx.Err()
}

// queueBlock requires the mutex. The body of a failure is sent whole on every connection.
func (r *sharedReply) queueBlock(isLast bool) {
	shards := r.shape.encodeBlock(r.block)
	for index := range r.stripes {
		queue := &r.stripes[index]
		if len(queue.unsent) == 0 && r.spacing > 0 {
			queue.dueTime = time.Now().Add(time.Duration(index) * r.spacing)
		}
		switch {
		case queue.isDropped:
		case len(queue.unsent) >= maxLagBytes:
			r.dropStripe(queue)
		case r.status != http.StatusOK:
			queue.unsent = append(queue.unsent, r.block...)
		default:
			queue.unsent = append(blockHeader{byteCount: len(r.block), isLast: isLast}.appendTo(queue.unsent), shards[index]...)
		}
	}
	r.block, r.hasBlock = r.block[:0], true
	r.changed.Broadcast()
}

// dropStripe requires the mutex.
func (r *sharedReply) dropStripe(queue *stripeQueue) {
	if queue.isDropped {
		return
	}
	queue.unsent, queue.isDropped = nil, true
	if r.droppedCount++; r.droppedCount > r.shape.ParityCount {
		r.cancel()
	}
	r.changed.Broadcast()
}

// finish ends the stripes. Only those of a reply that is whole get a last block.
func (r *sharedReply) finish(isWhole bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isWhole && r.ctx.Err() == nil {
		r.commitHeader(http.StatusOK)
		r.queueBlock(true)
	} else {
		r.abandon()
	}
	if r.block, r.hasEnded = nil, true; r.flushTimer != nil {
		r.flushTimer.Stop()
	}
}

// role is the part that a request has in a reply.
type role uint8

const (
	// roleNone is that of a request that is late, repeated, or has another body than the one that is executed.
	roleNone role = iota
	roleSender
	// roleExecutor also sends its stripe.
	roleExecutor
)

// join adds the request for the stripe at index. Its body may be empty.
func (r *sharedReply) join(index int, body []byte) role {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := &r.stripes[index]
	if queue.isJoined || queue.isDropped || r.ctx.Err() != nil || len(body) > 0 && r.requestBody != nil && !bytes.Equal(body, r.requestBody) {
		return roleNone
	}
	queue.isJoined = true
	r.joinedCount++
	r.activeCount++
	r.changed.Broadcast()
	if len(body) == 0 || r.requestBody != nil {
		return roleSender
	}
	r.requestBody = body
	return roleExecutor
}

// sendStripe writes a stripe until it ends, or until ctx, the context of its request, does. isExecutor is true if that request stays
// open until dropUnjoinedStripes returns.
func (r *sharedReply) sendStripe(ctx context.Context, writer http.ResponseWriter, index int, isExecutor bool) {
	queue, controller := &r.stripes[index], http.NewResponseController(writer)
	defer context.AfterFunc(ctx, func() { r.leave(queue, false) })()
	for hasHeader := false; ; hasHeader = true {
		r.mutex.Lock()
		for len(queue.unsent) == 0 && !r.hasEnded && !queue.isDropped && r.ctx.Err() == nil {
			r.changed.Wait()
		}
		if delay := time.Until(queue.dueTime); delay > 0 {
			r.mutex.Unlock()
			time.Sleep(delay)
			r.mutex.Lock()
		}
		data, hasEnded := queue.unsent, r.hasEnded
		// The end of the handler flushes the last bytes, in one packet with the end of the body.
		shouldFlush := !hasEnded || isExecutor && r.joinedCount < len(r.stripes)
		queue.unsent = nil
		r.changed.Broadcast()
		r.mutex.Unlock()
		if len(data) == 0 {
			r.leave(queue, hasEnded)
			return
		}
		if !hasHeader {
			maps.Copy(writer.Header(), r.sentHeader)
			if !shouldFlush { // Otherwise the client could reuse the connection while this handler still holds it.
				writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
			}
			writer.WriteHeader(r.status)
		}
		_ = controller.SetWriteDeadline(time.Now().Add(writeTimeout)) // It fails only for a writer that is not a connection.
		_, err := writer.Write(data)
		if shouldFlush {
			err = cmp.Or(err, controller.Flush())
		}
		if err != nil || hasEnded {
			r.leave(queue, err == nil)
			return
		}
	}
}

// leave records that the request for queue has ended. It may be called again.
func (r *sharedReply) leave(queue *stripeQueue, isDelivered bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if queue.hasLeft {
		return
	}
	queue.hasLeft = true
	r.activeCount--
	if !isDelivered {
		r.dropStripe(queue)
		if r.activeCount == 0 && !r.hasEnded {
			r.abandon()
		}
	}
}

// dropUnjoinedStripes waits for the requests that have yet to arrive, and then frees the stripes that none has asked for.
func (r *sharedReply) dropUnjoinedStripes() {
	defer r.cancel()
	defer r.joinTimer.Stop()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for r.joinedCount < r.shape.DataCount && r.ctx.Err() == nil {
		r.changed.Wait()
	}
	if r.joinedCount < len(r.stripes) {
		defer time.AfterFunc(joinGrace+time.Duration(len(r.stripes))*r.spacing, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.abandon()
		}).Stop()
	}
	for r.joinedCount < len(r.stripes) && r.ctx.Err() == nil {
		r.changed.Wait()
	}
	for index := range r.stripes {
		if queue := &r.stripes[index]; !queue.isJoined {
			r.dropStripe(queue)
		}
	}
}
