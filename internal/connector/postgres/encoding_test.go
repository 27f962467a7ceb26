//go:build connectors

package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// openEncodedTable stores selection, which has the columns id and body, in a new database of that encoding.
func (f fixture) openEncodedTable(t *testing.T, encoding, selection string) source.Connector {
	name := strings.ToLower(encoding)
	f.Execute(t, fmt.Sprintf(`CREATE DATABASE %s ENCODING '%s' LOCALE 'C' LOCALE_PROVIDER libc TEMPLATE template0`, name, encoding))
	_, err := f.Connect(t, name).Exec(t.Context(), "CREATE TABLE notes (id, body) AS "+selection)
	require.NoError(t, err)
	return f.newSubjectAs(t, "postgres", name, "table: notes\ncolumns: {tag: body, amount: body, raw: body}\n"+
		"fields: {body: {type: text}, tag: {type: keyword}, amount: {type: number}}").OpenConnector(t)
}

func TestJSONEscapesAreReadInEveryEncoding(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	for _, encoding := range []string{"UTF8", "LATIN1", "WIN1252", "SQL_ASCII", "EUC_JP"} {
		t.Run(encoding, func(t *testing.T) {
			connector := f.openEncodedTable(t, encoding, `VALUES (1, '["Caf\u00E9", "\u20ac1,250"]'::json), (2, '{"\u6771": "\u6771\u4eac"}'),
				(3, '["\ud842\udfb7x", ""]'), (4, '"\\u20ac \u000120ac \u0000 \ud800"')`)
			conformance.CheckSearches(t, connector, map[string]string{
				"café": "1", "tag:CAFÉ": "1", "-tag:café": "2 3 4", "東京": "2", "tag:東京": "2", "tag:𠮷x": "3", "u20ac": "4", "amount:1250 -amount:5": "1 4",
			})
			rows := conformance.ReadRows(t, connector, source.PageRequest{})
			assert.JSONEq(t, `"\\u20ac \u000120ac \ufffd \ufffd"`, string(rows[3].GetValue("body")))
		})
	}
}

func TestUndefinedByteBlocksNoRow(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	connection := f.Connect(t, "postgres")
	var encodings []string
	// The identifiers 1 to 34 are the encodings of a server, other than SQL_ASCII.
	require.NoError(t, connection.QueryRow(t.Context(),
		"SELECT array_agg(pg_encoding_to_char(id)::text) FROM generate_series(1, 34) AS id WHERE pg_encoding_max_length(id) = 1").Scan(&encodings))
	require.Contains(t, encodings, "WIN1252")
	for _, encoding := range encodings {
		t.Run(encoding, func(t *testing.T) {
			connector := f.openEncodedTable(t, encoding, "SELECT id, chr(id) || ' zebra' FROM generate_series(128, 255) AS id")
			rows := conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, "zebra -tag:café"))
			require.Len(t, rows, 128)
			for index, row := range rows {
				character := "\ufffd"
				err := connection.QueryRow(t.Context(), "SELECT convert_from($1, $2)", []byte{byte(128 + index)}, encoding).Scan(&character)
				assert.Equal(t, `"`+character+` zebra"`, string(row.GetValue("body")))
				assert.Equal(t, err != nil, strings.Contains(string(row.JSON), "body: some bytes"))
			}
		})
	}
}

