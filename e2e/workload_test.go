package e2e

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/workload/history"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

// runWorkloadCommand runs a subcommand of "fedsearch workload" that must succeed, and returns its one result.
func runWorkloadCommand(t *testing.T, subcommand string, arguments ...string) *report.Result {
	t.Helper()
	path := filepath.Join(t.TempDir(), "result.jsonl")
	output, err := runCommand(t, append([]string{"workload", subcommand, "--json", path}, arguments...)...)
	require.NoError(t, err, output)
	results, err := report.ReadFile(path)
	require.NoError(t, err)
	require.Len(t, results, 1)
	return results[0]
}

// The faults follow the clock. With until_reported and min_ends, a slow machine still meets an outage and the end of a search.
func TestNoPromiseBreaksWhileNodesAndSourcesFailUnderLoad(t *testing.T) {
	workloadPath := writeFile(t, "faults.yaml", `
federation:
  preset: mixed
  source_count: 8
  min_round_trip: 2ms
  max_round_trip: 10ms
  defaults: {row_count: 400}
  engine: {source_timeout: 1s}
engines: {count: 3, cores: 1}
warm_up: 500ms
duration: 6s
attempt_timeout: 2s
groups:
  - {walks: 6, min_ends: 1, replay_fraction: 0.3, variants: 2, queries: &queries {"custodian:$custodian": 1, otter: 1}}
  - {walks: 3, page_size: 10, start_page: 3, variants: 2, queries: *queries}
  - {walks: 3, allow_incomplete: true, queries: *queries}
  - {walks: 3, allow_incomplete: true, order: newest, queries: *queries}
  - {walks: 1, mode: export, queries: {heron: 1}}
faults:
  - {at: 500ms, for: 1s, action: kill, engines: [0]}
  - {at: 1s, for: 500ms, action: pause, engines: [1]}
  - {at: 2s, action: restart, engines: [2]}
  - {at: 4s, for: 300ms, action: kill, engines: [0, 1, 2]}
  - {at: 2s, for: 1s, every: 3s, source_fault: {kind: unreachable}, sources: [3], until_reported: true}
  - {at: 0s, for: 3s, source_fault: {kind: cut_body, probability: 0.2}, sources: [3, 6]}
`)
	historyPath := filepath.Join(t.TempDir(), "history.jsonl")
	result := runWorkloadCommand(t, "run", "--history", historyPath, workloadPath)
	assert.Zero(t, result.ViolationCount)

	checkResult, err := history.Check(historyPath)
	require.NoError(t, err)
	assert.Empty(t, checkResult.Violations)
	named := slices.Concat(checkResult.FailedSources[api.SourceUnreachable], checkResult.FailedSources[api.SourceInvalidResponse])
	assert.Subset(t, []string{"mail-03", "mail-06"}, named, "a failed owner is not a failed source")
	for name, count := range map[string]int{
		"replays": checkResult.ReplayCount, "ends": checkResult.EndCount, "order comparisons": checkResult.OrderComparisonCount,
		"pages after a node failed": checkResult.RetriedCount, "named failures": checkResult.NamedFailureCount,
	} {
		assert.Positive(t, count, "the history has no %s", name)
	}
}

func TestKillWaitsForARestartOfTheSameNode(t *testing.T) {
	workloadPath := writeFile(t, "overlap.yaml", `
federation: {source_count: 2, max_round_trip: 1ms}
engines: {count: 2, cores: 1}
warm_up: 0s
duration: 1s
groups:
  - {walks: 1, queries: {"*": 1}}
faults:
  - {at: 0s, every: 100ms, action: restart, engines: [1]}
  - {at: 10ms, for: 50ms, every: 110ms, action: kill, engines: [1]}
`)
	assert.Zero(t, runWorkloadCommand(t, "run", workloadPath).ViolationCount)
}

func TestWorkloadAndProbeDriveARunningCluster(t *testing.T) {
	c := startCluster(t, `{source_count: 6, max_round_trip: 1ms}`)
	federationPath := filepath.Join(t.TempDir(), "federation.yaml")
	require.NoError(t, c.federation.Save(federationPath))
	var addresses, adminAddresses []string
	for _, source := range c.Sources {
		addresses, adminAddresses = append(addresses, source.Address), append(adminAddresses, source.Admin.Address)
	}
	common := []string{"--federation", federationPath, "--source-admins", strings.Join(adminAddresses, ","), "--warm-up", "0s", "--duration", "1s"}

	workloadPath := writeFile(t, "deep.yaml", `groups: [{walks: 2, start_page: 500, variants: 1, queries: {heron: 1}}]`)
	run := runWorkloadCommand(t, "run", append(common, "--engines", strings.Join(c.ListEngineURLs(), ","), workloadPath)...)
	require.NotNil(t, run.Engines)
	assert.Positive(t, run.Engines.PeakResidentBytes)

	probe := runWorkloadCommand(t, "probe", append(common, "--rate", "50", "--sources", strings.Join(addresses, ","))...)
	for _, result := range []*report.Result{run, probe} {
		group := result.Groups[0]
		assert.Positive(t, group.RowCount, result.Workload)
		assert.Equal(t, 50*group.CountPages(report.Outcomes...), group.RowCount, result.Workload)
		assert.Positive(t, result.Sources.RowCount, result.Workload)
	}
}
