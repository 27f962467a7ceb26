package postgres

import (
	"strconv"
	"time"
)

// The time keys of the first and the last time that a row shows.
var (
	minShownTimeKey = time.Date(1, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMicro() - epochUnixSeconds*1e6
	maxShownTimeKey = time.Date(10000, time.January, 1, 0, 0, 0, 0, time.UTC).UnixMicro() - epochUnixSeconds*1e6 - 1
)

// formatSortTime returns the JSON of the time that a row with key, which is not nullTimeKey, sorts by. It stands in for an
// array of times that exceeds max_row_bytes.
func formatSortTime(key int64) []byte {
	sortTime := time.UnixMicro(min(max(key, minShownTimeKey), maxShownTimeKey) + epochUnixSeconds*1e6)
	return strconv.AppendQuote(nil, sortTime.UTC().Format(time.RFC3339Nano))
}
