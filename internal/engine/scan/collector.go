package scan

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxRetainedBytes bounds the matches that one reply keeps, give or take a row. It equals the size limit of a
	// page, so that more could not be delivered anyway.
	maxRetainedBytes = 4 << 20
	// maxWalkRetainedBytes does so for one reply of every source together, which is what a merge may have to hold.
	maxWalkRetainedBytes = 48 << 20
	// maxOverlapBytes bounds the matches that a reply keeps before its expected position, in case rows were deleted.
	maxOverlapBytes = 64 << 10
	// maxScannedBytes bounds the rows that one reply transfers, so that large rows cannot exhaust the timeout.
	maxScannedBytes = 32 << 20

	// RowOverheadBytes is the memory that a reply keeps for each row, matching or not, besides its id and its cursor.
	RowOverheadBytes = 48
	// MatchOverheadBytes is the memory that a match takes besides its content.
	MatchOverheadBytes = 128

	reservationStep = 64 << 10
	maxChunkBytes   = 8 << 10
)

// oversizedError aborts a reply whose rows are legitimate but too large to take at once.
type oversizedError struct{ acceptedRowCount int }

func (*oversizedError) Error() string { return "reply exceeds the byte limit" }

// collector builds the Reply of one attempt.
type collector struct {
	stream *Stream
	reply  Reply
	// matchRequest is nil until the first match.
	matchRequest *position.Request
	chunk        []byte
	// ids holds the ids of the rows, each of which ends at an element of idEnds.
	ids    []byte
	idEnds []int32

	maxRetainedBytes, retainedBytes, overlapBytes, scannedBytes, reservedBytes int
	// bufferedBytes is what the connector has reserved for itself.
	bufferedBytes atomic.Int64
}

// Reserve implements source.MemoryAccount.
func (c *collector) Reserve(byteCount int) error {
	err := c.stream.transport.Reserve(byteCount)
	if err == nil {
		c.bufferedBytes.Add(int64(byteCount))
	}
	return err
}

func (d *Definition) getMaxRetainedBytes() int {
	return min(maxRetainedBytes, maxWalkRetainedBytes/max(d.SourceCount, 1))
}

// collectReply runs one attempt of a request. A Reply keeps its byteCount reserved until its batch is released.
func (s *Stream) collectReply(ctx context.Context, sent request) (_ *Reply, err error) {
	defer RecoverPanic(&err)
	collected := &collector{stream: s, reply: Reply{request: sent, transport: s.transport}, maxRetainedBytes: s.transport.LimitRetainedBytes(s.getMaxRetainedBytes())}
	reply := &collected.reply
	reply.next, err = s.Connector.FetchPage(ctx, collected.buildRequest(), collected.addRow)
	if bufferedBytes := collected.bufferedBytes.Load(); bufferedBytes > 0 {
		s.transport.Release(int(bufferedBytes))
	}
	if err == nil {
		err = collected.reserve()
	}
	if err != nil {
		s.transport.Release(collected.reservedBytes)
		return nil, err
	}
	collected.splitIDs()
	reply.MeanRowBytes = collected.scannedBytes / max(len(reply.Hashes), 1)
	return reply, nil
}

func (c *collector) buildRequest() source.PageRequest {
	s, sent := c.stream, &c.reply.request
	asked := source.PageRequest{
		Filter: s.BuildFilter(sent.origin, sent.bound), Residual: s.Residual, Order: s.Order, Cursor: sent.cursor, Limit: sent.limit,
		OmitsContent: s.OmitsContent, KeepsSourceOrder: s.KeepsSourceOrder, KeyRules: s.KeyRules, UsesContract: s.UsesContract,
		Memory: c, IsRecovering: &c.reply.isRecovering,
		IsUnverified: &c.reply.isUnverified, ReadsSequentially: s.Capabilities.ReadsSequentially,
	}
	if sent.isTailProbe && s.keyType == query.Time && s.PushesRangeEnd {
		asked.Filter = s.buildTailProbeFilter()
	}
	if sent.isReversed {
		asked.Order = map[source.Order]source.Order{source.OrderOldest: source.OrderNewest, source.OrderNewest: source.OrderOldest}[s.Order]
	}
	if sent.isKeysOnly && !sent.listsMatches && s.Class != position.Unordered { // The connector can then spare the downloads for each row.
		asked.Residual = query.Filter{Kind: query.KindTrue}
		asked.OmitsContent = true
	}
	return asked
}

