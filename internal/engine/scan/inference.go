package scan

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// A row without a readable value takes the key of the row before it, which is only a lower bound of the value that the source sorts
// it by. This file keeps such a key from putting an unread row before the position or outside a range.

// tailProbeRows is the number of the first rows of the tail among which a row of a reply is sought.
const tailProbeRows = 64

// distantKeyStep is 40 days in Key.Major, which exceeds the rounding of an inexact range.
const distantKeyStep = 40 * 24 * 3600 * 1_000_000

// passedKey stands for the unknown value of the last row that a replay has passed. It precedes every other value. Unlike
// position.FirstKey, it lets rows without a value end the stream.
var passedKey = position.Key{Minor: 2}

// classifyFirstRows decides whether the rows without a value that no key precedes lead the stream, or have an inferred key.
func (r *reader) classifyFirstRows(ctx context.Context, reply *Reply) error {
	rowCount, windowCount := 0, r.window.CountRows()
	isInferred := windowCount > 0 && (r.window.HasInferredKey(windowCount-1, windowCount) || r.isLeadEnd(r.window.Hashes[windowCount-1]))
	for ; rowCount < reply.CountRows() && reply.Keys[rowCount] == position.FirstKey; rowCount++ {
		isInferred = isInferred || reply.IsKeyInferred[rowCount]
		reply.IsKeyInferred[rowCount] = isInferred
		isInferred = isInferred || r.isLeadEnd(reply.Hashes[rowCount])
	}
	if !slices.Contains(reply.IsKeyInferred[:rowCount], false) {
		return nil
	}
	leadsStream, err := r.leadsStream(ctx, reply, rowCount)
	if leadsStream && r.stream.tracksRangeLead() && r.position.RowCount == 0 {
		r.position.Inference.HasConsumedRows = true
	}
	switch {
	case err != nil:
	case !leadsStream:
		return r.inferFirstKeys(ctx, reply, rowCount)
	case !reply.IsKeyInferred[0] && r.isAtRangeStart() && reply.request.origin == position.FirstKey && r.position.Tail != position.TailPresent:
		r.position.Tail = position.TailAbsent
		return r.checkOppositeLead(ctx, reply.Hashes[:rowCount])
	}
	return err
}

// checkOppositeLead stops the use of ranges if the stream starts with the rows of leadHashes, which have no time, and the opposite order
// starts with another such row. That row may end this stream, and no range would return it.
func (r *reader) checkOppositeLead(ctx context.Context, leadHashes []uint64) error {
	s, current := r.stream, &r.position
	usesRanges := s.Class == position.Seekable && s.HasKey && !current.Estimates.IsRangeLoose
	if !usesRanges || s.Order == source.OrderSource || s.IsBackward || s.Capabilities.MaySortNullsLast || current.Key != position.FirstKey || current.TieCount > 0 {
		return nil
	}
	first, err := s.readOppositeFirstRow(ctx)
	current.Estimates.IsRangeLoose = first.isFound && !hasAnyValue(first.key) && !slices.Contains(leadHashes, first.hash)
	return err
}

// probeOppositeLead repeats checkOppositeLead if batch endsStream within a range, which a token without space for the cursor has opened.
// It reports whether the end of the stream must be read without a range.
func (s *Stream) probeOppositeLead(ctx context.Context, batch *position.Batch, endsStream bool) (bool, error) {
	end := &batch.End
	hasLead := end.Tail == position.TailAbsent && end.LeadEnd != 0
	if s.HasDeclaredSegments() || !endsStream || !hasLead || !end.Estimates.IsRangeLoose || !batch.Checkpoints.Origin.HasValue() ||
		s.Order == source.OrderSource || s.IsBackward || s.Capabilities.MaySortNullsLast {
		return false, nil
	}
	first, err := s.readOppositeFirstRow(ctx)
	return first.isFound && !hasAnyValue(first.key), err
}

func (s *Stream) readOppositeFirstRow(ctx context.Context) (first probeResult, err error) {
	err = retryAfterExpiry(func() (err error) {
		first, err = s.readFirstRow(ctx, request{isReversed: true})
		return err
	})
	return first, err
}

