package scan

import (
	"slices"
	"sort"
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
		return predicate, hasLiteral
	}
	predicate.Time, hasLiteral = key.GetTime(ordering.IsDescending)
	if hasLiteral {
		predicate.Value = predicate.Time.Format(time.RFC3339Nano)
	}
	return predicate, hasLiteral
}

// BuildFilter returns the pushed filter with the range from origin up to bound.
func (d *Definition) BuildFilter(origin, bound position.Key) query.Filter {
	if origin == position.FirstKey {
		return d.Pushed
	}
	keyType := d.getKeyType()
	operands := append(make([]query.Filter, 0, 4), d.Pushed)
	addBound := func(key position.Key, isEnd bool) {
		if predicate, hasLiteral := BuildBound(d.Ordering, keyType, key, isEnd); hasLiteral {
			operands = append(operands, query.Filter{Kind: query.KindPredicate, Predicate: predicate})
		}
	}
	addBound(origin, false)
	if d.PushesRangeEnd {
		addBound(bound, true)
	}
	if origin == position.LastKey {
		hasValue := &query.Predicate{Field: d.Ordering.Field, Type: keyType, Operator: query.OpGreaterOrEqual, Value: "-1e300", IsLenient: true}
		if keyType == query.Time {
			hasValue.Time, hasValue.Value = earliestTime, earliestTime.Format(time.RFC3339)
		}
		operands = append(operands, query.Filter{Kind: query.KindNot, Children: []query.Filter{{Kind: query.KindPredicate, Predicate: hasValue}}})
	}
	return query.And(operands...)
}

// buildTailProbeFilter returns the pushed filter for the rows that lie on neither side of an ordinary time. Many sources cannot
// parse earliestTime, so only those that have such rows are sent it.
func (d *Definition) buildTailProbeFilter() query.Filter {
	key := position.NewTimeKey(time.Date(2020, time.June, 15, 0, 0, 0, 0, time.UTC), d.Ordering.IsDescending)
	operands := []query.Filter{d.Pushed}
	for _, isEnd := range []bool{false, true} {
		side, _ := BuildBound(d.Ordering, query.Time, key, isEnd)
		operands = append(operands, query.Filter{Kind: query.KindNot, Children: []query.Filter{query.NewFilter(*side)}})
	}
	return query.And(operands...)
}

// hasConjunct reports whether isSought accepts a predicate that every row of filter must pass.
func hasConjunct(filter query.Filter, isSought func(*query.Predicate) bool) bool {
	return filter.Kind == query.KindPredicate && isSought(filter.Predicate) ||
		filter.Kind == query.KindAnd && slices.ContainsFunc(filter.Children, func(child query.Filter) bool { return hasConjunct(child, isSought) })
}

func (d *Definition) isKeyPredicate(predicate *query.Predicate) bool {
	return predicate.Field == d.Ordering.Field
}

// requiresKey reports whether the source rejects every row without a key by predicate. A term of the query does not: a row whose
// value is withheld or cannot be parsed is a possible match.
func (d *Definition) requiresKey(predicate *query.Predicate) bool {
	return d.isKeyPredicate(predicate) && predicate.IsRangeBound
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

// isRangeOf reports whether the range of the hint of current holds its key.
func (s *Stream) isRangeOf(current *position.Position) bool {
	hint := &current.Hint
	if s.Class != position.Seekable {
		return hint.Origin == position.FirstKey && hint.Bound == position.FirstKey
	}
	return hint.Origin.Compare(current.Key) <= 0 && (hint.Bound == position.FirstKey || hint.Bound.Compare(current.Key) > 0 && s.canSeek(hint.Bound))
}

// resolveRange makes the reader start at the first row if no range can start at the origin of its hint. A range that is yet to be
// opened ends where the reader does.
func (r *reader) resolveRange() {
	hint := &r.position.Hint
	if hint.Origin.HasValue() && r.stream.keyType == query.Time && r.position.TieCount == 0 {
		hint.Origin = position.ClampTimeKey(hint.Origin, r.stream.Ordering.IsDescending)
	}
	if hint.Origin != position.FirstKey && !r.stream.canSeek(hint.Origin) {
		abandonRanges(&r.position)
		r.hasStoredReplay = false // Only a turn stores a replay in such a range, and its replacement is an estimate that may miss.
		if r.stream.hasSharedLead.Load() {
			hint.Skip = r.position.TieCount
		}
	}
	if !hint.Cursor.Valid && !hint.Next.Valid {
		hint.Bound = r.bound
	}
}

// abandonRanges makes current read the stream without a range, and follow its cursors.
func abandonRanges(current *position.Position) {
	current.Hint = position.Hint{Skip: current.RowCount}
	current.Replay = position.Replay{}
	current.Estimates.IsRangeLoose = true
}

// applyRange ends reply, whose rows have keys, at the bound of the reader. It also notices a source that applies the origin
// coarsely, or not at all. Such a stream follows its cursors.
func (r *reader) applyRange(reply *Reply) {
	origin, bound := reply.request.origin, r.bound
	if origin.HasValue() && r.isRangeLoose(reply) {
		r.position.Estimates.IsRangeLoose = true
	}
	if bound == position.FirstKey && origin.HasValue() {
		bound = position.LastKey
	}
	if bound == position.FirstKey {
		return
	}
	if end := sort.Search(len(reply.Keys), func(index int) bool { return reply.Keys[index].Compare(bound) >= 0 }); end < len(reply.Keys) {
		reply.endsWithUnreadableKey = reply.endsWithUnreadableKey && reply.Keys[end] == position.LastKey
		if r.bound == position.FirstKey && end+r.window.CountRows() > 0 && !r.stream.IsBackward { // Backward, those rows may end both orders.
			r.position.Tail = position.TailPresent
		}
		reply.truncateRows(end)
	}
}

// isRangeLoose reports whether the rows before the origin of reply exceed the slack, or cost a request of their own.
func (r *reader) isRangeLoose(reply *Reply) bool {
	count := sort.Search(len(reply.Keys), func(index int) bool { return reply.Keys[index].Compare(reply.request.origin) >= 0 })
	slackRows := rangeSlackRows
	if r.stream.Capabilities.FixedPageSize { // Its cursors would cost a second read of each page, and prove nothing.
		slackRows = max(slackRows, reply.request.limit/4)
	}
	if count == 0 || !reply.Keys[count-1].HasValue() {
		return count > slackRows
	}
	return count > slackRows || reply.next.Valid && count == reply.request.limit || r.window.CountRows() > 0
}

// canEndRange reports whether the reader can keep its bound after reply. A loose range reads the rows of the earlier ones again.
// Rows with unreadable values that end a range may belong to any later one.
func (r *reader) canEndRange(reply *Reply) bool {
	return !r.position.Estimates.IsRangeLoose && !reply.endsWithUnreadableKey
}

// SkipTo returns the position from which the stream is read if no row that start has yet to consume has a key below key.
func (d *Definition) SkipTo(start position.Position, key position.Key) position.Position {
	if _, hasTime := key.GetTime(d.Ordering.IsDescending); !hasTime || d.Class != position.Seekable || start.AtEnd ||
		start.Estimates.IsRangeLoose || start.IsStalled() || key.Compare(start.Key) <= 0 {
		return start
	}
	return start.SkipTo(key)
}
