package scan

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Stream reads consecutive batches of one source. It is not safe for concurrent use.
type Stream struct {
	Definition
	transport Transport
	matcher   *match.Matcher
	rules     position.Rules
	keyType   query.FieldType
	// readsKeys is true if replies hold keys: the declared ones, or the times of a stream that may turn out to follow them.
	readsKeys bool

	// position follows the last batch.
	position             position.Position
	rowCount, matchCount int64
	// isKeyExact is false while position.Key is unknown, or only a lower bound on the key of the next row.
	isKeyExact bool
	// isHintStored is true until the hint that the stream was given has yielded a row or was given up.
	isHintStored bool
	// searchCount counts the searches that the stream has started since its last row.
	searchCount int
	// seeksAnchorOnly is true while a search does not settle for the rows that preceded the anchor.
	seeksAnchorOnly bool
	passed          passedRows
	lastMiss        missedSearch
	// failedWitnessRows is the length of the last witness that did not end with the anchor.
	failedWitnessRows int
	// recent holds the hashes of the last ties that the stream returned.
	recent []uint64
	// maxNewRows, if positive, bounds the rows of a request, because a reply was too large.
	maxNewRows int64
	pipeline   pipeline
}

// step is the outcome of one reply.
type step struct {
	*position.Batch
	// search, if set, is where the stream goes on. The batch stays one reply behind it, so that a search that resumes from a
	// token also begins with rows that it can compare.
	search *position.Position
	// passedReply is set if a search has passed it.
	passedReply       *Reply
	failedWitnessRows int
	// startsSearch is true if the step gives up the stream's hint.
	startsSearch bool
}

// NewStream returns a stream that starts at start. In a time order, the next row is not expected before earliest.
func NewStream(definition Definition, transport Transport, start position.Position, earliest position.Key) *Stream {
	s := &Stream{
		Definition: definition, transport: transport, matcher: definition.GetMatcher(), rules: definition.buildRules(),
		keyType: definition.getKeyType(), position: start, isKeyExact: definition.HasKey, isHintStored: true,
	}
	hasTimeTrend := start.Guard.BrokenTrends&position.TimeTrends != position.TimeTrends
	s.readsKeys = s.hasDeclaredKeys() || s.Class == position.Unordered && hasTimeTrend
	if !s.HasKey {
		s.position.Key = earliest
	}
	if s.Capabilities.ProgressMarkers && (s.Class != position.Seekable || !s.Capabilities.OrdersTiesByID) { // A marker's id may be a hash, and the gateway follows the trends itself.
		s.position.Guard.BrokenTrends |= position.IDTrends
	}
	if s.position.Range.Tail == position.TailUnknown && requiresField(s.Pushed, s.Ordering.Field) {
		s.position.Range.Tail = position.TailAbsent
	}
	return s
}

func (s *Stream) hasDeclaredKeys() bool { return s.keyType == query.Time || s.keyType == query.Number }

// CountMissingRows returns how many more rows demand asks for.
func (s *Stream) CountMissingRows(demand position.Demand) int64 {
	switch {
	case s.position.AtEnd:
		return 0
	case s.rowCount < demand.MinRows:
		return demand.MinRows - s.rowCount
	case s.matchCount < demand.MinMatches:
		return max(demand.MaxRows-s.rowCount, 0)
	}
	return 0
}

// EstimateNextRows returns about how many rows the next call of Next sends requests for.
func (s *Stream) EstimateNextRows(demand position.Demand) int64 {
	rowCount := s.EstimateRows(&s.position, s.CountMissingRows(demand))
	if len(s.pipeline.pending) == 0 && (s.IsAddressable() || s.Class == position.Seekable) {
		return rowCount
	}
	return min(rowCount, int64(s.Capabilities.MaxPageSize))
}

// Next reads one batch toward demand, which must have missing rows. After an error the stream is at the same position, so
// the call can be repeated. Requests for later batches may outlive the call, until ctx is done.
func (s *Stream) Next(ctx context.Context, demand position.Demand) (*position.Batch, error) {
	start, fetch, err := s.sendRequests(ctx, demand)
	if err != nil {
		return nil, err
	}
	next, err := s.readReply(ctx, start, fetch, demand)
	if err != nil {
		fetch.reset(s.transport)
		if next, err = s.replaceHint(ctx, start, err); err != nil {
			return nil, err
		}
	}
	s.pipeline.pending = s.pipeline.pending[1:]
	s.commit(next)
	return next.Batch, nil
}

