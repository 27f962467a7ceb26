package engine

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

var catalogShape = federationShape{sourceCount: 1000, rowCount: 3000, scannedShare: 0.1, datedShare: 0.1, hasEqualSizes: true}

func listSourceNames(sources []*testSource) (names []string) {
	for _, each := range sources {
		names = append(names, each.name)
	}
	return names
}

// removeSourceRows returns names without the rows of sources.
func removeSourceRows(names []string, sources []*testSource) []string {
	removed := listSourceNames(sources)
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
		sourceName, _, _ := strings.Cut(name, "/")
		return slices.Contains(removed, sourceName)
	})
}

func TestLargeSearchWithoutACatalogIsRefusedWithTheCommand(t *testing.T) {
	t.Parallel()
	sources := catalogShape.generate(newRandom(1))
	node := newTestEngine(t, sources)
	for _, order := range allOrders {
		for _, names := range [][]string{nil, listSourceNames(sources[:300])} {
			_, err := search(t, node, api.SearchRequest{Query: "*", Order: order, Sources: names})
			requireProblem(t, err, api.CodeTokenBudgetExceeded, "fedsearch catalog --config")
		}
	}
}

func TestSmallSearchDoesNotDependOnTheCatalog(t *testing.T) {
	t.Parallel()
	sources, node := newLargeFederation(t, catalogShape, 1)
	request := api.SearchRequest{Query: "*", Order: api.OrderNewest, Sources: listSourceNames(sources[:60])}
	require.Equal(t, requirePage(t, newTestEngine(t, sources), request).NextPageToken, requirePage(t, node, request).NextPageToken)
}

func TestCatalogRestoresThePlanOfTheFirstPage(t *testing.T) {
	t.Parallel()
	sources := federationShape{sourceCount: 600, rowCount: 600, scannedShare: 0.3, sequentialCount: 10}.generate(newRandom(1))
	for index, entry := range []string{postgresEntry, openSearchEntry, gatewayEntry} {
		copyCapabilities(t, entry)(sources[100+index])
	}
	sources[0].capabilities.Schema = query.Schema{{Name: "other", Type: query.Keyword}}
	sources[1].capabilities.RowCost, sources[1].capabilities.MaxFileMemoryBytes = 20, 1<<28
	sources[1].capabilities.FileLimit = &source.FileLimit{MaxBytes: 1000, FieldNames: []string{"text"}, MaxTextBytes: 50, TextFieldNames: []string{"text"}}
	node := newCatalogEngine(t, sources, updateCatalog(t, nil, sources))
	require.Empty(t, node.ListStaleSources())
	for _, text := range []string{"*", matchQuery, "zebra", "tag:hit OR text:horse"} {
		for _, order := range allOrders {
			request := api.SearchRequest{Query: text, Order: order, Sources: listSourceNames(sources[:500])}
			created, err := (&openedWalk{engine: node}).createToken(&request)
			require.NoError(t, err)
			sealed, err := node.keys.Seal(created, created.State)
			require.NoError(t, err)
			opened, err := node.keys.Open(sealed, node.directory)
			require.NoError(t, err)
			opened.Plan.GetMergePlan()
			require.Len(t, opened.Plan.Sources, 500)
			for index, expected := range created.Plan.Sources {
				expected.Fallbacks, expected.IsCurrent = nil, true
				require.Equal(t, expected, opened.Plan.Sources[index])
			}
		}
	}
}

// changedFederation is a walk that has begun before 200 of its sources are changed.
type changedFederation struct {
	sources, changed, unchanged []*testSource
	catalog                     *catalog.Catalog
	request                     api.SearchRequest
	// remaining holds the rows after request.
	remaining []string
}

func runChangedFederations(t *testing.T, check func(*testing.T, *changedFederation)) {
	skipLongWalks(t)
	for _, order := range allOrders[:2] {
		t.Run(string(order), func(t *testing.T) {
			t.Parallel()
			f := &changedFederation{sources: catalogShape.generate(newRandom(2))}
			f.catalog, f.changed = updateCatalog(t, nil, f.sources), pickSources(newRandom(3), f.sources, 200)
			f.unchanged = slices.DeleteFunc(slices.Clone(f.sources), func(each *testSource) bool { return slices.Contains(f.changed, each) })
			node, request := newCatalogEngine(t, f.sources, f.catalog), api.SearchRequest{Query: matchQuery, Order: order, PageSize: new(300)}
			rows, next := readPages(t, node, request, 2)
			f.request, f.remaining = next, mergeReference(f.sources, requireOpened(t, node, request).token.Plan)[len(rows):]
			check(t, f)
		})
	}
}

// deploy returns a node with sources and an updated catalog.
func (f *changedFederation) deploy(t *testing.T, sources []*testSource) *Engine {
	f.catalog = updateCatalog(t, f.catalog, sources)
	return newCatalogEngine(t, sources, f.catalog)
}

