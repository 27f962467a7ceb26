package recordfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func readText(t *testing.T, text string) ([]Row, error) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return Read(path)
}

func TestReadAcceptsFilesAsPeopleSaveThem(t *testing.T) {
	rows, err := readText(t, "\ufeff{\"id\":\"a\"}\r\n\r\n  \n{\"id\":9007199254740993,\"n\":1.50}\r\n{\"to\":\"<b>\"}")
	require.NoError(t, err)
	var actual []string
	for _, row := range rows {
		actual = append(actual, string(row.JSON))
	}
	assert.Equal(t, []string{`{"id":"a"}`, `{"id":"9007199254740993","n":1.50}`, `{"id":"5","to":"<b>"}`}, actual)
}

func TestReadErrorsNameTheLine(t *testing.T) {
	for text, expected := range map[string]string{
		"{}\n\n{\"id\":\n":                 "rows.jsonl:3: expected one JSON object a line",
		"[{}]":                             "rows.jsonl:1: expected one JSON object a line",
		`{"id":"a"},`:                      "rows.jsonl:1: expected one JSON object a line: text follows the object at byte 11",
		"{\"id\":\"7\"}\n{\"id\":7}":       "rows.jsonl:2: the id equals the id of line 1",
		`{"id":[1]}`:                       `rows.jsonl:1: member "id" is neither`,
		`{"id":"a","time":"3/1/2024"}`:     `rows.jsonl:1: member "time" is not an RFC 3339`,
		"{}\n{\"text\":\"M\xfcller\"}":     "rows.jsonl:2: the line is not UTF-8",
		`{"id":""}`:                        `rows.jsonl:1: member "id" is empty`,
		"{\"subject\":1}\n{\"Subject\":1}": `rows.jsonl:2: the members "Subject" and "subject" differ only in letter case`,
		"\xff\xfe{\x00":                    "UTF-16",
	} {
		_, err := readText(t, text)
		assert.ErrorContains(t, err, expected)
	}
}

func TestFieldTypesSuitAllValues(t *testing.T) {
	rows, err := readText(t, `{"time":"2024-03-01T08:00:00Z","n":1,"code":1,"note":"a","to":["a","b"],"title":"x","a b":1,"o":{},"z":null}
{"n":2.5,"code":"x1","note":"two words","flag":true}`)
	require.NoError(t, err)
	types := FieldTypes{}
	assert.Equal(t, map[string]string{
		"time": "time", "n": "number", "code": "keyword", "note": "text", "to": "keyword", "title": "text", "flag": "keyword",
	}, types.InferTypes(types.AddRows(rows)))
}

func TestPlaceholdersAndQuotesKeepTheTypeOfAField(t *testing.T) {
	rows, err := readText(t, `{"id":"1","amount":1500,"price":"12.50","paid":"2024-03-01","zip":"01067","fee":1,"state":"n/a"}
{"id":"2","amount":"n/a","price":"$1,250.00","paid":"","zip":"10115","fee":2}
{"id":"3","amount":"","price":"7","paid":"TBD","fee":"on request"}`)
	require.NoError(t, err)
	types := FieldTypes{}
	assert.Equal(t, map[string]string{
		"amount": "number", "price": "number", "paid": "time", "zip": "keyword", "fee": "number", "state": "keyword",
	}, types.InferTypes(types.AddRows(rows)))
}

func TestMemberNameWithAnAccentIsSearchable(t *testing.T) {
	rows, err := readText(t, `{"résumé":"wire transfer"}`)
	require.NoError(t, err)
	assert.Equal(t, []string{"résumé"}, FieldTypes{}.AddRows(rows))
}
