package e2e

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/live"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

func TestBookmarkOfASparsePageReopensCheaplyAndSurvivesChanges(t *testing.T) {
	for _, order := range allOrders {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			c := startCluster(t, `{source_count: 3, defaults: {row_count: 40000, arrival_rows: 10000, mean_row_bytes: 250, field_pushdown: {text: none}}}`)
			bookmark := c.startWalk(t, oracle.Definition{Query: "zebra", Order: order}, api.DefaultPageSize)
			bookmark.fetchPages(1)
			original := new(*bookmark).fetchPage().Page
			require.NotNil(t, original)
			bookmark.token = original.PageToken

			rowCount := c.countSourceRows(t, func() { assert.Equal(t, original, new(*bookmark).fetchPage().Page) })
			assert.LessOrEqual(t, rowCount, 100)

			for index, change := range []live.Change{
				{Kind: live.Expiry}, {Kind: live.Deletion, Offset: 10_000, Count: 10_000}, {Kind: live.Edit, Offset: 10_000, Count: 9000},
			} {
				c.applyChanges(t, index, change)
				for _, pageSize := range []int{api.DefaultPageSize, 17} {
					walk := *bookmark
					walk.pageSize = pageSize
					walk.fetchRemainingPages()
				}
			}
		})
	}
}

func TestBookmarkThroughAGatewayRepeatsNoScanAtItsSite(t *testing.T) {
	c := startCluster(t, `{source_count: 3, defaults: {row_count: 100000, mean_row_bytes: 250, field_pushdown: {text: none}}}`)
	config, err := os.ReadFile(c.ConfigPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(c.ConfigPath, startGateway(t, config), 0o600))
	c.restartEngines(t)
	for _, order := range allOrders {
		page := c.search(t, 0, api.SearchRequest{Query: "zebra", Order: order}).decodePage(t)
		page = c.search(t, 0, api.SearchRequest{PageToken: page.NextPageToken}).decodePage(t)
		reopen := func() {
			assert.Equal(t, page, c.search(t, 1, api.SearchRequest{PageToken: page.PageToken}).decodePage(t))
		}
		// At first the counters also include what the gateway still reads ahead for the original page.
		deadline := time.Now().Add(progressTimeout)
		for c.countSourceRows(t, reopen) > 100 {
			require.True(t, time.Now().Before(deadline), "reopening a page of the order %s reads over 100 rows", order)
		}
	}
}

// countSourceRows returns the number of rows that the sources send during read.
func (c *testCluster) countSourceRows(t *testing.T, read func()) int {
	t.Helper()
	before, err := c.ListAdminClients().SumCounters(t.Context())
	require.NoError(t, err)
	read()
	after, err := c.ListAdminClients().SumCounters(t.Context())
	require.NoError(t, err)
	return int(after.Rows - before.Rows)
}
