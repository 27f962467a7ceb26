package e2e

import (
	"fmt"
	"testing"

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

			before, err := c.ListAdminClients().SumCounters(t.Context())
			require.NoError(t, err)
			reopened := new(*bookmark).fetchPage().Page
			after, err := c.ListAdminClients().SumCounters(t.Context())
			require.NoError(t, err)
			assert.Equal(t, original, reopened)
			assert.LessOrEqual(t, int(after.Rows-before.Rows), 100)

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
