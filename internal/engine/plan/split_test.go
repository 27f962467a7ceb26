package plan

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
)

// selectiveConnector applies every predicate but those with rejectedValue.
type selectiveConnector struct {
	*testConnector
	rejectedValue string
}

func (c selectiveConnector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	if predicate.Value == c.rejectedValue {
		return query.PushdownNone
	}
	return query.PushdownExact
}

func TestSourcesThatClassifyAlikeShareOneMatcher(t *testing.T) {
	const queryText = "tag:a tag:b tag:c"
	var inputs []Input
	for index, rejectedValue := range []string{"b", "c", "b", "c"} {
		inputs = append(inputs, Input{string(rune('m' + index)), selectiveConnector{newTestConnector(withPushdown("tag", query.PushdownExact)), rejectedValue}})
	}
	built, err := Build(queryText, api.OrderInterleave, inputs)
	require.NoError(t, err)
	for index, input := range inputs {
		definition, alone := built.Define(index, input.Connector), buildPlan(t, queryText, api.OrderInterleave, input.Connector).Define(0, input.Connector)
		assert.Equal(t, []query.Filter{alone.Pushed, alone.Residual}, []query.Filter{definition.Pushed, definition.Residual})
		require.NotNil(t, definition.GetMatcher())
		assert.Same(t, built.Define(index%2, inputs[index%2].Connector).GetMatcher(), definition.GetMatcher())
	}
}
