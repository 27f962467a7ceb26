package token

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/scan"
)

// generateFullToken returns the token of a plan with the longest query that New accepts, or nil. If hasKeys is false, every
// source is unordered.
func generateFullToken(random *rand.Rand, hasKeys bool) *Token {
	template, queryText := generatePlan(random), generateText(random, letters, 8192)
	for index := range template.Sources {
		if planned := &template.Sources[index]; !hasKeys {
			planned.Method = scan.Method{Order: planned.Method.Order, Layout: position.Layout{CursorType: planned.Method.CursorType}}
			planned.MaxIDBytes = 0
		}
	}
	var longest *Token
	for length, step := 0, len(queryText)/2; step > 0; step /= 2 {
		candidate := &plan.Plan{Query: template.Query, QueryText: queryText[:length+step], Order: template.Order}
		candidate.Sources = append(candidate.Sources, template.Sources...)
		if created, err := New(candidate, api.MaxPageSize); err == nil {
			longest, length = created, length+step
		}
	}
	return longest
}

// generateChangedState returns a state in which each source without a key has repeats, and was moved back from rowCount rows.
func generateChangedState(random *rand.Rand, walkPlan *plan.Plan, rowCount int64, repeats position.Repeats) *merge.State {
	state := generateWorstState(random, walkPlan)
	for index := range state.Sources {
		current := &state.Sources[index].Position
		current.RowCount, current.TieCount = rowCount, min(current.TieCount, rowCount, 1<<16-1)
		if !walkPlan.Sources[index].Method.HasKey {
			current.TieCount, current.Repeats = rowCount-int64(random.IntN(10)), repeats
		}
	}
	return state
}

func requireReopenedState(t *testing.T, created *Token, state *merge.State) *merge.State {
	t.Helper()
	original := state.Clone()
	payload, err := created.Encode(state)
	require.NoError(t, err)
	require.Equal(t, original, state, "Encode has changed its argument")
	require.LessOrEqual(t, len(payload), maxPayloadSize)
	directory, err := NewDirectory(nil)
	require.NoError(t, err)
	opened, err := decode(envelope{version: formatVersion, payload: payload}, directory)
	require.NoError(t, err)
	return opened.State
}

func TestAcceptedPlanFitsAfterItsSourcesWereMovedBack(t *testing.T) {
	for name, repeats := range map[string]position.Repeats{
		"no marks":     {},
		"count":        {RowCount: 10},
		"end digest":   {RowCount: position.InsertionMargin + 10, EndDigest: 5, AnchorDigest: 7},
		"until anchor": {RowCount: position.MarksUntilAnchor, AnchorDigest: 7},
		"all rows":     {RowCount: position.MaxCount},
	} {
		for _, rowCount := range []int64{1000, 1_000_000, 1<<30 - 1, 1<<32 - 1} {
			t.Run(fmt.Sprintf("%s, %d rows", name, rowCount), func(t *testing.T) {
				for seed := range uint64(30) {
					random := rand.New(rand.NewPCG(seed, uint64(rowCount)))
					if created := generateFullToken(random, seed%2 == 0); created != nil {
						checkChangedState(t, created, generateChangedState(random, created.Plan, rowCount, repeats))
					}
				}
			})
		}
	}
}

func checkChangedState(t *testing.T, created *Token, state *merge.State) {
	reopened := requireReopenedState(t, created, state)
	for index, planned := range created.Plan.Sources {
		expected, actual := &state.Sources[index].Position, &reopened.Sources[index]
		require.Equal(t, expected.TieCount, actual.Position.TieCount)
		require.GreaterOrEqual(t, actual.Position.Anchor.CountBits(), 16)
		require.Zero(t, (expected.Anchor.Bits^actual.Position.Anchor.Bits)&actual.Position.Anchor.GetMask())
		require.Contains(t, []int64{expected.RowCount, expected.TieCount}, actual.Position.RowCount)
		if expected.Repeats.RowCount == 0 {
			require.False(t, actual.IsRestarted, "source %d has gained marks", index)
		} else if !actual.IsRestarted {
			require.Equal(t, expected.Repeats.RowCount, actual.Position.Repeats.RowCount)
		}
		if method := planned.Method; index == state.Turn && expected.RowCount < 1<<30 && !method.IsAddressable() && method.Class != position.Seekable {
			require.Equal(t, expected.Hint.Cursor, actual.Position.Hint.Cursor)
		}
	}
}

// A count of 1,010 marks takes 19 bits, and 73 with its digest.
func TestFullTokenOmitsEndDigestsAndKeepsItsMarkCounts(t *testing.T) {
	repeats := position.Repeats{RowCount: position.InsertionMargin + 10, EndDigest: 5}
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 0))
		created := generateFullToken(random, false)
		if created == nil {
			continue
		}
		for _, actual := range requireReopenedState(t, created, generateChangedState(random, created.Plan, 14, repeats)).Sources {
			require.False(t, actual.IsRestarted, "seed %d", seed)
			require.Equal(t, repeats.RowCount, actual.Position.Repeats.RowCount, "seed %d", seed)
		}
	}
}
