package engine

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// newSparseSources returns seekable sources with 1 match in 100 rows.
func newSparseSources(sourceCount int, configure func(*testSource)) (sources []*testSource) {
	for index := range sourceCount {
		created := newTestSource(fmt.Sprintf("source-%03d", index), 3000+30_000/sourceCount, func(row int) bool { return (row+index)%100 == 37 })
		created.setPushdown(query.PushdownNone)
		created.setTimePushdown(query.PushdownExact)
		configure(created)
		sources = append(sources, created)
	}
	return sources
}

// openSparseBookmark returns the third page of such sources, and copies of them that have had no request.
func openSparseBookmark(t *testing.T, sourceCount int, configure func(*testSource)) (sources []*testSource, page *Page) {
	t.Helper()
	sources = newSparseSources(sourceCount, configure)
	page = requirePage(t, newTestEngine(t, sources), api.SearchRequest{Query: matchQuery})
	for range 2 {
		page = requirePage(t, newTestEngine(t, sources), api.SearchRequest{PageToken: page.NextPageToken})
	}
	return newSparseSources(sourceCount, configure), page
}

func reopenPage(t *testing.T, sources []*testSource, request api.SearchRequest) (page *Page, rowCount int) {
	t.Helper()
	page = requirePage(t, newTestEngine(t, sources), request)
	for _, each := range sources {
		each.update(func() { rowCount += each.rowCount })
	}
	return page, rowCount
}

func TestSparseBookmarkGivesTheSamePageWithoutAScan(t *testing.T) {
	cases := map[string]struct {
		configure   func(*testSource)
		maxRowCount int
	}{
		"opaque cursors": {func(*testSource) {}, 50},
		"offsets":        {func(s *testSource) { s.capabilities.CursorType = source.CursorOffset }, 50},
		"page numbers": {func(s *testSource) {
			s.capabilities.CursorType, s.capabilities.FixedPageSize = source.CursorPageNumber, true
		}, 50},
		"short replies": {func(s *testSource) { s.shorten = func(_, rowCount int) int { return min(rowCount, 30) } }, 200},
		"inexact range": {func(s *testSource) { s.setTimePushdown(query.PushdownInexact); s.rangeMargin = time.Second }, 160},
		"pairs of ties": {func(s *testSource) {
			for index := range s.rows {
				s.rows[index].time = s.rows[index-index%2].time
			}
		}, 110},
	}
	for name, current := range cases {
		for _, sourceCount := range []int{1, 3, 60} {
			t.Run(fmt.Sprintf("%s/%d", name, sourceCount), func(t *testing.T) {
				t.Parallel()
				sources, page := openSparseBookmark(t, sourceCount, current.configure)
				reopened, rowCount := reopenPage(t, sources, api.SearchRequest{PageToken: page.PageToken})
				require.Equal(t, page.Rows, reopened.Rows)
				require.Equal(t, page.PageInfo, reopened.PageInfo)
				require.LessOrEqual(t, len(page.PageToken), api.MaxTokenLength)
				require.LessOrEqual(t, rowCount, current.maxRowCount)
			})
		}
	}
}

func TestSparseBookmarkIsScannedIfItsHintDoesNotApply(t *testing.T) {
	findRow := func(s *testSource, page *Page) int {
		return slices.IndexFunc(s.rows, func(row testRow) bool { return s.formatID(row) == page.Rows[7].ID })
	}
	for name, change := range map[string]func(*testSource, *Page, *api.SearchRequest){
		"deleted row": func(s *testSource, page *Page, _ *api.SearchRequest) {
			s.rows = slices.Delete(s.rows, findRow(s, page), findRow(s, page)+1)
		},
		"edited row":      func(s *testSource, page *Page, _ *api.SearchRequest) { s.rows[findRow(s, page)].editCount++ },
		"other page size": func(_ *testSource, _ *Page, request *api.SearchRequest) { request.PageSize = new(20) },
		"ignored range":   func(s *testSource, _ *Page, _ *api.SearchRequest) { s.rangeMargin = time.Minute },
		"refused filter": func(s *testSource, _ *Page, _ *api.SearchRequest) {
			s.intercept = func(reply *testReply) error {
				if slices.ContainsFunc(reply.request.Filter.Children, func(child query.Filter) bool { return child.Kind == query.KindOr }) {
					return source.Errorf(api.SourceInvalidResponse, "status 400")
				}
				return nil
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sources, page := openSparseBookmark(t, 1, func(*testSource) {})
			node, request := newTestEngine(t, sources), api.SearchRequest{PageToken: page.PageToken}
			opened, err := node.keys.Open(page.PageToken, node.directory)
			require.NoError(t, err)
			sources[0].update(func() { change(sources[0], page, &request) })

			reopened, rowCount := reopenPage(t, sources, request)
			request.PageToken = opened.Bookmark.StartText
			expected := requirePage(t, node, request)
			require.Equal(t, expected.Rows, reopened.Rows)
			require.Equal(t, expected.PageInfo, reopened.PageInfo)
			require.Greater(t, rowCount, 1000)
		})
	}
}

