package token

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestWorstStateKeepsItsStreamFormats(t *testing.T) {
	knownbug.Run(t, "the token has no stream formats", func(t *testing.T) {
		for seed := range uint64(600) {
			random := rand.New(rand.NewPCG(seed, 0))
			walkPlan := generatePlan(random)
			created, err := New(walkPlan, api.MaxPageSize)
			if err != nil {
				require.ErrorAs(t, err, new(*BudgetError))
				continue
			}
			state := generateWorstState(random, walkPlan)
			for index := range state.Sources {
				state.Sources[index].StreamFormat = source.NewStreamFormat(walkPlan.Sources[index].Name)
			}
			fitted, err := created.fit(nil, state, formatVersion)
			require.NoError(t, err)
			require.True(t, fitted.hasStreamFormats, "seed %d, %d sources: the token has no stream formats", seed, len(state.Sources))
		}
	})
}
