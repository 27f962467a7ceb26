package pdf

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/charmap"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

// recordingSink has no limits.
type recordingSink struct {
	text         string
	notes, files []string
	faults       []Fault
	alternatives []reading.Alternative
}

func (s *recordingSink) WriteText(text string) error {
	s.text += text
	return nil
}

func (s *recordingSink) AddAlternative(alternative reading.Alternative) error {
	s.alternatives = append(s.alternatives, alternative)
	return nil
}

func (s *recordingSink) WriteNote(text string) error {
	if text != "" && !slices.Contains(s.notes, text) {
		s.notes = append(s.notes, text)
	}
	return nil
}

func (s *recordingSink) AddFile(name string, content []byte) error {
	s.files = append(s.files, name+": "+string(content))
	return nil
}

func (s *recordingSink) AddFault(fault Fault) {
	if !slices.Contains(s.faults, fault) {
		s.faults = append(s.faults, fault)
	}
}

func (s *recordingSink) AddMetadata(packet []byte) error { return s.AddFile("metadata", packet) }
func (*recordingSink) Spend(int) error                   { return nil }
func (*recordingSink) Reserve(int) error                 { return nil }
func (*recordingSink) Release(int)                       {}

func readSample(t *testing.T, sample filesample.PDF) *recordingSink {
	var sink recordingSink
	require.NoError(t, Read(t.Context(), sample.Build(), &sink))
	return &sink
}

// encodeByFirstUse numbers the characters of text from firstCode on, as a writer does for a subset font.
func encodeByFirstUse(text string, firstCode int) (codes []byte) {
	var used []rune
	for _, character := range text {
		if !slices.Contains(used, character) {
			used = append(used, character)
		}
		codes = append(codes, byte(firstCode+slices.Index(used, character)))
	}
	return codes
}

func TestReportsAFontWhoseTextIsIllegible(t *testing.T) {
	const sentence = "The wire transfer reached the account in Bern on Friday"
	cyrillic, err := charmap.Windows1251.NewEncoder().Bytes([]byte("Отчет о банковском переводе"))
	require.NoError(t, err)
	for _, encoding := range []string{"", "/Encoding /MacRomanEncoding"} {
		listFaults := func(codes []byte) []Fault {
			return readSample(t, filesample.PDF{
				Content:     fmt.Sprintf("BT /G 10 Tf <%x> Tj ET", codes),
				FontEntries: "/G << /Subtype /TrueType /BaseFont /AAAAAA+Calibri /FontDescriptor << /Flags 4 >> " + encoding + " >>",
			}).faults
		}
		for _, codes := range [][]byte{
			encodeByFirstUse("kickback", '!'), encodeByFirstUse("kickback", ' '), encodeByFirstUse(sentence, 1), encodeByFirstUse(sentence, '$'),
			cyrillic,
		} {
			assert.Equal(t, []Fault{FaultUnmapped}, listFaults(codes), "%q", codes)
		}
		for _, text := range []string{sentence, "$1,250.00 (12%) 2024-03-01 #7", `if (a[i] != b->c) { return "x"; }`, "CH93 0076 9f86d081884c7d65", "Contents........7"} {
			assert.Empty(t, listFaults([]byte(text)), text)
		}
	}
}

