//go:build connectors

package mixedbench

import (
	"cmp"
	"flag"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

var (
	binaryPath   = flag.String("binary", "", "the fedsearch executable to measure; by default it is built")
	pageCount    = flag.Int("pages", 30, "number of pages that each case reads, and of bookmarks that it reopens")
	restartCount = flag.Int("restarts", 6, "number of times that the case restart restarts all peers")
	// requestsProfiles is false for another binary, which may not know the member.
	requestsProfiles bool
)

func prepareBinary(b *testing.B) {
	if *binaryPath == "" {
		*binaryPath = testserver.BuildBinary(b)
		requestsProfiles = true
		b.Cleanup(func() { *binaryPath = "" })
	}
}

func BenchmarkMixedFederation(b *testing.B) {
	prepareBinary(b)
	var (
		sourceGetters []func() []linkedSource
		pushedQueries []string
	)
	for _, group := range sourceGroups {
		getSources := sync.OnceValue(func() []linkedSource { return group.start(b) })
		sourceGetters = append(sourceGetters, getSources)
		pushedQueries = append(pushedQueries, group.pushedQuery)
		b.Run(group.name, func(b *testing.B) { measureSources(b, getSources(), group.pushedQuery) })
	}
	b.Run("all", func(b *testing.B) {
		var sources []linkedSource
		for _, getSources := range sourceGetters {
			sources = append(sources, getSources()...)
		}
		measureSources(b, sources, strings.Join(slices.Compact(pushedQueries), " OR "))
	})
}

func measureSources(b *testing.B, sources []linkedSource, pushedQuery string) {
	peers := startFleet(b, sources)
	roundTrip := slices.MaxFunc(sources, func(left, right linkedSource) int { return cmp.Compare(left.roundTrip, right.roundTrip) }).roundTrip
	measure := func(name string, request api.SearchRequest) {
		b.Run(name, func(b *testing.B) {
			pages := peers.readWalk(b, request, *pageCount)
			reportDurations(b, "bookmark", peers.reopenPages(b, pages, *pageCount, func() {}), roundTrip)
			reportDurations(b, "next", pages[1:], roundTrip)
			b.ReportMetric(float64(pages[0].duration.Milliseconds()), "first-ms")
			logSlowestSource(b, "first", pages[0])
			b.ReportMetric(float64(len(pages)), "pages")
		})
	}
	measure("pushed", api.SearchRequest{Query: pushedQuery})
	measure("rare", api.SearchRequest{Query: rareWord})
	if sortable := peers.listSortableNames(b); sortable != nil {
		measure("newest_pushed", api.SearchRequest{Query: removeUndeclaredTerms(pushedQuery), Order: api.OrderNewest, Sources: sortable})
		measure("newest_rare", api.SearchRequest{Query: rareWord, Order: api.OrderNewest, Sources: sortable})
	}
	b.Run("restart", func(b *testing.B) {
		pages := peers.readWalk(b, api.SearchRequest{Query: pushedQuery}, *restartCount)
		reportDurations(b, "bookmark", peers.reopenPages(b, pages, *restartCount, peers.restartNodes), roundTrip)
	})
}

// removeUndeclaredTerms returns queryText without the terms of S3 and Gitea, which serve no time order.
func removeUndeclaredTerms(queryText string) string {
	queryText, _, _ = strings.Cut(queryText, " OR extension:")
	return queryText
}

func (f *fleet) listSortableNames(b *testing.B) (names []string) {
	sources, err := f.clients[0].ListSources(b.Context())
	require.NoError(b, err)
	for _, info := range sources.Sources {
		if info.Sortable {
			names = append(names, info.Name)
		}
	}
	return names
}

// readWalk returns the first maxPageCount pages of request. It checks that no row repeats.
func (f *fleet) readWalk(b *testing.B, request api.SearchRequest, maxPageCount int) (pages []timedPage) {
	isDelivered := map[api.RecordReference]bool{}
	for len(pages) == 0 || len(pages) < maxPageCount && request.PageToken != "" {
		page := f.readPage(b, request)
		for _, row := range page.Rows {
			reference := api.RecordReference{Source: row.Source, ID: row.ID}
			require.False(b, isDelivered[reference], "%v repeats", reference)
			isDelivered[reference] = true
		}
		pages = append(pages, page)
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	return pages
}

// reopenPages sends reopenCount bookmarks of the pages that have rows, in a cycle and each after a call of prepare.
func (f *fleet) reopenPages(b *testing.B, pages []timedPage, reopenCount int, prepare func()) (reopened []timedPage) {
	pages = slices.DeleteFunc(slices.Clone(pages), func(page timedPage) bool { return len(page.Rows) == 0 })
	require.NotEmpty(b, pages)
	f.requestCount++ // Otherwise a multiple of peerCount pages would each return to the peer that served them.
	for index := range reopenCount {
		prepare()
		expected := pages[index%len(pages)]
		page := f.readPage(b, api.SearchRequest{PageToken: expected.PageToken})
		require.Equal(b, expected.Page, page.Page)
		reopened = append(reopened, page)
	}
	return reopened
}

// reportDurations reports the median and the maximum in milliseconds and in multiples of roundTrip, and logs why the slowest was.
func reportDurations(b *testing.B, name string, pages []timedPage, roundTrip time.Duration) {
	if len(pages) == 0 {
		return
	}
	pages = slices.SortedFunc(slices.Values(pages), func(left, right timedPage) int { return cmp.Compare(left.duration, right.duration) })
	slowest := pages[len(pages)-1]
	for statistic, page := range map[string]timedPage{"-p50": pages[len(pages)/2], "-max": slowest} {
		b.ReportMetric(float64(page.duration.Milliseconds()), name+statistic+"-ms")
		b.ReportMetric(float64(page.duration)/float64(roundTrip), name+statistic+"-rtt")
	}
	b.ReportMetric(0, "ns/op")
	reportSourceWork(b, name, pages)
	logSlowestSource(b, "slowest "+name, slowest)
}

// reportSourceWork reports the mean of a page's source requests, and of the most round trips to one of its sources.
func reportSourceWork(b *testing.B, name string, pages []timedPage) {
	var requestCount, roundTripCount int64
	for _, page := range pages {
		if page.profile == nil {
			return
		}
		var maxRoundTripCount int64
		for _, source := range page.profile.Sources {
			requestCount += source.Requests
			maxRoundTripCount = max(maxRoundTripCount, source.RoundTrips)
		}
		roundTripCount += maxRoundTripCount
	}
	b.ReportMetric(float64(requestCount)/float64(len(pages)), name+"-requests")
	b.ReportMetric(float64(roundTripCount)/float64(len(pages)), name+"-round-trips")
}

func logSlowestSource(b *testing.B, label string, page timedPage) {
	if page.profile == nil {
		return
	}
	for _, source := range page.profile.Sources {
		if source.Source == page.profile.SlowestSource {
			b.Logf("%s: %d rows, %s, cause %s: %+v", label, len(page.Rows), page.StopReason, page.profile.Cause, source)
		}
	}
}
