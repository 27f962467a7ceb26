package scan

import (
	"context"
	"maps"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxSeenRows bounds Stream.seen. Longer cycles are left to Guard.Extreme.
	maxSeenRows = 1 << 13
	// probeReplyCount is the number of further replies that are read to confirm a suspected loop. The first two
	// repeat the limit of the suspect request, since a source may loop only at certain cursors.
	probeReplyCount = 5
)

// checkProgress rejects a batch that repeats rows of the stream, or that is out of order.
func (s *Stream) checkProgress(ctx context.Context, batch *Batch, reply *Reply, hasRepeat bool) (err error) {
	if batch.ids != nil {
		return s.checkIDOrder(batch.ids)
	}
	if hasRepeat {
		return s.newCycleError()
	}
	if err := s.placeTimelessRows(ctx, batch, reply); err != nil {
		return err
	}
	if err := s.checkSuspectRows(ctx, batch, reply); err != nil {
		return err
	}
	if s.seen == nil || len(s.seen) > maxSeenRows {
		s.seen = make(map[uint64]struct{}, batch.RowCount)
	}
	if addHashes(s.seen, batch.hashes) {
		err = s.newCycleError()
	} else {
		err = s.checkTimeOrder(batch)
	}
	if err != nil {
		s.seen = nil // It holds rows that the stream did not return.
	}
	return err
}

// addHashes adds hashes to set, and reports whether one of them was already there.
func addHashes(set map[uint64]struct{}, hashes []uint64) (hasDuplicate bool) {
	expectedSize := len(set) + len(hashes)
	for _, hash := range hashes {
		set[hash] = struct{}{}
	}
	return len(set) != expectedSize
}

// newCycleError reports a cycle, which may have gone unnoticed for a while if it is long.
func (s *Stream) newCycleError() error {
	var rowOffset int64
	if !s.IsFiltered() { // Only then is each source row a row of the walk.
		rowOffset = countRowsBeforeAnyRepeat(s.position.RowCount)
	}
	return source.Errorf(api.SourceCursorLoop, "the source repeats its rows in a cycle; they may have repeated from row_offset %d", rowOffset)
}

func newIDOrderError(rowNumber int64) error {
	return source.Errorf(api.SourceCursorLoop, "the id of row %d does not increase, as ordered_by requires", rowNumber)
}

func (s *Stream) checkIDOrder(ids []string) error {
	previous := s.position.Guard.LastID
	for index, id := range ids {
		if previous != "" && CompareIDs(previous, id) >= 0 {
			return newIDOrderError(s.position.RowCount + int64(index) + 1)
		}
		previous = id
	}
	return nil
}

// checkSuspectRows compares the leading rows of batch with the guard. A short hash can match by chance, so a
// match is confirmed by asking again before the source is blamed.
func (s *Stream) checkSuspectRows(ctx context.Context, batch *Batch, reply *Reply) error {
	if s.position.RowCount == 0 {
		return nil
	}
	guard := &batch.start.Guard
	// Comparing this many rows keeps the chance of a needless probe below 1 in 16,000 replies.
	depth := min(batch.RowCount, 1<<max(s.HashWidth-16, 0))
	isSuspect := s.isRepaired || s.isBeforeBound(batch)
	for _, hash := range batch.hashes[:depth] {
		if s.isSameShortHash(hash, guard.First) {
			if err := s.confirmRestart(ctx, hash); err != nil {
				return err
			}
		}
		isSuspect = isSuspect || s.isSameShortHash(hash, guard.Last) ||
			s.isSameShortHash(hash, guard.ReplyStarts[0]) || s.isSameShortHash(hash, guard.ReplyStarts[1])
	}
	anchorIndex := s.findShortHash(batch.hashes, guard.Last)
	if !isSuspect && (anchorIndex < 0 || s.findShortHash(batch.hashes[:anchorIndex], guard.ReplyStarts[0]) < 0) {
		return nil
	}
	if err := s.confirmCycle(ctx, batch, reply); err != nil {
		return err
	}
	if anchorIndex < 0 || s.position.Skip > 0 || s.Capabilities.CursorType != source.CursorOpaque {
		return nil
	}
	return s.confirmOverlap(ctx, batch.hashes[anchorIndex], anchorIndex)
}

