//go:build connectors

package imap

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/mailsample"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func formatMultipart(boundary string, parts ...string) string {
	delimiter := "\r\n--" + boundary
	return "Content-Type: multipart/mixed; boundary=" + boundary + "\r\n" + delimiter + "\r\n" +
		strings.Join(parts, delimiter+"\r\n") + delimiter + "--\r\n"
}

func formatTextAttachment(name, text string) string {
	return "Content-Type: text/plain\r\nContent-Disposition: attachment; filename=" + name + "\r\n\r\n" + text
}

func (f fixture) testMessages(t *testing.T) {
	var (
		samples  []mailsample.Sample
		messages []string
	)
	for _, sample := range mailsample.LoadSamples(t) {
		// Cyrus refuses to store a malformed header, and replaces its 8-bit bytes.
		if header, _, _ := strings.Cut(sample.Message, "\r\n\r\n"); !f.isCyrus() || (utf8.ValidString(header) && header != "") {
			// An epilogue makes the message large, so that only some of its parts are fetched.
			samples, messages = append(samples, sample, sample), append(messages, sample.Message, sample.Message+strings.Repeat("\r\n", smallMessageBytes))
		}
	}
	connector := openConnector(t, f.CreateMailbox(t, "Entwürfe und mehr", messages))
	rows := conformance.ReadRows(t, connector, source.PageRequest{Residual: conformance.NewRequest(t, connector, "-attachment_text:okapi").Residual})
	require.Len(t, rows, len(samples))
	for index, sample := range samples {
		sample.CheckRow(t, &rows[index].Record)
	}
	// A search that reads no text fetches other sections.
	assert.Equal(t, listMember(t, rows, "text"), listMember(t, conformance.ReadRows(t, connector, source.PageRequest{}), "text"))
}

func (f fixture) testLargeMessages(t *testing.T) {
	attachment := "--b\r\nContent-Type: application/pdf\r\nContent-Disposition: attachment; filename=big.pdf\r\n\r\n" +
		strings.Repeat(strings.Repeat("A", 76)+"\r\n", 100_000)
	const start, text, end = "Content-Type: multipart/mixed; boundary=b\r\n\r\n", "--b\r\n\r\nzebra\r\n", "--b--\r\n"
	messages := []string{start + text + attachment + end, start + attachment + text + end}
	messages = append(messages, slices.Repeat([]string{"Subject: log\r\n\r\n" + strings.Repeat("\"line\"\r\n", 400_000)}, 4)...)
	connector := openConnector(t, f.CreateMailbox(t, "Large", messages))
	rows := conformance.ReadRows(t, connector, source.PageRequest{})
	require.Len(t, rows, len(messages))
	for _, row := range rows[:2] {
		assert.Contains(t, string(row.JSON), `"text":"zebra","attachments":["big.pdf"]}`)
	}
	for _, row := range rows[2:] {
		assert.Equal(t, "true", string(row.GetValue("truncated")))
		assert.Greater(t, len(row.GetValue("text")), 900_000)
	}
}

