package workload_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/sim/workload"
	"github.com/fedsearch/fedsearch/internal/sim/workload/history"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

func matchAll(*decodedRow) bool { return true }

func resolveFederation(t *testing.T, rowCount int) *federation.Federation {
	t.Helper()
	sources, err := (&federation.Spec{SourceCount: 3, Defaults: federation.Settings{"row_count": rowCount}}).Resolve()
	require.NoError(t, err)
	return sources
}

// serviceTime is the latency of every reply, on the fake clock.
const serviceTime = 100 * time.Millisecond

// handlerTransport calls a handler in place of a connection, so that a run can use the clock of synctest.
type handlerTransport struct{ http.Handler }

func (h handlerTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	time.Sleep(serviceTime)
	recorder := httptest.NewRecorder()
	h.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

// runGroups runs the groups of a workload file for 10 s of fake time, and checks the history.
func runGroups(t *testing.T, sources *federation.Federation, engine http.Handler, groups string, schedule workload.Schedule) (result *report.Result, checkResult *history.CheckResult) {
	t.Helper()
	spec, err := workload.ParseSpec([]byte("{warm_up: 1s, duration: 10s, groups: [" + groups + "]}"))
	require.NoError(t, err)
	options := workload.Options{Schedule: schedule, HistoryPath: filepath.Join(t.TempDir(), "history.jsonl"), Transport: handlerTransport{engine}}
	synctest.Test(t, func(t *testing.T) {
		target := &workload.Target{Federation: sources, BalancerURLs: []string{"http://first.test", "http://second.test"}}
		result, err = workload.Run(t.Context(), spec, target, options)
		require.NoError(t, err)
	})
	checkResult, err = history.Check(options.HistoryPath)
	require.NoError(t, err)
	return result, checkResult
}

func TestOracleAgreesWithFiltersOnRenderedRows(t *testing.T) {
	sources := resolveFederation(t, 200)
	day := time.Date(2023, 6, 1, 0, 0, 0, 0, time.UTC)
	filters := map[string]func(*decodedRow) bool{
		"*":                           matchAll,
		"unicorn":                     func(*decodedRow) bool { return false },
		"custodian:BOB OR text:otter": func(r *decodedRow) bool { return r.Custodian == "bob" || strings.Contains(r.Text, " otter") },
		"custodian:a* -heron":         func(r *decodedRow) bool { return r.Custodian[0] == 'a' && !strings.Contains(r.Text, " heron") },
		"NOT (amount<1000 AND status:closed)": func(r *decodedRow) bool {
			return r.Amount == nil || *r.Amount >= 1000 || r.Status != "closed"
		},
		"time<=2023-05-31 OR time>2025-06-01T00:00:00Z": func(r *decodedRow) bool { return r.Time.Before(day) || r.Time.After(day.AddDate(2, 0, 0)) },
	}
	for query, matches := range filters {
		for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
			t.Run(fmt.Sprint(query, " ", order), func(t *testing.T) {
				group := fmt.Sprintf("{walks: 1, order: %s, page_size: 100, think_time: {min: 1s, max: 1s}, queries: {%q: 1}}", order, query)
				result, checkResult := runGroups(t, sources, newReferenceEngine(t, sources, order, matches), group, workload.Schedule{})
				assert.Empty(t, result.Violations)
				assert.Empty(t, checkResult.Violations)
				assert.Positive(t, checkResult.EndCount)
			})
		}
	}
}

func TestEachCorruptionBreaksItsPromise(t *testing.T) {
	var requestCount atomic.Int64
	swapSources := func(page *api.Page) {
		index := slices.IndexFunc(page.Rows, func(row api.Row) bool { return row.Source != page.Rows[0].Source })
		page.Rows[index-1], page.Rows[index] = page.Rows[index], page.Rows[index-1]
	}
	cases := []struct {
		name, order, detail string
		promise             oracle.Promise
		corrupt             func(*api.Page)
	}{
		{"gap", "interleave", "expected index", oracle.PromiseExactlyOnce, func(p *api.Page) { p.Rows, p.StopReason = p.Rows[1:], api.StopScanLimit }},
		{"repetition", "interleave", "expected index", oracle.PromiseExactlyOnce, func(p *api.Page) { p.Rows[1] = p.Rows[0] }},
		{"content", "interleave", "differ from the source's", oracle.PromiseExactlyOnce, func(p *api.Page) { p.Rows[3].Fields = p.Rows[4].Fields }},
		{"source", "interleave", "not searched", oracle.PromiseExactlyOnce, func(p *api.Page) { p.Rows[0].Source = "other" }},
		{"offset", "interleave", "row_offset is", oracle.PromiseExactlyOnce, func(p *api.Page) { p.RowOffset++ }},
		{"early end", "interleave", "was skipped", oracle.PromiseExactlyOnce, func(p *api.Page) { p.NextPageToken, p.StopReason = "", api.StopEnd }},
		{"short page", "interleave", "stop_reason page_full", oracle.PromiseExactlyOnce, func(p *api.Page) { p.Rows = p.Rows[:5] }},
		{"time order", "oldest", "out of order", oracle.PromiseExactlyOnce, swapSources},
		{"false late mark", "oldest", "marked late", oracle.PromiseExactlyOnce, func(p *api.Page) { p.Rows[0].Late = true }},
		{"omitted source", "oldest", "was skipped", oracle.PromiseExactlyOnce, func(p *api.Page) {
			omitted := p.Rows[0].Source
			p.Rows, p.StopReason = slices.DeleteFunc(p.Rows, func(row api.Row) bool { return row.Source == omitted }), api.StopScanLimit
		}},
		{"unstable body", "interleave", "body", oracle.PromiseSamePage, func(p *api.Page) { p.RowsScanned = requestCount.Add(1) }},
		{"unrequested incomplete page", "interleave", "without allow_incomplete", oracle.PromiseNamedFailure, func(p *api.Page) { p.Complete = false }},
	}
	sources := resolveFederation(t, 200)
	engine := newReferenceEngine(t, sources, api.OrderOldest, matchAll)
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			engine.corrupt = c.corrupt
			group := fmt.Sprintf(`{walks: 1, order: %s, replay_fraction: 1, think_time: {min: 2s, max: 2s}, queries: {"*": 1}}`, c.order)
			result, checkResult := runGroups(t, sources, engine, group, workload.Schedule{})
			require.NotEmpty(t, result.Violations)
			assert.Contains(t, result.Violations[0], c.detail)
			assert.Positive(t, result.Groups[0].CountPages(report.OutcomeWrong))
			assert.Positive(t, checkResult.ViolationCounts[c.promise])
		})
	}

	t.Run("order that depends on the page size", func(t *testing.T) {
		engine.corrupt = func(page *api.Page) {
			if len(page.Rows) == 50 {
				swapSources(page)
			}
		}
		groups := `{walks: 1, page_size: 25, queries: {"*": 1}}, {walks: 1, page_size: 50, queries: {"*": 1}}`
		result, checkResult := runGroups(t, sources, engine, groups, workload.Schedule{})
		assert.Empty(t, result.Violations, "each walk alone is a valid interleave")
		require.NotEmpty(t, checkResult.Violations)
		assert.Contains(t, checkResult.Violations[0], "differ in the order")
	})
}

