package opensearch

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/fedsearch/fedsearch/internal/record"
)

// A hit shows the doc values of its time, by which the cluster also sorts. Those of a nested date belong to other documents, so
// the cluster parses _source again, and may return times that it has not indexed.

// decodeSortTime is the inverse of parseSortValues for a date of one type. It reports false for a document without a time.
func (d *dateField) decodeSortTime(key int64) (_ time.Time, hasTime bool) {
	if d.hasNanoseconds {
		return time.Unix(0, max(key, 0)).UTC(), key != missingNanosKey
	}
	return time.UnixMilli(min(max(key, minTime.UnixMilli()), maxTime.UnixMilli())).UTC(), key != math.MinInt64
}

// alignTimes makes the time of the sort key the earliest of times. It reports whether it has removed one.
func (d *dateField) alignTimes(times []json.RawMessage, key int64) (_ []json.RawMessage, hasRemovedTime bool) {
	sortTime, hasTime := d.decodeSortTime(key)
	originalCount, hasSortTime := len(times), false
	times = slices.DeleteFunc(times, func(value json.RawMessage) bool {
		text, _ := strconv.Unquote(string(value))
		parsed, isTime := record.ParseTime([]byte(text))
		hasSortTime = hasSortTime || isTime && parsed.Equal(sortTime)
		return !hasTime || !isTime || parsed.Before(sortTime)
	})
	hasRemovedTime = len(times) < originalCount
	if hasTime && !hasSortTime {
		times = append(times, strconv.AppendQuote(nil, sortTime.Format(time.RFC3339Nano)))
	}
	return times, hasRemovedTime
}
