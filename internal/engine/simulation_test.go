package engine

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

var (
	seedCount = flag.Uint64("seeds", 2000, "number of random federations in TestSimulation")
	firstSeed = flag.Uint64("first-seed", 0, "seed of the first random federation")
)

// TestMain gives a short run a tenth of the seeds. scripts/test runs those with the race detector, and then all without it.
func TestMain(m *testing.M) {
	flag.Parse()
	if testing.Short() {
		*seedCount /= 10
	}
	m.Run()
}

// scenario is a random federation and a query on it.
type scenario struct {
	random   *rand.Rand
	sources  []*testSource
	request  api.SearchRequest
	expected []string
	plan     *plan.Plan
}

func newRandomSource(random *rand.Rand, name string, maxRows, maxCursorBytes int) *testSource {
	matchRate, runLength, isInRun := pick(random, 1, 1, 0.5, 0.5, 0.1, 0.01, 0), pick(random, 1, 1, 1, 40), false
	created := newTestSource(name, pick(random, 0, 1, random.IntN(maxRows/8), random.IntN(maxRows), random.IntN(maxRows)), func(index int) bool {
		if index%runLength == 0 {
			isInRun = random.Float64() < matchRate
		}
		return isInRun
	})
	step, missingTimeCount := pick(random, time.Nanosecond, time.Microsecond, time.Second, 24*time.Hour), pick(random, 0, 0, 0, 3)
	current := baseTime
	for index := range created.rows {
		current = current.Add(step * time.Duration(pick(random, 0, 0, 1, 1, 2, 50)))
		if created.rows[index].time = current; index < missingTimeCount {
			created.rows[index].time = time.Time{}
		}
	}
	capabilities := &created.capabilities
	capabilities.MaxPageSize = pick(random, 1, 3, 10, 25, 100, 100, 1000)
	capabilities.CursorType = pick(random, source.CursorOpaque, source.CursorOpaque, source.CursorOpaque, source.CursorOffset, source.CursorKeyset, source.CursorPageNumber)
	capabilities.FixedPageSize = capabilities.CursorType == source.CursorPageNumber || random.IntN(5) == 0
	capabilities.OpaqueRowCursors = capabilities.CursorType == source.CursorKeyset && random.IntN(2) == 0
	created.setOrderedByID(random.IntN(3) == 0)
	created.scramblesIDs = capabilities.OrderedBy.Field == "" && random.IntN(2) == 0
	created.hidesOffsets, created.isHedged = capabilities.CursorType == source.CursorOpaque && random.IntN(2) == 0, random.IntN(2) == 0
	if level := pick(random, query.PushdownNone, query.PushdownExact, query.PushdownInexact); level != query.PushdownNone {
		if created.setTimePushdown(level); level == query.PushdownInexact {
			created.rangeMargin = pick(random, 0, step, 30*step, 100_000*time.Hour)
		}
	}
	capabilities.NullKeys = source.NullKeysFirst
	if len(capabilities.Schema) == 2 && len(created.rows)%2 == 0 { // It has no range on the time.
		capabilities.NullKeys = source.NullKeysUndeclared
	}
	created.setPushdown(pick(random, query.PushdownExact, query.PushdownInexact, query.PushdownNone))
	created.setCursorBytes(min(pick(random, 8, 24, 255, 1000), maxCursorBytes))
	if capabilities.CursorType != source.CursorPageNumber && random.IntN(4) == 0 {
		created.shorten = func(start, rowCount int) int { return 1 + (start*7+rowCount*13)%rowCount }
	}
	if capabilities.CursorType == source.CursorOpaque && random.IntN(4) == 0 {
		created.emptyReplies = map[int]int{0: pick(random, 0, 2, 40), 1: 1, 11: 3, random.IntN(maxRows): 20}
	}
	arrivals := newRandom(random.Uint64())
	created.latency = func() time.Duration { return time.Duration(1+arrivals.IntN(300)) * time.Millisecond }
	return created
}

func newScenario(t *testing.T, seed uint64) *scenario {
	t.Helper()
	random := newRandom(seed)
	created := &scenario{random: random, request: api.SearchRequest{
		Query: matchQuery, Order: pick(random, api.OrderInterleave, api.OrderInterleave, api.OrderNewest, api.OrderOldest),
	}}
	sourceCount := pick(random, 1, 2, 3, 3, 5, 5, 8, 8, 12, 12+random.IntN(60))
	maxCursorBytes := 1000
	if created.request.Order != api.OrderInterleave {
		maxCursorBytes = max(1200/sourceCount, 8)
	}
	for index := range sourceCount {
		created.sources = append(created.sources, newRandomSource(random, fmt.Sprintf("s%02d", index), 16+800/sourceCount, maxCursorBytes))
	}
	opened, err := newTestEngine(t, created.sources).openWalk(Caller{}, &created.request)
	require.NoError(t, err)
	created.plan, created.expected = opened.token.Plan, mergeReference(created.sources, opened.token.Plan)
	return created
}

