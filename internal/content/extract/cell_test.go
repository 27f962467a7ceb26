package extract

import (
	"fmt"
	"html"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

const excelXMLRoot = `<?xml version="1.0"?><Workbook xmlns="urn:schemas-microsoft-com:office:spreadsheet" xmlns:ss="urn:schemas-microsoft-com:office:spreadsheet">`

func formatSheetRecord(kind uint16, values ...any) string {
	return pack(kind, uint16(len(pack(values...))), pack(values...))
}

// buildRows returns a workbook in each format with the row "before", value, "after". A value that starts with a letter is a string.
func buildRows(formatCode, value string) map[string][]byte {
	code := html.EscapeString(formatCode)
	buildXLSX := func(cell string) []byte {
		return filesample.BuildOffice("xl/styles.xml", `<numFmt numFmtId="164" formatCode="`+code+`"/><cellXfs><xf/><xf numFmtId="164"/></cellXfs>`,
			"xl/sharedStrings.xml", "<si><t>before</t></si><si><t>after</t></si><si><t>"+value+"</t></si>",
			"xl/worksheets/sheet1.xml", `<row><c t="s"><v>0</v></c>`+cell+`<c t="s"><v>1</v></c></row>`)
	}
	formatLabel := func(style uint16, text string) string {
		return formatSheetRecord(0x204, 0, style, uint16(len(text)), "\x00", text)
	}
	contentByName := map[string][]byte{}
	valueType, record := "String", formatLabel(1, value)
	var number float64
	if _, err := fmt.Sscan(value, &number); err == nil {
		valueType, record = "Number", formatSheetRecord(0x203, 0, uint16(1), number)
		contentByName["number.xlsx"] = buildXLSX(`<c s="1"><v>` + value + `</v></c>`)
	} else {
		contentByName["shared.xlsx"] = buildXLSX(`<c s="1" t="s"><v>2</v></c>`)
		contentByName["inline.xlsx"] = buildXLSX(`<c s="1" t="inlineStr"><is><t>` + value + `</t></is></c>`)
		contentByName["formula.xlsx"] = buildXLSX(`<c s="1" t="str"><f>A9</f><v>` + value + `</v></c>`)
	}
	contentByName["book.xls"] = filesample.BuildCompoundFile(map[string]string{"Workbook": formatSheetRecord(0x809, uint16(0x600)) +
		formatSheetRecord(0x41e, uint16(164), uint16(len(formatCode)), "\x00", formatCode) + formatSheetRecord(0xe0, 0) + formatSheetRecord(0xe0, uint16(0), uint16(164)) +
		formatLabel(0, "before") + record + formatLabel(0, "after") + formatSheetRecord(0x0a)})
	for name, styles := range map[string][2]string{"cell.xml": {"", ` ss:StyleID="b"`}, "column.xml": {`<Column ss:Index="2" ss:Span="2" ss:StyleID="a"/>`, ` ss:Index="4"`}} {
		contentByName[name] = []byte(excelXMLRoot + `<Style ss:ID="a"><NumberFormat ss:Format="` + code + `"/></Style><Style ss:ID="b" ss:Parent="a"/><Table>` +
			styles[0] + `<Row><Cell><Data ss:Type="String">before</Data></Cell><Cell` + styles[1] + `><Data ss:Type="` + valueType + `">` + value +
			`</Data></Cell><Cell><Data ss:Type="String">after</Data></Cell></Row></Table></Workbook>`)
	}
	return contentByName
}

func TestSearchesEachReadingOfACellInItsRow(t *testing.T) {
	for _, test := range [][]string{
		{`"INV-"0`, "70001", "INV-70001", "70001"},
		{"#,##0.00", "5357.142857", "5,357.14", "5357.142857"},
		{"$#,##0", "8250000", "$8,250,000", "8250000"},
		{"$#,##0.00", "2000", "$2,000.00", "2000", "2000.00"},
		{`#,##0.0,"K"`, "1250000", "1,250.0K", "1250000", "1250.0K"},
		{"0.0%", "0.12345", "12.3%", "0.12345", "12.345%"},
		{"000-00-0000", "78051120", "078-05-1120", "78051120"},
		{"# ?/?", "7.25", "7 1/4", "7.25"},
		{"[mm]:ss", "0.0911", "131:11", "0.0911"},
		{`\O\V\E\R\D\U\E`, "5", "OVERDUE", "5"},
		{"mmmm d, yyyy", "45352", "2024-03-01", "March 1, 2024"},
		{`"REF"@`, "x7001", "REFx7001", "x7001"},
	} {
		for name, content := range buildRows(test[0], test[1]) {
			t.Run(test[0]+name, func(t *testing.T) {
				result := readContent(t, name, content)
				assert.Contains(t, listWords(result), joinWords("before "+test[2]+" after"))
				for _, text := range test[3:] {
					assertPhrases(t, result, "before "+text+" after")
					// A search for one reading alone is a certain match. It ignores the grouping of digits.
					assert.Contains(t, joinWords(strings.ReplaceAll(result.Texts[0].Text, ",", "")), joinWords(strings.ReplaceAll(text, ",", "")))
				}
				assert.Empty(t, result.UnsearchableParts)
			})
		}
	}
}

func TestReadsAllCellsBeyondTheLimitOfAlternatives(t *testing.T) {
	const maxFileBytes, cellCount = 8 << 20, 50_000
	content := filesample.BuildOffice("xl/styles.xml", `<cellXfs><xf numFmtId="4"/></cellXfs>`,
		"xl/worksheets/sheet1.xml", strings.Repeat("<c><v>1234</v></c>", cellCount)+"<c><v>5678.125</v></c>")
	result, _ := readWithinMemory(t, File{Name: "a", Content: content}, maxFileBytes)
	assert.Equal(t, []string{"a: too large"}, result.UnsearchableParts)
	assert.True(t, strings.HasSuffix(result.Texts[0].Text, "5,678.13\n\n\n1234.00\n1234\n5678.125\n5678.13"))
	assert.Empty(t, readContent(t, "a", content).UnsearchableParts)
}

func TestCellWithOneReadingHasNoAlternative(t *testing.T) {
	for _, test := range [][2]string{{"General", "1234.5"}, {"$0.00", "12.25"}, {"@", "word"}, {`_(0_);_(0_);_(0_);_(@_)`, "word"}, {"yyyy-mm-dd", "45352"}} {
		for name, content := range buildRows(test[0], test[1]) {
			assert.Empty(t, readContent(t, name, content).Texts[0].Alternatives, "code=%s name=%s", test[0], name)
		}
	}
}

func TestSearchesTheValueOfAnOpenDocumentCellInItsRow(t *testing.T) {
	for cell, phrases := range map[string][]string{
		`<table:table-cell office:value="0.125"><text:p>13<text:s/>%</text:p></table:table-cell>`:           {"13%", "0.125"},
		`<table:table-cell office:date-value="2024-03-01"><text:p>1. März 2024</text:p></table:table-cell>`: {"1. März 2024", "2024-03-01"},
		`<table:table-cell office:value="48151"/>`:                                                          {"48151"},
	} {
		result := readContent(t, "a", []byte("<office:document><text:p>before</text:p>"+cell+"<text:p>after</text:p></office:document>"))
		for _, text := range phrases {
			assertPhrases(t, result, "before "+text+" after")
		}
	}
}

func TestListsAFormulaWithoutAResult(t *testing.T) {
	const recalculation = `<calcPr fullCalcOnLoad="1"/>`
	buildXLSX := func(properties, cell string) string {
		return string(filesample.BuildOffice("xl/workbook.xml", properties, "xl/worksheets/sheet1.xml", "<row>"+cell+"<c><v>0</v></c><c/></row>"))
	}
	buildODS := func(cell string) string { return "<office:document>" + cell + "<table:table-cell/></office:document>" }
	const emptyResult, sum, emptyLiteral = "\x03\x00\x00\x00\x00\x00\xff\xff", "\x1e\x01\x00\x1e\x01\x00\x03", "\x17\x00\x00"
	formatFormula := func(result, formula string) string {
		return formatSheetRecord(0x06, 0, uint16(0), result, uint16(0), 0, uint16(len(formula)), formula)
	}
	buildXLS := func(records string) string {
		return string(filesample.BuildCompoundFile(map[string]string{"Workbook": formatSheetRecord(0x809, uint16(0x600)) + records + formatSheetRecord(0x0a)}))
	}
	for index, test := range []struct {
		content  string
		isListed bool
	}{
		{buildXLSX("", "<c><f>SUM(B1:B2)</f><v></v></c>"), true},
		{buildXLSX("", `<c t="str"><f>A1</f></c>`), true},
		{buildXLSX(recalculation, "<c><f>A1</f><v>0</v></c>"), true},
		{buildXLSX(recalculation, "<c><f>A1</f><v>7</v></c>"), false},
		{buildXLSX("", "<c><f>A1</f><v>0</v></c>"), false},
		{buildXLSX("", `<c t="str"><f>""</f><v/></c>`), false},
		{buildXLSX("", `<c t="inlineStr"><f>A1</f><is><t>a</t></is></c><xm:f>A1</xm:f>`), false},
		{buildXLS(formatFormula(emptyResult, sum)), true},
		{buildXLS(formatFormula(emptyResult, emptyLiteral)), false},
		{buildXLS(formatFormula(emptyResult, sum) + formatFormula(pack(2.0), sum)), false},
		{buildXLS(formatSheetRecord(0x5e, uint16(0)) + formatFormula(pack(0.0), sum)), true},
		{buildXLS(formatFormula(pack(0.0), sum)), false},
		{buildODS(`<table:table-cell table:formula="of:=1+1"/>`), true},
		{buildODS(`<table:table-cell table:formula="of:=1+1" office:value="2"/>`), false},
		{buildODS(`<table:table-cell table:formula="of:=[.A1]"><text:p/></table:table-cell>`), false},
		{excelXMLRoot + `<Cell ss:Formula="=1+1"/></Workbook>`, true},
		{excelXMLRoot + `<Cell ss:Formula="=1+1"><Data ss:Type="Number"></Data></Cell></Workbook>`, true},
		{excelXMLRoot + `<Cell ss:Formula="=RC[1]"><Data ss:Type="String"></Data></Cell><Cell/></Workbook>`, false},
	} {
		var expected []string
		if test.isListed {
			expected = []string{"a: formula without result"}
		}
		result := readContent(t, "a", []byte(test.content))
		assert.Equal(t, expected, result.UnsearchableParts, "index=%d", index)
		assert.Empty(t, result.MissingDateReason)
	}
}

func TestSearchesTheNamedFormatsAndTheDatesOfExcelXML(t *testing.T) {
	for _, test := range [][4]string{
		{"Currency", "Number", "1250.5", "$1,250.50"}, {"Percent", "Number", "0.125", "12.50%"}, {"Yes/No", "Number", "0", "No"},
		{"Medium Date", "DateTime", "2024-03-01T00:00:00.000", "01-Mar-24"}, {"General", "DateTime", "2024-03-01T08:30:00.000", "2024-03-01 08:30"},
		{"[h]:mm", "DateTime", "1900-01-01T13:30:00.000", "37:30"}, {"General", "Boolean", "1", "TRUE"},
	} {
		assertPhrases(t, readContent(t, "a", []byte(excelXMLRoot+`<Style ss:ID="a"><NumberFormat ss:Format="`+test[0]+`"/></Style>`+
			`<Row ss:StyleID="a"><Cell><Data ss:Type="`+test[1]+`">`+test[2]+"</Data></Cell></Row></Workbook>")), test[2], test[3])
	}
}

func TestSearchesWhatFollowsAPlaceholderOfAMaster(t *testing.T) {
	const shapes = `<p:sp><p:ph type="title"/><a:p><a:t>promptword</a:t></a:p></p:sp><p:graphicFrame><a:tbl><a:p><a:t>tableword</a:t></a:p></a:tbl></p:graphicFrame>`
	for _, name := range []string{"ppt/slideMasters/slideMaster1.xml", "ppt/slideLayouts/slideLayout1.xml", "ppt/notesMasters/notesMaster1.xml"} {
		result := readContent(t, "a", filesample.BuildOffice(name, shapes))
		assertPhrases(t, result, "tableword")
		assert.NotContains(t, listWords(result), joinWords("promptword"))
	}
}

func TestSearchesTheNamesOfSlidesAndTrendLines(t *testing.T) {
	result := readContent(t, "a", []byte(`<office:document><draw:page draw:name="page1"/><draw:page draw:name="Zebra plan"/>`+
		`<style:chart-properties loext:regression-name="Rebate trend"/></office:document>`))
	assert.Equal(t, "Zebra plan\nRebate trend", result.Texts[0].Text)
}

func TestSearchesTheLabelsOfAChart(t *testing.T) {
	const (
		labels = `<c:dLbls><c:numFmt formatCode="$0.0,,&quot;M&quot;" sourceLinked="0"/><c:showVal val="1"/></c:dLbls>`
		values = `<c:val><c:numCache><c:formatCode>#,##0.00</c:formatCode><c:pt><c:v>2345678</c:v></c:pt><c:pt><c:v>7037034</c:v></c:pt></c:numCache></c:val>`
		dates  = `<c:cat><c:numCache><c:formatCode>m/d/yyyy</c:formatCode><c:pt><c:v>45352</c:v></c:pt></c:numCache></c:cat>`
	)
	readChart := func(chart string) Result {
		return readContent(t, "a", filesample.BuildOffice("ppt/charts/chart1.xml", "<c:chartSpace>"+chart+"</c:chartSpace>"))
	}
	for chart, phrases := range map[string][]string{
		"<c:barChart><c:ser>" + labels + values + "</c:ser></c:barChart>":                                                                                          {"$2.3M", "$7.0M", "2345678"},
		"<c:barChart><c:ser>" + values + "</c:ser>" + labels + "</c:barChart>":                                                                                     {"$2.3M", "2,345,678.00"},
		"<c:pieChart><c:ser>" + values + `</c:ser><c:dLbls><c:showPercent val="1"/></c:dLbls></c:pieChart>`:                                                        {"25%", "75%"},
		"<c:lineChart><c:ser>" + dates + `</c:ser></c:lineChart><c:dateAx><c:numFmt formatCode="mmm-yy"/></c:dateAx>`:                                              {"2024-03-01", "Mar-24"},
		`<cx:numDim><cx:lvl><cx:pt>2345678</cx:pt></cx:lvl></cx:numDim><cx:dataLabels><cx:numFmt formatCode="0.0,,\M"/><cx:visibility value="1"/></cx:dataLabels>`: {"2.3M"},
	} {
		assertPhrases(t, readChart(chart), phrases...)
	}
	for _, chart := range []string{
		"<c:barChart><c:ser>" + values + "</c:ser>" + strings.Replace(labels, `val="1"`, `val="0"`, 1) + "</c:barChart>",
		"<c:barChart><c:ser>" + values + "</c:ser></c:barChart><c:lineChart>" + labels + "</c:lineChart>",
	} {
		assert.False(t, hasPhrase(readChart(chart), "$2.3M"), chart)
	}
}

func FuzzCellsAndCharts(f *testing.F) {
	f.Add(`<Style ss:ID="a"><NumberFormat ss:Format="0.0"/></Style><Column ss:Span="3" ss:StyleID="a"/><Row><Cell ss:Index="2"><Data ss:Type="Number">1</Data></Cell></Row>`)
	f.Add(`<pieChart><ser><dLbls><numFmt formatCode="0%"/><showPercent val="1"/></dLbls><val><formatCode>0</formatCode><pt><v>1</v></pt></val></ser></pieChart>`)
	f.Add(`<numFmt numFmtId="1" formatCode="a@"/><cellXfs><xf numFmtId="1"/></cellXfs><c t="inlineStr"><f/><is><t>a</t></is></c><table-cell value="1"><p>2</p></table-cell>`)
	f.Add(`<number-style name="a"><number decimal-places="1"/><text>%</text></number-style><style name="b" family="chart" data-style-name="a">` +
		`<chart-properties data-label-number="value"/></style><chart><series style-name="b"/><table-row><table-cell value="1"/></table-row></chart>`)
	f.Fuzz(func(t *testing.T, content string) {
		// Without the guard of addPart, a panic fails the test.
		x := &extraction{ctx: t.Context(), extractor: New(nil), part: &part{isInValues: map[string]bool{}},
			remainingMemoryBytes: 1 << 26, remainingTextBytes: 1 << 20, remainingDecodedBytes: 1 << 22, remainingCellAlternativeBytes: 1 << 10}
		book := newWorkbook(x)
		for _, handler := range []xmlHandler{book, x.selectOfficeHandler("xl/worksheets/a.xml", book), x.selectOfficeHandler("xl/charts/a.xml", book),
			newExcelXMLHandler(x), x.readChartLabels(newOpenDocumentHandler(x, map[string]bool{}))} {
			require.NoError(t, x.recordFailure(x.scanXML(strings.NewReader(content), handler)))
		}
		text := x.part.joinText()
		for _, alternative := range text.Alternatives {
			assert.True(t, alternative.IsValid(len(text.Value)))
		}
	})
}

func TestSearchesTheLabelsOfAnOpenDocumentChart(t *testing.T) {
	const (
		amount = `<number:currency-style style:name="N1"><number:currency-symbol>$</number:currency-symbol><number:number number:decimal-places="1" ` +
			`number:min-integer-digits="1" number:grouping="true" number:display-factor="1000"/><number:text>K</number:text></number:currency-style>`
		share = `<number:percentage-style style:name="N2"><number:number number:decimal-places="1"/><number:text>%</number:text></number:percentage-style>`
		table = `<table:table-row><table:table-cell office:value="2345678"/></table:table-row><table:table-row><table:table-cell office:value="7037034"/></table:table-row>`
	)
	readChart := func(content string) Result {
		return readContent(t, "a", []byte("<office:document>"+amount+share+content+"</office:document>"))
	}
	formatStyle := func(label string) string {
		return `<style:style style:name="ch1" style:family="chart" style:data-style-name="N1" style:percentage-data-style-name="N2">` +
			`<style:chart-properties chart:data-label-number="` + label + `"/></style:style>`
	}
	chart := `<office:chart><chart:series chart:style-name="ch1"/>` + table + "</office:chart>"
	assertPhrases(t, readChart(formatStyle("value")+chart), "$2,345.7K", "$7,037.0K")
	assertPhrases(t, readChart(formatStyle("percentage")+chart), "25.0%", "75.0%")
	assertPhrases(t, readChart(strings.Replace(amount, ">K<", ">%<", 1)+formatStyle("value")+chart), "$2,345.7%")
	assert.False(t, hasPhrase(readChart(formatStyle("none")+chart), "$2,345.7K"))
	assert.False(t, hasPhrase(readChart(formatStyle("value")+table), "$2,345.7K"))
}

func TestSearchesTheConditionalFormatAndTheLocalMonthOfACell(t *testing.T) {
	knownbug.Run(t, `(?s)"2.3M" is not in.*"März 2024" is not in`, func(t *testing.T) {
		assertPhrases(t, readContent(t, "a", filesample.BuildOffice("xl/styles.xml", `<dxfs><dxf><numFmt numFmtId="164" formatCode="0.0,,\M"/></dxf></dxfs>`,
			"xl/worksheets/sheet1.xml", `<c r="A1"><v>2345678</v></c><conditionalFormatting sqref="A1">`+
				`<cfRule type="cellIs" dxfId="0" operator="greaterThan"><formula>0</formula></cfRule></conditionalFormatting>`)), "2.3M")
		assertPhrases(t, readCell(t, "", "[$-407]mmmm yyyy", "45352"), "März 2024")
	})
}
