package stream

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxRetainedBytes bounds the matches that one reply keeps, give or take a row. It equals the size limit of a
	// page, so that more could not be delivered anyway.
	maxRetainedBytes = 4 << 20
	// maxWalkRetainedBytes does so for one reply of every source together, which is what a merge may have to hold.
	maxWalkRetainedBytes = 48 << 20
	// maxRowsPerRetainedRow bounds the rows of a reply that is used although it exceeds those bounds.
	maxRowsPerRetainedRow = 3
	// maxOverlapBytes bounds the matches that a reply keeps before its expected position, in case rows were deleted.
	maxOverlapBytes = 64 << 10
	// maxSpareBytes bounds the matches that a fixed page keeps beyond Definition.OnlyDemand, in case rows were inserted before its position.
	maxSpareBytes = 128 << 10
	// maxScannedBytes bounds the rows that one reply transfers, so that large rows cannot exhaust the timeout.
	maxScannedBytes = 32 << 20

	// RowOverheadBytes is the memory that a reply keeps for each row, matching or not, besides its id and its cursor.
	RowOverheadBytes = 64
	// MatchOverheadBytes is the memory that a match takes besides its content.
	MatchOverheadBytes = 128

	// A reply whose limit exceeds maxFirstRowCapacity starts with shortRowCapacity, then gets usualRowCapacity, and doubles from there.
	shortRowCapacity, maxFirstRowCapacity, usualRowCapacity = 16, 128, 1024

	reservationStep = 64 << 10
	maxChunkBytes   = 8 << 10
	// maxExpectedTextBytes bounds what is allocated ahead for the id and the cursor of each remaining row.
	maxExpectedTextBytes = 64
)

// oversizedError aborts a reply whose rows are legitimate but too large to take at once.
type oversizedError struct{ acceptedRowCount int }

func (*oversizedError) Error() string { return "reply exceeds the byte limit" }

// collector builds the Reply of one attempt.
type collector struct {
	definition *Definition
	read       *iterator.Read
	onlyDemand *iterator.Demand
	rowMatcher *source.RowMatcher
	// matcher is that of rowMatcher.
	matcher *match.Matcher
	reply   Reply
	format  source.StreamFormat
	chunk   []byte
	// text backs the ids and the cursors of the latest rows.
	text strings.Builder

	maxRetainedBytes, retainedBytes, overlapBytes, scannedBytes, reservedBytes int
	// progress covers the rows that are expected to be unread, and spareBytes their matches beyond onlyDemand.
	progress   iterator.Progress
	spareBytes int
	// overlapSizes holds the parts of overlapBytes. droppedBytes is the memory of dropped matches that no later one has reused.
	overlapSizes []int
	droppedBytes int
	// bufferedBytes is what the connector has reserved for itself.
	bufferedBytes atomic.Int64
}

// Reserve implements source.MemoryAccount.
func (c *collector) Reserve(byteCount int) error {
	err := c.reply.account.Reserve(byteCount)
	if err == nil {
		c.bufferedBytes.Add(int64(byteCount))
	}
	return err
}

// GetMaxRetainedBytes returns the bytes of matches that one reply may keep, give or take a row.
func (d *Definition) GetMaxRetainedBytes() int {
	return min(maxRetainedBytes, maxWalkRetainedBytes/max(d.SourceCount, 1))
}

// collectReply runs one attempt of read. A Reply keeps its byteCount reserved until its batch is released. onlyDemand is nil or
// d.OnlyDemand.
func (d *Definition) collectReply(ctx context.Context, account Account, read *iterator.Read, onlyDemand *iterator.Demand) (_ *Reply, err error) {
	defer RecoverPanic(&err)
	rowMatcher := source.NewRowMatcher(ctx, d.GetMatcher())
	c := &collector{
		definition: d, read: read, onlyDemand: onlyDemand, rowMatcher: rowMatcher, matcher: rowMatcher.GetMatcher(),
		reply:            Reply{Reply: iterator.Reply{Limit: read.Limit}, account: account},
		maxRetainedBytes: account.LimitRetainedBytes(d.GetMaxRetainedBytes()),
	}
	if err = c.fetchRows(ctx); err == nil {
		err = c.reserve()
	}
	if err != nil {
		account.Release(c.reservedBytes)
		return nil, err
	}
	c.trimCapacity()
	c.chunk = nil // The reply keeps c alive after its matches have been sent and released.
	c.reply.MeanRowBytes = c.scannedBytes / max(len(c.reply.Rows), 1)
	return &c.reply, nil
}

