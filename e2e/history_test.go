package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/workload/history"
	"github.com/fedsearch/fedsearch/internal/sim/workload/oracle"
)

func TestNoPromiseBreaksOnSixtyLiveSourcesWhileNodesFail(t *testing.T) {
	historyPath := filepath.Join(t.TempDir(), "history.jsonl")
	result := runWorkloadCommand(t, "run", "--history", historyPath, "--walks", "24", "--warm-up", "1s", "--duration", "21s",
		"--set", "federation.min_round_trip=10ms", "--set", "federation.max_round_trip=40ms", "../workloads/live.yaml")
	assert.Zero(t, result.ViolationCount)

	checkResult, err := history.Check(historyPath)
	require.NoError(t, err)
	var summary strings.Builder
	require.NoError(t, checkResult.Write(&summary))
	t.Log(summary.String())
	assert.Empty(t, checkResult.Violations)
	// No source has a fault, but a busy machine can delay one. The oracle has checked the lost positions.
	for code, names := range checkResult.FailedSources {
		isDelay := code == api.SourceTimeout || code == api.SourceRateLimited
		assert.True(t, isDelay || oracle.IsLostPosition(code), "sources without a fault are named with %s: %v", code, names)
	}
	assert.LessOrEqual(t, checkResult.OverloadedCount, checkResult.ResumeCount/10, "refusals with overloaded")
	for name, count := range map[string]int{
		"replays": checkResult.ReplayCount, "ends": checkResult.EndCount, "order comparisons": checkResult.OrderComparisonCount,
		"pages after a node failed": checkResult.RetriedCount, "pages after a change": checkResult.ResumeAfterChangeCount,
	} {
		assert.Positive(t, count, "the history has no %s", name)
	}
}
