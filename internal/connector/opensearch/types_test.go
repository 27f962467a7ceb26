//go:build connectors

package opensearch

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// Each holds JSON values, separated by |, that the cluster and the engine may read differently.
const (
	unusualNumbers = `0|-0.0|-0.5|5.9|"5"|" 7 "|"+8"|"1e2"|1E2|"$1,250.00"|"1.250,00"|""|null|[1, null, [120]]|300|16777217|1e40|9007199254740993|1e-50|true|"n/a"|"١٢"`
	unusualTexts   = `"Ab"|""|" a "|1.50|1e3|-0|12345678901234567890|true|null|["a", ["B c"]]|"Dana <d@x.example>"|"a\\b\"#@&<~"|"ǅ"|"ΟΔΟΣ"|"ᾳ"|"İı"|"x²"|"ªb"|"a·b"|"😀x"|"𠮷田"|"ｱ１"|"a\nb"`
	unusualTimes   = `"2024-03-01"|"2024-03-01T23:59:59.9999999Z"|"2024-03-01T00:30+14:00"|1709280000|"1709280000123"|"2024"|"2024-03-01 08:00"|"1960-01-01"|""|null|["2020-01-01", null, "2025-01-01"]`
)

func TestPushdownOnEveryMappingKeepsTheRows(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartOpenSearch(t)}
	const malformed = `, "ignore_malformed": true`
	for groupIndex, group := range []struct {
		values, fields string
		mappings       []string
	}{
		{unusualNumbers, "value: {type: number}", []string{
			`"byte"` + malformed, `"integer", "null_value": 3` + malformed, `"long", "coerce": false` + malformed, `"long"` + malformed, `"float"` + malformed,
			`"double", "doc_values": false` + malformed, `"half_float"` + malformed, `"keyword"`,
		}},
		{unusualTexts, "value: {type: keyword}, to: {type: keyword}, body: {type: text}", []string{
			`"keyword", "null_value": "Ab"`, `"keyword", "ignore_above": 4, "fields": {"words": {"type": "text", "index_options": "docs", "norms": false}}`,
			`"text", "fields": {"raw": {"type": "keyword", "doc_values": false}}`, `"wildcard"`,
		}},
		{unusualTimes, "value: {type: time}", []string{
			`"date"` + malformed, `"date_nanos"` + malformed, `"date", "format": "epoch_second"` + malformed, `"date", "null_value": "1999-01-01"` + malformed, `"keyword"`,
		}},
	} {
		for index, mapping := range group.mappings {
			t.Run(mapping, func(t *testing.T) {
				t.Parallel()
				name := fmt.Sprintf("types-%d-%d", groupIndex, index)
				var documents []string
				for id, value := range strings.Split(group.values, "|") {
					documents = append(documents, fmt.Sprintf(`{"id": %d, "value": %s}`, id, value))
				}
				f.createIndex(t, name, `"value": {"type": `+mapping+"}", documents...)
				connector := f.newSubject(t, "index: "+name+"\nid_field: id\npaths: {to: value, body: value}\nfields: {"+group.fields+"}").OpenConnector(t)
				conformance.CompareWithUnpushed(t, connector, conformance.GenerateQueries(t, connector))
			})
		}
	}
}

func TestNumberThatOnlyTheClusterReadsIsAPossibleMatch(t *testing.T) {
	knownbug.Run(t, `Messages:\s+value>100`, func(t *testing.T) {
		checkMappedSearch(t, "number", `["12f", "0x1p3"]`, "value>100", `{"type": "double"}`)
	})
}
