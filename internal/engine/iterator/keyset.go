package iterator

import (
	"cmp"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// KeysetIterator reads a source that gives each row a cursor which stays exact when other rows come and go. That cursor
// is the whole position, so there is no hint and no row is read twice.
type KeysetIterator struct {
	maxLimit int
	startKey Key
	// cursor follows the last reply.
	cursor   source.Cursor
	progress Progress
	// pending holds the read that was planned and has no reply yet, if any.
	pending []*Read
}

// NewKeysetIterator returns an iterator whose reads ask for at most maxLimit rows. A cursor must be valid with any
// Read.StartKey.
func NewKeysetIterator(start Start, maxLimit int) (*KeysetIterator, error) {
	created := &KeysetIterator{maxLimit: maxLimit}
	switch stored := start.Continuation.Position; {
	case stored == "":
		created.startKey, created.progress.LowerBound = start.Continuation.Key, start.Continuation.Key
	case Kind(stored[0]) == KindKeyset:
		created.cursor = source.NewCursor(stored[1:])
	default:
		return nil, source.Errorf(api.SourceReconfigured, "its position has kind %d, but it now pages by keyset", stored[0])
	}
	return created, nil
}

// PlanReads returns at most one read, since each needs the cursor of the one before it.
func (k *KeysetIterator) PlanReads(demand Demand) []*Read {
	if missingCount := k.progress.CountMissingRows(&demand); missingCount > 0 && len(k.pending) == 0 {
		limit := int(min(missingCount, int64(k.maxLimit)))
		k.pending = append(k.pending, &Read{StartKey: k.startKey, Cursor: k.cursor, Limit: limit})
	}
	return k.pending
}

func (k *KeysetIterator) AcceptReply(reply *Reply) (*Batch, error) {
	k.pending = k.pending[:0]
	if reply.Err != nil {
		return nil, reply.Err
	}
	lowerBound, err := k.validateReply(reply)
	if err != nil {
		return nil, err
	}
	batch := &Batch{
		RowCount: len(reply.Rows), Matches: reply.Matches, UnreadRows: reply.UnreadRows,
		LowerBound: lowerBound, IsLast: !reply.NextCursor.Valid, Resumer: (*keysetResumer)(reply),
	}
	k.cursor = reply.NextCursor
	k.progress.AddBatch(batch)
	return batch, nil
}

// validateReply returns the key of the last row so far, or an error if reply does not follow the cursor.
func (k *KeysetIterator) validateReply(reply *Reply) (lastKey Key, _ error) {
	lastKey = k.progress.LowerBound
	leadsBack := k.cursor.Valid && reply.NextCursor == k.cursor
	for index := range reply.Rows {
		row := &reply.Rows[index]
		if row.Key.Compare(lastKey) < 0 {
			return lastKey, source.Errorf(api.SourceInvalidResponse, "row %d of a reply sorts before the row before it", index+1)
		}
		lastKey, leadsBack = row.Key, leadsBack || k.cursor.Valid && row.Cursor == k.cursor.Value
	}
	if leadsBack {
		return lastKey, source.Errorf(api.SourceCursorLoop, "a reply has the cursor of its request")
	}
	return lastKey, nil
}

// keysetResumer has a checkpoint after every row.
type keysetResumer Reply

func (r *keysetResumer) GetContinuation(rowCount int) (_ Checkpoint, isFound bool) {
	var cursor string
	if rowCount > 0 {
		cursor = r.Rows[rowCount-1].Cursor
	}
	if rowCount == len(r.Rows) { // The cursor of the reply also passes the rows that the source has skipped.
		cursor = cmp.Or(r.NextCursor.Value, cursor)
	}
	return Checkpoint{RowCount: rowCount, Continuation: Continuation{Position: string(KindKeyset) + cursor}}, cursor != ""
}
