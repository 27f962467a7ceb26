package engine

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// mixedShape has every kind of seekable source.
var mixedShape = federationShape{
	sourceCount: 1000, rowCount: 4000, matchlessShare: 0.3, scannedShare: 0.1, datedShare: 0.2, timelessShare: 0.2,
}

func TestThousandSourcesGiveTheReferenceOrder(t *testing.T) {
	skipLongWalks(t)
	withSequential, allSequential, allScanned := mixedShape, mixedShape, mixedShape
	withSequential.sequentialCount, allSequential.sequentialCount, allScanned.scannedShare = 20, 1000, 1
	for name, current := range map[string]struct {
		shape  federationShape
		query  string
		orders []api.Order
	}{
		"100 addresses":  {federationShape{sourceCount: 1000, rowCount: 600}, buildAddressQuery(), allOrders},
		"20 sequential":  {withSequential, matchQuery, allOrders},
		"all scanned":    {allScanned, matchQuery, allOrders},
		"all sequential": {allSequential, matchQuery, allOrders[:1]},
	} {
		for _, order := range current.orders {
			t.Run(name+", "+string(order), func(t *testing.T) {
				t.Parallel()
				sources, node := newLargeFederation(t, current.shape, 1)
				request, random := api.SearchRequest{Query: current.query, Order: order}, newRandom(2)
				expected := mergeReference(sources, requireOpened(t, node, request).token.Plan)
				var names []string
				for request.Query+request.PageToken != "" {
					request.PageSize = new(pick(random, 1, 50, 200, 500))
					page := requirePage(t, node, request)
					require.Empty(t, selectRows(page.Rows, isMarked))
					require.False(t, slices.ContainsFunc(page.Rows, func(row api.Row) bool { return row.Late }))
					if random.IntN(3) == 0 {
						reopened := requirePage(t, node, api.SearchRequest{PageToken: page.PageToken})
						require.Equal(t, page.PageInfo, reopened.PageInfo)
						requireSameNames(t, listRowNames(page.Rows), listRowNames(reopened.Rows))
					}
					names, request = append(names, listRowNames(page.Rows)...), api.SearchRequest{PageToken: page.NextPageToken}
				}
				requireSameNames(t, expected, names)
			})
		}
	}
}

// startWithFrontier returns request as a token with a frontier. A walk keeps that, so a few sources can have one.
func startWithFrontier(t *testing.T, node *Engine, request api.SearchRequest) api.SearchRequest {
	t.Helper()
	opened := requireOpened(t, node, request)
	opened.token.State.HasFrontier = true
	text, err := opened.seal(opened.token.State)
	require.NoError(t, err)
	return api.SearchRequest{PageToken: text}
}

func TestChangesAroundAFrontier(t *testing.T) {
	runRandomCases(t, 10, func(t *testing.T, random *rand.Rand) {
		sources := make([]*modelSource, pick(random, 1, 3, 8))
		for index := range sources {
			sources[index] = newModelSource(random, 20+180/len(sources), true)
			sources[index].changesLeft = pick(random, 0, 3, 30)
		}
		federation := newModelFederation(t, sources)
		request := api.SearchRequest{Query: matchQuery, Order: pick(random, allOrders[1:]...)}
		federation.checkWalk(t, random, startWithFrontier(t, federation.node, request))
	})
}

