package terminal

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"net"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
)

func TestFormatTableAlignsWideTextAndRemovesControls(t *testing.T) {
	table, err := FormatTable([]api.Row{
		{Source: "mail", ID: "東京", Fields: json.RawMessage(`{"n":1,"time":"2024-03-01T09:00:00+01:00","subject":"a\r\n\u001b[2J\u009b\u202e"}`)},
		{Source: "chat", ID: "\x07", Late: true, Fields: json.RawMessage(`{"text":"` + strings.Repeat("語", 1000) + `"}`)},
	}, nil, 62)
	require.NoError(t, err)
	assert.Equal(t, ""+
		"SOURCE       ID    TIME (UTC)           SUMMARY\n"+
		"mail         東京  2024-03-01 08:00:00  a \uFFFD[2J\uFFFD\uFFFD | n=1\n"+
		"chat (late)  \uFFFD                          語語語語語語語語語語…\n", table)
}

func TestWriteJSONEscapesTerminalControls(t *testing.T) {
	var output strings.Builder
	require.NoError(t, WriteJSON(&output, json.RawMessage("\"<\u009b\x7f\u202eé>\"")))
	assert.Equal(t, `"<\u009b\u007f\u202eé>"`+"\n", output.String())
}

func TestFormatErrorPointsAtPosition(t *testing.T) {
	problem := &api.Problem{Code: api.CodeInvalidQuery, Detail: "unclosed quote", Position: 4}
	assert.Equal(t, "invalid_query: unclosed quote\n  東京 \"a\n       ^", FormatError(problem, "東京\n\"a"))

	problem.Position = 501
	lines := strings.Split(FormatError(problem, strings.Repeat("a", 500)+`"`+strings.Repeat("b", 500)), "\n")
	assert.Len(t, []rune(lines[1]), 78)
	assert.Equal(t, '"', []rune(lines[1])[strings.Index(lines[2], "^")])
}

func TestProgressShowsBarWhileTotalHolds(t *testing.T) {
	var output strings.Builder
	progress := NewProgress(&output, "Exporting")
	progress.Update(1)
	require.Empty(t, output.String())

	progress.isTerminal = true
	progress.SetTotal(200)
	progress.Update(200)
	assert.Contains(t, output.String(), "200/200")

	output.Reset()
	progress.Update(300)
	assert.NotContains(t, output.String(), "/200")
	assert.Contains(t, output.String(), "Exporting")
}

func TestFormatErrorExplainsARefusedConnection(t *testing.T) {
	refused := &net.OpError{Op: "dial", Addr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 8080}, Err: syscall.ECONNREFUSED}
	assert.Contains(t, FormatError(&url.Error{Op: "Post", Err: refused}, ""), "no server listens on 127.0.0.1:8080; check --server")
}

func TestFormatErrorExplainsAMismatchOfTLS(t *testing.T) {
	untrusted := &url.Error{Op: "Post", Err: &tls.CertificateVerificationError{Err: x509.UnknownAuthorityError{}}}
	assert.Contains(t, FormatError(untrusted, ""), "SSL_CERT_FILE")
	assert.Contains(t, FormatError(&api.Problem{Code: client.CodeHTTPError, Status: http.StatusBadRequest}, ""), "https://")
	assert.NotContains(t, FormatError(&api.Problem{Code: api.CodeInvalidRequest, Status: http.StatusBadRequest}, ""), "https://")
}
