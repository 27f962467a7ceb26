package ledger

import (
	"cmp"
	"errors"
	"maps"
	"slices"

	"github.com/fedsearch/fedsearch/api"
)

// ObserveInPass is Observe for a walk that FinishPass will end. It holds a new mail while a known row of its source is
// unseen, and any other new row while a known row with its id is.
func (l *Ledger) ObserveInPass(row Identity) Status {
	row.table.isPartlyRead = row.table.isPartlyRead || row.isRefusedContainer
	isUndecided := row.IsMail() && row.table.unseenCount > 0 || row.table.findVersion(&row.entry, false) != nil
	if isUndecided {
		row.flags |= flagHeld
	}
	status := l.Observe(row)
	if isUndecided && (status == StatusNew || status == StatusNewVersion) {
		return StatusHeld
	}
	return status
}

// ObserveInSecondWalk is ObserveInPass for a walk that repeats the ids of the first one, whose rows may have been edited since.
func (l *Ledger) ObserveInSecondWalk(row Identity) Status {
	if _, found := row.table.find(&row); found == nil && row.table.findVersion(&row.entry, true) != nil {
		return StatusRepeated
	}
	return l.ObserveInPass(row)
}

// CountSeenRows returns the number of rows that the present walk has seen in each source.
func (l *Ledger) CountSeenRows() map[string]int64 {
	rowCounts := map[string]int64{}
	for name, rows := range l.tableBySource {
		for _, each := range rows.iterateEntries() {
			if each.flags&flagSeen != 0 {
				rowCounts[name]++
			}
		}
	}
	return rowCounts
}

// PassResult describes the rows that a pass did not find under their ids.
type PassResult struct {
	// MissingRowCounts has an entry for each source with missing rows.
	MissingRowCounts map[string]int64
	MovedRowCount    int64
	// UncheckedSources is sorted. It names the sources that lack their second walk, or have rows in the ledger and were not read whole.
	UncheckedSources []string
}

// FinishPass ends a pass. A source is checked if first has searched it to its end, it has refused no container of rows, and
// it has had any second walk that it needs. In these sources, FinishPass pairs held rows with unseen ones, and marks the other
// unseen ones as missing. GetOutcome then describes each row.
func (l *Ledger) FinishPass(first *FirstWalk, second *SecondWalk) PassResult {
	result := PassResult{MissingRowCounts: map[string]int64{}, UncheckedSources: first.ListUncheckedSources(second)}
	for _, name := range slices.Sorted(maps.Keys(l.tableBySource)) {
		rows := l.tableBySource[name]
		isSearched := slices.ContainsFunc(first.Summary.Sources, func(source api.ExportedSource) bool { return source.Source == name && source.Searched })
		isChecked := isSearched && !rows.isPartlyRead && !slices.Contains(result.UncheckedSources, name)
		rows.pairEdits()
		if isChecked {
			rows.pairMoves()
			result.MovedRowCount += int64(len(rows.targetByMovedIndex))
		} else if rows.entryCount > 0 {
			result.UncheckedSources = append(result.UncheckedSources, name)
		}
		for _, each := range rows.iterateEntries() {
			each.flags &^= flagHeld | flagMissing
			if isChecked && each.isUnseen() && each.flags&flagMovedAway == 0 && rows.findVersion(each, true) == nil {
				each.flags |= flagMissing
				result.MissingRowCounts[name]++
			}
		}
	}
	result.UncheckedSources = slices.Compact(slices.Sorted(slices.Values(result.UncheckedSources)))
	return result
}

// pairEdits pairs the held entries that are no mail with the unseen entries of their ids, one to one. None of them stays held.
func (t *table) pairEdits() {
	for _, each := range t.iterateEntries() {
		if each.flags&flagHeld == 0 || each.uidValidity != 0 {
			continue
		}
		each.flags &^= flagHeld
		if edited := t.findVersion(each, false); edited != nil {
			t.markSeen(edited)
			each.flags |= flagEdit
		}
	}
}

