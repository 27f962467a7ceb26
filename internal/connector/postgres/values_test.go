//go:build connectors

package postgres

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func (f fixture) newSubjectAs(t *testing.T, user, database, keys string) conformance.Subject {
	dsn := strings.Replace(f.FormatDSN(database), "//postgres@", "//"+user+"@", 1)
	return conformance.NewSubject(t, Open, "name: test\ntype: postgres\nid_column: id\ndsn: "+dsn+"\n"+keys)
}

func (f fixture) testRowSecurity(t *testing.T) {
	f.Execute(t, `CREATE USER restricted; CREATE USER view_owner;
		CREATE TABLE guarded AS SELECT generate_series(1, 10) AS id;
		ALTER TABLE guarded ENABLE ROW LEVEL SECURITY;
		CREATE POLICY few ON guarded USING (id <= 3);
		CREATE VIEW guarded_view AS TABLE guarded;
		ALTER VIEW guarded_view OWNER TO view_owner;
		GRANT SELECT ON guarded, guarded_view TO restricted, view_owner`)
	for _, table := range []string{"table: guarded", "table: guarded_view"} {
		conformance.RequireFailure(t, f.newSubjectAs(t, "restricted", "postgres", table).OpenConnector(t), source.PageRequest{},
			api.SourceInvalidResponse, "row_security: true")
		c := f.newSubjectAs(t, "restricted", "postgres", table+"\nrow_security: true").OpenConnector(t).(*connector)
		conformance.CheckSearches(t, c, map[string]string{"*": "1 2 3"})
		assert.Contains(t, fmt.Sprint(c.Diagnose(t.Context(), nil)), "row_security is true")
		assert.Contains(t, c.DescribeScope(), "row-level security")
	}
}

func (f fixture) testRoleSettings(t *testing.T) {
	f.Execute(t, `CREATE USER unusual;
		ALTER USER unusual SET extra_float_digits = -10; ALTER USER unusual SET IntervalStyle = iso_8601;
		ALTER USER unusual SET bytea_output = escape; ALTER USER unusual SET DateStyle = 'German, DMY';
		ALTER USER unusual SET standard_conforming_strings = off;
		CREATE TABLE settings AS SELECT 1.0000001::float8 AS id, 1234567.89::float8 AS ratio, interval '1 day' AS duration,
			'a'::bytea AS bytes, '13/03/2024'::text AS time;
		GRANT SELECT ON settings TO unusual`)
	connector := f.newSubjectAs(t, "unusual", "postgres", "table: settings\n"+
		"fields: {ratio: {type: number}, duration: {type: keyword}, bytes: {type: keyword}, time: {type: time}}").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{`ratio:1234567.89 duration:"1 day" bytes:"\\x61" time:2024-03-13`: "1.0000001"})
}

func (f fixture) testUnconvertibleJSON(t *testing.T) {
	f.Execute(t, `CREATE TABLE escapes (id int, details json, extra json); INSERT INTO escapes VALUES
		(1, '{"a": "wire\u0000zebra"}', '"\u0000"'), (2, '["\\u0000 zebra"]', NULL), (3, '"\ud800 zebra \uDC00 \ud83d\ude00"', NULL),
		(4, '{"a": 1e999999, "b": "3e12345 \" zebra", "\u0000": 1}', NULL), (5, '"\\\u0000zebra"', NULL),
		(6, '"other"', (repeat('[', 2000) || repeat(']', 2000))::json)`)
	subject := f.newSubject(t, "table: escapes\nid_column: id\ncolumns: {extra: extra, tag: details}\nfields: {details: {type: text}, tag: {type: keyword}}")
	connector := subject.OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"zebra": "1 2 3 4 5", "u0000": "2", "3e12345": "4", "NOT tag:other": "1 2 3 4 5"})
	assert.Equal(t, []string{"6"}, conformance.SearchIDs(t, connector, query.UnsearchablePartsField+":extra*"))
	conformance.RunOnAnyRows(t, subject)
}

