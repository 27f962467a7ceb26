package merge

import (
	"math"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// A gateway serves a demand in one round trip however many requests it takes, and only its batches tell whether it rejects rows.

const (
	// rejectedRowFactor bounds the rows that a gateway scans for each that a forecast has taken for a match.
	rejectedRowFactor = 4
	// largeSiteShare is the share of the sources from which a site reads for a whole page, whatever the pace.
	largeSiteShare = 0.4
	// siteSpareShare is the share of a page by which the turns at sites exceed their forecast.
	siteSpareShare = 0.2
	// In a scan without a horizon, a site reads for scanShareFactor times its share of the page and spareScanMatches more, within
	// its share of scanRowsPerPage.
	scanShareFactor, spareScanMatches, scanRowsPerPage = 6, 10, MaxScannedRows
	// Once a forecast has failed, a further round trip to a site costs more than unused rows there. siteSearchGrowth replaces
	// searchGrowth, and missedRowFactor multiplies the demands of filtered sources.
	siteSearchGrowth, missedRowFactor = 3, 2
)

func (w *Walk) isAtSite(index int) bool {
	return w.options.GetSiteShare != nil && w.options.GetSiteShare(index) > 0
}

func (w *Walk) getSearchGrowth() float64 {
	if w.options.GetSiteShare != nil {
		return siteSearchGrowth
	}
	return searchGrowth
}

// guessSiteFilters lets the forecasts take a source behind a gateway for unfiltered if it pushes its whole filter, and has
// rejected no row so far.
func (w *Walk) guessSiteFilters() {
	for index, planned := range w.plan.Sources {
		if planned.IsFiltered && planned.IsPrefiltered && w.state.Sources[index].RowsPerMatch == 0 && w.isAtSite(index) {
			w.setFiltered(index, false)
		}
	}
}

// learnSiteFilter replaces the guess for the source at index by what batch says, before any of its rows is consumed.
func (w *Walk) learnSiteFilter(index int, batch *iterator.Batch) {
	if w.storedPlan.Sources[index].IsFiltered && w.plan.Sources[index].IsFiltered == batch.IsUnfiltered {
		w.setFiltered(index, !batch.IsUnfiltered)
	}
}

func (w *Walk) setFiltered(index int, isFiltered bool) {
	if w.storedPlan.Sources[index].KeepsFilteredTurns {
		return
	}
	if w.plan == w.storedPlan {
		w.plan = new(*w.storedPlan)
		w.plan.Sources = slices.Clone(w.plan.Sources)
	}
	w.plan.Sources[index] = new(*w.plan.Sources[index])
	w.plan.Sources[index].IsFiltered = isFiltered
}

// countSiteSpares returns the matches that the first forecast of a page adds if its turns read a gateway. They cost a request
// on a local network, and make a second round trip to a site less likely.
func (f *turnForecast) countSiteSpares() int {
	walk := f.walk
	if walk.options.ReadAhead > 0 || walk.scannedRows > 0 || walk.missCount > 0 || walk.state.RowOffset == 0 ||
		walk.getWalkRowsPerMatch() >= minScanRowsPerMatch {
		return 0
	}
	for index, forecast := range f.sources {
		if forecast.rowCount > 0 && walk.isAtSite(index) {
			return max(turnMatches, int(siteSpareShare*float64(walk.pageSize)))
		}
	}
	return 0
}

// widenSiteDemand returns demand, for the source at index, with what else the page may need of a gateway.
func (w *Walk) widenSiteDemand(index int, demand iterator.Demand) iterator.Demand {
	if !w.plan.Sources[index].IsFiltered && w.inputs[index].batch == nil {
		demand.MinMatchCount = demand.MinRowCount
		demand.MaxRowCount = max(rejectedRowFactor*demand.MinRowCount, int64(w.plan.Sources[index].Window))
	}
	if w.plan.Sources[index].IsFiltered && w.isSlotless != nil && w.isSlotless[index] && w.plan.HasWindow { // It reads its first turn.
		demand.MinMatchCount, demand.MaxRowCount = 1, int64(w.plan.Sources[index].Window)
	}
	if planned := w.plan.Sources[index]; w.missCount > 0 && planned.IsFiltered && !planned.HasTightQuota {
		demand.MinRowCount *= missedRowFactor
	}
	if w.inputs[index].requestedRows == 0 && w.missCount == 0 && w.scannedRows == 0 {
		demand.Goal, demand.PageLimit = w.getSiteGoal(index), w.getPageLimit(index)
	}
	return demand
}

// getPageLimit returns the limit of the first demand of the source at index.
func (w *Walk) getPageLimit(index int) iterator.PageLimit {
	if !w.options.AllowsWithholding {
		return iterator.PageLimit{}
	}
	limit := iterator.PageLimit{MatchCount: w.pageSize, Horizon: w.provenHorizon}
	if w.plan.Order != api.OrderInterleave {
		return limit
	}
	limit.TurnRank = 1 + (index-w.state.Turn+len(w.inputs))%len(w.inputs)
	planned, state := w.plan.Sources[index], &w.state.Sources[index]
	if planned.IsFiltered || planned.FixedPageSize || state.RescanCount > 0 || w.isSlotless != nil && w.isSlotless[index] {
		return limit
	}
	limit.TurnRows = w.getTurnLength(index, 0, 0)
	switch limit.FirstTurnRows = limit.TurnRows; {
	case w.isOpening(index):
		limit.FirstTurnRows = getMatchLimit(0)
	case index == w.state.Turn:
		limit.FirstTurnRows = max(limit.TurnRows-w.state.TurnRows, 0)
	}
	return limit
}

// getSiteGoal returns the goal of the first demand of the source at index. Later demands share their requests by chance.
func (w *Walk) getSiteGoal(index int) iterator.Goal {
	goal, planned := w.siteGoal, w.plan.Sources[index]
	if planned.HasTightQuota || !goal.IsByKey && (!planned.IsFiltered || w.state.RowOffset > 0) {
		return iterator.Goal{}
	}
	goal.MatchCount = int64(w.pageSize) + 1
	share := w.options.GetSiteShare(index)
	goal.MaxRowCount = int64(min(share/largeSiteShare, 1) * MaxScannedRows)
	switch {
	case share >= largeSiteShare:
		goal.Horizon = w.provenHorizon
		if !goal.IsByKey { // The turns leave some of the matches that were read for the next page.
			goal.MatchCount += int64(matchMargin * math.Sqrt(float64(w.pageSize)))
		}
	case planned.IsFiltered && !goal.Horizon.HasValue(): // If each site scanned for a whole page, most of that would be unused.
		goal.MatchCount = min(goal.MatchCount, int64(scanShareFactor*share*float64(w.pageSize))+spareScanMatches)
		goal.MaxRowCount = int64(share * scanRowsPerPage)
	}
	return goal
}

// setSiteHorizon records a key that the page cannot pass, or in a scan one that it is unlikely to.
func (m *timeMerge) setSiteHorizon() {
	least := m.findLeastHead()
	if m.options.GetSiteShare == nil || m.options.ReadAhead > 0 || least < 0 {
		return
	}
	if m.hasStoredHorizon() {
		m.provenHorizon = m.start.Horizon
	} else {
		m.provenHorizon = m.findHorizon(m.pageSize + 1).Key
	}
	m.siteGoal = iterator.Goal{IsByKey: true, Horizon: m.provenHorizon}
	if m.hasStoredHorizon() || m.getWalkRowsPerMatch() < minScanRowsPerMatch {
		return
	}
	if end := m.estimateScanEnd(least, m.pageSize+int(math.Sqrt(float64(m.pageSize)))+1); end.Compare(m.provenHorizon) < 0 {
		m.siteGoal.Horizon = end
	}
}