// getFormatPin returns nil for a read in the opposite order, which may have another format.
func (c *collector) getFormatPin() *FormatPin {
	if c.read.IsReversed {
		return nil
	}
	return c.definition.FormatPin
}

func (c *collector) buildRequest() source.PageRequest {
	request := c.definition.BuildRequest(c.read)
	request.Memory, request.IsUnverified = c, &c.reply.isUnverified
	if pin := c.getFormatPin(); pin != nil {
		request.StreamFormat, request.ReplyStreamFormat = pin.Load(), &c.format
	}
	return request
}

func (c *collector) fetchRows(ctx context.Context) (err error) {
	c.reply.NextCursor, err = c.definition.Connector.FetchPage(ctx, c.buildRequest(), c.addRow)
	pin := c.getFormatPin()
	if bufferedBytes := c.bufferedBytes.Load(); bufferedBytes > 0 {
		c.reply.account.Release(int(bufferedBytes))
	}
	if err != nil || pin == nil {
		return err
	}
	return pin.AddReply(c.format)
}

func (c *collector) addRow(row *source.Row) error {
	err := c.collectRow(row)
	return cmp.Or(c.rowMatcher.Err(), err)
}

func (c *collector) collectRow(row *source.Row) error {
	reply := &c.reply
	index := len(reply.Rows)
	isFull := index > 0 && c.retainedBytes >= c.maxRetainedBytes || c.spareBytes >= maxSpareBytes
	if err := c.checkRow(row, index, isFull); err != nil {
		return err
	}
	c.scannedBytes += row.GetByteCount()
	needsMatch := c.definition.needsMatches(c.read)
	isMatch := needsMatch && c.rowMatcher.Match(row)
	if err := c.addScannedRow(row, isMatch); err != nil {
		return err
	}
	if isFull { // The remaining rows are read again later.
		return c.reserveStep()
	}
	reply.RetainedEnd = index + 1
	if c.onlyDemand != nil && c.definition.Capabilities.FixedPageSize {
		c.countSpareBytes(row, index, isMatch)
	}
	switch {
	case c.read.OmitsMatches:
	case isMatch:
		return c.addMatch(row, index)
	case row.MayBeUnread():
		if reason := row.FindUnreadReason(c.matcher); reason != 0 {
			reply.UnreadRows = append(reply.UnreadRows, iterator.UnreadRow{Index: index, Reason: reason, MayRepeat: row.MayRepeat})
		}
	}
	return c.reserveStep()
}

func (c *collector) checkRow(row *source.Row, index int, isFull bool) error {
	switch {
	case index >= c.read.Limit:
		return source.Errorf(api.SourceOverlongPage, "reply has more rows than the limit of %d", c.read.Limit)
	case len(row.ID) == 0:
		return source.Errorf(api.SourceInvalidResponse, "row %d of a reply has an empty id", index+1)
	case !c.definition.Capabilities.FixedPageSize && (isFull && !c.readsToEnd() || index > 0 && c.scannedBytes >= maxScannedBytes):
		return &oversizedError{acceptedRowCount: index}
	}
	return nil
}

// readsToEnd reports whether so few rows follow the retained ones that reading past them is better than a second round trip.
func (c *collector) readsToEnd() bool {
	first := c.read.FirstNewIndex
	return c.definition.Class == iterator.ClassSeekable && c.read.Limit-first <= maxRowsPerRetainedRow*(c.reply.RetainedEnd-first)
}

