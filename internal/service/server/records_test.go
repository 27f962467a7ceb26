package server

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"mime"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/audit"
	"github.com/fedsearch/fedsearch/internal/source"
)

const contentPath = "/v1/records/content?source=files&id=a%2Fb"

// fileConnector holds one record, whose id is "a/b".
type fileConnector struct {
	source.Connector
	// buildContent returns the original, or nil if the source has none.
	buildContent func() *source.Content
	openCount    atomic.Int64
}

func (*fileConnector) Capabilities() source.Capabilities {
	return source.Capabilities{MaxPageSize: 10, MaxRowBytes: 1 << 20}
}

func (*fileConnector) FetchRecord(_ context.Context, id string, yield func(*source.Row) error) error {
	if id != "a/b" {
		return source.ErrRecordNotFound
	}
	var row source.Row
	if _, err := row.Parse([]byte(`{"id":"a/b","amount":4711.10,"text":"<` + rowMarker + `>"}`)); err != nil {
		return err
	}
	return yield(&row)
}

func (c *fileConnector) OpenContent(ctx context.Context, _ string) (*source.Content, error) {
	if c.buildContent == nil {
		return nil, errors.ErrUnsupported
	}
	content := c.buildContent()
	c.openCount.Add(1)
	content.Body = &contextBody{Reader: content.Body, getError: ctx.Err, openCount: &c.openCount}
	return content, nil
}

// contextBody fails once its context is done, as the body of an HTTP response does.
type contextBody struct {
	io.Reader
	getError  func() error
	openCount *atomic.Int64
}

func (b *contextBody) Read(buffer []byte) (int, error) {
	if err := b.getError(); err != nil {
		return 0, err
	}
	return b.Reader.Read(buffer)
}

func (b *contextBody) Close() error {
	b.openCount.Add(-1)
	return nil
}

func newRecordFixture(t *testing.T, buildContent func() *source.Content) *fixture {
	t.Helper()
	connector := &fileConnector{buildContent: buildContent}
	keys, err := token.ParseKeyRing([]byte(token.GenerateKey()))
	require.NoError(t, err)
	sourcePolicy := scheduler.New(&config.Source{Name: "files"}, source.Environment{FleetSize: 1, Timeout: time.Minute}, scheduler.NewMetrics(prometheus.NewRegistry()))
	f := newFixture()
	f.backend.Load().Engine, err = engine.New(engine.Options{
		Keys: keys, Limiter: limiter.New(256<<20, nil), Sources: []*engine.Source{{Name: "files", Connector: connector, Policy: sourcePolicy}},
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.Zero(t, connector.openCount.Load(), "bodies left open") })
	return f
}

func TestRecordIsServedAndAudited(t *testing.T) {
	f := newRecordFixture(t, nil)
	expected := `{"source":"files","id":"a/b","fields":{"amount":4711.10,"text":"<` + rowMarker + `>"}}` + "\n"
	assert.Equal(t, expected, f.send(http.MethodGet, "/v1/records?source=files&id=a%2Fb", "").Body.String())
	download := f.send(http.MethodGet, contentPath, "")
	assert.Equal(t, expected, download.Body.String())
	assert.Equal(t, "attachment; filename=files-a_b.json", download.Header().Get("Content-Disposition"))
	assertProblem(t, f.send(http.MethodGet, "/v1/records?source=files&id=c", ""), http.StatusNotFound, api.CodeNotFound, "no row with this id")

	assert.NotContains(t, f.auditLog.String()+f.log.String(), rowMarker)
	assert.NotContains(t, f.auditLog.String()+f.log.String(), "a/b")
	var actual []string
	for decoder := json.NewDecoder(&f.auditLog); decoder.More(); {
		var event audit.Event
		require.NoError(t, decoder.Decode(&event))
		actual = append(actual, strings.Join([]string{event.Action, event.Outcome, event.Sources[0], event.RecordIDDigest}, " "))
	}
	const servedDigest, missingDigest = "c14cddc033f64b9dea80ea675cf280a015e672516090a5626781153dc68fea11", "2e7d2c03a9507ae265ecf5b5356885a53393a2029d241394997265a1a25aefc6"
	assert.Equal(t, []string{"record served files " + servedDigest, "content served files " + servedDigest, "record not_found files " + missingDigest}, actual)
}

func TestRecordParametersAreValidated(t *testing.T) {
	f := newRecordFixture(t, nil)
	for parameters, expected := range map[string]string{
		"source=files":           "parameter id is required",
		"id=1&source=":           "parameter source is required",
		"source=files&id=1&id=2": "once",
		"source=files&id=a&b":    `unknown parameter "b"`,
		"source=files&id=50%":    "percent-encode",
		"source=files&id=" + strings.Repeat("a", api.MaxRecordIDBytes+1): "8192 bytes",
	} {
		assertProblem(t, f.send(http.MethodGet, "/v1/records/content?"+parameters, ""), http.StatusBadRequest, api.CodeInvalidRequest, expected)
	}
	assertProblem(t, f.send(http.MethodGet, "/v1/records?source=file&id=1", ""), http.StatusNotFound, api.CodeNotFound, `did you mean "files"`)
}

