package gateway_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

var (
	firstRESTSeed = flag.Uint64("rest.seed", 1, "the first seed of the walks over a REST model")
	restSeedCount = flag.Uint64("rest.count", 20, "the number of seeds of the walks over a REST model")
)

// unverifiedPage is a page that lists sourceName as unverified, with the bounds of its rows in restFederation.rows.
type unverifiedPage struct {
	sourceName string
	start, end int
}

// restFederation is an engine over REST models, some of them behind a gateway, and the record of one walk.
type restFederation struct {
	node   *engine.Engine
	models []*restModel
	random *rand.Rand

	rows            []api.Row
	unverifiedPages []unverifiedPage
	// isBackward is true while previous pages are read, and isDescending if the times of rows decrease.
	isBackward, isDescending bool
}

// runRESTSeeds runs check for the seeds of the flags, and for furtherSeeds.
func runRESTSeeds(t *testing.T, furtherSeeds []uint64, check func(*testing.T, *rand.Rand)) {
	seeds := furtherSeeds
	for index := range *restSeedCount {
		seeds = append(seeds, *firstRESTSeed+index)
	}
	for _, seed := range seeds {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			check(t, rand.New(rand.NewPCG(seed, 0)))
		})
	}
}

func runRESTCases(t *testing.T, check func(*testing.T, *restFederation), furtherSeeds ...uint64) {
	runRESTSeeds(t, furtherSeeds, func(t *testing.T, random *rand.Rand) {
		f := &restFederation{random: random}
		var entries []string
		for range pickValue(f.random, 1, 1, 2) {
			model := newRESTModel(f.random, drawRESTTraits(f.random))
			entry := model.serve(t)
			hasGateway := f.random.IntN(2) == 0
			if hasGateway {
				entry = startGateway(t, "source_timeout: 1m", entry).entry
			}
			t.Logf("gateway %t, %+v", hasGateway, model.restTraits)
			f.models = append(f.models, model)
			entries = append(entries, entry)
		}
		f.node = newEngine(t, entries...)
		check(t, f)
	})
}

func (f *restFederation) enableChanges() {
	for _, model := range f.models {
		model.mutex.Lock()
		model.changesLeft = pickValue(f.random, 5, 40, 200)
		model.changeChance = pickValue(f.random, 0, 0.2, 1)
		model.mutex.Unlock()
	}
}

func (f *restFederation) applyChanges(chance float64) (changesLeft int) {
	for _, model := range f.models {
		changesLeft += model.applyChange(chance)
	}
	return changesLeft
}

func (f *restFederation) newRequest() api.SearchRequest {
	orders := []api.Order{api.OrderInterleave, api.OrderOldest, api.OrderNewest}
	if slices.ContainsFunc(f.models, func(model *restModel) bool { return !model.ordersTiesByID }) { // Its interleave has no key.
		orders = orders[1:]
	}
	return api.SearchRequest{Query: "tag:true", Order: pickValue(f.random, orders...)}
}

// retryCall repeats call while it fails with source_changed and a source has changed during it.
func (f *restFederation) retryCall(t *testing.T, call func() error) {
	for {
		changesBefore := f.applyChanges(0)
		err := call()
		if err == nil {
			return
		}
		require.ErrorContains(t, err, string(api.SourceChanged))
		require.Less(t, f.applyChanges(0), changesBefore, "refused without a change: %v", err)
	}
}

func (f *restFederation) addPage(page *engine.Page) {
	start := len(f.rows)
	f.rows = append(f.rows, page.Rows...)
	if f.isBackward {
		slices.Reverse(f.rows[start:])
	}
	f.isDescending = f.isBackward != (page.Order == api.OrderNewest)
	for _, name := range page.UnverifiedSources {
		f.unverifiedPages = append(f.unverifiedPages, unverifiedPage{sourceName: name, start: start, end: len(f.rows)})
	}
}

