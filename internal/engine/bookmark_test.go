package engine

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

func generateWord(seed int) string {
	random, letters := newRandom(uint64(seed)), make([]byte, 12)
	for index := range letters {
		letters[index] = byte('a' + random.IntN(26))
	}
	return string(letters)
}

func buildNamesQuery() string {
	terms := []string{"zebra"}
	for index := range 100 {
		terms = append(terms, fmt.Sprintf("%q", generateWord(index)[:6]+" "+generateWord(index)[6:]))
	}
	return matchQuery + " (" + strings.Join(terms, " OR ") + ")"
}

type federationCase struct {
	request api.SearchRequest
	sources []*testSource
	defers  bool
}

// buildFederationCases returns federations that between them use every part of the token format.
func buildFederationCases() map[string]federationCase {
	const ordinaryQuery = `tag:hit (zebra OR "wire transfer" OR embargo*) -horse -"quarterly newsletter"`
	vary := func(index int, created *testSource) {
		created.name, created.capabilities.MaxPageSize = generateWord(index), 20+index*17%1000
		created.setPushdown(query.Pushdown(index % 3))
		for row := range created.rows {
			created.rows[row].isMatch = (row*7+index)%5 > 0
		}
	}
	build := func(sourceCount int, configure func(int, *testSource)) []*testSource {
		return newTestSources(sourceCount, 130, func(index int, created *testSource) {
			vary(index, created)
			configure(index, created)
		})
	}
	keep := func(int, *testSource) {}
	return map[string]federationCase{
		"60 sources":         {request: api.SearchRequest{Query: ordinaryQuery}, sources: build(60, keep)},
		"60 sources, newest": {request: api.SearchRequest{Query: ordinaryQuery, Order: api.OrderNewest}, sources: build(60, keep)},
		"60 ordered sources": {request: api.SearchRequest{Query: ordinaryQuery}, sources: build(60, func(_ int, created *testSource) {
			created.setOrderedByID(true)
		})},
		"3 sources with histories": {request: api.SearchRequest{Query: ordinaryQuery}, sources: newTestSources(3, 1000, func(index int, created *testSource) {
			created.capabilities.CursorType = []source.CursorType{source.CursorOpaque, source.CursorOffset, source.CursorOpaque}[index]
		})},
		"every cursor type, oldest": {request: api.SearchRequest{Query: matchQuery, Order: api.OrderOldest}, sources: build(8, func(index int, created *testSource) {
			created.capabilities.CursorType, created.capabilities.FixedPageSize = source.CursorType(index%4), index%4 == 3 || index == 0
		})},
		"cursors of 8 to 1,000 bytes": {request: api.SearchRequest{Query: matchQuery}, defers: true, sources: build(60, func(index int, created *testSource) {
			created.setCursorBytes(8 + index*992/59)
			created.capabilities.MaxPageSize = 50
		})},
		"100 names":   {request: api.SearchRequest{Query: buildNamesQuery()}, defers: true, sources: build(60, setPageSize(50, source.CursorOpaque))},
		"100 sources": {request: api.SearchRequest{Query: matchQuery}, defers: true, sources: build(100, setPageSize(50, source.CursorOpaque))},
	}
}

func TestTokenFitsByConstruction(t *testing.T) {
	for name, current := range buildFederationCases() {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			slices.SortFunc(current.sources, func(left, right *testSource) int { return strings.Compare(left.name, right.name) })
			node := newTestEngine(t, current.sources)
			opened, err := node.openWalk(Caller{}, &current.request)
			require.NoError(t, err)
			var names []string
			hasDeferred := false
			for request := current.request; request.Query != "" || request.PageToken != ""; {
				page := requirePage(t, node, request)
				names, hasDeferred = append(names, listRowNames(page.Rows)...), hasDeferred || len(page.DeferredSources) > 0
				request = api.SearchRequest{PageToken: page.NextPageToken}
			}
			require.Equal(t, mergeReference(current.sources, opened.token.Plan), names)
			require.Equal(t, current.defers, hasDeferred)
		})
	}
}

func TestWalkThatCannotFitIsRefusedOnTheFirstPage(t *testing.T) {
	sources := newTestSources(60, 1, func(_ int, created *testSource) { created.setCursorBytes(255) })
	_, err := search(t, newTestEngine(t, sources), api.SearchRequest{Query: "*", Order: api.OrderNewest})
	require.ErrorContains(t, err, string(api.CodeTokenBudgetExceeded))
	sources[0].setCursorBytes(3000)
	_, err = search(t, newTestEngine(t, sources), api.SearchRequest{Query: "*"})
	require.ErrorContains(t, err, string(api.CodeTokenBudgetExceeded))
}

