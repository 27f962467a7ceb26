package extract

import (
	"encoding/hex"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

const appointmentSet = "\x02\x20\x06\x00\x00\x00\x00\x00\xc0\x00\x00\x00\x00\x00\x00\x46"

var savingTime = time.Date(2024, 2, 1, 8, 0, 0, 0, time.UTC)

func formatFileTime(instant time.Time) string { return pack(uint64(instant.Unix()+11644473600) * 1e7) }

// formatPacificZone returns a TZDEFINITION whose daylight time lasts from the second Sunday of March to the first one of November.
func formatPacificZone() string {
	rule, _ := hex.DecodeString("02013e000200d707" + strings.Repeat("00", 14) + "e001000000000000c4ffffff" +
		"00000b00000001000200000000000000" + "00000300000002000200000000000000")
	return pack("\x02\x01", uint16(6), uint16(2), uint16(0), uint16(1), string(rule))
}

// buildAppointments returns an MSG and a TNEF file with named properties of propertySet, whose tags have the name in place of the identifier.
func buildAppointments(propertySet string, named filesample.Properties) [][]byte {
	properties, entries := filesample.Properties{0x00390040: formatFileTime(savingTime)}, ""
	list := pack(len(named)+1) + properties.FormatList()[4:]
	for tag, value := range named {
		index := uint32(len(entries) / 8)
		entries += pack(tag>>16, uint16(3<<1), uint16(index))
		properties[(0x8000+index)<<16|tag&0xffff] = value
		list += pack(0x80000000|tag&0xffff, propertySet, 0, tag>>16) + filesample.Properties{tag: value}.FormatList()[8:]
	}
	contentByPath := map[string]string{"__nameid_version1.0/__substg1.0_00020102": propertySet, "__nameid_version1.0/__substg1.0_00030102": entries}
	properties.AddStreams(contentByPath, "", 32)
	return [][]byte{filesample.BuildCompoundFile(contentByPath), []byte(pack("\x78\x9f\x3e\x22\x01\x00\x01", 0x69003, len(list), list, uint16(0)))}
}

func TestSearchesTheStartAndTheEndOfAnAppointment(t *testing.T) {
	// Daylight time begins between the two.
	start, end := time.Date(2024, 3, 10, 3, 0, 0, 0, time.UTC), time.Date(2024, 3, 10, 18, 30, 0, 0, time.UTC)
	named := filesample.Properties{0x820d0040: formatFileTime(start), 0x820e0040: formatFileTime(end), 0x825e0102: formatPacificZone()}
	for _, content := range buildAppointments(appointmentSet, named) {
		result := readContent(t, "a", content)
		assertPhrases(t, result, "2024-03-09 19:00 -08:00", "2024-03-10 11:30 -07:00", "2024-03-10 03:00")
		assert.Equal(t, []time.Time{savingTime, start, end}, result.Dates)
		assert.Empty(t, result.MissingDateReason)
		assert.Empty(t, result.UnsearchableParts)

		extractor := New(nil)
		extractor.RuleRevision = source.RuleRevisionFormat6
		result, err := extractor.ReadFile(t.Context(), File{Name: "a", Content: content})
		require.NoError(t, err)
		assert.Equal(t, []time.Time{savingTime}, result.Dates, "a stored walk keeps the times of its rows")
	}
	for _, content := range buildAppointments(strings.Repeat("x", len(appointmentSet)), named) {
		assert.Equal(t, []time.Time{savingTime}, readContent(t, "a", content).Dates)
	}
}

func TestRecurringAppointmentHasMissingDates(t *testing.T) {
	for _, content := range buildAppointments(appointmentSet, filesample.Properties{0x820d0040: formatFileTime(savingTime), 0x82160102: "pattern"}) {
		result := readContent(t, "a", content)
		assert.Equal(t, ReasonRecurring, result.MissingDateReason)
		assert.Empty(t, result.UnsearchableParts)
	}
}

func TestSearchesTheDueDateAndTheBirthdayOfAnOutlookItem(t *testing.T) {
	named := filesample.Properties{0x81050040: formatFileTime(time.Date(2024, 5, 6, 0, 0, 0, 0, time.UTC))}
	for _, content := range buildAppointments("\x03"+appointmentSet[1:], named) {
		assertPhrases(t, readContent(t, "a", content), "2024-05-06")
	}
	result := readContent(t, "a", filesample.BuildMSG(filesample.Properties{0x3a420040: formatFileTime(time.Date(1961, 7, 7, 23, 0, 0, 0, time.UTC))}))
	assertPhrases(t, result, "1961-07-08")
	assert.Empty(t, result.Dates)
}

func FuzzAppointment(f *testing.F) {
	f.Add(formatPacificZone(), uint64(133_000_000_000_000_000))
	f.Fuzz(func(t *testing.T, zone string, start uint64) {
		for _, content := range buildAppointments(appointmentSet, filesample.Properties{0x820d0040: pack(start), 0x825e0102: zone}) {
			assert.Empty(t, readContent(t, "a", content).UnsearchableParts)
		}
	})
}
