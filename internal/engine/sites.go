package engine

import (
	"cmp"
	"errors"

	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/source"
)

// errWithheldRows means that deletions or a failure have moved the end of a page beyond its iterator.PageLimit.
var errWithheldRows = errors.New("the page needs a row whose content a gateway has withheld")

// collectFailures returns the sources that have failed by now, by index. The result is not nil.
func (r *walkRun) collectFailures() map[int]*source.Error {
	failures := map[int]*source.Error{}
	for index := range r.sources {
		if failure, isFailure := errors.AsType[*source.Error](r.prefetcher.GetFailure(index)); isFailure {
			failures[index] = failure
		}
	}
	return failures
}

// numberSites sets the siteNumber of each source behind a gateway, and returns the number of sites.
func numberSites(sources []*boundSource) int {
	numberByClient := map[site.Client]int{}
	for _, bound := range sources {
		if member := site.FindMember(bound.Connector); member != nil {
			bound.siteNumber = cmp.Or(numberByClient[member.Client], len(numberByClient)+1)
			numberByClient[member.Client] = bound.siteNumber
		}
	}
	return len(numberByClient)
}

// buildSiteShares returns the merge.Options.GetSiteShare of the walk.
func (w *openedWalk) buildSiteShares() func(index int) float64 {
	if w.engine.siteCount == 0 {
		return nil
	}
	countBySite, activeCount := make([]int, w.engine.siteCount+1), 0
	for index, bound := range w.sources {
		if bound != nil && w.token.State.Sources[index].HasRemainingRows() {
			countBySite[bound.siteNumber]++
			activeCount++
		}
	}
	if countBySite[0] == activeCount {
		return nil
	}
	return func(index int) float64 {
		if bound := w.sources[index]; bound != nil && bound.siteNumber > 0 {
			return float64(countBySite[bound.siteNumber]) / float64(activeCount)
		}
		return 0
	}
}