// testTextBeyondLimits searches for words that follow more text, parts or attachments than a row or a request holds.
func (f fixture) testTextBeyondLimits(t *testing.T) {
	const forward, tail = "Content-Type: message/rfc822\r\n\r\n", "\r\nwire transfer"
	formatLines := func(count int) string { return strings.Repeat("filler text line\r\n", count) }
	attachment := "Content-Type: application/pdf\r\n\r\n" + formatLines(100_000)
	chain := tail
	for depth := range 12 {
		chain = formatMultipart(fmt.Sprintf("b%02d", depth), forward+chain)
	}
	messages := []string{
		"\r\n" + formatLines(10_000) + tail,
		formatMultipart("a", append(slices.Repeat([]string{"\r\n" + formatLines(50)}, 100), tail)...),
		formatMultipart("a", forward+formatMultipart("b", attachment, tail)),
		formatMultipart("a", attachment, forward+"Subject: wire transfer\r\n\r\n"),
		formatMultipart("a", "Content-Type: text/csv; name=large.csv\r\n\r\n"+formatLines(100_000), tail),
		formatMultipart("a", forward+formatMultipart("b", "no colon\r\n\r\n", tail)),
		"Content-Type: multipart/mixed; boundary=absent\r\n\r\n" + formatLines(5000) + tail,
		"To: " + strings.Repeat("recipient@example.com,\r\n ", 12_000) + "last@example.com\r\nSubject: wire transfer\r\n\r\n",
		chain,
	}
	const limit = "max_row_bytes: 32KiB"
	connector := openConnector(t, f.CreateMailbox(t, "Long", messages)+limit)
	assert.Equal(t, strings.Fields("1 2 3 4 5 6 7 8 9"), conformance.SearchIDs(t, connector, `"wire transfer"`))
	assert.Empty(t, conformance.SearchIDs(t, connector, "NOT transfer"))
	assert.Equal(t, []string{"8"}, conformance.SearchIDs(t, connector, "to:last@example.com"))

	connector = openConnector(t, f.CreateMailbox(t, "Too long", []string{
		"Subject: log\r\n\r\nzebra " + formatLines(100_000) + "lion",
		formatMultipart("a", formatTextAttachment("large.txt", formatLines(10_000)+"lion"), formatTextAttachment("small.txt", "zebra")),
		"Subject: last\r\n\r\nzebra lion",
	})+limit+"\nmax_attachment_bytes: 100KiB")
	conformance.CheckSearches(t, connector, map[string]string{
		"zebra": "1 2 3", "lion": "3", `unsearchable_parts:"text/plain: too large"`: "1", `unsearchable_parts:"large.txt: too large"`: "2",
	})
}

// testAttachments has a file of each format in a small message, and in a message that is attached to a large one.
func (f fixture) testAttachments(t *testing.T) {
	image := "Content-Type: image/png; name=scan.png\r\n\r\n" + strings.Repeat("AAAA\r\n", smallMessageBytes)
	var messages []string
	for _, extension := range filesample.Extensions {
		small := string(filesample.BuildMail("Subject: figures\r\n", "fyi", "q1."+extension, filesample.Build(extension, "zebra in"+extension)))
		forwarded := "Content-Type: message/rfc822\r\nContent-Disposition: attachment; filename=a.eml\r\n\r\n" + small
		messages = append(messages, small, formatMultipart("outer", "\r\nfyi", image, forwarded))
	}
	entry := f.CreateMailbox(t, "Attachments", messages)
	conformance.CheckSearches(t, openConnector(t, entry+"server_search: text"), map[string]string{"inpdf": "1 2"})
	connector := openConnector(t, entry)
	conformance.CheckSearches(t, connector, map[string]string{"text:zebra": "", "-zebra": "", "indocx": "3 4"})
	rows := conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "zebra"))
	require.Len(t, rows, len(messages))
	for index, extension := range filesample.Extensions {
		small, large := rows[2*index], rows[2*index+1]
		assert.Contains(t, string(small.GetValue("matched_attachments")), `["q1.`+extension)
		assert.Contains(t, string(large.GetValue("matched_attachments")), `["a.eml/q1.`+extension)
		assert.JSONEq(t, `["scan.png: image"]`, string(large.GetValue("unsearchable_parts")))
	}
}

// testRefusedMessage has a file that the server cannot open.
func (f fixture) testRefusedMessage(t *testing.T, server *testserver.Dovecot) {
	directory := server.WriteMaildir(f.Username, "Damaged", slices.Repeat([]string{"Subject: hello\r\n\r\nzebra\r\n"}, 6))
	connector := openConnector(t, f.FormatEntry("Damaged"))
	conformance.CheckSearches(t, connector, map[string]string{"zebra": "1 2 3 4 5 6"})
	paths, err := filepath.Glob(directory + "/*")
	require.NoError(t, err)
	require.NoError(t, errors.Join(os.Chmod(paths[0], 0), os.Chmod(paths[3], 0)))
	conformance.CheckSearches(t, connector, map[string]string{"zebra": "1 2 3 4 5 6", "okapi": "1 4", `unsearchable_parts:"message: refused by the server"`: "1 4"})
	// If no message can be read, the server is at fault.
	for _, path := range paths {
		require.NoError(t, os.Chmod(path, 0))
	}
	conformance.RequireFailure(t, connector, source.PageRequest{}, api.SourceUnreachable, "refused FETCH")
}

