package gateway_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/testutil/paritycorpus"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

// The tests of parity and of settings share these sources.

const corpusRowCount = paritycorpus.RowCount

// entrySettings maps the path of a setting, such as fields.text.pushdown, to its value. A nil value stands for its absence.
type entrySettings map[string]any

func (s entrySettings) merge(changed entrySettings) entrySettings {
	merged := maps.Clone(s)
	maps.Copy(merged, changed)
	return merged
}

func (s entrySettings) formatYAML(t testing.TB) string {
	root := map[string]any{}
	for path, value := range s {
		if value == nil {
			continue
		}
		keys, parent := strings.Split(path, "."), root
		for _, key := range keys[:len(keys)-1] {
			if parent[key] == nil {
				parent[key] = map[string]any{}
			}
			parent = parent[key].(map[string]any)
		}
		parent[keys[len(keys)-1]] = value
	}
	if len(root) == 0 {
		return ""
	}
	encoded, err := yaml.Marshal(root)
	require.NoError(t, err)
	return string(encoded)
}

// serveCorpus returns the entry of a native source that can apply any filter, and serve any type of cursor.
func serveCorpus(t testing.TB) entrySettings {
	server := httptest.NewServer(paritycorpus.NewHandler(t))
	t.Cleanup(server.Close)
	return entrySettings{
		"name": "mail", "type": "native", "url": server.URL, "sortable": true, "max_page_size": 20, "ordered_by": "id", "count": true,
		"warm_connections": 0, "constants.site": "paris", "aliases.body": "text",
		"fields.amount.type": "number", "fields.from.type": "keyword", "fields.owner.type": "keyword",
		"fields.subject.type": "text", "fields.text.type": "text", "fields.time.type": "time",
	}
}

// serveCorpusFiles returns the entry of a bucket with the files of the corpus.
func serveCorpusFiles(t *testing.T) entrySettings {
	bucket := s3mock.Start(t)
	paritycorpus.PutFiles(bucket)
	return entrySettings{"name": "files", "type": "s3", "url": bucket.URL, "max_page_size": 20, "constants.site": "paris", "aliases.body": "text"}
}

// listRows returns the source, the id, the marks and the fields of each row of page.
func listRows(page *engine.Page) (rows []string) {
	for _, row := range page.Rows {
		var valueByField map[string]json.RawMessage // The order of the constants and the aliases depends on the entry that adds them.
		_ = json.Unmarshal(row.Fields, &valueByField)
		rows = append(rows, fmt.Sprintf("%s/%s repeat=%t late=%t {%s}", row.Source, row.ID, row.MayRepeat, row.Late, valueByField))
	}
	return rows
}

// readRemainingRows returns the rows of all pages from request on, and the sources that any of them lists as unverified.
func readRemainingRows(t testing.TB, node *engine.Engine, request api.SearchRequest) (rows, unverifiedSources []string, _ error) {
	for request.Query != "" || request.PageToken != "" {
		page, err := node.Search(t.Context(), engine.Caller{}, &request)
		if err != nil {
			return rows, unverifiedSources, err
		}
		rows, unverifiedSources = append(rows, listRows(page)...), append(unverifiedSources, page.UnverifiedSources...)
		request = api.SearchRequest{PageToken: page.NextPageToken}
		page.Release()
	}
	return rows, slices.Compact(slices.Sorted(slices.Values(unverifiedSources))), nil
}

func isReconfigured(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && len(problem.Sources) > 0 &&
		!slices.ContainsFunc(problem.Sources, func(failure api.SourceFailure) bool { return failure.Code != api.SourceReconfigured })
}

func formatJSON(t testing.TB, value any) string {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return string(encoded)
}

// recordRequests returns a function that lists the site requests since this call.
func (s *testSite) recordRequests() (listRequests func() []*site.Request) {
	var mutex sync.Mutex
	var requests []*site.Request
	s.intercept.Store(new(func(_ int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if decoded, err := site.DecodeRequest(peekBody(request)); err == nil {
			mutex.Lock()
			requests = append(requests, decoded)
			mutex.Unlock()
		}
		next.ServeHTTP(writer, request)
	}))
	return func() []*site.Request {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(requests)
	}
}