func (f *restFederation) readPage(t *testing.T, request api.SearchRequest) (page *engine.Page) {
	f.retryCall(t, func() (err error) {
		page, err = f.node.Search(t.Context(), engine.Caller{}, new(request))
		return err
	})
	page.Release()
	return page
}

// readPages follows the tokens that getToken selects, and returns the last page.
func (f *restFederation) readPages(t *testing.T, request api.SearchRequest, getToken func(*engine.Page) string) *engine.Page {
	for pageCount := 0; ; pageCount++ {
		require.Less(t, pageCount, 3000, "the walk did not end")
		request.PageSize = new(pickValue(f.random, 1, 2, 5, 17))
		page := f.readPage(t, request)
		f.addPage(page)
		request = api.SearchRequest{PageToken: getToken(page)}
		if request.PageToken == "" {
			return page
		}
		f.applyChanges(0.5)
	}
}

func getNextToken(page *engine.Page) string { return page.NextPageToken }

func getPreviousToken(page *engine.Page) string {
	if page.StopReason == api.StopRecovering {
		return page.NextPageToken
	}
	return page.PreviousPageToken
}

// isOnUnverifiedPage reports whether the time of row lies between the rows of its source before and after an unverified page.
func (f *restFederation) isOnUnverifiedPage(sourceName string, row restRow) bool {
	direction := 1
	if f.isDescending {
		direction = -1
	}
	hasRowWithOrder := func(rows []api.Row, order int) bool {
		return slices.ContainsFunc(rows, func(other api.Row) bool {
			return other.Source == sourceName && strings.Compare(gjson.GetBytes(other.Fields, "time").Str, row.formatTime()) == order
		})
	}
	return slices.ContainsFunc(f.unverifiedPages, func(page unverifiedPage) bool {
		return page.sourceName == sourceName && !hasRowWithOrder(f.rows[:page.start], direction) && !hasRowWithOrder(f.rows[page.end:], -direction)
	})
}

// canHideRows reports whether the source has fixed pages or may be unordered. Only those can lose a row of an unverified page.
func (r restTraits) canHideRows() bool {
	return r.paging == "page" || r.paging == "cursor" && !r.hasVariableLimit || !r.isSeekable && !r.ordersTiesByID
}

// requireConstantRows requires each constant match, and a mark on its repeats unless it belongs on an unverified page.
func (f *restFederation) requireConstantRows(t *testing.T) {
	isDelivered, hasUnmarkedRepeat := map[string]bool{}, map[string]bool{}
	for _, row := range f.rows {
		name := row.Source + "/" + row.ID
		hasUnmarkedRepeat[name] = hasUnmarkedRepeat[name] || isDelivered[name] && !row.MayRepeat
		isDelivered[name] = true
	}
	for index, model := range f.models {
		sourceName := string(rune('a' + index))
		for _, row := range model.selectRows(nil) {
			if name := fmt.Sprint(sourceName, "/", row.id); row.isMatch && !row.isVolatile {
				isUnverified := f.isOnUnverifiedPage(sourceName, row)
				require.True(t, isDelivered[name] || isUnverified && model.canHideRows(), "lost: %s at second %d", name, row.second)
				require.False(t, hasUnmarkedRepeat[name] && !isUnverified, "repeated without a mark: %s at second %d", name, row.second)
			}
		}
	}
}

func TestRESTWalkAcrossChanges(t *testing.T) {
	runRESTCases(t, func(t *testing.T, f *restFederation) {
		f.enableChanges()
		f.readPages(t, f.newRequest(), getNextToken)
		f.requireConstantRows(t)
	})
}

// Without has_more, an empty page ends the stream, and rows can arrive between a short page and the request for the next.
func TestRESTWalkWithoutAnEndFlagAcrossChanges(t *testing.T) {
	runRESTSeeds(t, nil, func(t *testing.T, random *rand.Rand) {
		traits := drawRESTTraits(random)
		traits.paging = pickValue(random, "offset", "page", "page")
		traits.sendsShortReplies = traits.sendsShortReplies && traits.paging != "page"
		t.Logf("%+v", traits)
		model := newRESTModel(random, traits)
		entry := strings.Replace(model.serve(t), ", has_more: more", "", 1)
		f := &restFederation{node: newEngine(t, entry), models: []*restModel{model}, random: random}
		f.enableChanges()
		f.readPages(t, f.newRequest(), getNextToken)
		f.requireConstantRows(t)
	})
}