// pairMoves pairs held and unseen entries with equal fingerprints one to one, each in the order of their addition.
func (t *table) pairMoves() {
	held := t.sortByFingerprint(func(each *entry) bool { return each.flags&flagHeld != 0 }, nil)
	if len(held) == 0 {
		return
	}
	// The list of unseen entries borrows the memory of the index.
	unseen := t.sortByFingerprint((*entry).isUnseen, t.slots[:0])
	defer t.rebuildIndex()
	t.targetByMovedIndex = map[uint32]uint32{}
	for len(held) > 0 && len(unseen) > 0 {
		target, origin := t.getEntry(held[0]), t.getEntry(unseen[0])
		order := cmp.Compare(target.getFingerprint(), origin.getFingerprint())
		if order == 0 {
			target.flags |= flagMovedHere
			origin.flags |= flagMovedAway
			t.targetByMovedIndex[unseen[0]] = held[0]
		}
		if order <= 0 {
			held = held[1:]
		}
		if order >= 0 {
			unseen = unseen[1:]
		}
	}
}

// sortByFingerprint appends the indexes of the entries that isSelected accepts to indexes, and sorts them.
func (t *table) sortByFingerprint(isSelected func(*entry) bool, indexes []uint32) []uint32 {
	for index, each := range t.iterateEntries() {
		if isSelected(each) {
			indexes = append(indexes, index)
		}
	}
	slices.SortFunc(indexes, func(left, right uint32) int {
		return cmp.Or(cmp.Compare(t.getEntry(left).getFingerprint(), t.getEntry(right).getFingerprint()), cmp.Compare(left, right))
	})
	return indexes
}

// Outcome says what the last pass has found of a row. The zero value means nothing special.
type Outcome struct {
	IsMissing bool
	// IsMovedAway is true for the old id of a moved mail, and IsMovedHere for its new id.
	IsMovedAway, IsMovedHere bool
	// MoveID is equal for the two ids of one move, and unique within their source.
	MoveID uint32
	// IsEdit is true for a held row that is the edit of a known one.
	IsEdit bool
	// HasOtherVersion is true if the pass has seen another row with the same id.
	HasOtherVersion bool
}

// IsKnownRow reports whether a held row has turned out to be one that the ledger had.
func (o Outcome) IsKnownRow() bool { return o.IsMovedHere || o.IsEdit }

// GetOutcome is valid from FinishPass on. The moves are valid only until the next BeginWalk.
func (l *Ledger) GetOutcome(row Identity) Outcome {
	switch index, found := row.table.find(&row); {
	case found == nil:
		other := row.table.findVersion(&row.entry, false)
		return Outcome{IsMissing: other != nil && other.flags&flagMissing != 0}
	case found.flags&flagMovedAway != 0:
		return Outcome{IsMovedAway: true, MoveID: row.table.targetByMovedIndex[index]}
	case found.flags&flagMovedHere != 0:
		return Outcome{IsMovedHere: true, MoveID: index}
	default:
		return Outcome{
			IsMissing: found.flags&flagMissing != 0, IsEdit: found.flags&flagEdit != 0, HasOtherVersion: row.table.findVersion(found, true) != nil,
		}
	}
}

// SourcePassState is the progress of a pass in one source.
type SourcePassState struct {
	// Seen has one bit for each entry, in the order of their addition.
	Seen         []byte `json:"seen"`
	IsPartlyRead bool   `json:"partly_read,omitempty"`
}

// PassState lets a pass continue in a ledger that was built again from the same rows in the same order.
type PassState map[string]SourcePassState

// GetPassState returns the progress of the present walk.
func (l *Ledger) GetPassState() PassState {
	state := PassState{}
	for name, rows := range l.tableBySource {
		seen := make([]byte, (rows.entryCount+7)/8)
		for index, each := range rows.iterateEntries() {
			if each.flags&flagSeen != 0 {
				seen[index/8] |= 1 << (index % 8)
			}
		}
		state[name] = SourcePassState{Seen: seen, IsPartlyRead: rows.isPartlyRead}
	}
	return state
}

// RestorePassState marks the entries as state says. It must follow the calls of Add, and precede ObserveInPass for the
// rows that the pass had added.
func (l *Ledger) RestorePassState(state PassState) error {
	for name, rows := range l.tableBySource {
		saved := state[name]
		if 8*len(saved.Seen) < rows.entryCount {
			return errors.New("the state of the pass has fewer rows than the ledger")
		}
		for index, each := range rows.iterateEntries() {
			if saved.Seen[index/8]&(1<<(index%8)) != 0 && each.isUnseen() {
				rows.markSeen(each)
			}
		}
		rows.isPartlyRead = saved.IsPartlyRead
	}
	return nil
}
