package gateway

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/scan"
)

const (
	// maxReplyBytes ends a reply, give or take a row. It is below the size at which the engine asks again for less.
	maxReplyBytes = 2 << 20
	// rowCostPerRequest is the number of ordinary rows that count as one of max_scan_requests, in a source with a RowCost.
	rowCostPerRequest = 1000
)

// scanner reads one reply from a stream. Where the reply ends depends only on the request and on the source's replies.
type scanner struct {
	*exchange
	stream *scan.Stream
	limit  int

	reply reply
	// position follows the rows that reply accounts for.
	position  position.Position
	byteCount int
}

// readReply reads until the reply is full, the stream ends, or maxRequestCount batches are consumed.
func (s *scanner) readReply(ctx context.Context, maxRequestCount int) (_ *reply, err error) {
	defer scan.RecoverPanic(&err)
	s.position.AtEnd = s.position.AtEnd || s.isEmpty()
	// A search whose progress no cursor has space for must finish here.
	for requestCount, isStored := 0, true; (max(requestCount, s.convertRowCost()) < maxRequestCount || !isStored) && !s.position.AtEnd && !s.isFull(); {
		rowCount := s.reply.scannedRowCount + s.estimateMissingRows()
		batch, err := s.stream.Next(ctx, position.Demand{MinRows: rowCount, ConsumedRows: rowCount})
		if err != nil {
			return nil, err
		}
		if len(s.reply.rows) > 0 && batch.Start.Repeats.RestartCount > s.position.Repeats.RestartCount {
			break // Inside one reply, ties that come again would seem to break their order.
		}
		// Requests that were sent together count once. Only the last of a set of ranges is open, and can find the end.
		s.addBatch(batch)
		if !batch.IsPipelined {
			requestCount++
		}
		s.reply.isRecovering = batch.IsSearching && len(s.reply.rows) == 0
		s.reply.isUnverified = s.reply.isUnverified || batch.IsUnverified
		isStored = !batch.IsSearching && !s.position.IsStalled()
		if !isStored {
			_, isStored = s.codec.encode(s.position)
		}
	}
	if !s.position.AtEnd {
		s.reply.nextCursor, _ = s.codec.encode(s.position)
	}
	return &s.reply, nil
}

// convertRowCost returns the number of ordinary requests that take as long as the extra cost of the scanned rows.
func (s *scanner) convertRowCost() int {
	return int(s.reply.scannedRowCount) * max(s.definition.Capabilities.RowCost-1, 0) / rowCostPerRequest
}

func (s *scanner) isFull() bool { return len(s.reply.rows) == s.limit || s.byteCount >= maxReplyBytes }

// estimateMissingRows returns how many rows to ask of the source. The first request assumes that all of them match,
// so that a filter that is pushed inexactly does not cost a whole source page.
func (s *scanner) estimateMissingRows() int64 {
	sentCount := int64(len(s.reply.rows))
	missingRows := int64(s.limit) - sentCount
	if s.reply.scannedRowCount > sentCount {
		// Twice the expected number usually saves a further request.
		missingRows = 2 * missingRows * (s.reply.scannedRowCount + 1) / (sentCount + 1)
	}
	return min(missingRows, int64(max(s.definition.Window, s.definition.Capabilities.MaxLimit)))
}

// addBatch consumes batch up to its end, or up to the last row for which the reply has space.
func (s *scanner) addBatch(batch *position.Batch) {
	s.reply.scannedRowCount += int64(batch.CountRows())
	s.reply.matchCount += int64(len(batch.Matches))
	s.position = batch.GetPosition(0)
	matches, consumed := batch.Matches, batch.Start
	for index := range batch.CountRows() {
		var row replyRow
		isSent := len(matches) > 0 && matches[0].Index == index
		if isSent {
			row = replyRow{id: matches[0].ID, fields: matches[0].Fields, locator: matches[0].Locator, mayRepeat: matches[0].MayRepeat}
			matches = matches[1:]
		} else {
			row, isSent = s.buildMarker(batch, index)
			row.mayRepeat = batch.MayRepeat != nil && batch.MayRepeat[index]
		}
		if !isSent {
			continue
		}
		if s.firstKey != position.FirstKey && batch.Keys[index].Compare(s.firstKey) < 0 {
			continue
		}
		if s.isFull() {
			return
		}
		consumed = batch.Advance(consumed, index+1)
		s.position = batch.Simplify(consumed)
		row.cursor, _ = s.codec.encode(s.position)
		s.reply.rows = append(s.reply.rows, row)
		s.byteCount += len(row.id) + len(row.fields)
	}
	s.position = batch.GetPosition(batch.CountRows())
}