// requireOnlyChangedSourcesRefused requires that node refuses the changed sources, and serves the others once those are dropped.
func (f *changedFederation) requireOnlyChangedSourcesRefused(t *testing.T, node *Engine) {
	_, err := search(t, node, f.request)
	var problem *api.Problem
	require.ErrorAs(t, err, &problem)
	require.NotEmpty(t, problem.Sources)
	for _, failure := range problem.Sources {
		require.Equal(t, api.SourceReconfigured, failure.Code)
		require.Contains(t, listSourceNames(f.changed), failure.Source)
	}
	names := requireWalk(t, node, api.SearchRequest{PageToken: f.request.PageToken, DropSources: listSourceNames(f.changed)})
	requireSameNames(t, slices.Sorted(slices.Values(removeSourceRows(f.remaining, f.changed))), slices.Sorted(slices.Values(names)))
}

func (f *changedFederation) addToSettingHashes(difference uint64) {
	for _, each := range f.changed {
		changed := *each.capabilities.SettingHashes
		changed.Common += difference
		each.capabilities.SettingHashes = &changed
	}
}

func TestAddedSourcesVoidNoPosition(t *testing.T) {
	runChangedFederations(t, func(t *testing.T, f *changedFederation) {
		sources := slices.Clone(f.sources)
		for _, each := range f.changed {
			sources = append(sources, catalogShape.generateSource(newRandom(4), each.name+"-2", 5))
		}
		requireSameNames(t, f.remaining, requireWalk(t, f.deploy(t, sources), f.request))
	})
}

func TestRetiredSourcesVoidNoOtherPositionAndCanReturn(t *testing.T) {
	runChangedFederations(t, func(t *testing.T, f *changedFederation) {
		f.requireOnlyChangedSourcesRefused(t, f.deploy(t, f.unchanged))
		requireSameNames(t, f.remaining, requireWalk(t, f.deploy(t, f.sources), f.request))
	})
}

func TestReconfiguredSourcesVoidNoOtherPositionAndCanBeRestored(t *testing.T) {
	runChangedFederations(t, func(t *testing.T, f *changedFederation) {
		f.addToSettingHashes(1)
		f.requireOnlyChangedSourcesRefused(t, newCatalogEngine(t, f.sources, f.catalog))
		f.requireOnlyChangedSourcesRefused(t, f.deploy(t, f.sources))
		f.addToSettingHashes(1<<64 - 1)
		requireSameNames(t, f.remaining, requireWalk(t, f.deploy(t, f.sources), f.request))
	})
}

func TestSettingsThatNoPositionDependsOnVoidNone(t *testing.T) {
	runChangedFederations(t, func(t *testing.T, f *changedFederation) {
		for _, each := range f.changed {
			each.capabilities.MaxPageSize = 7
			each.capabilities.Schema = append(slices.Clone(each.capabilities.Schema), query.Field{Name: "added", Type: query.Keyword})
		}
		requireSameNames(t, f.remaining, requireWalk(t, f.deploy(t, f.sources), f.request))
	})
}

func TestReconfiguredSourcesCanBeRestarted(t *testing.T) {
	runChangedFederations(t, func(t *testing.T, f *changedFederation) {
		f.addToSettingHashes(1)
		request := api.SearchRequest{PageToken: f.request.PageToken, RestartSources: listSourceNames(f.changed), PageSize: new(100)}
		_, err := search(t, newCatalogEngine(t, f.sources, f.catalog), request)
		requireProblem(t, err, api.CodeTokenBudgetExceeded, "fedsearch catalog --config")
		expected := removeSourceRows(f.remaining, f.changed)
		unmarkedCount := len(expected)
		for _, each := range f.changed {
			for _, row := range each.rows {
				if row.isMatch {
					expected = append(expected, getRowName(each, row))
				}
			}
		}
		rows := requireRows(t, f.deploy(t, f.sources), request)
		requireSameNames(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(listRowNames(rows))))
		require.Len(t, selectRows(rows, isMarked), len(expected)-unmarkedCount)
	})
}

func TestOlderStaleAndForeignCatalogsAreRefused(t *testing.T) {
	t.Parallel()
	sources := federationShape{sourceCount: 300, rowCount: 300}.generate(newRandom(1))
	first := updateCatalog(t, nil, sources[2:])
	request := api.SearchRequest{Query: "*", Order: api.OrderNewest}
	_, err := search(t, newCatalogEngine(t, sources, first), request)
	requireProblem(t, err, api.CodeTokenBudgetExceeded, fmt.Sprintf("2 sources, such as %q: run `fedsearch catalog", sources[0].name))

	_, request = readPages(t, newCatalogEngine(t, sources, updateCatalog(t, first, sources)), request, 1)
	for _, current := range []struct {
		catalog *catalog.Catalog
		code    api.ErrorCode
		detail  string
	}{
		{nil, api.CodeTokenTooNew, "this node has no catalog"},
		{first, api.CodeTokenTooNew, "it has revision 2, and this node has 1"},
		{updateCatalog(t, nil, sources), api.CodeInvalidToken, "another source catalog"},
		{updateCatalog(t, first, sources[1:]), api.CodeInvalidToken, "another revision 2"},
	} {
		_, err := search(t, newCatalogEngine(t, sources, current.catalog), request)
		requireProblem(t, err, current.code, current.detail)
	}
}

