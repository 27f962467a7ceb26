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
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestJSONInArraysAndDomainsIsSearchedByValue(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, "CREATE DOMAIN note AS jsonb; CREATE DOMAIN memo AS note; CREATE DOMAIN memos AS memo[]")
	const value = `'{"note": "see below\nkickback paid in Z\u00fcrich", "owner": "alice"}'`
	for index, format := range []string{"ARRAY[%s::json]", "ARRAY[[%s::jsonb], [NULL::jsonb]]", "%s::memo", "ARRAY[%s::memo]::memos"} {
		f.Execute(t, fmt.Sprintf("CREATE TABLE notes%d AS SELECT 1 AS id, %s AS body", index, fmt.Sprintf(format, value)))
		subject := f.newSubject(t, fmt.Sprintf("table: notes%d\nid_column: id\ncolumns: {tag: body}\nfields: {body: {type: text}, tag: {type: keyword}}", index))
		conformance.CheckSearches(t, subject.OpenConnector(t), map[string]string{"kickback": "1", "zürich": "1", "tag:alice": "1", "-tag:alice": ""})
	}
}

func TestComparisonsReadTextThatTheServerCannotCast(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE TABLE payments (id int PRIMARY KEY, amount text, time text, body text); INSERT INTO payments VALUES
		(1, '1250.00', '2024-03-01'), (2, '$1,250.00', '1709280000'), (3, '1,250.00', 'Fri, 1 Mar 2024 08:00:00 +0100 (CET)'),
		(4, '1.250,00', 'early March'), (5, '$5', '20200301T080000Z'), (6, 'n/a', '0000-00-00'), (7, '5', '2020-01-01')`)
	connector := f.newSubject(t, "table: payments\nid_column: id\nfields: {amount: {type: number}, time: {type: time}, body: {type: text}}").OpenConnector(t)
	for _, term := range []string{"amount>1000", "time>=2024-01-01"} {
		for text, expected := range map[string]string{term: "1 2 3 4", "NOT " + term: "4 5 6 7", term + " OR *zebra": "1 2 3 4"} {
			for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest, api.OrderOldest} {
				conformance.CheckWalks(t, connector, api.SearchRequest{Query: text, Order: order}, strings.Fields(expected))
			}
			conformance.CheckWalks(t, connector, api.SearchRequest{Query: text, Order: api.OrderNewest, StartTime: "2030-01-01"}, strings.Fields(expected))
		}
	}
}

func TestYearFirstDateStyleBlocksNoRow(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `ALTER DATABASE postgres SET DateStyle = 'ISO, YMD';
		CREATE TABLE events (id int, time text); INSERT INTO events VALUES (1, '2024-03-01'), (2, '03/01/2024'), (3, '1-Mar-2024')`)
	connector := f.newSubject(t, "table: events\nid_column: id\nfields: {time: {type: time}}").OpenConnector(t)
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "time:2024-03-01", Order: api.OrderNewest}, []string{"1", "2", "3"})
}

func TestEmptyIDBlocksNoRow(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, "CREATE TABLE cases (id text PRIMARY KEY); INSERT INTO cases VALUES (''), ('a')")
	connector := f.newSubject(t, "table: cases\nid_column: id").OpenConnector(t)
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "*"}, []string{"(empty)", "a"})
	require.NoError(t, connector.(source.RecordReader).FetchRecord(t.Context(), "(empty)", func(*source.Row) error { return nil }))
}

func TestChangedColumnTypeGivesNoWrongAnswer(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, "CREATE TABLE cases AS SELECT 1 AS id, 'legal'::text AS label")
	subject := f.newSubject(t, "table: cases\nid_column: id\nfields: {label: {type: keyword}}")
	searched, counted := subject.OpenConnector(t), subject.OpenConnector(t)
	for _, each := range []source.Connector{searched, counted} {
		require.Equal(t, []string{"1"}, conformance.SearchIDs(t, each, "label:legal"))
	}
	f.Execute(t, "ALTER TABLE cases ALTER label TYPE text[] USING ARRAY[label]")
	request := conformance.NewRequest(t, searched, "label:legal")
	conformance.RequireFailure(t, searched, request, api.SourceUnreachable, "columns")
	conformance.CheckSearches(t, searched, map[string]string{"label:legal": "1", "-label:legal": ""})
	_, err := counted.(source.Counter).CountRows(t.Context(), request.Filter)
	require.ErrorContains(t, err, "columns")
	count, err := counted.(source.Counter).CountRows(t.Context(), request.Filter)
	require.NoError(t, err)
	assert.Equal(t, api.HitCount{Count: 1, Exact: true}, count)
}

func checkEndOfDay(t *testing.T, fieldName string) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, "CREATE TABLE tasks AS SELECT 1 AS id, '2024-03-01T23:59:59.9999999Z'::text AS "+fieldName)
	connector := f.newSubject(t, "table: tasks\nid_column: id\nfields: {"+fieldName+": {type: time}}").OpenConnector(t)
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: fieldName + ":2024-03-01"}, []string{"1"})
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: fieldName + ":2024-03-02"}, nil)
	if fieldName != source.TimeField { // A request with the key rules of a stored token rounds only the sort key.
		conformance.CheckSearches(t, connector, map[string]string{fieldName + ":2024-03-01": "1", fieldName + ":2024-03-02": ""})
	}
}

func TestTextTimeIsNotRoundedIntoTheNextDay(t *testing.T) { checkEndOfDay(t, "due") }

func TestSortedTextTimeIsNotRoundedIntoTheNextDay(t *testing.T) {
	checkEndOfDay(t, "time")
}

func TestWalkKeepsOneRuleForTheFractionOfATextTime(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE TABLE tasks (id, time) AS VALUES (1, '2024-04-01'), (2, '2024-03-31T23:59:59.9999999Z'), (3, '2024-04-01'), (4, '2024-03-31 23:59:59.9999996')`)
	connector := f.newSubject(t, "table: tasks\nid_column: id\nfields: {time: {type: time}}").OpenConnector(t)
	for text, expected := range map[string]string{"time>2024-01-01": "1 2 3 4", "time:2024-03-31 OR id:*9": "2 4", "NOT time:2024-03-31": "1 3"} {
		for _, request := range []api.SearchRequest{{Order: api.OrderOldest}, {Order: api.OrderNewest}, {Order: api.OrderNewest, StartTime: "2030-01-01"}} {
			request.Query = text
			conformance.CheckWalks(t, connector, request, strings.Fields(expected))
		}
	}
	storedOrder := conformance.ReadRows(t, connector, source.PageRequest{Order: source.OrderOldest})
	assert.Equal(t, strings.Fields("1 2 3 4"), conformance.ListIDs(storedOrder), "order of a token of format 4")
}