func TestContentIsAlwaysADownload(t *testing.T) {
	for _, test := range []struct{ fileName, mediaType, expectedName, expectedType string }{
		{"../Zürich\r\n.html", "text/html", "_Zürich__.html", "application/octet-stream"},
		{"", "Message/RFC822; a=b", "files-a_b.eml", "message/rfc822"},
		{`a"; b.svg`, "image/svg+xml", "a_; b.svg", "application/octet-stream"},
	} {
		f := newRecordFixture(t, func() *source.Content {
			return &source.Content{Body: io.NopCloser(strings.NewReader("<p>")), FileName: test.fileName, MediaType: test.mediaType, ByteCount: 3}
		})
		response := f.send(http.MethodGet, contentPath, "")
		disposition, parameters, err := mime.ParseMediaType(response.Header().Get("Content-Disposition"))
		require.NoError(t, err)
		assert.Equal(t, []string{"<p>", "attachment", test.expectedName, test.expectedType, "nosniff", "no-store"}, []string{
			response.Body.String(), disposition, parameters["filename"], response.Header().Get("Content-Type"),
			response.Header().Get("X-Content-Type-Options"), response.Header().Get("Cache-Control"),
		})
	}
}

func TestContentIsRefusedIfItCannotBeAudited(t *testing.T) {
	f := newRecordFixture(t, func() *source.Content {
		return &source.Content{Body: io.NopCloser(strings.NewReader("a")), ByteCount: 1}
	})
	_, closedPipe := io.Pipe()
	require.NoError(t, closedPipe.Close())
	f.backend.Load().AuditLog = audit.New(closedPipe)
	assertProblem(t, f.send(http.MethodGet, contentPath, ""), http.StatusInternalServerError, api.CodeInternal, "internal error")
}

func TestClientReceivesAWholeOriginalOrAnError(t *testing.T) {
	const length = 5 * contentBufferBytes
	for name, test := range map[string]struct {
		sentBytes, announcedBytes int64
		end                       error
		isWhole                   bool
	}{
		"known length":                  {length, length, io.EOF, true},
		"unknown length":                {length, -1, io.EOF, true},
		"empty":                         {0, 0, io.EOF, true},
		"cut, of unknown length":        {length, -1, errors.New(rowMarker), false},
		"cut before the first byte":     {0, -1, errors.New(rowMarker), false},
		"cut after the announced end":   {length, length, errors.New(rowMarker), false},
		"shorter than announced":        {length, length + 1, io.EOF, false},
		"longer than announced":         {length + 1, length, io.EOF, false},
		"announced as empty, not empty": {1, 0, io.EOF, false},
	} {
		expected := strings.Repeat("a", int(test.sentBytes))
		f := newRecordFixture(t, func() *source.Content {
			return &source.Content{Body: io.NopCloser(io.MultiReader(strings.NewReader(expected), iotest.ErrReader(test.end))), ByteCount: test.announcedBytes}
		})
		httpServer := httptest.NewServer(f)
		server, err := client.New(httpServer.URL, client.Options{MaxAttempts: 1})
		require.NoError(t, err)
		var actual []byte
		err = server.DownloadContent(t.Context(), api.RecordReference{Source: "files", ID: "a/b"}, func(content *client.Content) (err error) {
			actual, err = io.ReadAll(content.Body)
			return err
		})
		httpServer.Close()
		assert.Equal(t, test.isWhole, err == nil, "%s: %v", name, err)
		assert.True(t, !test.isWhole || string(actual) == expected, name)
		assert.NotContains(t, f.log.String(), rowMarker)
	}
}

func TestOriginalOfUnknownLengthHasAContentLengthOverHTTP10(t *testing.T) {
	const length = 3 * contentBufferBytes
	for _, secondLength := range []int{length, length - 1, length + 1} {
		lengths := []int{length, secondLength}
		f := newRecordFixture(t, func() *source.Content {
			body := strings.NewReader(strings.Repeat("a", lengths[0]))
			lengths = lengths[1:]
			return &source.Content{Body: io.NopCloser(body), ByteCount: -1}
		})
		request, response := httptest.NewRequest(http.MethodGet, "http://localhost"+contentPath, nil), httptest.NewRecorder()
		request.ProtoMinor = 0
		if secondLength == length {
			f.ServeHTTP(response, request)
			assert.Equal(t, length, response.Body.Len())
		} else {
			assert.PanicsWithValue(t, http.ErrAbortHandler, func() { f.ServeHTTP(response, request) })
			assert.Less(t, response.Body.Len(), length)
		}
		assert.Equal(t, strconv.Itoa(length), response.Header().Get("Content-Length"))
	}
}

func TestClientDetectsACutOriginalBehindAProxyThatHidesIt(t *testing.T) {
	f := newRecordFixture(t, func() *source.Content {
		body := io.MultiReader(strings.NewReader(strings.Repeat("a", 3*contentBufferBytes)), iotest.ErrReader(io.ErrClosedPipe))
		return &source.Content{Body: io.NopCloser(body), ByteCount: -1}
	})
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		assert.PanicsWithValue(t, http.ErrAbortHandler, func() { f.ServeHTTP(writer, request) })
	}))
	defer proxy.Close()
	server, err := client.New(proxy.URL, client.Options{MaxAttempts: 1})
	require.NoError(t, err)
	err = server.DownloadContent(t.Context(), api.RecordReference{Source: "files", ID: "a/b"}, func(content *client.Content) error {
		_, err := io.ReadAll(content.Body)
		return err
	})
	require.ErrorIs(t, err, client.ErrTransferCut)
}
