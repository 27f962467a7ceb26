//go:build connectors

package registry_test

import (
	"bytes"
	"fmt"
	"image"
	"image/jpeg"
	"image/png"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// renderSample returns an image of the top of a page that says "The wire transfer reached Zürich".
func renderSample(t *testing.T, formatFlag string) []byte {
	output, err := exec.CommandContext(t.Context(), "pdftoppm", formatFlag, "-r", "200", "-H", "900", "-singlefile",
		"../../content/extract/testdata/latex.pdf").Output()
	require.NoError(t, err)
	return output
}

// openWithOCR returns the source of a gateway's file.
func openWithOCR(t *testing.T, entry string) source.Connector {
	path := filepath.Join(t.TempDir(), "gateway.yaml")
	require.NoError(t, os.WriteFile(path, []byte("ocr: {languages: [eng]}\nsources: [{name: a, "+entry+"}]"), 0o600))
	settings, err := config.LoadGateway(path)
	require.NoError(t, err)
	return conformance.Subject{Settings: &settings.Sources[0], Open: registry.Open}.OpenConnector(t)
}

// listEarlierUnsearchableIDs returns the rows of unsearchable:true in a walk of source.RuleRevisionFormat6.
func listEarlierUnsearchableIDs(t *testing.T, connector source.Connector) []string {
	request := conformance.NewRequest(t, connector, "unsearchable:true")
	request.RuleRevision = source.RuleRevisionFormat6
	return conformance.ListIDs(conformance.ListMatches(t, connector, request))
}

func buildImageMail(content []byte, padding int) string {
	mail := filesample.BuildMail("From: a@b.example\r\n", strings.Repeat("filler\r\n", padding), "scan", content)
	return strings.Replace(string(mail), "application/octet-stream", "image/png", 1)
}

func TestOCRReadsTheFilesOfADirectory(t *testing.T) {
	t.Parallel()
	scan := renderSample(t, "-png")
	var blank bytes.Buffer
	require.NoError(t, png.Encode(&blank, image.NewGray(image.Rect(0, 0, 99, 99))))
	photo := renderSample(t, "-jpeg")
	size, err := jpeg.DecodeConfig(bytes.NewReader(photo))
	require.NoError(t, err)
	scannedPDF := filesample.PDF{Content: "612 0 0 324 0 400 cm /X Do", XObjectEntries: "/X 5 0 R", Objects: []string{fmt.Sprintf(
		"<< /Subtype /Image /Width %d /Height %d /ColorSpace /DeviceRGB /BitsPerComponent 8 /Filter /DCTDecode /Length %d >>\n"+
			"stream\n%s\nendstream", size.Width, size.Height, len(photo), photo)}}.Build()
	directory := t.TempDir()
	for name, content := range map[string][]byte{
		"a.png": scan, "b.jpg": photo, "c.pdf": scannedPDF, "d.eml": []byte(buildImageMail(scan, 1)),
		"e.docx":    filesample.BuildOffice("word/document.xml", "<w:p/>", "word/media/image1.png", string(scan)),
		"photo.png": blank.Bytes(), "cut.png": scan[:100], "list.png": []byte(filepath.Join(directory, "a.png") + "\n"),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	entry := "type: directory, path: " + directory
	connector := openWithOCR(t, entry)
	remote := conformance.StartGateway(t, connector).OpenConnector(t)
	assert.Equal(t, []string{"a.png", "b.jpg", "c.pdf", "d.eml", "e.docx"}, conformance.SearchIDs(t, remote, `"wire transfer reached" extraordinarily`))
	assert.Equal(t, strings.Fields("a.png b.jpg c.pdf cut.png d.eml e.docx photo.png"), conformance.SearchIDs(t, remote, "unsearchable:true"))
	assert.Equal(t, []string{"c.pdf", "e.docx"}, conformance.SearchIDs(t, connector, "(extension:pdf OR extension:docx) unsearchable_parts:*scanned"))
	assert.Equal(t, []string{"cut.png", "photo.png"}, listEarlierUnsearchableIDs(t, remote))

	// A search that reads text is pinned to the version, and any other is not.
	plain := conformance.NewSubject(t, registry.Open, "{name: a, "+entry+"}").OpenConnector(t)
	assert.Empty(t, conformance.SearchIDs(t, plain, "transfer"))
	for text, isPinned := range map[string]bool{"name:a.png transfer": true, "name:a.png": false} {
		var format source.StreamFormat
		request := conformance.NewRequest(t, remote, text)
		request.ReplyStreamFormat = &format
		conformance.ReadRows(t, remote, request)
		request.StreamFormat = format
		other := conformance.StartGateway(t, plain).OpenConnector(t)
		if isPinned {
			conformance.RequireFailure(t, other, request, api.SourceReconfigured, "other settings")
		} else {
			conformance.ReadRows(t, other, request)
		}
	}
}

func TestOCRReadsAttachments(t *testing.T) {
	t.Parallel()
	scan := renderSample(t, "-png")
	dovecot := testserver.StartDovecot(t)
	dovecot.WriteMaildir("dana", "INBOX", []string{buildImageMail(scan, 1), buildImageMail(scan, 100_000), "Subject: other\r\n\r\n"})
	mail := openWithOCR(t, fmt.Sprintf("type: imap, url: 'imap://%s/INBOX', username: dana, password: %s", dovecot.Address(), testserver.MailPassword))
	assert.Len(t, conformance.SearchIDs(t, mail, "transfer"), 2)
	assert.Len(t, conformance.SearchIDs(t, mail, "unsearchable:true"), 2)
	assert.Empty(t, listEarlierUnsearchableIDs(t, mail))

	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/files/7" {
			_, _ = writer.Write(scan)
		} else {
			_, _ = fmt.Fprint(writer, `{"rows": [{"id": "1", "files": [{"id": 7, "name": "scan.png", "type": "image/png"}]}]}`)
		}
	}))
	defer server.Close()
	tickets := openWithOCR(t, "type: rest, url: '"+server.URL+"', request: {path: /rows, query: {after: '{cursor}'}}, "+
		"fields: {title: {type: text}}, paging: {type: cursor, next: next}, response: {rows: rows, attachments: files}, "+
		"attachments: {path: '/files/{attachment.id}', media_type: type}")
	assert.Equal(t, []string{"1"}, conformance.SearchIDs(t, tickets, "attachment_text:transfer"))
	assert.Equal(t, []string{"1"}, conformance.SearchIDs(t, tickets, "unsearchable:true"))
	assert.Empty(t, listEarlierUnsearchableIDs(t, tickets))
}

