package server

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/service/audit"
	"github.com/fedsearch/fedsearch/internal/service/auth"
)

func TestSearchHeaders(t *testing.T) {
	f := newFixture()
	response := f.sendQuery("/v1/search")
	require.Equal(t, http.StatusOK, response.Code)
	assert.Equal(t, "application/json", response.Header().Get("Content-Type"))
	assert.Equal(t, "no-store", response.Header().Get("Cache-Control"))
	assert.Regexp(t, `^total;dur=[0-9.]+, source_requests;desc=2, cause;desc=node$`, response.Header().Get("Server-Timing"))
	assert.Contains(t, f.log.String(), `"request_id":"`+response.Header().Get(requestIDHeader)+`"`)

	assert.Equal(t, "abc-1", f.sendQuery("/v1/search", requestIDHeader, "abc-1").Header().Get(requestIDHeader))
	assert.Regexp(t, `^[0-9a-f]{16}$`, f.sendQuery("/v1/search", requestIDHeader, "<a b>").Header().Get(requestIDHeader))
}

func TestRoutingErrorsAreProblems(t *testing.T) {
	f := newFixture()
	assertProblem(t, f.sendQuery("/v1/serch"), http.StatusNotFound, api.CodeNotFound, "/v1/serch")
	assertProblem(t, f.send(http.MethodGet, "/auth/login", ""), http.StatusNotFound, api.CodeNotFound, "no sign-in")
	assertProblem(t, f.sendQuery("/v1/search", "Sec-Fetch-Site", "cross-site"), http.StatusForbidden, api.CodeForbidden, "cross-origin")
	response := f.send(http.MethodGet, "/v1/search", "")
	assertProblem(t, response, http.StatusMethodNotAllowed, api.CodeInvalidRequest, "must be POST")
	assert.Equal(t, http.MethodPost, response.Header().Get("Allow"))
	assert.Contains(t, f.send(http.MethodGet, "/", "").Header().Get("Content-Type"), "text/html")
}

func TestOnlyProbesAcceptAnUnknownHost(t *testing.T) {
	f := newFixture()
	for path, expected := range map[string]int{"/healthz": 200, "/": 403, "/metrics": 403, "/v1/sources": 403} {
		recorder := httptest.NewRecorder()
		f.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "http://other.example"+path, nil))
		assert.Equal(t, expected, recorder.Code, path)
	}
}

func TestBodySizeLimit(t *testing.T) {
	f := newFixture()
	largestBody := `{"query":"zebra"}` + strings.Repeat(" ", api.MaxRequestBytes-len(`{"query":"zebra"}`))
	sendWithUnknownLength := func(body io.Reader) *httptest.ResponseRecorder {
		recorder := httptest.NewRecorder()
		f.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "http://localhost/v1/search", io.NopCloser(body)))
		return recorder
	}
	assert.Equal(t, http.StatusOK, sendWithUnknownLength(strings.NewReader(largestBody)).Code)
	assertProblem(t, sendWithUnknownLength(strings.NewReader(largestBody+" ")), 413, api.CodeRequestTooLarge, "1048576 bytes")
	assertProblem(t, f.send(http.MethodPost, "/v1/search", largestBody+" "), 413, api.CodeRequestTooLarge, "1048576 bytes")
	assertProblem(t, sendWithUnknownLength(iotest.ErrReader(io.ErrUnexpectedEOF)), 400, api.CodeInvalidRequest, "cut short")

	for range maxLargeBodyCount {
		require.True(t, f.largeBodySlots.tryAcquire("192.0.2.1"))
	}
	assertProblem(t, f.send(http.MethodPost, "/v1/search", largestBody), 503, api.CodeOverloaded, "large request bodies")
	assert.Equal(t, http.StatusOK, f.sendQuery("/v1/search").Code)
}

func TestReadinessFollowsThePhase(t *testing.T) {
	f := newFixture()
	assertProblem(t, f.send(http.MethodGet, "/readyz", ""), 503, api.CodeOverloaded, "opening connections")
	f.AdvancePhase(PhaseReady)
	assert.Equal(t, http.StatusOK, f.send(http.MethodGet, "/readyz", "").Code)
	f.AdvancePhase(PhaseDraining)
	f.AdvancePhase(PhaseReady)
	assertProblem(t, f.send(http.MethodGet, "/readyz", ""), 503, api.CodeOverloaded, "shutting down")

	response := f.sendQuery("/v1/search")
	assert.Equal(t, http.StatusOK, response.Code)
	assert.Equal(t, "close", response.Header().Get("Connection"))
}

