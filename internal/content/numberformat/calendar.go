package numberformat

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	secondsPerDay = 86400
	// maxSerial is the day 9999-12-31.
	maxSerial = 2958465
	// maxSubsecondDigitCount is the precision of a displayed time.
	maxSubsecondDigitCount = 3
	// unitMinute stands for the letter m where that is not the month.
	unitMinute = "n"
)

var secondsByElapsedUnit = map[byte]int64{'h': 3600, 'm': 60, 's': 1}

// calendarLayout is a section that displays a date, a time or a duration.
type calendarLayout struct {
	tokens []token
	// isInstant is true if the section has a year, a day or an hour of the day.
	isInstant, isDuration, hasMeridiem bool
	subsecondDigitCount                int
}

func newCalendarLayout(tokens []token) *calendarLayout {
	layout := &calendarLayout{tokens: tokens, isDuration: hasKind(tokens, kindElapsed), hasMeridiem: hasKind(tokens, kindMeridiem)}
	var fields []*token
	for index := range tokens {
		if t := &tokens[index]; t.kind == kindCalendar || t.kind == kindElapsed {
			t.text = strings.ToLower(t.text)
			fields = append(fields, t)
		} else if t.kind == kindSubsecond {
			layout.subsecondDigitCount = min(len(t.text)-1, maxSubsecondDigitCount)
		}
	}
	for index, field := range fields {
		isBesideTime := index > 0 && fields[index-1].text[0] == 'h' || index+1 < len(fields) && fields[index+1].text[0] == 's'
		if field.kind == kindCalendar && isBesideTime && (field.text == "m" || field.text == "mm") {
			field.text = strings.Repeat(unitMinute, len(field.text))
		}
	}
	layout.isInstant = !layout.isDuration && slices.ContainsFunc(fields, func(t *token) bool { return strings.ContainsAny(t.text, "ydh") })
	return layout
}

func (l *calendarLayout) listReadings(serial float64, plain string, is1904 bool) [3]string {
	if math.Abs(serial) >= maxSerial+1 || serial < 0 && !l.isDuration {
		return [3]string{plain}
	}
	displayed, seconds := l.formatSerial(math.Abs(serial), is1904), int64(math.Round(math.Abs(serial)*secondsPerDay))
	if l.isDuration {
		if serial < 0 {
			displayed = "-" + displayed
		}
		return [3]string{displayed, plain, fmt.Sprintf("%d:%02d:%02d", seconds/3600, seconds/60%60, seconds%60)}
	}
	layout := time.DateTime
	if serial < 1 {
		layout = time.TimeOnly
	} else if seconds%secondsPerDay == 0 {
		layout = time.DateOnly
	}
	standard := convertSeconds(seconds, is1904).Format(layout)
	if l.isInstant {
		return [3]string{standard, displayed}
	}
	return [3]string{displayed, plain, standard}
}

func getEpoch(is1904 bool) time.Time {
	if is1904 {
		return time.Date(1904, 1, 1, 0, 0, 0, 0, time.UTC)
	}
	return time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)
}

func convertSeconds(seconds int64, is1904 bool) time.Time {
	return time.Unix(getEpoch(is1904).Unix()+seconds, 0).UTC()
}

// ConvertToSerial returns the number that a spreadsheet stores for instant, counted from 1900.
func ConvertToSerial(instant time.Time) float64 {
	return float64(instant.UnixMilli()-getEpoch(false).UnixMilli()) / (1000 * secondsPerDay)
}

func (l *calendarLayout) formatSerial(serial float64, is1904 bool) string {
	ticksPerSecond := int64(math.Pow10(l.subsecondDigitCount))
	ticks := int64(math.Round(serial * secondsPerDay * float64(ticksPerSecond)))
	instant := convertSeconds(ticks/ticksPerSecond, is1904)
	var displayed []byte
	for _, t := range l.tokens {
		switch t.kind {
		case kindCalendar:
			displayed = l.appendField(displayed, t.text, instant)
		case kindElapsed:
			displayed = fmt.Appendf(displayed, "%0*d", min(len(t.text), significantDigitCount), ticks/ticksPerSecond/secondsByElapsedUnit[t.text[0]])
		case kindSubsecond:
			displayed = fmt.Appendf(displayed, "%c%0*d", t.text[0], l.subsecondDigitCount, ticks%ticksPerSecond)
		case kindMeridiem:
			displayed = append(displayed, strings.Split(t.text, "/")[instant.Hour()/12]...)
		default:
			displayed = append(displayed, t.text...)
		}
	}
	return collapsePadding(string(displayed))
}

// goLayoutsByUnit holds the layouts of package time for a field of one letter, two letters and so on. The last also serves longer ones.
var goLayoutsByUnit = map[string][]string{
	"y": {"06", "06", "2006"}, "e": {"2006"}, "m": {"1", "01", "Jan", "January"}, "d": {"2", "02", "Mon", "Monday"},
	"h": {"3", "03"}, unitMinute: {"4", "04"}, "s": {"5", "05"},
}

func (l *calendarLayout) appendField(displayed []byte, field string, instant time.Time) []byte {
	layouts := goLayoutsByUnit[field[:1]]
	switch {
	case layouts == nil: // The name of an era.
		return displayed
	case field == "mmmmm":
		return append(displayed, instant.Month().String()[0])
	case field[0] == 'h' && !l.hasMeridiem:
		return fmt.Appendf(displayed, "%0*d", min(len(field), 2), instant.Hour())
	default:
		return instant.AppendFormat(displayed, layouts[min(len(field), len(layouts))-1])
	}
}
