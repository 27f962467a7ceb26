//go:build connectors

package opensearch

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func (f fixture) createIndex(t *testing.T, index, properties string, documents ...string) {
	f.Send(t, http.MethodPut, "/"+index, `{"mappings": {"properties": {`+properties+`}}}`)
	f.IndexDocuments(t, index, documents)
}

func listOldestIDs(t *testing.T, connector source.Connector) string {
	return strings.Join(conformance.ListIDs(conformance.ReadRows(t, connector, source.PageRequest{Order: source.OrderOldest, Limit: 1})), " ")
}

func (f fixture) testMixedDateTypes(t *testing.T) {
	f.createIndex(t, "mixed-1", `"time": {"type": "date"}`, `{"id": 1, "time": 1709280000001}`, `{"id": 2, "time": "1960-01-01"}`,
		`{"id": 3, "time": "9999-12-31"}`, `{"id": 4}`, `{"id": 5, "time": 1709280000000}`, `{"id": 10, "time": 1709280000000000}`)
	subject := f.newSubject(t, "index: mixed-*\nid_field: id\nfields: {time: {type: time}}")
	before := conformance.ReadRows(t, subject.OpenConnector(t), source.PageRequest{Order: source.OrderOldest})
	// A node searches five shards at a time, and gives the later ones the lowest value so far.
	for index := range 6 {
		f.Send(t, http.MethodPut, fmt.Sprint("/mixed-10", index), `{"mappings": {"properties": {"id": {"type": "long"}, "time": {"type": "date"}}}}`)
	}
	f.createIndex(t, "mixed-2", `"time": {"type": "date_nanos"}`, `{"id": 6, "time": "2024-03-01T08:00:00.000000009Z"}`,
		`{"id": 7, "time": "2024-03-01T08:00:00.000000002Z"}`, `{"id": 8}`, `{"id": 9, "time": 0}`)
	connector := subject.OpenConnector(t)
	assert.Equal(t, "4 8 2 9 5 7 6 1 3 10", listOldestIDs(t, connector))
	conformance.CheckSearches(t, connector, map[string]string{
		"time:2024-03-01": "1 5 6 7", "time>2024-03-01T08:00:00.000000002Z": "1 3 6 10", "time<1965-01-01": "2",
	})
	conformance.RunOnAnyRows(t, subject)
	conformance.RequireFailure(t, connector, source.PageRequest{Order: source.OrderOldest, Cursor: source.NewCursor(before[2].Cursor)},
		api.SourceChanged, "between date and date_nanos")
}

func (f fixture) testNestedDates(t *testing.T) {
	f.createIndex(t, "nested", `"due": {"type": "date", "doc_values": false}, "events": {"type": "nested", "properties": {
		"steps": {"type": "nested", "properties": {"at": {"type": "date", "format": "dd/MM/yyyy||epoch_millis"}}}}}`,
		`{"id": 1, "events": [{"steps": {"at": "05/03/2024"}}, {"steps": [{"at": "02/03/2024"}]}]}`,
		`{"id": 2, "events": {"steps": {"at": 1709280000000}}}`, `{"id": 3, "due": 1709280000000}`)
	subject := f.newSubject(t, "index: nested\nid_field: id\npaths: {time: events.steps.at}\nfields: {time: {type: time}, due: {type: time}}")
	connector := subject.OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"time:2024-03-05": "1", "time:2024-03-01": "2", "due:2024-03-01": "3"})
	assert.Equal(t, "3 2 1", listOldestIDs(t, connector))
	conformance.RunOnAnyRows(t, subject)
}

func (f fixture) testHiddenIndexes(t *testing.T) {
	f.IndexDocuments(t, "tiers-hot", []string{`{"id": 1, "name": "a"}`})
	f.Send(t, http.MethodPut, "/tiers-cold", `{"settings": {"index.hidden": true}, "mappings": {"properties": {"name": {"type": "keyword"}}}}`)
	f.IndexDocuments(t, "tiers-cold", []string{`{"id": 2, "name": "a"}`})
	c := f.newSubject(t, "index: tiers-*\nid_field: id\nfields: {name: {type: keyword}}").OpenConnector(t).(*connector)
	conformance.CheckSearches(t, c, map[string]string{"name:a": "1 2"})
	count, err := c.CountRows(t.Context(), conformance.NewRequest(t, c, "*").Filter)
	require.NoError(t, err)
	assert.Equal(t, api.HitCount{Count: 2, Exact: true}, count)
	assert.Contains(t, fmt.Sprint(c.Diagnose(t.Context(), nil)), `a search on field "name" reads every document`)
}

func (f fixture) testValues(t *testing.T) {
	f.Send(t, http.MethodPut, "/values", `{"mappings": {"dynamic": false,
		"derived": {"parity": {"type": "keyword", "script": "emit(doc['id'].value % 2 == 0 ? 'even' : 'odd')"}},
		"properties": {"id": {"type": "long"}, "invoice": {"type": "keyword"}, "total": {"type": "double"},
			"origin": {"type": "constant_keyword", "value": "berlin"},
			"count": {"type": "integer", "ignore_malformed": true}, "time": {"type": "date", "ignore_malformed": true}}}}`)
	f.IndexDocuments(t, "values", []string{
		`{"id": 1, "invoice": 4711.10, "total": 12345678901234567.89, "count": 3000000000, "time": "yesterday"}`,
		`{"id": 2, "count": "many", "time": ["2024-03-01", "soon"], "note": {"text": "zebra"}, "unused": "` + strings.Repeat("x", 200_000) + `"}`,
		`{"id": 3, "count": 7, "time": null}`,
	})
	subject := f.newSubject(t, `index: values
id_field: id
max_row_bytes: 1KiB
fields: {invoice: {type: keyword}, total: {type: number}, origin: {type: keyword}, parity: {type: keyword}, count: {type: number},
  time: {type: time}, note: {type: text}}`)
	connector := subject.OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{
		"invoice:4711.10": "1", "total:12345678901234567.89": "1", "parity:odd": "1 3", "origin:berlin": "1 2 3", "count>5": "1 3",
		"time:2024-03-01": "1 2",
	})
	assert.Equal(t, map[string][]string{
		"1": {`time: "yesterday" cannot be read as a time`},
		"2": {
			`count: "many" cannot be read as a number`, `note: "{\"text\": \"zebra\"}" cannot be read as a text`,
			`time: "[\"2024-03-01\", \"soon\"]" cannot be read as a time`,
		},
	}, conformance.ListUnsearchableParts(t, connector))
	conformance.RunOnAnyRows(t, subject)
}

