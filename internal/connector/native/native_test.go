package native

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/simsource"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	emptyReply = `{"rows":[],"next_cursor":null}`
	mailFields = "fields: {custodian: {type: keyword}, text: {type: text}}"
)

var (
	testEnvironment = source.Environment{FleetSize: 1, Timeout: time.Minute}
	firstRequest    = source.PageRequest{Order: source.OrderSource, Limit: 10}
)

func ignoreRow(*source.Row) error { return nil }

// serveSource starts handler, over HTTP/1.1 and HTTP/2, and returns a source entry for it with further keys.
func serveSource(t *testing.T, handler http.Handler, keys string) *config.Source {
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetHTTP1(true)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	settings, err := config.ParseSource(fmt.Sprintf("name: mail\ntype: native\nurl: %s\n%s", server.URL, keys))
	require.NoError(t, err)
	return settings
}

func openSource(t *testing.T, handler http.HandlerFunc, keys string) source.Connector {
	opened, err := Open(serveSource(t, handler, keys), testEnvironment)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, opened.Close()) })
	return opened
}

func newSimulator(t *testing.T, settings federation.Settings) *simsource.Server {
	resolved, err := (&federation.Spec{SourceCount: 1, Defaults: settings}).Resolve()
	require.NoError(t, err)
	server, err := simsource.New(&resolved.Sources[0])
	require.NoError(t, err)
	return server
}

func bindFilter(t *testing.T, opened source.Connector, text string) query.Filter {
	parsed, err := query.Parse(text)
	require.NoError(t, err)
	return parsed.Bind(opened.Capabilities().Schema)
}

func TestRequestFollowsTheProtocol(t *testing.T) {
	received := make(chan string, 1)
	opened := openSource(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		received <- strings.Join([]string{
			request.Method, request.RequestURI, request.Header.Get("Authorization"), request.Header.Get("Accept-Encoding"), string(body),
		}, "|")
		_, _ = io.WriteString(writer, emptyReply)
	}, mailFields+"\ncredentials: {bearer: {token: t}}")

	for expected, request := range map[string]source.PageRequest{
		`identity|{"filter":null,"order":"source","cursor":null,"limit":2}`: {Order: source.OrderSource, Limit: 2},
		`zstd, gzip|{"filter":{"field":"custodian","op":"eq","value":"alice"},"order":"newest","cursor":"\"+%2B","limit":100}`: {
			Filter: bindFilter(t, opened, "custodian:alice"), Order: source.OrderNewest, Cursor: source.NewCursor(`"+%2B`), Limit: 100,
		},
	} {
		_, err := opened.FetchPage(t.Context(), request, ignoreRow)
		require.NoError(t, err)
		assert.Equal(t, "POST|/search|Bearer t|"+expected, <-received)
	}
	_, err := opened.(source.Counter).CountRows(t.Context(), query.Filter{})
	assert.ErrorIs(t, err, errors.ErrUnsupported)
}

func TestStatusIsClassifiedAndRedirectIsNotFollowed(t *testing.T) {
	for status, code := range map[int]api.SourceCode{
		http.StatusTemporaryRedirect:   api.SourceInvalidResponse,
		http.StatusGone:                api.SourceCursorExpired,
		http.StatusTooManyRequests:     api.SourceRateLimited,
		http.StatusInternalServerError: api.SourceUnreachable,
	} {
		_, err := openSource(t, func(writer http.ResponseWriter, request *http.Request) {
			assert.Equal(t, "/search", request.URL.Path)
			http.Redirect(writer, request, "/elsewhere", status)
		}, mailFields).FetchPage(t.Context(), firstRequest, ignoreRow)
		requireFailure(t, err, code)
	}
}

