package check

import (
	"context"
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const sequentialChange = "read_mode: sequential"

// nullRows says where a walk has rows without a readable time.
type nullRows struct {
	leadingCount, trailingCount int
	// innerIndex is the index of the first such row between two with a time, or -1.
	innerIndex int
}

// findNullRows counts all rows as leading if none has a time. The last rows of an incomplete walk count as nothing.
func (w *walk) findNullRows() nullRows {
	first, end := slices.IndexFunc(w.rows, keyedRow.hasKey), len(w.rows)
	if first < 0 {
		return nullRows{leadingCount: end, innerIndex: -1}
	}
	for !w.rows[end-1].hasKey() {
		end--
	}
	found := nullRows{leadingCount: first, innerIndex: -1}
	if index := slices.IndexFunc(w.rows[first:end], func(row keyedRow) bool { return !row.hasKey() }); index >= 0 {
		found.innerIndex = first + index
	}
	if w.isComplete {
		found.trailingCount = len(w.rows) - end
	}
	return found
}

func (w *walker) checkTimeOrders(ctx context.Context, oldest, newest walk) {
	w.checkTieOrder(oldest, newest)
	field, _ := w.capabilities.Schema.Find(source.TimeField)
	seeksByTime := field.Pushdown != query.PushdownNone || w.settings.Type == "rest" && w.capabilities.CursorType == source.CursorKeyset
	declared := w.capabilities.NullKeys
	if w.capabilities.ReadsSequentially || w.capabilities.SuppliesSortKeys() || !seeksByTime && !declared.IsDeclared() {
		return
	}
	if declared == source.NullKeysImplied {
		declared = source.NullKeysFirst
	}
	actual, observation := w.classifyNullKeys(ctx, oldest, newest)
	const undeclared = "null_keys is not declared, so the source is read by its cursors, without start_time and Previous; "
	switch {
	case !declared.IsDeclared() && !actual.IsDeclared():
		w.addAdvice(sequentialChange, "%s, so no value of null_keys is true", observation)
	case !declared.IsDeclared():
		w.addAdvice("null_keys: "+string(actual), undeclared+"%s", observation)
	case !actual.IsDeclared():
		w.addFault(sequentialChange, "%s, which contradicts null_keys: %s, so searches would be refused or lose rows", observation, declared)
	case actual != declared && actual != source.NullKeysNone:
		w.addFault("null_keys: "+string(actual), "%s, which contradicts null_keys: %s, so searches would be refused or lose rows", observation, declared)
	}
}

// classifyNullKeys returns the value of null_keys that the walks show, or source.NullKeysUndeclared if none is true.
func (w *walker) classifyNullKeys(ctx context.Context, oldest, newest walk) (_ source.NullKeys, observation string) {
	ascending, descending := oldest.findNullRows(), newest.findNullRows()
	isFirst, isLast := ascending.leadingCount+descending.trailingCount > 0, ascending.trailingCount+descending.leadingCount > 0
	const innerFormat = "row %d of the order %q has no readable time, and lies between rows that have one"
	switch {
	case ascending.innerIndex >= 0:
		return source.NullKeysUndeclared, fmt.Sprintf(innerFormat, ascending.innerIndex+1, oldest.order)
	case descending.innerIndex >= 0:
		return source.NullKeysUndeclared, fmt.Sprintf(innerFormat, descending.innerIndex+1, newest.order)
	case isFirst && oldest.isComplete && ascending.leadingCount == len(oldest.rows) && w.capabilities.NullKeys == source.NullKeysLast:
		return source.NullKeysLast, "no row has a readable time"
	case isFirst && oldest.isComplete && ascending.leadingCount == len(oldest.rows):
		return source.NullKeysFirst, "no row has a readable time"
	case isFirst && isLast:
		return source.NullKeysUndeclared, `the rows without a readable time are at both ends of "oldest", or "newest" is not its reverse`
	}
	if omittedCount := w.countOmittedRows(ctx, oldest, ascending.leadingCount+descending.leadingCount); omittedCount > 0 {
		const format = "the source's count of all rows exceeds that of the widest range of time by %d, besides the rows that lead an order"
		return source.NullKeysUndeclared, fmt.Sprintf(format, omittedCount)
	}
	switch {
	case isFirst:
		return source.NullKeysFirst, `the rows without a readable time lead the order "oldest"`
	case isLast:
		return source.NullKeysLast, `the rows without a readable time end the order "oldest"`
	case oldest.isComplete:
		return source.NullKeysNone, "every row has a readable time"
	}
	return source.NullKeysNone, fmt.Sprintf("the first %d rows of each order have a readable time", min(len(oldest.rows), len(newest.rows)))
}

// countOmittedRows returns the number of rows beyond the walk oldest that are in neither segment, or 0 if the source does not count
// exactly. nullCount rows lead the two orders. It counts all rows twice, since they may change.
func (w *walker) countOmittedRows(ctx context.Context, oldest walk, nullCount int) int64 {
	counter, canCount := source.As[source.Counter](w.connector)
	first := slices.IndexFunc(oldest.rows, keyedRow.hasKey)
	if !canCount || first < 0 || oldest.isComplete {
		return 0
	}
	ranges := rangeCheck{Method: iterator.Method{Ordering: source.Ordering{Field: source.TimeField}}, field: query.Field{Type: query.Time}}
	var counts []int64
	for _, filter := range []query.Filter{{}, ranges.buildRange(oldest.rows[first].key), {}} {
		hits, err := scheduler.Execute(ctx, w.policy, scheduler.Call{}, func(ctx context.Context) (api.HitCount, error) {
			return counter.CountRows(ctx, filter)
		})
		if err != nil || !hits.Exact && filter.Kind == query.KindTrue {
			return 0
		}
		counts = append(counts, hits.Count)
	}
	return min(counts[0], counts[2]) - counts[1] - int64(nullCount)
}

// checkTieOrder compares the order of the rows with equal times with orders_ties_by_id.
func (w *walker) checkTieOrder(walks ...walk) {
	pairCount, isOrdered := 0, true
	for _, read := range walks {
		for index := 1; index < len(read.rows); index++ {
			if previous, row := read.rows[index-1], read.rows[index]; row.hasKey() && row.key == previous.key && row.id != previous.id {
				pairCount++
				isOrdered = isOrdered && areIDsOrdered([]string{previous.id, row.id}, read.order == source.OrderNewest)
			}
		}
	}
	switch isREST := w.settings.Type == "rest"; {
	case w.capabilities.OrdersTiesByID && !isOrdered && isREST:
		w.addFault("orders_ties_by_id: false", "rows with equal times do not follow their ids, so searches would be refused or lose rows")
	case w.capabilities.OrdersTiesByID && !isOrdered:
		w.addAdvice("", "rows with equal times do not follow their ids, so a page that starts among them takes further requests")
	case !w.capabilities.OrdersTiesByID && isOrdered && isREST && pairCount >= minOrderedRows &&
		(w.capabilities.CursorType != source.CursorKeyset || w.capabilities.RangeCursors != nil):
		w.addAdvice("orders_ties_by_id: true, if the API guarantees that order", "all %d pairs of rows with equal times follow their ids", pairCount)
	}
}