// inferFirstKeys gives an inferred key to the first rowCount rows of reply. If a range holds only rows without a value, it ends
// before them instead, since the read without a range has them as its tail.
func (r *reader) inferFirstKeys(ctx context.Context, reply *Reply, rowCount int) error {
	if reply.request.origin.HasValue() && !r.stream.rules.CanSeekTail && !r.startsAtBound && r.bound == position.FirstKey &&
		rowCount == reply.CountRows() && !reply.HasInferredKey(0, rowCount) && !r.position.Inference.HasLeadingTies {
		next, err := r.findKeyAfter(ctx, reply, position.FirstKey, maxProbeRows, hasAnyValue)
		if err != nil {
			return err
		}
		if !next.isFound {
			r.position.Tail = position.TailPresent
			reply.truncateRows(0)
			return nil
		}
	}
	for index := range rowCount {
		reply.IsKeyInferred[index] = true
	}
	return nil
}

// leadsStream reports whether the first rowCount rows of reply, which have no value, precede every key of the stream.
func (r *reader) leadsStream(ctx context.Context, reply *Reply, rowCount int) (bool, error) {
	s, current, sent := r.stream, &r.position, &reply.request
	switch {
	case !s.HasKey || !current.Key.HasValue() || rowCount < reply.CountRows() && reply.Keys[rowCount].Compare(current.Key) < 0:
		return true, nil
	case s.StartsAtFirstRow && current.RowCount > 0 && current.Tail != position.TailAbsent: // The walk began with a value.
		return false, nil
	case !sent.origin.HasValue():
		return r.isLeadConsumed(ctx, reply, rowCount)
	case r.startsAtBound || s.RangePushdown == query.PushdownExact:
		return false, nil
	}
	streamFirst, err := s.readFirstRow(ctx, request{})
	if err != nil {
		return false, err
	}
	rangeFirst, err := s.readFirstRow(ctx, request{origin: sent.origin, bound: sent.bound})
	if err != nil {
		return false, err
	}
	if streamFirst.hash != rangeFirst.hash {
		return false, s.checkLeadingRow(ctx, streamFirst)
	}
	return r.isLeadConsumed(ctx, reply, rowCount)
}

// checkLeadingRow returns errReplyMoved if first has no value, and no longer starts the stream.
func (s *Stream) checkLeadingRow(ctx context.Context, first probeResult) error {
	if hasAnyValue(first.key) {
		return nil
	}
	again, err := s.readFirstRow(ctx, request{})
	if err == nil && again.hash != first.hash {
		return errReplyMoved
	}
	return err
}

// isLeadConsumed reports whether a consumed row still delimits the rows without a value that start the stream, which include the first
// rowCount of reply. Otherwise deletions may have joined unread rows to them, so it has them all marked.
func (r *reader) isLeadConsumed(ctx context.Context, reply *Reply, rowCount int) (bool, error) {
	s, current, hashes := r.stream, &r.position, reply.Hashes[:rowCount]
	if current.RowCount == 0 {
		return r.isLeadBeforeHead(ctx, reply, rowCount)
	}
	hasReadRange := current.TieCount > 0 || current.Repeats.RestartCount > 0
	if !s.StartsAtFirstRow && (s.IsBackward || !hasReadRange) || slices.ContainsFunc(hashes, r.isLeadEnd) {
		return true, nil
	}
	end := s.leadDelimiter.Load()
	if end == nil || r.window.CountRows() == 0 {
		hasPassedRows := false
		found, err := s.findRow(ctx, request{}, maxProbeRows, func(key position.Key, hash uint64) bool {
			hasPassedRows = hasPassedRows || hash == hashes[0]
			return r.isLeadDelimiter(key, hash)
		})
		if err != nil || found.isFound && !verify.IsReadableValue(found.key) && !hasPassedRows { // A stored cursor lies after the delimiter.
			return false, err
		}
		end = &found
		s.leadDelimiter.Store(end)
	}
	if !end.isFound && !end.isEnded {
		found, err := r.probeLongLead(ctx, reply, rowCount)
		if err != nil {
			return false, err
		}
		end = &found
		s.leadDelimiter.Store(end)
	}
	hasLostLeadEnd := current.LeadEnd != 0 && end.key == current.Key // These ties may be gone before a restart marks the rows.
	if end.isEnded || end.key.Compare(current.Key) > 0 || hasLostLeadEnd {
		current.Inference.HasConsumedRows, current.Inference.MarksRows = true, true
	}
	return !end.isEnded && (end.key.Compare(current.Key) < 0 || r.delimitsLeadByAnchor() && end.key == current.Key), nil
}