// readReply waits for fetch, which was sent from start, and returns its step.
func (s *Stream) readReply(ctx context.Context, start position.Position, fetch *pendingFetch, demand position.Demand) (next step, err error) {
	reply, err := fetch.getReply()
	if err != nil {
		return step{}, err
	}
	s.sendFollowingPage(ctx, start, fetch, reply, demand)
	if start, err = s.applyTailProbe(start, fetch); err != nil {
		return step{}, err
	}
	isContinuation := s.isContinuation(&start)
	if err := s.prepareKeys(ctx, &start, reply, isContinuation); err != nil {
		return step{}, err
	}
	if isContinuation {
		next, err = s.continueFrom(ctx, start, fetch, reply)
	} else {
		next, err = s.findPosition(ctx, start, fetch, reply)
	}
	if err != nil {
		return step{}, err
	}
	next.ByteCount, next.IsPipelined = reply.byteCount, fetch.isPipelined
	next.IsSearching = next.End.Search.IsActive || next.search != nil || reply.isRecovering
	s.adaptToRowSize(reply)
	return next, nil
}

func (s *Stream) adaptToRowSize(reply *Reply) {
	if maxBytes := s.transport.LimitRetainedBytes(s.getMaxRetainedBytes()); maxBytes < s.getMaxRetainedBytes() {
		s.fitRowsInto(maxBytes, reply)
	} else if reply.reducedRowCount > 0 {
		s.maxNewRows = int64(max(reply.reducedRowCount*3/4, 1))
	} else if reply.byteCount < s.getMaxRetainedBytes()/4 {
		if s.maxNewRows *= 2; s.maxNewRows >= int64(s.Capabilities.MaxPageSize) {
			s.maxNewRows = 0
		}
	}
}

// fitRowsInto sizes the next request for an export's share of the node. That limit applies to every reply, so a request
// that exceeds it, and is repeated, would halve the export's rate.
func (s *Stream) fitRowsInto(maxBytes int, reply *Reply) {
	retainedBytes := 1
	for index := range reply.matches {
		retainedBytes += len(reply.matches[index].Fields) + len(reply.matches[index].ID)
	}
	if rowCount := len(reply.Hashes) - reply.firstRetained; rowCount > 0 {
		if s.maxNewRows = max(int64(maxBytes)*7/8*int64(rowCount)/int64(retainedBytes), 1); s.maxNewRows >= int64(s.Capabilities.MaxPageSize) {
			s.maxNewRows = 0
		}
	}
}

// moveTo returns a step that changes only how a position is reached.
func (s *Stream) moveTo(target position.Position) step {
	return step{Batch: &position.Batch{Start: target, End: target, Rules: &s.rules, IsSearching: target.Search.IsActive}}
}

// deliverRows returns the step with the rows of reply from cut on. start lies before them, and its hint is a way there.
// known holds the hashes of the ties directly before start.
func (s *Stream) deliverRows(ctx context.Context, start position.Position, fetch *pendingFetch, reply *Reply, cut int, known []uint64) (step, error) {
	end := max(reply.retainedEnd, cut)
	if cut < reply.firstRetained { // The position lies before the rows that were kept, so they are read again.
		end = cut
	}
	if len(s.recent) > len(known) && s.position.TieCount == start.TieCount {
		known = s.recent
	}
	cleanCount, err := s.checkRepeats(ctx, &start, known, reply, cut, end)
	if err != nil {
		return step{}, err
	}
	if cleanCount == 0 && end > cut {
		start.Guard.Suspect = position.Suspect{Hash: uint32(reply.Hashes[cut]), Verdict: position.VerdictNew}
		return s.startSearch(ctx, start)
	}
	if lookaheadRows := s.countLookaheadRows(&start); reply.next.Valid && end-cut > lookaheadRows {
		cleanCount = min(cleanCount, len(reply.Hashes)-cut-lookaheadRows)
	}
	end = cut + cleanCount
	s.updateRangeFacts(&start, fetch, reply, cut)
	batch := &position.Batch{Rows: reply.Slice(cut, end), Matches: cutMatches(reply.matches, cut, end), Start: start, Rules: &s.rules}
	if batch.Checkpoints, err = fetch.listCheckpoints(reply, start.Hint.Skip-int64(cut)); err != nil {
		return step{}, err
	}
	for index := range batch.Matches {
		match := &batch.Matches[index]
		isLostAnchor := start.LostAnchor != 0 && position.ShortenLostAnchor(batch.Hashes[match.Index]) == start.LostAnchor
		isTie := !s.HasKey || batch.Keys[match.Index] == start.Key
		match.MayRepeat = match.MayRepeat || isTie && (int64(match.Index) < start.MarkedRows || isLostAnchor)
	}
	if batch.End = batch.ConsumeRows(start, cleanCount); end == len(reply.Hashes) {
		batch.End, err = s.passReplyEnd(batch.End, fetch, reply, cleanCount > 0)
	}
	return step{Batch: batch}, err
}

