package iterator

import (
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Two fixed pages join if each is read twice, and the second reads follow both first ones. Within one resume that takes
// two round trips. So a resume that ends near the end of a page makes the first reads, and the next resume the second
// ones.

const (
	pageEndHashWidth = 24
	// minPageEndDistance is the least number of rows that the next resume is expected to read: a turn of the
	// interleave.
	minPageEndDistance = 10
)

// pageEnd is what a hint knows about the end of the fixed page of its position.
type pageEnd struct {
	// cursor, if Valid, is the opaque cursor of the next page.
	cursor source.Cursor
	// pageDigest covers the rows that the page had while firstRow started the next one. Both are known, or neither.
	pageDigest, firstRow rowHash
}

func (p *pageEnd) code(codec *bitstream.Codec) {
	codeCursor(codec, &p.cursor)
	p.pageDigest.code(codec, 0)
	p.firstRow.code(codec, 0)
}

// hasPageEnds reports whether the stream joins pages that share no row, and their two adjacent rows show a shift.
func hasPageEnds(contract *Contract, position proof) bool {
	isPaged := contract.CursorType == source.CursorPageNumber ||
		contract.CursorType == source.CursorOpaque && contract.Capabilities.FixedPageSize
	return isPaged && !contract.HasTightQuota && position.hasStableOrder() && !position.canReopen()
}

// planPageEnd sends the read of the other page at the join that head, the first read of a resume, has reached or nears.
func (r *cursorReader) planPageEnd(head *pendingRead) {
	hint, known := &r.hint, &r.hint.estimates.pageEnd
	if r.hasNewRows || r.rowCount == 0 || r.attempts.retryCount > 0 || hint.isStalled() ||
		!hasPageEnds(r.contract, r.proof) {
		return
	}
	if hint.next.Valid {
		if known.pageDigest.isKnown() && !r.holdsBuffer() {
			head.neighbor = r.send(r.newRead(hint.cursor, hint.nextOffset))
		}
		return
	}
	following := cursorHint{cursor: known.cursor}
	if r.contract.IsAddressable() {
		following.moveTo(r.contract, hint.index+int64(head.Limit))
	}
	detector, isDetector := r.proof.(repeatDetector)
	switch remainingRows := int64(head.Limit) - hint.skip - r.needed.missingRows; {
	case !following.cursor.Valid, len(r.readAhead) > 0:
	case remainingRows < 0:
		read := r.planRead(&cursorHint{cursor: following.cursor}, -remainingRows)
		read.isPipelined, r.readAhead = true, []*pendingRead{r.send(read)}
	case remainingRows < max(r.needed.missingRows, minPageEndDistance) && !known.pageDigest.isKnown(),
		remainingRows == 0 && isDetector && detector.widenRequest(1) > 1: // The position needs the row after it.
		head.neighbor = r.send(r.newRead(following.cursor, 1))
	}
}

// collectPageEnd records what the reply of read, and the page after it, show about its end.
func (r *cursorReader) collectPageEnd(read *pendingRead, then func() (*Batch, error)) (*Batch, error) {
	known, reply := &r.hint.estimates.pageEnd, read.reply
	if len(r.buffer.rows) > len(reply.Rows) {
		*known = pageEnd{}
	}
	known.cursor = source.Cursor{}
	if !r.contract.IsAddressable() && hasPageEnds(r.contract, r.proof) {
		known.cursor = reply.NextCursor
	}
	if read.neighbor == nil || read.neighbor.reply != nil || !reply.NextCursor.Valid {
		return then()
	}
	return r.collect(read.neighbor, func() (*Batch, error) { // Its failure concerns only a later resume.
		if following := read.neighbor.reply; len(reply.Rows) > 0 && len(following.Rows) > 0 {
			known.pageDigest = digestPage(reply.Rows)
			known.firstRow = newRowHash(following.Rows[0].Hash, pageEndHashWidth)
			r.hasRecordedPageEnd = true
		}
		return then()
	})
}

// isKnownJoin reports whether the reply of read and the one before it, which holds the row at first, meet as they did
// in the previous resume.
func (r *cursorReader) isKnownJoin(read *pendingRead, first int) bool {
	known, later := &r.hint.estimates.pageEnd, read.reply.Rows
	replyStart := len(r.buffer.rows) - len(later)
	if r.hasRecordedPageEnd || len(later) == 0 || !known.firstRow.matches(&later[0]) || !r.proof.hasStableOrder() {
		return false
	}
	joins := r.listJoins(first, replyStart, false)
	return len(joins) == 1 && known.pageDigest == digestPage(r.buffer.rows[joins[0].start:joins[0].end])
}

// digestPage covers all of rows, since a deletion and an insertion among them restore the last one.
func digestPage(rows []ScannedRow) rowHash {
	return newRowHash(uint64(addRowsToDigest(0, rows)), pageEndHashWidth)
}

// trimPageEnd drops the cursor of the next page from h, unless remainingRows rows of this one are left for about three
// resumes that consume consumedRows each.
func (h *cursorHint) trimPageEnd(remainingRows, consumedRows int) {
	if remainingRows == 0 || remainingRows > 3*max(consumedRows, minPageEndDistance) {
		h.estimates.pageEnd.cursor = source.Cursor{}
	}
}
