package email

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
)

var (
	// clockSuffixPattern matches a clock, and after it AM or PM, the name of a zone and an offset, each of which is optional.
	clockSuffixPattern = regexp.MustCompile(`(?i)^(?P<hour>\d+)(?:\s*[:.]\s*\d+)+\s*(?:(?P<meridiem>[ap])\.?m\b\.?)?[\s,"\[]*` +
		`(?:(?P<region>eastern|central|mountain|pacific) (?P<season>standard|daylight) time|(?P<name>[a-z]+))?\s*` +
		`(?:(?P<sign>[-+−])\s*(?P<hours>\d\d??)(?:[:.]?(?P<minutes>\d\d))?(?:[^\d:.]|$))?`)
	// offsetByZoneName holds the common names beyond those of RFC 5322 that mail uses for only one offset.
	offsetByZoneName = map[string]string{
		"WEST": "+0100", "BST": "+0100", "CET": "+0100", "MET": "+0100", "MEZ": "+0100", "CEST": "+0200", "MEST": "+0200", "MESZ": "+0200",
		"EET": "+0200", "SAST": "+0200", "EEST": "+0300", "HKT": "+0800", "SGT": "+0800", "AWST": "+0800", "JST": "+0900", "KST": "+0900",
		"ACST": "+0930", "AEST": "+1000", "ACDT": "+1030", "AEDT": "+1100", "NZST": "+1200", "NZDT": "+1300", "BRT": "-0300",
		"AKDT": "-0800", "AKST": "-0900", "HST": "-1000",
	}
)

// parseClockSuffix returns the groups meridiem and zone of datePatterns for text, which starts with a clock. It omits what it cannot read.
func parseClockSuffix(text string) map[string]string {
	groups := clockSuffixPattern.FindStringSubmatch(text)
	if groups == nil {
		return nil
	}
	getGroup := func(name string) string { return findGroup(clockSuffixPattern, groups, name) }
	parsed := map[string]string{}
	if getGroup("meridiem") != "" && parseDigits(getGroup("hour")) <= 12 {
		parsed["meridiem"] = getGroup("meridiem") + "m"
	}
	switch {
	case getGroup("sign") != "":
		sign := strings.Replace(getGroup("sign"), "−", "-", 1)
		parsed["zone"] = fmt.Sprintf("%s%02d%02d", sign, parseDigits(getGroup("hours")), parseDigits(getGroup("minutes")))
	case getGroup("region") != "":
		parsed["zone"] = getGroup("region")[:1] + getGroup("season")[:1] + "T"
	default:
		parsed["zone"] = cmp.Or(offsetByZoneName[strings.ToUpper(getGroup("name"))], getGroup("name"))
	}
	return parsed
}
