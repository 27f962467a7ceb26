package scan

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxProbeRows bounds the rows and the replies that are read to learn where a source puts its rows without a time.
const maxProbeRows = 1000

// ReadKey returns the key of row in the field of ordering, a number or a time. That is position.FirstKey if it has no value.
func ReadKey(row *record.Record, ordering source.Ordering, fieldType query.FieldType) position.Key {
	if fieldType == query.Number {
		for literal := range record.IterateScalars(row.GetValue(ordering.Field)) {
			if key, isNumber := position.ParseNumberKey(record.FormatValue(literal), ordering.IsDescending); isNumber {
				return key
			}
			return verify.UnreadableKey
		}
		return position.FirstKey
	}
	if ordering.Field != source.TimeField {
		row = &record.Record{Members: []record.Member{{Name: []byte(source.TimeField), Value: row.GetValue(ordering.Field)}}}
	}
	switch rowTime, hasTime, err := row.GetTime(); {
	case err != nil:
		return verify.UnreadableKey
	case hasTime:
		return position.NewTimeKey(rowTime, ordering.IsDescending)
	}
	return position.FirstKey
}

// readKey returns the declared key of row, or else its time.
func (s *Stream) readKey(row *record.Record) position.Key {
	if s.hasDeclaredKeys() {
		return ReadKey(row, s.Ordering, s.keyType)
	}
	if key := ReadKey(row, source.Ordering{Field: source.TimeField}, query.Time); key != verify.UnreadableKey {
		return key
	}
	return position.FirstKey
}

// prepareKeys gives each row of reply, which follows the window, a key. It checks their order, and ends reply where the range does.
func (r *reader) prepareKeys(ctx context.Context, reply *Reply) error {
	s := r.stream
	if len(reply.Keys) == 0 || !s.hasDeclaredKeys() {
		return nil
	}
	if isApplied, err := r.applyDeclaredKeys(ctx, reply); isApplied {
		return err
	}
	if s.hasSharedLead.Load() && r.position.Key == position.LastKey {
		keepSharedLead(reply)
		return nil
	}
	if err := r.checkTailPosition(ctx, reply); err != nil {
		return err
	}
	previous, err := r.findPreviousKey(ctx, reply)
	if err != nil {
		return err
	}
	tailStart, err := r.findTailStart(ctx, reply, previous)
	if err != nil {
		return err
	}
	if err := r.checkAnchorInTail(ctx, reply, previous, tailStart); err != nil {
		return err
	}
	if err := r.adoptUnreadTies(ctx, reply, previous); err != nil {
		return err
	}
	reply.endsWithUnreadableKey = !verify.IsReadableValue(reply.Keys[len(reply.Keys)-1])
	if index := verify.AssignKeys(&reply.Rows, previous, tailStart); index >= 0 {
		return source.Errorf(api.SourceInvalidResponse, "row %d of the reply after row %d is out of the order %q by %s",
			index+1, r.position.RowCount, s.Order, s.Ordering)
	}
	r.recordLastInferredKey(reply)
	if err := r.checkOmittedRows(ctx, reply); err != nil {
		return err
	}
	if err := r.classifyFirstRows(ctx, reply); err != nil {
		return err
	}
	if err := r.addLeadingTies(ctx, reply); err != nil {
		return err
	}
	r.applyRange(reply)
	return nil
}

// isAtRangeStart reports whether only empty replies precede the window in its range.
func (r *reader) isAtRangeStart() bool {
	current := &r.position
	return !current.Hint.Cursor.Valid || current.TieCount == 0 && current.Key == position.FirstKey
}

// findPreviousKey returns the key for the rows without a readable value that start reply: that of the row before it. Where that is
// unknown, such rows must not show the reply to start earlier than it does.
func (r *reader) findPreviousKey(ctx context.Context, reply *Reply) (position.Key, error) {
	current, sent := &r.position, &reply.request
	leadingCount, firstValue := slices.IndexFunc(reply.Keys, verify.IsReadableValue), position.LastKey
	if leadingCount < 0 {
		leadingCount = len(reply.Keys)
	} else {
		firstValue = reply.Keys[leadingCount]
	}
	previous := current.Key
	switch {
	case leadingCount == 0:
		return firstValue, nil
	case r.window.CountRows() > 0:
		previous = r.window.Keys[r.window.CountRows()-1]
		if firstValue == previous || !firstValue.HasValue() { // Any other value shows on which side of the window reply lies.
			if repeatsLead, err := r.repeatsLead(ctx, reply); repeatsLead || err != nil {
				return position.FirstKey, err
			}
		}
	case sent.origin == position.LastKey && !firstValue.HasValue():
	case !r.isAtRangeStart():
		previous = r.findKeyBeforeCursor(reply, leadingCount, firstValue)
	case sent.origin.HasValue() || firstValue.HasValue() || slices.Contains(reply.Keys, verify.UnreadableKey):
		return position.FirstKey, nil
	default:
		return r.findKeyOfFirstRows(ctx, reply)
	}
	return slices.MinFunc([]position.Key{previous, firstValue}, position.Key.Compare), nil
}

