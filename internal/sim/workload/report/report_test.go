package report_test

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

func newResult(shard, shardCount int) *report.Result {
	return &report.Result{
		Workload: "example", Shards: []int{shard}, ShardCount: shardCount, StartTime: time.Unix(1000, 0).UTC(), DurationSeconds: 2,
		Groups: []*report.Group{report.NewGroup("walks", 10, 300*time.Millisecond)},
	}
}

func TestHistogramRoundsUpToFourDigits(t *testing.T) {
	histogram := report.Histogram{}
	for _, latency := range []time.Duration{1, 9999 * time.Microsecond, 300_001 * time.Microsecond, 12_340_001 * time.Microsecond} {
		histogram.Add(latency)
	}
	assert.Equal(t, report.Histogram{1: 1, 9999: 1, 300_100: 1, 12_350_000: 1}, histogram)
}

func TestFastRefusalsRankAsSlowest(t *testing.T) {
	result := newResult(0, 1)
	for index := range 995 {
		result.Groups[0].Add(report.Sample{Outcome: report.OutcomeServed, Latency: time.Duration(index+1) * time.Millisecond, RoundTrip: 150 * time.Millisecond, Floor: 300 * time.Millisecond, IsResume: true})
	}
	for range 5 {
		result.Groups[0].Add(report.Sample{Outcome: report.OutcomeOverloaded, ErrorCode: "overloaded", Latency: time.Millisecond, Floor: time.Second, IsResume: true})
	}
	summary := result.Summarize().Groups[0]
	assert.Equal(t, report.Percentiles{P50: new(500.0), P99: new(990.0)}, summary.Percentiles)
	assert.Equal(t, new(1.0), summary.ByOutcome[report.OutcomeOverloaded].Worst)
	assert.Equal(t, new(995.0), summary.ByOutcome[report.OutcomeServed].Worst)

	var text strings.Builder
	require.NoError(t, result.WriteMarkdown(&text, true))
	assert.Contains(t, strings.Join(strings.Fields(text.String()), " "), "| 300 | 500.0 | 990.0 | unserved | unserved | 1.67 | 3.30 | 6.57 | - | 5 |")
}

func TestMergedShardFilesEqualOneRun(t *testing.T) {
	whole, shards := newResult(0, 1), []*report.Result{newResult(0, 2), newResult(1, 2)}
	whole.Sources = &report.SourceUsage{RequestCount: 9000, RowCount: 90_000}
	shards[0].Sources = whole.Sources
	random := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		sample := report.Sample{
			StartOffset: time.Duration(random.Int64N(2e9)), Latency: time.Duration(random.ExpFloat64() * 3e8),
			Outcome: report.OutcomeServed, RowCount: 50, NeededRowCount: 60,
		}
		if random.IntN(300) == 0 {
			sample.Outcome = report.OutcomeRefused
		}
		whole.Groups[0].Add(sample)
		shards[random.IntN(2)].Groups[0].Add(sample)
	}
	assert.Nil(t, shards[0].Summarize().Cost.SourceRequestsPerPage, "one shard lacks the page count of the other")

	var encoded bytes.Buffer
	require.NoError(t, report.WriteJSON(&encoded, shards...))
	path := filepath.Join(t.TempDir(), "results.jsonl")
	require.NoError(t, os.WriteFile(path, encoded.Bytes(), 0o600))
	decoded, err := report.ReadFile(path)
	require.NoError(t, err)
	merged, err := report.Merge(decoded)
	require.NoError(t, err)
	require.Len(t, merged, 1)
	assert.Equal(t, whole.Summarize(), merged[0].Summarize())
}

func TestMergeRejectsResultsOfDifferentRuns(t *testing.T) {
	_, err := report.Merge([]*report.Result{newResult(0, 2), newResult(0, 2)})
	require.ErrorContains(t, err, "shard 0 is given twice")

	later := newResult(1, 2)
	later.StartTime = later.StartTime.Add(time.Minute)
	_, err = report.Merge([]*report.Result{newResult(0, 2), later})
	require.ErrorContains(t, err, "differ in start time")
}

