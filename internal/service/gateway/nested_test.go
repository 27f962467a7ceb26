package gateway_test

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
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