func TestFrontierContinuesAfterASourceLosesItsRanges(t *testing.T) {
	runRandomCases(t, 10, func(t *testing.T, random *rand.Rand) {
		sources, rowCount := make([]*Source, 1+random.IntN(3)), 0
		for index := range sources {
			declared, rows := newDeclaredListSource(t, random, index)
			sources[index], rowCount = newEngineSource(string(rune('a'+index)), declared, false), rowCount+len(rows)
		}
		node := newEngineOf(t, sources, 512<<20)
		request := api.SearchRequest{Query: "*", Order: pick(random, allOrders[1:]...), PageSize: new(1 + random.IntN(rowCount+1))}
		first, request := readPages(t, node, startWithFrontier(t, node, request), 1)
		request.PageSize = new(pick(random, 1, 6))
		nullKeys := sources[0].Connector.Capabilities().NullKeys
		later, _ := readPages(t, redeclare(t, node, 0, nullKeys, true), request, maxTestPages)
		requireUnmarkedRowsOnce(t, slices.Concat(first, later), rowCount)
		if request.PageToken != "" && requireOpened(t, node, request).token.State.Sources[0].HasRemainingRows() {
			_, err := search(t, redeclare(t, node, 0, source.NullKeysUndeclared, false), request)
			require.Contains(t, requireSourceFailure(t, err, "a", api.SourceReconfigured).Detail, "null_keys")
		}
	}, 5550019, 7730168)
}

func TestExportOfAThousandSourcesContinuesFromEachCheckpoint(t *testing.T) {
	skipLongWalks(t)
	for _, order := range allOrders {
		t.Run(string(order), func(t *testing.T) {
			t.Parallel()
			shape := mixedShape
			shape.rowCount, shape.sequentialCount = 12_000, 20
			sources, node := newLargeFederation(t, shape, 1)
			request := api.SearchRequest{Query: matchQuery, Order: order}
			expected := mergeReference(sources, requireOpened(t, node, request).token.Plan)
			var names []string
			for request.Query+request.PageToken != "" {
				rowCount, nextToken := len(names), ""
				var later []string
				require.NoError(t, node.Export(t.Context(), Caller{}, &request, func(page *Page) error {
					require.LessOrEqual(t, len(page.NextPageToken), api.MaxTokenLength)
					if later = append(later, listRowNames(page.Rows)...); len(names) < rowCount+3000 {
						names, nextToken = append(names, listRowNames(page.Rows)...), page.NextPageToken
					}
					return nil
				}))
				requireSameNames(t, expected[rowCount:], later)
				if request = (api.SearchRequest{PageToken: nextToken}); len(names) == len(expected) {
					break
				}
			}
		})
	}
}

// The rows of each scan exceed what a page may consume, and many of them tie.
func TestScansOfManySourcesAdvance(t *testing.T) {
	skipLongWalks(t)
	t.Parallel()
	shape := federationShape{sourceCount: 300, rowCount: 450_000, scannedShare: 1, matchlessShare: 0.99, datedShare: 0.5, hasEqualSizes: true}
	sources, node := newLargeFederation(t, shape, 1)
	request := api.SearchRequest{Query: matchQuery, Order: api.OrderNewest, PageSize: new(500)}
	rows, next := readPages(t, node, request, 12)
	require.Empty(t, next.PageToken)
	requireSameNames(t, mergeReference(sources, requireOpened(t, node, request).token.Plan), listRowNames(rows))
}

func TestPreviousPagesAndStartTimesOfAThousandSources(t *testing.T) {
	for _, order := range allOrders[1:] {
		t.Run(string(order), func(t *testing.T) {
			t.Parallel()
			_, node := newLargeFederation(t, mixedShape, 3)
			for _, startTime := range []string{"", "2024-10-01"} {
				pages := []*Page{requirePage(t, node, api.SearchRequest{Query: matchQuery, Order: order, StartTime: startTime})}
				for len(pages) < 6 {
					pages = append(pages, requirePage(t, node, api.SearchRequest{PageToken: pages[len(pages)-1].NextPageToken}))
				}
				current := requirePage(t, node, api.SearchRequest{PageToken: pages[5].PageToken})
				require.Equal(t, pages[5].Rows, current.Rows)
				require.Equal(t, pages[5].NextPageToken, current.NextPageToken)
				for index := 4; index >= 0; index-- {
					require.Empty(t, current.NoPreviousReason)
					current = requirePage(t, node, api.SearchRequest{PageToken: current.PreviousPageToken})
					require.Equal(t, listRowNames(pages[index].Rows), listRowNames(current.Rows))
				}
				require.Equal(t, startTime == "", current.PreviousPageToken == "")
				next := requirePage(t, node, api.SearchRequest{PageToken: current.NextPageToken})
				require.Equal(t, listRowNames(pages[1].Rows), listRowNames(next.Rows))
			}
		})
	}
}

