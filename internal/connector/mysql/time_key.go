package mysql

import (
	"fmt"
	"math"
	"time"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
)

// A time key packs the digits of a stored time, which need not be a valid date, in their order.
const (
	nullTimeKey        = math.MinInt64
	microsecondsPerDay = 86_400_000_000
	// The number of values of a stored month and day, including zero.
	monthRadix, dayRadix = 13, 32
)

// parseTimeKey reads YYYY-MM-DD with an optional time of day, or nil for NULL.
func parseTimeKey(text []byte) int64 {
	if text == nil {
		return nullTimeKey
	}
	readNumber := func(start, end int) (number int64) {
		for index := start; index < end; index++ {
			if number *= 10; index < len(text) {
				number += int64(text[index] - '0')
			}
		}
		return number
	}
	day := (readNumber(0, 4)*monthRadix+readNumber(5, 7))*dayRadix + readNumber(8, 10)
	second := (readNumber(11, 13)*60+readNumber(14, 16))*60 + readNumber(17, 19)
	return day*microsecondsPerDay + second*1e6 + readNumber(20, 26)
}

func splitTimeKey(key int64) (year, month, day int, clock time.Duration) {
	days := int(key / microsecondsPerDay)
	return days / dayRadix / monthRadix, days / dayRadix % monthRadix, days % dayRadix,
		time.Duration(key%microsecondsPerDay) * time.Microsecond
}

// formatTimeKey returns the literal of a key that is not nullTimeKey.
func formatTimeKey(key int64) string {
	year, month, day, clock := splitTimeKey(key)
	return fmt.Sprintf("'%04d-%02d-%02d %s'", year, month, day, time.Time{}.Add(clock).Format("15:04:05.000000"))
}

// convertTimeKey returns the time that a row shows. For a date that does not exist, such as 2024-00-00, that is the last
// microsecond before it, which sorts and compares as the stored value does. The zero date is the least time.
func convertTimeKey(key int64) (shown time.Time, isValid bool) {
	year, month, day, clock := splitTimeKey(key)
	monthStart := time.Date(year, time.Month(max(month, 1)), 1, 0, 0, 0, 0, time.UTC)
	shown = monthStart.AddDate(0, 0, day-1).Add(clock)
	switch {
	case month == 0 || day == 0:
		shown = monthStart.Add(-time.Microsecond)
	case shown.Month() != monthStart.Month():
		shown = monthStart.AddDate(0, 1, 0).Add(-time.Microsecond)
	default:
		isValid = true
	}
	if shown.Before(store.MicrosecondDomain.Min) {
		return store.MicrosecondDomain.Min, true
	}
	return shown, isValid
}
