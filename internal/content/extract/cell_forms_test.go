package extract

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

func TestSearchesTheDigitsOfACellWithoutItsPunctuation(t *testing.T) {
	for _, test := range [][3]string{
		{"000-00-0000", "78051120", "078051120"}, {"00000-0000", "5011234", "005011234"}, {`"INV"00000`, "42", "00042"},
		{"#,###.00", "0.5", "0.50"}, {"#,##0.00", "1250.5", "1250.50"}, {"$#,##0", "5357.6", "5358"},
	} {
		for name, content := range buildRows(test[0], test[1]) {
			assert.Contains(t, readContent(t, name, content).Texts[0].Text, test[2], "code=%s name=%s", test[0], name)
		}
	}
}

func TestSearchesATimeWithADecimalComma(t *testing.T) {
	assertPhrases(t, readCell(t, "", "dd.mm.yyyy hh:mm:ss,000", "45352.5"), "2024-03-01 12:00:00", "01.03.2024 12:00:00,000")
}

func TestGeneralDisplaysTheTextOfACell(t *testing.T) {
	for name, content := range buildRows(`#,##0;(#,##0);"-";General`, "word") {
		assert.Contains(t, listWords(readContent(t, name, content)), joinWords("before word after"), name)
	}
}

func TestAlternativesOfCellsYieldTheirMemoryToText(t *testing.T) {
	const maxFileBytes, cellCount, textCount = 8 << 20, 35_000, 1_600
	content := filesample.BuildOffice("xl/styles.xml", `<cellXfs><xf numFmtId="4"/></cellXfs>`, "xl/worksheets/sheet1.xml",
		strings.Repeat("<c><v>1234</v></c>", cellCount)+
			strings.Repeat(`<c t="str"><v>`+strings.Repeat("some text ", 100)+"</v></c>", textCount)+`<c t="str"><v>lastword</v></c>`)
	result, _ := readWithinMemory(t, File{Name: "a", Content: content}, maxFileBytes)
	assert.Equal(t, []string{"a: too large"}, result.UnsearchableParts)
	assert.Equal(t, 1, strings.Count(result.Texts[0].Text, "lastword"))
}

func TestChartsDoNotAccumulateTheMemoryOfTheirValues(t *testing.T) {
	const maxFileBytes, chartCount, pointCount = 3 << 20, 12, 5_000
	var officeParts []string
	for index := range chartCount {
		officeParts = append(officeParts, fmt.Sprintf("xl/charts/chart%d.xml", index),
			"<chartSpace><ser><numCache>"+strings.Repeat("<pt><v>1</v></pt>", pointCount)+"</numCache></ser></chartSpace>")
	}
	openDocumentChart := "<chart><table-row>" + strings.Repeat(`<table-cell value="1"/>`, pointCount) + "</table-row></chart>"
	for name, content := range map[string][]byte{
		"a.xlsx": filesample.BuildOffice(officeParts...),
		"a.fods": []byte("<office:document>" + strings.Repeat(openDocumentChart, chartCount) + "</office:document>"),
	} {
		result, _ := readWithinMemory(t, File{Name: name, Content: content}, maxFileBytes+len(content)*2)
		assert.Empty(t, result.UnsearchableParts)
	}
}

func TestDisplayedDatesOfTwoCellsFormNoThirdDate(t *testing.T) {
	result := readContent(t, "a", filesample.BuildOffice("xl/styles.xml", `<numFmt numFmtId="164" formatCode="mm/dd/yyyy"/><cellXfs><xf numFmtId="164"/></cellXfs>`,
		"xl/worksheets/sheet1.xml", `<row><c><v>45352</v></c><c t="str"><v>paid</v></c></row><row><c><v>45021</v></c><c t="str"><v>due</v></c></row>`))
	for _, date := range []string{"2024-03-01", "03/01/2024", "2023-04-05", "04/05/2023"} {
		assert.Contains(t, listWords(result), joinWords(date))
	}
	assert.False(t, hasPhrase(result, "2024-04-05"))
}

func TestEachDisplayedDateIsOneNote(t *testing.T) {
	const firstSerial, dayCount = 43353, 2000
	var cells strings.Builder
	for day := range dayCount {
		fmt.Fprintf(&cells, "<c><v>%d</v></c>", firstSerial+day)
	}
	result := readContent(t, "a", filesample.BuildOffice("xl/styles.xml", `<cellXfs><xf numFmtId="14"/></cellXfs>`,
		"xl/worksheets/sheet1.xml", strings.Repeat(cells.String(), 3)))
	assert.Equal(t, 1, strings.Count(result.Texts[0].Text, "\n3/1/2024"))
}
