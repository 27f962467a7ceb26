package extract

import (
	"archive/tar"
	"bytes"
	"encoding/base64"
	"fmt"
	"html"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/encoded"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/phrase"
)

func TestListsAMetafileUnlessItIsAPreview(t *testing.T) {
	const (
		relationships = `<Relationship Id="rId1" Target="media/image1.emf"/><Relationship Id="rId2" Target="embeddings/book.xlsx"/>` +
			`<Relationship Id="rId3" Target="file:///book.xlsx" TargetMode="External"/>`
		picture = `<pic:pic><a:blip r:embed="rId1"/></pic:pic>`
		object  = `<w:object><v:shape><v:imagedata r:id="rId1"/></v:shape><o:OLEObject r:id="rId2"/></w:object>`
	)
	for body, isListed := range map[string]bool{
		picture: true, object: false, object + picture: true, picture + object: true, strings.Replace(object, "rId2", "rId3", 1): true,
		`<p:oleObj r:id="rId2">` + picture + `</p:oleObj>`: false, `<oleObject r:id="rId2"><objectPr r:id="rId1"/></oleObject>`: false,
	} {
		result := readContent(t, "a", filesample.BuildOffice("word/document.xml", "<w:t>body</w:t>"+body, "word/_rels/document.xml.rels", relationships,
			"word/media/image1.emf", "\x01\x00\x00\x00\x00\x00", "word/embeddings/book.xlsx", string(filesample.Build("xlsx", "fee"))))
		assert.Equal(t, isListed, slices.Contains(result.UnsearchableParts, "a/image1.emf: unsupported format"), body)
	}
}

func TestSearchesADocumentBeforeAndAfterItsTrackedChanges(t *testing.T) {
	markup := strings.NewReplacer("(", "<w:r><w:t>", ")", "</w:t></w:r>", "[", "<w:del><w:r><w:delText>", "]", "</w:delText></w:r></w:del>",
		"{", "<w:ins><w:r><w:t>", "}", "</w:t></w:r></w:ins>", "¶", "</w:p><w:p>")
	for body, phrases := range map[string][]string{
		"(pay )[5]{2}(0000 now)":                          {"pay 50000 now", "pay 20000 now"},
		"(pay ){1}(500 now)":                              {"pay 500 now", "pay 1500 now"},
		"(the )[secret ](fee)":                            {"the secret fee", "the fee"},
		"[one]¶[two]¶[three]":                             {"one two three"},
		"[Acme]<w:del><w:r><w:tab/></w:r></w:del>[Bern]":  {"Acme Bern"},
		"[Acme]<w:r><w:br/></w:r>[Bern]":                  {"Acme Bern"},
		"(kick)<w:del><w:r><w:br/></w:r></w:del>(back)":   {"kickback", "kick back"},
		"[third]<w:del><w:noBreakHyphen/></w:del>[party]": {"third-party"},
	} {
		assertPhrases(t, readContent(t, "a", filesample.BuildOffice("word/document.xml", "<w:p>"+markup.Replace(body)+"</w:p>")), phrases...)
	}
	const info = "<office:change-info><dc:creator>Dana</dc:creator></office:change-info>"
	assertPhrases(t, readContent(t, "a", []byte(`<office:document><text:tracked-changes>`+
		`<text:changed-region text:id="a"><text:deletion>`+info+`<text:p>5</text:p></text:deletion></text:changed-region>`+
		`<text:changed-region text:id="b"><text:insertion>`+info+`</text:insertion></text:changed-region></text:tracked-changes>`+
		`<text:p>pay <text:change text:change-id="a"/><text:change-start text:change-id="b"/>2<text:change-end text:change-id="b"/>0000 now</text:p>`+
		`</office:document>`)), "pay 50000 now", "pay 20000 now")
}

func TestJoinsADropCapWithItsWord(t *testing.T) {
	const body = `<w:p><w:t>Title</w:t></w:p><w:p><w:framePr w:dropCap="drop"/><w:t>%s</w:t></w:p><w:p><w:t>%s</w:t></w:p><w:p><w:t>next</w:t></w:p>`
	assertPhrases(t, readContent(t, "a", filesample.BuildOffice("word/document.xml", fmt.Sprintf(body, "S", "iemens"))), "Title Siemens next")
	assertPhrases(t, readContent(t, "a", filesample.BuildOffice("word/document.xml", fmt.Sprintf(body, "A", "bribe"))), "A bribe")
}

