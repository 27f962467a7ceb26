package rest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// requireUnreadRows checks that rows are expectedIDs, after any number of repeats with may_repeat. It reports whether there is none.
func requireUnreadRows(t *testing.T, expectedIDs []string, rows []fetchedRow) (isExact bool) {
	t.Helper()
	repeatCount := max(len(rows)-len(expectedIDs), 0)
	require.Equal(t, expectedIDs, listIDs(rows[repeatCount:]))
	for _, row := range rows[:repeatCount] {
		require.True(t, row.mayRepeat, "row %s repeats without may_repeat", row.id)
	}
	return repeatCount == 0
}

func hideTimes(documents []document) {
	for index := range documents {
		documents[index].Title = "unreadable"
	}
}

// generateUnreadableRuns fills mock with runs of ties and runs of unreadable times, and returns a connector with random settings.
func generateUnreadableRuns(t *testing.T, mock *timeAPI, address string, random *rand.Rand) source.Connector {
	selectLength := func() int { return 1 + random.IntN([]int{1, 1, 4, 25}[random.IntN(4)]) }
	lengths := make([]int, 1+random.IntN(14))
	for index := range lengths {
		lengths[index] = selectLength()
	}
	mock.documents = generateRuns(random, lengths...)
	for range 1 + random.IntN(4) {
		hideTimes(sliceWindow(mock.documents, max(random.IntN(len(mock.documents)+4)-4, 0), selectLength()))
	}
	margin := fmt.Sprintf("time_format: unix, time_margin: %ds", random.IntN(2)*random.IntN(6))
	return openConnector(t, address, strings.Replace(mock.formatEntry(4+random.IntN(16)), "time_format: unix", margin, 1))
}

func TestRandomUnreadableTimesGiveEachRowOnce(t *testing.T) {
	forEachEndRule(t, func(t *testing.T, mock *timeAPI, random *rand.Rand) {
		address := startAPI(t, mock.serve).url
		for index := range 200 {
			opened, order := generateUnreadableRuns(t, mock, address, random), timeOrders[index%2]
			rows, err := walkRows(t, opened, source.PageRequest{Order: order, Limit: 1 + random.IntN(opened.Capabilities().MaxPageSize)})
			require.NoError(t, err, "case %d", index)
			require.Equal(t, listNumbers(sortByTime(mock.documents, order == source.OrderNewest)), listIDs(rows), "case %d", index)
			require.False(t, slices.ContainsFunc(rows, func(row fetchedRow) bool { return row.mayRepeat }), "case %d", index)
			require.NoError(t, opened.Close())
		}
	})
}

func TestRandomDeletionsAmongUnreadableTimesSkipNoRow(t *testing.T) {
	forEachEndRule(t, func(t *testing.T, mock *timeAPI, random *rand.Rand) {
		address := startAPI(t, mock.serve).url
		for index := range 200 {
			opened, request := generateUnreadableRuns(t, mock, address, random), source.PageRequest{Order: timeOrders[index%2]}
			rows, err := walkRows(t, opened, request)
			require.NoError(t, err, "case %d", index)
			rowCount := 1 + random.IntN(len(rows))
			mock.documents = filterDocuments(mock.documents, func(document) bool { return random.IntN(4) > 0 })
			request.Cursor = rows[rowCount-1].cursor
			remaining, err := walkRows(t, opened, request)
			require.NoError(t, err, "case %d", index)
			require.Subset(t, listIDs(slices.Concat(rows[:rowCount], remaining)), listNumbers(mock.documents), "case %d", index)
			for _, row := range remaining {
				require.True(t, row.mayRepeat || !slices.Contains(listIDs(rows[:rowCount]), row.id), "case %d repeats row %s without may_repeat", index, row.id)
			}
			require.NoError(t, opened.Close())
		}
	})
}

func TestEnginePagesByTimeThroughUnreadableTimes(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	distinct, tied := generateRuns(random, slices.Repeat([]int{1}, 50)...), generateRuns(random, 20, 20)
	hideTimes(distinct[10:40])
	hideTimes(tied[:1])
	hideTimes(tied[39:])
	for _, documents := range [][]document{distinct, tied} {
		opened := (&timeAPI{end: endEmptyPage, maxLimit: 100, documents: documents}).open(t, 12)
		for _, order := range engineOrders {
			conformance.CheckWalks(t, opened, api.SearchRequest{Query: "*", Order: order}, listNumbers(documents))
		}
	}
}

func TestLostPositionInALongRunRepeatsMarkedRows(t *testing.T) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for name, change := range map[string]func(documents []document) []document{
			"reordering": func(documents []document) []document { return sortByTime(documents, true) },
			"deletion":   func(documents []document) []document { return slices.Delete(documents, 45, 57) },
		} {
			for _, order := range engineOrders {
				mock := &timeAPI{end: endTotal, maxLimit: 100, documents: generateRuns(rand.New(rand.NewPCG(1, 1)), 1, 100, 1)}
				server := startAPI(t, mock.serve)
				node, isChanged := openEngine(openConnector(t, server.url, mock.formatEntry(30))), false
				result := walkEngine(t, node, api.SearchRequest{Query: "*", Order: order, PageSize: new(10)}, func(ids []string) {
					if len(ids) == 50 && !isChanged {
						isChanged = true
						server.applyChange(func() { mock.documents = change(mock.documents) })
					}
				})
				require.NoError(t, result.err, "%s, %s", name, order)
				result.requireNoSilentFault(t, listNumbers(mock.documents))
				assert.Len(t, result.ids, 51, "only the rows of the run are marked")
			}
		}
	})
}

// forEachShuffledWalk walks over short runs with unreadable times, which the API reorders for every request.
func forEachShuffledWalk(t *testing.T, check func(expectedIDs []string, rows []fetchedRow)) {
	random := rand.New(rand.NewPCG(1, 1))
	mock := &timeAPI{end: endTotal, maxLimit: 1000, shuffle: rand.New(rand.NewPCG(2, 2))}
	opened := mock.open(t, 60)
	for index := range 2000 {
		mock.documents = generateRuns(random, 1+random.IntN(8), 1, 1+random.IntN(8), 1+random.IntN(8), 2)
		for range 1 + random.IntN(4) {
			hideTimes(sliceWindow(mock.documents, random.IntN(len(mock.documents)), 1))
		}
		rows, err := walkRows(t, opened, source.PageRequest{Order: timeOrders[index%2], Limit: 1 + random.IntN(5)})
		require.NoError(t, err)
		check(listNumbers(mock.documents), rows)
	}
}

func TestReorderedTiesWithUnreadableTimesLoseNoRow(t *testing.T) {
	t.Parallel()
	forEachShuffledWalk(t, func(expectedIDs []string, rows []fetchedRow) { require.Subset(t, listIDs(rows), expectedIDs) })
}

func TestReorderedTiesWithUnreadableTimesMarkEachRepeat(t *testing.T) {
	forEachShuffledWalk(t, func(_ []string, rows []fetchedRow) {
		for index, row := range rows {
			assert.True(t, row.mayRepeat || !slices.Contains(listIDs(rows[:index]), row.id), "row %s of %v repeats without may_repeat", row.id, listIDs(rows))
		}
	})
}