func TestUserLimitRefusesWithRetryAfter(t *testing.T) {
	f := newFixture()
	f.backend.Load().UserLimiter = auth.NewUserLimiter(config.Limits{MaxConcurrency: 1})
	f.engine.beforePage = func(int) error {
		response := f.sendQuery("/v1/search")
		assertProblem(t, response, 503, api.CodeOverloaded, "user_limits.max_concurrency")
		assert.Equal(t, "1", response.Header().Get("Retry-After"))
		return nil
	}
	for range 2 {
		assert.Equal(t, http.StatusOK, f.sendQuery("/v1/search").Code)
	}
}

func TestLogAndMetricsHoldNoQueryRowOrToken(t *testing.T) {
	f := newFixture()
	f.sendQuery("/v1/search")
	f.engine.beforePage = func(int) error { return api.NewProblem(api.CodeInvalidQuery, "unknown field zebra") }
	f.sendQuery("/v1/search")
	f.engine.beforePage = func(int) error { panic(rowMarker) }
	response := f.sendQuery("/v1/search")
	assertProblem(t, response, 500, api.CodeInternal, response.Header().Get(requestIDHeader))

	metrics := f.send(http.MethodGet, "/metrics", "").Body.String()
	assert.Contains(t, metrics, `fedsearch_http_requests_total{code="invalid_query",route="search",status="400"} 1`)
	assert.Contains(t, metrics, "fedsearch_rows_delivered_total 1")
	assert.Contains(t, f.log.String(), "panic: string")
	for _, marker := range []string{"zebra", rowMarker, tokenPrefix} {
		assert.NotContains(t, f.log.String()+metrics+response.Body.String(), marker)
	}
}

func TestAuditLog(t *testing.T) {
	f := newFixture()
	f.send(http.MethodPost, "/v1/search", `{"page_token":"`+tokenPrefix+`1"}`, requestIDHeader, "r1")
	f.engine.beforePage = func(int) error {
		return &api.Problem{Status: 403, Code: api.CodeForbidden, Sources: []api.SourceFailure{{Source: "tickets"}}}
	}
	f.sendQuery("/v1/export")
	assert.NotContains(t, f.auditLog.String(), "marker")

	var served, refused audit.Event
	decoder := json.NewDecoder(&f.auditLog)
	require.NoError(t, decoder.Decode(&served))
	require.NoError(t, decoder.Decode(&refused))
	assert.Equal(t, audit.Event{
		Time: served.Time, RequestID: "r1", Action: "search", Outcome: "served", User: "192.0.2.1", ClientAddress: "192.0.2.1:1234",
		Query: "zebra", Sources: []string{"mail", "tickets"}, RowOffset: 1, RowCount: 1, RowCountBySource: map[string]int{"mail": 1},
	}, served)
	assert.Equal(t, []any{"export", "forbidden", "zebra", []string{"tickets"}}, []any{refused.Action, refused.Outcome, refused.Query, refused.Sources})
}

func TestPageIsRefusedIfItCannotBeAudited(t *testing.T) {
	f := newFixture()
	_, closedPipe := io.Pipe()
	require.NoError(t, closedPipe.Close())
	f.backend.Load().AuditLog = audit.New(closedPipe)
	assertProblem(t, f.sendQuery("/v1/search"), 500, api.CodeInternal, "internal error")
	assert.Contains(t, f.log.String(), "write audit_log")
}

func TestCompressionIsNegotiated(t *testing.T) {
	for _, path := range []string{"/v1/search", "/v1/export"} {
		f := newFixture()
		expected := f.sendQuery(path, "Accept-Encoding", "gzip").Body.String()
		f.backend.Load().CompressResponses = true
		assert.Equal(t, expected, f.sendQuery(path, "Accept-Encoding", "br, gzip;q=0").Body.String())

		response := f.sendQuery(path, "Accept-Encoding", "br, GZIP;q=0.5")
		assert.Equal(t, "gzip", response.Header().Get("Content-Encoding"))
		reader, err := gzip.NewReader(response.Body)
		require.NoError(t, err)
		actual, err := io.ReadAll(reader)
		require.NoError(t, err)
		assert.Equal(t, expected, string(actual))
	}
}

func TestClientThatSendsAWholeLargeBodyBeforeReadingGets413(t *testing.T) {
	server := httptest.NewServer(newFixture())
	defer server.Close()
	for _, closesConnection := range []bool{true, false} {
		connection, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		defer connection.Close()
		request, err := http.NewRequest(http.MethodPost, server.URL+"/v1/search", strings.NewReader(strings.Repeat(" ", maxDiscardedBytes/2)))
		require.NoError(t, err)
		request.Close = closesConnection
		require.NoError(t, request.Write(connection))
		response, err := http.ReadResponse(bufio.NewReader(connection), request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		assert.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
	}
}
