package gateway

import (
	"context"
	"errors"
	"math"
	"sync"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/scan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/native"
	"github.com/fedsearch/fedsearch/internal/source/policy"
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
	policy       *policy.Policy
}

// exchange is one admitted request to an upstream. It is the scan.Transport of the request's stream.
type exchange struct {
	upstream   *upstream
	request    *request
	definition scan.Definition
	codec      *cursorCodec
	start      position.Position
	call       policy.Call
	lease      *limiter.Lease

	mutex sync.Mutex
	// spareBytes is the part of the lease that no reply of the source uses.
	spareBytes int64
}

// admit plans the request and leases its memory, which the caller releases once the reply is written.
func (u *upstream) admit(ctx context.Context, memory *limiter.Limiter, callerID string, asked *request) (*exchange, error) {
	filter, err := query.DecodeFilter(asked.Filter, u.capabilities.Schema)
	if err != nil {
		return nil, source.Errorf(api.SourceReconfigured, "%v; the engine's entry must have the fields that --print-sources prints", err)
	}
	x := &exchange{upstream: u, request: asked}
	if x.codec, x.start, err = u.openCursor(filter, asked); err != nil {
		return nil, err
	}
	x.definition = x.codec.definition
	x.call = policy.Call{Caller: callerID}
	if x.definition.IsFiltered() || asked.Limit >= native.GatewayPageSize {
		x.call.Class = policy.ClassScan
	}
	class := limiter.Cheap
	if x.call.IsBulk() {
		class = limiter.Bulk
	}
	rowBytes := int64(min(max(asked.Limit, 0), native.GatewayPageSize)) * expectedRowBytes
	if x.lease, err = memory.Admit(ctx, callerID, class, baseLeaseBytes+rowBytes); err != nil {
		return nil, err
	}
	x.spareBytes = max(x.lease.GetSize()-baseLeaseBytes, 0)
	return x, nil
}

// search returns the reply to the request, after at most maxRequestCount requests to the source.
func (x *exchange) search(ctx context.Context, maxRequestCount int) (*reply, error) {
	s := &scanner{codec: x.codec, position: x.start, limit: min(x.request.Limit, native.GatewayPageSize)}
	if x.request.ProgressMarkers {
		s.markerInterval = uint64(max(x.codec.markerWindow/markersPerSourcePage, minMarkerInterval))
	}
	s.stream = scan.NewStream(x.definition, x, x.start, position.FirstKey)
	return s.readReply(ctx, maxRequestCount)
}

// count returns the number of matches, or nil if there is no cheap way to know. Where the source counts only a
// superset, the matches among its first rows give the number itself or their share.
func (x *exchange) count(ctx context.Context) (*api.HitCount, error) {
	if x.definition.Residual.Kind == query.KindTrue && x.definition.Pushed.Kind != query.KindFalse {
		return x.countPushed(ctx)
	}
	x.request.Limit = native.GatewayPageSize
	sample, err := x.search(ctx, config.MinScanRequests)
	if err != nil {
		return nil, err
	}
	if sample.nextCursor == "" {
		return &api.HitCount{Count: int64(len(sample.rows)), Exact: true}, nil
	}
	superset, err := x.countPushed(ctx)
	if superset == nil || sample.scannedRowCount == 0 {
		return nil, err
	}
	return &api.HitCount{Count: int64(math.Round(float64(superset.Count) * float64(sample.matchCount) / float64(sample.scannedRowCount)))}, nil
}

func (x *exchange) countPushed(ctx context.Context) (*api.HitCount, error) {
	counter, canCount := source.As[source.Counter](x.upstream.connector)
	if !canCount {
		return nil, nil
	}
	count, err := policy.Execute(ctx, x.upstream.policy, policy.Call{Caller: x.call.Caller, Class: policy.ClassBackground},
		func(ctx context.Context) (api.HitCount, error) { return counter.CountRows(ctx, x.definition.Pushed) })
	if errors.Is(err, errors.ErrUnsupported) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return &count, nil
}

func (x *exchange) Execute(ctx context.Context, _ scan.Read, attempt func(context.Context) (*scan.Reply, error)) (*scan.Reply, error) {
	return policy.Execute(ctx, x.upstream.policy, x.call, attempt)
}

func (x *exchange) Reserve(byteCount int) error {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	missingBytes := max(int64(byteCount)-x.spareBytes, 0)
	if missingBytes > 0 && !x.lease.Grow(missingBytes, true) {
		return limiter.ErrOverloaded
	}
	x.spareBytes += missingBytes - int64(byteCount)
	return nil
}

func (x *exchange) Release(byteCount int) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.spareBytes += int64(byteCount)
}

func (*exchange) LimitRetainedBytes(byteCount int) int { return byteCount }
