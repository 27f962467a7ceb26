package extract

import (
	"archive/zip"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

// tokenRecorder writes each token on a line.
type tokenRecorder struct{ strings.Builder }

func (r *tokenRecorder) startElement(element *xmlElement) error {
	_, err := fmt.Fprintf(r, "start %q %q\n", element.name, element.attributes)
	return err
}

func (r *tokenRecorder) endElement(name []byte) error {
	_, err := fmt.Fprintf(r, "end %q\n", name)
	return err
}

func (r *tokenRecorder) addText(text []byte) error {
	_, err := fmt.Fprintf(r, "text %q\n", text)
	return err
}

// requireSameTokens compares scanXML with the HTML tokenizer alone, for a document that ends in finalErr.
func requireSameTokens(t *testing.T, document string, finalErr error) {
	record := func(scan func(*extraction, io.Reader, xmlHandler) error) string {
		x := &extraction{
			ctx: t.Context(), extractor: New(nil), part: &part{isInValues: map[string]bool{}},
			remainingMemoryBytes: 64 << 20, remainingTextBytes: 1 << 20,
		}
		var recorder tokenRecorder
		err := scan(x, io.MultiReader(strings.NewReader(document), iotest.ErrReader(finalErr)), &recorder)
		return fmt.Sprint(recorder.String(), x.part.joinText(), x.remainingDecodedBytes, err)
	}
	expected := record(func(x *extraction, reader io.Reader, handler xmlHandler) error {
		return x.scanAnyTokens(reader, handler, 0)
	})
	require.Equal(t, expected, record((*extraction).scanXML), "%.200q", document)
}

func TestPlainScannerGivesTheTokensOfTheHTMLTokenizer(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"writer.docx", "calc.xlsx", "impress.pptx", "impress.odp"} {
		content := loadTestdata(t, name)
		archive, err := zip.NewReader(bytes.NewReader(content), int64(len(content)))
		require.NoError(t, err)
		for _, entry := range archive.File {
			reader, err := entry.Open()
			require.NoError(t, err)
			document, err := io.ReadAll(reader)
			require.NoError(t, err)
			requireSameTokens(t, string(document), io.EOF)
		}
	}
	fragments := []string{
		"<w:P", "<a", "</a>", "</w:x:T>", ">", "/>", ">", " ", "\r\n", "\r", ` b="c"`, ` B='&amp;/'`, ` w:b="/"`,
		` c="&copy=&#65;\r"`, ` d="&#x41;>"`, "text",
		"&lt;", "&amp", "<?x y?>", "<!--c-->", "<![CDATA[<a>]]>", "<", "=",
		`"`, "/", "\x00", "\f", "ü", "<title>", "<a/>", "<a>", "<a>", "<a>",
	}
	random := rand.New(rand.NewPCG(1, 2))
	for index := range 20_000 {
		var document strings.Builder
		if index%100 == 0 {
			// The tokens cross the end of the buffer.
			document.WriteString("<a>" + strings.Repeat("x", scanBufferBytes-random.IntN(30)))
		}
		for range random.IntN(10) {
			document.WriteString(fragments[random.IntN(len(fragments))])
		}
		requireSameTokens(t, document.String(), []error{io.EOF, partError{ReasonDamaged}}[index%7/6])
	}
}

func FuzzPlainScanner(f *testing.F) {
	f.Add("<?xml version='1.0'?>\r\n<w:A b=\"&amp;\" c:d='&#10;'><e f=\"/\"/>t&lt;</w:A>")
	f.Fuzz(func(t *testing.T, document string) { requireSameTokens(t, document, io.EOF) })
}
