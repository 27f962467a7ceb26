package gateway

import (
	"context"
	"crypto/sha256"
	"net/http"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/admission"
	"github.com/fedsearch/fedsearch/internal/service/daemon"
	"github.com/fedsearch/fedsearch/internal/service/fleet"
	"github.com/fedsearch/fedsearch/internal/service/health"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// baseLeaseBytes is the memory of a request for one source besides its rows: its goroutines, parser and compressor.
	baseLeaseBytes = 512 << 10
	// expectedRowBytes is leased for each row at admission, so that overload queues a request instead of aborting it.
	expectedRowBytes = 1 << 10
)

// upstream is a source that the gateway serves. All requests share its connections and its limits.
type upstream struct {
	name         string
	connector    source.Connector
	capabilities source.Capabilities
	// plainTextFields lists the fields with `markup: false`, and their aliases.
	plainTextFields []string
	// settings is the result of listSettings.
	settings []source.GatewayHashes
	policy   *scheduler.Policy
	metrics  *sourceMetrics
	watcher  *health.Watcher
	poller   *health.Poller
	// pageLoad is that of the streams of scheduler.ClassPage, and bulkLoad that of the others.
	pageLoad, bulkLoad admission.SourceLoad
	// meanStreamBytes is a moving average of the memory that a stream of scheduler.ClassPage holds, and meanSurplusBytes of the further
	// matches in its replies.
	meanStreamBytes, meanSurplusBytes atomic.Int64
	pageReads                         readLoad
	// leaseWaiterCount counts the requests that wait for memory with this as their large source.
	leaseWaiterCount atomic.Int64
	// hasSharedLimits is false if each replica reads the source as if it were alone. fleetSource is nil then, and without peers.
	hasSharedLimits bool
	fleetSource     *fleet.Source
	// stop ends the warming and the polling. It is nil before they start.
	stop context.CancelFunc

	// A reload keeps the upstream while these are unchanged. files holds the credentials that the connector has read.
	settingsDigest [sha256.Size]byte
	environment    source.Environment
	files          daemon.FileSet
}

// exchange is one admitted request to an endpoint of an upstream.
type exchange struct {
	transport
	generation *generation
	upstream   *upstream
	request    *request
	writer     http.ResponseWriter
	// isHTTP10 means that the response has no chunks, so that a cut looks like its end.
	isHTTP10 bool
	// cancel ends the context of the request.
	cancel    context.CancelFunc
	heartbeat heartbeat
	lease     *limiter.Lease
}

// admit leases the memory of the request, which the caller releases once the reply is written.
func (x *exchange) admit(ctx context.Context, memory *limiter.Limiter, callerID string) (err error) {
	x.lease, err = memory.Admit(ctx, callerID, limiter.Cheap, baseLeaseBytes)
	if err != nil {
		return err
	}
	x.transport = transport{
		policy: x.upstream.policy, call: scheduler.Call{Caller: callerID}, progress: &x.heartbeat.progress,
		usage: limiter.NewUsage(x.lease, min(baseLeaseBytes, x.lease.GetSize())),
	}
	return nil
}

// transport is the stream.Transport of one stream, and its site.Account if the source is another gateway.
type transport struct {
	policy *scheduler.Policy
	call   scheduler.Call
	usage  *limiter.Usage
	// filterGate may be nil if filterBytes, the stream.Definition.EstimateFilterBytes of the reads, is zero.
	filterGate  *limiter.FilterGate
	filterBytes int64
	// share may be nil. It does not bound a stream that hasTurn.
	share   *requestShare
	hasTurn atomic.Bool
	// progress is nil if nobody watches it.
	progress *progress
	// maxRetainedBytes is zero for no bound.
	maxRetainedBytes int
	// pageReads is nil unless the stream has scheduler.ClassPage. isSheddable is true before the first read of a page that its client can repeat.
	pageReads   *readLoad
	isSheddable atomic.Bool
	// unretainedBytes is the size of the rows after iterator.Reply.RetainedEnd in the last reply that had any.
	unretainedBytes atomic.Int64
}

func (t *transport) Execute(ctx context.Context, request stream.Request, attempt stream.Attempt) (*stream.Reply, error) {
	if t.filterBytes > 0 {
		if err := t.filterGate.Acquire(ctx, t.filterBytes); err != nil {
			return nil, err
		}
		defer t.filterGate.Release(t.filterBytes)
	}
	call := t.call
	call.Sequence, call.ExpectedBytes = request.Sequence, request.RowCount*expectedRowBytes
	if t.pageReads == nil {
		return execute(ctx, t, call, attempt)
	}
	isSheddable := request.Sequence == 0 && t.isSheddable.Swap(false)
	reply, err := t.pageReads.executeRead(ctx, isSheddable, attempt, func(ctx context.Context, attempt stream.Attempt) (*stream.Reply, error) {
		return execute(ctx, t, call, attempt)
	})
	if err == nil {
		t.recordReply(reply)
	}
	return reply, err
}

func (t *transport) recordReply(reply *stream.Reply) {
	if rowCount := len(reply.Rows) - reply.RetainedEnd; rowCount > 0 {
		t.unretainedBytes.Store(int64(rowCount * reply.MeanRowBytes))
	}
}

// execute runs attempt under the policy of the source, and reports its progress.
func execute[T any](ctx context.Context, t *transport, call scheduler.Call, attempt func(context.Context) (T, error)) (T, error) {
	if t.progress == nil {
		return scheduler.Execute(ctx, t.policy, call, attempt)
	}
	return scheduler.Execute(ctx, t.policy, call, func(ctx context.Context) (T, error) {
		t.progress.callCount.Add(1)
		defer t.progress.callCount.Add(-1)
		result, err := attempt(source.WithMonitor(ctx, progressMonitor{Monitor: source.GetMonitor(ctx), progress: t.progress}))
		if err == nil {
			t.progress.hasAdvanced.Store(true)
		}
		return result, err
	})
}

func (t *transport) Reserve(byteCount int) error {
	if t.share != nil && byteCount > 0 && !t.hasTurn.Load() && t.usage.GetUsedBytes()+int64(byteCount) > t.share.maxBytes {
		return errRequestShare
	}
	limiter.WaitForCollector(byteCount)
	return t.usage.Reserve(int64(byteCount))
}

func (t *transport) Release(byteCount int) { t.usage.Free(int64(byteCount)) }

func (t *transport) LimitRetainedBytes(byteCount int) int {
	if t.maxRetainedBytes == 0 {
		return byteCount
	}
	return min(byteCount, t.maxRetainedBytes)
}

func (*transport) CountRequest() {}