// findNamesWithOneHash returns two names that a node without a catalog refuses together.
func findNamesWithOneHash() (first, second string) {
	nameByHash := map[uint64]string{}
	for index := 0; ; index++ {
		name := generateWord(index)
		hash := xxh3.HashString(name) % (1 << 24)
		if nameByHash[hash] != "" {
			return nameByHash[hash], name
		}
		nameByHash[hash] = name
	}
}

func TestNamesWithOneHashAreDistinguishedByTheCatalog(t *testing.T) {
	t.Parallel()
	sources := federationShape{sourceCount: 120, rowCount: 2400, hasEqualSizes: true}.generate(newRandom(1))
	for _, each := range sources {
		each.capabilities.SettingHashes, each.capabilities.CursorFormat, each.capabilities.MaxPageSize = nil, "", 100
	}
	added := sources[1]
	sources[0].name, added.name = findNamesWithOneHash()
	slices.SortFunc(sources, func(left, right *testSource) int { return strings.Compare(left.name, right.name) })
	earlier := slices.DeleteFunc(slices.Clone(sources), func(each *testSource) bool { return each == added })
	earlierNode, request := newTestEngine(t, earlier), api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(500)}
	_, next := readPages(t, earlierNode, request, 1)

	node := newCatalogEngine(t, sources, updateCatalog(t, updateCatalog(t, nil, earlier), sources))
	requireSameNames(t, requireWalk(t, earlierNode, next), requireWalk(t, node, next))
	requireSameNames(t, mergeReference(sources, requireOpened(t, node, request).token.Plan), requireWalk(t, node, request))
}

func TestTermReportOfALargeSearchReadsTheFieldsOfItsTerms(t *testing.T) {
	t.Parallel()
	sources, node := newLargeFederation(t, federationShape{sourceCount: 300, rowCount: 900, hasEqualSizes: true}, 1)
	request := api.SearchRequest{Query: "*", Order: api.OrderNewest, Terms: []string{"text:zebra", "text:horse"}}
	lines, err := runCount(t, node, request, 0)
	require.NoError(t, err)
	requireCounts(t, sources, lines)
	terms := lines[len(lines)-1].CountsByTerm
	require.Equal(t, []int64{900, 0}, []int64{terms[0].Count, terms[1].Count})
}

func TestCountOfAThousandSourcesContinuesFromACheckpoint(t *testing.T) {
	skipLongWalks(t)
	for _, order := range allOrders[:2] {
		t.Run(string(order), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				sources, node := newLargeFederation(t, federationShape{sourceCount: 1000, rowCount: 20_000, hasEqualSizes: true}, 1)
				for _, each := range sources {
					each.latency = func() time.Duration { return 300 * time.Millisecond }
					each.shorten = func(_, rowCount int) int { return min(rowCount, 7) }
				}
				lines, err := runCount(t, node, api.SearchRequest{Query: "*", Order: order}, 0)
				require.NoError(t, err)
				requireCounts(t, sources, lines)
				middle := lines[len(lines)/2]
				require.Greater(t, len(middle.PendingSources), 900)
				require.Less(t, len(middle.PageToken), 30*len(sources), "docs/guides/catalog.md states the length")
				require.Positive(t, middle.Count)
				resumed, err := runCount(t, node, api.SearchRequest{PageToken: middle.PageToken}, 0)
				require.NoError(t, err)
				require.Equal(t, middle.Count, resumed[0].Count)
				requireCounts(t, sources, resumed)
			})
		})
	}
}

// TestMaxSourceCountsWithACatalog asserts the figures that docs/guides/catalog.md states.
func TestMaxSourceCountsWithACatalog(t *testing.T) {
	skipLongWalks(t)
	t.Parallel()
	seekable, sequential := newNamedSources(1000, 0, makeSeekable(24)), newNamedSources(1000, 0, func(*testSource) {})
	open := func(sequentialCount int, text string, order api.Order) (*openedWalk, error) {
		sources := slices.Concat(sequential[:sequentialCount], seekable[sequentialCount:])
		return newCatalogEngine(t, sources, updateCatalog(t, nil, sources)).openWalk(Caller{}, &api.SearchRequest{Query: text, Order: order})
	}
	countWindow := func(sequentialCount int, text string) int {
		opened, err := open(sequentialCount, text, api.OrderInterleave)
		require.NoError(t, err)
		return 1000 - len(merge.ListDeferred(opened.token.Plan.GetMergePlan(), opened.token.State))
	}
	for text, expected := range map[string][3]int{"*": {44, 107, 52}, buildAddressQuery(): {16, 50, 24}} {
		maxSequentialCount := sort.Search(64, func(count int) bool {
			_, err := open(count+1, text, api.OrderNewest)
			return err != nil
		})
		assert.Equal(t, expected, [3]int{maxSequentialCount, countWindow(0, text), countWindow(1000, text)})
	}
}
