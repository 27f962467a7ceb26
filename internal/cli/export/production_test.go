package export

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

func formatMultipart(subject, boundary string, parts ...string) string {
	return "From: dana@north.example\r\nSubject: " + subject + "\r\nContent-Type: multipart/mixed; boundary=" + boundary + "\r\n\r\n--" + boundary +
		"\r\n" + strings.Join(parts, "\r\n--"+boundary+"\r\n") + "\r\n--" + boundary + "--\r\n"
}

func formatAttachment(name string, content []byte) string {
	return fmt.Sprintf("Content-Disposition: attachment; filename=%q\r\nContent-Type: application/octet-stream\r\n"+
		"Content-Transfer-Encoding: base64\r\n\r\n%s", name, base64.StdEncoding.EncodeToString(content))
}

// newProductionFixture serves originalByID in place of the originals of the rows with those ids.
func newProductionFixture(t *testing.T, rowCount int, originalByID map[string]string) *fixture {
	f := newFixture(t, "VOL1.dat", rowCount)
	f.Numbering = Numbering{Prefix: "ACME", FirstNumber: 7}
	httpServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if original, isReplaced := originalByID[request.FormValue("id")]; isReplaced && request.URL.Path == "/v1/records/content" {
			writer.Header().Set("Content-Disposition", `attachment; filename="message.eml"`)
			_, _ = io.WriteString(writer, original)
			return
		}
		f.handler.ServeHTTP(writer, request)
	}))
	t.Cleanup(httpServer.Close)
	f.server, _ = client.New(httpServer.URL, client.Options{MaxAttempts: 1})
	return f
}