func TestLineThatOCROmitsLeavesTheFileUnread(t *testing.T) {
	t.Parallel()
	const lines = "BT /F 12 Tf 72 700 Td (The committee met on Monday and reviewed the figures) Tj 0 -20 Td (It met again on Friday) Tj " +
		"0.8 g 0 -20 Td (The kickback was paid in cash) Tj ET"
	render := exec.CommandContext(t.Context(), "pdftoppm", "-png", "-r", "200", "-H", "500", "-")
	render.Stdin = bytes.NewReader(filesample.PDF{Content: lines}.Build())
	scan, err := render.Output()
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "a.png"), scan, 0o600))
	document := filesample.BuildOffice("word/document.xml", "<w:p><w:t>memo</w:t></w:p>", "word/media/image1.png", string(scan))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "b.docx"), document, 0o600))
	connector := openWithOCR(t, "type: directory, path: "+directory)
	assert.Equal(t, []string{"a.png", "b.docx"}, conformance.SearchIDs(t, connector, "committee (kickback OR unsearchable:true)"))

	// As without OCR, the picture of a document hides none of its dates.
	request := conformance.NewRequest(t, connector, "time<2000-01-01")
	rows := conformance.ReadRows(t, connector, request)
	require.Len(t, rows, 2)
	assert.Equal(t, []string{"image"}, match.Compile(request.Residual).ListUnreadReasons(&rows[0].Record))
	assert.Empty(t, match.Compile(request.Residual).ListUnreadReasons(&rows[1].Record))
}
