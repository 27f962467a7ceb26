package conformance

import (
	"fmt"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	engineQueryCount = 12
	memoryLimit      = 256 << 20
)

var engineOrders = map[source.Order]api.Order{
	source.OrderSource: api.OrderInterleave, source.OrderOldest: api.OrderOldest, source.OrderNewest: api.OrderNewest,
}

// unpushedConnector leaves every predicate to the engine.
type unpushedConnector struct{ source.Connector }

func (unpushedConnector) ClassifyPredicate(*query.Predicate) query.Pushdown {
	return query.PushdownNone
}

// Unwrap leaves a gateway its site request, and hides every other optional interface.
func (c unpushedConnector) Unwrap() source.Connector {
	if c.Capabilities().AppliesWholeFilter {
		return c.Connector
	}
	return struct{ source.Connector }{c.Connector}
}

// testEngine walks queries as a client does, on two nodes that share only their keys: with and without pushdown, and
// at several page sizes.
func (s *suite) testEngine(t *testing.T) {
	keys := generateKeyRing(t)
	connectors := []source.Connector{s.OpenConnector(t), s.OpenConnector(t)}
	nodes := []*engine.Engine{s.newEngine(t, keys, connectors[0]), s.newEngine(t, keys, connectors[1])}
	unpushedNodes := []*engine.Engine{s.newEngine(t, keys, unpushedConnector{connectors[0]})}

	queries := generateQueries(s.capabilities.Schema, s.rows)
	for _, order := range s.listOrders() {
		// The interleave reads a source in whichever order it can seek in.
		rows := ReadRows(t, connectors[0], source.PageRequest{Order: plan.ListMethods(connectors[0], order)[0].Order})
		unpushedRows := ReadRows(t, connectors[0], source.PageRequest{Order: order})
		for index := range engineQueryCount + 1 {
			request := api.SearchRequest{Query: "*", Order: engineOrders[order], PageSize: new(len(rows)/12 + 1)}
			if index < engineQueryCount {
				request.Query = queries[index*len(queries)/engineQueryCount]
			}
			filter := BindQuery(t, request.Query, s.capabilities.Schema)
			expected := ListIDs(selectRows(rows, filter))
			// A walk of one row a page is short enough if few rows match.
			if len(expected) <= 5 {
				request.PageSize = new(1)
			}
			description := fmt.Sprintf("query %+q, order %s", request.Query, order)
			assert.Equal(t, expected, walkPages(t, nodes, request), description)
			request.PageSize = new(api.MaxPageSize)
			assert.Equal(t, ListIDs(selectRows(unpushedRows, filter)), walkPages(t, unpushedNodes, request), "without pushdown: %s", description)
		}
	}
}

func generateKeyRing(t *testing.T) *token.KeyRing {
	keys, err := token.ParseKeyRing([]byte(token.GenerateKey()))
	require.NoError(t, err)
	return keys
}

func (s *suite) newSingleEngine(t *testing.T) *engine.Engine {
	return s.newEngine(t, generateKeyRing(t), s.OpenConnector(t))
}

func (s *suite) newEngine(t *testing.T, keys *token.KeyRing, connector source.Connector) *engine.Engine {
	registry := prometheus.NewRegistry()
	node, err := engine.New(engine.Options{
		Keys:    keys,
		Limiter: limiter.New(memoryLimit, registry),
		Sources: []*engine.Source{{
			Name: s.Settings.Name, Type: s.Settings.Type, Connector: connector,
			Policy: scheduler.New(s.Settings, environment, scheduler.NewMetrics(registry)),
		}},
	})
	require.NoError(t, err)
	return node
}

// walkPages returns the ids of a walk whose pages go to the nodes in turn. It asks the first node for the second page
// again, and expects the same bytes.
func walkPages(t *testing.T, nodes []*engine.Engine, request api.SearchRequest) []string {
	ids := []string{}
	for pageIndex := range maxRequestCount {
		page, err := nodes[pageIndex%len(nodes)].Search(t.Context(), engine.Caller{}, &request)
		require.NoError(t, err, request.Query)
		for _, row := range page.Rows {
			ids = append(ids, row.ID)
		}
		if pageIndex == 1 {
			repeated, err := nodes[0].Search(t.Context(), engine.Caller{}, &api.SearchRequest{PageToken: page.PageToken})
			require.NoError(t, err)
			require.Equal(t, string(page.AppendJSON(nil)), string(repeated.AppendJSON(nil)))
			repeated.Release()
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
		page.Release()
		if request.PageToken == "" {
			return ids
		}
	}
	require.FailNow(t, "the walk does not end")
	return nil
}

// ExplainQuery returns the entry of subject in the explanation of the query text.
func ExplainQuery(t *testing.T, subject Subject, text string) api.SourceExplanation {
	node := (&suite{Subject: subject}).newSingleEngine(t)
	explanation, err := node.Explain(t.Context(), engine.Caller{}, &api.ExplainRequest{SearchRequest: api.SearchRequest{Query: text}})
	require.NoError(t, err)
	defer explanation.Release()
	return explanation.Sources[0]
}
