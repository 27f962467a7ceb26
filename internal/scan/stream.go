package scan

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/match"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Transport decides when requests are sent and accounts for memory. It is safe for concurrent use.
type Transport interface {
	// Execute runs attempt once or more, possibly concurrently, and returns the result of one run.
	Execute(ctx context.Context, attempt func(context.Context) (*Reply, error)) (*Reply, error)
	// Reserve accounts for byteCount more bytes. An error aborts the attempt and is returned by Stream.Next.
	Reserve(byteCount int) error
	// Release returns bytes that Reserve accounted for.
	Release(byteCount int)
}

// Definition identifies a stream of rows.
type Definition struct {
	Connector source.Connector
	// Capabilities are those of Connector, less any that the walk's plan does not use.
	Capabilities     source.Capabilities
	Order            source.Order
	Pushed, Residual query.Filter
	// GetMatcher, if set, returns Residual compiled, so that streams can share it.
	GetMatcher func() *match.Matcher
	// Window is the number of rows at whose multiples the requests of a filtered stream end.
	Window int
	// SourceCount is the number of streams that the reader may hold at once. They share a bound on memory.
	SourceCount int
	// HashWidth is the number of valid bits in the short hashes of the start position.
	HashWidth int
	// IsOptional is true if the page can go on without this source.
	IsOptional bool
}

// IsFiltered reports whether the stream can hold rows that do not match.
func (d *Definition) IsFiltered() bool {
	return d.Residual.Kind != query.KindTrue || d.Capabilities.ProgressMarkers
}

// Demand says how far a stream reads. Its counts start at the stream's start position.
type Demand struct {
	// MinRows rows are read in any case.
	MinRows int64
	// MinMatches extends the read up to MaxRows rows while fewer rows than this have matched.
	MinMatches, MaxRows int64
	// If Checkpoint is set, a second request beside the stream's first obtains a cursor after CheckpointRows
	// rows. An opaque cursor otherwise advances only when a reply is consumed to its end.
	Checkpoint     bool
	CheckpointRows int64
}

// Stream reads consecutive batches of one source. It is not safe for concurrent use.
type Stream struct {
	Definition
	Transport Transport
	matcher   *match.Matcher

	// position follows the last batch. lookback is the same position with the cursor of the previous request.
	position, lookback   Position
	rowCount, matchCount int64
	batchCount           int
	// instant is the time of the last row, or before the first one a lower bound on its time.
	instant Instant
	// seen holds the hashes of the most recent rows that the stream returned.
	seen map[uint64]struct{}
	// isCursorFresh is true if position.Cursor is from a replay that this stream started.
	isCursorFresh   bool
	relocationCount int
	// maxNewRows, if positive, bounds the rows of a request, because a reply was too large.
	maxNewRows int64
	// isRepaired is true if position.Cursor replaces one that led back, and has yet to yield a row.
	isRepaired bool
	windows    windowQueue
}

// NewStream returns a stream that starts at position. In a time order, no row precedes earliest.
func NewStream(definition Definition, transport Transport, position Position, earliest Instant) *Stream {
	stream := &Stream{Definition: definition, Transport: transport, position: position, instant: earliest}
	if definition.GetMatcher != nil {
		stream.matcher = definition.GetMatcher()
	} else if definition.Residual.Kind != query.KindTrue {
		stream.matcher = match.Compile(definition.Residual)
	}
	if IsAddressable(definition.Capabilities.CursorType) && !position.AtEnd {
		stream.position = stream.addressAnchor(position)
	}
	if !definition.Capabilities.OrderedByID {
		stream.position.Guard.LastID = ""
	}
	stream.lookback = stream.position
	return stream
}

