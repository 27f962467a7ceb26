package engine

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	simscenario "github.com/fedsearch/fedsearch/internal/sim/scenario"
	"github.com/fedsearch/fedsearch/internal/source"
)

var (
	reopenSeed      = flag.Uint64("reopen.seed", 1, "first seed of TestReopeningOnUnevenFederations")
	reopenSeedCount = flag.Uint64("reopen.seeds", 6, "number of seeds of TestReopeningOnUnevenFederations")
	reopensScans    = flag.Bool("reopen.scans", false, "let no source of TestReopeningOnUnevenFederations search text")
	tracesReopening = flag.Bool("reopen.trace", false, "log the requests of each page on seekable sources that reopens late")
)

const (
	// maxLateReopenShare bounds the pages on seekable sources that take more than one round trip to reopen.
	maxLateReopenShare = 0.01
	reopenedPageCount  = 12
	reopenedWalkCount  = 8
	seekableGroup      = "seekable, all"
)

// reopenSample is one page that was reopened.
type reopenSample struct {
	duration, mergeDuration, roundTrip time.Duration
	rowCount, requestCount             int
	hasList, isOversized               bool
}

func (s reopenSample) isLate() bool { return float64(s.duration) > maxFloorRatio*float64(s.roundTrip) }

func computeShare(samples []reopenSample, test func(reopenSample) bool) float64 {
	return 1 - float64(len(slices.DeleteFunc(slices.Clone(samples), test)))/float64(len(samples))
}

func formatReopenSamples(samples []reopenSample) string {
	formatQuantiles := func(getValue func(reopenSample) int) string {
		values := make([]int, len(samples))
		for index, sample := range samples {
			values[index] = getValue(sample)
		}
		slices.Sort(values)
		return fmt.Sprintf("%d/%d/%d", values[len(values)/2], values[len(values)*99/100], values[len(values)-1])
	}
	return fmt.Sprintf("%d pages; late %.2f%% (merge %.2f%%), list %.1f%%, no space %.2f%%, over 100 rows %.2f%%; p50/p99/max: %s ms, %s rows, %s requests",
		len(samples), 100*computeShare(samples, reopenSample.isLate),
		100*computeShare(samples, func(s reopenSample) bool { return float64(s.mergeDuration) > maxFloorRatio*float64(s.roundTrip) }),
		100*computeShare(samples, func(s reopenSample) bool { return s.hasList }),
		100*computeShare(samples, func(s reopenSample) bool { return s.isOversized }),
		100*computeShare(samples, func(s reopenSample) bool { return s.rowCount > 100 }),
		formatQuantiles(func(s reopenSample) int { return int(s.duration.Milliseconds()) }),
		formatQuantiles(func(s reopenSample) int { return s.rowCount }), formatQuantiles(func(s reopenSample) int { return s.requestCount }))
}

// measureReopening reads the page of request, and then its page_token. roundTrip is that of the slowest source of the search.
func (f *simulatedFederation) measureReopening(t *testing.T, request api.SearchRequest, roundTrip time.Duration) (*Page, reopenSample) {
	start := time.Now()
	page := requirePage(t, f.node, request)
	sample := reopenSample{
		mergeDuration: time.Since(start), roundTrip: roundTrip,
		hasList: page.RowListResult == RowListAdded, isOversized: page.RowListResult == RowListTooLarge || page.RowListResult == RowListReduced,
	}
	synctest.Wait()
	f.trace.start = time.Now()
	f.trace.requests = nil
	reopened := requirePage(t, f.node, api.SearchRequest{PageToken: page.PageToken})
	sample.duration = time.Since(f.trace.start)
	synctest.Wait()
	requireSameReply(t, page, reopened)
	if reopened.RowListResult == RowListMismatched {
		require.Fail(t, "the row list did not yield its rows", "list %s, %d sources, %s at row %d: %s",
			page.RowListResult, page.SourceCount, page.Order, page.RowOffset, f.trace.format(f.trace.requests[0].source))
	}
	sample.requestCount = len(f.trace.requests)
	for _, each := range f.trace.requests {
		sample.rowCount += each.rowCount
	}
	return page, sample
}