func (c *collector) addRow(row *source.Row) error {
	stream, reply := c.stream, &c.reply
	index := len(reply.Hashes)
	isFull := index > 0 && c.retainedBytes >= c.maxRetainedBytes
	switch {
	case index >= reply.request.limit:
		return source.Errorf(api.SourceOverlongPage, "reply has more rows than the limit of %d", reply.request.limit)
	case len(row.ID) == 0:
		return source.Errorf(api.SourceInvalidResponse, "row %d of a reply has an empty id", index+1)
	case !stream.Capabilities.FixedPageSize && (isFull || index > 0 && c.scannedBytes >= maxScannedBytes):
		return &oversizedError{acceptedRowCount: index}
	}
	c.scannedBytes += row.GetByteCount()
	needsMatch := !reply.request.isKeysOnly || reply.request.listsMatches || stream.Class == position.Unordered
	isMatch := needsMatch && !row.Excluded && (row.IsMatch || stream.matcher == nil || stream.matcher.Match(&row.Record))
	if err := c.addKeys(row, isMatch); err != nil {
		return err
	}
	if needsMatch && !isMatch && row.MayBeUnread() {
		c.addUnreadReason(row, index)
	}
	if reply.Hashes[index] == reply.request.firstNewHash {
		reply.request.retainFrom = min(reply.request.retainFrom, index)
	}
	if !isFull { // A smaller limit would not shorten a fixed page, so its remaining rows are read again later.
		reply.retainedEnd = index + 1
	}
	if isMatch && !isFull && !reply.request.isKeysOnly {
		return c.addMatch(row, index)
	}
	if isMatch && reply.request.listsMatches {
		reply.byteCount += MatchOverheadBytes
		reply.matches = append(reply.matches, position.Match{Index: index})
	}
	return c.reserveStep()
}

func (c *collector) addUnreadReason(row *source.Row, index int) {
	if reason := row.FindUnreadReason(c.stream.matcher); reason != 0 {
		if c.reply.unreadReasons == nil {
			c.reply.unreadReasons = make([]source.UnreadReason, c.reply.request.limit)
		}
		c.reply.unreadReasons[index] = reason
	}
}

func (c *collector) addMatch(row *source.Row, index int) error {
	reply, maxRowBytes := &c.reply, c.stream.Capabilities.MaxRowBytes
	if c.stream.OmitsContent {
		fields := c.stream.matcher.SummarizeRow(&row.Record)
		reply.byteCount += len(fields) + MatchOverheadBytes
		reply.matches = append(reply.matches, position.Match{Index: index, Fields: fields, MayRepeat: row.MayRepeat})
		return c.reserveStep()
	}
	if index >= reply.request.retainFrom {
		c.retainedBytes += len(row.JSON)
	} else {
		c.overlapBytes += len(row.JSON)
		if c.overlapBytes > min(maxOverlapBytes, maxRowBytes) {
			reply.firstRetained = index + 1
			return nil
		}
	}
	if len(row.JSON) > maxRowBytes {
		return source.Errorf(api.SourceOverlongPage, "a matching row of %d bytes exceeds max_row_bytes %d; it is row %d after the last one consumed",
			len(row.JSON), maxRowBytes, index-reply.request.retainFrom+1)
	}
	reply.byteCount += len(row.JSON) + MatchOverheadBytes
	if err := c.reserveStep(); err != nil {
		return err
	}
	if c.stream.matcher != nil {
		c.stream.matcher.MarkUnreadable(&row.Record)
	}
	if sent := &reply.request; c.matchRequest == nil {
		c.matchRequest = &position.Request{Origin: sent.origin, Bound: sent.bound, Cursor: sent.cursor, Limit: sent.limit}
	}
	reply.matches = append(reply.matches, position.Match{
		Index: index, ID: string(row.ID), Fields: c.copyFields(row), MayRepeat: row.MayRepeat,
		Locator: string(row.Locator), Request: c.matchRequest, ReplyIndex: index,
	})
	return nil
}

