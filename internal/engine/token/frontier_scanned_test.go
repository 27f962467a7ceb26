package token

import (
	"compress/gzip"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Release 0.7.0 wrote the sample after the first 50 rows of 620 gateway sources without null_keys.
func TestFrontierOfFormat6WithScannedSourcesOpens(t *testing.T) {
	file, err := os.Open("testdata/scanned_frontier_v6.json.gz")
	require.NoError(t, err)
	defer file.Close()
	decompressed, err := gzip.NewReader(file)
	require.NoError(t, err)
	var sample struct{ Key, Catalog, Token string }
	require.NoError(t, json.NewDecoder(decompressed).Decode(&sample))
	ring, err := ParseKeyRing([]byte(sample.Key))
	require.NoError(t, err)
	stored, err := catalog.Parse([]byte(sample.Catalog))
	require.NoError(t, err)
	var inputs []plan.Input
	for index := range 620 {
		inputs = append(inputs, plan.Input{Name: fmt.Sprintf("s%03d", index), Connector: describedSource{capabilities: source.Capabilities{NullKeys: source.NullKeysUndeclared}}})
	}
	directory, err := NewCatalogDirectory(inputs, stored)
	require.NoError(t, err)

	opened, err := ring.Open(sample.Token, directory)
	require.NoError(t, err)
	require.True(t, opened.State.HasFrontier)
	require.Len(t, opened.State.Sources, len(inputs))
	var consumedRowCount int64
	for index, current := range opened.State.Sources {
		require.True(t, opened.Plan.Sources[index].IsScanned)
		require.True(t, current.Continuation.Key.HasValue(), "source %d", index)
		if consumedRowCount += current.RowCount; current.RowCount == 0 { // A deletion can move a row without a time before this key.
			require.Equal(t, iterator.NewKeyStart(current.Continuation.Key, iterator.GapUnread), current.Continuation, "source %d", index)
		}
	}
	require.Equal(t, int64(50), consumedRowCount)
}

func TestFullFrontierKeepsTheEndOfEveryScannedSource(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	inputs, directory := newScannedDirectory(t, 600)
	created := findFullCatalogToken(t, random, inputs, directory)
	for ownCount := 0; ownCount <= 40; ownCount += 2 { // The continuations of these sources leave less and less space for the bounds.
		state := generateWorstState(random, created.Plan)
		state.Turn, state.Watermark.Key = 0, iterator.NewKey(0)
		for index := ownCount; index < len(state.Sources); index++ {
			state.Sources[index] = merge.SourceState{Status: merge.Exhausted}
			if random.IntN(2) == 0 {
				state.Sources[index] = merge.SourceState{Bound: iterator.NewKey(1 + random.Int64N(1<<50)), HasHead: true}
			}
		}
		restored := created.RestoreState(state)
		require.NotNil(t, restored)
		for index, expected := range state.Sources {
			require.Equal(t, expected.HasRemainingRows(), restored.Sources[index].HasRemainingRows(), "source %d beside %d continuations", index, ownCount)
		}
	}
}

func TestScannedSourceKeepsItsRowsWithoutATimeOnceNullKeysIsDeclared(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	inputs, directory := newScannedDirectory(t, 1)
	created := findFullCatalogToken(t, random, inputs, directory)
	directory.connectorByName[inputs[0].Name] = inputs[1].Connector
	state := generateWorstState(random, created.Plan)
	state.Turn, state.Watermark.Key = 1, iterator.NewKey(0)
	for index := range state.Sources {
		state.Sources[index] = merge.SourceState{Bound: iterator.NewKey(1 + random.Int64N(1<<50)), HasHead: true}
	}
	state.Sources[0].Bound = iterator.LastKey

	restored := created.RestoreState(state)
	require.NotNil(t, restored)
	require.True(t, restored.HasFrontier)
	require.Zero(t, restored.Sources[0].Continuation, "the source starts after its first row")
}