func (s *Stream) findShortHash(hashes []uint64, short uint32) int {
	return slices.IndexFunc(hashes, func(hash uint64) bool { return s.isSameShortHash(hash, short) })
}

// isBeforeBound reports whether the stream's first row has a time that the walk has passed for this source.
func (s *Stream) isBeforeBound(batch *Batch) bool {
	return s.rowCount == 0 && batch.Instants != nil && batch.Instants[0].Micros != WalkStart && batch.Instants[0].Compare(s.instant) < 0
}

// confirmRestart returns an error if the row with hash is the stream's first row.
func (s *Stream) confirmRestart(ctx context.Context, hash uint64) error {
	var cursor source.Cursor
	for range maxLapReplies {
		reply, err := s.fetchHashes(ctx, cursor, 1)
		switch {
		case err != nil:
			return err
		case len(reply.hashes) > 0 && reply.hashes[0] == hash:
			return source.Errorf(api.SourceCursorLoop, "the source served its first row again after row %d", s.position.RowCount)
		case len(reply.hashes) > 0 || !reply.next.Valid:
			return nil
		}
		cursor = reply.next
	}
	return nil
}

// confirmCycle reads on from a suspect batch, and returns an error if the source is serving rows again.
func (s *Stream) confirmCycle(ctx context.Context, batch *Batch, reply *Reply) error {
	loopError := s.newCycleError()
	// A source that went back passes the anchor row again. That is proof if the suspicion rests on a time, or on
	// another hash that is too wide to match together with the anchor's by chance.
	isBehind := s.isBeforeBound(batch)
	trustsAnchor := isBehind || s.HashWidth == MaxHashWidth && s.hasReplyStart(batch)
	isAnchor := func(hash uint64) bool { return trustsAnchor && s.isSameShortHash(hash, batch.start.Guard.Last) }
	seen := make(map[uint64]struct{})
	maps.Copy(seen, s.seen)
	hashes, limit := batch.hashes, len(reply.hashes)
	for probeIndex := 0; ; probeIndex++ {
		if addHashes(seen, hashes) || slices.ContainsFunc(hashes, isAnchor) {
			return loopError
		}
		if count := len(reply.instants); count > 0 && reply.instants[count-1].Micros > s.instant.Micros {
			isBehind = false // The rows were inserted with an early time, and are delivered as late.
		}
		if !reply.next.Valid {
			return nil
		}
		if probeIndex == probeReplyCount {
			break
		}
		if probeIndex == 2 {
			limit = s.Capabilities.MaxPageSize
		}
		var err error
		if reply, err = s.fetchHashes(ctx, reply.next, limit); err != nil {
			return err
		}
		hashes = reply.hashes
		trustsAnchor = trustsAnchor || probeIndex == 0 && s.repeatsBothReplyStarts(batch, hashes)
	}
	if isBehind {
		return loopError
	}
	return nil
}

// repeatsBothReplyStarts reports whether batch and the reply after it start as the last two replies did. Together with
// the anchor's these are three hashes, which do not match by chance even at 16 bits.
func (s *Stream) repeatsBothReplyStarts(batch *Batch, nextHashes []uint64) bool {
	starts := batch.start.Guard.ReplyStarts
	return s.HashWidth > MinHashWidth && len(nextHashes) > 0 &&
		s.isSameShortHash(batch.hashes[0], starts[1]) && s.isSameShortHash(nextHashes[0], starts[0])
}

func (s *Stream) hasReplyStart(batch *Batch) bool {
	return slices.ContainsFunc(batch.hashes, func(hash uint64) bool { return slices.Contains(batch.start.Guard.ReplyStarts[:], uint32(hash)) })
}