func TestComparisonShowsTheMedianAndTheWorstRun(t *testing.T) {
	build := report.Build{Name: "candidate"}
	for _, sample := range []report.Sample{
		{Outcome: report.OutcomeServed, Latency: 400 * time.Millisecond}, {Outcome: report.OutcomeServed, Latency: 300 * time.Millisecond}, {Outcome: report.OutcomeFailed},
	} {
		result := newResult(0, 1)
		sample.Floor, sample.IsResume = 200*time.Millisecond, true
		result.Groups[0].Add(sample)
		build.Results = append(build.Results, result)
	}
	var text strings.Builder
	require.NoError(t, report.WriteComparison(&text, []report.Build{{Name: "baseline"}, build}))
	table := strings.Join(strings.Fields(text.String()), " ")
	assert.Contains(t, table, "| example | walks | baseline | 0 | - |")
	assert.Contains(t, table, "| example | walks | candidate | 3 | 400 (unserved) | 400 (unserved) | 2.00 (unserved) |")
}

func TestLatePagesAreGroupedByCause(t *testing.T) {
	result := newResult(0, 1)
	for _, sample := range []report.Sample{
		{Latency: 1100 * time.Millisecond, Cause: "source", SlowestSource: "mail"},
		{Latency: 2 * time.Second, Cause: "connect", SlowestSource: "mail"},
		{Latency: 2 * time.Second, Cause: "queue", SlowestSource: "mail"},
		{Latency: 2 * time.Second, Cause: "queue", SlowestSource: "tickets"},
		{Latency: 2 * time.Second, Cause: "queue", SlowestSource: "tickets"},
	} {
		sample.Outcome = report.OutcomeServed
		sample.Floor = time.Second
		result.Groups[0].Add(sample)
	}
	var text strings.Builder
	require.NoError(t, result.WriteMarkdown(&text, false))
	assert.Contains(t, strings.Join(strings.Fields(text.String()), " "),
		"--- | | walks | connect | 1 | 20.00% | mail (1) | | walks | queue | 3 | 60.00% | tickets (2) | | cost")
}

func TestBreakdownSeparatesTheSlowestResumesOfAllShards(t *testing.T) {
	shards := []*report.Result{newResult(0, 2), newResult(1, 2)}
	for index := range 200 {
		sample := report.Sample{
			Outcome: report.OutcomeServed, IsResume: true, Floor: 300 * time.Millisecond, Latency: 303 * time.Millisecond, RoundTripCount: 1,
			Parts: &report.TimeParts{Transfer: time.Millisecond, Compute: 2 * time.Millisecond, Wait: 300 * time.Millisecond},
		}
		if index < 2 {
			sample.Latency, sample.RoundTripCount, sample.Node = 900*time.Millisecond, 1+index, "http://slow"
			sample.Parts = &report.TimeParts{Queue: 100 * time.Millisecond, Connect: 200 * time.Millisecond, Wait: 600 * time.Millisecond}
		}
		shards[index%2].Groups[0].Add(sample)
	}
	merged, err := report.Merge(shards)
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, merged[0].WriteMarkdown(&text, false))
	tables := strings.Join(strings.Fields(text.String()), " ")
	assert.Contains(t, tables, "| 0-50% | 198 | 1.01 | 303.0 | 300.0 | 1.0 | 2.0 | 0.0 | 0.0 | 300.0 | 0% |")
	assert.Contains(t, tables, "| 99-100% | 2 | 3.00 | 900.0 | 300.0 | 0.0 | 0.0 | 100.0 | 200.0 | 600.0 | 50% |")
	assert.Contains(t, tables, "| walks | 1 | http://slow | 100% |")
}
