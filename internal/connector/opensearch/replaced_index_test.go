package opensearch

import (
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// checkReplacedIndex searches a keyword that the new index does not index. With followsCheck, the index is replaced when the search arrives,
// which first waits for a simultaneous verifyIndexes.
func checkReplacedIndex(t *testing.T, followsCheck, refusesSettings bool) {
	var metadataRequestCount atomic.Int64
	var hasSearched atomic.Bool
	checked := make(chan struct{})
	opened := openWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if refusesSettings && strings.Contains(request.URL.Path, "/_settings") {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		reply := "{}"
		if request.Method == http.MethodPost {
			if followsCheck {
				select {
				case <-checked:
				case <-time.After(200 * time.Millisecond):
				}
				hasSearched.Store(true)
			}
			reply = "{" + completeShards + "," + oneHit + "}"
			if body, _ := io.ReadAll(request.Body); strings.Contains(string(body), "regexp") {
				reply = "{" + completeShards + "}"
			}
		} else if request.Method == http.MethodGet && !strings.HasPrefix(request.URL.Path, "/_cluster/") {
			uuid, isIndexed, requestCount := "new", "false", metadataRequestCount.Add(1)
			if requestCount == 1 || followsCheck && !hasSearched.Load() {
				uuid, isIndexed = "old", "true"
			}
			// This follows the read of hasSearched, which the released search sets.
			if requestCount == 2 {
				close(checked)
			}
			reply = `{"cases": {"settings": {"index": {"uuid": "` + uuid + `"}}, "mappings": {"properties": {"key": {"type": "long"},
				"owner": {"properties": {"name": {"type": "keyword", "index": ` + isIndexed + `}}}}}}}`
		}
		_, _ = io.WriteString(writer, reply)
	})
	request := source.PageRequest{Filter: query.NewFilter(query.Predicate{Field: "owner", Type: query.Keyword, Operator: query.OpEqual, Value: "ann"})}
	rows, _, err := conformance.FetchRows(t.Context(), opened, request)
	if httpsource.HasCode(err, api.SourceUnreachable) {
		rows, _, err = conformance.FetchRows(t.Context(), opened, request)
	}
	require.NoError(t, err)
	assert.Len(t, rows, 1)
}

func TestIndexReplacedUnderItsNameLosesNoRow(t *testing.T) {
	checkReplacedIndex(t, false, false)
	checkReplacedIndex(t, false, true)
}

func TestIndexReplacedBetweenItsCheckAndItsSearchLosesNoRow(t *testing.T) {
	checkReplacedIndex(t, true, false)
}

func TestIndexCheckAddsARoundTripOnlyToASearchWithACondition(t *testing.T) {
	assert.Equal(t, 1, countRoundTrips(t, "*", false))
	assert.Equal(t, 1, countRoundTrips(t, "owner:ann", true))
	assert.LessOrEqual(t, countRoundTrips(t, "owner:ann", false), 2)
}

// countRoundTrips profiles one page of queryText after the mapping is loaded. With usesLocators, the page is fetched by its ids.
func countRoundTrips(t *testing.T, queryText string, usesLocators bool) int {
	opened := openWithReply(t, http.StatusOK, "{"+completeShards+","+oneHit+"}")
	request := conformance.NewRequest(t, opened, queryText)
	rows := conformance.ReadRows(t, opened, request)
	require.Len(t, rows, 1)
	if usesLocators {
		request.Locators = append(request.Locators, rows[0].Locator)
	}
	var recorder profile.Source
	rows, _, err := conformance.FetchRows(profile.NewContext(t.Context(), &recorder), opened, request)
	require.NoError(t, err)
	require.Len(t, rows, 1)
	return int(recorder.GetTotals().RoundTripCount)
}

func TestDeletedIndexFailsASearchOnlyIfANewIndexHasItsName(t *testing.T) {
	formatIndex := func(name, uuid, members string) string {
		return fmt.Sprintf(`%q: {%s "settings": {"index": {"uuid": %q}}, "mappings": {"properties": {"key": {"type": "long"}}}}`, name, members, uuid)
	}
	retained := formatIndex("day-2", "b", "")
	for name, test := range map[string]struct {
		indexes    string
		isReplaced bool
	}{
		"retention":              {retained, false},
		"rollover":               {retained + "," + formatIndex("day-3", "c", `"aliases": {"cases": {}}, "data_stream": "logs",`), false},
		"alias of a known index": {formatIndex("day-2", "b", `"aliases": {"day-1": {}},`), false},
		"alias of a new index":   {retained + "," + formatIndex("day-3", "c", `"aliases": {"day-1": {}},`), true},
		"data stream":            {retained + "," + formatIndex(".ds-day-1-1", "c", `"data_stream": "day-1",`), true},
		"other index replaced":   {formatIndex("day-2", "c", ""), true},
	} {
		t.Run(name, func(t *testing.T) {
			opened := openWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
				reply := test.indexes
				switch filterPath := request.FormValue("filter_path"); {
				case request.Method == http.MethodPost:
					reply = completeShards + "," + oneHit
				case strings.Contains(filterPath, "*.mappings"):
					reply = formatIndex("day-1", "a", "") + "," + retained
				case strings.Contains(request.URL.Path, "/_settings") || !strings.Contains(filterPath, "*.aliases,*.data_stream"):
					reply = strings.NewReplacer("aliases", "omitted", "data_stream", "omitted").Replace(reply)
				}
				_, _ = io.WriteString(writer, "{"+reply+"}")
			})
			rows, _, err := conformance.FetchRows(t.Context(), opened, conformance.NewRequest(t, opened, "owner:ann"))
			if test.isReplaced {
				require.ErrorContains(t, err, "an index was replaced")
				return
			}
			require.NoError(t, err)
			assert.Len(t, rows, 1)
		})
	}
}

// slowMappingTransport sends 4 KiB a second for a minute, and then the mapping unless isStalled.
type slowMappingTransport struct{ isStalled bool }

func (s slowMappingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	for range 60 {
		source.GetMonitor(ctx).RecordBytes(4 << 10)
		time.Sleep(time.Second)
	}
	if s.isStalled || ctx.Err() != nil {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"cases": {}}`))}, nil
}

func TestMappingLoadEndsOnlyAfterSilence(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			c := &connector{
				options: options{IDField: "_id"}, environment: source.Environment{Timeout: 5 * time.Second},
				indexURL: &url.URL{Scheme: "http", Host: "127.0.0.1"}, client: &http.Client{Transport: slowMappingTransport{isStalled}},
			}
			go func() { _, _ = c.reloadMapping(t.Context()) }()
			time.Sleep(time.Second)
			waiter := &loadMonitor{Monitor: source.GetMonitor(t.Context()), waiters: new(sync.Map)}
			_, err := c.reloadMapping(source.WithMonitor(t.Context(), waiter))
			assert.Equal(t, isStalled, err != nil)
			assert.Equal(t, isStalled, httpsource.HasCode(err, api.SourceTimeout))
			assert.Positive(t, waiter.byteCount.Load())
		})
	}
}
