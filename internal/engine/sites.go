package engine

import "github.com/fedsearch/fedsearch/internal/engine/site"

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
