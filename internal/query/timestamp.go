package query

import (
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"
)

// timestampPattern accepts a date with a clock time as people write it: 2024-01-31 09:00, 2024-01-31 9:30 pm +01:00.
var timestampPattern = regexp.MustCompile(`(?i)^(?P<date>\d{4}-\d\d-\d\d)(?:T|[\s\p{Zs}]+)` +
	`(?P<hour>\d\d?)(?::(?P<minute>\d\d)(?P<second>:\d\d(?:\.\d+)?)?)?(?:[\s\p{Zs}]*(?P<half>[ap])(?:m\b|\.m\.))?` +
	`(?:[\s\p{Zs}]*(?:Z|UTC|GMT)\b)?(?:[\s\p{Zs}]*(?P<offsetHours>[+-](?:0\d|1[0-4])):?(?P<offsetMinutes>\d\d)?\b)?`)

// matchTimestamp returns the groups of timestampPattern by name, or nil. The whole match has the empty name.
func matchTimestamp(text string) map[string]string {
	if len(text) <= len(time.DateOnly) || !isDigit(text[0]) || text[4] != '-' {
		return nil
	}
	parts := timestampPattern.FindStringSubmatch(text)
	if parts == nil {
		return nil
	}
	groups := map[string]string{}
	for index, name := range timestampPattern.SubexpNames() {
		groups[name] = parts[index]
	}
	if groups["minute"]+groups["half"] == "" {
		return nil
	}
	return groups
}

// findTimestamp returns the date and clock time at the start of text, which may hold spaces, or "".
func findTimestamp(text string) string {
	timestamp := matchTimestamp(text)[""]
	if next, length := utf8.DecodeRuneInString(text[len(timestamp):]); length > 0 && !isDelimiter(next) && !strings.ContainsRune(listSeparators, next) {
		// A time that the pattern reads only in part is one invalid value, not a date and a word.
		if timestamp != "" {
			after := lexer{text: text, offset: len(timestamp)}
			return timestamp + after.peekWord()
		}
	}
	return timestamp
}

// parseTimestamp returns nil unless text is a date with a clock time. Without an offset it is in UTC. A time without
// seconds is a whole minute, as a date is a whole day, and end is set.
func parseTimestamp(text string) (start, end *instant) {
	groups := matchTimestamp(text)
	if groups == nil || groups[""] != text {
		return nil, nil
	}
	hour, _ := strconv.Atoi(groups["hour"])
	if half := strings.ToLower(groups["half"]); half != "" {
		if hour < 1 || hour > 12 {
			return nil, nil
		}
		hour %= 12
		if half == "p" {
			hour += 12
		}
	}
	start = parseInstant(fmt.Sprintf("%sT%02d:%s%s%s:%s", groups["date"], hour, cmp.Or(groups["minute"], "00"), cmp.Or(groups["second"], ":00"),
		cmp.Or(groups["offsetHours"], "+00"), cmp.Or(groups["offsetMinutes"], "00")))
	if start != nil && groups["second"] == "" {
		end = newInstant(start.time.Add(time.Minute))
	}
	return start, end
}
