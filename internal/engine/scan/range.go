package scan

import (
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// rangeSlackRows is the number of rows before its bound that an inexact range may return and still be opened for each
// request.
const rangeSlackRows = 4

// earliestTime is the least time that a row can have.
var earliestTime = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)

// BuildBound returns the predicate on the field of ordering, which has fieldType, that accepts the rows from key on. If
// isEnd, it accepts those before key instead. It reports false if no literal can express key.
func BuildBound(ordering source.Ordering, fieldType query.FieldType, key position.Key, isEnd bool) (_ *query.Predicate, hasLiteral bool) {
	operators := [2]query.Operator{query.OpGreaterOrEqual, query.OpLess}
	if ordering.IsDescending {
		operators = [2]query.Operator{query.OpLessOrEqual, query.OpGreater}
	}
	predicate := &query.Predicate{Field: ordering.Field, Type: fieldType, Operator: operators[0], IsLenient: true, IsRangeBound: true}
	if isEnd {
		predicate.Operator = operators[1]
	}
	if fieldType == query.Number {
		predicate.Value, hasLiteral = key.FormatNumber(ordering.IsDescending)
	} else if predicate.Time, hasLiteral = key.GetTime(ordering.IsDescending); hasLiteral {
		predicate.Value = predicate.Time.Format(time.RFC3339Nano)
	}
	return predicate, hasLiteral
}

// buildFilter returns the pushed filter with the range of sent.
func (s *Stream) buildFilter(sent *request) query.Filter {
	if sent.origin == position.FirstKey {
		return s.Pushed
	}
	operands := append(make([]query.Filter, 0, 4), s.Pushed)
	addBound := func(key position.Key, isEnd bool) {
		if predicate, hasLiteral := BuildBound(s.Ordering, s.keyType, key, isEnd); hasLiteral {
			operands = append(operands, query.Filter{Kind: query.KindPredicate, Predicate: predicate})
		}
	}
	if addBound(sent.origin, false); s.PushesRangeEnd {
		addBound(sent.bound, true)
	}
	if sent.origin == position.LastKey {
		hasValue := &query.Predicate{Field: s.Ordering.Field, Type: s.keyType, Operator: query.OpGreaterOrEqual, Value: "-1e300", IsLenient: true}
		if s.keyType == query.Time {
			hasValue.Time, hasValue.Value = earliestTime, earliestTime.Format(time.RFC3339)
		}
		operands = append(operands, query.Filter{Kind: query.KindNot, Children: []query.Filter{{Kind: query.KindPredicate, Predicate: hasValue}}})
	}
	return query.And(operands...)
}

// requiresField reports whether filter rejects every row without a value in field.
func requiresField(filter query.Filter, field string) bool {
	return filter.Kind == query.KindPredicate && filter.Predicate.Field == field ||
		filter.Kind == query.KindAnd && slices.ContainsFunc(filter.Children, func(child query.Filter) bool { return requiresField(child, field) })
}

// canSeek reports whether a range can start at key.
func (s *Stream) canSeek(key position.Key) bool {
	if key == position.LastKey {
		return s.rules.CanSeekTail
	}
	hasLiteral := key.HasValue()
	if s.keyType == query.Time {
		_, hasLiteral = key.GetTime(s.Ordering.IsDescending)
	} else if hasLiteral {
		_, hasLiteral = key.FormatNumber(s.Ordering.IsDescending)
	}
	return hasLiteral && s.RangePushdown != query.PushdownNone
}

// dropUnusableOrigin makes current read from the first row if no range can start at its origin.
func (s *Stream) dropUnusableOrigin(current *position.Position) {
	if origin := current.Hint.Origin; origin != position.FirstKey && !s.canSeek(origin) {
		abandonRanges(current)
	}
}

// abandonRanges makes current read from the first row, and follow the cursors from there.
func abandonRanges(current *position.Position) {
	current.Hint, current.Search, current.Guard.Stall = position.Hint{Skip: current.RowCount}, position.Search{}, position.Stall{}
	current.Range.IsLoose = true
}

// checkRangeBound notices a source that applies a range coarsely, or not at all. Such a stream follows its cursors.
func (s *Stream) checkRangeBound(current *position.Position, reply *Reply) {
	if origin, index := current.Hint.Origin, min(rangeSlackRows, len(reply.Keys)-1); origin.HasValue() && index >= 0 && reply.Keys[index].Compare(origin) < 0 {
		current.Range.IsLoose = current.Range.IsLoose || index == rangeSlackRows || reply.next.Valid && len(reply.Keys) == reply.request.limit
	}
}

// applyTailProbe returns start with the result of the probe that was sent beside fetch, if any.
func (s *Stream) applyTailProbe(start position.Position, fetch *pendingFetch) (_ position.Position, err error) {
	if fetch.getTail != nil {
		start.Range.Tail, err = fetch.getTail()
	}
	return start, err
}

// passRangeEnd returns the position that follows the last row of the range of sent.
func (s *Stream) passRangeEnd(end position.Position, sent *request) position.Position {
	nextKey, tail := sent.bound, end.Range.Tail
	if nextKey != position.FirstKey && nextKey.Compare(end.Key) <= 0 { // A position never moves back.
		return end
	}
	if nextKey == position.FirstKey {
		if !sent.origin.HasValue() || tail == position.TailAbsent || tail == position.TailUnknown && !s.rules.CanSeekTail {
			return position.Position{RowCount: end.RowCount, AtEnd: true}
		}
		nextKey = position.LastKey
	}
	next := position.Position{RowCount: end.RowCount, Key: nextKey, Range: end.Range, Guard: position.Guard{BrokenTrends: end.Guard.BrokenTrends}}
	return next.Rewind(s.Layout)
}
