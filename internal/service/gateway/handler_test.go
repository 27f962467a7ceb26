package gateway_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const (
	testToken = "0123456789abcdef"
	// unusedEntry is for gateways that are opened and never served.
	unusedEntry = "name: mail\ntype: native\nurl: http://source.invalid"
)

func sendRequest(handler http.Handler, method, target, body, authorization string) *httptest.ResponseRecorder {
	request, recorder := httptest.NewRequest(method, target, strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Authorization", authorization)
	handler.ServeHTTP(recorder, request)
	return recorder
}

// createCertificate returns a file with a self-signed certificate for name and 127.0.0.1, followed by its key.
func createCertificate(t *testing.T, name string) string {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{name}, IPAddresses: []net.IP{{127, 0, 0, 1}}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	return writeFile(t, "certificate.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}))+
		string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})))
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	for keys, expected := range map[string]string{
		"listen: :8443": "could read every source",
		"listen: 0.0.0.0:8443\nauth: {allow_plaintext: true}":           "could read every source",
		"listen: 0.0.0.0:8443\nauth: {tokens: [" + testToken + "]}":     "unencrypted",
		"auth: {tokens: [secret]}":                                      "token 1 has 6 characters",
		"auth: {token_file: " + writeFile(t, "tokens", "# old\n") + "}": "holds no token",
		"auth: {client_ca_file: ca.pem}":                                "requires tls.cert_file",
		"auth: {client_names: [engine]}":                                "requires auth.client_ca_file",
		"max_scan_requests: 1":                                          "out of range",
		"token_key_file: token.keys":                                    "unknown key",
	} {
		_, err := loadGateway(t, keys, unusedEntry, io.Discard)
		require.ErrorContains(t, err, expected, keys)
		assert.NotContains(t, err.Error(), "secret")
	}
}

func TestBearerTokens(t *testing.T) {
	tokenFile := writeFile(t, "tokens", "\uFEFF# rotated yearly\r\n"+testToken+"-from-file\r\n")
	keys := fmt.Sprintf("auth: {tokens: [%s], token_file: %s}", testToken, tokenFile)
	opened, err := loadGateway(t, keys, serveLocalSource(t, newSimulator(t, federation.Settings{}), ""), io.Discard)
	require.NoError(t, err)
	for authorization, expected := range map[string]int{
		"Bearer " + testToken: http.StatusOK, "bearer " + testToken + "-from-file": http.StatusOK,
		"": http.StatusUnauthorized, "Bearer ": http.StatusUnauthorized, "Basic " + testToken: http.StatusUnauthorized,
		"Bearer " + testToken[1:]: http.StatusUnauthorized, "Bearer # rotated yearly": http.StatusUnauthorized,
	} {
		assert.Equal(t, expected, sendRequest(opened, http.MethodPost, "/_site", encodeSiteRequest("mail", 1, nil), authorization).Code, authorization)
		for _, endpoint := range []string{
			"/mail/search", "/mail/search/v2", "/mail/count", "/mail/record", "/mail/content", "/mail/describe", "/_values", "/_scopes",
		} {
			status := sendRequest(opened, http.MethodPost, endpoint, `{"limit":1}`, authorization).Code
			assert.Equal(t, expected == http.StatusUnauthorized, status == http.StatusUnauthorized, "%s, %s", endpoint, authorization)
		}
		assert.Equal(t, expected, sendRequest(opened, http.MethodGet, "/metrics", "", authorization).Code, authorization)
	}
	assert.Equal(t, http.StatusOK, sendRequest(opened, http.MethodGet, "/healthz", "", "").Code)
}

func TestMutualTLS(t *testing.T) {
	server, client := createCertificate(t, "gateway.example"), createCertificate(t, "engine.example")
	entry := serveLocalSource(t, newSimulator(t, federation.Settings{"row_count": 3}), "")
	connect := func(clientName, certificateFile string) source.Connector {
		remote := startGateway(t, fmt.Sprintf("tls: {cert_file: %[1]s, key_file: %[1]s}\nauth: {client_ca_file: %s, client_names: [%s]}", server, client, clientName), entry)
		return openConnector(t, fmt.Sprintf("{name: mail, type: gateway, max_cursor_bytes: 64, url: 'https://%s/mail', "+
			"tls: {ca_file: %s, certificate_file: %[3]q, key_file: %[3]q}}", remote.link.Addr(), server, certificateFile))
	}
	assert.Len(t, conformance.ReadRows(t, connect("engine.example", client), source.PageRequest{}), 3)
	conformance.RequireFailure(t, connect("engine.example", ""), source.PageRequest{}, api.SourceInvalidResponse, "401")
	conformance.RequireFailure(t, connect("other.example", client), source.PageRequest{}, api.SourceInvalidResponse, "403")
	_, _, err := conformance.FetchRows(t.Context(), connect("engine.example", createCertificate(t, "engine.example")), source.PageRequest{})
	assert.Error(t, err, "a certificate from another authority")
}

