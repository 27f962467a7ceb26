package stream

import (
	"time"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// ReadKey returns the key of row in the field of ordering, a number or a time. That is iterator.FirstKey if the row has
// no value, or one that is unreadable.
func ReadKey(row *record.Record, ordering source.Ordering, fieldType query.FieldType) (_ iterator.Key, isUnreadable bool) {
	if fieldType == query.Number {
		for literal := range record.IterateScalars(row.GetValue(ordering.Field)) {
			key, isNumber := iterator.ParseNumberKey(record.FormatValue(literal), ordering.IsDescending)
			return key, !isNumber
		}
		return iterator.FirstKey, false
	}
	if ordering.Field != source.TimeField {
		member := record.Member{Name: []byte(source.TimeField), Value: row.GetValue(ordering.Field)}
		row = &record.Record{Members: []record.Member{member}}
	}
	rowTime, hasTime, err := row.GetTime()
	if err != nil || !hasTime {
		return iterator.FirstKey, err != nil
	}
	return iterator.NewTimeKey(rowTime, ordering.IsDescending), false
}

// readKey returns iterator.ScannedRow.Key of row.
func (d *Definition) readKey(row *record.Record) (_ iterator.Key, isUnreadable bool) {
	switch {
	case d.KeyType == query.Time || d.KeyType == query.Number:
		return ReadKey(row, d.Ordering, d.KeyType)
	case d.Class == iterator.ClassUnordered:
		return ReadKey(row, source.Ordering{Field: source.TimeField}, query.Time)
	}
	return iterator.FirstKey, false
}

// BuildBound returns the predicate on the field of ordering, which has fieldType, that accepts the rows from key on. If
// isEnd, it accepts those before key instead. It reports false if no literal can express key.
func BuildBound(
	ordering source.Ordering, fieldType query.FieldType, key iterator.Key, isEnd bool,
) (_ *query.Predicate, hasLiteral bool) {
	operators := [2]query.Operator{query.OpGreaterOrEqual, query.OpLess}
	if ordering.IsDescending {
		operators = [2]query.Operator{query.OpLessOrEqual, query.OpGreater}
	}
	predicate := &query.Predicate{
		Field: ordering.Field, Type: fieldType, Operator: operators[0], IsLenient: true, IsRangeBound: true,
	}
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

// BuildFilter returns the pushed filter with the restriction of read.
func (d *Definition) BuildFilter(read *iterator.Read) query.Filter {
	if read.SelectsNullKeys {
		return d.buildNullKeyFilter()
	}
	if !read.StartKey.HasValue() && !read.EndKey.HasValue() {
		return d.Pushed
	}
	operands := append(make([]query.Filter, 0, 3), d.Pushed)
	addBound := func(key iterator.Key, isEnd bool) {
		if predicate, hasLiteral := BuildBound(d.Ordering, d.KeyType, key, isEnd); hasLiteral {
			operands = append(operands, query.Filter{Kind: query.KindPredicate, Predicate: predicate})
		}
	}
	addBound(read.StartKey, false)
	if d.PushesRangeEnd {
		addBound(read.EndKey, true)
	}
	return query.And(operands...)
}

// buildNullKeyFilter selects the rows that lie on neither side of an ordinary time where the source applies both sides,
// since many sources cannot parse the year 0.
func (d *Definition) buildNullKeyFilter() query.Filter {
	operands := []query.Filter{d.Pushed}
	exclude := func(predicate *query.Predicate) {
		operands = append(operands, query.Filter{Kind: query.KindNot, Children: []query.Filter{query.NewFilter(*predicate)}})
	}
	if d.KeyType == query.Time && d.PushesRangeEnd {
		key := iterator.NewTimeKey(time.Date(2020, time.June, 15, 0, 0, 0, 0, time.UTC), d.Ordering.IsDescending)
		for _, isEnd := range []bool{false, true} {
			side, _ := BuildBound(d.Ordering, query.Time, key, isEnd)
			exclude(side)
		}
		return query.And(operands...)
	}
	hasValue := &query.Predicate{
		Field: d.Ordering.Field, Type: d.KeyType, Operator: query.OpGreaterOrEqual, Value: "-1e300", IsLenient: true,
	}
	if d.KeyType == query.Time {
		hasValue.Time = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC)
		hasValue.Value = hasValue.Time.Format(time.RFC3339)
	}
	exclude(hasValue)
	return query.And(operands...)
}
