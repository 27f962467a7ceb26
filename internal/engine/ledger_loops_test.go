package engine

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The tests in this file have a cursor that leads far back. The engine refuses the source only after it has repeated rows.

// requireLoopIsNamed requires that the client has named sourceName before the engine refuses it, and has repeated no row.
func (w *ledgerWalk) requireLoopIsNamed(sourceName string, pageSize, maxPageCount int) {
	w.Helper()
	requireSourceFailure(w, w.readUntilError(pageSize, maxPageCount), sourceName, api.SourceCursorLoop)
	assert.Equal(w, []string{sourceName}, w.repeatingSources)
	names := slices.Sorted(slices.Values(listRowNames(w.rows)))
	require.Len(w, slices.Compact(names), len(w.rows))
}

// No reply spans the jump, so only a second cursor or a replay for each page could show it to the engine.
func TestLedgerNamesACycleOfFixedPagesAmongSixtySources(t *testing.T) {
	sources := newOrderlessSources(60, 150, source.CursorOpaque)
	faulty := sources[1]
	faulty.intercept, faulty.capabilities.FixedPageSize = goBackAt(40, 140), true
	walk := startUnorderedWalk(t, sources...)
	walk.requireLoopIsNamed(faulty.name, api.DefaultPageSize, maxTestPages)
	faulty.update(func() { faulty.intercept = nil })
	walk.finishWalk(sources...)
}

func TestLedgerNamesACycleInALongRunOfUnorderedTies(t *testing.T) {
	const tieCount, maxPageCount = 45, 200
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
	listed.capabilities.CursorType, listed.capabilities.MaxPageSize = source.CursorOpaque, 1
	for index := range tieCount {
		listed.rows = append(listed.rows, formatTimedRow(index*17%tieCount, 0))
	}
	looping := &leadingBackConnector{Connector: listed, from: source.NewCursor("37"), to: source.NewCursor("18")}
	node := newEngineOf(t, []*Source{newEngineSource("a", looping, false)}, 512<<20)
	walk := newLedgerWalk(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest})
	walk.requireLoopIsNamed("a", 5, maxPageCount)
	looping.to = looping.from
	walk.requireEachRowOnce(formatRowNames("a", newRandom(0).Perm(tieCount)...))
}

// The cycle arises shortly before the position, whose cursors expire. The rows that it hides from the replay look deleted.
func TestLedgerDropsTheRepeatsOfACycleOfManyFixedPagesBeforeThePosition(t *testing.T) {
	faulty := newLongCycleSources()[0]
	walk := startUnorderedWalk(t, faulty)
	walk.readRows(2705)
	faulty.update(func() { faulty.intercept, faulty.generation = goBackAt(100, 2700), 1 })
	requireSourceFailure(t, walk.readUntilError(api.DefaultPageSize, maxTestPages), faulty.name, api.SourceCursorLoop)
	assert.Len(t, walk.rows, 2705)
	faulty.update(func() { faulty.intercept = nil })
	walk.finishWalk(faulty)
}
