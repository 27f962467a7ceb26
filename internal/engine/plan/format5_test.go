package plan

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestGatewayGetsTheSequencePattern(t *testing.T) {
	connector := newTestConnector(withGateway)
	pushed := buildPlan(t, `"4111 1111 1111 1111"`, api.OrderInterleave, connector).Define(0, connector).Pushed
	assert.True(t, slices.ContainsFunc(pushed.Children, func(child query.Filter) bool {
		return child.Predicate.Pattern != nil && child.Predicate.Pattern.Kind == query.PatternSequence
	}))
}

func TestStoredKeywordWalkKeepsItsKeyRules(t *testing.T) {
	earlier := newTestConnector(withKeyset)
	current := newTestConnector(withKeyset, func(c *source.Capabilities) { c.Schema[1].Traits = query.TraitLenientFilter })
	assert.Equal(t, source.KeyRulesIndexedKeywords, buildPlan(t, "tag:a", api.OrderInterleave, earlier).Define(0, current).KeyRules)
	assert.Equal(t, source.KeyRulesCurrent, buildPlan(t, "tag:a", api.OrderInterleave, current).Define(0, current).KeyRules)
}
