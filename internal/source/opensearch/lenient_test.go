//go:build connectors

package opensearch

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const lenientKeys = "id_field: id\nfields: {body: {type: text}, to: {type: keyword}}\nindex: "

func TestPushedTermsMatchLeniently(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartOpenSearch(t)}
	t.Run("Examples", f.testLenientExamples)
	for index, mapping := range []string{
		`{"type": "keyword"}`, `{"type": "keyword", "ignore_above": 256}`, `{"type": "text", "fields": {"raw": {"type": "keyword", "ignore_above": 256}}}`,
	} {
		t.Run(mapping, func(t *testing.T) {
			t.Parallel()
			random, name := rand.New(rand.NewPCG(1, uint64(index))), fmt.Sprint("mail", index)
			texts, keywords := conformance.GenerateLenientValues(random, 900)
			var documents []string
			for id, text := range texts {
				document, err := json.Marshal(object{"id": id, "body": text, "to": []string{"short", keywords[id]}})
				require.NoError(t, err)
				documents = append(documents, string(document))
			}
			f.createIndex(t, name, `"to": `+mapping, documents...)
			conformance.CompareWithUnpushed(t, f.newSubject(t, lenientKeys+name).OpenConnector(t), conformance.GenerateLenientQueries(random))
		})
	}
}

func (f fixture) testLenientExamples(t *testing.T) {
	f.createIndex(t, "mail", `"to": {"type": "keyword"}`,
		`{"id": 1, "body": "kick\u00adback", "to": "Dana Weiss <dana@north.example>"}`, `{"id": 2, "body": "東京\n都", "to": "bob@south.example, dana@north.example"}`,
		`{"id": 3, "body": "İSTANBUL", "to": "DANA@north.example"}`, `{"id": 4, "body": "kick\u200bback", "to": "Adana <adana@north.example>"}`,
		`{"id": 5, "body": "Diyarbakır", "to": "Eve <eve@west.example>"}`)
	connector := f.newSubject(t, lenientKeys+"mail").OpenConnector(t)
	conformance.CheckSearches(t, connector, map[string]string{
		"kickback": "1 4", "東京都": "2", "istanbul": "3", "diyarbakir": "5", `to:"Dana Weiss"`: "1", "-to:dana@north.example": "4 5",
	})
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "to:dana@north.example"}, []string{"1", "2", "3"})
	trusting := f.newSubject(t, lenientKeys+"mail\ntrust_word_boundaries: true").OpenConnector(t)
	conformance.CheckSearches(t, trusting, map[string]string{"kickback id:1": "1", "istanbul OR diyarbakir": "3 5"})
	remote := conformance.StartGateway(t, connector).OpenConnector(t)
	count, err := remote.(source.Counter).CountRows(t.Context(), conformance.NewRequest(t, remote, "kickback").Filter)
	require.NoError(t, err)
	assert.Equal(t, api.HitCount{Count: 2, Exact: true}, count)
	for text, expected := range map[string][]string{"istanbul": {"1", "3"}, "to:eve@west.example": {"5"}} {
		assert.Equal(t, expected, conformance.ListIDs(conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, text))), "hits for %s", text)
	}
}
