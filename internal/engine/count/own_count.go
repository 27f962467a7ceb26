package count

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// minCountedReplies is the length of a stream, in replies, from which counting its months transfers less than reading it.
	minCountedReplies = 8
	// maxCountRequests bounds the requests for the months of one source.
	maxCountRequests = 1000
)

// errInexact means that the source's counts cannot stand for its rows.
var errInexact = errors.New("the count is not exact")

// firstBoundaries divides all time so that nearly every source has its rows in one or two spans of ten years.
var firstBoundaries = []Month{0, 1970 * 12, 1990 * 12, 2000 * 12, 2010 * 12, 2020 * 12, 2030 * 12, EndMonth}

// span holds the months from start up to end.
type span struct{ start, end Month }

// useOwnCount records the length of the stream, and ends the source if it can count each month exactly. Otherwise, and
// after any failure, the stream is read.
func (c *sourceCounter) useOwnCount(ctx context.Context) {
	total, err := c.countRows(ctx, c.Definition.Pushed)
	if err != nil {
		return
	}
	c.job.update(func(progress *Progress) {
		progress.Tally.RowsToScan[c.index] = min(max(total.Count, 0), merge.MaxRowCount)
	})
	if !total.Exact || c.terms != nil || c.Definition.Residual.Kind != query.KindTrue || !c.ownsTally || total.Count < int64(minCountedReplies*c.getReplyRowCount()) {
		return
	}
	if months, err := c.countMonths(ctx, total.Count); err == nil {
		c.replaceTally(months, merge.SourceState{RowCount: c.state.RowCount, AtEnd: true})
	}
}

// getReplyRowCount returns the number of new rows in a full reply.
func (c *sourceCounter) getReplyRowCount() int { return c.Definition.Window }

func (c *sourceCounter) countRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	counter, canCount := site.FindCounter(c.Definition, site.CountStream)
	if !canCount {
		return api.HitCount{}, errors.ErrUnsupported
	}
	return execute(ctx, c, stream.Request{}, func(ctx context.Context) (_ api.HitCount, err error) {
		defer stream.RecoverPanic(&err)
		return counter.CountRows(ctx, filter)
	})
}

// countMonths divides the spans that have rows until each is a month. The result must add up to total, which it does not if a
// row has several times or the source is changing.
func (c *sourceCounter) countMonths(ctx context.Context, total int64) (Histogram, error) {
	months, spans := Histogram{}, listSpans(firstBoundaries)
	for requestCount := len(spans); len(spans) > 0; requestCount += len(spans) {
		if requestCount > maxCountRequests {
			return nil, errInexact
		}
		counts, err := c.countSpans(ctx, spans)
		if err != nil {
			return nil, err
		}
		var parts []span
		for index, counted := range spans {
			switch {
			case counts[index] == 0:
			case counted.end-counted.start == 1:
				months[counted.start] = counts[index]
			default:
				parts = append(parts, counted.divide()...)
			}
		}
		spans = parts
	}
	// Arrivals can make up for the rows without a time, so those are counted also if the months equal total.
	missing := total - months.GetTotal()
	hasTime := newTimeFilter(query.OpGreaterOrEqual, 0)
	count, err := c.countExactly(ctx, query.Filter{Kind: query.KindNot, Children: []query.Filter{hasTime}})
	switch {
	case missing == 0 && errors.Is(err, errInexact):
	case err != nil || count != missing:
		return nil, errInexact
	case missing > 0:
		months[NoMonth] = missing
	}
	return months, nil
}

func (c *sourceCounter) countSpans(ctx context.Context, spans []span) ([]int64, error) {
	counts := make([]int64, len(spans))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxPipelineDepth)
	for index, counted := range spans {
		bounds := []query.Filter{newTimeFilter(query.OpGreaterOrEqual, counted.start)}
		if counted.end != EndMonth {
			bounds = append(bounds, newTimeFilter(query.OpLess, counted.end))
		}
		group.Go(func() (err error) {
			err = ctx.Err()
			if err == nil {
				counts[index], err = c.countExactly(ctx, bounds...)
			}
			return err
		})
	}
	return counts, group.Wait()
}

// countExactly returns the number of the stream's rows that satisfy conditions.
func (c *sourceCounter) countExactly(ctx context.Context, conditions ...query.Filter) (int64, error) {
	definition := c.Definition
	if field, _ := definition.Capabilities.Schema.Find(source.TimeField); field.Type != query.Time {
		return 0, errInexact
	}
	for _, condition := range conditions {
		if _, residual := plan.SplitFilter(condition, definition.Capabilities.Schema, definition.Connector); residual.Kind != query.KindTrue {
			return 0, errInexact
		}
	}
	if pushed := definition.Pushed; pushed.Kind == query.KindAnd {
		conditions = slices.Concat(pushed.Children, conditions)
	} else if pushed.Kind != query.KindTrue {
		conditions = append(conditions, pushed)
	}
	filter := query.Filter{Kind: query.KindAnd, Children: conditions}
	if len(conditions) == 1 {
		filter = conditions[0]
	}
	hits, err := c.countRows(ctx, filter)
	if err == nil && (!hits.Exact || hits.Count < 0) {
		err = errInexact
	}
	return hits.Count, err
}

func newTimeFilter(operator query.Operator, month Month) query.Filter {
	start := month.getStart()
	return query.NewFilter(query.Predicate{Field: source.TimeField, Type: query.Time, Operator: operator, Time: start, Value: start.Format(time.RFC3339), IsLenient: true})
}

func listSpans(boundaries []Month) (spans []span) {
	for index, end := range boundaries[1:] {
		spans = append(spans, span{boundaries[index], end})
	}
	return spans
}

// divide returns the months of a year, the years of a decade, and so on.
func (s span) divide() []span {
	step := Month(1)
	if s.end-s.start > 12 {
		for step = 12; s.end-s.start > 10*step; {
			step *= 10
		}
	}
	var boundaries []Month
	for boundary := s.start; boundary < s.end; boundary += step {
		boundaries = append(boundaries, boundary)
	}
	return listSpans(append(boundaries, s.end))
}
