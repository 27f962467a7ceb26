package extract

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

func TestInterpretsTextOperators(t *testing.T) {
	for content, expected := range map[string]string{
		`[(wi) 30 (re) -280 (transfer)] TJ`:                                 "wire transfer",
		`(wi) Tj 9.44 0 Td (re) Tj 0 -12 Td (transfer) Tj`:                  "wire\ntransfer",
		`0 1 -1 0 99 99 Tm (rota) Tj (ted) Tj`:                              "rotated",
		`3 Tc (TOP SECRET) Tj`:                                              "TOP SECRET",
		`[(plan) -280 (A) -280 (I) -280 (think)] TJ`:                        "plan A I think",
		`(Z\374rich \(a\\b\) (c)) Tj <20 6> Tj`:                             "Zürich (a\\b) (c) `",
		`12 TL (a well-) ' (known fact) '`:                                  "a wellknown fact",
		`(b) Tj 0.2 0 Td (b) Tj (old) Tj`:                                   "bold",
		`(a) Tj /Span <</ActualText (ffi)>> BDC (\001\002) Tj EMC (x) Tj`:   "affix",
		"ET BI /W 1 ID \x00(EI \xff( EI BT 3 Tr (after) Tj % comment (\n":   "after",
		`200 0 Td (right) Tj -200 0 Td (left) Tj /Missing 9 Tf ( font) Tj `: "right\nleft font",
	} {
		expectedResult := Result{Texts: []Text{{Name: "a", Text: expected}}}
		if strings.Contains(content, "well-") {
			expectedResult.Texts[0].Alternatives = []reading.Alternative{{Start: 6, End: 6, Text: "-"}}
		}
		if strings.Contains(content, " BI ") {
			expectedResult.UnsearchableParts = []string{"a: picture"}
		}
		assert.Equal(t, expectedResult, readContent(t, "a", filesample.BuildPDF("BT /F 10 Tf "+content+" ET")), content)
	}
}

func TestDecodesFonts(t *testing.T) {
	const composite = "/Subtype /Type0 /DescendantFonts [<< /DW 500 >>] "
	toUnicode := filesample.FormatStream("", "1 beginbfchar <0001> <fb01> endbfchar 2 beginbfrange <0002> <0003> [<006e> <d835dc00>] <0100> <ffff> <0061> endbfrange")
	for _, test := range []struct{ font, shown, expected string }{
		{composite + "/Encoding /Identity-H /ToUnicode 5 0 R", "<0001000201040003>", "fine𝐀"},
		{composite + "/Encoding /90ms-RKSJ-H", "<938c8b9e41>", "東京A"},
		{composite + "/Encoding /UniGB-UCS2-V", "<53174eac>", "北京"},
		{"/Encoding << /Differences [1 /f_f /uni0416 /Aring.sc /afii10017 /Asmall] >>", "<0102030405fb>", "ffЖÅАAß"},
		{"/Encoding /MacRomanEncoding", "<5a9f>", "Zü"},
		{"/FontDescriptor << /FontFile3 5 0 R >>", "<aeafb1>", ""},
		{composite + "/Encoding /Identity-H", "<002400250026>", ""},
	} {
		file := filesample.PDF{Content: "BT /G 10 Tf " + test.shown + " Tj ET", FontEntries: "/G << " + test.font + " >>", Objects: []string{toUnicode}}
		expected := Result{Texts: []Text{{Name: "a", Text: test.expected}}}
		if test.expected == "" {
			expected = Result{UnsearchableParts: []string{"a: font without Unicode mapping"}}
		}
		assert.Equal(t, expected, readContent(t, "a", file.Build()), test.font)
	}
}

func TestReadsTextOutsidePageContent(t *testing.T) {
	result := readContent(t, "a.pdf", filesample.PDF{
		Content: "/X Do", XObjectEntries: "/X 5 0 R",
		PageEntries:    "/Annots [<< /Subtype /Text /Contents <feff0416> >> << /Subtype /Stamp /AP << /N 7 0 R >> >>]",
		CatalogEntries: "/AcroForm << /Fields [<< /Kids [<< /V (field value) >>] >>] >> /Names << /EmbeddedFiles << /Names [(k) << /F (b.docx) /EF << /F 6 0 R >> >>] >> >>",
		Objects: []string{
			filesample.FormatStream("/Subtype /Form", "BT /F 9 Tf (in a form) Tj ET"),
			filesample.FormatStream("", string(filesample.Build("docx", sentence))),
			filesample.FormatStream("/Subtype /Form", "BT (stamp) Tj ET"),
		},
	}.Build())
	assertPhrases(t, result, "in a form", "Ж", "stamp", "field value")
	assert.Equal(t, Text{Name: "a.pdf/b.docx", Text: sentence}, result.Texts[1])
	assert.Empty(t, result.UnsearchableParts)
}

func TestReportsAStampedScan(t *testing.T) {
	result := readContent(t, "a", filesample.BuildPDF("q 612 0 0 792 0 0 cm BI ID x EI Q BT /F 9 Tf (ACME0001) Tj ET"))
	assert.Equal(t, Result{Texts: []Text{{Name: "a", Text: "ACME0001"}}, UnsearchableParts: []string{"a: scanned"}}, result)
}

func TestRepairsCrossReferences(t *testing.T) {
	intact := filesample.Build("pdf", sentence)
	for name, content := range map[string][]byte{
		"prefix":       append([]byte("HTTP/1.1 200 OK\r\n\r\n"), intact...),
		"no startxref": bytes.Replace(intact, []byte("startxref"), nil, 1),
		"shifted":      bytes.Replace(intact, []byte("/Catalog"), []byte("/Catalog       "), 1),
	} {
		assert.Equal(t, Result{Texts: []Text{{Name: name, Text: sentence}}}, readContent(t, name, content))
	}
}
