//go:build connectors

package postgres

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query/markup"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func (f fixture) createWordIndexes(t testing.TB, table, column string) {
	f.Execute(t, fmt.Sprintf(`CREATE EXTENSION IF NOT EXISTS pg_trgm; SET maintenance_work_mem = '256MB';
		CREATE INDEX ON %s USING gin (%s gin_trgm_ops); CREATE INDEX ON %[1]s (id) WHERE %[2]s ~ '%[3]s';
		CREATE INDEX ON %[1]s (id) WHERE %[2]s ~ '%[4]s'; CREATE INDEX ON %[1]s (id) WHERE %[2]s ~ '%[5]s';
		CREATE INDEX ON %[1]s (id) WHERE textregexeq(%[2]s, '%[6]s'); ANALYZE %[1]s`,
		table, column, irregularCharacters, ligatureCharacters, repairableExpression, markup.SplitWordExpression))
}

func (f fixture) openCorpus(t testing.TB, table string) *connector {
	return f.newSubject(t, "table: "+table+"\nid_column: id\n"+testserver.CorpusFieldsYAML).OpenConnector(t).(*connector)
}

func (f fixture) testRareMatches(t *testing.T) {
	rows := testserver.GenerateCorpus(0, 2*testserver.RareRowInterval)
	rows[7].Text += " STRA\u00dfE"
	rows[8].Text += " stra\ufe00sse"
	rows[9].Text += " \ufb01r\ufb06z"
	// These are too many for a lookup, and too far for a trial.
	for index := len(rows) - maxCandidateCount - 2; index < len(rows); index++ {
		rows[index].Text += " quiz"
	}
	f.LoadCorpus(t, "corpus", rows)
	f.Execute(t, "UPDATE corpus SET time = NULL WHERE id = 8; CREATE VIEW corpus_view AS TABLE corpus")
	list := testserver.FormatTermList(198) + " OR strasse OR firstz"
	checkSearches := func(c *connector, isScanned bool) {
		request := conformance.NewRequest(t, c, list)
		for order, expected := range map[source.Order]string{
			source.OrderSource: "7 8 9 9999 19999", source.OrderOldest: "8 7 9 9999 19999", source.OrderNewest: "19999 9999 9 7 8",
		} {
			request.Order = order
			found, next, err := conformance.FetchRows(t.Context(), c, request)
			require.NoError(t, err)
			require.Equal(t, isScanned, next.Valid, "the reply in order %s is short", order)
			if next.Valid {
				found = slices.Concat(found, conformance.ReadRows(t, c, source.PageRequest{Filter: request.Filter, Order: order, Cursor: next}))
			}
			assert.Equal(t, expected, strings.Join(conformance.ListIDs(found), " "))
		}
		assert.Len(t, conformance.SearchIDs(t, c, "quiz"), maxCandidateCount+2)
		request = conformance.NewRequest(t, c, "zebra")
		count, err := store.CountMatches(t.Context(), c, request.Filter, request.Residual)
		require.NoError(t, err)
		assert.Equal(t, api.HitCount{Count: 40, Exact: true}, count)
	}
	c := f.openCorpus(t, "corpus")
	checkSearches(c, true)
	assert.Contains(t, fmt.Sprint(c.Diagnose(t.Context(), nil)), `USING gin ("text" gin_trgm_ops)`)
	request := conformance.NewRequest(t, c, "quiz")
	count, err := store.CountMatches(t.Context(), c, request.Filter, request.Residual)
	require.NoError(t, err)
	assert.False(t, count.Exact)
	assert.InEpsilon(t, maxCandidateCount, count.Count, 0.05)

	f.createWordIndexes(t, "corpus", "text")
	checkSearches(f.openCorpus(t, "corpus_view"), false)
	f.Execute(t, `UPDATE corpus SET text = text || E' kick\u00adbackz' WHERE id = 19000`)
	conformance.CheckSearches(t, f.openCorpus(t, "corpus"), map[string]string{"kickbackz": "19000"})
}

func BenchmarkTermLists(b *testing.B) {
	const rowCount = 400_000
	f := fixture{testserver.StartPostgres(b)}
	f.LoadCorpus(b, "corpus", testserver.GenerateCorpus(0, rowCount))
	for _, method := range []string{"scan", "lookup"} {
		if method == "lookup" {
			f.createWordIndexes(b, "corpus", "text")
		}
		c := f.openCorpus(b, "corpus")
		for _, termCount := range []int{1, 20, 200} {
			b.Run(fmt.Sprintf("%s/%d", method, termCount), func(b *testing.B) {
				conformance.BenchmarkSearch(b, c, testserver.FormatTermList(termCount), min(termCount, 20)*rowCount/testserver.RareRowInterval/20)
			})
		}
	}
}

// BenchmarkSmallPage reports the server's CPU time for a page of 3 rows, which is nearly all parsing and planning.
func BenchmarkSmallPage(b *testing.B) {
	f := fixture{testserver.StartPostgres(b)}
	f.LoadCorpus(b, "corpus", testserver.GenerateCorpus(0, 10_000))
	connector := f.newSubject(b, "table: corpus\nid_column: id\n"+testserver.CorpusFieldsYAML).OpenConnector(b)
	request := source.PageRequest{Order: source.OrderOldest, Limit: 3}
	startCPU := f.ReadCPUTime()
	for b.Loop() {
		var err error
		_, request.Cursor, err = conformance.FetchRows(b.Context(), connector, request)
		require.NoError(b, err)
	}
	b.ReportMetric(float64((f.ReadCPUTime()-startCPU).Microseconds())/float64(b.N), "server-µs/op")
}
