package merge

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// In a time order the watermark divides the rows: those with a lower head are delivered, and those with a greater one are
// not. Only the source of the watermark can be inside a run of ties. So a walk over seekable sources can start at any
// watermark, and can turn around there. The previous page is a page of the opposite order, shown in reverse.

// Navigation says how a time order relates to the walk that its user sees.
type Navigation struct {
	// IsRepositioned is true if the walk has started at a time or has turned around. It then reads every source by ranges.
	IsRepositioned bool
	// IsBackward is true if the walk runs against the user's order.
	IsBackward bool
	// StartKey is the key in the user's order at which the walk started, or iterator.FirstKey.
	StartKey iterator.Key
	// OffsetBase is the user's row offset at a State.RowOffset of zero.
	OffsetBase int64
	// IsIncomplete and HasUnorderedTies each say that the opposite order is not the reverse of what the walk has delivered.
	IsIncomplete, HasUnorderedTies bool
}

// HasStartTime reports whether rows may precede row offset zero.
func (n *Navigation) HasStartTime() bool { return n.StartKey != iterator.FirstKey }

// GetUserOffset returns the row offset of the user's walk at s.
func (s *State) GetUserOffset() int64 {
	if s.IsBackward {
		return s.OffsetBase - s.RowOffset
	}
	return s.OffsetBase + s.RowOffset
}

// GetWatermarkIndex returns the index of the source of the watermark.
func (s *State) GetWatermarkIndex(order api.Order) int {
	return getSourceRank(order, s.Watermark.SourceRank, len(s.Sources))
}

// getSourceRank converts an index to a Head.SourceRank, and back.
func getSourceRank(order api.Order, index, sourceCount int) int {
	if order == api.OrderNewest {
		return sourceCount - 1 - index
	}
	return index
}

// StartAt moves a state that has delivered nothing before the rows with key.
func (s *State) StartAt(key iterator.Key) {
	s.Watermark = Head{Key: key}
	s.IsRepositioned = true
	s.StartKey = key
	for index := range s.Sources {
		if current := &s.Sources[index]; current.Status == Active {
			current.startAt(key)
		}
	}
}

// startAt moves s before the rows with key.
func (s *SourceState) startAt(key iterator.Key) {
	s.Continuation, s.Bound = iterator.Continuation{Key: key}, key
}

// RestartAtStartTime is Restart for a walk with a start time. It starts earlier only if the walk stands before that time.
func (s *State) RestartAtStartTime(index int) {
	current := &s.Sources[index]
	keys := []iterator.Key{s.StartKey, s.Watermark.Key}
	if current.HasRemainingRows() {
		keys = append(keys, current.Continuation.Key)
	}
	s.Restart(index)
	if key := slices.MinFunc(keys, iterator.Key.Compare); key.HasValue() {
		current.startAt(key)
	}
}

// Reverse returns the state in reversedPlan, the opposite order, whose next rows are those before s. inRun is the position of
// the watermark's source if it has further matches at the watermark, and otherwise nil. estimates is a later state of s.
func (s *State) Reverse(reversedPlan *Plan, inRun *iterator.Continuation, estimates *State) *State {
	reversed, sourceCount, isDescending := NewState(reversedPlan), len(s.Sources), reversedPlan.Order == api.OrderNewest
	key, watermarkRank := s.Watermark.Key.Reverse(), sourceCount-1-s.Watermark.SourceRank
	reversed.Watermark = Head{Key: key, SourceRank: watermarkRank}
	reversed.Burstiness = estimates.Burstiness
	reversed.RowOffset = s.RowOffset
	reversed.HasFrontier = s.HasFrontier
	reversed.Navigation = estimates.Navigation
	reversed.IsRepositioned = true
	reversed.IsBackward = !s.IsBackward
	reversed.OffsetBase = 0
	reversed.OffsetBase = s.GetUserOffset() - reversed.GetUserOffset()
	for index := range reversed.Sources {
		current, estimate := &reversed.Sources[index], &estimates.Sources[index]
		if estimate.Status == Dropped {
			reversed.Drop(index)
		}
		if current.Status != Active {
			continue
		}
		switch rank := getSourceRank(reversedPlan.Order, index, sourceCount); {
		case rank < watermarkRank:
			keyAfter, exists := iterator.GetKeyAfter(key, isDescending)
			current.startAt(keyAfter)
			current.AtEnd = !exists
		case rank == watermarkRank && inRun != nil:
			current.Continuation, current.Bound = *inRun, key
		default:
			current.startAt(key)
		}
		current.StreamFormat = s.Sources[index].StreamFormat
		if estimate.HasRemainingRows() {
			current.StreamFormat = estimate.StreamFormat
			current.RowsPerMatch, current.Spacing = estimate.RowsPerMatch, estimate.Spacing
			current.RowsPerDelivery = estimate.RowsPerDelivery
		}
	}
	return reversed
}