func TestRefusalsAndRetriesCountAgainstLatency(t *testing.T) {
	sources := resolveFederation(t, 200)
	engine := newReferenceEngine(t, sources, api.OrderOldest, matchAll)
	var requestCount atomic.Int64
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Host == "second.test":
			http.Error(writer, "no backend", http.StatusBadGateway)
		case requestCount.Add(1)%10 == 0:
			writer.WriteHeader(http.StatusServiceUnavailable)
			_ = json.NewEncoder(writer).Encode(api.NewProblem(api.CodeOverloaded, "the queue is full"))
		default:
			engine.ServeHTTP(writer, request)
		}
	})
	result, checkResult := runGroups(t, sources, handler, `{walks: 2, page_size: 5, queries: {"*": 1}}`, workload.Schedule{})
	assert.Empty(t, result.Violations)
	assert.Positive(t, checkResult.RetriedCount)
	summary := result.Summarize().Groups[0]
	assert.Nil(t, summary.P99, "a tenth of the pages were refused")
	assert.Equal(t, new(200.0), summary.ByOutcome[report.OutcomeServed].Worst, "the failed attempt counts")
	assert.Equal(t, summary.UnservedCount, result.Groups[0].ErrorCounts["overloaded"])
}

func TestShardsSeekDeepStartsAndMerge(t *testing.T) {
	sources := resolveFederation(t, 3600)
	engine := newReferenceEngine(t, sources, api.OrderOldest, matchAll)
	var shallowPageCount atomic.Int64
	engine.corrupt = func(page *api.Page) {
		if len(page.Rows) == 10 && page.RowOffset < 10_100 {
			shallowPageCount.Add(1)
		}
	}
	const group = `{walks: 5, start_page: 1041, page_size: 10, queries: {"*": 1}}`
	startTime := time.Date(2000, 1, 1, 0, 1, 0, 0, time.UTC) // One minute after the start of the fake clock.
	var results []*report.Result
	for shard := range 2 {
		result, checkResult := runGroups(t, sources, engine, group, workload.Schedule{Shard: shard, ShardCount: 2, StartTime: startTime})
		assert.Empty(t, checkResult.Violations)
		results = append(results, result)
	}
	merged, err := report.Merge(results)
	require.NoError(t, err)
	assert.Empty(t, merged[0].Violations)
	assert.Zero(t, shallowPageCount.Load())
	assert.Equal(t, 5, merged[0].Groups[0].WalkCount)
	assert.Equal(t, 50.0, merged[0].Summarize().Groups[0].PagesPerSecond)
}

func TestExportIsCheckedToItsEnd(t *testing.T) {
	sources := resolveFederation(t, 600)
	engine := newReferenceEngine(t, sources, api.OrderOldest, matchAll)
	const group = `{walks: 1, mode: export, think_time: {min: 5s, max: 5s}, queries: {"*": 1}}`
	result, checkResult := runGroups(t, sources, engine, group, workload.Schedule{})
	assert.Empty(t, result.Violations)
	assert.Positive(t, checkResult.EndCount)
	assert.Equal(t, 1800*checkResult.EndCount, checkResult.RowCount)

	engine.rows = slices.Delete(engine.rows, 1000, 1001)
	result, _ = runGroups(t, sources, engine, group, workload.Schedule{})
	assert.NotEmpty(t, result.Violations)
}

func TestWalkContinuesToItsMinimumOfEnds(t *testing.T) {
	sources := resolveFederation(t, 200)
	engine := newReferenceEngine(t, sources, api.OrderOldest, matchAll)
	for _, endCount := range []int{0, 2} {
		group := fmt.Sprintf(`{walks: 1, order: oldest, min_ends: %d, think_time: {min: 5s, max: 5s}, queries: {"*": 1}}`, endCount)
		_, checkResult := runGroups(t, sources, engine, group, workload.Schedule{})
		assert.Equal(t, endCount, checkResult.EndCount)
	}
}
