package extract

import (
	"html"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

func TestSearchesTheWordAfterEachCodeOfAPageHeader(t *testing.T) {
	for _, code := range []string{"&K01+000", "&K03-049", "&KFF0000", `&"-,Bold"&14`, "&B"} {
		sheet := "<headerFooter><oddHeader>" + html.EscapeString("&C"+code+"Confidential") + "</oddHeader></headerFooter>"
		assertPhrases(t, readContent(t, "a", filesample.BuildOffice("xl/workbook.xml", "", "xl/worksheets/sheet1.xml", sheet)), "Confidential")
	}
}

func TestSearchesTheCurrencyAndTheExponentOfANumber(t *testing.T) {
	for _, test := range [][3]string{
		{`[$CHF-807]\ #,##0.00`, "1250", "CHF 1250.00"},
		{`#,##0.00\ [$USD];[Red]\-#,##0.00\ [$USD]`, "-3", "3.00 USD"},
		{`0\ [$kr.-406]`, "12", "12 kr"},
		{"0.00E+00", "98760000", "9.88E+07"},
		{"0.0e-0", "0.00125", "1.3E-3"},
		{"0.00E+00", "9999", "1.00E+04"},
		{"0.00E+00", "0", "0.00E+00"},
		{"##0.0E+0", "12500", "12.5E+3"},
		{"0.00 EUR", "5", "5.00 EUR"},
	} {
		t.Run(test[0], func(t *testing.T) { assertPhrases(t, readCell(t, "", test[0], test[1]), test[2]) })
	}
	assert.NotContains(t, listWords(readCell(t, "", "[$-409][Red]0", "5")), joinWords("409"))
}

func TestSearchesTheValueOfACellWithoutText(t *testing.T) {
	for _, cells := range []string{
		`<table:table-cell office:value="48151"><text:p/></table:table-cell><table:table-cell><text:p>next</text:p></table:table-cell>`,
		`<table:table-cell office:value="48151"/>`,
		`<table:covered-table-cell office:value="48151"/>`,
		`<table:table-cell office:string-value="48151"/>`,
		`<table:tracked-changes><table:previous><table:change-track-table-cell office:value="48151"/></table:previous></table:tracked-changes>`,
	} {
		assertPhrases(t, readContent(t, "a", []byte("<office:document>"+cells+"</office:document>")), "48151")
	}
}

func TestSearchesTheHeaderAndTheFooterOfHandoutsAndNotes(t *testing.T) {
	formatShape := func(kind, text string) string {
		return `<p:sp><p:ph type="` + kind + `"/><a:p><a:t>` + text + "</a:t></a:p></p:sp>"
	}
	for _, name := range []string{"ppt/handoutMasters/handoutMaster1.xml", "ppt/notesMasters/notesMaster1.xml"} {
		master := formatShape("hdr", "headerword") + formatShape("ftr", "footerword") + formatShape("body", "promptword")
		result := readContent(t, "a", filesample.BuildOffice("ppt/presentation.xml", "", name, master))
		assertPhrases(t, result, "headerword", "footerword")
		assert.NotContains(t, listWords(result), joinWords("promptword"))
	}
}

// formatOneOffEntry returns the entry id of an address that is in no address book.
func formatOneOffEntry(name, address string, isUnicode bool) string {
	const provider = "\x81\x2b\x1f\xa4\xbe\xa3\x10\x19\x9d\x6e\x00\xdd\x01\x0f\x54\x02"
	text := name + "\x00SMTP\x00" + address + "\x00"
	if isUnicode {
		return pack(0, provider, uint16(0), uint16(0x8001), encodeUTF16(text))
	}
	return pack(0, provider, uint16(0), uint16(1), text)
}

func formatEntryList(entries ...string) (list string) {
	for _, entry := range entries {
		list += pack(len(entry), entry, strings.Repeat("\x00", -len(entry)&3))
	}
	return pack(len(entries), len(list), list)
}

func TestSearchesTheReplyAddressOfAnOutlookItemWithoutATransportHeader(t *testing.T) {
	list := formatEntryList(formatOneOffEntry("Accounts", "pay@other.example", true), formatOneOffEntry("Z\xfcrich", "b@third.example", false),
		formatOneOffEntry("Ā", "c@fourth.example", true))
	properties := filesample.Properties{0x1000001f: "Hello", 0x004f0102: list}
	for _, item := range [][]byte{filesample.BuildMSG(properties), filesample.BuildTNEF(properties)} {
		result := readContent(t, "a", item)
		assertPhrases(t, result, "Accounts", "pay@other.example", "Zürich", "b@third.example", "c@fourth.example")
		assert.Empty(t, result.UnsearchableParts)
	}
}

func FuzzOutlookEntryList(f *testing.F) {
	f.Add(formatEntryList(formatOneOffEntry("a", "b@example", true), formatOneOffEntry("c", "d@example", false)))
	f.Fuzz(func(t *testing.T, list string) {
		result := readContent(t, "a", filesample.BuildMSG(filesample.Properties{0x1000001f: "Hello", 0x004f0102: list}))
		assert.NotContains(t, result.UnsearchableParts, ReasonDamaged.FormatPart("a"))
		assertPhrases(t, result, "Hello")
	})
}

func TestSearchesTheMembersOfAnOutlookDistributionList(t *testing.T) {
	item := filesample.BuildCompoundFile(map[string]string{
		"__substg1.0_80051102":          pack(0, 0, 0, 0),
		"__substg1.0_80051102-00000000": formatOneOffEntry("Dana Weiss", "dana@other.example", true),
		"__substg1.0_80051102-00000001": formatOneOffEntry("Bob", "bob@other.example", false),
	})
	assertPhrases(t, readContent(t, "a", item), "Dana Weiss", "dana@other.example", "bob@other.example")
}

func buildItemWithRTFBody(plainText, body string) []byte {
	return filesample.BuildMSG(filesample.Properties{0x1000001f: plainText, 0x10090102: pack(len(body)+12, len(body), "MELA", 0, body)})
}

func TestSeparatesASuperscriptInTheRTFBodyOfAnOutlookItem(t *testing.T) {
	for body, phrases := range map[string][]string{
		`a kickback{\super 1}`:                           {"kickback", "kickback1"},
		`a kickback\chftn x`:                             {"a kickback"},
		`a {\v note}kickback`:                            {"kickback"},
		`a {\deleted kickback}{\revised fee} was paid`:   {"a kickback was paid", "a fee was paid"},
		`the wire {\revised or cheque }transfer arrived`: {"wire transfer", "cheque transfer"},
	} {
		for _, plainText := range []string{"", "a kickback1"} {
			assertPhrases(t, readContent(t, "a", buildItemWithRTFBody(plainText, `{\rtf1 `+body+`}`)), phrases...)
		}
	}
}

func TestRTFBodyWithOneReadingIsNotRepeated(t *testing.T) {
	result := readContent(t, "a", buildItemWithRTFBody("see a link.", `{\rtf1 see {\b a} {\cs5 link}.}`))
	assert.Equal(t, 1, strings.Count(result.Texts[0].Text, "link"))
}

func TestSearchesAnRTFBodyWithAMillionLines(t *testing.T) {
	const maxFileBytes = 87 << 20 // The default of a node with peers.
	content := buildItemWithRTFBody("", `{\rtf1 `+strings.Repeat(`a\par `, 1_000_000)+`kickback}`)
	result, _ := readWithinMemory(t, File{Name: "a", Content: content}, maxFileBytes)
	assert.Empty(t, result.UnsearchableParts)
	assert.True(t, slices.ContainsFunc(result.Texts, func(text Text) bool { return strings.Contains(text.Text, "kickback") }))
}
