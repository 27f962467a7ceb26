package plan

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestEarlierGatewayGetsNoSequencePattern(t *testing.T) {
	for _, markerPageSize := range []int{0, 100} {
		connector := newTestConnector(withGateway, func(c *source.Capabilities) { c.MarkerPageSize = markerPageSize })
		pushed := buildPlan(t, `"4111 1111 1111 1111"`, api.OrderInterleave, connector).Define(0, connector).Pushed
		assert.Equal(t, markerPageSize > 0, strings.Contains(string(pushed.AppendJSON(nil)), `"sequence"`))
	}
}

func TestStoredKeywordWalkKeepsItsKeyRules(t *testing.T) {
	earlier := newTestConnector(withKeyset)
	current := newTestConnector(withKeyset, func(c *source.Capabilities) { c.Schema[1].Traits = query.TraitLenientFilter })
	assert.Equal(t, source.KeyRulesIndexedKeywords, buildPlan(t, "tag:a", api.OrderInterleave, earlier).Define(0, current).KeyRules)
	assert.Equal(t, source.KeyRulesCurrent, buildPlan(t, "tag:a", api.OrderInterleave, current).Define(0, current).KeyRules)
}