// isLeadBeforeHead is isLeadConsumed for a stream without a consumed row. Unread rows can have joined its leading ones only if the
// row of MaxHeadKey is gone.
func (r *reader) isLeadBeforeHead(ctx context.Context, reply *Reply, rowCount int) (bool, error) {
	s, inference := r.stream, &r.position.Inference
	if !s.MaxHeadKey.HasValue() || !reply.request.origin.HasValue() || reply.HasInferredKey(0, rowCount) {
		return true, nil
	}
	end := s.leadDelimiter.Load()
	if rowCount < reply.CountRows() {
		end = &probeResult{key: reply.Keys[rowCount]}
	} else if end == nil || r.window.CountRows() == 0 {
		found, err := s.findRow(ctx, request{}, maxProbeRows, func(key position.Key, _ uint64) bool { return hasAnyValue(key) })
		if err != nil {
			return false, err
		}
		end = &found
		s.leadDelimiter.Store(end)
	}
	if !verify.IsReadableValue(end.key) || end.key.Compare(s.MaxHeadKey) <= 0 {
		return true, nil
	}
	inference.HasConsumedRows, inference.MarksRows = true, true
	return false, nil
}

// probeLongLead seeks the delimiter of more than maxProbeRows leading rows. Each page of a replay through them would repeat that, so
// it waits until the first rowCount rows of reply end them, unless the position has already been moved back among them.
func (r *reader) probeLongLead(ctx context.Context, reply *Reply, rowCount int) (probeResult, error) {
	inference := r.position.Inference
	isMovedBack := inference.HasConsumedRows && inference.MarksRows && (inference.HasLeadingTies || r.position.TieCount == 0)
	if !isMovedBack && rowCount == reply.CountRows() {
		next, err := r.findKeyAfter(ctx, reply, position.FirstKey, 1, hasAnyValue)
		if err != nil || !next.isFound && !next.isEnded {
			return probeResult{}, err
		}
	}
	return r.stream.findRow(ctx, request{}, position.MaxCount, r.isLeadDelimiter)
}

// delimitsLeadByAnchor reports whether the walk has started after the leading rows, so that it has no LeadEnd.
func (r *reader) delimitsLeadByAnchor() bool {
	return !r.stream.StartsAtFirstRow && r.position.TieCount > 0 && !r.position.Inference.HasLeadingTies
}

func (r *reader) isLeadDelimiter(key position.Key, hash uint64) bool {
	if r.delimitsLeadByAnchor() && (key == r.position.Key || !verify.IsReadableValue(key)) {
		return r.isLeadEnd(hash) || r.position.Anchor.FindID([]uint64{hash}) == 0
	}
	return verify.IsReadableValue(key) || r.isLeadEnd(hash)
}

func (r *reader) isLeadEnd(hash uint64) bool {
	return r.position.LeadEnd != 0 && uint16(hash) == r.position.LeadEnd
}

