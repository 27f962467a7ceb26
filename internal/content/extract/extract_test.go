package extract

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/content/encoded"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/phrase"
)

const sentence = "The wire transfer reached Zürich"

func readContent(t testing.TB, name string, content []byte) Result {
	t.Helper()
	extractor := New(nil)
	result, err := extractor.ReadFile(t.Context(), File{Name: name, Content: content})
	require.NoError(t, err)
	require.Zero(t, extractor.Memory.usedBytes, "bytes that were not released")
	return result
}

func loadTestdata(t testing.TB, name string) []byte {
	content, err := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, err)
	return content
}

// joinWords returns the words of text as a search sees them.
func joinWords(text string) string { return " " + strings.Join(match.SplitWords(text), " ") + " " }

func listWords(result Result) (words string) {
	for _, text := range result.Texts {
		words += joinWords(text.Text)
	}
	return words
}

// hasPhrase reports whether a search finds the phrase in any reading of a text of result.
func hasPhrase(result Result, expected string) bool {
	return slices.ContainsFunc(result.Texts, func(text Text) bool {
		readings := text.GetReadings()
		readings.Alternatives = reading.Sort(append(encoded.FindAlternatives(text.Text), text.Alternatives...))
		return phrase.IsPossible(readings, expected)
	})
}

func assertPhrases(t *testing.T, result Result, phrases ...string) {
	t.Helper()
	for _, expected := range phrases {
		assert.True(t, hasPhrase(result, expected), "%q is not in %.1000s", expected, fmt.Sprintf("%+v", result.Texts))
	}
}

func compressGzip(content []byte) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(content)
	_ = writer.Close()
	return compressed.Bytes()
}

// The files were written by LibreOffice 7.4, Chromium, pdfTeX, Ghostscript and qpdf.
func TestReadsFilesOfRealPrograms(t *testing.T) {
	document := []string{"headerword", "footnoteword", "commentword", "deletedword", "linkword", "left right", "Отчёт о переводе", "דוח ביקורת שנתי"}
	workbook := []string{"sheetword", "commentword", "Zürich 1250000.1 2024-03-01", "left right"}
	for name, phrases := range map[string][]string{
		"writer.docx": document, "writer.odt": document, "calc.xlsx": workbook, "calc.ods": workbook,
		"impress.pptx": {"noteword", "left right"}, "impress.odp": {"noteword", "left right"},
		"chromium.pdf":    {"strictly confidential", "2 office", "تقرير التدقيق 2024 السنوي", "東京支店の送金記録"},
		"latex.pdf":       {"footnoteword", "office", "a most extraordinarily internationalization"},
		"ghostscript.pdf": {"office", "take away any copy of a law"},
		"restricted.pdf":  {"office"},
	} {
		t.Run(name, func(t *testing.T) {
			result := readContent(t, "file", loadTestdata(t, name))
			assertPhrases(t, result, append(phrases, sentence)...)
			assert.Empty(t, result.UnsearchableParts)
			assert.NotContains(t, listWords(result), joinWords("click to edit"))
		})
	}
	assertPhrases(t, readContent(t, "file", loadTestdata(t, "writer.pdf")), "reached Zürich", "headerword", "footnoteword", "דוח ביקורת שנתי")
}

func TestContentDecidesTheFormat(t *testing.T) {
	for _, extension := range filesample.Extensions {
		for _, name := range []string{"file." + extension, "file.bin", ""} {
			result := readContent(t, name, filesample.Build(extension, "R&D (1 < 2)\n"+sentence))
			assertPhrases(t, result, "R D 1 2 "+sentence)
			assert.Empty(t, result.UnsearchableParts, name)
		}
	}
}

