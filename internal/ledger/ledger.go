// Package ledger remembers which rows a client has received, as hashes, so that the client can drop repeats and find
// the rows that a later pass adds or lacks. It stores no content.
//
// A wrong match discards evidence, whereas a missed match only repeats a row. Every rule therefore errs towards
// "another row".
package ledger

import (
	"crypto/rand"
	"crypto/sha256"

	"github.com/fedsearch/fedsearch/internal/record"
)

const saltBytes = 16

// Ledger holds one entry for each row, and marks the entries that the present walk has seen. It is not safe for
// concurrent use.
type Ledger struct {
	// salt is secret from the sources, so nobody can choose two ids with one hash.
	salt [saltBytes]byte
	// hasMailboxInContent is false for a ledger that version 0.7.0 has stored, whose header hashes include the mailbox.
	hasMailboxInContent bool
	tableBySource       map[string]*table

	// The rest is working memory.
	parsed record.Record
	buffer []byte
}

// New returns an empty ledger.
func New() *Ledger {
	created := &Ledger{hasMailboxInContent: true, tableBySource: map[string]*table{}}
	_, _ = rand.Read(created.salt[:]) // It cannot fail.
	return created
}

func (l *Ledger) getTable(sourceName string) *table {
	found := l.tableBySource[sourceName]
	if found == nil {
		found = new(table)
		l.tableBySource[sourceName] = found
	}
	return found
}

func (l *Ledger) hashID(id string) idHash {
	l.buffer = append(append(l.buffer[:0], l.salt[:]...), id...)
	digest := sha256.Sum256(l.buffer)
	return idHash(digest[:])
}

// HashScope returns a hash by which a caller can compare the scopes of a source without storing them.
func (l *Ledger) HashScope(scope string) []byte {
	hash := l.hashID(scope)
	return hash[:]
}

// MarkRescoped says that the source has been reconfigured, so that an id may name another record than it did. Its rows
// then match only if their content does too.
func (l *Ledger) MarkRescoped(sourceName string) { l.getTable(sourceName).isRescoped = true }

// Status says what a ledger knew of a row.
type Status uint8

// The results of Observe.
const (
	// StatusNew means that the ledger lacked the row.
	StatusNew Status = iota
	// StatusKnown means that the ledger had the row, and that the present walk had not seen it.
	StatusKnown
	// StatusRepeated means that the present walk had seen the row.
	StatusRepeated
	// StatusHeld means that the ledger lacked the row, which may be a known mail under a new id, or the edit of a known row.
	// FinishPass decides.
	StatusHeld
	// StatusNewVersion means that the present walk had seen the id with other fields. That row may have been edited, or may be
	// another one, so the caller keeps both and marks this one as a possible repeat.
	StatusNewVersion
)

// Observe records that the present walk has seen row. It never returns StatusHeld.
func (l *Ledger) Observe(row Identity) Status {
	_, found := row.table.find(&row)
	switch {
	case found == nil:
		status := StatusNew
		if row.table.findVersion(&row.entry, true) != nil {
			status, row.table.hasRepeatedID = StatusNewVersion, true
		}
		row.flags |= flagSeen
		row.table.appendEntry(row.entry)
		return status
	case found.flags&flagSeen != 0:
		return StatusRepeated
	default:
		row.table.markSeen(found)
		return StatusKnown
	}
}

// Add records a row of an earlier walk. Each call appends an entry, also for a row that the ledger has, so that the
// indexes of a PassState do not depend on which rows match.
func (l *Ledger) Add(row Identity) {
	if _, found := row.table.find(&row); found != nil {
		row.flags |= flagRetired
	}
	row.table.appendEntry(row.entry)
}

// Contains reports whether the ledger has row.
func (l *Ledger) Contains(row Identity) bool {
	_, found := row.table.find(&row)
	return found != nil
}

// BeginWalk forgets which rows the last walk has seen, and the rows that it has held.
func (l *Ledger) BeginWalk() {
	for _, rows := range l.tableBySource {
		rows.unseenCount, rows.isPartlyRead, rows.targetByMovedIndex = 0, false, nil
		for _, each := range rows.iterateEntries() {
			if each.flags&(flagHeld|flagMovedAway|flagEdit) != 0 {
				each.flags |= flagRetired
			}
			each.flags &= flagRetired | flagHasMessageID | flagMissing
			if each.isUnseen() {
				rows.unseenCount++
			}
		}
		if rows.unseenCount < rows.entryCount {
			rows.removeRetiredEntries()
		}
	}
}