// lacksMatchesFrom reports whether index is that of a row of r, and a match at or after it was dropped as consumed.
func (r *Reply) lacksMatchesFrom(index int) bool { return index >= 0 && index < r.firstRetained }

// copyFields returns the fields of row in memory that it shares with the rows after it, if those are likely to match.
func (c *collector) copyFields(row *source.Row) []byte {
	if rowCount := len(c.reply.Hashes); cap(c.chunk)-len(c.chunk) < len(row.JSON) {
		expectedRows := 0
		if c.stream.matcher == nil {
			expectedRows = c.reply.request.limit - rowCount
		}
		c.chunk = slices.Grow([]byte(nil), len(row.JSON)+min(expectedRows*c.scannedBytes/rowCount*3/4, maxChunkBytes))
	}
	start := len(c.chunk)
	c.chunk = row.AppendFields(c.chunk)
	return slices.Clip(c.chunk[start:])
}

// allocate is called at the first row, so that a waiting request holds nothing.
func (c *collector) allocate(first *source.Row) {
	stream, reply := c.stream, &c.reply
	limit := reply.request.limit
	reply.Hashes = make([]uint64, 0, limit)
	if stream.matcher == nil && !reply.request.isKeysOnly {
		reply.matches = make([]position.Match, 0, limit)
	}
	if stream.readsKeys {
		reply.Keys = make([]position.Key, 0, limit)
	}
	if stream.Class != position.Keyset {
		c.ids = make([]byte, 0, limit*min(len(first.ID)+1, 64))
		c.idEnds = make([]int32, 0, limit)
	}
}

func (c *collector) addKeys(row *source.Row, isMatch bool) error {
	stream, reply, id := c.stream, &c.reply, row.ID
	if reply.Hashes == nil {
		c.allocate(row)
	}
	if start := len(c.ids); stream.Class != position.Keyset {
		if stream.keyType == query.Keyword {
			c.ids = append(append(c.ids, record.FormatValue(row.GetValue(stream.Ordering.Field))...), 0)
		}
		c.ids = append(c.ids, row.ID...)
		id = c.ids[start:]
		c.idEnds = append(c.idEnds, int32(len(c.ids)))
	}
	reply.Hashes = append(reply.Hashes, xxh3.Hash(id))
	if row.MayRepeat {
		reply.markedHashes = append(reply.markedHashes, xxh3.Hash(id))
	}
	reply.byteCount += RowOverheadBytes + len(id)
	if stream.readsKeys {
		reply.Keys = append(reply.Keys, stream.readKey(&row.Record))
	}
	if stream.Class == position.Unordered {
		// A row that does not match may arrive without its other members.
		content := row.GetValue(source.TimeField)
		if isMatch && !stream.OmitsContent {
			content = row.JSON
		}
		reply.ContentHashes = append(reply.ContentHashes, uint16(xxh3.Hash(content))|1)
	}
	if !stream.HasStableCursors() {
		return nil
	}
	reply.Cursors = append(reply.Cursors, string(row.Cursor))
	reply.byteCount += len(row.Cursor)
	return stream.checkCursorSize(reply.Cursors[len(reply.Cursors)-1])
}

func (c *collector) splitIDs() {
	if c.idEnds == nil {
		return
	}
	ids, start := string(c.ids), int32(0)
	c.reply.IDs = make([]string, len(c.idEnds))
	for index, end := range c.idEnds {
		c.reply.IDs[index] = ids[start:end]
		start = end
	}
	c.ids = nil
	c.idEnds = nil
}

func (c *collector) reserveStep() error {
	if c.reply.byteCount-c.reservedBytes < reservationStep {
		return nil
	}
	return c.reserve()
}

func (c *collector) reserve() error {
	if err := c.stream.transport.Reserve(c.reply.byteCount - c.reservedBytes); err != nil {
		return err
	}
	c.reservedBytes = c.reply.byteCount
	return nil
}
