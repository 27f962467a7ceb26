//go:build connectors

package opensearch

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// With firstID 80, no keyword follows the last id of the first page, so the reply has no hit that shows the new type.
func (f fixture) testMovedAlias(t *testing.T) {
	for _, test := range []struct {
		firstID  int
		typeName string
	}{{1, "keyword"}, {80, "keyword"}, {2, "integer"}} {
		alias := fmt.Sprint("moved", test.firstID)
		var documents []string
		for index := range 200 {
			documents = append(documents, fmt.Sprintf(`{"id": %d}`, test.firstID+index))
		}
		for _, typeName := range []string{"long", test.typeName} {
			f.Send(t, http.MethodPut, "/"+alias+"-"+typeName, fmt.Sprintf(`{"mappings": {"properties": {"id": {"type": %q}}}}`, typeName))
			f.IndexDocuments(t, alias+"-"+typeName, documents)
		}
		f.Send(t, http.MethodPut, "/"+alias+"-long/_alias/"+alias, "{}")
		conformance.CheckOrderChange(t, f.newSubject(t, "id_field: id\nindex: "+alias), test.typeName == "keyword", func() {
			f.Send(t, http.MethodPost, "/_aliases", fmt.Sprintf(
				`{"actions": [{"remove": {"index": "%[1]s-long", "alias": %[1]q}}, {"add": {"index": "%[1]s-%s", "alias": %[1]q}}]}`, alias, test.typeName))
		})
	}
}