// setOutage makes sources fail, or serve again.
func setOutage(sources []*testSource, isDown bool) {
	for _, each := range sources {
		each.update(func() {
			if each.intercept = nil; isDown {
				each.intercept = func(*testReply) error { return source.Errorf(api.SourceInvalidResponse, "down") }
			}
		})
	}
}

func pickSources(random *rand.Rand, sources []*testSource, count int) (picked []*testSource) {
	for _, index := range random.Perm(len(sources))[:count] {
		picked = append(picked, sources[index])
	}
	return picked
}

func TestRowsOfAFailedSiteAndThirtyOtherSourcesComeLaterOnce(t *testing.T) {
	skipLongWalks(t)
	for name, text := range map[string]string{"short query": matchQuery, "100 addresses": buildAddressQuery()} {
		for _, order := range allOrders {
			t.Run(name+", "+string(order), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					shape := federationShape{sourceCount: 1000, rowCount: 4000, datedShare: 0.2, hasEqualSizes: true}
					if text == matchQuery {
						shape.scannedShare = 0.2
					}
					sources, node := newLargeFederation(t, shape, 4)
					request := api.SearchRequest{Query: text, Order: order, PageSize: new(100), AllowIncomplete: true}
					expected := mergeReference(sources, requireOpened(t, node, request).token.Plan)
					before, request := readPages(t, node, request, 3)
					failed := slices.Concat(sources[100:150], pickSources(newRandom(5), sources[150:], 30))
					setOutage(failed, true)
					during, request := readPages(t, node, request, 20)
					setOutage(failed, false)
					time.Sleep(time.Hour)
					after, _ := readPages(t, node, request, maxTestPages)
					names := listRowNames(slices.Concat(before, during, after))
					requireSameNames(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(names)))
				})
			})
		}
	}
}

// findLongestQuery returns the longest of a series of queries for the rows with isMatch that node accepts in request.
func findLongestQuery(node *Engine, request api.SearchRequest) string {
	terms := []string{"hit"}
	for index := range 400 {
		terms = append(terms, generateWord(index))
	}
	format := func(count int) string { return "tag:(" + strings.Join(terms[:count], " OR ") + ")" }
	return format(sort.Search(len(terms), func(count int) bool {
		request.Query = format(count + 1)
		_, err := node.openWalk(Caller{}, &request)
		return err != nil
	}))
}

func TestFailedSourcesBeyondTheSizeOfATokenAreRefusedByName(t *testing.T) {
	skipLongWalks(t)
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		sources, node := newLargeFederation(t, federationShape{sourceCount: 1000, rowCount: 3000, hasEqualSizes: true}, 6)
		request := api.SearchRequest{Order: api.OrderOldest, PageSize: new(1), AllowIncomplete: true}
		request.Query = findLongestQuery(node, request)
		expected := mergeReference(sources, requireOpened(t, node, request).token.Plan)
		rows, request := readPages(t, node, request, 1)
		setOutage(sources[:900], true)
		page, err := search(t, node, request)
		for ; err == nil; page, err = search(t, node, request) {
			require.NotEmpty(t, page.Rows)
			rows, request.PageToken = append(rows, page.Rows...), page.NextPageToken
		}
		requireProblem(t, err, api.CodeSourceFailed, "cannot hold the positions of so many failed sources")
		var problem *api.Problem
		require.ErrorAs(t, err, &problem)
		require.Greater(t, len(problem.Sources), 100)
		setOutage(sources, false)
		time.Sleep(time.Hour)
		later, request := readPages(t, node, request, 5)
		request.PageSize = new(500)
		names := slices.Concat(listRowNames(rows), listRowNames(later), requireWalk(t, node, request))
		requireSameNames(t, slices.Sorted(slices.Values(expected)), slices.Sorted(slices.Values(names)))
	})
}

