package simsource

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/sim/dataset"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

func TestListOfTermsScansEachFieldOnce(t *testing.T) {
	for _, pushdown := range []string{"exact", "inexact"} {
		resolved, err := (&federation.Spec{SourceCount: 1, Defaults: federation.Settings{"pushdown": pushdown}}).Resolve()
		require.NoError(t, err)
		created, err := newCatalog(&resolved.Sources[0])
		require.NoError(t, err)
		generated, isGenerated := created.table.(*generatedTable)
		require.True(t, isGenerated)

		terms := []string{"invoice", "vienna", "zebra"}
		for index := range 100 {
			terms = append(terms, fmt.Sprintf("user%d example com", index))
		}
		list := query.Filter{Kind: query.KindOr}
		for _, term := range terms {
			for _, field := range []string{"subject", "text"} {
				list.Children = append(list.Children, query.NewFilter(query.Predicate{Field: field, Type: query.Text, Operator: query.OpMatch, Value: term}))
			}
		}
		scanCount := 0
		generated.predicates.findMatches = func(predicate *query.Predicate) bitmap {
			scanCount++
			return generated.findMatches(predicate)
		}
		actual := generated.listRuns(list, false, false)
		assert.Equal(t, 2, scanCount+len(generated.lists.entries), "scans with pushdown %s", pushdown)

		matchingTerms := query.Filter{Kind: query.KindOr, Children: list.Children[:6]}
		expected := newRun(evaluateFilter(matchingTerms, dataset.Period, generated.predicates.getRows), 0, generated.rows.GetRowCount())
		assert.Equal(t, []run{expected}, actual, "rows with pushdown %s", pushdown)
	}
}
