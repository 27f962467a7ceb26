package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// scannedFederation holds sources without null_keys behind one gateway, which all have the same rows.
type scannedFederation struct {
	node *engine.Engine
	// layout has one character for each row of the order oldest. A digit is a day, "-" a row without a time, and " " a deleted row.
	layout atomic.Pointer[string]
}

func startScannedFederation(t *testing.T, sourceCount int, layout string) *scannedFederation {
	federation := &scannedFederation{}
	federation.layout.Store(&layout)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		rows := []map[string]string{}
		for index, day := range *federation.layout.Load() {
			if row := map[string]string{"id": fmt.Sprintf("%02d", index), "tag": []string{"even", "odd"}[index%2], "number": strconv.Itoa(index)}; day != ' ' {
				if rows = append(rows, row); day != '-' {
					row["time"] = time.Date(2024, 1, 1+int(day-'0'), 0, 0, 0, 0, time.UTC).Format(time.RFC3339)
				}
			}
		}
		if request.FormValue("sort") == "desc" {
			slices.Reverse(rows)
		}
		offset, _ := strconv.Atoi(request.FormValue("offset"))
		limit, _ := strconv.Atoi(request.FormValue("limit"))
		_ = json.NewEncoder(writer).Encode(map[string]any{"rows": rows[min(offset, len(rows)):min(offset+limit, len(rows))], "total": len(rows)})
	}))
	t.Cleanup(server.Close)
	options := newEngineOptions(t, startGateway(t, "", fmt.Sprintf(`name: rows
type: rest
url: %s
max_page_size: 4
orders_ties_by_id: true
paging: {type: offset}
request: {credentials_check: none, query: {sort: "{order}", offset: "{offset}", limit: "{limit}"}}
response: {rows: rows, total: total, max_results: none}
orders: {source: asc, oldest: asc, newest: desc}
fields: {time: {type: time}, tag: {type: keyword}, number: {type: keyword}}`, server.URL)).entry)
	first, profileByName := options.Sources[0], map[string]*plan.Profile{}
	profile := plan.NewProfile(first.Connector)
	options.Sources = nil
	for index := range sourceCount {
		added := *first
		added.Name = fmt.Sprintf("s%03d", index)
		options.Sources, profileByName[added.Name] = append(options.Sources, &added), profile
	}
	var err error
	options.Catalog, err = options.Catalog.Update(profileByName)
	require.NoError(t, err)
	federation.node, err = engine.New(options)
	require.NoError(t, err)
	return federation
}

// scannedWalk describes the pages of one walk.
type scannedWalk struct {
	names                        map[string]bool
	markedCount, unverifiedCount int
}

// readAllPages requires that the walk of request ends, and that each repeated row has may_repeat. afterPage may be nil.
func (f *scannedFederation) readAllPages(t *testing.T, request api.SearchRequest, afterPage func(rowCount int, next *api.SearchRequest)) scannedWalk {
	result := scannedWalk{names: map[string]bool{}}
	for pageCount := 0; request.Query+request.PageToken != ""; pageCount++ {
		require.Less(t, pageCount, 1000, "the walk does not end")
		page, err := f.node.Search(t.Context(), engine.Caller{}, &request)
		require.NoError(t, err)
		var decoded api.Page
		require.NoError(t, json.Unmarshal(page.AppendJSON(nil), &decoded))
		page.Release()
		for _, row := range decoded.Rows {
			name := row.Source + "/" + row.ID
			require.True(t, row.MayRepeat || !result.names[name], "%s repeats without may_repeat", name)
			if result.names[name] = true; row.MayRepeat {
				result.markedCount++
			}
		}
		result.unverifiedCount += len(decoded.UnverifiedSources)
		if request = (api.SearchRequest{PageToken: decoded.NextPageToken}); afterPage != nil {
			afterPage(len(result.names), &request)
		}
	}
	return result
}

