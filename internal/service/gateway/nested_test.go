package gateway_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

// nestGateways returns the entry of the outermost of gatewayCount gateways in front of entry.
func nestGateways(t *testing.T, entry string, gatewayCount int) string {
	for range gatewayCount {
		entry = startGateway(t, "", entry).entry
	}
	return entry
}

// The position is then read by another method than the one that has produced it.
func TestBookmarkOfNestedGatewaysSurvivesAnotherMethod(t *testing.T) {
	t.Parallel()
	undeclared := addTimePushdown.Replace(serveCases(t))
	declared := undeclared + "\nnull_keys: none"
	for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
		expected := newWalk(newEngine(t, declared), "*", order, 1000).readRows(t, math.MaxInt)
		for gatewayCount := 1; gatewayCount <= 3; gatewayCount++ {
			current := newWalk(newEngine(t, nestGateways(t, declared, gatewayCount)), "*", order, 7)
			current.readRows(t, 20)
			current.node = newEngine(t, nestGateways(t, declared+"\nread_mode: sequential", gatewayCount))
			assert.Equal(t, expected, current.readRows(t, math.MaxInt), "%s, %d gateways", order, gatewayCount)

			current = newWalk(newEngine(t, nestGateways(t, undeclared, gatewayCount)), "*", order, 7)
			current.readRows(t, 20)
			stored := *current
			current.node = newEngine(t, nestGateways(t, declared, gatewayCount))
			assert.Equal(t, expected, current.readRows(t, math.MaxInt), "%s, %d gateways", order, gatewayCount)

			stored.node = newEngine(t, nestGateways(t, strings.ReplaceAll(declared, "created", "updated"), gatewayCount))
			assert.ErrorContains(t, stored.readPage(t.Context()), string(api.SourceReconfigured))
		}
	}
}

// The inner gateway reads by another method than the outer one has planned, and so wraps its continuations.
func TestNestedGatewayWithAnUndescribedSource(t *testing.T) {
	t.Parallel()
	entry := serveCases(t) + "\nordered_by: id"
	described := nestGateways(t, entry, 1)
	undescribed, _, _ := strings.Cut(described, "upstream:")
	for _, order := range allOrders {
		expected := newWalk(newEngine(t, entry), "*", order, 1000).readRows(t, math.MaxInt)
		current := newWalk(newEngine(t, nestGateways(t, undescribed, 1)), "*", order, 7)
		current.readRows(t, 20)
		stored := *current
		assert.Equal(t, expected, current.readRows(t, math.MaxInt), order)

		stored.node = newEngine(t, nestGateways(t, described, 1))
		assert.Equal(t, expected, stored.readRows(t, math.MaxInt), "%s, with the entry printed again", order)
	}
}

// Only the replies of such a source to a range have a stream format, and an outer gateway cannot tell an inner one which kind came first.
func TestPartitionedSourceIsReadThroughNestedGateways(t *testing.T) {
	t.Parallel()
	entry := strings.NewReplacer("type: cursor, next: next", "type: time", `cursor: "{cursor}"`, `cursor: "{offset}"`, "path: /rows", `path: "/{box}"`, "source: id, ", "").
		Replace(addTimePushdown.Replace(serveCases(t))) + "\nnull_keys: none\nvariables: {box: \"x,y\"}\npartitions: {variable: box, field: box}"
	// readRows goes back to the first page, and then on to the last.
	readRows := func(node *engine.Engine, request api.SearchRequest) []string {
		page := fetchPage(t, node, request)
		for page.PreviousPageToken != "" {
			page = fetchPage(t, node, api.SearchRequest{PageToken: page.PreviousPageToken})
		}
		rows, _, err := readRemainingRows(t, node, api.SearchRequest{PageToken: page.NextPageToken})
		require.NoError(t, err, "%+v", request)
		return append(listRows(page), rows...)
	}
	const startTime = "2024-01-01T00:40:00Z"
	for gatewayCount := 1; gatewayCount <= 3; gatewayCount++ {
		nested := nestGateways(t, entry, gatewayCount)
		direct, plain := newEngine(t, entry), newEngine(t, nested)
		withCatalog, _ := newFrontierEngine(t, nested, nil)
		for _, request := range []api.SearchRequest{
			{}, {Order: api.OrderOldest}, {Order: api.OrderNewest}, {Order: api.OrderOldest, StartTime: startTime}, {Order: api.OrderNewest, StartTime: startTime},
		} {
			request.Query, request.PageSize = "source:a custodian:ann", new(15)
			expected := readRows(direct, request)
			require.NotEmpty(t, expected)
			assert.Equal(t, expected, readRows(plain, request), "%d gateways", gatewayCount)
			assert.Equal(t, expected, readRows(withCatalog, request), "%d gateways", gatewayCount)
		}
	}
}
