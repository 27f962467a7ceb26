package iterator

import (
	"cmp"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// KeysetIterator reads a source that gives each row a cursor which stays exact when other rows come and go, so no row
// is read twice. If a token has had no space for that cursor, the consumed rows are counted from the first one.
type KeysetIterator struct {
	contract *Contract
	position keysetPosition
	// cursor follows the last reply. missingCount consumed rows lie between it and the position.
	cursor       source.Cursor
	missingCount int64
	// passedDigest is that of the rows that a search has passed, which are all before cursor if it startsAtFirstRow.
	passedDigest     uint32
	startsAtFirstRow bool
	// isUnverified is true if the count and the anchor alone have shown the position, before which a row may have moved.
	isUnverified bool
	// lastRow, if hasLastRow, is the last row of the batches so far.
	lastRow                   ScannedRow
	hasLastRow, needsReversal bool
	progress                  Progress
	// pending holds the read that was planned and has no reply yet, if any.
	pending []*Read
}

// NewKeysetIterator returns an iterator from the first row, or from a continuation of KindKeyset.
func NewKeysetIterator(contract *Contract, start Start) (*KeysetIterator, error) {
	created := &KeysetIterator{contract: contract, needsReversal: start.NeedsReversal}
	if stored := &start.Continuation; stored.Position != "" {
		var isValid bool
		created.position, isValid = decodeKeysetPosition(stored.Position)
		created.missingCount, created.startsAtFirstRow = created.position.rowCount, stored.Hint == ""
		if isValid && stored.Hint != "" {
			created.cursor.Value, created.missingCount, _, isValid = decodeKeysetHint(stored.Hint)
			created.cursor.Valid = true
		}
		if !isValid {
			return nil, newPositionError(stored, "keyset")
		}
	}
	return created, nil
}

// PlanReads returns at most one read, since each needs the cursor of the one before it.
func (k *KeysetIterator) PlanReads(demand Demand) []*Read {
	if newCount := k.progress.CountMissingRows(&demand); newCount > 0 && len(k.pending) == 0 {
		capabilities := &k.contract.Capabilities
		if k.needsReversal && k.cursor.Valid && capabilities.HasMovableTies() {
			newCount = max(newCount, minDigestTies)
		}
		maxLimit := capabilities.GetMaxLimit()
		if k.contract.Order == source.OrderSource && k.missingCount == 0 {
			// A long reply at most doubles the rows read, so that a page on a slow link advances before its deadline.
			maxLimit = max(maxLimit, int(min(int64(capabilities.MaxScanLimit), k.progress.RowCount)))
		}
		limit := min(k.missingCount+newCount, int64(maxLimit))
		if capabilities.FixedPageSize || k.contract.HasTightQuota && k.contract.IsFiltered {
			limit = max(limit, int64(capabilities.MaxPageSize))
		}
		k.pending = append(
			k.pending,
			&Read{Cursor: k.cursor, Limit: int(limit), FirstNewIndex: int(min(k.missingCount, limit))},
		)
	}
	return k.pending
}

func (k *KeysetIterator) AcceptReply(reply *Reply) (*Batch, error) {
	k.pending = k.pending[:0]
	if reply.Err != nil {
		return nil, reply.Err
	}
	if err := k.checkCursors(reply); err != nil {
		return nil, err
	}
	cut := 0
	if k.missingCount > 0 {
		var isFound bool
		if cut, isFound = k.locate(reply); !isFound {
			return k.newSearchBatch(), nil
		}
	}
	batch, err := k.buildBatch(reply, cut)
	if err == nil {
		k.progress.AddBatch(batch)
	}
	return batch, err
}

// locate returns the number of the rows of reply that were consumed. If the position is not among them, it moves the
// cursor past them, or the position to the start of the stream.
func (k *KeysetIterator) locate(reply *Reply) (cut int, isFound bool) {
	rows, position := reply.Rows, &k.position
	if k.missingCount > int64(len(rows)) && reply.NextCursor.Valid {
		k.missingCount, k.cursor = k.missingCount-int64(len(rows)), reply.NextCursor
		k.passedDigest = addRowsToDigest(k.passedDigest, rows)
		return 0, false
	}
	cut, k.missingCount = int(k.missingCount), 0
	hasDigest := k.startsAtFirstRow && position.digest != unknownDigest
	getDigest := func(count int) uint32 { return addRowsToDigest(k.passedDigest, rows[:count]) }
	hasAnchor := cut <= len(rows) && uint16(rows[cut-1].Hash) == position.anchor
	switch {
	case hasAnchor && (!hasDigest || getDigest(cut) == position.digest):
		k.isUnverified = !hasDigest
	case hasDigest && cut > 1 && cut-1 <= len(rows) && uint16(getDigest(cut-1))+position.anchor == uint16(position.digest):
		cut-- // Only the anchor was deleted, or rows were inserted directly before it.
		position.markAnchor((position.digest-getDigest(cut))&(1<<digestWidth-1), rows[cut:])
		position.rowCount, position.anchor, position.digest = position.rowCount-1, uint16(rows[cut-1].Hash), getDigest(cut)
	default:
		k.restart(rows)
		return 0, false
	}
	k.cursor = source.NewCursor(rows[cut-1].Cursor)
	return cut, cut >= reply.RetainedStart
}

// restart moves the position to the start, since an unread row may have moved before the anchor, as a mail does to an
// earlier folder. The marks end with the anchor if rows hold it.
func (k *KeysetIterator) restart(rows []ScannedRow) {
	restarted := keysetPosition{marksRows: true}
	for index := 0; index < len(rows) && !k.position.marksRows; index++ {
		if uint16(rows[index].Hash) == k.position.anchor {
			restarted.marksEnd = addToDigest(0, rows[index].Hash)
		}
	}
	k.position, k.cursor = restarted, source.Cursor{}
}

// checkCursors returns an error if reply has the cursor of its request.
func (k *KeysetIterator) checkCursors(reply *Reply) error {
	leadsBack := reply.NextCursor == k.cursor
	for index := range reply.Rows {
		leadsBack = leadsBack || reply.Rows[index].Cursor == k.cursor.Value
	}
	if leadsBack && k.cursor.Valid {
		return source.Errorf(api.SourceCursorLoop, "a reply has the cursor of its request")
	}
	return nil
}

func (k *KeysetIterator) newSearchBatch() *Batch {
	return &Batch{
		LowerBound: k.progress.LowerBound, IsSearching: true, IsStalled: k.cursor.Valid, SearchRowCount: k.missingCount,
		Resumer: Checkpoints{{Continuation: k.position.encode(k.contract, k.cursor.Value, k.missingCount)}},
	}
}

// buildBatch returns the batch of the rows of reply from cut on, and moves k past them.
func (k *KeysetIterator) buildBatch(reply *Reply, cut int) (*Batch, error) {
	rows, next := reply.Rows[cut:max(reply.RetainedEnd, cut)], reply.NextCursor
	if cut+len(rows) < len(reply.Rows) {
		next = source.NewCursor(reply.Rows[cut+len(rows)-1].Cursor)
	}
	batch := &Batch{RowCount: len(rows), LowerBound: k.progress.LowerBound, IsLast: !next.Valid, IsUnverified: k.isUnverified}
	batch.Rows, batch.EarlierTieCount = rows, UnknownTieCount
	if k.contract.isTimeOrder() {
		if err := k.assignKeys(rows, batch); err != nil {
			return nil, err
		}
	}
	batch.Matches, batch.UnreadRows = reply.cutMatches(cut, cut+len(rows))
	markedCount := k.position.countMarkedRows(rows)
	isMarked := func(index int) bool { return index < markedCount || k.position.isFormerAnchor(rows[index]) }
	for index := range batch.Matches {
		match := &batch.Matches[index]
		// The report of a gap stays where it stands.
		match.IsKeyUnreadable = match.IsKeyUnreadable || match.LacksKey && match.MayRepeat
		match.Key, match.MayRepeat = rows[match.Index].Key, match.MayRepeat || isMarked(match.Index)
	}
	for index := range batch.UnreadRows {
		row := &batch.UnreadRows[index]
		row.MayRepeat = row.MayRepeat || isMarked(row.Index)
	}
	if k.needsReversal && len(batch.Matches) > 0 {
		first := batch.Matches[0].Index
		batch.Reversed, k.needsReversal = reverseInsideRun(k.contract, rows[first:], batch.IsLast), false
	}
	batch.Resumer = &keysetResumer{
		contract:    k.contract,
		start:       k.position,
		rows:        rows,
		endCursor:   next.Value,
		startCursor: k.cursor.Value,
	}
	k.position, k.cursor = k.position.advance(rows), next
	return batch, nil
}

// assignKeys completes the keys of rows, and sets those fields of batch that depend on them. A row without a time takes
// the key of its declared segment, or else that of the row before it.
func (k *KeysetIterator) assignKeys(rows []ScannedRow, batch *Batch) error {
	hasTail := k.contract.getNullSegment() == segmentTrailing
	previous := k.progress.LowerBound
	for index := range rows {
		switch row := &rows[index]; {
		case !row.Key.HasValue() && hasTail && !row.MayRepeat:
			row.Key = LastKey
		case !row.Key.HasValue():
			row.Key, row.IsKeyInherited = previous, true
		case row.Key.Compare(previous) >= 0:
		case previous == LastKey:
			return k.contract.newContradiction("a row without a readable time is not at the end of the order")
		default:
			return newOrderError(k.contract, index)
		}
		previous = rows[index].Key
	}
	batch.LowerBound, batch.BreaksTieOrder = previous, k.breaksTieOrder(rows)
	// The merge then scans all sources up to one time, and not each for its own next matches.
	if last := len(rows) - 1; last > 0 && k.contract.IsFiltered && rows[0].Key.HasValue() && rows[last].Key.HasValue() {
		batch.Spacing = max(float64(rows[last].Key.Major-rows[0].Key.Major)/float64(last), 1)
	}
	if len(rows) > 0 {
		if k.position.rowCount == 0 || k.hasLastRow && k.lastRow.Key != rows[0].Key {
			batch.EarlierTieCount = 0
		}
		k.lastRow, k.hasLastRow = rows[len(rows)-1], true
	}
	return nil
}

// breaksTieOrder reports whether rows contradict an order of ties that only the source's entry declares.
func (k *KeysetIterator) breaksTieOrder(rows []ScannedRow) bool {
	if k.contract.Capabilities.ReversesTies {
		return false
	}
	checked := keyedProof{}
	checked.rules = newKeyedRules(k.contract, &checked.keyedPosition)
	return checked.checkTieOrder(rows)
}

// cutMatches returns the matches and the unread rows among the rows of r from start up to end, indexed from start.
func (r *Reply) cutMatches(start, end int) (matches []Match, unreadRows []UnreadRow) {
	matches, unreadRows = r.Matches[:0], r.UnreadRows[:0]
	for _, match := range r.Matches {
		if match.Index -= start; match.Index >= 0 && match.Index < end-start {
			matches = append(matches, match)
		}
	}
	for _, row := range r.UnreadRows {
		if row.Index -= start; row.Index >= 0 && row.Index < end-start {
			unreadRows = append(unreadRows, row)
		}
	}
	return matches, unreadRows
}

// keysetResumer has a checkpoint after every row.
type keysetResumer struct {
	contract *Contract
	start    keysetPosition
	rows     []ScannedRow
	// endCursor, unless it is empty, also passes the rows that the source has skipped.
	startCursor, endCursor string
}

func (r *keysetResumer) GetContinuation(rowCount int) (_ Checkpoint, isFound bool) {
	cursor := r.startCursor
	if rowCount > 0 {
		cursor = r.rows[rowCount-1].Cursor
	}
	if rowCount == len(r.rows) {
		cursor = cmp.Or(r.endCursor, cursor)
	}
	position := r.start.advance(r.rows[:rowCount])
	return Checkpoint{RowCount: rowCount, Continuation: position.encode(r.contract, cursor, 0)}, cursor != ""
}
