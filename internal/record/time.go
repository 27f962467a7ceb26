package record

import "time"

const (
	clockStart = len(time.DateOnly) + 1
	clockEnd   = clockStart + len(time.TimeOnly)
	// notDigits is above every valid field of a timestamp, also as the last two digits of a year.
	notDigits = 10_000

	secondsPerDay = 24 * 60 * 60
	// unixEpochDay is 1970-01-01, counted in days from March 1 of the year -400.
	unixEpochDay = 719_468 + 146_097
)

// fractionUnits holds the value of each digit of a fraction of a second.
var fractionUnits = [...]time.Duration{1e8, 1e7, 1e6, 1e5, 1e4, 1e3, 100, 10, 1}

// The index of these tables is the month.
var (
	monthLengths   = [13]uint8{0, 31, 29, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31}
	daysSinceMarch = [13]uint16{0, 306, 337, 0, 31, 61, 92, 122, 153, 184, 214, 245, 275}
)

// ParseRFC3339 parses an RFC 3339 timestamp, or a date alone as midnight UTC, and returns it in UTC. It drops
// fractional digits after the ninth. Unlike time.Parse it allocates no Location for an offset, and it accepts the
// lower-case letters and the space separator that RFC 3339 permits.
func ParseRFC3339(text []byte) (t time.Time, ok bool) {
	dayCount, ok := parseDate(text)
	if !ok {
		return time.Time{}, false
	}
	if len(text) == len(time.DateOnly) {
		return time.Unix(dayCount*secondsPerDay, 0).UTC(), true
	}
	if len(text) <= clockEnd || text[clockStart-1]|0x20 != 't' && text[clockStart-1] != ' ' || text[clockEnd-3] != ':' {
		return time.Time{}, false
	}
	minutes, clockOK := parseMinutes(text[clockStart:])
	seconds := decodeTwoDigits(text[clockEnd-2:])
	fraction, zone := cutFraction(text[clockEnd:])
	offsetMinutes, offsetOK := parseOffsetMinutes(zone)
	if !clockOK || seconds > 59 || !offsetOK {
		return time.Time{}, false
	}
	return time.Unix(dayCount*secondsPerDay+int64((minutes-offsetMinutes)*60+seconds), int64(fraction)).UTC(), true
}

// parseDate parses the YYYY-MM-DD that text starts with, and returns its days since 1970. A scan calls it for every row, and time.Date
// would take as long as the rest of a timestamp.
func parseDate(text []byte) (dayCount int64, ok bool) {
	if len(text) < len(time.DateOnly) || text[4] != '-' || text[7] != '-' {
		return 0, false
	}
	year, month, day := 100*decodeTwoDigits(text)+decodeTwoDigits(text[2:]), decodeTwoDigits(text[5:]), decodeTwoDigits(text[8:])
	if year >= notDigits || month < 1 || month > 12 || day < 1 || day > int(monthLengths[month]) {
		return 0, false
	}
	if month == 2 && day == 29 && (year%4 != 0 || year%100 == 0 && year%400 != 0) {
		return 0, false
	}
	// In years that start on March 1, a leap day comes last.
	yearCount := uint32(year + 400 - (14-month)/12)
	leapDayCount := yearCount/4 - yearCount/100 + yearCount/400
	return int64(365*yearCount+leapDayCount) + int64(daysSinceMarch[month]) + int64(day-1) - unixEpochDay, true
}

// decodeTwoDigits returns notDigits unless text starts with two.
func decodeTwoDigits(text []byte) int {
	tens, ones := text[0]-'0', text[1]-'0'
	if tens > 9 || ones > 9 {
		return notDigits
	}
	return int(tens)*10 + int(ones)
}

// parseMinutes parses the HH:MM that text starts with.
func parseMinutes(text []byte) (minuteCount int, ok bool) {
	hours, minutes := decodeTwoDigits(text), decodeTwoDigits(text[3:])
	return hours*60 + minutes, text[2] == ':' && hours < 24 && minutes < 60
}

func cutFraction(text []byte) (fraction time.Duration, rest []byte) {
	if len(text) < 2 || text[0] != '.' || text[1]-'0' > 9 {
		return 0, text
	}
	digits := text[1:]
	length := 0
	for ; length < len(digits) && digits[length]-'0' <= 9; length++ {
		if length < len(fractionUnits) {
			fraction += fractionUnits[length] * time.Duration(digits[length]-'0')
		}
	}
	return fraction, digits[length:]
}

func parseOffsetMinutes(zone []byte) (minuteCount int, ok bool) {
	if len(zone) == 1 {
		return 0, zone[0]|0x20 == 'z'
	}
	if len(zone) != len("+00:00") {
		return 0, false
	}
	minuteCount, ok = parseMinutes(zone[1:])
	if zone[0] == '-' {
		return -minuteCount, ok
	}
	return minuteCount, ok && zone[0] == '+'
}
