package rest

import (
	"errors"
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

func (f timeFormat) parseTime(text string) (parsed time.Time, ok bool) {
	switch f {
	case formatRFC3339:
		parsed, ok = record.ParseTime([]byte(text))
	case formatUnixSeconds:
		parsed, ok = parseUnixTime(text)
	case formatUnixMilliseconds:
		milliseconds, err := strconv.ParseInt(text, 10, 64)
		parsed, ok = time.UnixMilli(milliseconds), err == nil
	default:
		var err error
		parsed, err = time.Parse(string(f), text)
		ok = err == nil
	}
	parsed = parsed.UTC()
	return parsed, ok && parsed.Year() >= 0 && parsed.Year() <= 9999
}

// parseUnixTime reads seconds with an optional fraction, which a float64 would round.
func parseUnixTime(text string) (parsed time.Time, ok bool) {
	whole, fraction, _ := strings.Cut(text, ".")
	seconds, wholeErr := strconv.ParseInt(whole, 10, 64)
	nanoseconds, fractionErr := strconv.ParseUint((fraction + "000000000")[:9], 10, 32)
	remainder := time.Duration(nanoseconds)
	if strings.HasPrefix(whole, "-") {
		remainder = -remainder
	}
	return time.Unix(seconds, 0).Add(remainder), wholeErr == nil && fractionErr == nil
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
