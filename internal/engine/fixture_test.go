package engine

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	testKey     = "fsk1.AAECAwQFBgcICQoLDA0ODxAREhMUFRYXGBkaGxwdHh8"
	testTimeout = 5 * time.Second
	// matchQuery selects the rows with isMatch.
	matchQuery = "tag:hit"
)

var baseTime = time.Date(2024, 3, 1, 0, 0, 0, 0, time.UTC)

// newTestEngine returns a node that has served no request.
func newTestEngine(t testing.TB, sources []*testSource) *Engine {
	t.Helper()
	return newLimitedEngine(t, sources, 512<<20)
}

func newLimitedEngine(t testing.TB, sources []*testSource, memoryLimit int64) *Engine {
	t.Helper()
	var bound []*Source
	for _, each := range sources {
		bound = append(bound, newEngineSource(each.name, each, each.isHedged))
	}
	return newEngineOf(t, bound, memoryLimit)
}

var testMetrics = scheduler.NewMetrics(prometheus.NewRegistry())

func newEngineSource(name string, connector source.Connector, isHedged bool) *Source {
	settings := &config.Source{Name: name, Hedging: config.HedgingOff}
	if isHedged {
		settings.Hedging = config.HedgingLate
	}
	return &Source{
		Name: name, Type: "test", Connector: connector,
		Policy: scheduler.New(settings, source.Environment{FleetSize: 1, Timeout: testTimeout}, testMetrics),
	}
}

func newEngineOf(t testing.TB, sources []*Source, memoryLimit int64) *Engine {
	t.Helper()
	keys, err := token.ParseKeyRing([]byte(testKey))
	require.NoError(t, err)
	created, err := New(Options{Keys: keys, Limiter: limiter.New(memoryLimit, nil), Sources: sources})
	require.NoError(t, err)
	return created
}

func search(t testing.TB, node *Engine, request api.SearchRequest) (*Page, error) {
	t.Helper()
	page, err := node.Search(t.Context(), Caller{}, &request)
	if err == nil {
		page.Release()
		require.LessOrEqual(t, len(page.NextPageToken), api.MaxTokenLength)
	}
	return page, err
}

func requirePage(t testing.TB, node *Engine, request api.SearchRequest) *Page {
	t.Helper()
	page, err := search(t, node, request)
	require.NoError(t, err)
	return page
}

func listRowNames(rows []api.Row) []string {
	names := make([]string, len(rows))
	for index, row := range rows {
		names[index] = row.Source + "/" + row.ID
	}
	return names
}

// maxTestPages fails a walk that makes no progress.
const maxTestPages = 100_000

// walkUntilError pages from request to the end or the first error. It returns the rows and the last request.
func walkUntilError(t testing.TB, node *Engine, request api.SearchRequest) ([]string, api.SearchRequest, error) {
	t.Helper()
	var names []string
	for range maxTestPages {
		page, err := search(t, node, request)
		if err != nil {
			return names, request, err
		}
		if names = append(names, listRowNames(page.Rows)...); page.NextPageToken == "" {
			return names, request, nil
		}
		request = api.SearchRequest{PageToken: page.NextPageToken, AllowIncomplete: request.AllowIncomplete}
	}
	require.FailNow(t, "walk did not end")
	return nil, request, nil
}

func requireWalk(t testing.TB, node *Engine, request api.SearchRequest) []string {
	t.Helper()
	names, _, err := walkUntilError(t, node, request)
	require.NoError(t, err)
	return names
}

func requireSourceFailure(t testing.TB, err error, name string, code api.SourceCode) api.SourceFailure {
	t.Helper()
	var problem *api.Problem
	require.ErrorAs(t, err, &problem)
	require.Equal(t, api.CodeSourceFailed, problem.Code, problem.Detail)
	require.Equal(t, name, problem.Sources[0].Source)
	require.Equal(t, code, problem.Sources[0].Code, problem.Detail)
	return problem.Sources[0]
}

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 0)) }

func pick[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// requireRows pages from request to the end.
func requireRows(t testing.TB, node *Engine, request api.SearchRequest) (rows []api.Row) {
	t.Helper()
	for range maxTestPages {
		page := requirePage(t, node, request)
		if rows = append(rows, page.Rows...); page.NextPageToken == "" {
			return rows
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	require.FailNow(t, "walk did not end")
	return nil
}

// requireEachRowOnce requires that rows holds each of expected once, and each of consumed only if it is marked.
func requireEachRowOnce(t testing.TB, expected []string, rows []api.Row, consumed ...string) {
	t.Helper()
	counts := map[string]int{}
	for index, name := range listRowNames(rows) {
		counts[name]++
		require.False(t, slices.Contains(consumed, name) && !rows[index].MayRepeat, "%s repeats without a mark", name)
	}
	for _, name := range expected {
		require.Equal(t, 1, counts[name], name)
	}
}