// reopenWalk reopens the first pages of searched, and in a time order some on the way back. It passes each to add, for each group.
func (f *simulatedFederation) reopenWalk(t *testing.T, sources []federation.Source, searched simscenario.Search, add func(group string, sample reopenSample)) {
	var roundTrip time.Duration
	class := "seekable"
	for index := range sources {
		if settings := &sources[index]; searched.Sources == nil || slices.Contains(searched.Sources, settings.Name) {
			roundTrip = max(roundTrip, settings.GetRequestLatency())
			if settings.GetClass() != federation.ClassSeekable {
				class = "mixed"
			}
		}
	}
	reopen := func(request api.SearchRequest, direction string) *Page {
		page, sample := f.measureReopening(t, request, roundTrip)
		if page.SourceCount > 60 {
			add("over 60 sources, "+class, sample)
			return page
		}
		add(class+", "+direction, sample)
		add(class+", all", sample)
		if *tracesReopening && sample.isLate() && class == "seekable" {
			cause, last := f.trace.findCause(sample.duration)
			t.Logf("%s, %s, %d sources: %+v: %s", cause, direction, page.SourceCount, sample, f.trace.format(last))
		}
		return page
	}
	page := reopen(*searched.BuildRequest(""), string(searched.Order))
	for pageCount := 1; pageCount < reopenedPageCount && page.NextPageToken != ""; pageCount++ {
		page = reopen(api.SearchRequest{PageToken: page.NextPageToken}, string(searched.Order))
	}
	for pageCount := 0; pageCount < reopenedPageCount/3 && page.PreviousPageToken != ""; pageCount++ {
		page = reopen(api.SearchRequest{PageToken: page.PreviousPageToken}, "backward")
	}
}

// TestReopeningOnUnevenFederations holds the share of late bookmarks in the federations of workloads/uneven.yaml, with pages of
// 50 rows. With -v it prints their cost.
func TestReopeningOnUnevenFederations(t *testing.T) {
	if testing.Short() {
		t.Skip("reads millions of rows; scripts/test runs it without the race detector")
	}
	var defaults federation.Settings
	if *reopensScans {
		defaults = federation.Settings{"field_pushdown": map[string]any{"text": federation.PushdownNone}}
	}
	var mutex sync.Mutex
	samplesByGroup := map[string][]reopenSample{}
	add := func(group string, sample reopenSample) {
		mutex.Lock()
		defer mutex.Unlock()
		samplesByGroup[group] = append(samplesByGroup[group], sample)
	}
	t.Run("seed", func(t *testing.T) {
		for seed := *reopenSeed; seed < *reopenSeed+*reopenSeedCount; seed++ {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					generated, err := simscenario.Generate(seed, defaults)
					require.NoError(t, err)
					opened := openSimulatedFederation(t, generated.Federation)
					for _, searched := range generated.Searches {
						if searched.Weight >= 1.0/reopenedWalkCount {
							opened.reopenWalk(t, generated.Federation.Sources, searched, add)
						}
					}
				})
			})
		}
	})
	for _, group := range slices.Sorted(maps.Keys(samplesByGroup)) {
		t.Logf("%s: %s", group, formatReopenSamples(samplesByGroup[group]))
	}
	assert.LessOrEqual(t, computeShare(samplesByGroup[seekableGroup], reopenSample.isLate), maxLateReopenShare)
}

// BenchmarkRowList measures what a list adds to a page of 60 sources with locators, and the length of its token.
func BenchmarkRowList(b *testing.B) {
	var bound []*Source
	random := newRandom(1)
	for _, each := range newTestSources(60, 1000, setPageSize(1000, source.CursorKeyset)) {
		each.setTimePushdown(query.PushdownExact)
		each.setCursorBytes(12)
		for index := range each.rows {
			each.rows[index].time = baseTime.Add(time.Duration(index*1000+random.IntN(1000)) * time.Second)
		}
		bound = append(bound, newEngineSource(each.name, locatorSource{each}, false))
	}
	node := newEngineOf(b, bound, 512<<20)
	for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest} {
		request := bookmarkOf(b, node, api.SearchRequest{Query: "*", Order: order})
		b.Run(string(order)+"/whole page", func(b *testing.B) {
			for b.Loop() {
				requirePage(b, node, request)
			}
		})
		b.Run(string(order)+"/list", func(b *testing.B) {
			opened, err := node.openWalk(Caller{}, &request)
			require.NoError(b, err)
			run, err := opened.start(b.Context(), merge.Options{})
			require.NoError(b, err)
			defer run.prefetcher.Close()
			page, err := run.readOnlyPage()
			require.NoError(b, err)
			require.Equal(b, RowListAdded, page.RowListResult)
			for b.Loop() {
				require.NoError(b, run.addRowList(page))
			}
			b.ReportMetric(float64(len(request.PageToken)), "start-characters")
			b.ReportMetric(float64(len(page.PageToken)), "bookmark-characters")
		})
	}
}
