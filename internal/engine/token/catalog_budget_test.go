package token

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// describedSource is a connector that has only capabilities.
type describedSource struct {
	source.Connector
	capabilities source.Capabilities
}

func (s describedSource) Capabilities() source.Capabilities { return s.capabilities }

// newScannedDirectory returns 600 sources behind a gateway, of which the first scannedCount have no null_keys.
func newScannedDirectory(t *testing.T, scannedCount int) (inputs []plan.Input, _ *Directory) {
	for index := range 600 {
		capabilities := source.Capabilities{
			Schema:   query.Schema{{Name: "tag", Type: query.Keyword}, {Name: source.TimeField, Type: query.Time, Pushdown: query.PushdownInexact}},
			Sortable: true, AppliesWholeFilter: true, MaxPageSize: 100, MaxCursorBytes: 24, NullKeys: source.NullKeysFirst,
		}
		if index < scannedCount {
			capabilities.NullKeys = source.NullKeysUndeclared
		}
		inputs = append(inputs, plan.Input{Name: fmt.Sprintf("s%03d", index), Connector: describedSource{capabilities: capabilities}})
	}
	updated, err := (*catalog.Catalog)(nil).Update(plan.BuildProfiles(inputs))
	require.NoError(t, err)
	directory, err := NewCatalogDirectory(inputs, updated)
	require.NoError(t, err)
	return inputs, directory
}

// findFullCatalogToken returns the token of the longest query that New accepts, or nil.
func findFullCatalogToken(t *testing.T, random *rand.Rand, inputs []plan.Input, directory *Directory) (longest *Token) {
	value := generateText(random, letters, 4096)
	for length, step := 0, len(value)/2; step > 0; step /= 2 {
		walkPlan, err := plan.Build("tag:"+value[:length+step], api.OrderOldest, inputs)
		require.NoError(t, err)
		if created, err := New(walkPlan, api.MaxPageSize, directory); err == nil {
			longest, length = created, length+step
		}
	}
	return longest
}

func TestFrontierHoldsThePositionOfEveryScannedSource(t *testing.T) {
	for _, scannedCount := range []int{1, 30, 70, 260, 600} {
		random := rand.New(rand.NewPCG(uint64(scannedCount), 0))
		inputs, directory := newScannedDirectory(t, scannedCount)
		created := findFullCatalogToken(t, random, inputs, directory)
		for _, tailShare := range []float64{0, 0.5, 1} {
			state := generateWorstState(random, created.Plan)
			state.Turn, state.Watermark.Key = 0, iterator.NewKey(0)
			for index := range state.Sources {
				if current := &state.Sources[index]; index >= scannedCount {
					*current = merge.SourceState{Bound: iterator.NewKey(1 + random.Int64N(1<<50)), HasHead: true}
				} else if current.IsRestarted = false; random.Float64() < tailShare {
					current.Bound = iterator.LastKey
				}
			}
			fitted, err := created.fit(nil, state)
			require.NoError(t, err)
			require.GreaterOrEqual(t, fitted.boundsWidth, fitted.frontier.measureBounds(state, minBoundWidth), "%d sources", scannedCount)
			for index := range scannedCount {
				expectedForms := []scanForm{formGapUnread, formGapPassed}
				if state.Sources[index].Bound == iterator.LastKey {
					expectedForms = []scanForm{formRestart}
				}
				if fitted.frontier.roles[index] != roleOwn {
					require.Contains(t, expectedForms, fitted.frontier.scanForms[index], "source %d of %d", index, scannedCount)
				}
			}
		}
	}
}

func TestFrontierOfAShortQueryKeepsTheContinuationOfEveryScannedSource(t *testing.T) {
	for _, scannedCount := range []int{1, 30, 70} {
		random := rand.New(rand.NewPCG(uint64(scannedCount), 0))
		inputs, directory := newScannedDirectory(t, scannedCount)
		walkPlan, err := plan.Build("tag:"+generateText(random, letters, 200), api.OrderOldest, inputs)
		require.NoError(t, err)
		created, err := New(walkPlan, api.MaxPageSize, directory)
		require.NoError(t, err)
		state := generateWorstState(random, created.Plan)
		state.Turn, state.Watermark.Key = 0, iterator.NewKey(0)
		for index := scannedCount; index < len(state.Sources); index++ {
			state.Sources[index] = merge.SourceState{Bound: iterator.NewKey(1 + random.Int64N(1<<50)), HasHead: true}
		}
		fitted, err := created.fit(nil, state)
		require.NoError(t, err)
		require.Len(t, fitted.frontier.listSources(roleOwn), scannedCount)
	}
}