// resumeCost sums what the resumes of a walk have cost, and what their rows needed.
type resumeCost struct {
	pageCount, latePageCount, requestCount, neededRequestCount, rowCount, maxTokenLength int
}

// measureResumes reads pageCount pages after the first from sources, all of which answer after the same time.
func measureResumes(t *testing.T, shape federationShape, request api.SearchRequest, pageCount int) (cost resumeCost) {
	const latency = 100 * time.Millisecond
	sources, node := newLargeFederation(t, shape, 7)
	for _, each := range sources {
		each.latency = func() time.Duration { return latency }
	}
	_, request = readPages(t, node, request, 1)
	synctest.Wait()
	firstRequestCount, firstRowCount := sumSourceLoad(sources)
	require.LessOrEqual(t, firstRequestCount, shape.sourceCount*11/10, "requests of the first page")
	for ; cost.pageCount < pageCount; cost.pageCount++ {
		start, isNeeded := time.Now(), map[string]bool{}
		page := requirePage(t, node, request)
		if time.Since(start) >= 2*latency {
			cost.latePageCount++
		}
		for _, row := range page.Rows {
			isNeeded[row.Source] = true
		}
		cost.neededRequestCount += len(isNeeded)
		request.PageToken, cost.maxTokenLength = page.NextPageToken, max(cost.maxTokenLength, len(page.NextPageToken))
	}
	synctest.Wait()
	requestCount, rowCount := sumSourceLoad(sources)
	cost.requestCount, cost.rowCount = requestCount-firstRequestCount, rowCount-firstRowCount
	return cost
}

// With -v this prints the figures of journal/decisions/frontier.md.
func TestResumeOfManySourcesAsksFewOfThemOnce(t *testing.T) {
	skipLongWalks(t)
	const pageCount, rowCount = 200, 300_000
	for name, shape := range map[string]federationShape{
		"Zipf":          {sourceCount: 1000, rowCount: rowCount},
		"Zipf, 500":     {sourceCount: 500, rowCount: rowCount},
		"equal sizes":   {sourceCount: 1000, rowCount: rowCount, hasEqualSizes: true},
		"70% matchless": {sourceCount: 1000, rowCount: rowCount, matchlessShare: 0.7},
		"30% dates":     {sourceCount: 1000, rowCount: rowCount, datedShare: 0.3},
		"10% scanned":   {sourceCount: 1000, rowCount: rowCount, scannedShare: 0.1},
		"sort keys":     {sourceCount: 1000, rowCount: rowCount, matchlessShare: 0.1, suppliesSortKeys: true},
		"20 sequential": {sourceCount: 1000, rowCount: rowCount, sequentialCount: 20},
	} {
		for _, order := range allOrders[:2] {
			t.Run(fmt.Sprint(name, ", ", order), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					cost := measureResumes(t, shape, api.SearchRequest{Query: matchQuery, Order: order}, pageCount)
					requestRatio := float64(cost.requestCount) / float64(cost.neededRequestCount)
					t.Logf("%d late pages; %.1f requests a page, %.2f for each needed; %.1f rows for each needed; %d characters",
						cost.latePageCount, float64(cost.requestCount)/pageCount, requestRatio,
						float64(cost.rowCount)/pageCount/api.DefaultPageSize, cost.maxTokenLength)
					require.LessOrEqual(t, requestRatio, 2.5)
					if order != api.OrderInterleave {
						require.LessOrEqual(t, cost.latePageCount, pageCount/100)
					}
				})
			})
		}
	}
}

