package rest

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// emptyConnector has time ranges and no rows.
type emptyConnector struct{ source.Connector }

func (emptyConnector) Capabilities() source.Capabilities {
	return source.Capabilities{
		Schema:   query.Schema{{Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownExact}},
		Sortable: true, MaxPageSize: 100, MaxCursorBytes: 24, NullKeys: source.NullKeysFirst,
	}
}

func (emptyConnector) FetchPage(context.Context, source.PageRequest, func(*source.Row) error) (source.Cursor, error) {
	return source.Cursor{}, nil
}

// newCatalogEngine returns an engine with a catalog. It reads opened as s00 through gatewayCount gateways, beside emptyCount empty sources.
func newCatalogEngine(t *testing.T, opened source.Connector, gatewayCount, emptyCount int) *engine.Engine {
	for range gatewayCount {
		opened = conformance.StartGateway(t, opened).OpenConnector(t)
	}
	keys, err := token.ParseKeyRing([]byte(token.GenerateKey()))
	require.NoError(t, err)
	options := engine.Options{Keys: keys, Limiter: limiter.New(1<<30, prometheus.NewRegistry())}
	settings, profileByName := parseSettings(t, "http://127.0.0.1", "hedging: off"), map[string]*plan.Profile{}
	for index := range 1 + emptyCount {
		name, policy := fmt.Sprintf("s%02d", index), scheduler.New(settings, source.Environment{Timeout: time.Minute}, scheduler.NewMetrics(nil))
		options.Sources = append(options.Sources, &engine.Source{Name: name, Type: "rest", Connector: opened, Policy: policy})
		profileByName[name], opened = plan.NewProfile(opened), emptyConnector{}
	}
	options.Catalog, err = options.Catalog.Update(profileByName)
	require.NoError(t, err)
	options.Catalog, err = catalog.Parse(options.Catalog.Format())
	require.NoError(t, err)
	created, err := engine.New(options)
	require.NoError(t, err)
	return created
}

// readPageIDs returns the ids of the page of request, and its tokens.
func readPageIDs(t *testing.T, node *engine.Engine, request api.SearchRequest) (ids []string, _ api.PageInfo) {
	page, err := node.Search(t.Context(), engine.Caller{}, &request)
	require.NoError(t, err)
	defer page.Release()
	for _, row := range page.Rows {
		ids = append(ids, strings.Clone(row.ID))
	}
	return ids, page.PageInfo
}

func TestRangesRefuseAPartitionThatIsRefusedAfterTheFirstPage(t *testing.T) {
	t.Parallel()
	for gatewayCount := range 3 {
		for name, current := range map[string]struct {
			emptyCount int
			request    api.SearchRequest
		}{
			"continuations": {emptyCount: 220, request: api.SearchRequest{Order: api.OrderOldest}},
			"frontier":      {emptyCount: 700, request: api.SearchRequest{Order: api.OrderNewest}},
			"start time":    {request: api.SearchRequest{Order: api.OrderOldest, StartTime: "2020-01-01T00:00:00Z"}},
		} {
			t.Run(fmt.Sprintf("%s, %d gateways", name, gatewayCount), func(t *testing.T) {
				tenant := startCompany(t, map[string][]document{"alice": generateMailbox(), "licensed": generateMailbox()})
				opened, request := openRestartingConnector(t, tenant.url), current.request
				node := newCatalogEngine(t, opened, gatewayCount, current.emptyCount)
				request.Query, request.PageSize = "*", new(5)
				ids, info := readPageIDs(t, node, request)
				resumeWith := func(messages []document) walk {
					tenant.applyChange(func() { tenant.messagesByUser["licensed"] = messages })
					opened.restart()
					return walkEngine(t, node, api.SearchRequest{PageToken: info.NextPageToken}, nil)
				}
				refused := resumeWith(nil)
				require.ErrorContains(t, refused.err, string(api.SourceChanged))
				assert.Empty(t, refused.ids)
				resumed := resumeWith(generateMailbox())
				require.NoError(t, resumed.err)
				assert.ElementsMatch(t, tenant.listRowIDs(), append(ids, resumed.ids...))
			})
		}
	}
}