func (c *collector) addMatch(row *source.Row, index int) error {
	reply, key := &c.reply, c.reply.Rows[index].Key
	added := iterator.Match{Index: index, Key: key, LacksKey: !key.HasValue(), MayRepeat: row.MayRepeat, Read: c.read, ReplyIndex: index}
	added.IsKeyUnreadable = reply.Rows[index].IsKeyUnreadable
	if c.definition.OmitsContent {
		added.Fields = c.matcher.SummarizeRow(&row.Record)
		reply.byteCount += len(added.Fields) + MatchOverheadBytes
		reply.Matches = append(reply.Matches, added)
		return c.reserveStep()
	}
	maxRowBytes := c.definition.Capabilities.MaxRowBytes
	if index >= c.read.FirstNewIndex {
		c.retainedBytes += len(row.JSON)
	} else if !c.admitOverlapMatch(len(row.JSON), min(maxOverlapBytes, maxRowBytes)) {
		reply.RetainedStart = index + 1
		return nil
	}
	if len(row.JSON) > maxRowBytes {
		return source.Errorf(api.SourceOverlongPage,
			"a matching row of %d bytes exceeds max_row_bytes %d; it is row %d after the last one consumed",
			len(row.JSON), maxRowBytes, index-c.read.FirstNewIndex+1)
	}
	reusedBytes := min(c.droppedBytes, len(row.JSON)+MatchOverheadBytes)
	c.droppedBytes -= reusedBytes
	reply.byteCount += len(row.JSON) + MatchOverheadBytes - reusedBytes
	if err := c.reserveStep(); err != nil {
		return err
	}
	if c.matcher != nil {
		c.matcher.MarkUnreadable(&row.Record)
	}
	added.ID, added.Fields, added.Locator = reply.Rows[index].ID, c.copyFields(row), string(row.Locator)
	if c.matcher != nil || c.prefixesIDs() { // A rare match must not keep the ids of all rows alive.
		added.ID = string(row.ID)
	}
	reply.Matches = append(reply.Matches, added)
	return nil
}

// countSpareBytes moves c.progress past row, which is at index.
func (c *collector) countSpareBytes(row *source.Row, index int, isMatch bool) {
	key, progress := c.reply.Rows[index].Key, &c.progress
	if index < c.read.FirstNewIndex || key.HasValue() && key.Compare(c.read.StartKey) < 0 { // An inexact range repeats consumed rows.
		return
	}
	if isMatch {
		if progress.CountMissingRows(c.onlyDemand) == 0 && progress.MeetsGoal(&c.onlyDemand.Goal) {
			c.spareBytes += len(row.JSON)
		}
		progress.MatchCount++
	}
	progress.RowCount, progress.LowerBound = progress.RowCount+1, key
}

// admitOverlapMatch reports whether a match of byteCount bytes before the expected position is kept. It drops the earliest
// ones beyond maxBytes, since a small shift needs those nearest to the position.
func (c *collector) admitOverlapMatch(byteCount, maxBytes int) bool {
	reply := &c.reply
	for len(c.overlapSizes) > 0 && c.overlapBytes+byteCount > maxBytes {
		c.overlapBytes -= c.overlapSizes[0]
		c.droppedBytes += c.overlapSizes[0] + MatchOverheadBytes
		reply.RetainedStart = reply.Matches[0].Index + 1
		reply.Matches[0] = iterator.Match{}
		reply.Matches, c.overlapSizes = reply.Matches[1:], c.overlapSizes[1:]
	}
	if byteCount > maxBytes {
		return false
	}
	c.overlapBytes, c.overlapSizes = c.overlapBytes+byteCount, append(c.overlapSizes, byteCount)
	return true
}

// prefixesIDs reports whether a keyword precedes each iterator.ScannedRow.ID.
func (c *collector) prefixesIDs() bool {
	return c.definition.KeyType == query.Keyword && c.definition.Class != iterator.ClassKeyset
}

