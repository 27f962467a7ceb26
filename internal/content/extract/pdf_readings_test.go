package extract

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func formatPage(operators string) string { return "BT /F 10 Tf 12 TL 100 700 Td " + operators + " ET" }

func readPage(t *testing.T, operators string) Result {
	return readContent(t, "a", filesample.BuildPDF(formatPage(operators)))
}

func readTwoPages(t *testing.T, first, second string) Result {
	file := filesample.PDF{
		PageEntries: "/Kids [<< /Contents 5 0 R >> << /Contents 6 0 R >>]",
		Objects:     []string{filesample.FormatStream("", formatPage(first)), filesample.FormatStream("", formatPage(second))},
	}
	return readContent(t, "a", file.Build())
}

// The files were written by LibreOffice 7.4 and Chromium.
func TestReadsWordsThatRealProgramsSplit(t *testing.T) {
	for name, phrases := range map[string][]string{
		"indic.pdf":               {"भारत सरकार के कार्यालय", "পরিচালক", "சென்னையில்"},
		"narrow_cells.pdf":        {"Acme CH9300762011623852957", "dana.weiss@north.example", "PowerPoint deck"},
		"soft_hyphen.pdf":         {"The kickback was paid as Beratungshonorar"},
		"deleted_paragraphs.docx": {"Commission Kickback of 5 percent to Zurich Payment"},
		"drop_down.odt":           {"Panama", "Zurich"},
	} {
		t.Run(name, func(t *testing.T) {
			result := readContent(t, name, loadTestdata(t, name))
			assertPhrases(t, result, phrases...)
			assert.Empty(t, result.UnsearchableParts)
		})
	}
}

func TestSearchesEachReadingOfAPDFInItsContext(t *testing.T) {
	formatScript := func(rise int, text string) string {
		return fmt.Sprintf(" /F 6 Tf %d Ts (%s) Tj /F 10 Tf 0 Ts ", rise, text)
	}
	for _, test := range []struct {
		name, operators string
		phrases         []string
	}{
		{"own hyphen", `(a secret third-) ' (party pay-) ' (ment was made) '`, []string{"a secret third-party payment", "payment was made"}},
		{"hyphen before a capital", `(by Pricewaterhouse-) ' (Coopers in Bern) '`, []string{"by PricewaterhouseCoopers in Bern", "Pricewaterhouse Coopers"}},
		{"superscript", `(on 21) '` + formatScript(4, "st") + `(March we paid) '`, []string{"on 21st March we paid"}},
		{"subscript and footnote", `(the CO) '` + formatScript(-3, "2") + `( emissions) Tj` + formatScript(4, "1"), []string{"the CO2 emissions"}},
		{"narrow cell", `(Dana) ' (Schmier) ' (geldzahl) ' (ung paid) '`, []string{"Dana Schmiergeldzahlung paid"}},
		{"full line before", `(IBAN) ' (CH930) ' (07620) ' (11623) ' (85295) ' (7) '`, []string{"CH9300762011623852957"}},
		{"address", `(write to dana.we) ' (iss@north.example now) '`, []string{"to dana.weiss@north.example now"}},
		{"drop cap drawn last", `20 0 Td (iemens paid a) ' (fee to an) ' (agent in Bern) ' -20 0 Td /F 30 Tf (S) Tj`, []string{"Siemens paid"}},
	} {
		t.Run(test.name, func(t *testing.T) { assertPhrases(t, readPage(t, test.operators), test.phrases...) })
	}
}

func TestDoesNotJoinTheLinesOfAPDFParagraph(t *testing.T) {
	assert.Equal(t, Result{Texts: []Text{{Name: "a", Text: "they kick\nback the ball"}}}, readPage(t, `(they kick) ' (back the ball) '`))
}

