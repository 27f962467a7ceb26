package postgres

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A time key is a timestamp in binary format: microseconds since 2000, with the extreme values for the two
// infinities. Here -infinity is one higher, to make room for null.
const (
	nullTimeKey             = math.MinInt64
	negativeInfinityTimeKey = math.MinInt64 + 1
	positiveInfinityTimeKey = math.MaxInt64
	epochUnixSeconds        = 946_684_800
	// timestampEndDay is the first day after the range of a timestamp. From it on, each date adds 1 to timestampEndKey.
	timestampEndDay    = 106_751_983
	microsecondsPerDay = 86_400_000_000
	timestampEndKey    = timestampEndDay * microsecondsPerDay
)

// parseTimeKey reads a timestamp or a date in binary format, or null.
func parseTimeKey(value []byte) int64 {
	if len(value) == 8 {
		return max(int64(binary.BigEndian.Uint64(value)), negativeInfinityTimeKey)
	}
	if len(value) != 4 {
		return nullTimeKey
	}
	switch day := int64(int32(binary.BigEndian.Uint32(value))); {
	case day == math.MinInt32:
		return negativeInfinityTimeKey
	case day == math.MaxInt32:
		return positiveInfinityTimeKey
	case day >= timestampEndDay:
		return timestampEndKey + day - timestampEndDay
	default:
		return day * microsecondsPerDay
	}
}

// bindTimeKey returns an expression of type timestamptz, or date beyond the range of that type.
func (s *statement) bindTimeKey(key int64) string {
	if key >= timestampEndKey && key != positiveInfinityTimeKey {
		day := int(key - timestampEndKey + timestampEndDay)
		return s.bind(time.Unix(epochUnixSeconds, 0).UTC().AddDate(0, 0, day).Format(time.DateOnly)) + "::date"
	}
	return s.bind(formatTimeKey(key)) + "::timestamptz"
}

// formatTimeKey returns a literal of type timestamptz.
func formatTimeKey(key int64) string {
	const layout = "-01-02 15:04:05.999999Z"
	value := time.Unix(epochUnixSeconds+key/1e6, key%1e6*1e3).UTC()
	switch {
	case key == negativeInfinityTimeKey:
		return "-infinity"
	case key == positiveInfinityTimeKey:
		return "infinity"
	case value.Year() < 1:
		return fmt.Sprintf("%04d%s BC", 1-value.Year(), value.Format(layout))
	default:
		return fmt.Sprintf("%04d%s", value.Year(), value.Format(layout))
	}
}

// pageQuery holds the parts of the statement of one page.
type pageQuery struct {
	*table
	statement statement
	// ranges are the conditions for what remains of the stream. One scan of an index on (id) or on (time, id) serves
	// each in order. An OR of the ranges, or NULLS FIRST, would make the server read from the start.
	ranges []string
	// rangeOrder sorts the rows of a range, and streamOrder those of all. Ids are compared in their own collation,
	// which is that of their index.
	rangeOrder, streamOrder string
	// timeValue is the time by which the rows sort, or NULL in source.OrderSource.
	timeValue string
	limit     int
	condition splitCondition
}

func (t *table) newPageQuery(request source.PageRequest) *pageQuery {
	q := &pageQuery{table: t, limit: keyset.CountRequestedRows(request), timeValue: "NULL"}
	sortKeys := []string{"t." + t.id.quoteName()}
	if request.Order != source.OrderSource {
		q.timeValue = t.findField(keyset.TimeField).formatSortValue()
		sortKeys = slices.Insert(sortKeys, 0, q.timeValue)
	}
	direction, nullsDirection := " ASC", " ASC NULLS FIRST"
	if request.Order == source.OrderNewest {
		direction = " DESC"
		nullsDirection = " DESC NULLS LAST"
	}
	q.rangeOrder = formatOrder(sortKeys, direction)
	q.streamOrder = formatOrder(sortKeys, nullsDirection)
	return q
}

// buildPageStatement selects the rows after a key.
func (t *table) buildPageStatement(indexes *indexSet, request source.PageRequest, after *keyset.Key) statement {
	request.Filter = indexes.selectFilter(t, request)
	q := t.newPageQuery(request)
	s, id := &q.statement, "t."+t.id.quoteName()
	switch {
	case request.Order != source.OrderSource:
		q.ranges = t.listTimeRanges(s, q.timeValue, id, request.Order, after)
	case after != nil:
		q.ranges = []string{t.id.formatComparison(id, ">", t.bindID(s, after.ID))}
	default:
		q.ranges = []string{id + " IS NOT NULL"}
	}
	q.condition = t.splitFilter(s, request.Filter, indexes, indexes.hasOrder(request.Order), request.NeedsFormat1Rows())

	rows, order := q.formatRows(indexes.planLookups(t, request.Filter)), q.streamOrder
	if after == nil && t.id.IsNullable {
		// No range holds a row without an id. Such a row must fail the first page instead of being skipped.
		rows = fmt.Sprintf("(%s) UNION ALL (SELECT %s, TRUE, FALSE FROM %s AS t WHERE %s IS NULL AND %s AND %s LIMIT 1)",
			rows, t.formatColumnList(), t.id.Table, id, q.condition.indexed, q.condition.scanned)
		order = id + " IS NULL DESC, " + order
	}
	return q.buildStatement(request, rows, order)
}

