package check

import (
	"context"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A search cannot see a row that the ranges of its source leave out. These checks compare ranges with the stream that has no
// range. They read the connector directly, since the engine would itself use ranges.

const (
	// boundaryCount is the number of keys at which a range is opened.
	boundaryCount = 3
	// maxKeySampleReplies bounds the full replies in which rows without a key are sought.
	maxKeySampleReplies = 10
	// rangeRowCount is the limit of the first request of a range.
	rangeRowCount = 25
)

type keyState int

const (
	keyReadable keyState = iota
	keyMissing
	keyUnreadable
)

type keyedRow struct {
	id    string
	state keyState
	// key is set only in the state keyReadable.
	key iterator.Key
}

func (r keyedRow) hasKey() bool { return r.state == keyReadable }

// rangeCheck examines one order of a source.
type rangeCheck struct {
	*prober
	iterator.Method
	field query.Field
	// sample is the start of the stream without a range, or all of it if isComplete.
	sample     []keyedRow
	isComplete bool
	// isLoose is true once a whole reply lay before the bound of its range.
	isLoose bool
}

func (p *prober) checkRanges(ctx context.Context) {
	orders := []source.Order{source.OrderSource}
	if p.capabilities.Sortable {
		orders = append(orders, source.OrderNewest, source.OrderOldest)
	}
	var checked []iterator.Method
	for _, order := range orders {
		for rank, method := range plan.ListMethods(p.connector, order) {
			// `check --gateway` examines a source behind a gateway.
			if method.Class != iterator.ClassSeekable || p.capabilities.AppliesWholeFilter || slices.Contains(checked, method) || p.findings.CountFaults() > 0 {
				continue
			}
			checked = append(checked, method)
			check := &rangeCheck{prober: p, Method: method}
			check.field, _ = p.capabilities.Schema.Find(method.Ordering.Field)
			if err := check.compareRanges(ctx, rank == 0); err != nil {
				p.addFailure(fmt.Sprintf("reading a range of %s", method.Ordering), check.suggestChange(), err)
			}
		}
	}
}

func (c *rangeCheck) suggestChange() string {
	return fmt.Sprintf("fields.%s.pushdown: none", c.field.Name)
}

// compareRanges reads a longer sample if isPreferred, which means that ordinary searches use these ranges.
func (c *rangeCheck) compareRanges(ctx context.Context, isPreferred bool) (err error) {
	request := source.PageRequest{Limit: c.getRangeLimit()}
	c.sample, c.isComplete, err = c.readKeys(ctx, request, func(rows []keyedRow) bool { return !isPreferred && len(rows) > 0 })
	if err != nil {
		return err
	}
	for _, index := range c.selectRows() {
		isOmitted, err := c.isOmittedFromRange(ctx, index)
		if err != nil {
			return err
		}
		if isOmitted && c.reportOmission(index) {
			return nil
		}
	}
	if c.isLoose {
		c.addAdvice("", "a range of %s returns rows before its bound, so searches follow the source's cursors, which take space in a token", c.Ordering)
	}
	if isPreferred && !c.isComplete && c.Order == source.OrderSource { // checkContract counts for the time orders.
		c.compareCounts(ctx)
	}
	return c.checkRangeEnd(ctx)
}

// selectRows returns the indexes of the rows to look for: a few with a key, and the first and the last of each kind without one.
// Rows before the first key are read without a range.
func (c *rangeCheck) selectRows() (indexes []int) {
	indexesByState := map[keyState][]int{}
	for index, row := range c.sample {
		if row.hasKey() || indexesByState[keyReadable] != nil {
			indexesByState[row.state] = append(indexesByState[row.state], index)
		}
	}
	keyed := indexesByState[keyReadable]
	keyed = keyed[:min(len(keyed), 2*rangeRowCount)]
	for boundary := range min(boundaryCount, len(keyed)) {
		indexes = append(indexes, keyed[len(keyed)-1-boundary*len(keyed)/boundaryCount])
	}
	for _, state := range []keyState{keyUnreadable, keyMissing} {
		if found := indexesByState[state]; found != nil && c.Order == source.OrderSource { // null_keys covers the time orders.
			indexes = append(indexes, found[0], found[len(found)-1])
		}
	}
	return slices.Compact(indexes)
}

// isOmittedFromRange opens a range at the last key up to the row at index, and reports whether the range passes over that row.
func (c *rangeCheck) isOmittedFromRange(ctx context.Context, index int) (bool, error) {
	start := index
	for !c.sample[start].hasKey() {
		start--
	}
	following := slices.IndexFunc(c.sample[index:], keyedRow.hasKey)
	isSought := func(row keyedRow) bool { return row.id == c.sample[index].id }
	isBeyond := func(row keyedRow) bool {
		return following >= 0 && row.hasKey() && row.key.Compare(c.sample[index+following].key) > 0
	}
	request := source.PageRequest{Filter: c.buildRange(c.sample[start].key), Limit: c.getRangeLimit()}
	rows, isComplete, err := c.readKeys(ctx, request, func(rows []keyedRow) bool {
		if last := len(rows) - 1; last >= 0 && rows[last].hasKey() && rows[last].key.Compare(c.sample[start].key) < 0 {
			c.isLoose = true
		}
		return slices.ContainsFunc(rows, isSought) || slices.ContainsFunc(rows, isBeyond)
	})
	return !slices.ContainsFunc(rows, isSought) && (isComplete || slices.ContainsFunc(rows, isBeyond)), err
}

// reportOmission adds the finding for the row at index, which ranges leave out.
func (c *rangeCheck) reportOmission(index int) (isFault bool) {
	name, change := c.field.Name, c.suggestChange()
	isTrailing := !slices.ContainsFunc(c.sample[index:], keyedRow.hasKey)
	switch row := c.sample[index]; {
	case row.hasKey():
		c.addFault(change, "a range that starts at the %s of row %d leaves that row out, so searches would lose rows", name, index+1)
	case row.state == keyUnreadable:
		c.addFault(change, "row %d of the order %q has an unreadable %s, and ranges leave it out, so searches would lose rows", index+1, c.Order, name)
	case !isTrailing:
		c.addFault(change, "row %d of the order %q has no %s, and ranges leave it out, so searches would lose rows", index+1, c.Order, name)
	default:
		return false // A search reads the end of such an order without a range.
	}
	return true
}

// checkRangeEnd reports a range that leaves out a row just before the bound that ends it. A scan is divided at such bounds.
func (c *rangeCheck) checkRangeEnd(ctx context.Context) error {
	if _, hasEnd := plan.DescribeRange(c.connector, c.Ordering); !hasEnd {
		return nil
	}
	for index := min(len(c.sample), rangeRowCount) - 1; index > 0; index-- {
		last, following := c.sample[index-1], c.sample[index]
		end, hasLiteral := stream.BuildBound(c.Ordering, c.field.Type, following.key, true)
		if !last.hasKey() || !following.hasKey() || last.key.Compare(following.key) >= 0 || !hasLiteral {
			continue
		}
		hasLast := func(rows []keyedRow) bool { return slices.Contains(rows, last) }
		request := source.PageRequest{Filter: query.And(c.buildRange(last.key), query.NewFilter(*end)), Limit: c.getRangeLimit()}
		rows, isComplete, err := c.readKeys(ctx, request, hasLast)
		if isComplete && !hasLast(rows) {
			c.addFault(c.suggestChange(), "a range that ends after the %s of row %d leaves that row out, so searches would lose rows", c.field.Name, index)
		}
		return err
	}
	return nil
}

func (c *rangeCheck) buildRange(start iterator.Key) query.Filter {
	predicate, hasLiteral := stream.BuildBound(c.Ordering, c.field.Type, start, false)
	if !hasLiteral {
		return query.Filter{}
	}
	return query.NewFilter(*predicate)
}

func (c *rangeCheck) getRangeLimit() int {
	return max(c.getSmallestLimit(), min(rangeRowCount, c.capabilities.MaxPageSize))
}

// readKeys follows the cursors from request, with full replies after the first, until isEnough or maxKeySampleReplies.
func (c *rangeCheck) readKeys(ctx context.Context, request source.PageRequest, isEnough func([]keyedRow) bool) (rows []keyedRow, isComplete bool, _ error) {
	request.Order = c.Order
	request.OmitsContent = true
	for range 1 + maxKeySampleReplies {
		reply, err := c.fetchKeys(ctx, request)
		if err != nil {
			return nil, false, err
		}
		rows = append(rows, reply.rows...)
		if isEnough(rows) || !reply.next.Valid {
			return rows, !reply.next.Valid, nil
		}
		request.Cursor = reply.next
		request.Limit = c.capabilities.MaxPageSize
	}
	return rows, false, nil
}

type keyReply struct {
	rows []keyedRow
	next source.Cursor
}

func (c *rangeCheck) fetchKeys(ctx context.Context, request source.PageRequest) (keyReply, error) {
	return scheduler.Execute(ctx, c.policy, scheduler.Call{}, func(ctx context.Context) (reply keyReply, err error) {
		defer stream.RecoverPanic(&err)
		reply.next, err = c.connector.FetchPage(ctx, request, func(row *source.Row) error {
			if len(reply.rows) > maxReplyRows {
				return source.Errorf(api.SourceOverlongPage, "a reply has more than %d rows", maxReplyRows)
			}
			reply.rows = append(reply.rows, c.readKey(&row.Record))
			return nil
		})
		return reply, err
	})
}

func (c *rangeCheck) readKey(row *record.Record) keyedRow {
	result := keyedRow{id: string(row.ID), state: keyMissing}
	switch {
	case hasValueOfType(row.GetValue(c.field.Name), c.field.Type):
		result.state = keyReadable
		result.key, _ = stream.ReadKey(row, c.Ordering, c.field.Type)
	case isUnreadable(row, c.field):
		result.state = keyUnreadable
	}
	return result
}
