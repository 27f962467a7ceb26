package token

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
)

func TestOnlyAWalkWithLenientFiltersHasFormat5(t *testing.T) {
	ring := newKeyRing(t)
	for traits, expected := range map[query.Traits]byte{query.TraitLenientFilter: 4, query.TraitLenientFilter | query.TraitLenientAtSource: 5} {
		walkPlan := generatePlan(rand.New(rand.NewPCG(1, 0)))
		walkPlan.QueryText, walkPlan.Sources = "zebra", walkPlan.Sources[:1]
		walkPlan.Sources[0].Schema[0].Traits = traits
		created, err := New(walkPlan, 1)
		require.NoError(t, err)
		text, err := ring.Seal(created, created.State)
		require.NoError(t, err)
		start := ring.OpenPayload(created, text)
		require.NotNil(t, start)
		bookmark, err := ring.SealBookmark(created, start, nil)
		require.NoError(t, err)
		for _, current := range []string{text, bookmark} {
			sealed, err := ring.decrypt(current)
			require.NoError(t, err)
			assert.Equal(t, expected, sealed.version)
		}
	}
}
