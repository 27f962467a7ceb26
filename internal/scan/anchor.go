package scan

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxShift bounds how many rows a position is searched for in each direction.
	maxShift = 1000
	// maxSearchReplies bounds the requests of that search.
	maxSearchReplies = 24
	// maxRelocations bounds consecutive searches, for a source that keeps changing meanwhile.
	maxRelocations = 3
)

func (s *Stream) isSameShortHash(hash uint64, short uint32) bool {
	return (uint32(hash)^short)<<(MaxHashWidth-s.HashWidth) == 0
}

func (s *Stream) findShortHash(hashes []uint64, short uint32) int {
	return slices.IndexFunc(hashes, func(hash uint64) bool { return s.isSameShortHash(hash, short) })
}

// isAnchor reports whether the row with hash agrees with all that the stream knows of the row before its position.
func (s *Stream) isAnchor(hash uint64) bool {
	if s.anchorHash != 0 {
		return hash == s.anchorHash
	}
	history := s.position.Guard.History.Truncate(AnchorHistoryLength)
	return s.isSameShortHash(hash, s.position.Guard.Last) && history.countMatches([]uint64{hash}) == len(history)
}

func (s *Stream) hasLastID() bool { return s.Capabilities.OrderedByID && s.position.Guard.LastID != "" }

// isAnchorMissing reports whether reply shows that the row before the position is not the one that was consumed.
func (s *Stream) isAnchorMissing(reply *Reply) bool {
	index := s.position.Skip - 1
	switch {
	case index < 0:
		return false
	case index >= int64(len(reply.hashes)):
		return !reply.next.Valid
	case s.hasLastID():
		return reply.keys[index] != s.position.Guard.LastID
	}
	return !s.isAnchor(reply.hashes[index])
}

// getMaxShift keeps the chance that another row in the searched range has the anchor's hash near 1 in 10,000.
func (s *Stream) getMaxShift() int64 {
	// The search starts that far back if it can. Otherwise all its requests lead forward.
	pageCount := int64(maxSearchReplies - 4)
	if IsAddressable(s.Capabilities.CursorType) {
		pageCount = 4
	}
	shift := min(maxShift, pageCount*int64(s.Capabilities.MaxPageSize))
	if s.hasLastID() || s.anchorHash != 0 {
		return shift
	}
	anchorWidth := s.HashWidth + FingerprintWidth*min(len(s.position.Guard.History), AnchorHistoryLength)
	return min(shift, 1<<max(anchorWidth-14, 0))
}

// relocate finds the position again after reply showed that the anchor is not where it was.
func (s *Stream) relocate(ctx context.Context, reply *Reply) (*Batch, error) {
	isAddressable := IsAddressable(s.Capabilities.CursorType)
	// A source that ignores its cursor looks like one whose rows moved. Some do so instead of saying that it expired.
	if err := s.checkSkippedRestart(ctx, reply); isLoop(err) && s.canRewind && !isAddressable {
		return s.startReplay(), nil
	} else if err != nil {
		return nil, err
	}
	found, isFound, err := s.searchAnchor(ctx)
	if err != nil {
		return nil, err
	}
	switch isRepeated := s.relocationCount == maxRelocations; {
	case isFound && isRepeated && !isAddressable: // The anchor is there, but the cursors on the way to it lead elsewhere.
		return nil, s.newCycleError()
	case !isFound || isRepeated:
		return nil, source.Errorf(api.SourceChanged,
			"row %d, the last one consumed, was deleted, left its neighbors, or moved by more than %d rows", s.position.RowCount, s.getMaxShift())
	case isAddressable:
		found = s.addressAnchor(found)
	case found.Cursor.Valid && !s.isReplaying && found.RowCount > s.position.RowCount:
		// The cursor may have led back. The row count decides the turns, so that must not change it.
		found.RowCount = max(s.position.RowCount, found.Skip)
	}
	s.relocationCount++
	return newEmptyBatch(found), nil
}

// searchAnchor reads the rows around the position and returns the position after the anchor row. In a source that
// is ordered by id the last row up to the anchor's id serves as well, so the anchor itself may be gone.
func (s *Stream) searchAnchor(ctx context.Context) (found Position, isFound bool, err error) {
	expected, shift := s.position, s.getMaxShift()
	start, isAddressable := s.lookback, IsAddressable(s.Capabilities.CursorType)
	if isAddressable {
		start = s.addressRow(expected, expected.RowCount-1-shift)
	}
	cursor, rowCount := start.Cursor, start.RowCount-start.Skip
	found = Position{RowCount: rowCount, Cursor: cursor, Guard: expected.Guard}
	// Without a row up to the anchor's id, only the start of the stream is known to precede the anchor.
	isFound = s.hasLastID() && !cursor.Valid
	hashes, seen := []uint64(nil), hashSet{}
	for range maxSearchReplies {
		limit := s.Capabilities.MaxPageSize
		if isAddressable {
			limit = int(expected.RowCount + shift + 1 - rowCount)
		}
		reply, err := s.fetchHashes(ctx, cursor, limit)
		if err != nil {
			return Position{}, false, err
		}
		// The replies of an addressable source overlap if rows are inserted meanwhile.
		if !isAddressable && !seen.addDistinct(reply.hashes) {
			return Position{}, false, s.newCycleError()
		}
		for index, hash := range reply.hashes {
			rowCount, hashes = rowCount+1, append(hashes, hash)
			if s.hasLastID() {
				if CompareIDs(reply.keys[index], expected.Guard.LastID) > 0 {
					return found, isFound, nil
				}
				if found.Skip > 0 && CompareIDs(reply.keys[index], found.Guard.LastID) <= 0 {
					return Position{}, false, newIDOrderError(rowCount)
				}
				found.Guard.LastID = reply.keys[index]
			} else if distance := abs(rowCount - expected.RowCount); !s.isAnchor(hash) ||
				distance > shift || isFound && distance > abs(found.RowCount-expected.RowCount) {
				continue
			}
			found.RowCount, found.Cursor, found.Skip, found.Guard.Last, isFound = rowCount, cursor, int64(index+1), uint32(hash), true
		}
		if cursor = reply.next; !cursor.Valid && s.hasLastID() {
			return found, isFound, nil
		}
		if isFound && found.Guard.LastID == expected.Guard.LastID { // Only a nearer row could replace it.
			shift = abs(found.RowCount - expected.RowCount)
		}
		if rowCount >= expected.RowCount+shift || !cursor.Valid {
			break
		}
	}
	anchorIndex := len(hashes) - 1 - int(rowCount-found.RowCount)
	return found, isFound && found.Guard.LastID == expected.Guard.LastID && !expected.Guard.History.isAnchorDetached(hashes, max(anchorIndex, 0)), nil
}

func abs(value int64) int64 { return max(value, -value) }
