package record

import (
	"bytes"
	"cmp"
	"net/mail"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var (
	// isoPattern accepts a year, a month and a day in this order, then a clock time and a zone as ISO 8601, SQL databases
	// and the default formats of Java, Go and .NET write them.
	isoPattern = regexp.MustCompile(`(?i)^(\d{4})(?:[-/.](\d\d)[-/.](\d\d)|(\d\d)(\d\d)T)` +
		`(?:[T ]?(\d\d):?(\d\d)(?::?(\d\d)(?:[.,](\d+))?)?)?` +
		` ?(?:Z|UTC|GMT)?(?:([+-]\d\d):?(\d\d)?(?: [A-Z]{3,5})?)?(?:\[[\w/+-]+\])?$`)
	// mailZonePattern accepts the zones of RFC 5322 that net/mail does not have to guess.
	mailZonePattern = regexp.MustCompile(`\d (GMT|UTC?|[+-]\d{4})( \([^)]*\))?$`)
	// epochPattern accepts the seconds or milliseconds since 1970 of the years 1973 to 2286.
	epochPattern = regexp.MustCompile(`^([1-9]\d{8,9})(?:(\d{3})|\.(\d+))?$`)
)

// ParseTime parses a timestamp in any unambiguous format, and returns it in UTC: RFC 3339, the other forms of ISO 8601,
// SQL's and RFC 5322. A time without a zone is in UTC.
func ParseTime(text []byte) (t time.Time, ok bool) {
	t, ok = ParseRFC3339(text)
	if ok {
		return t, true
	}
	const maxTimeBytes = 80
	if len(text) > maxTimeBytes {
		return time.Time{}, false
	}
	trimmed := strings.TrimSpace(string(text))
	if parts := isoPattern.FindStringSubmatch(trimmed); parts != nil {
		date := parts[1] + "-" + parts[2] + parts[4] + "-" + parts[3] + parts[5]
		clock := cmp.Or(parts[6], "00") + ":" + cmp.Or(parts[7], "00") + ":" + cmp.Or(parts[8], "00") + "." + cmp.Or(parts[9], "0")
		return ParseRFC3339([]byte(date + "T" + clock + cmp.Or(parts[10], "+00") + ":" + cmp.Or(parts[11], "00")))
	}
	if !mailZonePattern.MatchString(trimmed) {
		return time.Time{}, false
	}
	t, err := mail.ParseDate(trimmed)
	return t.UTC(), err == nil
}

// ParseTimeValue is ParseTime for a value that is known to be a time, so it also reads Unix time. ok is false, and err
// nil, for the ways in which stores write a missing time: blank, or 0000-00-00. Any other text is ErrInvalidTime.
func ParseTimeValue(text []byte) (t time.Time, ok bool, err error) {
	t, ok = ParseTime(text)
	if ok {
		return t, true, nil
	}
	if len(bytes.Trim(text, " 0-/:.TZ+")) == 0 {
		return time.Time{}, false, nil
	}
	parts := epochPattern.FindStringSubmatch(string(text))
	if parts == nil {
		return time.Time{}, false, ErrInvalidTime
	}
	seconds, _ := strconv.ParseInt(parts[1], 10, 64)
	fraction, _ := cutFraction([]byte("." + parts[2] + parts[3]))
	return time.Unix(seconds, int64(fraction)).UTC(), true, nil
}
