package simsource

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/sim/dataset"
)

// inexactTimeRows is the number of rows that an inexact time predicate adds at each end of its range.
const inexactTimeRows = 2

// minListLength is the number of alternatives on one field from which they share a scan of the rows.
const minListLength = 8

// generatedTable serves a dataset. A time predicate is a range of indexes, and every other predicate repeats with
// the dataset's period. So between the bounds of its time predicates a filter is one bitmap of dataset.Period bits.
type generatedTable struct {
	rows       *dataset.Dataset
	predicates predicateIndex
	timedRows  bitmap
	noRows     bitmap
	// lists holds the rows of each list of alternatives on one field, by its JSON.
	lists cache[string, bitmap]
}

func newGeneratedTable(options dataset.Options, schema query.Schema) (*generatedTable, error) {
	rows, err := dataset.New(options)
	if err != nil {
		return nil, err
	}
	t := &generatedTable{rows: rows, noRows: newBitmap(dataset.Period)}
	t.predicates = predicateIndex{schema: schema, findMatches: t.findMatches}
	t.timedRows = t.buildBitmap(func(index int) bool { return rows.GetAttributes(index).HasTime })
	rows.AppendRow(nil, 0) // Builds the shared text now, so that the first request does not wait for it.
	return t, nil
}

func (t *generatedTable) buildBitmap(accept func(index int) bool) bitmap {
	return buildBitmap(dataset.Period, t.rows.GetRowCount(), accept)
}

func (t *generatedTable) listRuns(filter query.Filter, isByTime, requiresTime bool) []run {
	listRows := map[*query.Predicate]bitmap{}
	filter = t.replaceLists(filter, listRows)
	timeRanges := map[*query.Predicate]indexRange{}
	bounds := []int{0, t.rows.GetRowCount()}
	walkPredicates(filter, false, func(predicate *query.Predicate, _ bool) {
		if predicate.Type == query.Time {
			accepted, _ := t.findTimeRange(predicate, isByTime)
			timeRanges[predicate] = accepted
			bounds = append(bounds, accepted.start, accepted.end)
		}
	})
	slices.Sort(bounds)
	bounds = slices.Compact(bounds)

	var untimedRuns, runs []run
	for index, end := range bounds[1:] {
		start := bounds[index]
		rows := evaluateFilter(filter, dataset.Period, func(predicate *query.Predicate) bitmap {
			switch timeRange, isTime := timeRanges[predicate]; {
			case listRows[predicate] != nil:
				return listRows[predicate]
			case !isTime:
				return t.predicates.getRows(predicate)
			case start >= timeRange.start && start < timeRange.end:
				return t.timedRows
			}
			return t.noRows
		})
		if isByTime && !requiresTime {
			untimedRuns = append(untimedRuns, newRun(rows.intersect(t.timedRows, true), start, end))
		}
		if isByTime || requiresTime {
			rows = rows.intersect(t.timedRows, false)
		}
		runs = append(runs, newRun(rows, start, end))
	}
	// Deleting the empty runs releases their bitmaps, which the cache of runs would otherwise hold.
	return slices.DeleteFunc(append(untimedRuns, runs...), func(current run) bool { return current.rowCount == 0 })
}

// replaceLists returns filter with one placeholder predicate for each long list of alternatives on one field, and adds the
// placeholder's rows to listRows. A scan for each of 100 alternatives would outlast the engine's source_timeout.
func (t *generatedTable) replaceLists(filter query.Filter, listRows map[*query.Predicate]bitmap) query.Filter {
	var children []query.Filter
	alternativesByField := map[string][]query.Filter{}
	for _, child := range filter.Children {
		if filter.Kind == query.KindOr && child.Kind == query.KindPredicate && child.Predicate.Type != query.Time {
			alternativesByField[child.Predicate.Field] = append(alternativesByField[child.Predicate.Field], child)
		} else {
			children = append(children, t.replaceLists(child, listRows))
		}
	}
	for _, alternatives := range alternativesByField {
		if len(alternatives) < minListLength {
			children = append(children, alternatives...)
			continue
		}
		placeholder := query.NewFilter(*alternatives[0].Predicate)
		listRows[placeholder.Predicate] = t.getListRows(alternatives)
		children = append(children, placeholder)
	}
	filter.Children = children
	return filter
}