func readCell(t *testing.T, properties, formatCode, value string) Result {
	return readContent(t, "a", filesample.BuildOffice("xl/workbook.xml", properties,
		"xl/styles.xml", `<numFmt numFmtId="164" formatCode="`+html.EscapeString(formatCode)+`"/><cellXfs><xf numFmtId="164"/></cellXfs>`,
		"xl/worksheets/sheet1.xml", `<row><c s="0"><v>`+value+`</v></c></row>`))
}

func TestAnExtensionDoesNotResetTheDateSystem(t *testing.T) {
	result := readCell(t, `<workbookPr date1904="1"/><x15:workbookPr chartTrackingRefBase="1"/>`, "yyyy-mm-dd", "43890")
	assert.Equal(t, Result{Texts: []Text{{Name: "a", Text: "2024-03-01"}}}, result)
}

func TestSearchesANumberAsItsValueAndAsDisplayed(t *testing.T) {
	for _, test := range []struct {
		formatCode, value string
		phrases           []string
	}{
		{"00000000", "12500", []string{"12500", "00012500"}},
		{"00000", "1.25E3", []string{"1250", "01250"}},
		{"#,##0.00 CHF", "12500", []string{"12500", "12500.00 CHF"}},
		{"USD #,##0;[Red]-USD #,##0", "12500", []string{"USD 12500"}},
		{"General USD", "12.5", []string{"12.5 USD"}},
		{`[<=9999999]###\-####;\(###\)\ ###\-####`, "2025550147", []string{"2025550147", "(202) 555-0147"}},
		{"000-00-0000", "78051120", []string{"78051120", "078-05-1120"}},
		{"000.000.000", "1234567", []string{"001.234.567"}},
		{`"INV"0000`, "42", []string{"42", "INV0042"}},
		{"0.00", "1234.565", []string{"1234.565", "1234.57"}},
		{"0%", "0.125", []string{"0.125", "12.5%", "13%"}},
		{"[$-409]d mmm yyyy;@", "45352", []string{"2024-03-01"}},
		{"yyyy-mm-dd hh:mm:ss.000", "45352.5", []string{"2024-03-01 12:00:00"}},
	} {
		t.Run(test.formatCode, func(t *testing.T) { assertPhrases(t, readCell(t, "", test.formatCode, test.value), test.phrases...) })
	}
	const cell = `<office:document><table:table-cell office:value="12500"><text:p>00012500</text:p></table:table-cell></office:document>`
	assertPhrases(t, readContent(t, "a", []byte(cell)), "12500", "00012500")
}

func TestSearchesTheNamesOfDirectoriesAndLinks(t *testing.T) {
	var content bytes.Buffer
	archive := tar.NewWriter(&content)
	require.NoError(t, archive.WriteHeader(&tar.Header{Typeflag: tar.TypeDir, Name: "kickback/"}))
	require.NoError(t, archive.WriteHeader(&tar.Header{Typeflag: tar.TypeSymlink, Name: "fee", Linkname: "panama"}))
	require.NoError(t, archive.Close())
	for _, file := range [][]byte{content.Bytes(), filesample.BuildZIP("kickback/", "", "fee", "panama")} {
		result := readContent(t, "a", file)
		assertPhrases(t, result, "kickback", "fee", "panama")
		assert.Empty(t, result.UnsearchableParts)
	}
}

func TestReadsMailWithAByteCountOrBareCarriageReturns(t *testing.T) {
	message := "From: dana@north.example\nContent-Type: text/plain; charset=koi8-r\nContent-Transfer-Encoding: base64\n\n" +
		base64.StdEncoding.EncodeToString([]byte("\xcf\xd4\xcb\xc1\xd4")) + "\n"
	mailbox := strings.Repeat("From dana@north.example Fri Mar  1 08:00:00 2024\n"+message+"\n", 2)
	appleMail := fmt.Sprintf("%-10d\n%s<?xml version=\"1.0\"?>\n<plist><dict></dict></plist>\n", len(message), message)
	for name, content := range map[string]string{
		"a.emlx": appleMail, "converted.emlx": strings.ReplaceAll(appleMail, "\n", "\r\n"), "message": strings.ReplaceAll(message, "\n", "\r"),
		"mailbox": strings.ReplaceAll(mailbox, "\n", "\r"), "converted twice": strings.ReplaceAll(mailbox, "\n", "\r\r\n"),
	} {
		t.Run(name, func(t *testing.T) {
			result := readContent(t, name, []byte(content))
			assertPhrases(t, result, "откат")
			assert.Contains(t, result.Parties.Addresses, "dana@north.example")
			assert.Empty(t, result.UnsearchableParts)
		})
	}
}

