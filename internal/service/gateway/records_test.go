package gateway_test

import (
	"fmt"
	"io"
	"math"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

var longText = strings.Repeat("filler ", 30_000) + "the kickback was paid"

func startBucket(t *testing.T) (*s3mock.Bucket, *runningGateway) {
	bucket := s3mock.Start(t)
	bucket.Put("a é%.txt", []byte(longText))
	bucket.Put("b.txt", []byte("the invoice was paid"))
	return bucket, startGateway(t, "", "name: files\ntype: s3\nurl: "+bucket.URL)
}

var maxCursorBytesPattern = regexp.MustCompile(`max_cursor_bytes: \d+`)

// convertToProtocol2 returns entry as the release before the site protocol printed it.
func convertToProtocol2(t testing.TB, entry string) string {
	connector := openConnector(t, entry)
	capabilities, method := connector.Capabilities(), plan.ListStoredMethods(connector, source.OrderSource)[0]
	members := fmt.Sprintf("protocol: 2\n    marker_page_size: %d\n    streams_pages: %t\n    prefers_ranges: %t",
		capabilities.MaxPageSize, capabilities.MaxLimit > 0, method.Class == iterator.ClassSeekable)
	if method.Class == iterator.ClassSeekable && method.Order == source.OrderSource {
		members += "\n    ordered_by: " + method.Ordering.String()
	}
	entry = regexp.MustCompile(`(?m)^ +(paging|ordered_by|prefers_ranges):.*\n`).ReplaceAllString(entry, "")
	entry = maxCursorBytesPattern.ReplaceAllString(entry, fmt.Sprintf("max_cursor_bytes: %d\nkeyed: %t",
		capabilities.MaxCursorBytes+capabilities.MaxTimeCursorBytes+48, method.Class != iterator.ClassUnordered))
	return strings.Replace(entry, "protocol: 3", members, 1)
}

// removeDescription returns entry as a release printed it that did not describe the source.
func removeDescription(entry string) string {
	entry = maxCursorBytesPattern.ReplaceAllString(entry, "max_cursor_bytes: 200")
	return regexp.MustCompile(`, pushdown: \w+|(?m)^upstream:\n( .*\n)+`).ReplaceAllString(entry, "")
}

func downloadOriginal(t *testing.T, node *engine.Engine, id string) (fileName, body string, err error) {
	err = node.StreamContent(t.Context(), engine.Caller{}, api.RecordReference{Source: "a", ID: id}, func(content *source.Content) error {
		data, err := io.ReadAll(content.Body)
		fileName = content.FileName
		body = string(data)
		return err
	})
	return fileName, body, err
}

func TestEntriesOfEveryReleaseSearchFilesAndServeOriginals(t *testing.T) {
	_, remote := startBucket(t)
	for _, entry := range []string{remote.entry, convertToProtocol2(t, remote.entry), removeDescription(remote.entry)} {
		node := newEngine(t, entry)
		for _, text := range []string{"kickback", "~kickbäck", "*back", "kickback NEAR/2 paid", "paid ~kickback", "paid NOT *voice"} {
			assert.Equal(t, []string{"a/a é%.txt"}, newWalk(node, text, "", 50).readRows(t, math.MaxInt), text)
		}
		assert.True(t, node.ListSources(engine.Caller{}).Sources[0].HasContent, "an export saves originals only then")
		fileName, body, err := downloadOriginal(t, node, "a é%.txt")
		require.NoError(t, err)
		assert.Equal(t, "a é%.txt", fileName)
		assert.Equal(t, longText, body)
	}
}

func TestCutOriginalFails(t *testing.T) {
	bucket, remote := startBucket(t)
	bucket.Intercept.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.RawQuery != "" {
			return false
		}
		_, _ = io.WriteString(writer, longText) // Its length is not announced.
		panic(http.ErrAbortHandler)
	}))
	_, _, err := downloadOriginal(t, newEngine(t, remote.entry), "b.txt")
	assert.ErrorContains(t, err, "was cut")
}

func TestOriginalOfUnknownLengthIsMeasuredForHTTP10(t *testing.T) {
	bucket, remote := startBucket(t)
	bucket.Intercept.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		if request.URL.RawQuery == "" {
			_, _ = io.WriteString(writer, longText) // Its length is not announced.
		}
		return request.URL.RawQuery == ""
	}))
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		forwarded := request.Clone(request.Context())
		forwarded.ProtoMinor = 0
		remote.ServeHTTP(writer, forwarded)
	}))
	t.Cleanup(proxy.Close)
	node := newEngine(t, strings.Replace(remote.entry, remote.url, proxy.URL, 1))
	require.NoError(t, node.StreamContent(t.Context(), engine.Caller{}, api.RecordReference{Source: "a", ID: "b.txt"}, func(content *source.Content) error {
		assert.EqualValues(t, len(longText), content.ByteCount)
		_, err := io.Copy(io.Discard, content.Body)
		return err
	}))
}

func TestRejectedCredentialsAreReportedAsSuch(t *testing.T) {
	denying := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusUnauthorized) })
	_, _, err := conformance.FetchRows(t.Context(), openConnector(t, startGateway(t, "", serveLocalSource(t, denying, "")).entry), source.PageRequest{})
	assert.True(t, source.IsAuthenticationFailure(err), err)
}

func TestOlderGatewayRefusesWhatItCannotServe(t *testing.T) {
	_, remote := startBucket(t)
	routes := http.NewServeMux()
	routes.Handle("POST /files/search", remote)
	older := httptest.NewServer(routes)
	t.Cleanup(older.Close)
	entry := strings.Replace(remote.entry, remote.url, older.URL, 1)

	conformance.RequireFailure(t, openConnector(t, entry), source.PageRequest{}, api.SourceInvalidResponse, "the same release")
	node := newEngine(t, removeDescription(entry))
	_, _, err := downloadOriginal(t, node, "b.txt")
	require.ErrorContains(t, err, "the same release")
	err = node.FetchRecord(t.Context(), engine.Caller{}, api.RecordReference{Source: "a", ID: "b.txt"}, func(*api.Row) error { return nil })
	require.ErrorContains(t, err, "the same release")
}

func TestOutdatedEntryIsDiagnosed(t *testing.T) {
	_, remote := startBucket(t)
	diagnose := func(entry string) []source.Finding {
		diagnoser, _ := source.As[source.Diagnoser](openConnector(t, entry))
		return diagnoser.Diagnose(t.Context(), nil)
	}
	assert.Empty(t, diagnose(remote.entry+"constants: {site: paris}"))
	earlierEntry := regexp.MustCompile(` +(marker_page_size|max_file_memory_bytes|file_limit|setting|max_bytes):.*\n| +fields: \[.*\n|name: 32, `).ReplaceAllString(convertToProtocol2(t, remote.entry), "")
	for entry, isFault := range map[string]bool{
		earlierEntry:                        false,
		convertToProtocol2(t, remote.entry): false,
		strings.Replace(earlierEntry, "records: true", "records: false", 1):   true,
		strings.Replace(remote.entry, "max_bytes: ", "max_bytes: 1", 1):       true,
		removeDescription(remote.entry):                                       false,
		strings.Replace(remote.entry, "records: true", "records: false", 1):   true,
		regexp.MustCompile(` +text: .*\n`).ReplaceAllString(remote.entry, ""): true,
	} {
		findings := diagnose(entry)
		require.Len(t, findings, 1)
		assert.Equal(t, isFault, findings[0].IsFault)
		assert.Contains(t, findings[0].Message, "--print-sources")
	}
}
