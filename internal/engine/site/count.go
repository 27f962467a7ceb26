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

// CountRows serves source.Counter.CountRows. It does not send the Overlay of connector.
func CountRows(ctx context.Context, connector source.Connector, filter query.Filter) (api.HitCount, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	dispatcher, isShared := ctx.Value(dispatcherKey{}).(*Dispatcher)
	if !isShared {
		dispatcher = NewDispatcher(ctx, Options{})
	}
	definition := &stream.Definition{Pushed: filter}
	definition.Order = source.OrderSource
	reader := dispatcher.newBareReader(connector, ReaderOptions{Definition: definition, CountsRows: true, Account: pageAccount{}})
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
