package httpsource

import (
	"compress/gzip"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

func parseOptions(t *testing.T, yamlText string) *Options {
	t.Helper()
	options := &Options{}
	require.NoError(t, yaml.Unmarshal([]byte(yamlText), options))
	return options
}

func buildClient(t *testing.T, yamlText string) *http.Client {
	t.Helper()
	client, err := parseOptions(t, yamlText).BuildClient(&config.Source{}, source.Environment{FleetSize: 1, Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(client.CloseIdleConnections)
	return client
}

func writeFile(t *testing.T, content []byte) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func startServer(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server
}

// fetchBody performs a request as a connector does, with a body limit of 1,000 bytes.
func fetchBody(t *testing.T, client *http.Client, address string) (string, *source.Error) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, address, http.NoBody)
	require.NoError(t, err)
	response, err := client.Do(request)
	if err != nil {
		return "", ClassifyTransportError(err)
	}
	defer func() { _ = response.Body.Close() }()
	if failure := ClassifyStatus(response.StatusCode, response.Header); failure != nil {
		return "", failure
	}
	body, err := BufferBody(response, 1000, nil)
	if err != nil {
		var failure *source.Error
		require.ErrorAs(t, err, &failure)
		return "", failure
	}
	return string(body), nil
}

func TestConstantCredentials(t *testing.T) {
	server := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.Header.Get("Authorization")+"|"+request.Header.Get("X-Key"))
	})
	secretFile := writeFile(t, []byte("\uFEFFsecret\r\n"))
	for credentials, expected := range map[string]string{
		`{}`: "|",
		`{basic: {username: reader, password: secret}}`:                   "Basic cmVhZGVyOnNlY3JldA==|",
		`{basic: {username: reader, password_file: ` + secretFile + `}}`:  "Basic cmVhZGVyOnNlY3JldA==|",
		`{bearer: {token_file: ` + secretFile + `}}`:                      "Bearer secret|",
		`{api_key: {header: X-Key, key: secret}}`:                         "|secret",
		`{api_key: {header: Authorization, prefix: "token ", key: abcd}}`: "token abcd|",
	} {
		body, failure := fetchBody(t, buildClient(t, "credentials: "+credentials), server.URL)
		require.Nil(t, failure, credentials)
		assert.Equal(t, expected, body, credentials)
	}
}

func TestInvalidOptions(t *testing.T) {
	emptyFile := writeFile(t, []byte("\n"))
	for options, expected := range map[string]string{
		`credentials: {bearer: {token: a}, basic: {username: a, password: b}}`: "only one of",
		`credentials: {bearer: {token: a, token_file: b}}`:                     "exactly one of credentials.bearer.token and",
		`credentials: {bearer: {token_file: ` + emptyFile + `}}`:               "is empty",
		`credentials: {bearer: {token: "secret\nX-Other: 1"}}`:                 "line break",
		`credentials: {basic: {username: "a:b", password: secret}}`:            "colon",
		`credentials: {api_key: {key: secret}}`:                                "not a header name",
		`credentials: {oauth2: {token_url: "http://login.example/token"}}`:     "without TLS",
		`credentials: {oauth2: {token_url: "https://login.example/token"}}`:    "client_id is required",
		`tls: {ca_file: ` + emptyFile + `}`:                                    "no PEM certificate",
		`tls: {key_file: a}`:                                                   "set together",
	} {
		_, err := parseOptions(t, options).BuildClient(&config.Source{}, source.Environment{})
		require.ErrorContains(t, err, expected, options)
		assert.NotContains(t, err.Error(), "secret\n")
	}
}

func TestParseURL(t *testing.T) {
	const bearer = "credentials: {bearer: {token: a}}"
	for _, testCase := range []struct{ options, address, expectedError string }{
		{bearer, "https://tracker.example/api", ""},
		{bearer, "http://127.0.0.1:8080", ""},
		{bearer, "http://[::1]:8080", ""},
		{bearer, "http://tracker.example", "without TLS"},
		{"credentials: {bearer: {token: a}, allow_plaintext: true}", "http://tracker.example", ""},
		{"{}", "http://tracker.example", ""},
		{"{}", "https://reader:secret@tracker.example", "credentials.basic"},
		{"{}", "tracker.example:443", "expected an http"},
	} {
		_, err := parseOptions(t, testCase.options).ParseURL(testCase.address)
		if testCase.expectedError == "" {
			require.NoError(t, err, testCase.address)
			continue
		}
		require.ErrorContains(t, err, testCase.expectedError)
		assert.NotContains(t, err.Error(), "secret")
	}
}