func TestBookmarkOfALastPageShowsRowsThatArrived(t *testing.T) {
	sources, page := openSparseBookmark(t, 1, func(s *testSource) { s.rows = s.rows[:12_000] })
	require.Empty(t, page.NextPageToken)
	sources[0].update(func() {
		sources[0].rows = append(sources[0].rows, testRow{key: 999_999, isMatch: true, time: baseTime.AddDate(1, 0, 0)})
	})
	reopened, _ := reopenPage(t, sources, api.SearchRequest{PageToken: page.PageToken})
	require.Len(t, reopened.Rows, len(page.Rows)+1)
}

func TestStoredSparseBookmarksOpen(t *testing.T) {
	stored := loadBookmarks(t, "testdata/sparse_bookmarks_v2.json")
	for _, sourceCount := range []int{1, 3, 60} {
		expected := stored[fmt.Sprint(sourceCount)]
		page, _ := reopenPage(t, newSparseSources(sourceCount, func(*testSource) {}), api.SearchRequest{PageToken: expected.Token})
		require.Equal(t, strings.Fields(expected.Rows), listRowNames(page.Rows))
		reopened, rowCount := reopenPage(t, newSparseSources(sourceCount, func(*testSource) {}), api.SearchRequest{PageToken: page.PageToken})
		requireSameReply(t, page, reopened)
		require.Equal(t, len(page.Rows), rowCount)
	}
}

func requireSameReply(t *testing.T, expected, actual *Page) {
	t.Helper()
	require.Equal(t, expected.PageInfo, actual.PageInfo)
	require.True(t, bytes.Equal(expected.AppendJSON(nil), actual.AppendJSON(nil)), "the rows differ")
}

func TestRowListSurvivesKeyRotation(t *testing.T) {
	sources, page := openSparseBookmark(t, 1, func(*testSource) {})
	node, newKey := newTestEngine(t, sources), token.GenerateKey()
	for _, keys := range []string{newKey + "\n" + testKey, newKey} {
		var err error
		node.keys, err = token.ParseKeyRing([]byte(keys))
		require.NoError(t, err)
		reopened := requirePage(t, node, api.SearchRequest{PageToken: page.PageToken})
		require.Equal(t, page.Rows, reopened.Rows)
		page = reopened
	}
	require.Equal(t, 2*len(page.Rows), sources[0].rowCount)
}

// locatorSource is a keyset source that fetches rows by their ids.
type locatorSource struct{ *testSource }

func (s locatorSource) Capabilities() source.Capabilities {
	capabilities := s.capabilities
	capabilities.HasLocators = true
	return capabilities
}

func (s locatorSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	yieldWithLocator := func(row *source.Row) error {
		row.Locator = fmt.Appendf(nil, "archive/%s.pdf", row.ID)
		return yield(row)
	}
	if len(request.Locators) == 0 {
		return s.testSource.FetchPage(ctx, request, yieldWithLocator)
	}
	var latency time.Duration
	s.update(func() { latency = s.latency() })
	time.Sleep(latency)
	for _, stored := range slices.Backward(s.rows) {
		if id := s.formatID(stored); stored.isMatch && slices.Contains(request.Locators, "archive/"+id+".pdf") {
			s.update(func() { s.rowCount++ })
			var row source.Row
			_, err := row.Parse(stored.appendJSON(nil, id))
			if err := cmp.Or(err, yieldWithLocator(&row)); err != nil {
				return source.Cursor{}, err
			}
		}
	}
	return source.Cursor{}, nil
}

const listRoundTrip = 100 * time.Millisecond

