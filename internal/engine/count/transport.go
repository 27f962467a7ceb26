package count

import (
	"context"
	"errors"

	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/scheduler"
)

const (
	// requestOverheadBytes is a goroutine's stack and the buffers of a large reply.
	requestOverheadBytes = 76 << 10
	// rowBytes estimates what a reply keeps of a match: its keys, its id and its time.
	rowBytes = stream.RowOverheadBytes + stream.MatchOverheadBytes + 48
	// maxPipelineDepth bounds the replies that a count requests from one source at once.
	maxPipelineDepth = 32
)

// transport implements stream.Transport for one stream.
type transport struct {
	counter *sourceCounter
	// job.mutex guards heldBytes and isClosed.
	heldBytes int64
	isClosed  bool
}

// requestError wraps a failure that the policy has already counted.
type requestError struct{ error }

func (e requestError) Unwrap() error { return e.error }

// execute sends a request as background work, which waits behind pages and scans.
func execute[T any](ctx context.Context, counter *sourceCounter, request stream.Request, attempt func(context.Context) (T, error)) (T, error) {
	j := counter.job
	j.countRequest()
	call := scheduler.Call{
		Caller: j.CallerID, Class: scheduler.ClassBackground, Sequence: request.Sequence, ExpectedBytes: request.RowCount * int(counter.RowSize.GetBytes()),
	}
	result, err := scheduler.Execute(ctx, counter.Policy, call, attempt)
	if err != nil {
		err = requestError{err}
	}
	return result, err
}

// Execute implements stream.Transport.
func (t *transport) Execute(ctx context.Context, request stream.Request, attempt stream.Attempt) (*stream.Reply, error) {
	requestBytes := requestOverheadBytes + int(t.counter.Definition.EstimateFilterBytes())
	if err := t.Reserve(requestBytes); err != nil {
		return nil, err
	}
	defer t.Release(requestBytes)
	return execute(ctx, t.counter, request, attempt)
}

// CountRequest implements site.Account.
func (t *transport) CountRequest() { t.counter.job.countRequest() }

func (j *job) countRequest() {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.progress.RequestCount++
}

var errStreamClosed = errors.New("the stream of the request is closed")

// Reserve implements stream.Transport.
func (t *transport) Reserve(byteCount int) error {
	limiter.WaitForCollector(byteCount)
	j := t.counter.job
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if t.isClosed {
		return errStreamClosed
	}
	err := j.usage.Reserve(int64(byteCount))
	if err == nil {
		t.heldBytes += int64(byteCount)
	}
	return err
}

// Release implements stream.Transport.
func (t *transport) Release(byteCount int) {
	j := t.counter.job
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if !t.isClosed {
		t.release(int64(byteCount))
	}
}

// release requires job.mutex.
func (t *transport) release(byteCount int64) {
	j := t.counter.job
	t.heldBytes -= byteCount
	j.usage.Free(byteCount)
	j.usage.ShrinkLease(admissionBytes)
}

// LimitRetainedBytes implements stream.Transport. A count retains no content.
func (*transport) LimitRetainedBytes(byteCount int) int { return byteCount }

// close releases the replies that the stream has not consumed.
func (t *transport) close() {
	j := t.counter.job
	j.mutex.Lock()
	defer j.mutex.Unlock()
	t.release(t.heldBytes)
	t.isClosed = true
}

// getPipelineDepth returns the number of replies of replyRows rows that fit one source's part of the count's memory.
func (j *job) getPipelineDepth(replyRows, filterBytes int) int {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	depth := j.lease.GetExportShare() / int64(j.runningCount*(requestOverheadBytes+filterBytes+replyRows*rowBytes))
	return int(min(max(depth, 1), maxPipelineDepth))
}
