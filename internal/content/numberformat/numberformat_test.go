package numberformat

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// displayCases holds a format code, a stored value and the displayed text.
var displayCases = [][3]string{
	{"####.#", "1234.59", "1234.6"}, {"#.000", "8.9", "8.900"}, {"0.#", "0.631", "0.6"}, {"#.0#", "12", "12.0"}, {"#.0#", "1234.568", "1234.57"},
	{"???.???", "2.8", "2.8"}, {"#.##", "0.5", ".5"}, {".00", "12.5", "12.50"}, {"0.0#", "41.2999", "41.3"}, {"0.00", "1.005", "1.01"},
	{"0.00", "99.995", "100.00"}, {"0.00", "0.0004", "0.00"}, {"0", "0.5", "1"}, {"0.0", "-2.25", "-2.3"}, {"0.0", "-0.01", "0.0"},
	{"#,###", "12000", "12,000"}, {"#,", "12000", "12"}, {"0.0,,", "12200000", "12.2"}, {`$0.0,,"M"`, "2345678", "$2.3M"}, {"#,##0,.0", "1234567", "1,234.6"},
	{"#,##0.000", "6555.679", "6,555.679"}, {"#,##0", "1234567890123", "1,234,567,890,123"}, {"0,000", "12", "0,012"},
	{"# ???/???", "5.25", "5 1/4"}, {"# ???/???", "5.3", "5 3/10"}, {"# ?/?", "0.5", "1/2"}, {"# ?/?", "1250", "1250"}, {"# ?/?", "0", "0"},
	{"# ?/?", "1.99", "2"}, {"?/?", "7.25", "29/4"}, {"# ?/8", "7.25", "7 2/8"}, {"# ??/100", "7.25", "7 25/100"}, {`0 "km"/"h"`, "7", "7 km/h"},
	{"0.0%", "0.12345", "12.3%"}, {`0"%"`, "12", "12%"}, {"0.00E+00", "5444678", "5.44E+06"}, {"##0.0E+0", "0.00125", "1.3E-3"}, {"0.0E+00", "1E+40", "1.0E+40"},
	{`"INV-"0`, "70001", "INV-70001"}, {"000-00-0000", "78051120", "078-05-1120"}, {`\O\V\E\R\D\U\E`, "5", "OVERDUE"}, {`"Yes";;"No"`, "0", "No"},
	{`0\"`, "5", `5"`}, {`"a;b"0`, "5", "a;b5"}, {"0.00 EUR", "5", "5.00 EUR"}, {"US 0", "5", "US 5"}, {`General" kg"`, "-1.5", "-1.5 kg"},
	{`#,##0.00 [$€-407]`, "1250", "1,250.00 €"}, {`"REF"@`, "7", "REF7"}, {"@", "7", "7"}, {";;;", "7", "7"},
	{`"DR"0;"CR"0`, "-42", "CR42"}, {`"DR"0;"CR"0`, "0", "DR0"}, {`0;(0);"nil";@`, "0", "nil"}, {`0.0;@`, "-1", "-1.0"},
	{`[<=9999999]###-####;(###) ###-####`, "5550147", "555-0147"}, {`[<=9999999]###-####;(###) ###-####`, "2025550147", "(202) 555-0147"},
	{`[>=1000000]0.0,,"M";[>=1000]0.0,"K";0`, "1500", "1.5K"}, {`[>=1000000]0.0,,"M";[>=1000]0.0,"K";0`, "-15", "-15"}, {`[=1]"open";[=2]"paid"`, "2", "paid"},
	{`[>=10000000]##\,##\,##\,##0;[>=100000]##\,##\,##0;##,##0`, "1250000", "12,50,000"},
	{"[mm]:ss", "0.0911", "131:11"}, {"[h]:mm", "1.5625", "37:30"}, {"[ss].00", "0.0001", "08.64"}, {"mm:ss.0", "0.001", "01:26.4"}, {"mmmm", "45352", "March"},
}

func TestDisplaysANumber(t *testing.T) {
	for _, test := range displayCases {
		assert.Equal(t, test[2], Parse(test[0]).AppendReadings(nil, test[1], false)[0], "code=%s value=%s", test[0], test[1])
	}
}

func TestDisplaysADateAfterItsStandardForm(t *testing.T) {
	for code, expected := range map[string]string{
		`[$-F800]dddd\,\ mmmm\ dd\,\ yyyy`: "Friday, March 01, 2024", "DD.MM.YYYY": "01.03.2024", "ddd d mmm yy;@": "Fri 1 Mar 24", "mmmmm-yy": "M-24",
		"h:mm AM/PM": "1:05 PM", "hh:mm a/p": "01:05 p", "m/d/yy h:m:s": "3/1/24 13:5:7", "yyyymmdd": "20240301", `yyyy"年"m"月"d"日"`: "2024年3月1日",
	} {
		assert.Equal(t, []string{"2024-03-01 13:05:07", expected}, Parse(code).AppendReadings(nil, "45352.54521991", false), code)
	}
	assert.Equal(t, []string{"-1"}, Parse("yyyy").AppendReadings(nil, "-1", false))
}

func TestDisplaysTheBuiltInFormats(t *testing.T) {
	for id, expected := range map[int]string{
		0: "-5357.146", 1: "-5357", 3: "-5,357", 4: "-5,357.15", 5: "($5,357)", 8: "($5,357.15)", 10: "-535714.60%", 11: "-5.36E+03", 12: "-5357 1/7",
		37: "(5,357)", 40: "(5,357.15)", 41: "(5,357)", 42: "$ (5,357)", 43: "(5,357.15)", 44: "$ (5,357.15)", 48: "-5.4E+3", 49: "-5357.146",
	} {
		assert.Equal(t, expected, GetBuiltIn(id).AppendReadings(nil, "-5357.146", false)[0], "id=%d", id)
	}
	assert.Equal(t, []string{"2024-03-01", "3/1/2024"}, GetBuiltIn(14).AppendReadings(nil, "45352", false))
	assert.Equal(t, []string{"2024-03-01"}, GetBuiltIn(31).AppendReadings(nil, "45352", false))
}

func TestDisplaysAText(t *testing.T) {
	for code, expected := range map[string]string{`"REF"@`: "REFx1", `0;0;0;@" Ltd"`: "x1 Ltd", `0;0;0;"none"`: "none", "0.00": "x1", ";;;": "x1", codeByID[44]: "x1"} {
		assert.Equal(t, expected, Parse(code).FormatText("x1"), code)
		assert.Equal(t, expected != "x1", Parse(code).HasTextSection(), code)
	}
}

func FuzzFormat(f *testing.F) {
	for _, test := range displayCases {
		f.Add(test[0], test[1], false)
	}
	f.Fuzz(func(t *testing.T, code, stored string, is1904 bool) {
		format := Parse(code)
		readings := format.AppendReadings(nil, stored, is1904)
		require.NotEmpty(t, readings)
		require.Len(t, slices.Compact(slices.Sorted(slices.Values(readings))), len(readings))
		require.LessOrEqual(t, len(strings.Join(readings, "")), 4*len(stored)+64*len(code)+2048)
		require.LessOrEqual(t, len(format.FormatText(stored)), 2*len(stored)+len(code))
	})
}
