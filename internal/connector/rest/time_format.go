package rest

import (
	"errors"
	"math/big"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/record"
)

// timeFormat is one of the constants below or a layout of package time. Times without a zone are in UTC.
type timeFormat string

const (
	formatRFC3339          timeFormat = ""
	formatUnixSeconds      timeFormat = "unix"
	formatUnixMilliseconds timeFormat = "unix_ms"
)

func (f *timeFormat) UnmarshalText(text []byte) error {
	switch name := timeFormat(strings.ToLower(string(text))); {
	case name == "rfc3339":
		*f = formatRFC3339
	case name == formatUnixSeconds, name == formatUnixMilliseconds:
		*f = name
	case strings.Contains(string(text), "2006") && timeFormat(text).getResolution() > 0:
		*f = timeFormat(text)
	default:
		return errors.New(`expected rfc3339, unix, unix_ms or a Go layout such as "2006-01-02 15:04:05"`)
	}
	return nil
}

// unixTimePattern accepts a decimal number whose exponent is small enough to expand.
var unixTimePattern = regexp.MustCompile(`^[-+]?\d{1,40}(\.\d{0,40})?([eE][-+]?\d{1,3})?$`)

// parseTime reads text in the format f, or else as the engine reads the time of any row.
func (f timeFormat) parseTime(text string) (parsed time.Time, ok bool) {
	switch f {
	case formatRFC3339:
	case formatUnixSeconds:
		parsed, ok = parseUnixTime(text, time.Second)
	case formatUnixMilliseconds:
		parsed, ok = parseUnixTime(text, time.Millisecond)
	default:
		parsed, ok = parseLayout(string(f), text)
	}
	if !ok || !hasFourDigitYear(parsed) {
		parsed, ok, _ = record.ParseTimeValue([]byte(text))
	}
	return parsed.UTC(), ok && hasFourDigitYear(parsed)
}

func hasFourDigitYear(instant time.Time) bool {
	return instant.UTC().Year() >= 0 && instant.UTC().Year() <= 9999
}

// parseLayout rejects a zone abbreviation without an offset, such as CST, which several zones share.
func parseLayout(layout, text string) (parsed time.Time, ok bool) {
	parsed, err := time.ParseInLocation(layout, text, time.UTC)
	zoneName, _ := parsed.Zone()
	hasOffset := strings.Contains(layout, "-07") || strings.Contains(layout, "Z07")
	return parsed, err == nil && (hasOffset || zoneName == "UTC" || zoneName == "GMT")
}

// parseUnixTime reads a count of unit with an optional fraction and exponent, which a float64 would round.
func parseUnixTime(text string, unit time.Duration) (parsed time.Time, ok bool) {
	if count, err := strconv.ParseInt(text, 10, 64); err == nil {
		unitsPerSecond := int64(time.Second / unit)
		return time.Unix(count/unitsPerSecond, count%unitsPerSecond*int64(unit)), true
	}
	if !unixTimePattern.MatchString(text) {
		return time.Time{}, false
	}
	count, _ := new(big.Rat).SetString(text) // unixTimePattern accepts only valid numbers.
	nanoseconds := new(big.Int).Mul(count.Num(), big.NewInt(int64(unit)))
	nanoseconds.Quo(nanoseconds, count.Denom())
	seconds, fraction := new(big.Int).QuoRem(nanoseconds, big.NewInt(int64(time.Second)), new(big.Int))
	return time.Unix(seconds.Int64(), fraction.Int64()), seconds.IsInt64()
}

// formatTime rounds instant down to the resolution of f.
func (f timeFormat) formatTime(instant time.Time) value {
	switch f {
	case formatRFC3339:
		return newTrustedValue(instant.UTC().Format(time.RFC3339))
	case formatUnixSeconds:
		return newNumberValue(strconv.FormatInt(instant.Unix(), 10))
	case formatUnixMilliseconds:
		return newNumberValue(strconv.FormatInt(instant.UnixMilli(), 10))
	default:
		return newTrustedValue(instant.UTC().Format(string(f)))
	}
}

// getResolution returns the first of a second, a minute, an hour and a day that f can express, or zero.
func (f timeFormat) getResolution() time.Duration {
	midnight := time.Unix(0, 0)
	for _, unit := range []time.Duration{time.Second, time.Minute, time.Hour, 24 * time.Hour} {
		if f.formatTime(midnight.Add(unit)) != f.formatTime(midnight) {
			return unit
		}
	}
	return 0
}
