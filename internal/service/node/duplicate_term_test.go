package node_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestDuplicateTermKeepsItsUniqueCount(t *testing.T) {
	knownbug.Run(t, "unique_count of a duplicate term is 0", func(t *testing.T) {
		node := startMatterNode(t, startMatterSource(t), startMatterSource(t))
		expected := node.mustCount(api.SearchRequest{Query: "NOT five", Terms: []string{"two", "three"}}).CountsByTerm[0]
		require.Positive(t, expected.UniqueCount)
		actual := node.mustCount(api.SearchRequest{Query: "NOT five", Terms: []string{"two", "three", "two"}}).CountsByTerm[0]
		assert.Equal(t, expected, actual, "unique_count of a duplicate term is %d", actual.UniqueCount)
	})
}