func (f fixture) openCorpus(t testing.TB) source.Connector {
	return f.newSubject(t, "index: corpus\nid_field: id\n"+testserver.CorpusFieldsYAML).OpenConnector(t)
}

// testTermLists expects the cluster to return the matches and no other row, except the few whose terms could be fragments of a split word.
func (f fixture) testTermLists(t *testing.T) {
	rows, terms := testserver.GenerateCorpus(0, 1000), testserver.ListRareTerms()
	rows[7].Text += " " + terms[198] + " " + strings.ToUpper(terms[199])
	rows[7].Custodian = terms[198]
	f.LoadCorpus(t, "corpus", rows)
	connector := f.openCorpus(t)
	for _, format := range []string{"%[1]s", "%[1]s*", `"%s %s"`, "(%s %s)", "custodian:%[1]s"} {
		operands := make([]string, len(terms)-1)
		for index := range operands {
			operands[index] = fmt.Sprintf(format, terms[index], terms[index+1])
		}
		request := conformance.NewRequest(t, connector, strings.Join(operands, " OR "))
		assert.Equal(t, []string{"7"}, conformance.SearchIDs(t, connector, strings.Join(operands, " OR ")), format)
		assert.Less(t, len(conformance.ReadRows(t, connector, request)), len(rows)/50, format)
		request.Filter = request.Filter.MapPredicates(func(leaf query.Filter) query.Filter {
			leaf.Predicate.IsLenientAtSource = false
			return leaf
		})
		assert.Equal(t, []string{"7"}, conformance.ListIDs(conformance.ReadRows(t, connector, request)), format)
	}
	request := conformance.NewRequest(t, connector, "zebra")
	count, err := store.CountMatches(t.Context(), connector, request.Filter, request.Residual)
	require.NoError(t, err)
	assert.Equal(t, api.HitCount{Count: 2, Exact: true}, count)

	// The order of a format 1 interleave depends on the rows that do not match. That format pushed up to 32 words.
	for termCount, expectedRowCount := range map[int]int{32: 0, 33: len(rows)} {
		request = conformance.NewRequest(t, connector, strings.Join(terms[100:100+termCount], " OR "))
		request.KeepsSourceOrder = true
		assert.Len(t, conformance.ReadRows(t, connector, request), expectedRowCount, "%d terms", termCount)
	}
}

// withoutQueryCache keeps the cache from answering every search but the first.
const withoutQueryCache = `"index.queries.cache.enabled": false`

func BenchmarkTermLists(b *testing.B) {
	const rowCount = 400_000
	f := fixture{testserver.StartOpenSearch(b)}
	f.LoadCorpus(b, "corpus", testserver.GenerateCorpus(0, rowCount), withoutQueryCache)
	connector := f.openCorpus(b)
	for _, termCount := range []int{1, 20, 200} {
		b.Run(fmt.Sprint(termCount), func(b *testing.B) {
			conformance.BenchmarkSearch(b, connector, testserver.FormatTermList(termCount), min(termCount, 20)*rowCount/testserver.RareRowInterval/20)
		})
	}
}

// BenchmarkTimeOrders measures a page of 4 rows at a random depth, from a cursor and from a bound on the time.
func BenchmarkTimeOrders(b *testing.B) {
	f, rows := fixture{testserver.StartOpenSearch(b)}, testserver.GenerateCorpus(0, 400_000)
	for index := range rows {
		rows[index].Text = ""
	}
	f.LoadCorpus(b, "plain", rows)
	f.LoadCorpus(b, "sorted", rows,
		`"index.sort": {"field": ["time", "id"], "order": ["desc", "desc"], "mode": ["min", "min"], "missing": ["_last", "_first"]}`)
	for _, index := range []string{"plain", "sorted"} {
		connector := f.newSubject(b, "index: "+index+"\nid_field: id\n"+testserver.CorpusFieldsYAML).OpenConnector(b)
		for order, comparison := range map[source.Order]string{source.OrderOldest: "time>=", source.OrderNewest: "time<="} {
			for _, start := range []string{"cursor", "bound"} {
				b.Run(fmt.Sprintf("%s/%s/%s", index, order, start), func(b *testing.B) {
					random := rand.New(rand.NewPCG(1, 1))
					for b.Loop() {
						row, request := rows[10+random.IntN(len(rows)-20)], source.PageRequest{Order: order, Limit: 4}
						if start == "bound" {
							request.Filter = conformance.NewRequest(b, connector, comparison+row.Time.Format(time.RFC3339Nano)).Filter
						} else {
							request.Cursor = source.NewCursor(string(keyset.AppendCursor(nil, order, keyset.Key{ID: "1", Time: row.Time.UnixMilli()})))
						}
						page, _, err := conformance.FetchRows(b.Context(), connector, request)
						require.NoError(b, err)
						require.Len(b, page, request.Limit)
					}
				})
			}
		}
	}
}
