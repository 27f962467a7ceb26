package opensearch

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	nanosecondsPerMillisecond = 1_000_000
	// maxNanosMilliseconds is near the end of the type date_nanos, in the year 2262.
	maxNanosMilliseconds = 9_220_000_000_000

	// boundLayout has every digit, because the cluster fills the missing ones of an upper bound with nines.
	boundLayout = "2006-01-02T15:04:05.000000000Z"
	// subMillisecondScript gives the nanoseconds that a sort by milliseconds drops from the earliest value.
	subMillisecondScript = "doc.containsKey(params.path) && doc[params.path].size() > 0 ? doc[params.path].value.nano % 1000000 : 0"
)

// With date_nanos alone, a missing time sorts as the epoch, and a second sort puts it first. These are the keys of the two. The key 0 stands
// for both in the order of their ids, in which a stored cursor may rest.
const (
	missingNanosKey = -2
	epochNanosKey   = -1
	// missingTieBreaker is the second sort value of a missing time.
	missingTieBreaker = 1
)

// The times that RFC 3339 can express, and those that the type date_nanos accepts.
var (
	minTime, maxTime           = time.Date(0, time.January, 1, 0, 0, 0, 0, time.UTC), time.Date(9999, time.December, 31, 23, 59, 59, 999e6, time.UTC)
	minNanosTime, maxNanosTime = time.Unix(0, 0).UTC(), time.UnixMilli(maxNanosMilliseconds).UTC()
)

// dateField is a path that is a date in every index that maps it. The methods that return a flag accept nil.
type dateField struct {
	path, nestedPath                string
	hasMilliseconds, hasNanoseconds bool
	// Each of these is true if it holds for some index.
	lacksIndex, lacksDocValues, hasOtherNestedPath, ignoresMalformed bool
	// missingMilliseconds is the sort value of a document without a time, unless all indexes have date_nanos.
	missingMilliseconds int64
}