func TestRESTBackwardWalkAcrossChanges(t *testing.T) {
	runRESTCases(t, func(t *testing.T, f *restFederation) {
		if slices.ContainsFunc(f.models, func(model *restModel) bool { return !model.isSeekable || !model.ordersTiesByID }) {
			return
		}
		last := f.readPages(t, api.SearchRequest{Query: "tag:true", Order: pickValue(f.random, api.OrderOldest, api.OrderNewest)}, getNextToken)
		if last.PreviousPageToken == "" {
			require.Zero(t, last.RowOffset, last.NoPreviousReason)
			return
		}
		f.rows = nil
		f.unverifiedPages = nil
		f.isBackward = true
		f.addPage(last)
		f.enableChanges()
		first := f.readPages(t, api.SearchRequest{PageToken: last.PreviousPageToken}, getPreviousToken)
		require.Empty(t, first.NoPreviousReason)
		f.requireConstantRows(t)
	})
}

func TestRESTExportAcrossChanges(t *testing.T) {
	runRESTCases(t, func(t *testing.T, f *restFederation) {
		f.enableChanges()
		request := f.newRequest()
		f.retryCall(t, func() error {
			return f.node.Export(t.Context(), engine.Caller{}, new(request), func(page *engine.Page) error {
				f.addPage(page)
				request = api.SearchRequest{PageToken: page.NextPageToken}
				return nil
			})
		})
		f.requireConstantRows(t)
	})
}

func TestRESTCountAcrossChanges(t *testing.T) {
	runRESTCases(t, func(t *testing.T, f *restFederation) {
		expected := map[string]int64{}
		for index, model := range f.models {
			for rowIndex := range model.rows {
				row := &model.rows[rowIndex]
				row.isMatch = row.isMatch && !row.isVolatile
				if row.isMatch {
					expected[string(rune('a'+index))]++
				}
			}
		}
		f.enableChanges()
		request := f.newRequest()
		var counts *api.Counts
		f.retryCall(t, func() error {
			return f.node.Count(t.Context(), engine.Caller{}, new(request), func(report *engine.CountReport) error {
				counts = report.Counts
				request = api.SearchRequest{PageToken: report.PageToken}
				return nil
			})
		})
		for name, matchCount := range counts.CountsBySource {
			require.True(t, matchCount == expected[name] || slices.Contains(counts.UnverifiedSources, name), "count of %s is %d, expected %d", name, matchCount, expected[name])
		}
	}, 334, 5477)
}

func TestRESTPageIsReproduced(t *testing.T) {
	runRESTCases(t, func(t *testing.T, f *restFederation) {
		request, pageToken := f.newRequest(), ""
		f.readPages(t, request, func(page *engine.Page) string {
			expected := string(page.AppendJSON(nil))
			require.Equal(t, expected, string(f.readPage(t, api.SearchRequest{PageToken: page.PageToken}).AppendJSON(nil)), "bookmark")
			if pageToken != "" && page.StopReason == api.StopPageFull {
				require.Equal(t, expected, string(f.readPage(t, api.SearchRequest{PageToken: pageToken, PageSize: new(len(page.Rows))}).AppendJSON(nil)), "token")
			}
			pageToken = page.NextPageToken
			return pageToken
		})
		f.unverifiedPages = nil
		f.requireConstantRows(t)
		var names []string
		for _, row := range f.rows {
			require.False(t, row.MayRepeat || row.Late, "row %s is marked", row.ID)
			names = append(names, row.Source+"/"+row.ID)
		}
		require.Equal(t, newWalk(f.node, request.Query, request.Order, 200).readRows(t, 1000), names, "order")
	})
}