func (f fixture) testRecords(t *testing.T) {
	messages := []string{"Subject: small\r\n\r\nzebra\r\n", formatMultipart("a", "\r\nbody", formatTextAttachment("a.txt", "a line"+strings.Repeat("\r\n", 1_500_000)))}
	for _, entry := range []string{f.CreateMailbox(t, "Records", messages), f.FormatEntry("*")} {
		connector := openConnector(t, entry)
		reader := connector.(source.RecordReader)
		rows := conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "-lion"))
		require.Len(t, rows, len(messages))
		for index, expected := range rows {
			id := string(expected.ID)
			require.NoError(t, reader.FetchRecord(t.Context(), id, func(row *source.Row) error {
				assert.Equal(t, string(expected.JSON), string(row.JSON))
				return nil
			}))
			assert.Equal(t, []string{id}, conformance.ListIDs(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "id:"+id))))
			content, err := reader.OpenContent(t.Context(), id)
			require.NoError(t, err)
			original, err := io.ReadAll(content.Body)
			require.NoError(t, errors.Join(err, content.Body.Close()))
			assert.Equal(t, sha256.Sum256([]byte(messages[index])), sha256.Sum256(original))
			assert.Equal(t, id+".eml", content.FileName)
		}
		for _, id := range []string{"", "0", "01", "1:*", "99", "7.1", string(rows[0].ID) + "9", "4294967297"} {
			require.ErrorIs(t, reader.FetchRecord(t.Context(), id, nil), source.ErrRecordNotFound, id)
			_, err := reader.OpenContent(t.Context(), id)
			require.ErrorIs(t, err, source.ErrRecordNotFound, id)
		}
	}
}

// testTraffic counts what crosses the link.
func (f fixture) testTraffic(t *testing.T) {
	attachment := formatTextAttachment("a.txt", strings.Repeat("a line of text\r\n", 10_000)+"zebra")
	f.CreateMailbox(t, "Traffic", slices.Repeat([]string{formatMultipart("a", "\r\nbody", attachment)}, 30))
	for _, folder := range []string{"Traffic", "*"} {
		recorder := startRecorder(t, f.Address())
		connector := openConnector(t, strings.Replace(f.FormatEntry(folder), f.Address(), recorder.address, 1)+"limits: {max_concurrency: 1}")
		_, next, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Limit: 10})
		require.NoError(t, err)
		recorder.takeTraffic()
		rows, _, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{Limit: 10, Cursor: next})
		require.NoError(t, err)
		require.Len(t, rows, 10)
		commands, responses := recorder.takeTraffic()
		assert.Equal(t, strings.Count(commands, "EXAMINE"), strings.Count(commands, "UNSELECT"), "no folder stays open")
		assert.Equal(t, 2, strings.Count(commands, "UID FETCH"), "one for the first parts, and one for the alternatives")
		assert.NotContains(t, responses, "a line of text")

		rows = conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "zebra"))
		require.Len(t, rows, 30)
		assert.JSONEq(t, `["a.txt"]`, string(rows[0].GetValue("matched_attachments")))
	}
}

// recorder is a proxy that keeps what it forwards.
type recorder struct {
	address             string
	mutex               sync.Mutex
	commands, responses []byte
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func startRecorder(t *testing.T, target string) *recorder {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	r := &recorder{address: listener.Addr().String()}
	forward := func(to, from net.Conn, log *[]byte) {
		defer to.Close()
		// A copy ends when either side closes.
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			r.mutex.Lock()
			*log = append(*log, data...)
			r.mutex.Unlock()
			return to.Write(data)
		}), from)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := new(net.Dialer).DialContext(t.Context(), "tcp", target); err == nil {
				go forward(server, client, &r.commands)
				go forward(client, server, &r.responses)
			}
		}
	}()
	return r
}

func (r *recorder) takeTraffic() (commands, responses string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	commands, responses, r.commands, r.responses = string(r.commands), string(r.responses), nil, nil
	return commands, responses
}
