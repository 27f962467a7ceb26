package engine

import (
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

// buildSiteShares returns the merge.Options.GetSiteShare of the walk.
func (w *openedWalk) buildSiteShares() func(index int) float64 {
	var countByClient map[site.Client]int
	activeCount := 0
	for index, bound := range w.sources {
		if bound == nil || !w.token.State.Sources[index].HasRemainingRows() {
			continue
		}
		if activeCount++; bound.member != nil {
			if countByClient == nil {
				countByClient = map[site.Client]int{}
			}
			countByClient[bound.member.Client]++
		}
	}
	if countByClient == nil {
		return nil
	}
	return func(index int) float64 {
		if bound := w.sources[index]; bound != nil && bound.member != nil {
			return float64(countByClient[bound.member.Client]) / float64(activeCount)
		}
		return 0
	}
}
