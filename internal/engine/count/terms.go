package count

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

const (
	// anyTerm is the TermIndex of the rows that match any term.
	anyTerm = -1
	// maxCustodianCellCount and maxCustodianBytes bound the memory of the counts by custodian.
	maxCustodianCellCount = 500_000
	maxCustodianBytes     = 256
)

// Hits counts the rows that match a term, those that match no other, and those whose content the source has withheld.
type Hits struct{ Count, UniqueCount, WithheldCount int64 }

func (h Hits) describe(term string) api.TermCount {
	return api.TermCount{Term: term, Count: h.Count, UniqueCount: h.UniqueCount, WithheldCount: h.WithheldCount}
}

// TermTable holds the hits of each term in one group of rows, by the index of the term.
type TermTable map[int]Hits

func (t TermTable) addRow(row *match.Summary) {
	for _, index := range row.TermIndexes {
		hits := t[index]
		hits.Count++
		if len(row.TermIndexes) == 1 {
			hits.UniqueCount++
		}
		if row.IsWithheld {
			hits.WithheldCount++
		}
		t[index] = hits
	}
}

func (t TermTable) add(other TermTable, sign int64) {
	for index, added := range other {
		sum := Hits{t[index].Count + sign*added.Count, t[index].UniqueCount + sign*added.UniqueCount, t[index].WithheldCount + sign*added.WithheldCount}
		if t[index] = sum; sum.Count == 0 {
			delete(t, index)
		}
	}
}

// TermTally holds the matches of a term report. The zero value of its maps is ready for add.
type TermTally struct {
	TermCount int
	// BySource is keyed by the index of the source in the plan.
	BySource map[int]TermTable
	// ByCustodian also counts anyTerm. It is nil from the moment that HasTooManyCustodians is set.
	ByCustodian          map[string]TermTable
	HasTooManyCustodians bool

	custodians         []string
	custodianCellCount int
}

// NewTermTally returns the tally at the start of a report.
func NewTermTally(termCount int) *TermTally {
	return &TermTally{TermCount: termCount, BySource: map[int]TermTable{}, ByCustodian: map[string]TermTable{}}
}

// newEmpty returns an empty tally of the same terms, or nil if t is nil.
func (t *TermTally) newEmpty() *TermTally {
	if t == nil {
		return nil
	}
	return NewTermTally(t.TermCount)
}

func (t *TermTally) clone() *TermTally {
	cloned := t.newEmpty()
	if t != nil {
		cloned.add(t, 1)
	}
	return cloned
}

func getTable[Key comparable](tables map[Key]TermTable, key Key) TermTable {
	table := tables[key]
	if table == nil {
		table = TermTable{}
		tables[key] = table
	}
	return table
}

// getTermCount returns 0 if t is nil.
func (t *TermTally) getTermCount() int {
	if t == nil {
		return 0
	}
	return t.TermCount
}

// addMatch counts a row of the source at sourceIndex. t may be nil.
func (t *TermTally) addMatch(sourceIndex int, row *match.Summary) {
	if t == nil {
		return
	}
	getTable(t.BySource, sourceIndex).addRow(row)
	t.custodians = match.AppendCustodians(t.custodians[:0], row.Custodian)
	for index, name := range t.custodians {
		t.custodians[index] = name[:match.FindWordBoundary(name, maxCustodianBytes)]
	}
	slices.Sort(t.custodians)
	t.custodians = slices.Compact(t.custodians)
	if len(t.custodians) == 0 {
		t.custodians = append(t.custodians, "")
	}
	for _, name := range t.custodians {
		table := getTable(t.ByCustodian, name)
		table.addRow(row)
		table[anyTerm] = Hits{Count: table[anyTerm].Count + 1}
	}
}

// add adds other times sign, which is 1 or -1. Both may be nil.
func (t *TermTally) add(other *TermTally, sign int64) {
	if t == nil || other == nil {
		return
	}
	for index, table := range other.BySource {
		getTable(t.BySource, index).add(table, sign)
	}
	t.HasTooManyCustodians = t.HasTooManyCustodians || other.HasTooManyCustodians
	for name, added := range other.ByCustodian {
		if t.HasTooManyCustodians {
			break
		}
		table := getTable(t.ByCustodian, name)
		t.custodianCellCount -= len(table)
		table.add(added, sign)
		if t.custodianCellCount += len(table); len(table) == 0 {
			delete(t.ByCustodian, name)
		}
		t.HasTooManyCustodians = len(t.ByCustodian) > api.MaxCustodianCount || t.custodianCellCount > maxCustodianCellCount
	}
	if t.HasTooManyCustodians {
		t.ByCustodian = nil
	}
}

// Describe returns the counts of terms, and with isFinal also those by source and by custodian. Each term has the hits at its element of firstIndexes.
func (t *TermTally) Describe(terms []string, firstIndexes []int, sourceNames []string, isFinal bool) (counts api.TermCounts) {
	total := TermTable{}
	for _, table := range t.BySource {
		total.add(table, 1)
	}
	for index, term := range terms {
		counts.CountsByTerm = append(counts.CountsByTerm, total[firstIndexes[index]].describe(term))
	}
	if !isFinal {
		return counts
	}
	counts.CountsByTermAndSource = listCells(t.BySource, terms, firstIndexes, func(cell *api.TermCount, index int) { cell.Source = sourceNames[index] })
	counts.CountsByTermAndCustodian = listCells(t.ByCustodian, terms, firstIndexes, func(cell *api.TermCount, name string) { cell.Custodian = &name })
	counts.CountsByCustodian, counts.HasTooManyCustodians = map[string]int64{}, t.HasTooManyCustodians
	for name, table := range t.ByCustodian {
		counts.CountsByCustodian[name] = table[anyTerm].Count
	}
	return counts
}

// listCells returns the hits in tables, sorted by the index of the term and then by key.
func listCells[Key cmp.Ordered](tables map[Key]TermTable, terms []string, firstIndexes []int, setKey func(*api.TermCount, Key)) []api.TermCount {
	cellsByTerm := make([][]api.TermCount, len(terms))
	for _, key := range slices.Sorted(maps.Keys(tables)) {
		for index, hits := range tables[key] {
			if index != anyTerm {
				cell := hits.describe(terms[index])
				setKey(&cell, key)
				cellsByTerm[index] = append(cellsByTerm[index], cell)
			}
		}
	}
	for index, firstIndex := range firstIndexes {
		if firstIndex == index {
			continue
		}
		for _, cell := range cellsByTerm[firstIndex] {
			cell.Term = terms[index]
			cellsByTerm[index] = append(cellsByTerm[index], cell)
		}
	}
	return slices.Concat(cellsByTerm...)
}