func TestCursorsThatOutgrowThePlanAreOmitted(t *testing.T) {
	sources := newTestSources(20, 60, func(int, *testSource) {})
	first := requirePage(t, newTestEngine(t, sources), api.SearchRequest{Query: "*"})
	expected := requireWalk(t, newTestEngine(t, sources), api.SearchRequest{Query: "*"})
	for _, each := range sources {
		each.setCursorBytes(500)
	}
	require.Equal(t, expected, requireWalk(t, newTestEngine(t, sources), api.SearchRequest{PageToken: first.PageToken}))
}

func TestBookmarkSurvivesReconfiguration(t *testing.T) {
	newFederation := func() []*testSource {
		return newTestSources(4, 200, func(index int, created *testSource) {
			created.setPushdown(query.Pushdown(index % 3))
			for row := range created.rows {
				created.rows[row].isMatch = row%3 > 0
			}
		})
	}
	original := newTestEngine(t, newFederation())
	bookmark := api.SearchRequest{PageToken: requirePage(t, original, api.SearchRequest{Query: matchQuery}).NextPageToken}
	expected := requireWalk(t, original, bookmark)

	t.Run("added and reordered sources, and gained capabilities", func(t *testing.T) {
		sources := append(newFederation(), newTestSource("added", 10, matchAll))
		sources[0].setPushdown(query.PushdownExact)
		sources[2].capabilities.MaxPageSize = 1000
		sources[2].setOrderedByID(true)
		sources[3].capabilities.CursorType, sources[3].capabilities.MaxPageSize = source.CursorKeyset, 5
		slices.Reverse(sources)
		require.Equal(t, expected, requireWalk(t, newTestEngine(t, sources), bookmark))
	})
	t.Run("ordered_by removed", func(t *testing.T) {
		sources := newTestSources(2, 200, func(_ int, created *testSource) {
			created.capabilities.FixedPageSize = true
			created.setOrderedByID(true)
		})
		node := newTestEngine(t, sources)
		request := bookmarkAfter(t, node, 50)
		rows := requireWalk(t, node, request)
		sources[1].setOrderedByID(false)
		require.Equal(t, rows, requireWalk(t, newTestEngine(t, sources), request))
	})
	t.Run("key rotation", func(t *testing.T) {
		node, newKey := newTestEngine(t, newFederation()), token.GenerateKey()
		var err error
		node.keys, err = token.ParseKeyRing([]byte(newKey + "\n" + testKey))
		require.NoError(t, err)
		resealed := api.SearchRequest{PageToken: requirePage(t, node, bookmark).PageToken}
		node.keys, err = token.ParseKeyRing([]byte(newKey))
		require.NoError(t, err)
		require.Equal(t, expected, requireWalk(t, node, resealed))
		_, err = search(t, node, bookmark)
		require.ErrorContains(t, err, "key was retired")
	})
	voidingChanges := map[string]func([]*testSource) []*testSource{
		"retired source": func(sources []*testSource) []*testSource { return slices.Delete(sources, 1, 2) },
		"lost pushdown":  func(sources []*testSource) []*testSource { sources[1].setPushdown(query.PushdownNone); return sources },
		"other cursors": func(sources []*testSource) []*testSource {
			sources[1].capabilities.CursorFormat = "other"
			return sources
		},
	}
	for name, change := range voidingChanges {
		t.Run(name, func(t *testing.T) {
			node := newTestEngine(t, change(newFederation()))
			_, err := search(t, node, bookmark)
			requireSourceFailure(t, err, faultyName, api.SourceReconfigured)
			request := api.SearchRequest{PageToken: bookmark.PageToken, DropSources: []string{faultyName}}
			remaining := slices.DeleteFunc(slices.Clone(expected), func(row string) bool { return strings.HasPrefix(row, faultyName) })
			require.Equal(t, remaining, requireWalk(t, node, request))
			later := requirePage(t, node, api.SearchRequest{PageToken: requirePage(t, node, request).NextPageToken})
			require.False(t, later.Complete)
			require.Equal(t, api.SourceDropped, later.UnavailableSources[0].Code)
		})
	}
}

func TestRetiredSourceIsDroppedFromATokenWithoutNames(t *testing.T) {
	current := buildFederationCases()["60 sources, newest"]
	bookmark := bookmarkOf(t, newTestEngine(t, current.sources), current.request)
	node := newTestEngine(t, current.sources[1:])
	_, err := search(t, node, bookmark)
	var problem *api.Problem
	require.ErrorAs(t, err, &problem)
	require.Regexp(t, "^#[0-9a-f]{6}$", problem.Sources[0].Source)
	for _, name := range []string{problem.Sources[0].Source, current.sources[0].name} {
		bookmark.DropSources = []string{name}
		require.Len(t, requirePage(t, node, bookmark).Rows, api.DefaultPageSize)
	}
}

func bookmarkOf(t testing.TB, node *Engine, request api.SearchRequest) api.SearchRequest {
	t.Helper()
	for range 40 {
		request = api.SearchRequest{PageToken: requirePage(t, node, request).NextPageToken}
	}
	return request
}
