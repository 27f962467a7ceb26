package token

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The engine lists a source as unverified if it has consumed rows and no format, so a token must keep the row counts.
func TestWorstStateKeepsItsStreamFormatsOrShowsTheirAbsence(t *testing.T) {
	ring := newKeyRing(t)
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
		text, err := ring.Seal(created, state)
		require.NoError(t, err)
		directory, err := NewDirectory(walkPlan.ListSourceNames())
		require.NoError(t, err)
		opened, err := ring.Open(text, directory)
		require.NoError(t, err)
		for index, actual := range opened.State.Sources {
			if expected := &state.Sources[index]; actual.HasRemainingRows() && actual.StreamFormat != expected.StreamFormat {
				require.Zero(t, actual.StreamFormat, "seed %d", seed)
				require.Positive(t, actual.Position.RowCount, "seed %d", seed)
			}
		}
	}
}