func TestJoinsAParagraphAcrossAPageBreak(t *testing.T) {
	for end, phrase := range map[string]string{"a wire": "a wire transfer was", "a wire-": "wiretransfer"} {
		result := readTwoPages(t, `(The agent asked) ' (for `+end+`) ' 0 -500 Td (Page 1 of 2) '`, `(Annual report) ' 0 -40 Td (transfer was made) ' (on Friday) '`)
		assertPhrases(t, result, phrase)
	}
}

func TestJoinsSingleLinesAcrossAPageBreak(t *testing.T) {
	assertPhrases(t, readTwoPages(t, `(The wire) ' 0 -500 Td (Page 1 of 2) '`, `(Annual report) ' 0 -40 Td (transfer was made) '`), "wire transfer")
}

func TestJoinsAColumnThatIsDrawnLineByLine(t *testing.T) {
	result := readPage(t, `(the wire) Tj 200 0 Td (a secret kick-) Tj -200 -12 Td (transfer was) Tj 200 0 Td (back to) Tj -200 -12 Td (made) Tj 200 0 Td (him) Tj`)
	assertPhrases(t, result, "the wire transfer was made", "a secret kickback to him")
}

// readUnicodeLine reads a page that draws the characters of text from the left.
func readUnicodeLine(t *testing.T, text string) Result {
	var codes strings.Builder
	for _, character := range text {
		fmt.Fprintf(&codes, "%04x", character)
	}
	return readContent(t, "a", filesample.PDF{
		Content:     "BT /G 10 Tf <" + codes.String() + "> Tj ET",
		FontEntries: "/G << /Subtype /Type0 /DescendantFonts [<< /DW 500 >>] /Encoding /Identity-H /ToUnicode 5 0 R >>",
		Objects:     []string{filesample.FormatStream("", "1 beginbfrange <0020> <07ff> <0020> endbfrange")},
	}.Build())
}

func TestOrdersRightToLeftLines(t *testing.T) {
	reverseText := func(text string) string {
		characters := []rune(text)
		slices.Reverse(characters)
		return string(characters)
	}
	for drawn, expected := range map[string]string{
		reverseText("בוצע אתמול") + " Siemens AG " + reverseText("תשלום לחברת"): "תשלום לחברת Siemens AG בוצע אתמול",
		"Siemens Healthineers " + reverseText("תשלום"):                          "תשלום Siemens Healthineers",
		"2024 " + reverseText("דוח שנתי"):                                       "דוח שנתי 2024",
		"to " + reverseText("חברת החשמל") + " now":                              "to חברת החשמל now",
		"תשלום לחברת החשמל":                                                     "תשלום לחברת החשמל",
		"דוח שנתי":                                                              "דוח שנתי",
	} {
		assertPhrases(t, readUnicodeLine(t, drawn), expected)
	}
}

func TestSearchesAVisibleSoftHyphenInBothReadings(t *testing.T) {
	assertPhrases(t, readUnicodeLine(t, "a third\u00adparty fee"), "a third-party fee", "a thirdparty fee")
}

func readLigature(t *testing.T, mappings, operators string) Result {
	return readContent(t, "a", filesample.PDF{
		Content: formatPage("/G 10 Tf " + operators),
		FontEntries: "/G << /Subtype /TrueType /FirstChar 32 /Widths [250] /FontDescriptor << /Flags 4 /MissingWidth 500 >> /ToUnicode 5 0 R >> " +
			"/L << /Subtype /Type0 /DescendantFonts [<< /DW 500 >>] /Encoding /Identity-H >>",
		Objects: []string{filesample.FormatStream("", "beginbfchar "+mappings+" endbfchar")},
	}.Build())
}

