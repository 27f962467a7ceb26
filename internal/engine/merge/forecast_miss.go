package merge

import (
	"math"
)

// Once a forecast of a time order has failed, the shares of earlier pages are outdated, as at the start of a burst. The
// replies of this page show the present rate of each source. journal/decisions/late-pages.md has the measurements.

// extrapolationMargin is the number of standard deviations that is added to the matches which that rate implies.
const extrapolationMargin = 2

// extrapolateReplies raises forecasts to the matches that each source has among the next rowCount rows, if all keep the
// rate of their last replies. forecasts is in the order of the heads.
func (m *timeMerge) extrapolateReplies(forecasts []headForecast, rowCount int) {
	if m.missCount == 0 || len(forecasts) == 0 {
		return
	}
	start := m.heads[forecasts[0].index].Key
	if !start.HasValue() {
		return
	}
	accruals := make([]accrual, len(forecasts))
	for rank, forecast := range forecasts {
		offset := measureSpan(start, m.heads[forecast.index].Key)
		accruals[rank] = accrual{offset: offset, atHead: 1, rate: m.inputs[forecast.index].measureMatchRate()}
	}
	end := findOffset(accruals, float64(rowCount))
	for rank := range forecasts {
		forecast := &forecasts[rank]
		if accruals[rank].rate == 0 || m.plan.Sources[forecast.index].HasTightQuota {
			continue
		}
		expected := min(accruals[rank].countBefore(end), float64(rowCount))
		count := min(int64(expected+float64(extrapolationMargin*math.Sqrt(expected)))+2, int64(rowCount)+1)
		if count > forecast.matchCount {
			forecast.matchCount, forecast.repeats, forecast.isNear = count, max(forecast.repeats, expected), true
		}
	}
}

// measureMatchRate returns the matches of the last batch for each unit of Key.Major, or zero if that is unknown.
func (i *input) measureMatchRate() float64 {
	if i.batch == nil || len(i.batch.Matches) < 2 || !i.batch.Matches[0].Key.HasValue() {
		return 0
	}
	matches := i.batch.Matches
	return float64(len(matches)-1) / (measureSpan(matches[0].Key, matches[len(matches)-1].Key) + 1)
}