// getListRows returns the rows that the source returns for any of alternatives, which are predicates on one field.
func (t *generatedTable) getListRows(alternatives []query.Filter) bitmap {
	list, first := query.Filter{Kind: query.KindOr, Children: alternatives}, alternatives[0].Predicate
	return t.lists.getValue(string(list.AppendJSON(nil)), func() bitmap {
		rows := t.buildBitmap(t.compileRowMatcher(list, first.Field))
		if t.predicates.isInexact(first) {
			return rows.addFalsePositives()
		}
		return rows
	})
}

// compileRowMatcher returns a function that renders the field fieldName of the row at index, and applies filter to it.
func (t *generatedTable) compileRowMatcher(filter query.Filter, fieldName string) func(index int) bool {
	var (
		member  = t.rows.GetLayout().SelectMembers(fieldName)
		matcher = match.Compile(filter)
		buffer  []byte
		row     record.Record
	)
	return func(index int) bool {
		buffer = t.rows.AppendProjection(buffer[:0], index, 0, member)
		_, err := row.Parse(buffer)
		return err == nil && matcher.Match(&row)
	}
}

func (t *generatedTable) findTimeRange(predicate *query.Predicate, _ bool) (indexRange, bool) {
	rowCount := t.rows.GetRowCount()
	accepted := searchTimeRange(predicate, indexRange{0, rowCount}, t.rows.GetTime)
	if t.predicates.isInexact(predicate) {
		return indexRange{max(accepted.start-inexactTimeRows, 0), min(accepted.end+inexactTimeRows, rowCount)}, true
	}
	return accepted, true
}

// findMatches reads attributes where it can, and otherwise renders the predicate's field in one period of rows.
func (t *generatedTable) findMatches(predicate *query.Predicate) bitmap {
	member := t.rows.GetLayout().SelectMembers(predicate.Field)
	if term, ok := dataset.FindTerm(predicate.Value); ok && predicate.Operator == query.OpMatch {
		return t.buildBitmap(func(index int) bool {
			return member == dataset.MemberText && t.rows.GetAttributes(index).Terms&term != 0
		})
	}
	accept := t.compileRowMatcher(query.NewFilter(*predicate), predicate.Field)
	switch member {
	case dataset.MemberCustodian:
		accept = memoizeByValue(accept, func(index int) uint8 { return uint8(t.rows.GetAttributes(index).Custodian) })
	case dataset.MemberCategory:
		accept = memoizeByValue(accept, func(index int) uint8 { return t.rows.GetAttributes(index).Category })
	}
	return t.buildBitmap(accept)
}

// memoizeByValue returns a function equal to accept that calls it for only one row of each value.
func memoizeByValue(accept func(index int) bool, getValue func(index int) uint8) func(index int) bool {
	var isKnown, isAccepted [256]bool
	return func(index int) bool {
		value := getValue(index)
		if !isKnown[value] {
			isKnown[value], isAccepted[value] = true, accept(index)
		}
		return isAccepted[value]
	}
}

func (t *generatedTable) newRowEncoder(fields []string) rowEncoder {
	members := dataset.AllMembers
	if fields != nil {
		members = t.rows.GetLayout().SelectMembers(fields...)
	}
	return func(buffer []byte, key rowKey) []byte {
		id := t.rows.GetIDNumber(key.index - key.idShift)
		if key.isCopy {
			id--
		}
		return t.rows.AppendProjection(buffer, key.index, id, members)
	}
}

func (t *generatedTable) findRow(id string) (rowKey, bool) {
	index, isCopy, ok := t.rows.ParseID(id)
	return rowKey{index: index, isCopy: isCopy}, ok
}
