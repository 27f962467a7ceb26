//go:build connectors

package opensearch

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestNameInAKeywordIsPushed(t *testing.T) {
	f := fixture{testserver.StartOpenSearch(t)}
	createIndex := func(index, mapping string, values []string) conformance.Subject {
		documents := make([]string, len(values))
		for position, value := range values {
			encoded, err := json.Marshal(value)
			require.NoError(t, err)
			documents[position] = fmt.Sprintf(`{"id": %d, "to": %s}`, position+1, encoded)
		}
		f.createIndex(t, index, `"to": `+mapping, documents...)
		return f.newSubject(t, "index: "+index+"\nid_field: id\nfields: {to: {type: keyword}}")
	}
	unusualValues := []string{
		"Dana We\u200biss", "DANA WEİSS", strings.Repeat("bob@south.example, ", 40) + "Dana Weiss", "dana.weiss@north.example", "WEISS_DANA",
		"山田 太\n郎", "Dana\nWeiss", "Danaweiss", "Jo\u0308rg Mu\u0308ller",
	}
	for index, mapping := range map[string]string{
		"plain": `{"type": "keyword"}`, "dynamic": `{"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}}`,
	} {
		conformance.CheckPartySearches(t, createIndex(index, mapping, conformance.PartyValues).OpenConnector(t))
		conformance.CheckSearches(t, createIndex(index+"-unusual", mapping, unusualValues).OpenConnector(t), map[string]string{
			`to:"Dana Weiss"`: "1 2 3 4 5 7", `to:"山田 太郎"`: "6", `to:"jörg müller"`: "9", `to:("Dana Wei*" OR "Jörg Müller")`: "1 2 3 4 5 7 9",
		})
	}
}