// CountMissingRows returns how many more rows demand asks for.
func (s *Stream) CountMissingRows(demand Demand) int64 {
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

// EstimateRows returns about how many rows the source sends for missingRows rows after position.
func (d *Definition) EstimateRows(position *Position, missingRows int64) int64 {
	if !IsAddressable(d.Capabilities.CursorType) {
		missingRows += min(position.Skip, int64(d.Window))
	}
	return max(missingRows, int64(d.clampLimit(missingRows)))
}

// EstimateNextRows returns about how many rows are in flight during the next call of Next.
func (s *Stream) EstimateNextRows(demand Demand) int64 {
	rowCount := s.EstimateRows(&s.position, s.CountMissingRows(demand))
	if IsAddressable(s.Capabilities.CursorType) {
		return rowCount
	}
	return min(rowCount, int64(s.Capabilities.MaxPageSize))
}

// Next reads one batch toward demand, which must have missing rows. After an error the stream is unchanged, so
// the call can be repeated. Requests for later batches may outlive the call, until ctx is done.
func (s *Stream) Next(ctx context.Context, demand Demand) (*Batch, error) {
	reply, inner, err := s.fetchNext(ctx, demand)
	if failure, ok := errors.AsType[*source.Error](err); ok && failure.Code == api.SourceCursorExpired {
		return s.startReplay(failure)
	}
	if err != nil {
		return s.rebuildCursor(ctx, err)
	}
	batch, err := s.buildBatch(ctx, reply, inner)
	if err != nil {
		s.Transport.Release(reply.byteCount)
		if overlap, ok := errors.AsType[*overlapError](err); ok {
			return s.skipOverlap(overlap), nil
		}
		if batch, err = s.repairCursor(ctx, err); err != nil {
			return nil, err
		}
	} else {
		batch.ByteCount = reply.byteCount
	}
	if reply.reducedRowCount > 0 {
		s.maxNewRows = int64(max(reply.reducedRowCount*3/4, 1))
	} else if reply.byteCount < s.getMaxRetainedBytes()/4 {
		s.maxNewRows = min(2*s.maxNewRows, int64(s.Capabilities.MaxPageSize))
	}
	s.commit(batch)
	return batch, nil
}

// buildRequest returns the request that reads missingRows rows after position, or as many as one reply holds.
func (s *Stream) buildRequest(position Position, missingRows int64) request {
	if s.maxNewRows > 0 {
		missingRows = min(missingRows, s.maxNewRows)
	}
	limit := position.Skip + missingRows
	if s.IsFiltered() && !s.Capabilities.ProgressMarkers && limit > int64(s.Capabilities.MaxPageSize) && position.Skip < int64(s.Window) {
		// Ending at a multiple of Window keeps every later window inside one reply. The windows of a gateway are
		// far smaller than its replies, and its cursor advances with every row.
		aligned := position.Skip + int64(s.Window) - position.RowCount%int64(s.Window)
		limit = min(limit, aligned)
	}
	clamped := s.clampLimit(limit)
	return request{cursor: position.Cursor, limit: clamped, retainFrom: int(min(position.Skip, int64(clamped)))}
}

func (d *Definition) clampLimit(limit int64) int {
	if d.Capabilities.FixedPageSize {
		return d.Capabilities.MaxPageSize
	}
	return int(min(limit, int64(d.Capabilities.MaxPageSize)))
}

// fetchNext returns the next reply, and the checkpoint inside it if demand asks for one.
func (s *Stream) fetchNext(ctx context.Context, demand Demand) (*Reply, checkpoint, error) {
	missingRows := s.CountMissingRows(demand)
	sent := s.buildRequest(s.position, missingRows)
	if IsAddressable(s.Capabilities.CursorType) {
		reply, err := s.fetchWindow(ctx, sent, missingRows)
		return reply, checkpoint{}, err
	}
	prefixLength := s.position.Skip + demand.CheckpointRows
	if !demand.Checkpoint || s.batchCount > 0 || prefixLength == 0 || prefixLength >= int64(sent.limit) ||
		s.Capabilities.CursorType != source.CursorOpaque || s.Capabilities.FixedPageSize {
		reply, err := s.fetchReply(ctx, sent)
		return reply, checkpoint{}, err
	}
	pendingPrefix := startFetch(func() (*Reply, error) { return s.fetchHashes(ctx, sent.cursor, int(prefixLength)) })
	reply, err := s.fetchReply(ctx, sent)
	if err != nil {
		return nil, checkpoint{}, err
	}
	prefix, err := pendingPrefix.wait()
	if err != nil {
		s.Transport.Release(reply.byteCount)
		return nil, checkpoint{}, err
	}
	length := len(prefix.hashes)
	if length == 0 || length >= len(reply.hashes) || !slices.Equal(prefix.hashes, reply.hashes[:length]) {
		return reply, checkpoint{}, nil
	}
	return reply, checkpoint{cursor: prefix.next, rowCount: s.position.RowCount - s.position.Skip + int64(length)}, nil
}

// buildBatch checks reply against the stream's position and cuts the rows before that position off.
func (s *Stream) buildBatch(ctx context.Context, reply *Reply, inner checkpoint) (*Batch, error) {
	position, replyLength := s.position, int64(len(reply.hashes))
	if err := s.checkPageAlignment(position, reply); err != nil {
		return nil, err
	}
	if position.Skip == position.RowCount && replyLength > 0 {
		position.Guard.First = uint32(reply.hashes[0])
	}
	if s.isAnchorMissing(reply) {
		return s.relocate(ctx, reply)
	}
	if replyLength <= position.Skip {
		return s.skipReply(position, reply)
	}
	skip := int(position.Skip)
	position.EmptyRun = EmptyRun{}
	batch := &Batch{
		RowCount: len(reply.hashes) - skip, Matches: reply.matches,
		start: position, replyStarts: position.Guard.ReplyStarts, hashes: reply.hashes[skip:], checkpoint: inner,
		rankMask: getRankMask(s.HashWidth),
	}
	if first := reply.hashes[0]; !s.isSameShortHash(first, batch.replyStarts[0]) { // Else the reply was read before.
		batch.replyStarts = [2]uint32{uint32(first), batch.replyStarts[0]}
	}
	for index := range batch.Matches {
		batch.Matches[index].Index -= skip
	}
	if reply.instants != nil {
		batch.Instants = reply.instants[skip:]
	}
	if s.Capabilities.CursorType == source.CursorKeyset {
		batch.cursors = reply.keys[skip:]
	} else if s.Capabilities.OrderedByID {
		batch.ids = reply.keys[skip:]
	}
	var hasRepeat bool
	batch.end, hasRepeat = batch.advance(batch.start, batch.RowCount)
	if !reply.isTruncated {
		batch.end = batch.end.moveCursor(reply.next, 0)
	}
	return batch, s.checkProgress(ctx, batch, reply, hasRepeat)
}

// skipReply returns the batch of a reply that holds no row after position.
func (s *Stream) skipReply(position Position, reply *Reply) (*Batch, error) {
	if len(reply.hashes) > 0 {
		position.EmptyRun = EmptyRun{}
	} else if reply.next.Valid {
		if err := position.EmptyRun.addReply(reply.next.Value); err != nil {
			return nil, err
		}
	}
	batch := newEmptyBatch(position.moveCursor(reply.next, position.Skip-int64(len(reply.hashes))))
	batch.IsReplay = batch.end.Skip > 0
	return batch, nil
}

// startReplay answers an expired cursor by reading the stream from its start, up to the position's row count.
func (s *Stream) startReplay(failure *source.Error) (*Batch, error) {
	if s.isCursorFresh || !s.position.Cursor.Valid || s.Capabilities.CursorType != source.CursorOpaque {
		return nil, source.Errorf(api.SourceCursorExpired, "a cursor cannot be recovered: %s", failure.Detail)
	}
	batch := newEmptyBatch(s.position.Rewind())
	batch.IsReplay, batch.CursorExpired = true, true
	s.commit(batch)
	s.lookback, s.isCursorFresh = s.position, true
	return batch, nil
}

// commit moves the stream to the end of batch.
func (s *Stream) commit(batch *Batch) {
	s.lookback, s.position = s.position, batch.end
	s.rowCount += int64(batch.RowCount)
	s.matchCount += int64(len(batch.Matches))
	s.batchCount++
	if batch.RowCount == 0 {
		return
	}
	// An export can pause for longer than a cursor lives, so a replay that yielded rows may be repeated.
	s.isCursorFresh, s.isRepaired, s.relocationCount = false, false, 0
	if batch.Instants != nil {
		s.instant = batch.Instants[batch.RowCount-1]
	}
	if s.Capabilities.CursorType == source.CursorOffset && !s.position.AtEnd {
		s.position = s.addressAnchor(s.position)
	}
}
