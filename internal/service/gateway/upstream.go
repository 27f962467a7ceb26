package gateway

import (
	"context"
	"net/http"

	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/scan"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// baseLeaseBytes is the memory of a request besides its rows: its goroutines, parser and compressor.
	baseLeaseBytes = 512 << 10
	// expectedRowBytes is leased for each row at admission, so that overload queues a request instead of aborting it.
	expectedRowBytes = 1 << 10
)

// upstream is a source that the gateway serves. All requests share its connections and its limits.
type upstream struct {
	name         string
	connector    source.Connector
	capabilities source.Capabilities
	policy       *scheduler.Policy
}

// exchange is one admitted request to an upstream. It is the scan.Transport of the request's stream.
type exchange struct {
	upstream *upstream
	request  *request
	writer   http.ResponseWriter
	// isHTTP10 means that the response has no chunks, so that a cut looks like its end.
	isHTTP10 bool
	// cancel ends the context of the request.
	cancel    context.CancelFunc
	heartbeat heartbeat
	call      scheduler.Call
	lease     *limiter.Lease
	usage     *limiter.Usage

	definition scan.Definition
	// connector is that of definition.
	connector *requestConnector
	codec     *cursorCodec
	start     position.Position
	// firstKey, unless it is position.FirstKey, starts a range that the source does not apply.
	firstKey position.Key
	markers  markerSelector
	// scopeLog holds the scopes that a gateway behind this one has stated.
	scopeLog source.ScopeLog
}

// admit plans the request and leases its memory, which the caller releases once the reply is written.
func (x *exchange) admit(ctx context.Context, memory *limiter.Limiter, callerID string) error {
	err := x.defineStream()
	if err != nil {
		return err
	}
	x.call = scheduler.Call{Caller: callerID}
	if x.definition.IsFiltered() || x.request.Limit >= native.GatewayPageSize {
		x.call.Class = scheduler.ClassScan
	}
	class := limiter.Cheap
	if x.call.IsBulk() {
		class = limiter.Bulk
	}
	rowBytes := int64(min(max(x.request.Limit, 0), native.GatewayPageSize)) * expectedRowBytes
	x.lease, err = memory.Admit(ctx, callerID, class, baseLeaseBytes+rowBytes)
	if err != nil {
		return err
	}
	x.usage = limiter.NewUsage(x.lease, min(baseLeaseBytes, x.lease.GetSize()))
	return nil
}

func (x *exchange) Execute(ctx context.Context, read scan.Read, attempt func(context.Context) (*scan.Reply, error)) (*scan.Reply, error) {
	call := x.call
	call.Sequence = read.Sequence
	call.ExpectedBytes = read.RowCount * expectedRowBytes
	return scheduler.Execute(ctx, x.upstream.policy, call, attempt)
}

func (x *exchange) Reserve(byteCount int) error {
	limiter.WaitForCollector(byteCount)
	return x.usage.Reserve(int64(byteCount))
}

func (x *exchange) Release(byteCount int) { x.usage.Free(int64(byteCount)) }

func (*exchange) LimitRetainedBytes(byteCount int) int { return byteCount }
