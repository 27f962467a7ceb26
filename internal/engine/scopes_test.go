package engine

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/memsource"
)

// scopedConnector has a scope that changes without a reload, as a gateway does.
type scopedConnector struct {
	*memsource.Connector
	scope string
}

func (c *scopedConnector) FetchScope(context.Context) (string, bool) { return c.scope, true }

func TestExportStatesEachScopeOfAGatewayWithinOneStream(t *testing.T) {
	scopes := []string{"wide", "wide", "narrow", "wide", "wide"}
	sources, err := (&federation.Spec{SourceCount: 1, Defaults: federation.Settings{"row_count": 4*exportPageSize + 1, "mean_row_bytes": 250}}).Resolve()
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		inner, err := memsource.Open(&sources.Sources[0])
		require.NoError(t, err)
		inner.Latency = time.Millisecond
		connector := &scopedConnector{inner, scopes[0]}
		node := newEngineOf(t, []*Source{newEngineSource("mail", connector, false)}, 512<<20)
		var actual []string
		pageCount := 0
		require.NoError(t, node.Export(t.Context(), Caller{}, &api.SearchRequest{Query: "*"}, func(page *Page) error {
			actual = append(actual, page.ScopeBySource["mail"])
			pageCount++
			connector.scope = scopes[pageCount%len(scopes)]
			time.Sleep(scopePollInterval)
			return nil
		}))
		assert.Equal(t, []string{"wide", "", "narrow", "wide", ""}, actual)
		time.Sleep(testTimeout)
	})
}