func TestReadsTextFormats(t *testing.T) {
	encodeUTF16 := func(order unicode.Endianness, mark unicode.BOMPolicy, text string) string {
		encoded, _ := unicode.UTF16(order, mark).NewEncoder().String(text)
		return encoded
	}
	for name, content := range map[string]string{
		"bom.txt": "\ufeffZürich", "latin1.csv": "Z\xfcrich\r\n", "entity.html": "<p>Z&uuml;<b>rich</b><script>code</script>",
		"meta.htm":    `<meta charset="macintosh">Z` + "\x9frich",
		"excel.csv":   encodeUTF16(unicode.LittleEndian, unicode.UseBOM, "Zürich"),
		"unmarked":    encodeUTF16(unicode.BigEndian, unicode.IgnoreBOM, "Zürich"),
		"utf16.html":  encodeUTF16(unicode.LittleEndian, unicode.UseBOM, "<p>Z&uuml;rich"),
		"numeric.xml": `<?xml version="1.0"?><title><b>Z&#252;rich</b></title>`,
		"latin1.xml":  `<?xml version="1.0" encoding="ISO-8859-1"?><a><![CDATA[Z` + "\xfcrich]]></a>",
	} {
		assert.Equal(t, Result{Texts: []Text{{Name: name, Text: "Zürich"}}}, readContent(t, name, []byte(content)))
	}
	for _, text := range []string{"BMW sold a car", "From: Dana\nMemo: see %PDF-1.4\nSubject: fees\n\nPay.", "log\x00line", "Received: 5 crates\nNote: wet"} {
		assert.Equal(t, Result{Texts: []Text{{Name: "a", Text: text}}}, readContent(t, "a", []byte(text)))
	}
	result, err := New(nil).ReadFile(t.Context(), File{Name: "a", MediaType: "text/csv; charset=Shift_JIS", Content: []byte("\x93\x8c\x8b\x9e")})
	require.NoError(t, err)
	assert.Equal(t, Result{Texts: []Text{{Name: "a", Text: "東京"}}}, result)
	assert.Equal(t, Result{}, readContent(t, "empty.txt", nil))
}

func TestNamesNestedFilesByPath(t *testing.T) {
	var tape bytes.Buffer
	writer := tar.NewWriter(&tape)
	message := filesample.Build("eml", sentence)
	mailbox := "From dana Fri Mar  1 08:00:00 2024\nSubject: first\n\nFrom here on\n\nFrom dana Fri Mar  1 09:00:00 2024\n" + string(message)
	require.NoError(t, writer.WriteHeader(&tar.Header{Name: "sent", Size: int64(len(mailbox))}))
	_, _ = writer.Write([]byte(mailbox))
	require.NoError(t, writer.Close())
	embedding := filesample.BuildOffice("word/document.xml", "<t>outer</t>", "word/embeddings/book.xlsx", string(filesample.Build("xlsx", "cell")))
	result := readContent(t, "a.zip", filesample.BuildZIP("../x/", "", "__MACOSX/._b", "\x00\x05\x16\x07", "b.tar.gz", string(compressGzip(tape.Bytes())),
		"c.docx", string(embedding), "\x81.png", "\x89PNG\r\n\x1a\n\x00\x00\x00\x0d"))
	var names []string
	for _, text := range result.Texts {
		names = append(names, text.Name)
	}
	assert.Equal(t, []string{"a.zip", "a.zip/b.tar.gz", "a.zip/b.tar.gz/sent/1", "a.zip/b.tar.gz/sent/2",
		"a.zip/b.tar.gz/sent/2/inner.docx", "a.zip/c.docx", "a.zip/c.docx/book.xlsx"}, names)
	assert.Equal(t, []string{"a.zip/ü.png: image"}, result.UnsearchableParts)
	assertPhrases(t, result, sentence, "first from here on", "dana@north.example", "c.docx", "cell")
}