func TestDecodesBase64OfAnyLineWidth(t *testing.T) {
	for _, content := range [][]byte{[]byte(sentence + " on Friday, as agreed"), filesample.Build("docx", sentence)} {
		for width := 4; width <= minWrappedBytes; width++ {
			lines := slices.Collect(slices.Chunk([]byte(base64.StdEncoding.EncodeToString(content)), width))
			for _, lineEnd := range []string{"\n", "\r\n  "} {
				text := "see:" + lineEnd + string(bytes.Join(lines, []byte(lineEnd))) + lineEnd
				assert.Contains(t, listWords(readContent(t, "a.txt", []byte(text))), joinWords(sentence), "width %d", width)
			}
		}
	}
}

func TestDecodesHTMLInsideOtherText(t *testing.T) {
	for value, phrase := range map[string]string{
		"O&#39;Brien": "O'Brien", "Smith &amp; Sons": "Smith & Sons", "M&amp;uuml;ller": "Müller",
		"<div>wire</div><div>transfer</div>": "wire transfer", "kick&lt;b&gt;back&lt;/b&gt;": "kickback",
	} {
		assertPhrases(t, readContent(t, "a.json", []byte(`{"body": "`+value+`"}`)), phrase)
	}
}

func TestSearchesRareFormsOfMailAndText(t *testing.T) {
	const header = "From: dana@north.example\nMIME-Version: 1.0\nContent-Type: "
	for content, phrase := range map[string]string{
		"J\x9arg;K\x9aln": "Köln",
		header + "text/richtext\n\nkick<bold>back</bold>":                                            "kickback",
		header + "text/csv; name=kickback.csv\nContent-Disposition: attachment; filename=a.csv\n\n1": "kickback",
	} {
		assertPhrases(t, readContent(t, "a", []byte(content)), phrase)
	}
}

func TestAccountingFormatAddsNoNoteToACell(t *testing.T) {
	const formatCode = `_(\$* #,##0.00_);_(\$* \(#,##0.00\);_(\$* \-??_);_(@_)`
	for value, displayed := range map[string]string{"1234.56": "$ 1,234.56", "-1234.56": "$ (1,234.56)"} {
		expected := Text{Name: "a", Text: displayed, Alternatives: []reading.Alternative{{End: len(displayed), Text: value}}}
		assert.Equal(t, Result{Texts: []Text{expected}}, readCell(t, "", formatCode, value))
	}
}

func TestChargesTheReadingsOfHTMLRevisions(t *testing.T) {
	for _, wordCount := range []int{30, 300} {
		line := "<p>pay <del>5</del><ins>2</ins>0 fee<sup>1</sup> " + strings.Repeat("filler ", wordCount)
		result, chargedBytes := readWithinMemory(t, File{Name: "a.html", Content: []byte(strings.Repeat(line, 500))}, 0)
		// The readings exist with their markers, without them, and with collapsed spaces.
		assert.GreaterOrEqual(t, float64(chargedBytes), 2.25*float64(len(result.Texts[0].Text)), "%d words in a line", wordCount)
	}
}

func TestJoinsEveryPairOfLinesOfLongEmbeddedHTML(t *testing.T) {
	var content strings.Builder
	for index := range 30_000 {
		fmt.Fprintf(&content, "<b>w%d</b>\n", index)
	}
	text := encoded.NewText(readContent(t, "a.csv", []byte(content.String())).Texts[0].Text)
	offset := 0
	for index := range 29_999 {
		pair := text.Slice(offset, offset+len(fmt.Sprintf("<b>w%d</b>\n<b>w%d</b>", index, index+1)))
		require.True(t, phrase.IsPossible(pair, fmt.Sprintf("w%d w%d", index, index+1)), "lines %d and %d", index, index+1)
		offset += strings.IndexByte(pair.Value, '\n') + 1
	}
}