// adoptUnreadTies sets HasLeadingTies if a row of reply without a readable value directly precedes ties in no order, and did not when
// they were consumed. It may be a tie that has passed them. The keys of reply are yet to be assigned, and previous is that of the row before it.
func (r *reader) adoptUnreadTies(ctx context.Context, reply *Reply, previous position.Key) error {
	s, current := r.stream, &r.position
	hasReadRunStart := s.tracksInferredRows() || s.tracksRunStarts()
	knowsPredecessor := !current.Inference.HasConsumedRows || current.Repeats.AnchorDigest != 0 || current.Repeats.RestartCount > 0
	if !s.HasKey || s.rules.OrdersTies(&current.Proof) || !hasReadRunStart || !knowsPredecessor || current.Inference.HasLeadingTies ||
		!current.Key.HasValue() || current.TieCount == 0 {
		return nil
	}
	start := slices.IndexFunc(reply.Keys, func(key position.Key) bool { return key.Compare(current.Key) >= 0 })
	if start < 0 {
		start = reply.CountRows()
	}
	if start == 0 || verify.IsReadableValue(reply.Keys[start-1]) || current.Repeats.IsEarlierAnchor(reply.Hashes[start-1]) {
		return nil
	}
	hasEarlierValue := slices.ContainsFunc(reply.Keys[:start], verify.IsReadableValue)
	if !hasEarlierValue && previous.Compare(current.Key) >= 0 { // It does not precede the ties.
		return nil
	}
	if start == reply.CountRows() {
		next, err := r.findKeyAfter(ctx, reply, position.FirstKey, 1, verify.IsReadableValue)
		if err != nil || next.key != current.Key {
			return err
		}
	}
	followsValue := r.window.CountRows() > 0 && previous.HasValue() || hasEarlierValue
	var err error
	current.Inference.HasLeadingTies, err = r.probeUnreadTie(ctx, reply.Keys[start-1], reply.Hashes[start-1], followsValue)
	return err
}

// probeUnreadTie reports whether the row of adoptUnreadTies, which has key and hash, may tie with the position in the source. followsValue
// is true if a row with a readable value is known to precede it.
func (r *reader) probeUnreadTie(ctx context.Context, key position.Key, hash uint64, followsValue bool) (bool, error) {
	s, current := r.stream, &r.position
	hasConsumedRows := current.Inference.HasConsumedRows
	// If the first range of the walk had no such row, one that a range returns now has an omitted value or is new.
	isInFirstRun := !hasConsumedRows && s.tracksRangeLead() && current.TieCount == current.RowCount
	switch {
	case key == verify.UnreadableKey && !hasConsumedRows:
		return true, nil
	case r.isLeadEnd(hash):
		return false, nil
	case key == position.FirstKey && !followsValue && current.LeadEnd == 0 && current.TieCount < current.RowCount && current.Repeats.RestartCount == 0:
		// It may be a consumed row that leads the stream, since a token does not always hold LeadEnd.
		first, err := s.findRow(ctx, request{}, maxProbeRows, func(rowKey position.Key, rowHash uint64) bool { return hasAnyValue(rowKey) || rowHash == hash })
		if !hasAnyValue(first.key) {
			return false, err
		}
	}
	if s.Class != position.Seekable || !s.canSeek(current.Key) {
		return true, nil
	}
	if isOmitted, err := s.probeOmittedRow(ctx, current.Key, hash); isOmitted || err != nil || followsValue || isInFirstRun {
		return !isOmitted, err
	}
	distantKey := position.Key{Major: current.Key.Major + distantKeyStep}
	if distantKey.Compare(current.Key) <= 0 || !s.canSeek(distantKey) {
		return false, nil
	}
	return s.probeOmittedRow(ctx, distantKey, hash) // A row that every range returns may lie anywhere before the ties.
}

// tracksRangeLead reports whether position.Inference.HasConsumedRows covers the rows without a value that led the range of the
// start time.
func (s *Stream) tracksRangeLead() bool { return s.HasStartTime && s.tracksRunStarts() }

// tracksRunStarts reports whether position.Inference covers each run from its first tie. Without a declared order of ties, the walk has not turned.
func (s *Stream) tracksRunStarts() bool {
	return s.rules.IDTrends == 0 && !s.rules.HasFixedTies && s.KeyRules.HasCurrentTieOrder()
}

