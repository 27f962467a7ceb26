package health

import (
	"context"
	"errors"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// probeCall gives probes a turn of their own in the source's queue. As pages they would make every export yield.
var probeCall = scheduler.Call{Caller: "health probe", Class: scheduler.ClassScan, ExpectedBytes: 1, IsLocal: true}

var errConnectorPanic = errors.New("the connector panicked during a probe")

// sendProbe asks for the first row of the source, which needs the same connection, login and privileges as a search.
// The latency of a success excludes the time in the source's queue.
func sendProbe(ctx context.Context, connector source.Connector, sourcePolicy *scheduler.Policy, memory source.MemoryAccount) (time.Duration, error) {
	startTime := time.Now()
	latency, err := scheduler.Execute(ctx, sourcePolicy, probeCall, func(ctx context.Context) (time.Duration, error) {
		attemptStartTime := time.Now()
		err := fetchFirstRow(ctx, connector, memory)
		return time.Since(attemptStartTime), err
	})
	if err != nil {
		return time.Since(startTime), err
	}
	return latency, nil
}

// fetchFirstRow turns a panic into an error, so that a reply that trips a parser does not end the node.
func fetchFirstRow(ctx context.Context, connector source.Connector, memory source.MemoryAccount) (err error) {
	defer func() {
		if recover() != nil {
			err = errConnectorPanic
		}
	}()
	request := source.PageRequest{Order: source.OrderSource, Limit: 1, OmitsContent: true, IsProbe: true, Memory: memory}
	if capabilities := connector.Capabilities(); capabilities.FixedPageSize {
		request.Limit = capabilities.MaxPageSize
	}
	rowCount := 0
	_, err = connector.FetchPage(ctx, request, func(*source.Row) error {
		rowCount++
		if rowCount > request.Limit {
			return source.Errorf(api.SourceOverlongPage, "the row count exceeds the limit %d", request.Limit)
		}
		return nil
	})
	return err
}

// observedConnector reports the result of each page request to a Watcher.
type observedConnector struct {
	source.Connector
	watcher *Watcher
}

// WrapConnector returns the connector for searches, whose successful requests make probes unnecessary.
func (w *Watcher) WrapConnector() source.Connector {
	return &observedConnector{Connector: w.options.Connector, watcher: w}
}

// Unwrap lets source.As find the optional interfaces.
func (c *observedConnector) Unwrap() source.Connector { return c.Connector }

func (c *observedConnector) ObserveRead(duration time.Duration, hasRows bool, err error) {
	switch {
	case err != nil:
		c.watcher.recordHint(api.HealthFailing)
	case hasRows:
		c.watcher.recordSuccess(duration)
	default:
		c.watcher.recordHint(api.HealthOK)
	}
}

func (c *observedConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	startTime := time.Now()
	hasRows := false
	next, err := c.Connector.FetchPage(ctx, request, func(row *source.Row) error {
		hasRows = true
		return yield(row)
	})
	_, isSourceFailure := errors.AsType[*source.Error](err)
	switch {
	case scheduler.IsExpired(ctx):
		c.watcher.recordHint(api.HealthFailing)
	case ctx.Err() == nil && (err == nil || isSourceFailure):
		c.ObserveRead(time.Since(startTime), hasRows, err)
	}
	return next, err
}