func TestRedirectIsNotFollowed(t *testing.T) {
	var requestCount atomic.Int32
	target := startServer(t, func(http.ResponseWriter, *http.Request) { requestCount.Add(1) })
	server := startServer(t, http.RedirectHandler(target.URL, http.StatusTemporaryRedirect).ServeHTTP)
	for _, credentials := range []string{
		`{api_key: {header: X-Key, key: secret}}`,
		`{oauth2: {token_url: "` + server.URL + `", client_id: a, client_secret: b}}`,
	} {
		_, failure := fetchBody(t, buildClient(t, "credentials: "+credentials), server.URL)
		require.NotNil(t, failure)
		assert.Contains(t, failure.Detail, "307")
	}
	assert.Zero(t, requestCount.Load())
}

func TestTLS(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprint(writer, len(request.TLS.PeerCertificates))
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert, MinVersion: tls.VersionTLS12, MaxVersion: tls.VersionTLS12}
	server.StartTLS()
	t.Cleanup(server.Close)
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	require.NoError(t, err)
	keyFile := writeFile(t, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
	certificateFile := writeFile(t, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))

	for options, expected := range map[string]string{
		`{}`:                                 "tls.ca_file",
		`{ca_file: ` + certificateFile + `}`: "tls.certificate_file",
		`{ca_file: ` + certificateFile + `, server_name: other.invalid}`: "tls.server_name",
	} {
		_, failure := fetchBody(t, buildClient(t, "tls: "+options), server.URL)
		require.NotNil(t, failure, options)
		assert.Equal(t, api.SourceUnreachable, failure.Code)
		assert.Contains(t, failure.Detail, expected)
	}
	client := buildClient(t, fmt.Sprintf("tls: {ca_file: %[1]s, certificate_file: %[1]s, key_file: %[2]s}", certificateFile, keyFile))
	body, failure := fetchBody(t, client, server.URL)
	require.Nil(t, failure)
	assert.Equal(t, "1", body)
}

func TestFailedReplies(t *testing.T) {
	for name, testCase := range map[string]struct {
		handler  http.HandlerFunc
		expected api.SourceCode
	}{
		"one byte too many": {func(writer http.ResponseWriter, _ *http.Request) {
			_, _ = writer.Write(make([]byte, 1001))
		}, api.SourceOverlongPage},
		"too long once decompressed": {func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Encoding", "gzip")
			compressor := gzip.NewWriter(writer)
			_, _ = compressor.Write(make([]byte, 100_000))
			_ = compressor.Close()
		}, api.SourceOverlongPage},
		"truncated body": {func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Length", "100")
			_, _ = io.WriteString(writer, "marker")
		}, api.SourceInvalidResponse},
		"closed connection": {func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }, api.SourceUnreachable},
	} {
		_, failure := fetchBody(t, buildClient(t, "{}"), startServer(t, testCase.handler).URL+"/?cursor=marker")
		require.NotNil(t, failure, name)
		assert.Equal(t, testCase.expected, failure.Code, name)
		assert.NotContains(t, failure.Detail, "marker", name)
	}
}

func TestClassifyStatus(t *testing.T) {
	const replyDate, retryDate = "Sun, 06 Nov 1994 08:49:37 GMT", "Sun, 06 Nov 1994 08:50:07 GMT"
	assert.Nil(t, ClassifyStatus(http.StatusOK, nil))
	for _, testCase := range []struct {
		status        int
		header        http.Header
		expectedCode  api.SourceCode
		expectedDelay time.Duration
	}{
		{204, nil, api.SourceInvalidResponse, 0},
		{400, nil, api.SourceInvalidResponse, 0},
		{403, nil, api.SourceInvalidResponse, 0},
		{403, http.Header{"X-Ratelimit-Remaining": {"0"}}, api.SourceRateLimited, 0},
		{408, nil, api.SourceTimeout, 0},
		{410, nil, api.SourceCursorExpired, 0},
		{429, http.Header{"Retry-After": {"7"}}, api.SourceRateLimited, 7 * time.Second},
		{429, http.Header{"Retry-After": {"-1"}}, api.SourceRateLimited, 0},
		{429, http.Header{"Retry-After": {"99999999999999999999"}}, api.SourceRateLimited, time.Hour},
		{429, http.Header{"Retry-After": {retryDate}}, api.SourceRateLimited, 0},
		{503, http.Header{"Retry-After": {retryDate}, "Date": {replyDate}}, api.SourceUnreachable, 30 * time.Second},
	} {
		failure := ClassifyStatus(testCase.status, testCase.header)
		assert.Equal(t, testCase.expectedCode, failure.Code, testCase)
		assert.Equal(t, testCase.expectedDelay, failure.RetryAfter, testCase)
	}
}