// copyFields returns the fields of row in memory that it shares with the rows after it, if those are likely to match.
func (c *collector) copyFields(row *source.Row) []byte {
	if rowCount := len(c.reply.Rows); cap(c.chunk)-len(c.chunk) < len(row.JSON) {
		expectedRows := 0
		if c.matcher == nil {
			expectedRows = c.read.Limit - rowCount
		}
		c.chunk = slices.Grow([]byte(nil), len(row.JSON)+min(expectedRows*c.scannedBytes/rowCount*3/4, maxChunkBytes))
	}
	start := len(c.chunk)
	c.chunk = row.AppendFields(c.chunk)
	return slices.Clip(c.chunk[start:])
}

// allocate is called when a row finds no capacity, so that a waiting request holds nothing, and a short reply little.
func (c *collector) allocate() {
	rowCount := len(c.reply.Rows)
	capacity := min(c.read.Limit, max(2*rowCount, usualRowCapacity))
	if rowCount == 0 && capacity > maxFirstRowCapacity {
		capacity = shortRowCapacity
	}
	c.reply.Rows = append(make([]iterator.ScannedRow, 0, capacity), c.reply.Rows...)
	if c.matcher == nil && !c.read.OmitsMatches {
		c.reply.Matches = append(make([]iterator.Match, 0, capacity), c.reply.Matches...)
	}
}

// trimCapacity frees the capacity of a short reply, which no lease covers.
func (c *collector) trimCapacity() {
	if rowCount := len(c.reply.Rows); cap(c.reply.Rows) > max(2*rowCount, maxFirstRowCapacity) {
		c.reply.Rows, c.reply.Matches = slices.Clone(c.reply.Rows), slices.Clone(c.reply.Matches)
	}
}

// copyText returns text in memory that it shares with that of the following rows, whose bytes are estimated at rowBytes each.
func (c *collector) copyText(text []byte, rowBytes int) string {
	if c.text.Cap()-c.text.Len() < len(text) {
		c.text.Reset()
		c.text.Grow(len(text) + (cap(c.reply.Rows)-len(c.reply.Rows))*min(rowBytes+1, maxExpectedTextBytes))
	}
	start := c.text.Len()
	c.text.Write(text)
	return c.text.String()[start:]
}

func (c *collector) addScannedRow(row *source.Row, isMatch bool) error {
	definition, reply := c.definition, &c.reply
	if len(reply.Rows) == cap(reply.Rows) {
		c.allocate()
	}
	id, textBytes := row.ID, len(row.ID)+len(row.Cursor)
	if c.prefixesIDs() {
		id = slices.Concat([]byte(record.FormatValue(row.GetValue(definition.Ordering.Field))), []byte{0}, id)
		textBytes += len(id) - len(row.ID)
	}
	scanned := iterator.ScannedRow{ID: c.copyText(id, textBytes), Hash: xxh3.Hash(id), MayRepeat: row.MayRepeat}
	scanned.PrecedesCopy, scanned.HasReversibleCursor = row.PrecedesCopy, row.HasReversibleCursor
	if definition.HasStableCursors() && len(row.Cursor) > 0 {
		scanned.Cursor = c.copyText(row.Cursor, textBytes)
		if err := definition.checkCursorSize(scanned.Cursor); err != nil {
			return err
		}
	}
	reply.byteCount += RowOverheadBytes + len(scanned.ID) + len(scanned.Cursor)
	scanned.Key, scanned.IsKeyUnreadable = definition.readKey(&row.Record)
	if definition.Class == iterator.ClassUnordered {
		content := row.GetValue(source.TimeField) // A row that does not match may arrive without its other members.
		if isMatch && !definition.OmitsContent {
			content = row.JSON
		}
		scanned.ContentHash = uint16(xxh3.Hash(content)) | 1
	}
	reply.Rows = append(reply.Rows, scanned)
	return nil
}

func (c *collector) reserveStep() error {
	if c.reply.byteCount-c.reservedBytes < reservationStep {
		return nil
	}
	return c.reserve()
}

func (c *collector) reserve() error {
	if err := c.reply.account.Reserve(c.reply.byteCount - c.reservedBytes); err != nil {
		return err
	}
	c.reservedBytes = c.reply.byteCount
	return nil
}