// addLeadingTies gives the key of the position to the rows with an inferred key that directly precede its ties, unless a
// consumed tie shows that they were consumed too.
func (r *reader) addLeadingTies(ctx context.Context, reply *Reply) error {
	s, current := r.stream, &r.position
	// A walk turns around only if no match with an inferred key lies between its start and the position.
	isBeforeTies := current.TieCount == 0 && (!s.IsBackward || s.HasStartTime || current.RowCount > 0)
	if !s.HasKey || !current.Key.HasValue() || !isBeforeTies && !current.Inference.HasLeadingTies {
		return nil
	}
	end, _ := slices.BinarySearchFunc(reply.Keys, current.Key, position.Key.Compare)
	start := end
	for start > 0 && reply.IsKeyInferred[start-1] {
		start--
	}
	if start == end {
		return nil
	}
	if end == reply.CountRows() {
		next, err := r.findKeyAfter(ctx, reply, reply.Keys[end-1], position.MaxCount, verify.IsReadableValue)
		if err != nil || next.isFound && next.key.Compare(current.Key) < 0 {
			return err
		}
	}
	for index := start; index < end; index++ {
		reply.Keys[index] = current.Key
	}
	current.Inference.HasLeadingTies = true
	current.Inference.MarksRows = current.Inference.MarksRows || current.Repeats.RestartCount > 0
	return nil
}

// findTailStart returns the index of the first row of reply that has no value and ends the stream, or the number of its rows. A
// connector may leave out a value that it cannot read, so such rows end the stream only if no value follows them.
func (r *reader) findTailStart(ctx context.Context, reply *Reply, previous position.Key) (int, error) {
	rowCount := len(reply.Keys)
	tailStart, lastValue := rowCount, previous
	for index, key := range slices.Backward(reply.Keys) {
		if verify.IsReadableValue(key) {
			lastValue = key
			break
		}
		if key == position.FirstKey {
			tailStart = index
		}
	}
	if tailStart == rowCount || !lastValue.HasValue() {
		return rowCount, nil
	}
	if isValueAhead, err := r.isValueAhead(ctx, reply, lastValue); isValueAhead || err != nil {
		return rowCount, err
	}
	if !r.stream.rules.CanSeekTail {
		return tailStart, nil
	}
	index, err := r.stream.findTailRow(ctx, reply.Hashes[tailStart:])
	if index > 0 && err == nil {
		err = r.checkReplyEnd(ctx, reply)
	}
	return tailStart + index, err
}

// findTailRow returns the index of the first of hashes that the filter of the tail selects, or their number. That filter omits a
// row whose value only the source knows.
func (s *Stream) findTailRow(ctx context.Context, hashes []uint64) (int, error) {
	first, err := s.findRow(ctx, request{origin: position.LastKey, isTailProbe: true}, tailProbeRows, func(_ position.Key, hash uint64) bool {
		return slices.Contains(hashes, hash)
	})
	if !first.isFound {
		return len(hashes), err
	}
	return slices.Index(hashes, first.hash), nil
}

// completeUnreadKey records that every time is unread, if the stream has consumed only rows of its tail.
func (s *Stream) completeUnreadKey() {
	current := &s.position
	hasOnlyTail := s.HasKey && current.Key == position.LastKey && current.TieCount > 0 && current.TieCount == current.RowCount
	if hasOnlyTail && s.StartsAtFirstRow && s.keyType == query.Time && !s.rules.CanSeekTail && !current.UnreadKey.HasValue() {
		current.UnreadKey = position.StartAfter(position.FirstKey, s.Ordering.IsDescending).Key
	}
}

// checkTailPosition moves a position in the tail back if reply, whose keys are yet to be assigned, shows that an unread value
// follows rows that were taken for the tail. The result is then errReplyMoved.
func (r *reader) checkTailPosition(ctx context.Context, reply *Reply) error {
	current, windowCount := &r.position, r.window.CountRows()
	if !r.stream.HasKey || current.Key != position.LastKey {
		return nil
	}
	lacksValue := windowCount > 0 && (!r.window.Keys[windowCount-1].HasValue() || r.window.HasInferredKey(windowCount-1, windowCount))
	hasAnchor := lacksValue && current.TieCount > 0 && r.window.endsWith(current.Anchor)
	for index, key := range reply.Keys {
		if !verify.IsReadableValue(key) {
			lacksValue = true
			hasAnchor = hasAnchor || current.TieCount > 0 && current.Anchor.FindID(reply.Hashes[index:index+1]) == 0
			continue
		}
		if hasAnchor && current.TieCount == current.RowCount && key.GetSuccessor().Compare(current.UnreadKey) < 0 {
			key = current.UnreadKey // No value was consumed, so this one precedes the start of the walk.
		}
		isUnread := current.UnreadKey.HasValue() && key.Compare(current.UnreadKey) >= 0
		followsAnchor := hasAnchor && key.GetSuccessor().Compare(current.UnreadKey) >= 0
		if !lacksValue || !isUnread && !followsAnchor {
			lacksValue, hasAnchor = false, false
			continue
		}
		if index == 0 { // Insertions before an offset also bring a value after the window.
			if isUnmoved, err := r.isWindowEndUnmoved(ctx); !isUnmoved {
				return err
			}
		}
		if leadsBack, err := r.repeatsTailRow(ctx, reply, index); leadsBack || err != nil {
			return err
		}
		r.restartBeforeKey(key)
		return errReplyMoved
	}
	return nil
}

