package site

import (
	"context"
	"errors"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

type dispatcherKey struct{}

// ShareCounts returns a context under which the concurrent calls of CountRows share the requests of d, which has a Linger.
func (d *Dispatcher) ShareCounts(ctx context.Context) context.Context {
	return context.WithValue(ctx, dispatcherKey{}, d)
}

// CountMode says which rows a gateway counts.
type CountMode uint8

// The modes of a count.
const (
	// CountMatches may estimate the matches from a sample of the rows.
	CountMatches CountMode = iota + 1
	// CountStream asks the source for the rows that it would send. The result is exact only if the gateway would filter none of them.
	CountStream
)

// Counter is the source.Counter of one stream behind a gateway. It counts by the rules that the walk has pinned.
type Counter struct {
	Definition *stream.Definition
	Mode       CountMode
	// Overlays is that of ReaderOptions.
	Overlays []Overlay
	// member, if set, replaces that of Definition.Connector.
	member *Member
}

// FindCounter returns the counter for the pushed filter of definition, and for its conjunctions with further predicates.
// mode applies to a source behind a gateway.
func FindCounter(definition *stream.Definition, mode CountMode) (_ source.Counter, canCount bool) {
	if member := FindMember(definition.Connector); member != nil {
		return &Counter{Definition: definition, Mode: mode}, member.CanCount
	}
	return source.As[source.Counter](definition.Connector)
}

// CountRows serves source.Counter.CountRows outside any walk. It does not send the Overlay of connector.
func CountRows(ctx context.Context, connector source.Connector, filter query.Filter) (api.HitCount, error) {
	definition := &stream.Definition{Rules: stream.Rules{UsesContract: true}}
	definition.Order = source.OrderSource
	return (&Counter{Definition: definition, Mode: CountMatches, member: findBareMember(connector)}).CountRows(ctx, filter)
}

// CountRows implements source.Counter.
func (c *Counter) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	member := c.member
	if member == nil {
		member = FindMember(c.Definition.Connector)
	}
	if !member.CanCount {
		return api.HitCount{}, errors.ErrUnsupported
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dispatcher, isShared := ctx.Value(dispatcherKey{}).(*Dispatcher)
	if !isShared {
		dispatcher = NewDispatcher(ctx, Options{})
	}
	definition := *c.Definition
	definition.Pushed, definition.ScopeLog = filter, nil
	reader := dispatcher.newMemberReader(member, ReaderOptions{Definition: &definition, CountMode: c.Mode, Overlays: c.Overlays, Account: pageAccount{}})
	demand := iterator.Demand{MinRowCount: 1}
	reader.sendDemand(demand)
	defer source.GetMonitor(ctx).SuspendTimeout()() // The Client and the gateway apply the timeout.
	if _, err := reader.Next(ctx, demand); err != nil {
		return api.HitCount{}, err
	}
	dispatcher.mutex.Lock()
	defer dispatcher.mutex.Unlock()
	if reader.hitCount == nil {
		return api.HitCount{}, errors.ErrUnsupported
	}
	return *reader.hitCount, nil
}
