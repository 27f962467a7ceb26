//go:build connectors

package opensearch

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func (f fixture) testDottedNames(t *testing.T) {
	const properties = `"disable_objects": true, "properties": {"event.id": {"type": "long"}, "event.time": {"type": "date"},
		"event.user.name": {"type": "keyword"}, "event": {"type": "text"}}`
	for index, test := range map[string]struct{ mapping, prefix string }{
		"dotted":       {`{` + properties + `}`, ""},
		"dotted-inner": {`{"properties": {"log": {"type": "object", ` + properties + `}}}`, "log."},
	} {
		f.Send(t, http.MethodPut, "/"+index, `{"mappings": `+test.mapping+`}`)
		documents := []string{
			`{"event.id": 1, "event.time": "2024-03-02", "event.user.name": "Ann", "event": "wire"}`,
			`{"event.id": 2, "event.time": "2024-03-01", "event.user.name": "Bob", "event": "zebra"}`,
		}
		for offset, document := range documents {
			if test.prefix != "" {
				documents[offset] = `{"log": ` + document + `}`
			}
		}
		f.IndexDocuments(t, index, documents)
		path := test.prefix + "event"
		connector := f.newSubject(t, "index: "+index+"\nid_field: "+path+".id\npaths: {time: "+path+".time, user: "+path+".user.name, text: "+path+
			"}\nfields: {time: {type: time}, user: {type: keyword}, text: {type: text}}").OpenConnector(t)
		conformance.CheckWalks(t, connector, api.SearchRequest{Query: "*", Order: api.OrderNewest}, []string{"1", "2"})
		assert.Equal(t, "2 1", listOldestIDs(t, connector))
		for _, text := range []string{"user:bob", "time:2024-03-01", "zebra", "id:2"} {
			conformance.CheckSearches(t, connector, map[string]string{text: "2"})
			assert.Len(t, conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, text)), 1, "hits for %s in %s", text, index)
		}
	}
}
