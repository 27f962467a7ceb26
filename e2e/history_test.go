package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/workload/history"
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
	assert.Empty(t, checkResult.FailedSources[api.SourceUnreachable], "a failed owner is not a failed source")
	assert.Empty(t, checkResult.FailedSources[api.SourceInvalidResponse])
	for name, count := range map[string]int{
		"replays": checkResult.ReplayCount, "ends": checkResult.EndCount, "order comparisons": checkResult.OrderComparisonCount,
		"pages after a node failed": checkResult.RetriedCount, "pages after a change": checkResult.ResumeAfterChangeCount,
	} {
		assert.Positive(t, count, "the history has no %s", name)
	}
}
