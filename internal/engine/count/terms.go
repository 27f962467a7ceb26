package count

import (
	"cmp"
	"maps"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

const (
	// anyTerm is the TermIndex of the rows that match any term.
	anyTerm = -1
	// maxCustodianCellCount and maxCustodianBytes bound the memory of the counts by custodian.
	maxCustodianCellCount = 500_000
	maxCustodianBytes     = 256
)

// Hits counts the rows that match a term, and those that match no other.
type Hits struct{ Count, UniqueCount int64 }

// TermTable holds the hits of each term in one group of rows, by the index of the term.
type TermTable map[int]Hits

func (t TermTable) addRow(termIndexes []int) {
	for _, index := range termIndexes {
		hits := t[index]
		hits.Count++
		if len(termIndexes) == 1 {
			hits.UniqueCount++
		}
		t[index] = hits
	}
}

func (t TermTable) add(other TermTable, sign int64) {
	for index, added := range other {
		sum := Hits{t[index].Count + sign*added.Count, t[index].UniqueCount + sign*added.UniqueCount}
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

	summary            match.Summary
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

// addMatch counts a row of the source at sourceIndex by the result of match.Matcher.SummarizeRow, and returns the JSON value of its
// time. t may be nil.
func (t *TermTally) addMatch(sourceIndex int, summary []byte) (rowTime []byte, isValid bool) {
	if t == nil {
		return summary, true
	}
	if !t.summary.Parse(summary, t.TermCount) {
		return nil, false
	}
	getTable(t.BySource, sourceIndex).addRow(t.summary.TermIndexes)
	t.custodians = t.custodians[:0]
	for scalar := range record.IterateScalars(t.summary.Custodian) {
		name := record.FormatValue(scalar)
		if name = name[:match.FindWordBoundary(name, maxCustodianBytes)]; name != "" && !slices.Contains(t.custodians, name) {
			t.custodians = append(t.custodians, name)
		}
	}
	if len(t.custodians) == 0 {
		t.custodians = append(t.custodians, "")
	}
	for _, name := range t.custodians {
		table := getTable(t.ByCustodian, name)
		table.addRow(t.summary.TermIndexes)
		table[anyTerm] = Hits{Count: table[anyTerm].Count + 1}
	}
	return t.summary.Time, true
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

// Describe returns the counts of terms, and with isFinal also those by source and by custodian.
func (t *TermTally) Describe(terms, sourceNames []string, isFinal bool) (counts api.TermCounts) {
	total := TermTable{}
	for _, table := range t.BySource {
		total.add(table, 1)
	}
	for index, term := range terms {
		counts.CountsByTerm = append(counts.CountsByTerm, api.TermCount{Term: term, Count: total[index].Count, UniqueCount: total[index].UniqueCount})
	}
	if !isFinal {
		return counts
	}
	counts.CountsByTermAndSource = listCells(t.BySource, terms, func(cell *api.TermCount, index int) { cell.Source = sourceNames[index] })
	counts.CountsByTermAndCustodian = listCells(t.ByCustodian, terms, func(cell *api.TermCount, name string) { cell.Custodian = &name })
	counts.CountsByCustodian, counts.HasTooManyCustodians = map[string]int64{}, t.HasTooManyCustodians
	for name, table := range t.ByCustodian {
		counts.CountsByCustodian[name] = table[anyTerm].Count
	}
	return counts
}

// listCells returns the hits in tables, sorted by the index of the term and then by key.
func listCells[Key cmp.Ordered](tables map[Key]TermTable, terms []string, setKey func(*api.TermCount, Key)) []api.TermCount {
	cellsByTerm := make([][]api.TermCount, len(terms))
	for _, key := range slices.Sorted(maps.Keys(tables)) {
		for index, hits := range tables[key] {
			if index != anyTerm {
				cell := api.TermCount{Term: terms[index], Count: hits.Count, UniqueCount: hits.UniqueCount}
				setKey(&cell, key)
				cellsByTerm[index] = append(cellsByTerm[index], cell)
			}
		}
	}
	return slices.Concat(cellsByTerm...)
}