func TestStartTimeDoesNotRoundATextTime(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, "CREATE TABLE tasks (id, time) AS VALUES (1, '2024-03-01T23:59:59.9999999Z')")
	connector := f.newSubject(t, "table: tasks\nid_column: id\nfields: {time: {type: time}}").OpenConnector(t)
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "*", Order: api.OrderOldest, StartTime: "2024-03-02"}, nil)
}

func TestBinaryColumnIsListedAsUnsearchable(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, "CREATE TABLE files (id int, body bytea); INSERT INTO files VALUES (1, 'zebra'), (2, NULL)")
	connector := f.newSubject(t, "table: files\nid_column: id\nfields: {body: {type: text}}").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"unsearchable:true": "1"})
}

func TestWeekdayBeforeANumericDateBlocksNoRow(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE TABLE tasks (id, due) AS VALUES (1, 'Fri 3/1/2024 8:00 AM'), (2, 'Fri, 2024/03/01'), (3, 'Fri 1-Mar-2024'),
		(4, 'Fri, 1 Mar 2024'), (5, 'Fri March 1, 2024')`)
	connector := f.newSubject(t, "table: tasks\nid_column: id\nfields: {due: {type: time}}").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"due:2024-03-01": "1 2 3 4 5", "unsearchable:true": "1 2 3"})
}

func TestXMLWithReferencesIsDecodedOrListedAsUnsearchable(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE TABLE files (id int, body xml, notes xml[]);
		INSERT INTO files VALUES (1, '<a>Z&#252;rich</a>', NULL), (2, '<a>Bern</a>', NULL), (3, NULL, '{<a>AT&amp;T</a>}')`)
	const keys = "table: files\nid_column: id\nfields: {body: {type: text, markup: %t}, notes: {type: text, markup: %[1]t}}"
	conformance.CheckSearches(t, f.newSubject(t, fmt.Sprintf(keys, true)).OpenConnector(t),
		map[string]string{"unsearchable:true": "", "Zürich": "1", `"AT&T"`: "3"})
	connector := f.newSubject(t, fmt.Sprintf(keys, false)).OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"unsearchable:true": "1 3", "body:Zürich OR unsearchable:true": "1 3", "body:Bern": "2"})
}