func TestTimeOrderOverManyScannedSourcesHasEveryRow(t *testing.T) {
	t.Parallel()
	for _, current := range []struct {
		layout, query         string
		sourceCount, rowCount int
		mayMark, mayBeListed  bool
	}{
		{layout: "1-2-", query: "*", sourceCount: 180, rowCount: 4},
		{layout: "123", query: "*", sourceCount: 260, rowCount: 3},
		{layout: "123", query: "*", sourceCount: 600, rowCount: 3},
		{layout: "12-3", query: "*", sourceCount: 500, rowCount: 4, mayBeListed: true},
		{layout: "-1-2-", query: "*", sourceCount: 500, rowCount: 5, mayMark: true, mayBeListed: true},
		{layout: "1-23-45", query: "tag:odd", sourceCount: 500, rowCount: 3, mayMark: true, mayBeListed: true},
	} {
		for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
			t.Run(fmt.Sprintf("%d sources of %s, %s", current.sourceCount, current.layout, order), func(t *testing.T) {
				federation := startScannedFederation(t, current.sourceCount, current.layout)
				result := federation.readAllPages(t, api.SearchRequest{Query: current.query, Order: order, PageSize: new(170)}, nil)
				assert.Equal(t, current.sourceCount*current.rowCount, len(result.names)) //nolint:testifylint // assert.Len would print the rows.
				assert.True(t, current.mayMark || result.markedCount == 0, "%d rows have may_repeat", result.markedCount)
				assert.True(t, current.mayBeListed || result.unverifiedCount == 0, "a source is unverified")
			})
		}
	}
}

// requireUntimedRowDespiteDeletion deletes the predecessor of the last row without a time in layout once deletionRowCount rows
// have come, and requires the former row from each of 600 sources.
func requireUntimedRowDespiteDeletion(t *testing.T, layout string, deletionRowCount int) {
	const sourceCount = 600
	federation, untimedIndex := startScannedFederation(t, sourceCount, layout), strings.LastIndex(layout, "-")
	result := federation.readAllPages(t, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(250)}, func(rowCount int, _ *api.SearchRequest) {
		if rowCount >= deletionRowCount {
			federation.layout.Store(new(layout[:untimedIndex-1] + " " + layout[untimedIndex:]))
		}
	})
	for index := range sourceCount {
		require.True(t, result.names[fmt.Sprintf("s%03d/%02d", index, untimedIndex)], "source %d of %s has lost its row", index, layout)
	}
}

func TestScannedSourceAtAFrontierKeepsARowWithoutATimeWhoseNeighborIsDeleted(t *testing.T) {
	t.Parallel()
	requireUntimedRowDespiteDeletion(t, "1-3", 1)
	requireUntimedRowDespiteDeletion(t, "12-3", 500)
}

func TestScannedSourceAfterARowWithoutATimeKeepsAnotherWhoseNeighborIsDeleted(t *testing.T) {
	knownbug.Run(t, "has lost its row", func(t *testing.T) { requireUntimedRowDespiteDeletion(t, "1-2-3", 1250) })
}

func TestScannedSourcesThatRestartAtTheEndOfTheOrderAdvanceByPagesOfOneRow(t *testing.T) {
	t.Parallel()
	const sourceCount = 450
	// The run without a time exceeds 10 replies, so the last row of each source follows it at the end of the order.
	federation := startScannedFederation(t, sourceCount, "1"+strings.Repeat("-", 45)+"2")
	pageCount := 0
	request := api.SearchRequest{Query: "number:0 OR number:1 OR number:46", Order: api.OrderOldest, PageSize: new(sourceCount)}
	result := federation.readAllPages(t, request, func(_ int, next *api.SearchRequest) {
		if pageCount++; pageCount < 12 {
			next.PageSize = new(1)
		} else {
			next.PageSize = new(sourceCount)
		}
	})
	assert.Equal(t, 3*sourceCount, len(result.names)) //nolint:testifylint // assert.Len would print the rows.
	assert.Positive(t, result.markedCount)
	assert.Less(t, pageCount, 17)
}
