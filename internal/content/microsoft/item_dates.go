package microsoft

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
	"time"
)

// namedTagBase plus the number that names a property of Outlook is its key in properties, since each file chooses its own identifiers.
const namedTagBase = 1 << 16

// The properties of [MS-OXOCAL], [MS-OXOTASK], [MS-OXOJRNL] and [MS-OXOCNTC] that say when an item takes place.
const (
	tagMessageClass     = 0x001a
	tagStartDate        = 0x0060
	tagEndDate          = 0x0061
	tagAnniversary      = 0x3a41
	tagBirthday         = 0x3a42
	tagTaskStart        = namedTagBase + 0x8104
	tagTaskDue          = namedTagBase + 0x8105
	tagTaskCompletion   = namedTagBase + 0x810f
	tagAppointmentStart = namedTagBase + 0x820d
	tagAppointmentEnd   = namedTagBase + 0x820e
	tagRecurrence       = namedTagBase + 0x8216
	tagStartZone        = namedTagBase + 0x825e
	tagEndZone          = namedTagBase + 0x825f
	tagJournalStart     = namedTagBase + 0x8706
	tagJournalEnd       = namedTagBase + 0x8708
)

// namedTagsBySet is indexed by the first byte of the property set, whose other bytes are outlookSetSuffix.
var namedTagsBySet = map[byte][]int{
	0x02: {tagAppointmentStart, tagAppointmentEnd, tagRecurrence, tagStartZone, tagEndZone},
	0x03: {tagTaskStart, tagTaskDue, tagTaskCompletion},
	0x0a: {tagJournalStart, tagJournalEnd},
}

const outlookSetSuffix = "\x20\x06\x00\x00\x00\x00\x00\xc0\x00\x00\x00\x00\x00\x00\x46"

// findNamedTag returns 0 unless number names one of the properties above in propertySet.
func findNamedTag(propertySet []byte, number int) int {
	if bytes.Equal(getSuffix(propertySet, 1), []byte(outlookSetSuffix)) && slices.Contains(namedTagsBySet[propertySet[0]], namedTagBase+number) {
		return namedTagBase + number
	}
	return 0
}

// writeItemDates writes when an appointment, a task or a journal entry takes place, and the anniversaries of a contact. It returns the
// dates that date the item.
func (m *messageReader) writeItemDates() (dates []time.Time) {
	const layout = "2006-01-02 15:04 -07:00"
	for _, tags := range [][4]int{
		{tagAppointmentStart, tagJournalStart, tagStartDate, tagStartZone}, {tagAppointmentEnd, tagJournalEnd, tagEndDate, tagEndZone},
	} {
		for _, tag := range tags[:3] {
			if instant, isSet := m.getTime(tag); isSet {
				zone := m.getBytes(tags[3])
				if zone == nil {
					zone = m.getBytes(tagStartZone)
				}
				m.writeNote(convertToZone(instant, zone).Format(layout))
				m.writeNote(instant.Format(layout))
				dates = append(dates, instant)
				break
			}
		}
	}
	isTask := strings.HasPrefix(m.decodeString(m.getBytes(tagMessageClass), m.properties[tagMessageClass].valueType), "IPM.Task")
	for _, tag := range []int{tagTaskStart, tagTaskDue, tagTaskCompletion, tagBirthday, tagAnniversary} {
		if instant, isSet := m.getTime(tag); isSet {
			// The time is midnight in a zone that the item does not name.
			day := instant.Round(24 * time.Hour)
			if m.writeNote(day.Format(time.DateOnly)); isTask {
				dates = append(dates, day)
			}
		}
	}
	return dates
}

// getTime also accepts a time before 1970, as a birthday may be.
func (p properties) getTime(tag int) (instant time.Time, isSet bool) {
	const firstYear, lastYear = 1800, 2999
	instant, _ = parseFileTime(p.getBytes(tag))
	return instant, p[tag].valueType == typeTime && instant.Year() >= firstYear && instant.Year() <= lastYear
}

// convertToZone applies the effective TZRule of definition ([MS-OXOCAL], section 2.2.1.41). Without one, it returns instant.
func convertToZone(instant time.Time, definition []byte) time.Time {
	const ruleBytes, effectiveFlag, biasOffset, standardDateOffset, daylightDateOffset, systemTimeBytes = 66, 2, 22, 34, 50, 16
	for rule := range slices.Chunk(getSuffix(definition, 4+getUint16(definition, 2)), ruleBytes) {
		if len(rule) < ruleBytes || getUint16(rule, 4)&effectiveFlag == 0 {
			continue
		}
		// A bias is the number of minutes from local time to UTC.
		getBias := func(index int) int { return int(int16(getUint16(rule, biasOffset+4*index))) }
		standardZone, daylightZone := time.FixedZone("", -60*(getBias(0)+getBias(1))), time.FixedZone("", -60*(getBias(0)+getBias(2)))
		local := instant.In(standardZone)
		start := findTransition(getRange(rule, daylightDateOffset, systemTimeBytes), local.Year(), standardZone)
		end := findTransition(getRange(rule, standardDateOffset, systemTimeBytes), local.Year(), daylightZone)
		// In the southern hemisphere, daylight time ends before it starts.
		isAfterStart, isBeforeEnd := !instant.Before(start), instant.Before(end)
		if getUint16(rule, standardDateOffset+2) != 0 && (isAfterStart && isBeforeEnd || end.Before(start) && (isAfterStart || isBeforeEnd)) {
			return instant.In(daylightZone)
		}
		return local
	}
	return instant
}

// findTransition returns the time in year that a SYSTEMTIME gives by its month, its weekday, and the occurrence of that, 5 for the last.
func findTransition(systemTime []byte, year int, zone *time.Location) time.Time {
	const daysPerWeek = 7
	first := time.Date(year, time.Month(getUint16(systemTime, 2)), 1, getUint16(systemTime, 8), getUint16(systemTime, 10), 0, 0, zone)
	occurrence := cmp.Or(getUint16(systemTime, 6), 1)
	transition := first.AddDate(0, 0, (getUint16(systemTime, 4)+daysPerWeek-int(first.Weekday()))%daysPerWeek+daysPerWeek*(occurrence-1))
	if transition.Month() != first.Month() {
		return transition.AddDate(0, 0, -daysPerWeek)
	}
	return transition
}