// checkAnchorInTail is checkTailPosition for a value that follows the anchor beyond reply, whose tail starts at tailStart. The window
// may have dropped the anchor before it reaches that value. previous is the key of the row before reply.
func (r *reader) checkAnchorInTail(ctx context.Context, reply *Reply, previous position.Key, tailStart int) error {
	current := &r.position
	if !r.stream.HasKey || current.Key != position.LastKey || current.TieCount == 0 || !current.UnreadKey.HasValue() || tailStart < reply.CountRows() {
		return nil
	}
	anchorIndex := current.Anchor.FindID(reply.Hashes)
	if anchorIndex < 0 || previous == position.LastKey || slices.ContainsFunc(reply.Keys[anchorIndex:], verify.IsReadableValue) {
		return nil
	}
	for _, key := range reply.Keys[:anchorIndex] {
		if verify.IsReadableValue(key) {
			previous = key
		}
	}
	next, err := r.findKeyAfter(ctx, reply, previous, maxProbeRows, verify.IsReadableValue)
	if err != nil || !next.isFound || next.key.GetSuccessor() != current.UnreadKey {
		return err
	}
	r.restartBeforeKey(next.key)
	return errReplyMoved
}

// recordLastInferredKey sets lastInferredKey from reply, whose keys are assigned.
func (r *reader) recordLastInferredKey(reply *Reply) {
	if r.position.Key != position.LastKey {
		return
	}
	for index, key := range reply.Keys {
		if reply.IsKeyInferred[index] && key.HasValue() && key.GetSuccessor() == r.position.UnreadKey {
			r.lastInferredKey = key
		}
	}
}

// hasLostTailAnchor reports whether result shows that the anchor of before is gone, and unread rows of its tail may have
// lastInferredKey because a value has arrived after them.
func (r *reader) hasLostTailAnchor(before *position.Proof, result verify.Result) bool {
	if before.Key != position.LastKey || before.TieCount == 0 || !r.lastInferredKey.HasValue() {
		return false
	}
	return r.position.Repeats.RestartCount > before.Repeats.RestartCount || result.Outcome == verify.Found && before.Anchor.FindID(r.window.Hashes) < 0
}

// restartBeforeKey makes the reader leave the tail, which a row with key follows.
func (r *reader) restartBeforeKey(key position.Key) {
	leaveTail(&r.position, key)
	r.hasStoredReplay = false // It has sought another position.
	r.lastInferredKey = position.FirstKey
	r.closeWindow()
}

// leaveTail turns the ties of current, which were taken for the tail, into leading ties. A row with nextKey follows them.
func leaveTail(current *position.Position, nextKey position.Key) {
	if nextKey.Compare(current.UnreadKey) < 0 { // The consumed rows with that key come again.
		current.Repeats.RowCount = position.MaxCount
	} else if current.UnreadKey.HasValue() {
		nextKey = current.UnreadKey
	}
	current.Key, current.UnreadKey = nextKey, position.FirstKey
	current.Inference.HasConsumedRows, current.Inference.HasLeadingTies = true, true
	if current.Replay.IsActive || current.TieCount == current.RowCount { // If no value precedes the ties, every range may omit them.
		abandonRanges(current)
	}
}
