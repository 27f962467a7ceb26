package node_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func TestDuplicateTermKeepsItsUniqueCount(t *testing.T) {
	node := startMatterNode(t, startMatterSource(t), startMatterSource(t))
	distinct := node.mustCount(api.SearchRequest{Query: "NOT five", Terms: []string{"two", "three"}})
	expected := distinct.CountsByTerm[0]
	require.Positive(t, expected.UniqueCount)
	for _, duplicate := range []string{"two", "Two", `"two"`, "(two) "} {
		actual := node.mustCount(api.SearchRequest{Query: "NOT five", Terms: []string{"two", "three", duplicate}})
		repeated := expected
		repeated.Term = duplicate
		assert.Equal(t, []api.TermCount{expected, distinct.CountsByTerm[1], repeated}, actual.CountsByTerm)
		assert.Len(t, actual.CountsByTermAndSource, len(distinct.CountsByTermAndSource)*3/2)
	}
}