// readDocuments returns the values of each line, and under NATIVE and TEXT the content of its files.
func (f *fixture) readDocuments() (documents []map[string]string) {
	content, err := os.ReadFile(f.OutputPath)
	require.NoError(f, err)
	var columns []string
	for line := range strings.Lines(string(content)) {
		values := strings.Split(strings.TrimSuffix(strings.TrimPrefix(line, "þ"), "þ\r\n"), "þ\x14þ")
		require.NotRegexp(f, "[þ\x00-\x1f]", strings.Join(values, ""))
		if columns == nil {
			columns = values
			continue
		}
		require.Len(f, values, len(columns))
		document := map[string]string{}
		for index, column := range columns {
			document[column] = values[index]
		}
		for _, kind := range []string{"NATIVE", "TEXT"} {
			if path := document[kind+"PATH"]; path != "" {
				require.Regexp(f, `^VOL1\.dat\.files\\[A-Z]+\\\d{4}\\`+document["BEGDOC"]+`\.[a-z]+$`, path)
				file, err := os.ReadFile(filepath.Join(filepath.Dir(f.OutputPath), strings.ReplaceAll(path, `\`, "/")))
				require.NoError(f, err)
				document[kind] = string(file)
			}
		}
		documents = append(documents, document)
	}
	return documents
}

func TestProductionHasFamiliesNativesAndWholeTexts(t *testing.T) {
	t.Parallel()
	pdf, longText := filesample.BuildPDF("BT /F 10 Tf 100 700 Td (kickback) Tj ET"), strings.Repeat("filler ", 100_000)+"zebra"
	forwarded := formatMultipart("inner", "b", "\r\nforwarded body", formatAttachment("notes.txt", []byte(longText)))
	mail := formatMultipart("=?utf-8?q?a=C3=BE=14=C3=BEb?=", "a", "\r\nouter body", formatAttachment("../../x\\þ.pdf", pdf),
		"Content-Type: message/rfc822\r\nContent-Disposition: attachment\r\n\r\n"+forwarded, "Content-Type: image/png\r\n\r\n\x89PNG\r\n\x1a\n\x00\x00\x00\x0dIHDR")
	f := newProductionFixture(t, 1, map[string]string{"0": mail})
	f.handler.Rows[0].Fields = json.RawMessage(`{"custodian":"dana"}`)
	f.handler.Rows = append(f.handler.Rows, api.Row{Source: "chat", ID: "../þ", Fields: json.RawMessage(`{"subject":"a\r\nb","text":"hello"}`)})
	manifest := f.runExport()

	documents := f.readDocuments()
	var actual []string
	for _, document := range documents {
		assert.Equal(t, fmt.Sprintf("%x", sha256.Sum256([]byte(document["NATIVE"]))), document["SHA256"])
		actual = append(actual, fmt.Sprint(document["BEGDOC"][11:], "|", document["BEGATTACH"], "|", document["PARENTDOC"], "|", document["CUSTODIAN"],
			"|", document["SOURCEID"], "|", document["SUBJECT"], "|", filepath.Ext(document["NATIVEPATH"])))
	}
	assert.Equal(t, []string{
		"7|ACME00000007||dana|0|aÞ Þb|.eml", "8|ACME00000007|ACME00000007|dana|0||.pdf", "9|ACME00000007|ACME00000007|dana|0|inner|.eml",
		"0|ACME00000007|ACME00000009|dana|0||.txt", "1|ACME00000007|ACME00000007|dana|0||.png", "2|ACME00000012|||../Þ|a®b|.json",
	}, actual)
	assert.Equal(t, []string{mail, string(pdf)}, []string{documents[0]["NATIVE"], documents[1]["NATIVE"]})
	assert.Contains(t, documents[0]["TEXT"], "outer body")
	assert.NotContains(t, documents[0]["TEXT"], "forwarded body")
	assert.Equal(t, []string{"kickback\n", longText + "\n", "subject: a\r\nb\ntext: hello\n"},
		[]string{documents[1]["TEXT"], documents[3]["TEXT"], documents[5]["TEXT"]})
	assert.NotEmpty(t, documents[4]["EXCEPTIONS"])
	assert.Equal(t, Production{
		Numbering: f.Numbering, RowCount: 2, DocumentCount: 6, LastControlNumber: "ACME00000012", ExceptionCount: 1, Directory: "VOL1.dat.files",
	}, *manifest.Production)
	content, err := hashFile(f.OutputPath)
	require.NoError(t, err)
	assert.Equal(t, content, manifest.Content)
	assert.FileExists(t, filepath.Join(filepath.Dir(f.OutputPath), manifest.Items.Name))
}

func TestProductionResumesInEachStage(t *testing.T) {
	t.Parallel()
	const rowCount = familyBatchCount + 5
	expected, f := newProductionFixture(t, rowCount, nil), newProductionFixture(t, rowCount, nil)
	expectedManifest := expected.runExport()

	f.interruptExport()
	ctx, cancel := context.WithCancel(t.Context())
	f.OnProductionProgress = func(int64, int64) { cancel() }
	_, err := Run(ctx, f.server, f.Options)
	require.ErrorIs(t, err, context.Canceled)
	assert.Len(t, f.readDocuments(), familyBatchCount)
	// A crash leaves a part of a line, and files without one.
	output, err := os.OpenFile(f.OutputPath, os.O_APPEND|os.O_WRONLY, 0)
	require.NoError(t, err)
	_, _ = output.WriteString("þACME")
	require.NoError(t, output.Close())
	require.NoError(t, os.WriteFile(f.OutputPath+".files/TEXT/0001/ACME00000507.txt", []byte("partial"), 0o600))

	assert.Equal(t, expectedManifest.Content, f.runExport().Content)
	assert.Equal(t, expected.readDocuments(), f.readDocuments())
	assert.NoFileExists(t, GetCheckpointPath(f.OutputPath))
}

func TestCatchUpAppendsDocumentsAndKeepsTheirNumbers(t *testing.T) {
	t.Parallel()
	f := newProductionFixture(t, 3, nil)
	rows := f.handler.Rows
	f.handler.Rows = rows[1:]
	f.runExport()
	before := f.readDocuments()
	f.handler.Rows, f.CatchUp = rows, true
	assert.EqualValues(t, 1, f.runExport().GetLastCatchUp().AddedRowCount)
	after := f.readDocuments()
	assert.Equal(t, before, after[:2])
	assert.Equal(t, []string{"ACME00000009", "0"}, []string{after[2]["BEGDOC"], after[2]["SOURCEID"]})
}

func TestProductionRefusesWhatItWouldDamage(t *testing.T) {
	t.Parallel()
	for message, change := range map[string]func(f *fixture){
		"control numbers from ACME00000007": func(f *fixture) { f.Numbering.FirstNumber = 1 },
		"another search":                    func(f *fixture) { f.Request.Query = "other" },
		"has changed since it was produced": func(f *fixture) { _ = os.WriteFile(f.OutputPath+".files/TEXT/0001/ACME00000008.txt", nil, 0o600) },
		"does not belong to this export":    func(f *fixture) { _ = os.Remove(f.OutputPath) },
		"no checkpoint or manifest":         func(f *fixture) { _ = os.Remove(GetManifestPath(f.OutputPath)) },
		"ASCII letters":                     func(f *fixture) { f.Numbering.Prefix = "../x" },
	} {
		f := newProductionFixture(t, 2, nil)
		f.runExport()
		change(f)
		files := f.readFiles()
		f.requireFailure(message)
		assert.Equal(t, files, f.readFiles(), message)
	}
}

func TestProductionSeparatesTheAttachmentsOfOutlookMessages(t *testing.T) {
	t.Parallel()
	message := filesample.Properties{0x0037001f: "fee", 0x1000001f: "outlook body"}
	attachment := filesample.Properties{0x3707001f: "notes.txt", 0x37010102: "zebra"}
	f := newProductionFixture(t, 1, map[string]string{"0": formatMultipart("outer", "a", "\r\nbody",
		formatAttachment("fee.msg", filesample.BuildMSG(message, attachment)), formatAttachment("winmail.dat", filesample.BuildTNEF(message, attachment)))})
	f.runExport()
	documents := f.readDocuments()
	require.Len(t, documents, 5)
	for _, index := range []int{1, 3} {
		parent, child := documents[index], documents[index+1]
		assert.Equal(t, "fee", parent["SUBJECT"])
		assert.Contains(t, parent["TEXT"], "outlook body")
		assert.NotContains(t, parent["TEXT"], "zebra")
		assert.Equal(t, []string{"notes.txt", "zebra", parent["BEGDOC"], documents[0]["BEGDOC"]},
			[]string{child["FILENAME"], child["NATIVE"], child["PARENTDOC"], child["BEGATTACH"]})
	}
}

func TestProductionNamesAMailboxOnce(t *testing.T) {
	f := newProductionFixture(t, 1, nil)
	f.handler.Rows[0].Fields = []byte(`{"custodian":["dana@north.example","dana"]}`)
	f.runExport()
	assert.Equal(t, "dana@north.example", f.readDocuments()[0]["CUSTODIAN"])
}