func TestReportsAPageThatIsMostlyImage(t *testing.T) {
	drawImage := func(placement string) string { return "q " + placement + " cm BI ID x EI Q " }
	var strips strings.Builder
	for index := range 99 {
		strips.WriteString(drawImage(fmt.Sprint("612 0 0 8 0 ", 8*index)))
	}
	const shortFooter = "BT /F 5 Tf (Page 1) Tj ET"
	longFooter := "BT /F 5 Tf 6 TL " + strings.Repeat("(Confidential treatment requested by ACME) ' ", 20) + "ET"
	for _, test := range []struct {
		name, content, pageEntries string
		isScanned                  bool
	}{
		{"long footer", drawImage("612 0 0 700 0 92") + longFooter, "", true},
		{"rotated", drawImage("0 792 -612 0 612 0") + longFooter, "", true},
		{"strips", strips.String() + longFooter, "", true},
		{"cropped page", drawImage("200 0 0 200 0 0") + longFooter, "/CropBox [0 0 200 220]", true},
		{"receipt", drawImage("300 0 0 500 99 99") + shortFooter, "", true},
		{"pattern", "/P scn " + longFooter, "/Resources << /Pattern << /P 5 0 R >> >>", true},
		{"stamp", longFooter, "/Annots [<< /Rect [0 0 600 700] /AP << /N 5 0 R >> >>]", true},
		{"outlines", strings.Repeat("1 2 3 4 5 6 c ", 2000) + shortFooter, "", true},
		{"logo", drawImage("150 0 0 60 30 700") + shortFooter, "", false},
		{"repeated logo", strings.Repeat(drawImage("150 0 0 60 30 700"), 99) + shortFooter, "", false},
		{"figure", drawImage("450 0 0 300 80 400") + longFooter, "", false},
		{"beyond the page", drawImage("2000 0 0 2000 590 0") + shortFooter, "", false},
	} {
		sink := readSample(t, filesample.PDF{
			Content: test.content, PageEntries: test.pageEntries, Objects: []string{filesample.FormatStream("", drawImage("612 0 0 792 0 0"))},
		})
		assert.Equal(t, test.isScanned, slices.Contains(sink.faults, FaultScanned), test.name)
		assert.NotEmpty(t, sink.text, test.name)
	}
}

func TestWritesASuperscriptBothApartAndJoined(t *testing.T) {
	sink := readSample(t, filesample.PDF{Content: "BT /F 10 Tf (the 1) Tj /F 6 Tf 4 Ts (st) Tj /F 10 Tf 0 Ts ( fee) Tj 4 Ts (2) Tj ET"})
	assert.Equal(t, &recordingSink{text: "the 1 st fee 2\n", alternatives: []reading.Alternative{
		{Start: 5, End: 6}, {Start: 12, End: 13}, {Start: 12, End: 14, Text: " "},
	}}, sink)
}

func TestReadsTextAndFilesAnywhereBelowTheCatalog(t *testing.T) {
	sink := readSample(t, filesample.PDF{
		Content: "BT /F 10 Tf (body) Tj ET",
		CatalogEntries: `/Outlines << /First 5 0 R >> /Metadata 7 0 R /StructTreeRoot << /K [<< /Alt (figure) >>] >> /Loop 8 0 R
			/AcroForm << /Fields [<< /Opt [(choice) [(value) (label)]] >> << /V << /ByteRange [0 1] /Contents <3082> /Reason (approved) >> >>] >>`,
		PageEntries: "/AF [<< /UF (invoice.xml) /EF << /F 6 0 R /UF 6 0 R >> >>] /Annots [<< /RC (<p>re<b>mark</b></p>) /Subj (topic) >>]",
		Objects:     []string{"<< /Title (bookmark) /Next 5 0 R >>", filesample.FormatStream("", "total"), filesample.FormatStream("", "packet"), "[8 0 R]"},
	})
	assert.ElementsMatch(t, strings.Fields("bookmark figure choice value label approved invoice.xml remark topic"), sink.notes)
	assert.Equal(t, []string{"invoice.xml: total", "metadata: packet"}, sink.files)
	assert.Empty(t, sink.faults)
}

func TestLexerDecodesStringsAndNames(t *testing.T) {
	for source, expected := range map[string]string{
		`(a\(b\)\\ (c))`: `a(b)\ (c)`, `(\101\7\n)`: "A\a\n", "(split\\\r\nline)": "splitline", "<4 1 5>": "AP", "% note\n/A#20B": "A B", "(cut": "cut",
	} {
		input := lexer{[]byte(source)}
		assert.Equal(t, expected, string(input.readToken().text), source)
		assert.Equal(t, tokenEnd, input.readToken().kind, source)
	}
}

func TestDecodesGlyphNames(t *testing.T) {
	for name, expected := range map[string]string{
		"udieresis": "ü", "f_f_i": "ffi", "a.sc": "a", "uni04160410": "ЖА", "u1D400": "𝐀", "oneoldstyle": "1", "g17": "", ".notdef": "",
	} {
		assert.Equal(t, expected, decodeGlyphName(name), name)
	}
}