func BenchmarkResumeOfManySources(b *testing.B) {
	for _, sourceCount := range []int{100, 1000} {
		for _, order := range allOrders[:2] {
			b.Run(fmt.Sprint(sourceCount, ",", order), func(b *testing.B) {
				_, node := newLargeFederation(b, federationShape{sourceCount: sourceCount, rowCount: 100_000}, 1)
				_, request := readPages(b, node, api.SearchRequest{Query: matchQuery, Order: order}, 20)
				b.ReportAllocs()
				for b.Loop() {
					requirePage(b, node, request)
				}
			})
		}
	}
}

func TestSourcesWithoutAMatchPassThroughTheWindowInFewRoundTrips(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const latency = 100 * time.Millisecond
		sources, node := newLargeFederation(t, federationShape{sourceCount: 1000, rowCount: 1000, matchlessShare: 0.995, hasEqualSizes: true}, 1)
		for _, each := range sources {
			each.latency = func() time.Duration { return latency }
		}
		start := time.Now()
		page := requirePage(t, node, api.SearchRequest{Query: matchQuery})
		require.Equal(t, api.StopEnd, page.StopReason)
		require.LessOrEqual(t, time.Since(start), 3*latency)
	})
}

// coveringSource reports a stream format, as a REST source does for the partitions that its ranges cover.
type coveringSource struct {
	*testSource
	format source.StreamFormat
}

func (s *coveringSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if err := request.ReportStreamFormat(s.format); err != nil {
		return source.Cursor{}, err
	}
	request.ReplyStreamFormat = nil
	return s.testSource.FetchPage(ctx, request, yield)
}

func TestFrontierKeepsAStreamFormatThatAKeyDependsOn(t *testing.T) {
	t.Parallel()
	for _, sourceCount := range []int{3, 700} {
		sources := federationShape{sourceCount: sourceCount, rowCount: 6 * sourceCount, hasEqualSizes: true}.generate(newRandom(1))
		covering := &coveringSource{testSource: sources[1], format: 1}
		covering.capabilities.ReportsStreamFormat, covering.capabilities.MayOmitStreamFormat = true, true
		node := newCatalogEngine(t, sources, updateCatalog(t, nil, sources))
		node.sourcesByName[covering.name].Connector = covering
		request := startWithFrontier(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(1)})
		_, request = readPages(t, node, request, 2)
		covering.format, request.PageSize = 2, new(api.MaxPageSize)
		var err error
		for err == nil && request.PageToken != "" {
			var page *Page
			if page, err = search(t, node, request); err == nil {
				request.PageToken = page.NextPageToken
			}
		}
		requireSourceFailure(t, err, covering.name, api.SourceReconfigured)
	}
}

func TestDistantClusterOfSourcesIsNotAskedForEachPage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const pageCount = 20
		sources := federationShape{sourceCount: 700, rowCount: 1400, hasEqualSizes: true}.generate(newRandom(1))
		for index, each := range sources {
			each.rows[0].time, each.rows[1].time = baseTime, baseTime.Add(time.Duration(index)*time.Second)
		}
		for index := range 2 { // Their replies are too small to prove a horizon.
			dense := newTestSource(sources[index].name, 1000, matchAll)
			dense.capabilities, dense.capabilities.MaxPageSize = sources[index].capabilities, 30
			for rowIndex := range dense.rows {
				dense.rows[rowIndex].time = baseTime.AddDate(1, 0, 0).Add(time.Duration(rowIndex) * time.Hour)
			}
			sources[index] = dense
		}
		node := newCatalogEngine(t, sources, updateCatalog(t, nil, sources))
		_, request := readPages(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest}, 1)
		synctest.Wait()
		firstCount, _ := sumSourceLoad(sources)
		readPages(t, node, request, pageCount)
		synctest.Wait()
		requestCount, _ := sumSourceLoad(sources)
		require.Less(t, requestCount-firstCount, 5*pageCount)
	})
}
