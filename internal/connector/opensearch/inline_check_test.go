package opensearch

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// multiSearchCluster serves the index "cases", and _msearch.
type multiSearchCluster struct {
	mutex sync.Mutex
	uuid  string
	// nextUUID, if set, replaces uuid when a search arrives.
	nextUUID string
	// searchResponse and identityResponse, if set, replace the responses of _msearch.
	searchResponse, identityResponse string
	refusesMultiSearch               bool
	multiSearchCount                 int
}

func (c *multiSearchCluster) update(change func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	change()
}

func (c *multiSearchCluster) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	body, _ := io.ReadAll(request.Body)
	hasSearch, hits := bytes.Contains(body, []byte(`"sort"`)), "{"+completeShards+","+oneHit+"}"
	if hasSearch && c.nextUUID != "" {
		c.uuid, c.nextUUID = c.nextUUID, ""
	}
	switch {
	case request.Method != http.MethodPost:
		_, _ = fmt.Fprintf(writer, `{"cases": {"settings": {"index": {"uuid": %q}},
			"mappings": {"properties": {"key": {"type": "long"}}}}}`, c.uuid)
	case !strings.HasSuffix(request.URL.Path, "/_msearch"):
		_, _ = io.WriteString(writer, hits)
	case c.refusesMultiSearch || request.FormValue("max_concurrent_searches") != "1":
		c.multiSearchCount++
		writer.WriteHeader(http.StatusForbidden)
	default:
		responses := cmp.Or(c.identityResponse,
			`{"error": {"failed_shards": [{"reason": {"index": "cases", "index_uuid": "`+c.uuid+`"}}]}, "status": 400}`)
		if hasSearch {
			responses = cmp.Or(c.searchResponse, hits) + "," + responses
		}
		_, _ = io.WriteString(writer, `{"took": 1, "responses": [`+responses+`]}`)
	}
}

// profilePage returns the work of the first page of queryText, which must have rowCount rows.
func profilePage(t *testing.T, opened source.Connector, queryText string, rowCount int) profile.Totals {
	t.Helper()
	var recorder profile.Source
	ctx := profile.NewContext(t.Context(), &recorder)
	rows, _, err := conformance.FetchRows(ctx, opened, conformance.NewRequest(t, opened, queryText))
	require.NoError(t, err)
	require.Len(t, rows, rowCount)
	return recorder.GetTotals()
}

// openMultiSearchCluster returns a connector that has detected the support of the inline check.
func openMultiSearchCluster(t *testing.T) (*multiSearchCluster, source.Connector) {
	cluster := &multiSearchCluster{uuid: "old"}
	opened := openWithHandler(t, cluster.ServeHTTP)
	profilePage(t, opened, "owner:ann", 1)
	return cluster, opened
}

func TestOpenSearchPageWithAConditionTakesOneRoundTrip(t *testing.T) {
	_, opened := openMultiSearchCluster(t)
	totals := profilePage(t, opened, "owner:ann", 1)
	assert.EqualValues(t, 1, totals.RoundTripCount)
	assert.EqualValues(t, 1, totals.RequestCount)
}

func TestCanceledRequestKeepsTheInlineCheck(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	cluster := &multiSearchCluster{uuid: "old"}
	var cancelsNextRequest atomic.Bool
	opened := openWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		if !cancelsNextRequest.Swap(false) {
			cluster.ServeHTTP(writer, request)
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		cancel()
		<-request.Context().Done()
	})
	profilePage(t, opened, "owner:ann", 1)
	cancelsNextRequest.Store(true)
	_, _, err := conformance.FetchRows(ctx, opened, conformance.NewRequest(t, opened, "owner:ann"))
	require.Error(t, err)
	assert.EqualValues(t, 1, profilePage(t, opened, "owner:ann", 1).RequestCount)

	concrete, _ := source.As[*connector](opened)
	concrete.inlineCheckSupport.Store(supportUnknown)
	_, err = concrete.detectInlineCheck(ctx, concrete.mapping.Load())
	require.Error(t, err)
	assert.EqualValues(t, supportUnknown, concrete.inlineCheckSupport.Load())
}

func TestInlineCheckDetectsAnIndexReplacedWhenTheSearchArrives(t *testing.T) {
	cluster, opened := openMultiSearchCluster(t)
	cluster.update(func() { cluster.nextUUID = "new" })
	request := conformance.NewRequest(t, opened, "owner:ann")
	conformance.RequireFailure(t, opened, request, api.SourceUnreachable, "an index was replaced")
	profilePage(t, opened, "owner:ann", 1)
	assert.EqualValues(t, 1, profilePage(t, opened, "owner:ann", 1).RoundTripCount)
}

func TestInlineCheckWithoutTheUUIDIsFollowedByARequest(t *testing.T) {
	for _, response := range []string{
		"{" + completeShards + "}",
		`{"error": "failed", "status": 400}`,
		`{"error": {"failed_shards": [{"reason": {"index": "cases"}}]}}`,
		`{"error": {"failed_shards": [{"reason": {"index": "other", "index_uuid": "old"}}]}}`,
	} {
		cluster, opened := openMultiSearchCluster(t)
		cluster.update(func() { cluster.identityResponse = response })
		assert.EqualValues(t, 2, profilePage(t, opened, "owner:ann", 1).RoundTripCount, response)
		cluster.update(func() { cluster.nextUUID = "new" })
		request := conformance.NewRequest(t, opened, "owner:ann")
		conformance.RequireFailure(t, opened, request, api.SourceUnreachable, "an index was replaced")
	}
}

func TestAccountThatLosesMultiSearchKeepsSearching(t *testing.T) {
	cluster, opened := openMultiSearchCluster(t)
	cluster.update(func() { cluster.refusesMultiSearch = true })
	for range 2 {
		profilePage(t, opened, "owner:ann", 1)
	}
	assert.EqualValues(t, 2, profilePage(t, opened, "owner:ann", 1).RoundTripCount)
	cluster.update(func() { assert.Equal(t, 2, cluster.multiSearchCount) })
}

func TestFailedSearchInsideAMultiSearchFailsThePage(t *testing.T) {
	for response, expected := range map[string]api.SourceCode{
		`{"error": {"type": "rejected_execution_exception"}, "status": 429}`:     api.SourceRateLimited,
		`{"error": {"type": "search_context_missing_exception"}, "status": 404}`: api.SourceUnreachable,
		`{"error": {"type": "index_closed_exception"}, "status": 400}`:           api.SourceInvalidResponse,
		`{"error": {}}`: api.SourceInvalidResponse,
		`{}`:            api.SourceInvalidResponse,
		`{` + oneHit + `, "_shards": {"total": 2, "successful": 1}}`: api.SourceUnreachable,
	} {
		cluster, opened := openMultiSearchCluster(t)
		cluster.update(func() { cluster.searchResponse = response })
		conformance.RequireFailure(t, opened, conformance.NewRequest(t, opened, "owner:ann"), expected, "")
	}
}
