package postgres

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/keyset"
)

// maxExactCount bounds the rows that a count reads.
const maxExactCount = 100_000

// A time key is a timestamp in binary format: microseconds since 2000, with the extreme values for the two
// infinities. Here -infinity is one higher, to make room for null.
const (
	nullTimeKey             = math.MinInt64
	negativeInfinityTimeKey = math.MinInt64 + 1
	positiveInfinityTimeKey = math.MaxInt64
	epochUnixSeconds        = 946_684_800
)

func encodeTimeKey(microseconds int64) int64 { return max(microseconds, negativeInfinityTimeKey) }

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

// buildPageStatement selects the id, the time key and the members of the rows after a key.
//
// Each range of the stream is a subquery that one scan of an index on (id) or on (time, id) serves in order. An OR
// of the ranges, or NULLS FIRST, would make the server read from the start. Ids are compared in their own
// collation, which is that of their index.
func (t *table) buildPageStatement(request source.PageRequest, after *keyset.Key) statement {
	var s statement
	id := "t." + t.id.quoteName()
	sortKeys, timeKey := []string{id}, "NULL"
	var ranges []string
	switch {
	case request.Order != source.OrderSource:
		timeValue := t.findField(keyset.TimeField).formatSortValue()
		sortKeys, timeKey = []string{timeValue, id}, timeValue+"::timestamptz"
		ranges = s.listTimeRanges(timeValue, id, request.Order, after)
	case after != nil:
		ranges = []string{id + " > " + s.bind(after.ID)}
	default:
		ranges = []string{id + " IS NOT NULL"}
	}
	direction, nullsDirection := " ASC", " ASC NULLS FIRST"
	if request.Order == source.OrderNewest {
		direction, nullsDirection = " DESC", " DESC NULLS LAST"
	}
	condition, limit := t.formatFilter(&s, request.Filter), keyset.CountRequestedRows(request)
	selectRows := fmt.Sprintf("SELECT %s FROM %s AS t WHERE %s", t.formatColumnList(), t.id.Table, condition)
	var subqueries []string
	for _, keyRange := range ranges {
		subqueries = append(subqueries, fmt.Sprintf("(%s AND %s ORDER BY %s LIMIT %d)",
			selectRows, keyRange, formatOrder(sortKeys, direction), limit))
	}
	order := formatOrder(sortKeys, nullsDirection)
	if after == nil && t.id.IsNullable {
		// No range holds a row without an id. Such a row must fail the first page instead of being skipped.
		subqueries = append(subqueries, fmt.Sprintf("(%s AND %s IS NULL LIMIT 1)", selectRows, id))
		order = id + " IS NULL DESC, " + order
	}
	outputs := []string{id + "::text", timeKey}
	for _, field := range t.fields {
		outputs = append(outputs, field.formatJSON())
	}
	s.text = fmt.Sprintf("SELECT %s FROM (%s) AS t ORDER BY %s LIMIT %d",
		strings.Join(outputs, ", "), strings.Join(subqueries, " UNION ALL "), order, limit)
	return s
}

// formatSortValue returns the time by which a row sorts: its only one, or the earliest of several.
func (f field) formatSortValue() string {
	if elements := f.formatElements(); elements != "" {
		return fmt.Sprintf("(SELECT min(%s) FROM %s)", f.formatCast("element"), elements)
	}
	return f.formatCast("t." + f.column.quoteName())
}

// listTimeRanges returns conditions for what remains of the rows without a time and of those with one.
func (s *statement) listTimeRanges(timeValue, id string, order source.Order, after *keyset.Key) []string {
	withoutTime, withTime := timeValue+" IS NULL", timeValue+" IS NOT NULL"
	isOldest, operator := order == source.OrderOldest, "<"
	if isOldest {
		operator = ">"
	}
	switch {
	case after == nil:
		return []string{withoutTime, withTime}
	case after.Time == nullTimeKey:
		withoutTime += fmt.Sprintf(" AND %s %s %s", id, operator, s.bind(after.ID))
		if !isOldest {
			return []string{withoutTime}
		}
	default:
		withTime = fmt.Sprintf("(%s, %s) %s (%s::timestamptz, %s)",
			timeValue, id, operator, s.bind(formatTimeKey(after.Time)), s.bind(after.ID))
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

// buildCountStatements selects the bounded count and the plan with its estimate, each as JSON.
func (t *table) buildCountStatements(filter query.Filter) []statement {
	var s statement
	selectRows := fmt.Sprintf("SELECT FROM %s AS t WHERE %s", t.id.Table, t.formatFilter(&s, filter))
	return []statement{
		{fmt.Sprintf("SELECT to_json(count(*)) FROM (%s LIMIT %d) AS t", selectRows, maxExactCount+1), s.parameters},
		{"EXPLAIN (FORMAT JSON) " + selectRows, s.parameters},
	}
}