func TestRealInAKeywordFieldIsFoundByItsDigits(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE TABLE tasks (id, value, account) AS VALUES (1, 1250000::real, ARRAY[4111111111111111::float8]),
		(2, 0.00005, '{17}'), (3, 'NaN', '{-Infinity, 1e308, 5e-324}'), (4, NULL, NULL)`)
	connector := f.newSubject(t, "table: tasks\nid_column: id\nfields: {value: {type: keyword}, account: {type: text}}").OpenConnector(t)
	for queryText, expected := range map[string][]string{
		"value:1250000": {"1"}, "value:*250000": {"1"}, "value:1.25e+06": {"1"}, "value:~1.25e+06": {"1"}, "value:0.00005": {"2"}, "value:nan": {"3"},
		"-value:1250000": {"2", "3", "4"}, "4111111111111111": {"1"}, "4111111111111111 OR zebra": {"1"}, "account:17": {"2"},
		"value:5e+06 OR value:1250000": {"1"}, "account:1e+308 OR account:4111111111111111": {"1", "3"},
		"value:1.25E+06 OR value:0.00005": {"1", "2"}, "-value:5e-05 -value:1250000": {"3", "4"},
		"4111111111111111 OR 550e8400-e29b-41d4-a71e-446655440000": {"1"},
	} {
		conformance.CheckWalks(t, connector, api.SearchRequest{Query: queryText}, expected)
	}
}

func TestAmbiguousAmountIsAPossibleMatch(t *testing.T) {
	for name, literal := range map[string]string{"grouped": "'€1.250'", "scaled": "'5 MIO'"} {
		t.Run(name, func(t *testing.T) { checkValueMatches(t, literal, "number", "value>1000") })
	}
}

func TestDateBeyondTheTimestampRangeBlocksNoRow(t *testing.T) {
	checkValueMatches(t, "'300000-01-01'::date", "time", "*")
}

func TestDatesBeyondTheTimestampRangeKeepTheirOrder(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE TABLE tasks AS SELECT 20 - n AS id, day, ARRAY[day] AS days FROM unnest('{NULL, -infinity, 4713-01-01 BC, 1999-12-31, 9999-12-31,
		294276-12-31, 294277-01-01, 294277-01-02, 300000-02-29, 300000-02-29, 5874897-12-31, infinity}'::date[]) WITH ORDINALITY AS t(day, n)`)
	for _, name := range []string{"day", "days"} {
		connector := f.newSubject(t, "table: tasks\nid_column: id\nfields: {time: {type: time}}\ncolumns: {time: "+name+"}").OpenConnector(t)
		expected := strings.Fields("19 18 17 16 15 14 13 12 10 11 9 8")
		for _, order := range []source.Order{source.OrderOldest, source.OrderNewest} {
			assert.Equal(t, expected, conformance.ListIDs(conformance.ReadRows(t, connector, source.PageRequest{Order: order, Limit: 1})))
			slices.Reverse(expected)
		}
		conformance.CheckSearches(t, connector, map[string]string{"time>2024-01-01": "8 9 10 11 12 13 14 15", "time<2024-01-01": "16 17 18"})
		conformance.CheckWalks(t, connector, api.SearchRequest{Query: "*", Order: api.OrderNewest}, expected)
	}
}

