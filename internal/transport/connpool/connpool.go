// Package connpool pools the connections of protocols that serve one request at a time on each connection.
//
// A new connection costs several WAN round trips, so the pool never checks one before use and does not close
// one merely because its caller has stopped waiting.
package connpool

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	// drainTimeout is how long an abandoned request may run to save its connection. It covers a WAN round trip
	// with a retransmission.
	drainTimeout = time.Second
	// connectTimeout is longer than a request's timeout, so that a slow handshake still serves the next request.
	connectTimeout = 30 * time.Second
	// maintenanceInterval is shorter than the idle timeouts of common firewalls.
	maintenanceInterval = 30 * time.Second
	pingTimeout         = 5 * time.Second
)

// Connection is one session with a server.
type Connection interface {
	// Ping performs one round trip.
	Ping(ctx context.Context) error
	// Close ends the session without waiting for the server.
	Close()
}

// Size bounds a pool.
type Size struct {
	// Max is the number of connections that may be open at once.
	Max int
	// Warm is the number of connections that stay open while the pool is idle.
	Warm int
	// AccountKey, unless empty, is equal for the pools that count against the same limit of a server. Together they
	// hold at most AccountMax connections, or Max if that is greater.
	AccountKey string
	AccountMax int
	// PipelineDepth, if above 1, is the number of operations that may use one connection concurrently (pipeline.go).
	PipelineDepth int
	// IsStandby makes the pool keep no idle connection before KeepWarm, because the source's owner may need all that the server allows.
	IsStandby bool
	// IsShared halves Max and AccountMax except during a KeepWarm whose context is not minimal, because another node may have the other half.
	IsShared bool
}

// DivideSize returns one node's share of the connections of the fleet. limits.max_concurrency replaces
// defaults.Max, and rules out pipelining because it bounds the requests in flight. A node whose share is less than one connection opens one on demand, and keeps none warm.
func DivideSize(defaults Size, settings *config.Source, environment source.Environment) Size {
	if limit := settings.Limits.MaxConcurrency; limit > 0 {
		defaults.Max, defaults.PipelineDepth, defaults.IsShared = limit, 0, environment.HasPeers
		if defaults.AccountKey == "" { // The pools from before and after a reload share the limit.
			defaults.AccountKey, defaults.AccountMax = settings.Name, 0
		}
	}
	fleetSize := max(1, environment.FleetSize)
	share := defaults.Max / fleetSize
	return Size{
		Max: max(1, share), Warm: min(share, defaults.Warm), IsStandby: environment.HasPeers, IsShared: defaults.IsShared,
		PipelineDepth: defaults.PipelineDepth, AccountKey: defaults.AccountKey, AccountMax: defaults.AccountMax / fleetSize,
	}
}

// Pool holds the connections to one source. It is safe for concurrent use.
type Pool[C Connection] struct{ *member }

// New returns an empty pool.
func New[C Connection](size Size, connect func(context.Context) (C, error)) (*Pool[C], error) {
	group, err := NewGroup(size, func(ctx context.Context, _ string) (C, error) { return connect(ctx) })
	if err != nil {
		return nil, err
	}
	return group.GetPool(""), nil
}

// KeepWarm opens the warm connections, replaces the broken ones and closes the surplus, until ctx is done. From then
// on the pool keeps no idle connection, since another node has become the source's owner. With network.MarkMinimal it only keeps
// the connections that requests have opened.
func (p *Pool[C]) KeepWarm(ctx context.Context) {
	p.keepWarm(ctx, func(context.Context) []string { return []string{p.login} })
}

// Close closes the connections once the operations in flight have ended.
func (p *Pool[C]) Close() { p.close() }

// VisitIdle calls visit with each idle connection. visit must not block or keep the connection.
func (p *Pool[C]) VisitIdle(visit func(C)) {
	p.account.mutex.Lock()
	defer p.account.mutex.Unlock()
	for _, r := range p.account.idle {
		if r.member == p.member {
			visit(r.Connection.(C))
		}
	}
}

// Use calls operation with a connection, and returns its result. An error of operation closes the connection.
//
// Use returns as soon as ctx is done. The operation then continues for up to drainTimeout, so the caller must not read
// what it writes.
func Use[C Connection, R any](ctx context.Context, pool *Pool[C], operation func(context.Context, C) (R, error)) (R, error) {
	var zero R
	resource, err := pool.acquire(ctx)
	if err != nil {
		return zero, network.ClassifyError(err)
	}
	var (
		result       R
		operationErr error
	)
	operationContext, cancelOperation := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer cancelOperation()
		defer func() {
			// Any other failure of an operation that was interrupted says nothing about the other connections.
			if errors.Is(operationErr, errSilentHost) {
				pool.release(resource, operationErr)
			} else {
				pool.release(resource, cmp.Or(operationContext.Err(), operationErr))
			}
		}()
		defer source.RecoverPanic(&operationErr)
		result, operationErr = operation(operationContext, resource.Connection.(C))
	}()
	select {
	case <-operationContext.Done():
		return result, operationErr
	case <-ctx.Done():
		time.AfterFunc(drainTimeout, cancelOperation)
		return zero, network.ClassifyError(ctx.Err())
	}
}

// FetchPage is Use for an operation that yields rows. It never calls yield after it has returned. An error of
// yield abandons the operation like the end of ctx.
func FetchPage[C Connection](
	ctx context.Context, pool *Pool[C], yield func(*source.Row) error,
	operation func(ctx context.Context, connection C, emit func(*source.Row)) (source.Cursor, error),
) (source.Cursor, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var (
		mutex       sync.Mutex
		hasReturned bool
		yieldErr    error
	)
	emit := func(row *source.Row) {
		mutex.Lock()
		defer mutex.Unlock()
		if hasReturned || yieldErr != nil {
			return
		}
		yieldErr = yield(row)
		if yieldErr != nil {
			cancel()
		}
	}
	cursor, err := Use(ctx, pool, func(ctx context.Context, connection C) (source.Cursor, error) {
		return operation(ctx, connection, emit)
	})
	mutex.Lock()
	defer mutex.Unlock()
	hasReturned = true
	if yieldErr != nil {
		return source.Cursor{}, yieldErr
	}
	return cursor, err
}