// cutMatches returns the matches of the rows from start to end, indexed from start.
func cutMatches(matches []position.Match, start, end int) []position.Match {
	matches = slices.DeleteFunc(matches, func(match position.Match) bool { return match.Index < start || match.Index >= end })
	for index := range matches {
		matches[index].Index -= start
	}
	return matches
}

// passReplyEnd returns end, which follows the last row of reply, with what the end of that reply adds.
func (s *Stream) passReplyEnd(end position.Position, fetch *pendingFetch, reply *Reply, hasNewRows bool) (position.Position, error) {
	hint, isBounded := &end.Hint, fetch.request.bound != position.FirstKey
	switch {
	case !reply.next.Valid:
		return s.passRangeEnd(end, &fetch.request), nil
	case isBounded: // Its cursor belongs to a filter that no position can name.
		s.pipeline.isSuspended = !hasNewRows
		return end, nil
	case !hasNewRows:
		if err := addStalledReply(&end, reply); err != nil {
			return end, err
		}
	}
	switch rowCount := len(reply.Hashes); {
	case hint.Skip == 0, s.hasStableCursors() && (hasNewRows || s.Class == position.Keyset):
		*hint = position.Hint{Origin: hint.Origin, Cursor: reply.next}
	case !hasNewRows, s.IsAddressable() && s.Capabilities.MaxPageSize == 1:
		hint.Next = reply.next
	case s.IsAddressable():
	case rowCount < fetch.request.limit, s.Capabilities.FixedPageSize, 2*hint.Skip > int64(s.Capabilities.MaxPageSize):
		// A longer request from the same cursor would bring few new rows, or none.
		if hint.Cursor == fetch.request.cursor || hint.Skip > 1 || rowCount < fetch.request.limit {
			hint.Next = reply.next
		}
	}
	return end, nil
}

// commit moves the stream past next.
func (s *Stream) commit(next step) {
	if s.position = next.End; next.search != nil {
		s.position = *next.search
	}
	if next.passedReply != nil {
		s.passed.addReply(next.passedReply)
	} else {
		s.passed = passedRows{}
	}
	if next.startsSearch {
		s.searchCount, s.isHintStored, s.recent, s.failedWitnessRows = s.searchCount+1, false, nil, next.failedWitnessRows
	}
	rowCount := next.CountRows()
	if rowCount == 0 {
		return
	}
	s.rowCount, s.matchCount = s.rowCount+int64(rowCount), s.matchCount+int64(len(next.Matches))
	s.searchCount, s.isHintStored, s.isKeyExact, s.pipeline.isSuspended = 0, false, true, false
	s.failedWitnessRows, s.lastMiss = 0, missedSearch{}
	recentCount := int(min(s.position.TieCount, maxRecentRows))
	s.recent = append(s.recent, next.Hashes[max(rowCount-recentCount, 0):]...)
	s.recent = s.recent[max(len(s.recent)-recentCount, 0):]
}

// isContinuation reports whether the request from start asks for the rows directly after it, and so none that it can find
// the position by.
func (s *Stream) isContinuation(start *position.Position) bool {
	hint := &start.Hint
	return !start.Search.IsActive && (hint.Next.Valid || hint.Skip == 0 && hint.Cursor != source.Cursor{} && start.TieCount > 0)
}
