package extract

import (
	"html"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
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

func TestSearchesTheReplyAddressOfAnOutlookItemWithoutATransportHeader(t *testing.T) {
	knownbug.Run(t, "other.example", func(t *testing.T) {
		const oneOffProvider = "\x81\x2b\x1f\xa4\xbe\xa3\x10\x19\x9d\x6e\x00\xdd\x01\x0f\x54\x02"
		entry := pack(0, oneOffProvider, uint16(0), uint16(0x8001), encodeUTF16("Accounts\x00SMTP\x00pay@other.example\x00"))
		item := filesample.BuildMSG(filesample.Properties{0x1000001f: "Hello", 0x004f0102: pack(1, len(entry)+4, len(entry), entry)})
		assertPhrases(t, readContent(t, "a", item), "pay@other.example")
	})
}

func TestSeparatesASuperscriptInTheRTFBodyOfAnOutlookItem(t *testing.T) {
	knownbug.Run(t, "kickback1", func(t *testing.T) {
		const body = `{\rtf1 a kickback{\super 1}}`
		item := filesample.BuildMSG(filesample.Properties{0x10090102: pack(len(body)+12, len(body), "MELA", 0, body)})
		assertPhrases(t, readContent(t, "a", item), "kickback")
	})
}