func TestListsAWordWithAnUnmappedLigature(t *testing.T) {
	for _, test := range []struct{ name, mappings, operators string }{
		{"private", "<35> <e001>", "(informa5on) Tj"},
		{"partly private", "<35> <0074e001>", "(informa5on) Tj"},
		{"omitted from a subset", "<41> <006f> <42> <006e>", "(BA5AB) Tj"},
		{"code of a tab", "<01> <006f> <02> <006e>", "<0201090102> Tj"},
		{"second space", "<20> <0020> <35> <0020>", "(the informa5on) Tj"},
		{"other font", "", "(informa) Tj /L 10 Tf <0001> Tj /G 10 Tf (on) Tj"},
		{"glyph index", "<35> <019f>", "(informa5on) Tj"},
		{"shifted bytes", "<35> <6600cf00>", "(o5cial) Tj"},
	} {
		assert.Equal(t, []string{"a: font without Unicode mapping"}, readLigature(t, test.mappings, test.operators).UnsearchableParts, test.name)
	}
	assert.Equal(t, Result{Texts: []Text{{Name: "a", Text: "final"}}}, readLigature(t, "<35> <fb01> <61> <0061>", "(5nal) Tj"))
}

func TestListsAFontWithAWrongButPlausibleMapping(t *testing.T) {
	knownbug.Run(t, `neither searched nor listed`, func(t *testing.T) {
		result := readLigature(t, "<61> <0061> <62> <0062> <63> <0063> <69> <0069> <6b> <0074>", "(kickback) Tj")
		assertSearchedOrListed(t, result, "kickback")
	})
}

func TestDoesNotRepeatTheLinesOfUnspacedText(t *testing.T) {
	result := readContent(t, "a", filesample.PDF{
		Content:     formatPage("/G 10 Tf " + strings.Repeat("<53174eac5e02> ' ", 3)),
		FontEntries: "/G << /Subtype /Type0 /DescendantFonts [<< >>] /Encoding /UniGB-UCS2-H >>",
	}.Build())
	assert.Equal(t, Result{Texts: []Text{{Name: "a", Text: "北京市\n北京市\n北京市"}}}, result)
}

func assertSearchedOrListed(t *testing.T, result Result, phrase string) {
	t.Helper()
	assert.True(t, len(result.UnsearchableParts) > 0 || hasPhrase(result, phrase), "neither searched nor listed")
}

func TestJoinsACenteredColumnThatIsDrawnLineByLine(t *testing.T) {
	result := readPage(t, `(the wire) Tj 200 0 Td (a secret fee) Tj -225 -12 Td (transfer was made) Tj 225 0 Td (went to him) Tj`)
	assertSearchedOrListed(t, result, "wire transfer")
}

// The second cell starts where the first ends, and neither is clipped.
func TestSeparatesTheWordsOfTouchingCells(t *testing.T) {
	result := readPage(t, `(paid) Tj ET BT 118.9 700 Td (kickback) Tj`)
	assertSearchedOrListed(t, result, "kickback")
}

func TestDoesNotJoinTheMiddleOfAPageWithTheNext(t *testing.T) {
	first := `200 0 Td (a wire) ' -200 -30 Td ` + strings.Repeat(`(It was) ' (paid.) ' 0 -30 Td `, 3)
	result := readTwoPages(t, first, `(transfer was) ' (made) '`)
	assert.Empty(t, result.UnsearchableParts)
	assertPhrases(t, result, "transfer was made")
	assert.False(t, hasPhrase(result, "wire transfer"))
}

func TestSeparatesACompoundAtALineEndBesideOtherReadings(t *testing.T) {
	const mark = ` /F 6 Tf 4 Ts (7) Tj /F 10 Tf 0 Ts `
	assertPhrases(t, readPage(t, `(It was paid to a third-) ' (party) '`+mark+`( in Bern) Tj`), "a third-party in Bern")
	assertPhrases(t, readPage(t, `(It was a kickback) '`+mark+`( third-) Tj (party audits had missed) '`), "kickback third-party audits")
	assertPhrases(t, readPage(t, `(Undisclosed) ' (third-) ' (party) ' (commissions) '`), "undisclosed third-party commissions")
	assertPhrases(t, readPage(t, `(Paid) ' (intercompany-) ' (reimbursement) ' (quarterly) '`), "paid intercompany-reimbursement quarterly")
}