// buildStatement selects the first rows of the subquery rows in order, in the columns that rowReader reads.
func (q *pageQuery) buildStatement(request source.PageRequest, rows, order string) statement {
	timeType := "timestamptz"
	if request.Order != source.OrderSource && q.findField(keyset.TimeField).column.hasType("date") {
		timeType = "date"
	}
	outputs := []string{
		q.formatIDOutput() + " AS id", q.timeValue + "::" + timeType + " AS time_key", isMatchColumn, isLastColumn,
		q.formatIDOrder(order) + " AS id_order",
	}
	fields := q.selectFields(request)
	for index, field := range fields {
		outputs = append(outputs,
			fmt.Sprintf("CASE WHEN %s THEN (%s)::text END AS value%d", isMatchColumn, q.locale.maskUndefinedBytes(field.formatJSON()), index),
			fmt.Sprintf("%s AS unreadable%d", q.locale.maskUndefinedBytes(field.formatUnreadableValue()), index))
	}
	// A subquery with a limit is not merged into the outer one, which therefore keeps its order and computes no value twice.
	q.statement.text = fmt.Sprintf("SELECT %s FROM (SELECT %s FROM (%s) AS t ORDER BY %s LIMIT %d) AS t",
		q.formatBoundedOutputs(len(fields)), strings.Join(outputs, ", "), rows, order, q.limit)
	return q.statement
}

// formatBoundedOutputs selects the columns of buildStatement. In a row that exceeds maxRowBytes, it selects an empty text for each value
// that exceeds its share, since the driver would refuse the whole reply.
func (t *table) formatBoundedOutputs(fieldCount int) string {
	lengths := make([]string, fieldCount)
	for index := range lengths {
		lengths[index] = fmt.Sprintf("coalesce(octet_length(value%d), 0)::int8", index)
	}
	outputs := []string{"id", "time_key", isMatchColumn, isLastColumn, "id_order"}
	for index, length := range lengths {
		outputs = append(outputs, fmt.Sprintf("CASE WHEN CASE WHEN %s > %d THEN %s > %d END THEN '' ELSE value%d END, unreadable%[5]d",
			length, t.maxRowBytes/fieldCount, strings.Join(lengths, " + "), t.maxRowBytes, index))
	}
	return strings.Join(outputs, ", ")
}

func (t *table) selectFields(request source.PageRequest) []field {
	if len(t.listUnparsedFields(request.Filter)) > 0 { // rowReader applies the filter again.
		request.Residual = query.And(request.Residual, request.Filter)
	}
	return store.SelectFields(request, t.fields, func(f field) string { return f.name })
}

// formatSortValue returns the time by which a row sorts: its only one, or the earliest of several.
func (f field) formatSortValue() string {
	if elements := f.formatElements(); elements != "" {
		return fmt.Sprintf("(SELECT min(%s) FROM %s)", f.formatCast("element"), elements)
	}
	return f.formatCast("t." + f.column.quoteName())
}

// listTimeRanges returns conditions for what remains of the rows without a time and of those with one.
func (t *table) listTimeRanges(s *statement, timeValue, id string, order source.Order, after *keyset.Key) []string {
	withoutTime, withTime := timeValue+" IS NULL", timeValue+" IS NOT NULL"
	isOldest, operator := order == source.OrderOldest, "<"
	if isOldest {
		operator = ">"
	}
	switch {
	case after == nil:
		return []string{withoutTime, withTime}
	case after.Time == nullTimeKey:
		withoutTime += " AND " + t.id.formatComparison(id, operator, t.bindID(s, after.ID))
		if !isOldest {
			return []string{withoutTime}
		}
	case t.id.HiddenOperators != nil:
		// A comparison of rows takes one operator name for both members.
		lastTime := s.bindTimeKey(after.Time)
		ranges := []string{
			fmt.Sprintf("%s = %s AND %s", timeValue, lastTime, t.id.formatComparison(id, operator, t.bindID(s, after.ID))),
			fmt.Sprintf("%s %s %s", timeValue, operator, lastTime),
		}
		if isOldest {
			return ranges
		}
		return append(ranges, withoutTime)
	default:
		withTime = fmt.Sprintf("(%s, %s) %s (%s, %s)", timeValue, id, operator, s.bindTimeKey(after.Time), t.bindID(s, after.ID))
		if isOldest {
			return []string{withTime}
		}
	}
	return []string{withoutTime, withTime}
}

func formatOrder(sortKeys []string, direction string) string {
	return strings.Join(sortKeys, direction+", ") + direction
}

// formatColumnList names each column that a row needs once. The user may lack the privilege to read the others.
func (t *table) formatColumnList() string {
	names := []string{t.id.quoteName()}
	for _, field := range t.fields {
		names = append(names, field.column.quoteName())
	}
	slices.Sort(names)
	return strings.Join(slices.Compact(names), ", ")
}
