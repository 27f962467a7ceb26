package workload_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/workload"
	"github.com/fedsearch/fedsearch/internal/sim/workload/report"
)

func TestOpenLoopKeepsItsRateAndCountsArrivalsWithoutAWalk(t *testing.T) {
	sources := resolveFederation(t, 200)
	const search = `order: oldest, page_size: 1, queries: {"*": 1}`
	result, _ := runGroups(t, sources, newReferenceEngine(t, sources, api.OrderOldest, matchAll),
		"{walks: 50, rate: 40, "+search+"}, {walks: 1, rate: 40, "+search+"}, {walks: 50, rate: 40, rate_duration: 6s, "+search+"}",
		workload.Schedule{})
	assert.Empty(t, result.Violations)
	enough, few, ended := result.Groups[0], result.Groups[1], result.Groups[2]
	assert.InDelta(t, 400, enough.CountPages(report.OutcomeServed), 60)
	assert.Zero(t, enough.CountUnservedPages())
	assert.InDelta(t, 400, few.CountPages(report.Outcomes...), 60)
	assert.Greater(t, few.ErrorCounts["no_idle_walk"], int64(250))
	assert.Len(t, ended.Timeline, 5)
}

func TestOpenLoopRampsToItsFinalRate(t *testing.T) {
	sources := resolveFederation(t, 200)
	result, _ := runGroups(t, sources, newReferenceEngine(t, sources, api.OrderOldest, matchAll),
		`{walks: 200, rate: 20, final_rate: 220, order: oldest, page_size: 1, queries: {"*": 1}}`, workload.Schedule{})
	group := result.Groups[0]
	assert.InDelta(t, 1200, group.CountPages(report.OutcomeServed), 120)
	assert.InDelta(t, 30, group.Timeline[0].Served.Count(), 20)
	assert.InDelta(t, 210, group.Timeline[9].Served.Count(), 50)
}
