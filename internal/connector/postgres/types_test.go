//go:build connectors

package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const mixedTexts = ` 5 |+5|.5|5.|1e3|007|$1,250.00|1.250,00|NaN|infinity|0x10|2024-03-01|2024-03-01 8:00 pm|2024-03-01T23:59:59.9999999Z|1709280000|20240301|` +
	`Fri, 1 Mar 2024 08:00:00 EST|2024-03-01 23:59:60|A b |Dana <d@x.example>|a\b|"x"|ǅ|ΟΔΟΣ|ᾳ|İı|`

// valuesByType holds, separated by |, values whose text or order is unusual for their type.
var valuesByType = map[string]string{
	"text": mixedTexts, "varchar(60)": mixedTexts, "char(40)": mixedTexts, "name": mixedTexts, "citext": mixedTexts,
	"int2": "-32768|0|32767", "int8": "-9223372036854775808|9007199254740993|9223372036854775807", "oid": "0|4294967295",
	"float4": "0.1|16777217|1e-45|3e38|-0|NaN|-Infinity", "float8": "0.1|1e22|5e-324|1.7e308|-0|Infinity", "numeric": "1.50|1e40|-0.000|NaN|1e-30",
	"money": "1250.5|-3|0", "boolean": "t|f", "uuid": "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11", "inet": "10.0.0.1|10.0.0.1/8|::FFFF:1.2.3.4", "cidr": "10/8|10.0.0.1",
	"macaddr": "08-00-2B-01-02-03", "varbit": "0101|1", "bytea": `abc|\x00`, "xml": "<a>wire &amp; bank</a>", "tsvector": "wire:1 bank", "interval": "1 day|-5 min",
	"time": "08:00|24:00", "int4range": "[1,5]|empty", "point": "(1,2)", "hstore": `a=>"wire bank"`,
	"date": "2024-03-01|infinity|0044-03-15 BC|9999-12-31", "timestamp": "2024-03-01 23:59:59.999999|-infinity|0001-01-01|12000-01-01",
	"timestamptz": "2024-03-01 00:30+14|1883-01-01 America/New_York|infinity",
	"jsonb":       `1.0|1e2|"5"|true|null|[]|[1, "2024-03-01", [2.50]]|{"a": {"b": "Dana <d@x.example>"}}|1709280000|""`,
	"json":        `1.0|1E2|-0|{"a": 1, "a": 2}|"\u0041b"|[null, "2024-03-01 08:00", "n/a"]`,
}

func TestPushdownOnEveryColumnTypeKeepsTheRows(t *testing.T) {
	f := fixture{testserver.StartPostgres(t)}
	f.Execute(t, "CREATE EXTENSION citext; CREATE EXTENSION hstore")
	semaphore := make(chan struct{}, 4) // The server allows 100 connections.
	for typeName, values := range valuesByType {
		t.Run(typeName, func(t *testing.T) {
			t.Parallel()
			semaphore <- struct{}{}
			t.Cleanup(func() { <-semaphore })
			baseName, _, _ := strings.Cut(typeName, "(")
			_, err := f.Connect(t, "postgres").Exec(t.Context(), fmt.Sprintf(`CREATE TABLE of_%s AS SELECT id, value::%s, ARRAY[NULL, value::%[2]s] AS list
				FROM unnest($1::text[] || NULL::text) WITH ORDINALITY AS t(value, id)`, baseName, typeName), strings.Split(values, "|"))
			require.NoError(t, err)
			for _, columnName := range []string{"value", "list"} {
				fields := "body: {type: text}, tag: {type: keyword}, to: {type: keyword}, amount: {type: number}"
				if described := (column{TypeName: baseName}); described.isTemporal() || described.isText() || described.hasType("json", "jsonb") {
					fields += ", due: {type: time}"
				}
				connector := f.newSubject(t, fmt.Sprintf("table: of_%s\nid_column: id\nfields: {%s}\n"+
					"columns: {body: %[3]s, tag: %[3]s, to: %[3]s, amount: %[3]s, due: %[3]s}", baseName, fields, columnName)).OpenConnector(t)
				conformance.CompareWithUnpushed(t, connector, conformance.GenerateQueries(t, connector))
			}
		})
	}
}
