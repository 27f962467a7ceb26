package email

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	clockExpression = `(?P<hour>\d{1,2})\s*[:.]\s*(?P<minute>\d\d)(?:\s*[:.]\s*(?P<second>\d\d))?`
	// looseClockExpression is optional, and allows one-digit values, fractions, AM and PM.
	looseClockExpression = `(?:[\sT,]+(?P<hour>\d{1,2})[:.](?P<minute>\d{1,2})(?:[:.](?P<second>\d{1,2})(?:\.\d+)?)?\s*(?P<meridiem>[ap]m\b)?)?`
	looseZoneExpression  = `\s*(?:(?:GMT|UTC)?(?P<zone>[-+]\d\d:?\d\d)|(?P<zone>[a-z]{1,5}))?`
	monthExpression      = `(?P<month>jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*`
)

// datePatterns starts with the grammar of RFC 5322 as Dovecot reads it. The others are forms that mail clients also
// read: 14-MAR-2003, ISO 8601, asctime, and March 14, 2003. A date such as 03/04/2003 is ambiguous, and is not read.
var datePatterns = []*regexp.Regexp{
	regexp.MustCompile(`(?i)^\s*(?:[^\s,]+\s*,\s*)?(?P<day>\d{1,2})\s+(?P<month>[a-z]{3})\S*\s+(?P<year>\d{4}|\d\d)\s+` +
		clockExpression + `(?:\s+(?P<zone>[^\s(]*)|\(|$)`),
	regexp.MustCompile(`(?i)^\D*(?P<day>\d{1,2})[-\s/.]*` + monthExpression + `[-\s/.,]*(?P<year>\d{2,4})\b` + looseClockExpression + looseZoneExpression),
	regexp.MustCompile(`(?i)^\D*(?P<year>\d{4})[-/.](?P<month>\d{1,2})[-/.](?P<day>\d{1,2})` + looseClockExpression + looseZoneExpression),
	regexp.MustCompile(`(?i)^\D*?` + monthExpression + `\s+(?P<day>\d{1,2})` + looseClockExpression + looseZoneExpression + `\s+(?P<year>\d{4})\s*$`),
	regexp.MustCompile(`(?i)^\D*?` + monthExpression + `\.?\s+(?P<day>\d{1,2}),?\s+(?P<year>\d{4})` + looseClockExpression + looseZoneExpression),
}

var (
	// numericZonePattern excludes offsets of a day or more, so a time is always within a day of its local date.
	numericZonePattern = regexp.MustCompile(`^([-+])([01]\d|2[0-3])([0-5]\d)$`)
	monthNames         = strings.Fields("jan feb mar apr may jun jul aug sep oct nov dec")
	hoursByZoneName    = map[string]int{"EDT": -4, "EST": -5, "CDT": -5, "CST": -6, "MDT": -6, "MST": -7, "PDT": -7, "PST": -8}
)

// ParseDate reads the field Date, from 1970 on. An unknown zone is UTC, as in the SORT of RFC 5256. Package net/mail
// would look up the name of a zone in the node's own zone.
//
// It must accept every date that Dovecot does, or a search by date omits the message.
func ParseDate(header Header) (date time.Time, ok bool) {
	return ParseDateWithRules(header, source.KeyRulesTruncatedTime)
}

// ParseDateWithRules is ParseDate for a walk that ranks messages by rules.
func ParseDateWithRules(header Header, rules source.KeyRules) (date time.Time, ok bool) {
	return ParseDateValue(header.Get("Date"), rules)
}

// ParseDateValue is ParseDateWithRules for the value of the field.
func ParseDateValue(value string, rules source.KeyRules) (date time.Time, ok bool) {
	if date, isUsual := parseUsualDate(value); isUsual {
		return date, true
	}
	date, ok = parseAnyDate(value, rules)
	if ok && rules == source.KeyRulesTruncatedTime {
		if precise, isValid := parseAnyDate(normalizeClock(value), rules); isValid {
			return precise, true
		}
	}
	return date, ok
}

