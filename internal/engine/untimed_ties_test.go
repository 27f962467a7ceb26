package engine

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

const leadingRunLength = 20

func formatUntimedRow(id int) string { return fmt.Sprintf(`{"id":"%d"}`, id) }

func formatEarliestRow(id int) string { return formatTimedRow(id, 0) }

func TestDeletedAnchorWithoutATimeMarksNoOrderedTie(t *testing.T) {
	knownbug.Run(t, "an unchanged tie has may_repeat", func(t *testing.T) { checkDeletedLeadingAnchor(t, formatUntimedRow) })
}

func TestInsertedRowWithoutATimeMarksNoTieOfTheLeastTime(t *testing.T) {
	knownbug.Run(t, "an unchanged tie has may_repeat", func(t *testing.T) { checkInsertedLeadingRow(t, formatUntimedRow) })
}

func TestChangeOfLeadingRowsWithATimeMarksNoTie(t *testing.T) {
	checkDeletedLeadingAnchor(t, formatEarliestRow)
	checkInsertedLeadingRow(t, formatEarliestRow)
}

// checkDeletedLeadingAnchor deletes the last delivered row of a leading run that ids order.
func checkDeletedLeadingAnchor(t *testing.T, formatLeadingRow func(id int) string) {
	const consumedCount = 12
	listed := newSourceOfTwoRuns(formatLeadingRow)
	listed.capabilities.OrdersTiesByID = true
	requireNoMarkAfterChange(t, listed, consumedCount, slices.Delete(slices.Clone(listed.rows), consumedCount-1, consumedCount))
}

// checkInsertedLeadingRow inserts a row into the leading run while the position is in the unchanged run after it.
func checkInsertedLeadingRow(t *testing.T, formatLeadingRow func(id int) string) {
	listed := newSourceOfTwoRuns(formatLeadingRow)
	requireNoMarkAfterChange(t, listed, leadingRunLength+12, slices.Insert(slices.Clone(listed.rows), 1, formatLeadingRow(1001)))
}

// newSourceOfTwoRuns returns a source without null_keys. The ids of its two runs of ties interleave.
func newSourceOfTwoRuns(formatLeadingRow func(id int) string) *listSource {
	listed := newListSource(query.Field{Name: source.TimeField, Type: query.Time})
	for index := range leadingRunLength {
		listed.rows = append(listed.rows, formatLeadingRow(1000+20*index))
	}
	for index := range leadingRunLength {
		listed.rows = append(listed.rows, formatTimedRow(1010+20*index, 1))
	}
	return listed
}

func requireNoMarkAfterChange(t *testing.T, listed *listSource, consumedCount int, changedRows []string) {
	node, remainingCount := newListEngine(t, listed), len(listed.rows)-consumedCount
	first := requirePage(t, node, api.SearchRequest{Query: "*", Order: api.OrderOldest, PageSize: new(consumedCount)})
	listed.update(func() { listed.rows = changedRows })
	next := requirePage(t, node, api.SearchRequest{PageToken: first.NextPageToken, PageSize: new(100)})
	require.False(t, slices.ContainsFunc(next.Rows, isMarked), "an unchanged tie has may_repeat")
	require.Len(t, next.Rows, remainingCount)
}