func TestUndefinedMultibyteCharacterBlocksNoRow(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE FUNCTION convert_code(code int8, encoding text) RETURNS text LANGUAGE plpgsql AS $$
		BEGIN RETURN convert_from(decode(to_hex(code), 'hex'), encoding);
		EXCEPTION WHEN untranslatable_character THEN RETURN U&'\fffd'; WHEN character_not_in_repertoire THEN RETURN NULL; END $$`)
	for _, encoding := range []string{"EUC_JP", "EUC_JIS_2004", "EUC_CN", "EUC_KR", "EUC_TW"} {
		t.Run(encoding, func(t *testing.T) {
			var allCodes, expected string
			require.NoError(t, f.Connect(t, "postgres").QueryRow(t.Context(), `SELECT string_agg(to_hex(code), ''), string_agg(converted, '')
				FROM unnest(ARRAY[0, 143]::int8[] || CASE WHEN $1 = 'EUC_TW' THEN ARRAY[x'8ea1', x'8ea2', x'8ea3', x'8ea7']::int8[] END) AS a,
				generate_series(128, 255) AS b, generate_series(161, 254) AS c,
				LATERAL (SELECT a * 65536 + b * 256 + c) AS t(code), convert_code(code, $1) AS converted WHERE converted IS NOT NULL`, encoding).Scan(&allCodes, &expected))
			connector := f.openEncodedTable(t, encoding, fmt.Sprintf(`VALUES (1, convert_from('\x%s', '%s') || ' zebra')`, allCodes, encoding))
			conformance.CheckSearches(t, connector, map[string]string{"zebra": "1", "-tag:café": "1", "unsearchable_parts:body*": "1"})
			assert.Equal(t, `"`+expected+` zebra"`, string(conformance.ReadRows(t, connector, source.PageRequest{})[0].GetValue("body")))
		})
	}
}

func TestUndefinedCharacterInAnIDOrOfFourBytesBlocksNoRow(t *testing.T) {
	for encoding, row := range map[string]string{"WIN1252": `E'a\x81', 'zebra'`, "EUC_TW": `1, E'\x8e\xa2\xfe\xfe zebra'`} {
		t.Run(encoding, func(t *testing.T) {
			connector := fixture{testserver.StartPostgres(t)}.openEncodedTable(t, encoding, "VALUES ("+row+")")
			assert.Len(t, conformance.SearchIDs(t, connector, "zebra"), 1)
		})
	}
}

func TestIDsWithUndefinedCharactersKeepTheOrderOfTheirColumn(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, `CREATE DATABASE legacy ENCODING 'WIN1252' LOCALE 'C' LOCALE_PROVIDER icu ICU_LOCALE 'en' TEMPLATE template0`)
	connection := f.Connect(t, "legacy")
	for index, columnType := range []string{"text", `varchar(9) COLLATE "C"`, "char(7)", `text COLLATE "sv-x-icu"`} {
		name := fmt.Sprint("notes", index)
		_, err := connection.Exec(t.Context(), fmt.Sprintf(`CREATE TABLE %[1]s (id %[2]s PRIMARY KEY, n serial, time date DEFAULT '2024-03-01');
			INSERT INTO %[1]s VALUES ('a'), (E'a\x81x'), (E'a\x8dy'), ('B'), (E'B\x81x'), ('c'), ('ä'), (E'ä\x90z'), ('618178'), ('Z')`, name, columnType))
		require.NoError(t, err)
		var expected []string
		require.NoError(t, connection.QueryRow(t.Context(), "SELECT array_agg(n::text ORDER BY id) FROM "+name).Scan(&expected))
		connector := f.newSubjectAs(t, "postgres", "legacy", "table: "+name+"\nfields: {n: {type: number}, time: {type: time}}").OpenConnector(t)
		for _, order := range []source.Order{source.OrderSource, source.OrderOldest} {
			var actual []string
			for _, row := range conformance.ReadRows(t, connector, source.PageRequest{Order: order, Limit: 1}) {
				require.NoError(t, connector.(source.RecordReader).FetchRecord(t.Context(), string(row.ID), func(found *source.Row) error {
					actual = append(actual, string(found.GetValue("n")))
					return nil
				}))
			}
			assert.Equal(t, expected, actual, columnType)
		}
		conformance.CheckSearches(t, connector, map[string]string{"n:2": "\ufffd618178", "n:7": "ä"})
	}
}

func TestUndefinedCharacterInAnIDOfAnotherTypeBlocksNoRow(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.openEncodedTable(t, "WIN1252", "VALUES (1, 'zebra')")
	connection := f.Connect(t, "win1252")
	_, err := connection.Exec(t.Context(), `CREATE EXTENSION citext; CREATE TYPE pair AS (a text, b int);
		CREATE TYPE label AS ENUM ('b', E'a\x81', E'a\x8d', 'a')`)
	require.NoError(t, err)
	for index, format := range []string{"ARRAY[%s]", "%s::name", "%s::citext", "%s::char(9)", "(%s, 1)::pair", "%s::label", "to_jsonb(%s)"} {
		table := fmt.Sprint("notes", index)
		_, err := connection.Exec(t.Context(), fmt.Sprintf("CREATE TABLE "+table+" (id, body) AS SELECT "+format+
			`, 'zebra' FROM unnest(ARRAY['a', E'a\x81', E'a\x8d', 'b']) AS name`, "name"))
		require.NoError(t, err, format)
		connector := f.newSubjectAs(t, "postgres", "win1252", "table: "+table+"\nfields: {body: {type: text}}").OpenConnector(t)
		ids := conformance.SearchIDs(t, connector, "zebra")
		require.Len(t, ids, 4, format)
		conformance.CheckWalks(t, connector, api.SearchRequest{Query: "zebra"}, ids)
	}
}

func TestUTF8InASingleByteDatabaseIsFound(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	for _, encoding := range []string{"LATIN1", "WIN1252"} {
		connector := f.openEncodedTable(t, encoding, fmt.Sprintf(`SELECT id, convert_from(stored::bytea, '%s')
			FROM (VALUES (1, 'M\303\274ller'), (2, 'M\374ller'), (3, 'M\303\234LLER'), (4, 'Miller')) AS samples(id, stored)`, encoding))
		conformance.CheckSearches(t, connector, map[string]string{"müller": "1 2 3", "tag:müller": "1 2 3", "tag:mü*": "1 2 3", "tag:miller": "4"})
		request := conformance.NewRequest(t, connector, "tag:müller")
		request.RuleRevision = source.RuleRevisionFormat6
		assert.Equal(t, []string{"2"}, conformance.ListIDs(conformance.ReadRows(t, connector, request)), "a stored walk keeps its rows")
	}
}
