package imap

import (
	"slices"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/query"
)

const (
	// maxDateTextMonthCount bounds the months of one key.
	maxDateTextMonthCount = 24
	// unsearchableDateKey accepts a message unless the server searches its Date header by substring. Compare substringKey.
	unsearchableDateKey = `OR NOT HEADER Date ":" HEADER Date ":~:"`
	// searchableDateKey is the opposite. Dovecot needs it in a search of its own, because with a full-text index no key on
	// the text of that header accepts a message, not even a negated one.
	searchableDateKey = `(HEADER Date ":" NOT HEADER Date ":~:")`
)

// dependsOnUnusualYearKey reports whether current may have a match that only unusualYearKey accepts.
func (o *operation) dependsOnUnusualYearKey(current *segment, keys serverKeys) bool {
	if current.dateKey != "" {
		return strings.Contains(current.dateKey, unusualYearKey)
	}
	// The turns of an interleave that is older than the contract count the server's own matches.
	return o.UsesContract && strings.Contains(keys.wordlessKey, unusualYearKey) && findLatestTime(current.filter) > lastSearchTime
}

// findLatestTime returns an upper bound of the Unix time of the matches of filter.
func findLatestTime(filter query.Filter) int64 {
	var bounds []int64
	for _, child := range filter.Children {
		bounds = append(bounds, findLatestTime(child))
	}
	switch {
	case filter.Kind == query.KindAnd:
		return slices.Min(bounds)
	case filter.Kind == query.KindOr:
		return slices.Max(bounds)
	case filter.Kind == query.KindPredicate && isTimePredicate(filter.Predicate):
		return getTimeRange(filter.Predicate).latest
	default:
		return allTimes.latest
	}
}

// listIndexedDateSteps returns the steps that add to the matches of current each message for which unusualYearKey has no effect.
func (o *operation) listIndexedDateSteps(current *segment) []step {
	var candidates, searchable []uint32
	key := o.buildServerKey(current.filter, o.newCriteriaBuilder(true), func(predicate *query.Predicate) bool { return predicate.Field == query.IDField })
	combine := func() error {
		matchCount := len(current.matches)
		candidates = slices.DeleteFunc(candidates, func(uid uint32) bool {
			_, isSearchable := slices.BinarySearch(searchable, uid)
			return isSearchable
		})
		current.matches = slices.Compact(slices.Sorted(slices.Values(append(current.matches, candidates...))))
		if len(current.matches) > matchCount {
			current.needsHeaders = current.needsHeaders || isNarrowedBy(current.filter, isTimePredicate) || isNarrowedBy(current.filter, isHeaderPredicate)
		}
		return nil
	}
	return []step{
		o.newSearchStep(current.folder, current.uids, key, &candidates),
		o.newSearchStep(current.folder, current.uids, buildAnd(key, searchableDateKey), &searchable),
		{folder: current.folder, finish: combine},
	}
}

// buildDateTextKey accepts every message whose time is in times, however the server reads dates. Each date that email.ParseDate
// reads has the last two digits of its year, and either the name of its month or a separator after the year. Any other message
// has the time of its arrival.
func buildDateTextKey(times timeRange) string {
	formatKey := func(text string) string { return `HEADER Date "` + text + `"` }
	keys := []string{unsearchableDateKey, criteriaBuilder{usesArrival: true}.buildDateKey(times)}
	first, last := time.Unix(times.earliest, 0).Add(-zoneMargin).UTC(), time.Unix(times.latest, 0).Add(zoneMargin)
	for monthCount := range maxDateTextMonthCount + 1 {
		month := time.Date(first.Year(), first.Month()+time.Month(monthCount), 1, 0, 0, 0, 0, time.UTC)
		if month.After(last) {
			return buildOr(keys...)
		}
		year := month.Format("06")
		keys = append(keys, buildAnd(formatKey(month.Format("Jan")), formatKey(year)), formatKey(year+"-"), formatKey(year+"/"), formatKey(year+"."))
	}
	return ""
}