// drawListedFederation returns sources of any density and length, with and without ties, that have locators or are seekable.
func drawListedFederation(t *testing.T, random *rand.Rand) (node *Engine, sources []*testSource) {
	var bound []*Source
	rowsPerMatch := pick(random, 1, 2, 40)
	for index := range pick(random, 1, 3, 20) {
		created := newTestSource(fmt.Sprintf("source-%03d", index), rowsPerMatch*random.IntN(120), func(int) bool { return random.IntN(rowsPerMatch) == 0 })
		created.setPushdown(pick(random, query.PushdownNone, query.PushdownExact))
		created.setTimePushdown(query.PushdownExact)
		created.capabilities.CursorType = pick(random, source.CursorOpaque, source.CursorOffset, source.CursorKeyset)
		created.capabilities.MaxPageSize = pick(random, 20, 100, 1000)
		created.latency = func() time.Duration { return listRoundTrip }
		unit := pick(random, time.Second, 7*time.Second)
		for row := range created.rows {
			created.rows[row].time = created.rows[row].time.Truncate(unit)
		}
		var connector source.Connector = created
		if created.capabilities.CursorType == source.CursorKeyset {
			connector = locatorSource{created}
		}
		sources = append(sources, created)
		bound = append(bound, newEngineSource(created.name, connector, false))
	}
	return newEngineOf(t, bound, 512<<20), sources
}

func TestEveryPageReopensInOneRoundTrip(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := newRandom(seed)
				node, _ := drawListedFederation(t, random)
				readTwice := func(request api.SearchRequest) *Page {
					page := requirePage(t, node, request)
					require.LessOrEqual(t, len(page.PageToken), api.MaxTokenLength)
					start := time.Now()
					reopened := requirePage(t, node, api.SearchRequest{PageToken: page.PageToken})
					requireSameReply(t, page, reopened)
					require.LessOrEqual(t, time.Since(start), listRoundTrip, "%s at row %d, list %s", page.Order, page.RowOffset, reopened.RowListResult)
					return page
				}
				page := readTwice(api.SearchRequest{Query: matchQuery, Order: pick(random, allOrders...)})
				for pageCount := 0; pageCount < 10 && page.NextPageToken != ""; pageCount++ {
					page = readTwice(api.SearchRequest{PageToken: page.NextPageToken})
				}
				for page.PreviousPageToken != "" {
					page = readTwice(api.SearchRequest{PageToken: page.PreviousPageToken})
				}
			})
		})
	}
}

func TestChangedPageIsMergedAgain(t *testing.T) {
	for seed := range uint64(60) {
		synctest.Test(t, func(t *testing.T) {
			random := newRandom(seed)
			node, sources := drawListedFederation(t, random)
			changed := sources[0]
			changed.rows = changed.rows[:min(len(changed.rows), 200)] // One page holds them all.
			page := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderOldest, Sources: []string{changed.name}, PageSize: new(200)})
			require.Equal(t, api.StopEnd, page.StopReason)
			firstMatch := slices.IndexFunc(changed.rows, func(row testRow) bool { return row.isMatch })
			changed.update(func() {
				switch kind := random.IntN(3); {
				case kind == 0 || firstMatch < 0:
					changed.rows = append(changed.rows, testRow{key: 999_999, isMatch: true, time: baseTime.AddDate(1, 0, 0)})
				case kind == 1:
					changed.rows[firstMatch].editCount++
				default:
					changed.rows = slices.Delete(changed.rows, firstMatch, firstMatch+1)
				}
			})
			expected := requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: api.OrderOldest, Sources: []string{changed.name}, PageSize: new(200)})
			require.NotEqual(t, expected.Rows, page.Rows)
			requireSameReply(t, expected, requirePage(t, node, api.SearchRequest{PageToken: page.PageToken}))
		})
	}
}

func TestBookmarkWaitsForASilentSourceOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		sources := newTestSources(1, 1000, func(_ int, created *testSource) { created.setTimePushdown(query.PushdownExact) })
		page := requirePage(t, newTestEngine(t, sources), api.SearchRequest{Query: "*", PageSize: new(300)})
		sources[0].update(func() { sources[0].latency = func() time.Duration { return time.Hour } })
		start := time.Now()
		_, err := search(t, newTestEngine(t, sources), api.SearchRequest{PageToken: page.PageToken})
		requireSourceFailure(t, err, sources[0].name, api.SourceTimeout)
		require.LessOrEqual(t, time.Since(start), testTimeout)
	})
}