func TestBadRequestsAreNamedWithoutTheirContent(t *testing.T) {
	var log strings.Builder
	malformed := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"rows":[{"text":secret`)
	})
	opened, err := loadGateway(t, "", serveLocalSource(t, malformed, mailFields), &log)
	require.NoError(t, err)
	editStream := func(edit func(*site.Stream)) string {
		return encodeSiteRequest("mail", 1, func(request *site.Request) { edit(&request.Streams[0]) })
	}
	valid, malformedStart := encodeSiteRequest("mail", 1, nil), iterator.Continuation{Position: "\x04secret"}
	undeclaredField := func(request *site.Request) {
		request.Streams[0].Conditions = query.NewFilter(query.Predicate{Field: "to", Type: query.Keyword, Operator: query.OpEqual, Value: "secret"})
	}
	for _, test := range []struct {
		target, body string
		status       int
		detail       string
	}{
		{"localhost/_site", valid, http.StatusOK, "invalid_response"},
		{"localhost/_site", "secret", http.StatusBadRequest, "protocol version 115, expected 5"},
		{"localhost/_site", valid[:1] + "secret", http.StatusBadRequest, "malformed"},
		{"localhost/_site", editStream(func(s *site.Stream) { s.Window = -1 }), http.StatusBadRequest, "negative"},
		{"localhost/_site", editStream(func(s *site.Stream) { s.Method.Order = "secret" }), http.StatusBadRequest, "order is"},
		{"localhost/_site", editStream(func(s *site.Stream) { s.Method.Order = "newest" }), http.StatusOK, "not sortable"},
		{"localhost/_site", editStream(func(s *site.Stream) { s.Start.Continuation = malformedStart }), http.StatusOK, "cursor is malformed"},
		{"localhost/_site", encodeSiteRequest("mail", 1, undeclaredField), http.StatusOK, "not declared"},
		{"localhost/_site", strings.Repeat(" ", 8<<20+1), http.StatusRequestEntityTooLarge, "exceeds"},
		{"localhost/_site", encodeSiteRequest("tickets", 1, nil), http.StatusOK, "no source is named"},
		{"site.example/_site", valid, http.StatusForbidden, "Host header"},
		{"localhost/mail/record", "secret", http.StatusBadRequest, "not a JSON object"},
		{"localhost/tickets/record", "{}", http.StatusNotFound, "no source is named"},
		{"localhost/mail/search", `{"limit":1,"cursor":"secret"}`, http.StatusBadRequest, "protocol version before 5"},
		{"localhost/mail/count", `{"filter":null}`, http.StatusBadRequest, "protocol version before 5"},
		{"localhost/mail/search/v2", `{"limit":1}`, http.StatusBadRequest, "protocol version before 5"},
	} {
		response := sendRequest(opened, http.MethodPost, "http://"+test.target, test.body, "")
		assert.Equal(t, test.status, response.Code, test.detail)
		assert.Contains(t, response.Body.String(), test.detail)
		assert.NotContains(t, response.Body.String(), "secret")
	}
	assert.Contains(t, log.String(), "invalid_response")
	metrics := sendRequest(opened, http.MethodGet, "http://localhost/metrics", "", "").Body.String()
	assert.Contains(t, metrics, `fedsearch_gateway_requests_total{code="invalid_response",source="mail"} 1`)
	assert.Contains(t, metrics, `fedsearch_limiter_used_bytes{class="cheap"} 0`)
	assert.NotContains(t, log.String()+metrics, "secret")
}

func TestLargeRowsEndAReply(t *testing.T) {
	row := `{"id":"%d","text":"` + strings.Repeat("a", 600_000) + "\"}\n"
	var lines strings.Builder
	for id := range 12 {
		fmt.Fprintf(&lines, row, id)
	}
	simulator := newSimulator(t, federation.Settings{"records_file": writeFile(t, "rows.jsonl", lines.String()), "fields": map[string]string{"text": "text"}})
	connector := openConnector(t, startGateway(t, "", serveLocalSource(t, simulator, "")).entry)
	rows, _, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{})
	require.NoError(t, err)
	assert.Len(t, rows, 7, "the row that reaches 4 MiB ends the reply")
	assert.Len(t, conformance.ReadRows(t, connector, source.PageRequest{}), 12)
}

func TestDrainFinishesTheRequestInFlight(t *testing.T) {
	simulator, gateways := newSimulator(t, federation.Settings{"row_count": 3}), make(chan *runningGateway, 1)
	remote := startGateway(t, "", serveLocalSource(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		stopped := <-gateways
		gateways <- stopped // An opaque cursor takes two requests.
		stopped.stop()
		isUnready := func() bool {
			return sendRequest(stopped, http.MethodGet, "/readyz", "", "").Code == http.StatusServiceUnavailable
		}
		assert.Eventually(t, isUnready, time.Minute, time.Millisecond)
		simulator.ServeHTTP(writer, request)
	}), ""))
	gateways <- remote
	assert.Len(t, conformance.ReadRows(t, openConnector(t, remote.entry), source.PageRequest{}), 3)
}
