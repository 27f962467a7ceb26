//go:build connectors

package postgres

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const markupKeys = "id_column: id\nfields: {body: {type: text}}\ntable: "

// createTextTable creates a table whose column body is format applied to each of texts.
func (f fixture) createTextTable(t testing.TB, table, format string, texts []string) {
	_, err := f.Connect(t, "postgres").Exec(t.Context(), fmt.Sprintf("CREATE TABLE %s (id, body) AS SELECT id, "+format+
		" FROM unnest($1::text[]) WITH ORDINALITY AS t(a, id)", table, "a"), texts)
	require.NoError(t, err)
	f.Execute(t, "ALTER TABLE "+table+" ADD PRIMARY KEY (id); ANALYZE "+table)
}

func TestMarkupIsSearchedAsDisplayed(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartPostgres(t)}
	f.createTextTable(t, "notes", "%s", conformance.MarkupTexts)
	connector := f.newSubject(t, markupKeys+"notes").OpenConnector(t)
	conformance.CheckMarkup(t, connector)
	for text, expectedIDs := range map[string][]string{"kickback": {"9"}, "zürich": {"1", "10"}, "absent": {}} {
		rows := conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, text))
		assert.Equal(t, expectedIDs, conformance.ListIDs(rows), "rows that the server sends for %s", text)
	}
	plain := f.newSubject(t, "id_column: id\nfields: {body: {type: text, markup: false}}\ntable: notes").OpenConnector(t)
	conformance.CheckSearches(t, plain, map[string]string{"zürich": "10", `"wire transfer"`: "4", "paid NOT uuml": ""})
	assert.Len(t, conformance.ReadRows(t, plain, conformance.NewRequest(t, plain, `"wire transfer"`)), 1)
	f.createTextTable(t, "unterminated", "%s", conformance.UnterminatedTexts)
	conformance.CheckUnterminatedReferences(t, f.newSubject(t, markupKeys+"unterminated").OpenConnector(t))
}

func TestPushedFilterKeepsEveryMatchInMarkup(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartPostgres(t)}
	for index, format := range []string{"%s", "%s", "ARRAY['other', %s]", "json_build_object('a', %s)"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			random, table := rand.New(rand.NewPCG(2, uint64(index))), fmt.Sprint("notes", index)
			f.createTextTable(t, table, format, conformance.GenerateMarkupTexts(random, 700))
			if index == 0 {
				f.createWordIndexes(t, table, "body")
			}
			opened := f.newSubject(t, markupKeys+table).OpenConnector(t).(*connector)
			conformance.CompareWithUnpushed(t, opened, conformance.GenerateMarkupQueries(random))
			assert.Equal(t, index == 0, opened.indexes.Load().splitWordFields["body"])
		})
	}
}

func BenchmarkMarkup(b *testing.B) {
	f := fixture{testserver.StartPostgres(b)}
	for index, corpus := range testserver.GenerateMarkupCorpora() {
		table := fmt.Sprint("corpus", index)
		f.createTextTable(b, table, "%s", corpus.Texts)
		newSubject := func(fields string) conformance.Subject {
			return f.newSubject(b, "id_column: id\ntable: "+table+"\n"+fields)
		}
		testserver.BenchmarkMarkup(b, corpus.Name+"/scan", newSubject)
		f.createWordIndexes(b, table, "body")
		testserver.BenchmarkMarkup(b, corpus.Name+"/lookup", newSubject)
	}
}
