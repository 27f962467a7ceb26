package check

import (
	"context"
	"fmt"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// A stream is read in streamBatchCount requests for streamBatchRows rows each, so that one of its cursors is used.
	streamBatchCount = 2
	streamBatchRows  = 25
)

// transport sends a stream's requests through the source's policy. Its few small replies need no memory budget.
type transport struct{ policy *scheduler.Policy }

func (t transport) Execute(ctx context.Context, _ stream.Request, attempt stream.Attempt) (*stream.Reply, error) {
	return scheduler.Execute(ctx, t.policy, scheduler.Call{}, attempt)
}

func (transport) Reserve(int) error { return nil }

func (transport) Release(int) {}

func (transport) CountRequest() {}

func (transport) LimitRetainedBytes(byteCount int) int { return byteCount }

// streamStart is the beginning of a stream.
type streamStart struct {
	rowCount int
	// matchingIDs holds the rows that the engine's own evaluation of the filter accepts.
	matchingIDs map[string]bool
	isComplete  bool
}

func (p *prober) openReader(ctx context.Context, definition *stream.Definition) (site.BatchSource, error) {
	if site.FindMember(p.connector) == nil {
		return stream.NewReader(definition, transport{p.policy}, iterator.Start{})
	}
	dispatcher := site.NewDispatcher(ctx, site.Options{Linger: time.Nanosecond})
	return dispatcher.NewReader(site.ReaderOptions{Definition: definition, Account: transport{}}), nil
}

// readStream reads the first rows that the source sends for filter, with all the guards of the engine.
func (p *prober) readStream(ctx context.Context, filter query.Filter, order source.Order) (_ streamStart, err error) {
	defer stream.RecoverPanic(&err)
	definition := plan.DefineStream(p.connector, filter, plan.ListMethods(p.connector, order)[0])
	definition.SetFilters(definition.Pushed, filter, plan.CompileOnce(filter))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	reader, err := p.openReader(ctx, definition)
	if err != nil {
		return streamStart{}, err
	}
	start := streamStart{matchingIDs: map[string]bool{}}
	for range streamBatchCount {
		batch, err := reader.Next(ctx, iterator.Demand{MinRowCount: int64(start.rowCount + min(streamBatchRows, definition.Window))})
		if err != nil {
			return start, err
		}
		start.rowCount += batch.RowCount
		for _, match := range batch.Matches {
			start.matchingIDs[match.ID] = true
		}
		start.isComplete = batch.IsLast
		if start.isComplete {
			break
		}
	}
	return start, nil
}

func (p *prober) checkOrders(ctx context.Context) {
	if _, err := p.readStream(ctx, query.Filter{}, source.OrderSource); err != nil {
		p.addFailure("paging as the engine does", p.suggestCursorChange(), err)
		return
	}
	if !p.capabilities.Sortable {
		return
	}
	for _, order := range []source.Order{source.OrderNewest, source.OrderOldest} {
		if _, err := p.readStream(ctx, query.Filter{}, order); err != nil {
			p.addFailure(fmt.Sprintf("reading in the order %q", order), "sortable: false, or the limit that is named", err)
			return
		}
	}
	p.report.Sortable = true
}

func (p *prober) suggestCursorChange() string {
	if p.capabilities.CursorType == source.CursorOffset {
		return "cursor_type: opaque"
	}
	return ""
}