// TestSimulation checks random federations against the reference merge. Replies arrive in random order on a fake
// clock. To repeat one case: go test ./internal/engine -run TestSimulation -first-seed N -seeds 1.
func TestSimulation(t *testing.T) {
	checks := []func(*scenario, *testing.T){
		(*scenario).checkResumeAfterEveryRow, (*scenario).checkPrefetchChangesNoByte, (*scenario).checkRefusedPagesLoseNothing,
		(*scenario).checkIncompletePagesLoseNothing, (*scenario).checkExportCheckpoints,
	}
	seeds := []uint64{8811630}
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		t.Run(fmt.Sprintf("seed %d", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				checks[seed%uint64(len(checks))](newScenario(t, seed), t)
				time.Sleep(2 * testTimeout) // Lets abandoned requests end.
			})
		})
	}
}

// walk pages to the end with random page sizes. readPage returns nil to have the request repeated.
func (s *scenario) walk(t *testing.T, pageSizes []int, readPage func(api.SearchRequest) *Page) (rows []api.Row) {
	t.Helper()
	request := s.request
	for range maxTestPages {
		request.PageSize = new(pick(s.random, pageSizes...))
		page := readPage(request)
		if page == nil {
			continue
		}
		require.Equal(t, int64(len(rows)), page.RowOffset)
		require.False(t, slices.ContainsFunc(page.Rows, func(row api.Row) bool { return row.MayRepeat }))
		require.Equal(t, page.StopReason == api.StopEnd, page.NextPageToken == "")
		require.True(t, page.StopReason != api.StopPageFull || len(page.Rows) == *request.PageSize)
		if rows = append(rows, page.Rows...); page.NextPageToken == "" {
			return rows
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	require.FailNow(t, "walk did not end")
	return nil
}

var mixedPageSizes = []int{1, 2, 7, 10, 50, 50, 1000}

func (s *scenario) requireExpected(t *testing.T, names []string) {
	t.Helper()
	require.Equal(t, append([]string{}, s.expected...), append([]string{}, names...))
}

func (s *scenario) checkResumeAfterEveryRow(t *testing.T) {
	node := newTestEngine(t, s.sources)
	s.requireExpected(t, listRowNames(s.walk(t, []int{1}, func(request api.SearchRequest) *Page { return requirePage(t, node, request) })))
}

// checkPrefetchChangesNoByte compares each page with its bookmark on a node that is short of memory, and with a
// merge that sends one request at a time.
func (s *scenario) checkPrefetchChangesNoByte(t *testing.T) {
	node, constrained := newTestEngine(t, s.sources), newLimitedEngine(t, s.sources, 2<<20)
	s.requireExpected(t, listRowNames(s.walk(t, mixedPageSizes, func(request api.SearchRequest) *Page {
		page := requirePage(t, node, request)
		bookmark := api.SearchRequest{PageToken: page.PageToken}
		if again, err := search(t, constrained, bookmark); err != nil {
			require.ErrorContains(t, err, string(api.CodeOverloaded))
		} else {
			require.Equal(t, string(page.AppendJSON(nil)), string(again.AppendJSON(nil)))
		}
		require.Equal(t, string(page.AppendJSON(nil)), string(readSequentially(t, node, bookmark).AppendJSON(nil)))
		return page
	})))
}

// injectFaults makes some sources fail until the next call, and expires the cursors of others.
func (s *scenario) injectFaults() {
	for _, each := range s.sources {
		code := pick(s.random, api.SourceUnreachable, api.SourceInvalidResponse, api.SourceRateLimited)
		fails, expires := s.random.IntN(3*len(s.sources)) == 0, s.random.IntN(100) == 0
		each.update(func() {
			if each.intercept = nil; fails {
				each.intercept = func(*testReply) error { return source.Errorf(code, "injected") }
			}
			// A replay that is longer than the life of a cursor would never end.
			if expires && each.generation < 2 && each.capabilities.CursorType == source.CursorOpaque {
				each.generation++
			}
			each.mintsCursors = true
		})
	}
}

func (s *scenario) checkRefusedPagesLoseNothing(t *testing.T) {
	node := newTestEngine(t, s.sources)
	s.requireExpected(t, listRowNames(s.walk(t, mixedPageSizes, func(request api.SearchRequest) *Page {
		s.injectFaults()
		page, err := search(t, node, request)
		if err != nil {
			require.ErrorContains(t, err, string(api.CodeSourceFailed))
			require.NotContains(t, err.Error(), string(api.SourceCursorLoop))
			time.Sleep(time.Minute)
			return nil
		}
		require.True(t, page.Complete)
		return page
	})))
}

func (s *scenario) checkIncompletePagesLoseNothing(t *testing.T) {
	node := newTestEngine(t, s.sources)
	rows := s.walk(t, mixedPageSizes, func(request api.SearchRequest) *Page {
		s.injectFaults()
		time.Sleep(time.Minute)
		request.AllowIncomplete = true
		page := requirePage(t, node, request)
		require.Equal(t, len(page.UnavailableSources) == 0, page.Complete)
		return page
	})
	require.Equal(t, slices.Sorted(slices.Values(s.expected)), slices.Sorted(slices.Values(listRowNames(rows))))
	if s.request.Order == api.OrderInterleave {
		return
	}
	greatestRank := -1
	for index, name := range listRowNames(rows) {
		rank := slices.Index(s.expected, name)
		require.Equal(t, rank < greatestRank, rows[index].Late, "row %d", index)
		greatestRank = max(greatestRank, rank)
	}
}

func (s *scenario) checkExportCheckpoints(t *testing.T) {
	node := newTestEngine(t, s.sources)
	first := requirePage(t, node, s.request)
	names, checkpoints := listRowNames(first.Rows), map[int]string{}
	if first.NextPageToken != "" {
		require.NoError(t, node.Export(t.Context(), Caller{}, &api.SearchRequest{PageToken: first.NextPageToken}, func(page *Page) error {
			if names = append(names, listRowNames(page.Rows)...); page.NextPageToken != "" && len(checkpoints) < 2 {
				checkpoints[len(names)] = page.NextPageToken
			}
			return nil
		}))
	}
	s.requireExpected(t, names)
	for rowOffset, checkpoint := range checkpoints {
		s.requireExpected(t, slices.Concat(names[:rowOffset], requireWalk(t, node, api.SearchRequest{PageToken: checkpoint})))
	}
}

// sequentialReader is a iterator.BatchReader without prefetch, policies or a memory limit.
type sequentialReader struct {
	ctx     context.Context //nolint:containedctx // iterator.BatchReader has no context.
	walk    *openedWalk
	streams map[int]*stream.Reader
	demands map[int][]iterator.Demand
}

func (*sequentialReader) FlushDemands() {}

func (r *sequentialReader) AddDemand(index int, demand iterator.Demand) {
	if r.streams[index] == nil {
		opened, _ := r.walk.openSource(index)
		r.streams[index], _ = stream.NewReader(opened.Definition, r, opened.Start)
	}
	r.demands[index] = append(r.demands[index], demand)
}

func (r *sequentialReader) ReadBatch(index int) (*iterator.Batch, error) {
	for _, demand := range r.demands[index] {
		if r.streams[index].CountMissingRows(demand) > 0 {
			return r.streams[index].Next(r.ctx, demand)
		}
	}
	return nil, nil //nolint:nilnil // iterator.BatchReader defines this result.
}

func (*sequentialReader) Execute(ctx context.Context, _ stream.Request, attempt stream.Attempt) (*stream.Reply, error) {
	return attempt(ctx)
}

func (*sequentialReader) Reserve(int) error { return nil }

func (*sequentialReader) Release(int) {}

func (*sequentialReader) LimitRetainedBytes(byteCount int) int { return byteCount }

func readSequentially(t *testing.T, node *Engine, request api.SearchRequest) *Page {
	t.Helper()
	opened, err := node.openWalk(Caller{}, &request)
	require.NoError(t, err)
	run, err := opened.start(t.Context(), merge.Options{})
	require.NoError(t, err)
	defer run.prefetcher.Close()
	reader := &sequentialReader{ctx: t.Context(), walk: opened, streams: map[int]*stream.Reader{}, demands: map[int][]iterator.Demand{}}
	run.startMerge(reader, merge.Options{})
	page, err := run.readOnlyPage()
	require.NoError(t, err)
	return page
}