// parseUsualDate reads the one form that most mail has, without the cost of the patterns.
func parseUsualDate(value string) (date time.Time, isUsual bool) {
	// In the form, 0 stands for any digit, and the names and the sign are tested separately.
	const form = "Mon, 00 Jan 0000 00:00:00 +0000"
	value, _, _ = strings.Cut(value, " (")
	var buffer [len(form)]byte
	text := append(buffer[:0], value...)
	if len(text) == len(form)-1 {
		text = slices.Insert(text, len("Mon, "), '0')
	}
	if len(text) != len(form) {
		return date, false
	}
	for index, expected := range []byte(form) {
		isDigit := text[index] >= '0' && text[index] <= '9'
		if expected == '0' && !isDigit || expected < 'A' && expected != '0' && expected != '+' && text[index] != expected {
			return date, false
		}
	}
	readPair := func(index int) int { return int(text[index]-'0')*10 + int(text[index+1]-'0') }
	dayOfMonth, monthOffset, year := readPair(5), strings.Index("Jan Feb Mar Apr May Jun Jul Aug Sep Oct Nov Dec ", string(text[8:12])), 100*readPair(12)+readPair(14)
	hour, minute, second, sign := readPair(17), readPair(20), readPair(23), 0
	if text[26] == '+' || text[26] == '-' {
		sign = ',' - int(text[26]) // The comma lies between the two signs.
	}
	date = time.Date(year, time.Month(monthOffset/len("Jan ")+1), dayOfMonth, hour, minute, second, 0, time.UTC)
	isUsual = monthOffset >= 0 && monthOffset%len("Jan ") == 0 && date.Day() == dayOfMonth && date.Weekday().String()[:3] == string(text[:3]) &&
		hour < 24 && minute < 60 && second < 60 && year > 1970 && year < 9999 && sign != 0 && readPair(27) < 24 && readPair(29) < 60
	return date.Add(-time.Duration(sign*(60*readPair(27)+readPair(29))) * time.Minute), isUsual
}

func parseAnyDate(value string, rules source.KeyRules) (date time.Time, ok bool) {
	for depth := 0; depth < maxNestingDepth && strings.Contains(value, ")"); depth++ {
		value = replaceComments(value)
	}
	for index, pattern := range datePatterns {
		groups := pattern.FindStringSubmatch(value)
		if groups == nil || (index > 0 && rules == source.KeyRulesFormat1) {
			continue
		}
		var suffixGroups map[string]string
		if rules.HasCurrentTieOrder() && findGroup(pattern, groups, "hour") != "" {
			suffixGroups = parseClockSuffix(value[pattern.FindStringSubmatchIndex(value)[2*pattern.SubexpIndex("hour")]:])
		}
		return buildDate(func(name string) string { return cmp.Or(suffixGroups[name], findGroup(pattern, groups, name)) }, index > 0)
	}
	return time.Time{}, false
}

// findGroup returns the first group called name that matched.
func findGroup(pattern *regexp.Regexp, groups []string, name string) string {
	for index, groupName := range pattern.SubexpNames() {
		if groupName == name && groups[index] != "" {
			return groups[index]
		}
	}
	return ""
}

func buildDate(getGroup func(name string) string, allowsZoneColon bool) (date time.Time, ok bool) {
	year, month := parseDigits(getGroup("year")), parseDigits(getGroup("month"))
	if month == 0 {
		month = slices.Index(monthNames, strings.ToLower(getGroup("month"))) + 1
	}
	switch len(getGroup("year")) {
	case 2:
		year = 1970 + (year+30)%100
	case 3:
		year += 1900
	}
	dayOfMonth, hour := parseDigits(getGroup("day")), parseDigits(getGroup("hour"))
	minute, second := parseDigits(getGroup("minute")), parseDigits(getGroup("second"))
	switch strings.ToLower(getGroup("meridiem")) {
	case "am":
		hour %= 12
	case "pm":
		hour = hour%12 + 12
	}
	date = time.Date(year, time.Month(month), dayOfMonth, hour, minute, min(second, 59), 0, time.UTC)
	if int(date.Month()) != month || date.Day() != dayOfMonth || minute > 59 || second > 60 {
		return time.Time{}, false
	}
	zone := getGroup("zone")
	if allowsZoneColon {
		zone = strings.Replace(zone, ":", "", 1)
	}
	date = date.Add(-parseZone(zone))
	return date, date.Unix() > 0 && date.Year() <= 9999
}

func parseZone(zone string) time.Duration {
	parts := numericZonePattern.FindStringSubmatch(zone)
	if parts == nil {
		return time.Duration(hoursByZoneName[strings.ToUpper(zone)]) * time.Hour
	}
	offset := time.Duration(parseDigits(parts[2])*60+parseDigits(parts[3])) * time.Minute
	if parts[1] == "-" {
		return -offset
	}
	return offset
}

// parseDigits returns 0 for a group that did not match or is not a number.
func parseDigits(digits string) int {
	value, _ := strconv.Atoi(digits)
	return value
}
