package query

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyNewWalksMatchAnyNameOrder(t *testing.T) {
	stored := Schema{{Name: "text", Type: Text}, {Name: "to_name", Type: Text}}
	current := slices.Clone(stored)
	current.AllowAnyNameOrder()
	for text, expectedValues := range map[string][]string{
		`"Dana Weiss"`: {"Weiss Dana"}, `"van Berg, Jan"`: {"Berg Jan van", "Jan van Berg"}, "dana": nil, `"room 12"`: nil, `"a b c d e"`: nil,
	} {
		parsed, err := Parse(text)
		require.NoError(t, err)
		require.Len(t, parsed.Bind(stored).Children, len(stored), text)
		var addedValues []string
		for _, added := range parsed.Bind(current).Children[len(stored):] {
			assert.Equal(t, "to_name", added.Predicate.Field)
			addedValues = append(addedValues, added.Predicate.Value)
		}
		assert.Equal(t, expectedValues, addedValues, text)
	}
}
