package gateway

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/scheduler"
)

// A source with fixed pages, or one whose replies are often short, sends many more rows than a turn of the interleave takes. Those
// beyond the demand and the goal are the surplus. journal/decisions/costly-sources.md has the measurements.

// maxSurplusBytes bounds the surplus matches that a stream sends, give or take a row. They save a second site request if a forecast
// was slightly too low.
const maxSurplusBytes = 12 << 10

// dropsSurplus is false for the streams of exports, counts and row lists, which consume every row.
func (s *siteStream) dropsSurplus() bool {
	return s.asked.Class != scheduler.ClassBackground && !s.asked.OmitsContent && len(s.asked.Locators) == 0
}

// trimSurplus ends batch after the match with which its surplus exceeds maxSurplusBytes.
func (s *siteStream) trimSurplus(batch *iterator.Batch) {
	asked := s.asked
	if !s.dropsSurplus() || asked.Demand.Goal.IsByKey { // The keys of that surplus give the next horizon, and its content is withheld.
		return
	}
	progress, surplusBytes := s.sent, 0
	for index := range len(batch.Matches) - 1 {
		match := &batch.Matches[index]
		progress.RowCount, progress.MatchCount = s.sent.RowCount+int64(match.Index), s.sent.MatchCount+int64(index)
		if progress.CountMissingRows(&s.demand) > 0 || !progress.MeetsGoal(&asked.Demand.Goal) {
			continue
		}
		switch surplusBytes += len(match.Fields); {
		case surplusBytes <= maxSurplusBytes:
		case !asked.HasOrderedKeys():
			s.truncateBatch(batch, index+1, s.sent.LowerBound)
			return
		case !match.LacksKey: // The key of any other match may exceed those of later rows.
			s.truncateBatch(batch, index+1, match.Key)
			return
		}
	}
}

// truncateBatch ends batch directly after its first matchCount matches, where its Resumer has a checkpoint. It makes batch the last of the
// reply, because the reader has passed the other rows.
func (s *siteStream) truncateBatch(batch *iterator.Batch, matchCount int, lowerBound iterator.Key) {
	batch.Matches = batch.Matches[:matchCount]
	batch.RowCount = batch.Matches[matchCount-1].Index + 1
	if end := slices.IndexFunc(batch.UnreadRows, func(row iterator.UnreadRow) bool { return row.Index >= batch.RowCount }); end >= 0 {
		batch.UnreadRows = batch.UnreadRows[:end]
	}
	batch.LowerBound, batch.IsLast, batch.IsStalled = lowerBound, false, false
	s.maxReplyCount = 0
}