// getMissingMilliseconds returns a sort value that precedes the dates of a field with formats. OpenSearch writes sort values in the first
// of them, and never answers if that fails. The basic formats have four digits for the year, and those of weeks no sign.
func getMissingMilliseconds(formats string) int64 {
	switch first, _, _ := strings.Cut(strings.ToLower(formats), "||"); {
	case !strings.Contains(first, "basic"):
		return math.MinInt64
	case strings.Contains(first, "week"):
		return time.Date(0, time.January, 3, 0, 0, 0, 0, time.UTC).UnixMilli()
	default:
		return time.Date(-9999, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMilli()
	}
}

// describeDate returns nil if no index maps path, or one maps it as another type.
func describeDate(indexes []indexDescription, path string) (date *dateField) {
	for _, index := range indexes {
		found, nestedPath := index.findProperty(path)
		switch {
		case found.Type == "":
			continue
		case found.Type != "date" && found.Type != "date_nanos":
			return nil
		case date == nil:
			date = &dateField{path: path, nestedPath: nestedPath, missingMilliseconds: math.MinInt64}
		}
		date.missingMilliseconds = max(date.missingMilliseconds, getMissingMilliseconds(found.Format))
		date.hasMilliseconds = date.hasMilliseconds || found.Type == "date"
		date.hasNanoseconds = date.hasNanoseconds || found.Type == "date_nanos"
		date.lacksIndex = date.lacksIndex || isFalse(found.Index)
		date.lacksDocValues = date.lacksDocValues || isFalse(found.DocValues)
		date.ignoresMalformed = date.ignoresMalformed || found.IgnoreMalformed || index.Settings.Index.Mapping.IgnoreMalformed
		date.hasOtherNestedPath = date.hasOtherNestedPath || nestedPath != date.nestedPath
	}
	return date
}

func (m *mapping) getDate(member member) *dateField {
	if member.fieldType != query.Time {
		return nil
	}
	return m.dateByPath[member.path]
}

func (d *dateField) isMixed() bool { return d != nil && d.hasMilliseconds && d.hasNanoseconds }

// hasTieBreaker reports whether the search that resumes after a key, or nil, has the second sort of date_nanos.
func (d *dateField) hasTieBreaker(after *keyset.Key) bool {
	return d != nil && d.hasNanoseconds && !d.isMixed() && (after == nil || after.Time != 0)
}

func (d *dateField) isSearchable() bool { return d != nil && !d.lacksIndex && !d.hasOtherNestedPath }

func (d *dateField) isSortable() bool {
	return d != nil && !d.lacksDocValues && !d.hasOtherNestedPath && (d.nestedPath == "" || !d.isMixed())
}

// hasDocValues is true if a hit can show the doc values. Those of a nested object belong to other documents.
func (d *dateField) hasDocValues() bool { return d.isSortable() && d.nestedPath == "" }

// buildInnerHitsClause asks for the earliest times of a nested date, or is nil. The cluster returns no "fields" for a path with a malformed value.
func (d *dateField) buildInnerHitsClause() object {
	const maxInnerResultWindow = 100 // The default of index.max_inner_result_window.
	if !d.ignoresMalformed || !d.isSortable() {
		return nil
	}
	return object{"nested": object{"path": d.nestedPath, "ignore_unmapped": true, "query": object{"exists": object{"field": d.path}}, "inner_hits": object{
		"name": d.path, "size": maxInnerResultWindow, "_source": false, "sort": object{d.path: object{"order": "asc", "unmapped_type": "date"}},
		"docvalue_fields": []object{{"field": d.path, "format": timeFormat}},
	}}}
}

// clampTime replaces a year with a sign, which RFC 3339 lacks, by the nearest time that it has.
func clampTime(value json.RawMessage) json.RawMessage {
	switch {
	case bytes.HasPrefix(value, []byte(`"+`)):
		return strconv.AppendQuote(nil, maxTime.Format(time.RFC3339Nano))
	case bytes.HasPrefix(value, []byte(`"-`)):
		return strconv.AppendQuote(nil, minTime.Format(time.RFC3339Nano))
	default:
		return value
	}
}

// buildClause is exact, except beside date_nanos: that type refuses a bound outside its years.
func (d *dateField) buildClause(predicate *query.Predicate) object {
	domain := store.TimeDomain{Min: minTime, Max: maxTime, Resolution: time.Millisecond}
	lowest, highest := minTime, maxTime
	if d.hasNanoseconds {
		domain.Resolution = time.Nanosecond
		lowest = minNanosTime
		highest = maxNanosTime
	}
	times := domain.ComputeRange(predicate)
	if times.IsEmpty {
		return object{"match_none": object{}}
	}
	bounds := object{}
	if low := times.Low; low != nil && !low.Before(lowest) {
		bounds["gte"] = low.Format(boundLayout)
		if low.After(highest) {
			bounds["gte"] = highest.Format(boundLayout)
		}
	}
	if high := times.High; high != nil && !high.After(highest) {
		bounds["lte"] = high.Format(boundLayout)
		if high.Before(lowest) {
			bounds["lte"] = lowest.Format(boundLayout)
		}
	}
	clause := object{"exists": object{"field": d.path}}
	if len(bounds) > 0 {
		bounds["format"] = timeFormat
		clause = object{"range": object{d.path: bounds}}
	}
	if d.nestedPath != "" {
		return object{"nested": object{"path": d.nestedPath, "query": clause, "ignore_unmapped": true}}
	}
	return clause
}

// buildSort orders by the earliest time, with documents without one as the oldest. It names the unit, since the cluster
// would compare the milliseconds of one index with the nanoseconds of another.
//
// The value of "missing" is a number. With "_last", the cluster writes the worst sort value so far in the field's format, and skips
// each later shard that has no better date than that text, or no date at all.
func (d *dateField) buildSort(direction string, after *keyset.Key) []object {
	sort := object{"order": direction, "mode": "min", "missing": d.missingMilliseconds, "numeric_type": "date", "unmapped_type": "date"}
	if d.nestedPath != "" {
		sort["nested"] = object{"path": d.nestedPath}
	}
	switch {
	case d.isMixed():
		// A sort by nanoseconds would fail on a date before 1970 or after 2262.
		script := object{"source": subMillisecondScript, "params": object{"path": d.path}}
		return []object{{d.path: sort}, {"_script": object{"type": "number", "order": direction, "script": script}}}
	case d.hasNanoseconds:
		// This type has no negative values, and OpenSearch never answers a search that resumes from one.
		sort["missing"], sort["numeric_type"], sort["unmapped_type"] = 0, "date_nanos", "date_nanos"
	}
	if d.hasTieBreaker(after) {
		tieBreaker := maps.Clone(sort)
		tieBreaker["missing"] = missingTieBreaker
		tieBreaker["order"] = map[string]string{"asc": "desc", "desc": "asc"}[direction]
		return []object{{d.path: sort}, {d.path: tieBreaker}}
	}
	return []object{{d.path: sort}}
}

// parseSortValues returns the time of a key: the sort value of the type or, where both types occur, nanoseconds within
// the years of date_nanos and one for each millisecond outside them.
func (d *dateField) parseSortValues(values []json.RawMessage) (int64, error) {
	if len(values) == 0 || len(values) == 1 && d.isMixed() || len(values) > 1 && !d.hasNanoseconds {
		return 0, errMalformedReply
	}
	value, err := strconv.ParseInt(string(values[0]), 10, 64)
	rest, restErr := strconv.ParseFloat(string(values[len(values)-1]), 64)
	switch {
	case err != nil || restErr != nil:
		return 0, errMalformedReply
	case !d.isMixed() && len(values) == 2 && value == 0 && rest == missingTieBreaker:
		return missingNanosKey, nil
	case !d.isMixed() && len(values) == 2 && value == 0:
		return epochNanosKey, nil
	case value == d.missingMilliseconds:
		return math.MinInt64, nil
	case !d.isMixed() || value < 0:
		return value, nil
	case value >= maxNanosMilliseconds:
		return maxNanosTime.UnixNano() + value - maxNanosMilliseconds, nil
	default:
		return value*nanosecondsPerMillisecond + int64(rest), nil
	}
}

// formatSortValues is the inverse of parseSortValues. A key does not hold its unit, which changes when an index of
// the other type comes or goes. Its magnitude shows that for the years 1973 to 2065.
func (d *dateField) formatSortValues(key int64) ([]any, error) {
	const minMilliseconds, maxMilliseconds = 1e11, 3e12
	otherUnitKey := key
	if !d.hasNanoseconds {
		otherUnitKey /= nanosecondsPerMillisecond
	}
	switch hasTieBreaker := d.hasTieBreaker(&keyset.Key{Time: key}); {
	case otherUnitKey > minMilliseconds && otherUnitKey < maxMilliseconds, hasTieBreaker && key < missingNanosKey:
		return nil, source.Errorf(api.SourceChanged, "the type of %q has changed between date and date_nanos", d.path)
	case hasTieBreaker && key == missingNanosKey:
		return []any{0, missingTieBreaker}, nil
	case hasTieBreaker && key == epochNanosKey:
		return []any{0, 0}, nil
	case hasTieBreaker:
		return []any{key, key}, nil
	case key == math.MinInt64 && d.isMixed():
		return []any{d.missingMilliseconds, 0}, nil
	case key == math.MinInt64:
		return []any{d.missingMilliseconds}, nil
	case !d.isMixed():
		return []any{key}, nil
	case key < 0:
		return []any{key, 0}, nil
	case key >= maxNanosTime.UnixNano():
		return []any{key - maxNanosTime.UnixNano() + maxNanosMilliseconds, 0}, nil
	default:
		return []any{key / nanosecondsPerMillisecond, key % nanosecondsPerMillisecond}, nil
	}
}
