package check

import (
	"context"
	"slices"
	"strconv"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxTailReplies bounds the replies that lead to the end of a stream.
const maxTailReplies = 100

// compareCounts finds omitted rows beyond the sample, if the source counts exactly. It counts all rows twice, since they may change.
func (c *rangeCheck) compareCounts(ctx context.Context) {
	counter, canCount := source.As[source.Counter](c.connector)
	first := slices.IndexFunc(c.sample, keyedRow.hasKey)
	if !canCount || first < 0 {
		return
	}
	widest := c.buildRange(c.sample[first].key)
	filters := []query.Filter{{}, widest, {}}
	// A search reads the rows without a key that end the order "source" by a negated range if it can, and otherwise without a range.
	pushdown, _ := plan.DescribeRange(c.connector, c.Ordering)
	negatesRange := c.Order == source.OrderSource && pushdown == query.PushdownExact && !c.capabilities.ConjunctionsOnly && widest.Kind != query.KindTrue
	if negatesRange {
		filters = slices.Insert(filters, 2, query.Filter{Kind: query.KindNot, Children: []query.Filter{widest}})
	}
	var counts []int64
	for _, filter := range filters {
		hits, err := scheduler.Execute(ctx, c.policy, scheduler.Call{}, func(ctx context.Context) (api.HitCount, error) { return counter.CountRows(ctx, filter) })
		if err != nil || !hits.Exact && filter.Kind == query.KindTrue {
			return
		}
		counts = append(counts, hits.Count)
	}
	totalCount := min(counts[0], counts[len(counts)-1])
	omittedCount := totalCount - counts[1] - int64(first)
	const format = "the source's count of all rows exceeds that of the widest range of %s by %d, so searches would lose rows"
	switch {
	case negatesRange:
		omittedCount -= max(counts[2]-int64(first), 0)
	case c.Order == source.OrderSource && omittedCount > 0:
		trailingCount, isKnown := c.countTrailingRows(ctx, totalCount-omittedCount)
		if !isKnown {
			c.addAdvice(c.suggestChange(), format+" unless those rows end its order", c.field.Name, omittedCount)
			return
		}
		omittedCount -= trailingCount
	}
	if omittedCount > 0 {
		c.addFault(c.suggestChange(), format, c.field.Name, omittedCount)
	}
}

// countTrailingRows returns the number of rows without any key that end the stream. It need not count those before startIndex.
func (c *rangeCheck) countTrailingRows(ctx context.Context, startIndex int64) (trailingCount int64, isKnown bool) {
	request := source.PageRequest{Order: c.Order, Limit: c.capabilities.MaxPageSize, OmitsContent: true}
	if c.CursorType == source.CursorPageNumber {
		startIndex /= int64(request.Limit)
	}
	if c.IsAddressable() {
		request.Cursor = source.NewCursor(strconv.FormatInt(startIndex, 10))
	} else if startIndex > maxTailReplies*int64(request.Limit) {
		return 0, false
	}
	for range maxTailReplies {
		reply, err := c.fetchKeys(ctx, request)
		if err != nil {
			break
		}
		for _, row := range reply.rows {
			trailingCount++
			if row.state != keyMissing {
				trailingCount = 0
			}
		}
		if !reply.next.Valid {
			return trailingCount, true
		}
		request.Cursor = reply.next
	}
	return 0, false
}
