package site

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// A page asks for several times the rows that it delivers, since it does not know how they are divided among the sources. Of
// most it needs only the keys. A site omits the content of a match if a whole page of its other matches precedes it, or if it
// lies beyond the page's horizon. Which matches those are depends on timing, and no page or token does.

// A site keeps the content of minSpareMatches matches beyond the horizon, and of one more for each pageRowsPerSpare rows of the
// page. They replace rows that were deleted since the token was issued.
const minSpareMatches, pageRowsPerSpare = 2, 50

// Withholder applies the iterator.PageLimit of one request to its frames. It is not safe for concurrent use.
type Withholder struct {
	request *Request
	// limit is that of the last stream that has added a frame.
	limit *iterator.PageLimit
	// ranks holds the least ranks of the matches so far, and rowCounts the rows of each stream.
	ranks     []iterator.Key
	rowCounts []int
	// pending lists the frames that have content and are not yet sent.
	pending []pendingFrame
}

type pendingFrame struct {
	*Frame
	// firstRowIndex counts the earlier rows of the stream, and keptCount the matches that have their content.
	firstRowIndex, keptCount int
}

// NewWithholder returns the Withholder of the reply to request.
func NewWithholder(request *Request) *Withholder {
	return &Withholder{request: request, rowCounts: make([]int, len(request.Streams))}
}

// AddFrame lets Withhold change frame, until Reset is called.
func (w *Withholder) AddFrame(frame *Frame) {
	limit := &w.request.Streams[frame.StreamIndex].Demand.PageLimit
	if frame.Batch == nil || limit.MatchCount == 0 {
		return
	}
	added := pendingFrame{Frame: frame, firstRowIndex: w.rowCounts[frame.StreamIndex], keptCount: len(frame.Batch.Matches)}
	w.limit, w.pending = limit, append(w.pending, added)
	w.rowCounts[frame.StreamIndex] += frame.Batch.RowCount
	for index := range frame.Batch.Matches {
		if rank, isExact := w.computeRank(&added, index); isExact {
			w.ranks = append(w.ranks, rank)
		}
	}
}

// computeRank returns a key that orders a match of frame among those of the page. Unless it is exact, it is a lower bound.
func (w *Withholder) computeRank(frame *pendingFrame, matchIndex int) (_ iterator.Key, isExact bool) {
	limit, match := &w.request.Streams[frame.StreamIndex].Demand.PageLimit, &frame.Batch.Matches[matchIndex]
	if limit.TurnRank == 0 {
		if match.LacksKey {
			return iterator.FirstKey, false
		}
		return match.Key, true
	}
	rank, isExact := iterator.Key{Major: uint64(limit.TurnRank)}, limit.TurnRows > 0 && frame.Batch.IsUnfiltered
	if laterIndex := frame.firstRowIndex + match.Index - limit.FirstTurnRows; isExact && laterIndex >= 0 {
		rank.Major += uint64(1+laterIndex/limit.TurnRows) << 32
	}
	return rank, isExact
}

// findLastRank returns the greatest rank that keeps its content, and forgets the ranks that cannot change it.
func (w *Withholder) findLastRank() iterator.Key {
	slices.SortFunc(w.ranks, iterator.Key.Compare)
	keptCount := w.limit.MatchCount
	if horizon := w.limit.Horizon; horizon.HasValue() {
		countBefore, _ := slices.BinarySearchFunc(w.ranks, horizon.GetSuccessor(), iterator.Key.Compare)
		keptCount = min(keptCount, countBefore+minSpareMatches+keptCount/pageRowsPerSpare)
	}
	w.ranks = w.ranks[:min(len(w.ranks), w.limit.MatchCount)]
	if len(w.ranks) < keptCount {
		return iterator.LastKey
	}
	return w.ranks[keptCount-1]
}

// Withhold removes the content that the frames so far prove unnecessary, and returns its size.
func (w *Withholder) Withhold() (byteCount int) {
	if len(w.pending) == 0 {
		return 0
	}
	lastRank := w.findLastRank()
	for frameIndex := range w.pending {
		frame := &w.pending[frameIndex]
		for index := range frame.keptCount {
			if rank, _ := w.computeRank(frame, index); rank.Compare(lastRank) > 0 {
				byteCount += frame.withholdFrom(index)
				break
			}
		}
	}
	return byteCount
}

// withholdFrom removes the content of the matches from start on, and returns its size.
func (f *pendingFrame) withholdFrom(start int) (byteCount int) {
	matches := f.Batch.Matches[start:f.keptCount]
	for index := range matches {
		match := &matches[index]
		byteCount += len(match.Fields)
		match.ID, match.Fields, match.Locator, match.IsWithheld = "", nil, "", true
	}
	if first := slices.IndexFunc(f.Checkpoints, func(next iterator.Checkpoint) bool { return next.RowCount > matches[0].Index }); first >= 0 {
		f.Checkpoints = slices.Delete(f.Checkpoints, first, len(f.Checkpoints)-1) // The next request starts at the last.
	}
	f.keptCount = start
	return byteCount
}

// Reset forgets the frames so far, which have been sent. Their matches still count.
func (w *Withholder) Reset() {
	clear(w.pending)
	w.pending = w.pending[:0]
}