func TestFormatsCellsAsValues(t *testing.T) {
	result := readContent(t, "a.xlsx", filesample.BuildOffice(
		"xl/workbook.xml", `<workbook><workbookPr date1904="true"/></workbook>`,
		"xl/styles.xml", `<styleSheet><numFmt numFmtId="164" formatCode="00000"/><numFmt numFmtId="165" formatCode="[Red]0&quot; days&quot;"/>
			<cellStyleXfs><xf numFmtId="14"/></cellStyleXfs><cellXfs><xf/><xf numFmtId="22"/><xf numFmtId="164"/><xf numFmtId="165"/><xf numFmtId="10"/></cellXfs></styleSheet>`,
		"xl/sharedStrings.xml", `<sst><si><t/></si><si><r><t>split</t></r><r><t>run_x000D_next</t></r></si></sst>`,
		"xl/worksheets/sheet1.xml", `<worksheet><row><c t="s"><v>1</v></c><c><f>A2*2</f><v>1234.5599999999999</v></c><c><v>1.25E+6</v></c><c s="1"><v>1.5</v></c>
			<c s="2"><v>501</v></c><c s="3"><v>7</v></c><c s="4"><v>0.07</v></c><c t="b"><v>1</v></c></row><oddHeader>&amp;C&amp;12Privileged</oddHeader></worksheet>`))
	require.Equal(t, Result{Texts: []Text{{
		Name: "a.xlsx", Text: "splitrun\rnext\t1234.56\t1250000\t1904-01-02 12:00:00\t00501\t7 days\t7.00%\tTRUE\n\n\nPrivileged\n\n\ndays\n1/2/1904 12:00\n501\n7\n0.07",
		Alternatives: []reading.Alternative{
			{Start: 30, End: 49, Text: "1/2/1904 12:00"}, {Start: 50, End: 55, Text: "501"}, {Start: 56, End: 62, Text: "7"},
			{Start: 63, End: 68, Text: "0.07"}, {Start: 63, End: 68, Text: "7%"},
		},
	}}}, result)
}

func TestKeepsRevisionsOutOfPhrases(t *testing.T) {
	result := readContent(t, "a.docx", filesample.BuildOffice("word/document.xml", `<w:p><w:t>a </w:t><w:del><w:delText>bri</w:delText></w:del><w:del><w:delText>be</w:delText></w:del>`+
		`<w:t>fee</w:t><w:delText>cash</w:delText><w:txbxContent><w:p><w:t>boxed</w:t></w:p></w:txbxContent><w:t> was paid</w:t></w:p>`))
	assertPhrases(t, result, "a fee was paid", "bribe", "cash", "boxed")
}

func TestReportsWhatItCannotRead(t *testing.T) {
	document := filesample.Build("docx", sentence)
	for _, test := range []struct {
		name, expected string
		content        []byte
	}{
		{"a.pdf", "a.pdf: encrypted", loadTestdata(t, "password.pdf")},
		{"a.pdf", "a.pdf: scanned", loadTestdata(t, "scanned.pdf")},
		{"a.pdf", "a.pdf: scanned", loadTestdata(t, "outlines.pdf")},
		{"a.pdf", "a.pdf: damaged", []byte("%PDF-1.4\nnothing")},
		{"a.pdf", "a.pdf: damaged", []byte("<html>Access denied")},
		{"a.zip", "a.zip/s.txt: encrypted", loadTestdata(t, "password.zip")},
		{"a.docx", "a.docx: damaged", document[:len(document)/2]},
		{"a.docx", "a.docx: damaged", filesample.BuildOffice("word/document.xml", "<w:p><w:t>cut")},
		{"a.docx", "a.docx: scanned", filesample.BuildOffice("word/document.xml", "<w:p/>", "word/media/image1.png", "x")},
		{"a.docx", "a.docx: encrypted", filesample.BuildCompoundFile(map[string]string{"EncryptedPackage": "x"})},
		{"a.docx", "a.docx: damaged", []byte("\xd0\xcf\x11\xe0" + strings.Join(strings.Split("EncryptedPackage", ""), "\x00"))},
		{"a.odt", "a.odt: encrypted", filesample.BuildZIP("mimetype", "", "content.xml", "\x01", "META-INF/manifest.xml", "<m:encryption-data/>")},
		{"a.xlsb", "a.xlsb: unsupported format", filesample.BuildOffice("xl/workbook.bin", "", "xl/theme/theme1.xml", "")},
		{"a.ps", "a.ps: unsupported format", []byte(`%!PS (Z\374rich) show`)},
		{"a.exe", "a.exe: unsupported format", []byte("MZ\x90\x00\x03\x00\x00\x00\x04\x00\x00\x00")},
		{"a.csv", "a.csv: unknown charset", []byte("\xce\xf2\xf7\xe5\xf2;1")},
		{"a.txt", "a.txt: encrypted", []byte("-----BEGIN PGP MESSAGE-----\nhQEM")},
	} {
		assert.Equal(t, []string{test.expected}, readContent(t, test.name, test.content).UnsearchableParts)
	}
}