// findKeyBeforeCursor is findPreviousKey for the reply to the cursor of a hint. Its first leadingCount rows precede firstValue.
func (r *reader) findKeyBeforeCursor(reply *Reply, leadingCount int, firstValue position.Key) position.Key {
	current := &r.position
	anchorIndex := -1
	if current.TieCount > 0 {
		anchorIndex = current.Anchor.FindID(reply.Hashes)
	}
	knownIndex := slices.Index(r.retriedRows.Hashes, reply.Hashes[0])
	switch replay := &current.Replay; {
	case !r.stream.HasKey || current.Key == position.FirstKey || current.HasDirectCursor() || replay.TieCount > 0 || replay.MustMeetAnchor:
		return current.Key
	case current.Key == position.LastKey:
		return findKeyBeforeTailCursor(replay, reply)
	case knownIndex >= 0:
		return r.retriedRows.Keys[knownIndex]
	case anchorIndex >= 0 && anchorIndex < leadingCount:
		return current.Key
	case replay.IsWhole && !replay.HasPassedValue:
		return position.FirstKey
	case replay.IsWhole && (!firstValue.HasValue() || firstValue.Compare(current.Key) <= 0):
		return passedKey
	case int64(anchorIndex+1-leadingCount) == current.TieCount: // All the ties follow them.
		return position.FirstKey
	case !firstValue.HasValue() && int64(leadingCount) < current.Hint.Skip && current.Hint.Skip <= current.TieCount:
		return current.Key
	}
	return firstValue
}

// findKeyBeforeTailCursor is findKeyBeforeCursor for a position in the tail, whose replay has passed no tie.
func findKeyBeforeTailCursor(replay *position.Replay, reply *Reply) position.Key {
	switch {
	case replay.IsWhole && !replay.HasPassedValue:
		return position.FirstKey
	case replay.HasPassedValue || slices.Contains(reply.Keys, verify.UnreadableKey):
		return passedKey
	}
	return position.LastKey
}

// findKeyOfFirstRows returns the key of the rows of reply, which starts the stream and has no value. They lead the stream if a row with a
// value follows. Otherwise they count as the oldest, or end a stream whose other rows were deleted.
func (r *reader) findKeyOfFirstRows(ctx context.Context, reply *Reply) (position.Key, error) {
	s, current := r.stream, &r.position
	isLeading := current.Tail == position.TailAbsent || !s.HasKey
	var err error
	startsWalk := current.Key == position.FirstKey && current.TieCount == 0
	switch {
	case startsWalk && s.Order == source.OrderNewest && !reply.next.Valid:
		isLeading = false
	case startsWalk && s.Order == source.OrderNewest: // If any row has a time, the opposite order usually starts with one.
		isLeading, _, err = s.readTimes(ctx, request{isReversed: true}, 1)
	case current.Key == position.LastKey && s.HasKey && (current.TieCount == 0 || current.Anchor.FindID(reply.Hashes) < 0):
		isLeading = false
	case !current.Key.HasValue():
		return current.Key, nil
	}
	if !isLeading && err == nil {
		isLeading, err = r.isValueAhead(ctx, reply, position.FirstKey)
	}
	if !isLeading && err == nil && startsWalk && s.rules.CanSeekTail {
		isLeading, err = s.confirmHiddenTimes(ctx, reply.Hashes)
	}
	if isLeading {
		return position.FirstKey, err
	}
	if s.Order == source.OrderOldest && current.Tail == position.TailUnknown {
		current.Tail = position.TailAmbiguous
	}
	if err == nil && s.mayHaveUnseenLead(current) { // They may have led the deleted rows.
		current.Inference.HasConsumedRows, current.Inference.MarksRows = true, true
	}
	return position.LastKey, err
}

// mayHaveUnseenLead reports whether rows without a time can precede current without the stream having read them. That does not count
// at the start time of a walk that has seen no time of the source, where an unchanged source without times stands too.
func (s *Stream) mayHaveUnseenLead(current *position.Position) bool {
	isAtStartTime := s.HasStartTime && current.Key == position.StartAt(s.StartKey, s.Ordering.IsDescending).Key
	hasSeenTime := s.Order != source.OrderNewest || s.HasTail || current.RowCount > 0 || current.TieCount > 0
	return s.Capabilities.MaySortNullsLast && !s.HadNoTime && !s.StartsAtFirstRow && current.Key.HasValue() && (hasSeenTime || !isAtStartTime)
}