func (f fixture) testParsedColumns(t *testing.T) {
	f.Execute(t, `CREATE TABLE parsed (id int, amount text, time text, prices jsonb); INSERT INTO parsed VALUES
		(1, ' 5.50 ', '2024-03-01T08:00:00.000+0000', '[1, "2"]'), (2, 'n/a', '0000-00-00', '["free", 3]'), (3, '', '', NULL),
		(4, '1e999999', '2023-02-29', NULL), (5, '-7', 'Fri, 1 Mar 2024 03:00:00 -0500', NULL), (6, NULL, 'now', NULL)`)
	subject := f.newSubject(t, "table: parsed\nid_column: id\nfields: {amount: {type: number}, time: {type: time}, prices: {type: number}}")
	connector := subject.OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{
		"amount>0": "1 4", "NOT amount<100": "2 3 4 6", "time:2024-03-01T08:00:00Z": "1 4 5 6", "prices>=2": "1 2",
	})
	assert.Equal(t, map[string][]string{
		"2": {`amount: "n/a" cannot be read as a number`, `prices: "free" cannot be read as a number`, `time: "0000-00-00" cannot be read as a time`},
		"4": {`amount: "1e999999" cannot be read as a number`, `time: "2023-02-29" cannot be read as a time`},
		"6": {`time: "now" cannot be read as a time`},
	}, conformance.ListUnsearchableParts(t, connector))
	conformance.RunOnAnyRows(t, subject)
}

// testTimeExpression has the server cast whatever the expression accepts, of random texts near the valid ones.
func (f fixture) testTimeExpression(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	pick := func(values ...string) string { return values[random.IntN(len(values))] }
	texts := make([]string, 10_000)
	for index := range texts {
		texts[index] = strings.NewReplacer(
			"Y", pick("2024", "2023", "1900", "2000", "0000", "0001", "0012", "9999"), "M", pick("2", "02", "04", "12", "13", "00", "1"),
			"N", pick("Feb", "september", "Sept", "MAY", "Apr"), "D", pick("1", "01", "12", "28", "29", "30", "31", "32", "0"),
		).Replace(pick("Y-M-D", "YMD", "Y/M/D", "M/D/Y", "D/M/Y", "D.M.Y", "M.D.Y", "M-D-Y", "D N Y", "Fri, D N Y", "N D, Y", "D-N-Y")) +
			pick("", " 8:00", "T08:00:00", "T8:00", " 23:59:59.999999999", " 24:01", " 12:30 AM", " 13:00 pm", "t01:02:03pm") +
			pick("", "", "Z", " UTC", "+0000", " -05:00", "+15:59", "+16", " CEST", "-08")
	}
	connection := f.Connect(t, "postgres")
	for dateStyle, settings := range map[string]locale{"MDY": {}, "DMY": {isDayFirst: true}, "YMD": {isYearFirst: true}} {
		_, err := connection.Exec(t.Context(), "SET DateStyle = "+dateStyle)
		require.NoError(t, err)
		parsed := field{member: member{fieldType: query.Time}, locale: settings}
		var castCount int
		require.NoError(t, connection.QueryRow(t.Context(),
			"SELECT count("+parsed.formatCast("value")+") FROM unnest($1::text[]) AS value", texts).Scan(&castCount))
		assert.Greater(t, castCount, 500)
	}
}

func (f fixture) testInvalidBytes(t *testing.T) {
	f.Execute(t, `CREATE DATABASE bytes ENCODING 'SQL_ASCII' LOCALE 'C' LOCALE_PROVIDER libc TEMPLATE template0`)
	_, err := f.Connect(t, "bytes").Exec(t.Context(), `CREATE TABLE names AS SELECT id, name, name AS note
		FROM unnest(ARRAY[E'Jos\351 zebra', E'Jos\303\251', 'Karl']) WITH ORDINALITY AS t(name, id)`)
	require.NoError(t, err)
	connector := f.newSubjectAs(t, "postgres", "bytes", "table: names\nfields: {name: {type: keyword}, note: {type: text}}").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{"zebra": "1", "name:josé": "2", "NOT name:karl": "1 2"})
	assert.Equal(t, map[string][]string{"1": {"name: some bytes are not UTF-8", "note: some bytes are not UTF-8"}},
		conformance.ListUnsearchableParts(t, connector))
}