// checkValueMatches checks that queryText matches a row whose field "value" has fieldType and holds the SQL expression.
func checkValueMatches(t *testing.T, expression, fieldType, queryText string) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, "CREATE TABLE tasks (id, value) AS VALUES (1, "+expression+")")
	connector := f.newSubject(t, "table: tasks\nid_column: id\nfields: {value: {type: "+fieldType+"}}").OpenConnector(t)
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: queryText}, []string{"1"})
}

type byteCountMonitor struct {
	source.Monitor
	byteCounts []int
}

func (m *byteCountMonitor) RecordBytes(byteCount int) { m.byteCounts = append(m.byteCounts, byteCount) }

func TestLargeRowShowsProgressWhileItArrives(t *testing.T) {
	const rowBytes = 800_000
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, fmt.Sprintf("CREATE TABLE notes (id, text) AS VALUES (1, repeat('x', %d))", rowBytes))
	proxy := testserver.StartProxy(t, f.Address(), link.Settings{MegabitsPerSecond: 8})
	entry := fmt.Sprintf("name: notes\ntype: postgres\ndsn: %s\ntable: notes\nid_column: id\nfields: {text: {type: text}}", f.FormatDSN("postgres"))
	connector := conformance.NewSubject(t, Open, strings.Replace(entry, f.Address(), proxy.Addr().String(), 1)).OpenConnector(t)
	monitor := &byteCountMonitor{Monitor: source.GetMonitor(t.Context())}
	rows, _, err := conformance.FetchRows(source.WithMonitor(t.Context(), monitor), connector, source.PageRequest{})
	require.NoError(t, err)
	require.Len(t, rows, 1)
	assert.Less(t, slices.Max(monitor.byteCounts), rowBytes)
}

func TestRequestThatWaitsForATableRewriteKeepsItsRows(t *testing.T) {
	f := fixture{testserver.StartPostgres(t, "-c", "default_transaction_isolation=serializable")}
	f.Execute(t, "CREATE TABLE notes AS SELECT generate_series(1, 3) AS id")
	connector := f.newSubject(t, "table: notes\nid_column: id").OpenConnector(t)
	require.Len(t, conformance.ReadRows(t, connector, source.PageRequest{}), 3)
	migration := f.Connect(t, "postgres")
	_, err := migration.Exec(t.Context(), "BEGIN; ALTER TABLE notes ADD COLUMN weight float8 DEFAULT random()")
	require.NoError(t, err)
	commitErr := make(chan error, 1)
	go func() {
		_, err := migration.Exec(t.Context(), "DO 'BEGIN WHILE NOT EXISTS (SELECT FROM pg_locks WHERE NOT granted) LOOP PERFORM pg_sleep(0.01); END LOOP; END'; COMMIT")
		commitErr <- err
	}()
	assert.Len(t, conformance.ReadRows(t, connector, source.PageRequest{}), 3)
	require.NoError(t, <-commitErr)
}

func TestOverlongRowBlocksNoOther(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE TABLE notes (id int PRIMARY KEY, owner text, body text);
		INSERT INTO notes VALUES (1, 'ann', repeat('zebra ', 100000)), (2, 'bob', 'zebra'), (3, 'ann', repeat('zebra ', 168)), (4, 'ann', 'wire')`)
	connector := f.newSubject(t, "table: notes\nid_column: id\nmax_row_bytes: 1KiB\nfields: {owner: {type: keyword}, body: {type: text}}").OpenConnector(t)
	for text, expected := range map[string]string{"zebra": "1 2 3", "wire": "4", "owner:bob": "2", "owner:ann -wire": "1 3"} {
		conformance.CheckWalks(t, connector, api.SearchRequest{Query: text}, strings.Fields(expected))
	}
	parts := []string{"body: the row exceeds max_row_bytes"}
	assert.Equal(t, map[string][]string{"1": parts, "3": parts}, conformance.ListUnsearchableParts(t, connector))
}
