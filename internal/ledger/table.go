package ledger

import (
	"encoding/binary"
	"iter"
	"math/bits"
)

// idHash is a salted hash of 88 bits. Among 100 million ids of one source, two collide with a probability of 2e-11.
type idHash [11]byte

type entryFlags uint8

const (
	// flagSeen marks a row that the present walk has seen.
	flagSeen entryFlags = 1 << iota
	flagHasMessageID
	// flagRetired marks an entry that matches no row and counts for nothing.
	flagRetired
	// flagHeld marks a row with StatusHeld until its pass ends.
	flagHeld
	// flagMissing marks a row that the last pass over its source did not find.
	flagMissing
	// flagMovedAway and flagMovedHere mark the two ids of a mail that the last pass has paired.
	flagMovedAway
	flagMovedHere
	// flagEdit marks a held row that the last pass has taken for the edit of a known one.
	flagEdit
)

// entry takes 24 bytes.
type entry struct {
	id    idHash
	flags entryFlags
	// uidValidity is zero for a row that is no mail, or that an earlier release has delivered.
	uidValidity uint32
	// header and content are compared only for one id, or together.
	header, content uint32
}

func (e *entry) isUnseen() bool { return e.flags&(flagSeen|flagRetired) == 0 }

func (e *entry) getFingerprint() uint64 { return uint64(e.header)<<32 | uint64(e.content) }

// chunkEntryCount lets a table grow without copying its entries.
const chunkEntryCount = 256

// table holds the entries of one source in the order of their addition, with a hash index by id. The index is between
// 57 and 80% full, so a row takes at most 24 + 7 bytes. A map would take 50.
type table struct {
	chunks [][]entry
	// slots uses linear probing. A slot is zero, or holds an entry's index plus one under indexMask, and bits of its
	// hash above them. These spare most probes the access to the entry.
	slots     []uint32
	indexMask uint32

	entryCount, unseenCount int
	isRescoped              bool
	// hasRepeatedID is true once Observe has returned StatusNewVersion.
	hasRepeatedID bool
	// isPartlyRead is true if the present walk has met a folder or a mailbox that the server has refused.
	isPartlyRead bool
	// targetByMovedIndex maps the index of each entry with flagMovedAway to that of its entry with flagMovedHere.
	targetByMovedIndex map[uint32]uint32
}

func (t *table) getEntry(index uint32) *entry {
	return &t.chunks[index/chunkEntryCount][index%chunkEntryCount]
}

func (t *table) iterateEntries() iter.Seq2[uint32, *entry] {
	return func(yield func(uint32, *entry) bool) {
		for index := range uint32(t.entryCount) {
			if !yield(index, t.getEntry(index)) {
				return
			}
		}
	}
}

// locate returns the first slot to probe for id, and the bits of id that a slot holds.
func (t *table) locate(id *idHash) (slotIndex int, tag uint32) {
	slotIndex = int(uint64(binary.LittleEndian.Uint32(id[:])) * uint64(len(t.slots)) >> 32)
	return slotIndex, binary.LittleEndian.Uint32(id[4:]) &^ t.indexMask
}

// findByID returns the first entry with id that is not retired and that isSelected accepts, and its index, or nil.
func (t *table) findByID(id *idHash, isSelected func(*entry) bool) (uint32, *entry) {
	if t.entryCount == 0 {
		return 0, nil
	}
	slotIndex, tag := t.locate(id)
	for ; t.slots[slotIndex] != 0; slotIndex = (slotIndex + 1) % len(t.slots) {
		if slot := t.slots[slotIndex]; slot&^t.indexMask == tag {
			index := slot&t.indexMask - 1
			if stored := t.getEntry(index); stored.id == *id && stored.flags&flagRetired == 0 && isSelected(stored) {
				return index, stored
			}
		}
	}
	return 0, nil
}

// find returns the entry of row and its index, or nil.
func (t *table) find(row *Identity) (uint32, *entry) {
	return t.findByID(&row.id, func(stored *entry) bool { return t.isSameRow(stored, row) })
}

// isSameRow compares two rows with one id.
func (t *table) isSameRow(stored *entry, row *Identity) bool {
	haveUIDValidity := stored.uidValidity != 0 && row.uidValidity != 0
	hasSameHeader := stored.header == row.header || row.IsMail() && stored.header == row.headerWithoutMailbox
	switch {
	case haveUIDValidity && stored.uidValidity != row.uidValidity:
		return false
	case t.isRescoped:
		return hasSameHeader && (row.IsMail() || stored.content == row.content)
	case stored.uidValidity == 0 && row.uidValidity == 0:
		return stored.getFingerprint() == row.getFingerprint()
	case haveUIDValidity && row.lacksHeader: // A server can withhold the header of a message for a while.
		return true
	default: // A folder that is restored from a backup reuses its UIDs, with or without a new UIDVALIDITY.
		return hasSameHeader
	}
}

// findVersion returns another entry with the id of row whose flagSeen is isSeen, or nil. The two are versions of an edited row, or
// rows of a source whose ids are not unique. A mail is never edited, and in a rescoped source an id proves nothing.
func (t *table) findVersion(row *entry, isSeen bool) *entry {
	if t.isRescoped || row.uidValidity != 0 {
		return nil
	}
	_, found := t.findByID(&row.id, func(stored *entry) bool {
		return stored != row && stored.uidValidity == 0 && stored.isUnseen() != isSeen
	})
	return found
}

// removeRetiredEntries changes the indexes of the others.
func (t *table) removeRetiredEntries() {
	chunks := t.chunks
	t.chunks, t.slots, t.entryCount, t.unseenCount = nil, nil, 0, 0
	for index, chunk := range chunks {
		chunks[index] = nil // The collector may free it before the next one is copied.
		for _, each := range chunk {
			if each.flags&flagRetired == 0 {
				t.appendEntry(each)
			}
		}
	}
}

func (t *table) markSeen(stored *entry) {
	stored.flags = stored.flags&^flagMissing | flagSeen
	t.unseenCount--
}

func (t *table) appendEntry(added entry) {
	if t.entryCount%chunkEntryCount == 0 {
		// The first chunk grows on demand, since a search can have many sources with few rows.
		t.chunks = append(t.chunks, make([]entry, 0, min(t.entryCount, chunkEntryCount)))
	}
	lastChunk := &t.chunks[len(t.chunks)-1]
	*lastChunk = append(*lastChunk, added)
	t.entryCount++
	if added.isUnseen() {
		t.unseenCount++
	}
	if 5*t.entryCount > 4*len(t.slots) {
		t.rebuildIndex()
	} else {
		t.insertSlot(uint32(t.entryCount-1), &added)
	}
}

func (t *table) rebuildIndex() {
	t.slots = nil // The collector may free the old index before the new one exists.
	t.slots = make([]uint32, t.entryCount*7/4+8)
	t.indexMask = 1<<bits.Len(uint(len(t.slots))) - 1
	for index, each := range t.iterateEntries() {
		t.insertSlot(index, each)
	}
}

func (t *table) insertSlot(index uint32, indexed *entry) {
	if indexed.flags&flagRetired != 0 {
		return
	}
	slotIndex, tag := t.locate(&indexed.id)
	for t.slots[slotIndex] != 0 {
		slotIndex = (slotIndex + 1) % len(t.slots)
	}
	t.slots[slotIndex] = tag | (index + 1)
}
