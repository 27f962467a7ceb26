//go:build connectors

package opensearch

import (
	"strings"
	"testing"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestPartyWithARunOfOneLetterMatches(t *testing.T) {
	f, address := fixture{testserver.StartOpenSearch(t)}, strings.Repeat("x", 24)+"@north.example"
	f.createIndex(t, "masked", `"to": {"type": "keyword"}`, `{"id": 1, "to": "Dana <`+strings.ToUpper(address)+`>"}`, `{"id": 2, "to": "bob@north.example"}`)
	subject := f.newSubject(t, "index: masked\nid_field: id\nfields: {to: {type: keyword}}")
	conformance.CheckSearches(t, subject.OpenConnector(t), map[string]string{"to:" + address: "1"})
}
