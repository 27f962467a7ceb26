package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

var reconfigurationByName = map[string]func(*source.Capabilities){
	"scope": func(changed *source.Capabilities) {
		changed.SettingHashes = &source.SettingHashes{Common: 1, Scope: 7919, CanHaveScope: true}
	},
	"cursors": func(changed *source.Capabilities) {
		changed.SettingHashes, changed.MaxPageSize = &source.SettingHashes{Common: 2}, 37
		changed.MaxCursorBytes, changed.MaxTimeCursorBytes = 200, 200
	},
	"pushdown": func(changed *source.Capabilities) {
		changed.SettingHashes, changed.Schema = &source.SettingHashes{Common: 3}, slices.Clone(changed.Schema)
		changed.Schema[0].Pushdown = query.PushdownNone
	},
}

// The query is the longest that the first page accepts, so the new plan of a source exceeds the reserve.
func TestFullTokenRestartsReconfiguredSources(t *testing.T) {
	skipLongWalks(t)
	seekable, unordered, allNames := makeSeekable(24), func(*testSource) {}, []string{"scope", "cursors", "pushdown"}
	for caseIndex, current := range []struct {
		configure    func(*testSource)
		order        api.Order
		sourceCounts []int
		changeNames  []string
	}{
		{unordered, api.OrderInterleave, []int{8, 60, 220, 400}, allNames},
		{unordered, api.OrderNewest, []int{8, 60}, allNames},
		{seekable, api.OrderInterleave, []int{8, 60, 220}, allNames},
		{seekable, api.OrderInterleave, []int{400}, allNames[:2]},
		{seekable, api.OrderNewest, []int{60, 220, 400}, allNames},
		{seekable, api.OrderNewest, []int{8}, allNames[:1]},
	} {
		for _, sourceCount := range current.sourceCounts {
			for _, name := range current.changeNames {
				t.Run(fmt.Sprintf("case %d, %d sources, %s", caseIndex, sourceCount, name), func(t *testing.T) {
					t.Parallel()
					checkRestartInAFullToken(t, newNamedSources(sourceCount, 6, current.configure), current.order, reconfigurationByName[name])
				})
			}
		}
	}
}

// Such a token reserves no cursor, and too few row counts to make up for a longer plan.
func TestFullTokenWithFewPositionsRestartsReconfiguredSources(t *testing.T) {
	knownbug.Run(t, "take more space", func(t *testing.T) {
		checkRestartInAFullToken(t, newNamedSources(8, 6, makeSeekable(24)), api.OrderNewest, reconfigurationByName["cursors"])
		checkRestartInAFullToken(t, newNamedSources(8, 6, makeSeekable(24)), api.OrderNewest, reconfigurationByName["pushdown"])
		checkRestartInAFullToken(t, newNamedSources(400, 6, makeSeekable(24)), api.OrderInterleave, reconfigurationByName["pushdown"])
	})
}

func checkRestartInAFullToken(t *testing.T, sources []*testSource, order api.Order, change func(*source.Capabilities)) {
	var expected []string
	for _, each := range sources {
		each.capabilities.SettingHashes = &source.SettingHashes{}
		expected = append(expected, each.listRowNames()...)
	}
	sourceCatalog := updateCatalog(t, nil, sources)
	deployNode := func() *Engine {
		if len(sources) <= 60 || len(sources) < 400 && order == api.OrderInterleave {
			return newTestEngine(t, sources)
		}
		sourceCatalog = updateCatalog(t, sourceCatalog, sources)
		return newCatalogEngine(t, sources, sourceCatalog)
	}
	node, request := deployNode(), api.SearchRequest{Order: order, PageSize: new(len(sources))}
	request.Query = findLongestQuery(node, request)
	rows, request := readPages(t, node, request, 2)
	var repeatedNames []string
	for _, index := range []int{1, 4, len(sources) - 1} {
		changed := &testSource{name: sources[index].name, capabilities: sources[index].capabilities, latency: sources[index].latency, rows: sources[index].rows}
		change(&changed.capabilities)
		sources[index], request.RestartSources = changed, append(request.RestartSources, changed.name)
		repeatedNames = append(repeatedNames, changed.listRowNames()...)
	}
	rows = append(rows, requireRows(t, deployNode(), request)...)
	require.Subset(t, repeatedNames, selectRows(rows, isMarked))
	unmarkedNames := slices.Sorted(slices.Values(selectRows(rows, func(row api.Row) bool { return !row.MayRepeat })))
	require.Len(t, slices.Compact(slices.Clone(unmarkedNames)), len(unmarkedNames), "a row repeats without a mark")
	requireSameNames(t, slices.Sorted(slices.Values(expected)), slices.Compact(slices.Sorted(slices.Values(listRowNames(rows)))))
}