func TestDeclaredGigabyteIsRefusedUnread(t *testing.T) {
	_, err := openSource(t, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Length", "1000000000")
	}, mailFields).FetchPage(t.Context(), firstRequest, ignoreRow)
	requireFailure(t, err, api.SourceOverlongPage)
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	for _, line := range []string{
		"cursor_type: page", "ordered_by: time", "max_id_bytes: 0", "compression: brotli", "warm_connections: -1",
		"max_connections: 0", "fixed_page_size: true", "unknown_key: 1",
	} {
		_, err := Open(serveSource(t, nil, mailFields+"\n"+line), testEnvironment)
		assert.ErrorContains(t, err, strings.Split(line, ":")[0])
	}
}

func TestProjectionYieldsTheSameMatchesInFewerBytes(t *testing.T) {
	simulator := newSimulator(t, federation.Settings{"kind": "mail", "row_count": 3000, "short_page_fraction": 0.5, "empty_page_fraction": 0.1})
	walk := func(keys, residual string) (rows []string, byteCount int) {
		opened := openSource(t, simulator.ServeHTTP, mailFields+"\nmax_page_size: 1000\ncursor_type: keyset\n"+keys)
		request := source.PageRequest{Order: source.OrderSource, Limit: 1000, Residual: bindFilter(t, opened, residual)}
		matcher := match.Compile(request.Residual)
		for hasMore := true; hasMore; hasMore = request.Cursor.Valid {
			var err error
			request.Cursor, err = opened.FetchPage(t.Context(), request, func(row *source.Row) error {
				byteCount += len(row.JSON)
				rows = append(rows, string(row.ID)+string(row.Cursor))
				if matcher.Match(&row.Record) {
					rows = append(rows, string(row.JSON))
				}
				return nil
			})
			require.NoError(t, err)
		}
		return rows, byteCount
	}
	for residual, maxByteRatio := range map[string]float64{"custodian:gr*": 0.3, "-custodian:nobody": 1, "zebra": 1} {
		expected, wholeBytes := walk("", residual)
		actual, projectedBytes := walk("projection: true", residual)
		require.Greater(t, len(expected), 3000, residual)
		assert.Equal(t, expected, actual, residual)
		assert.LessOrEqual(t, float64(projectedBytes)/float64(wholeBytes), maxByteRatio, residual)
	}
}

func TestProjectionNeverYieldsAPartialMatch(t *testing.T) {
	opened := openSource(t, func(writer http.ResponseWriter, request *http.Request) {
		reply := `{"rows":[{"id":"1","custodian":"alice"}],"next_cursor":null}`
		if body, _ := io.ReadAll(request.Body); strings.Contains(string(body), `"ids"`) {
			reply = emptyReply
		}
		_, _ = io.WriteString(writer, reply)
	}, mailFields+"\nmax_page_size: 1000\nprojection: true")
	request := source.PageRequest{Order: source.OrderSource, Limit: 1000, Residual: bindFilter(t, opened, "custodian:alice")}
	_, err := opened.FetchPage(t.Context(), request, func(*source.Row) error { return errors.New("unexpected row") })
	assert.True(t, requireFailure(t, err, api.SourceInvalidResponse).Transient)
}

func TestProjectionKeepsThePositionOfEveryRow(t *testing.T) {
	for _, omitsContent := range []bool{false, true} {
		opened := openSource(t, func(writer http.ResponseWriter, request *http.Request) {
			body, _ := io.ReadAll(request.Body)
			assert.Contains(t, string(body), `"fields":["custodian","serial","time","unsearched_fields"]`)
			_, _ = io.WriteString(writer, emptyReply)
		}, "fields: {custodian: {type: keyword}, serial: {type: number}}\nordered_by: serial\nmax_page_size: 1000\nprojection: true")
		request := source.PageRequest{Order: source.OrderSource, Limit: 1000, Residual: bindFilter(t, opened, "custodian:alice"), OmitsContent: omitsContent}
		_, err := opened.FetchPage(t.Context(), request, ignoreRow)
		require.NoError(t, err)
	}
}
