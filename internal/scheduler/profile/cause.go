package profile

import (
	"cmp"
	"slices"

	"github.com/fedsearch/fedsearch/api"
)

const (
	// slowReplyMS is above the round trip of any link, so a longer wait for one reply is the source's own time.
	slowReplyMS = 1000
	// minScanRowCount and minScanRequestCount are more than one source needs to fill the largest page with matches.
	minScanRowCount     = 2 * api.MaxPageSize
	minScanRequestCount = 100
)

// classifyDelay sets the SlowestSource and the Cause of described: the largest part of its duration.
func classifyDelay(described *api.Profile) {
	var slowest api.SourceProfile
	nodeMS := described.DurationMS - described.QueueMS
	for _, source := range described.Sources {
		nodeMS -= source.BlockedMS
		// A source that was only read ahead has not delayed the page, however slow it is.
		if source.BlockedMS > 0 && source.SumMilliseconds() >= slowest.SumMilliseconds() {
			slowest = source
		}
	}
	nodeMS += max(slowest.BlockedMS-slowest.SumMilliseconds(), 0)
	type part struct {
		cause        api.Cause
		milliseconds float64
	}
	largest := slices.MaxFunc([]part{
		{api.CauseNode, nodeMS},
		{classifyWait(&slowest), slowest.WaitMS},
		{api.CauseQueue, described.QueueMS + slowest.QueueMS},
		{api.CauseConnect, slowest.ConnectMS},
	}, func(left, right part) int { return cmp.Compare(left.milliseconds, right.milliseconds) })
	described.SlowestSource = slowest.Source
	described.Cause = largest.cause
}

// classifyWait says whether the wait for the replies of source is due to their number or to the time of each.
func classifyWait(source *api.SourceProfile) api.Cause {
	hasQuickRoundTrips := source.RoundTrips > 1 && source.WaitMS < slowReplyMS*float64(source.RoundTrips)
	if hasQuickRoundTrips || source.Rows >= minScanRowCount || source.Requests >= minScanRequestCount {
		return api.CauseScan
	}
	return api.CauseSource
}
