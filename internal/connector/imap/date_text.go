package imap

import "time"

const (
	// maxDateTextMonthCount bounds the months of one key.
	maxDateTextMonthCount = 24
	// unsearchableDateKey accepts a message unless the server searches its Date header by substring. Compare substringKey.
	unsearchableDateKey = `OR NOT HEADER Date ":" HEADER Date ":~:"`
)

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
