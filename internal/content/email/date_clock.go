package email

import (
	"cmp"
	"regexp"
	"strings"
)

var (
	// separatedClockPattern matches a date, the text before its clock, and that clock. A sign directly before the clock makes it a zone.
	separatedClockPattern = regexp.MustCompile(`(?i)^(?P<date>\D*(?:\d{4}[-/.]\d\d?[-/.]\d\d?|\d\d?[^\d:]+\d{2,4}))(?P<separator>\D{0,24}[^\d+−:.-])` +
		`(?P<hour>\d\d?)(?:[:.h](?P<minute>\d\d)|(?P<meridiem>\s*[ap]\.?m\b))(?P<rest>.*)$`)
	// clockSpaceReplacer replaces the no-break spaces that locales put before AM and PM, and the German word between a clock and its zone.
	clockSpaceReplacer = strings.NewReplacer("\u202f", " ", "\u00a0", " ", " Uhr", " ")
)

// normalizeClock rewrites a value such as "March 1, 2024 at 11:30 PM" so that datePatterns read its clock.
func normalizeClock(value string) string {
	value = clockSpaceReplacer.Replace(value)
	groups := separatedClockPattern.FindStringSubmatch(replaceComments(value))
	if groups == nil {
		return value
	}
	getGroup := func(name string) string { return findGroup(separatedClockPattern, groups, name) }
	clock := getGroup("hour") + ":" + cmp.Or(getGroup("minute"), "00") + getGroup("meridiem")
	// The separator may be the name of a zone.
	return getGroup("date") + " " + clock + getGroup("rest") + " " + getGroup("separator")
}
