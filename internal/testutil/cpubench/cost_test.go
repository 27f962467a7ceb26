package cpubench

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const minPageCount, roundCount = 8, 4

// costLimit bounds the means over the pages of one kind. The limits on allocations are a tenth above the highest measured values,
// and a fifth for the small pushed page, in which the periodic work of the node shows most.
type costLimit struct{ requestCount, allocationCount, allocatedKilobytes float64 }

var costLimitByKind = map[string]costLimit{
	"pushed": {5, 840, 220},
	"newest": {40, 4500, 990},
	"first":  {60, 6670, 1200},
	"scan":   {38, 4670, 3800},
}

// TestPageCost counts what a real node spends on pages that it serves one at a time. Without hedges and collections, the requests do
// not depend on the speed of the machine, and the allocations vary by a few percent with its new connections and buffers.
func TestPageCost(t *testing.T) {
	binary := buildProgram(t, "../../../cmd/fedsearch", "node")
	started := startSources(t, binary, `hedging: "off"`)
	require.NoError(t, started.ListAdminClients().SetLinksEnabled(t.Context(), false))
	t.Setenv("GOGC", "off")
	for _, kind := range pageKinds {
		t.Run(kind.name, func(t *testing.T) {
			kind.searches = kind.searches[:1]
			node := startNode(t, started, binary, kind)
			defer func() { require.NoError(t, node.process.Kill()) }()
			require.NoError(t, node.collectRequests())
			pageCount := max(len(node.requests), minPageCount)
			usage := measureLeastUsage(t, node, pageCount).subtract(measureLeastUsage(t, node, 0))

			limit := costLimitByKind[kind.name]
			actual := costLimit{usage.sourceRequestCount / usage.pageCount, usage.allocationCount / usage.pageCount, usage.allocatedBytes / usage.pageCount / 1000}
			t.Logf("%+v", actual)
			assert.Positive(t, min(actual.requestCount, actual.allocationCount, actual.allocatedKilobytes))
			assert.LessOrEqual(t, actual.requestCount, limit.requestCount, "source requests")
			assert.LessOrEqual(t, actual.allocationCount, limit.allocationCount, "allocations")
			assert.LessOrEqual(t, actual.allocatedKilobytes, limit.allocatedKilobytes, "allocated KB")
		})
	}
}

// measureLeastUsage returns the round of pageCount pages with the fewest allocations, because the node's periodic work only adds some.
// It includes one scrape of the metrics.
func measureLeastUsage(t *testing.T, node *program, pageCount int) (least counters) {
	var body bytes.Buffer
	start, err := node.readCounters()
	require.NoError(t, err)
	for round := range roundCount {
		for index := range pageCount {
			require.NoError(t, node.retryPage(node.requests[index%len(node.requests)], &body))
		}
		end, err := node.readCounters()
		require.NoError(t, err)
		if usage := end.subtract(start); round == 0 || usage.allocationCount < least.allocationCount {
			least = usage
		}
		start = end
	}
	return least
}
