package opensearch

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// openElasticsearch serves one document, whose field owner.name has the mapping ownerMapping. The hit has hitMembers, and the
// value Ann if the search asks for computed fields.
func openElasticsearch(t *testing.T, ownerMapping, hitMembers string) source.Connector {
	return openWithHandler(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		assert.NotContains(t, string(body), "search_pipeline", "Elasticsearch refuses that member")
		reply := `{"cases": {"settings": {"index": {"version": {"created": "9039001"}}}, "mappings": {"properties": {"key": {"type": "long"},
			"vector": {"type": "dense_vector", "index_options": {"type": "int8_hnsw", "m": 16}}, "owner.name": ` + ownerMapping + `}}}}`
		if request.Method == http.MethodPost {
			members := hitMembers
			if strings.Contains(string(body), `"fields":[{"field":"owner.name"}]`) {
				members += `"fields": {"owner.name": ["Ann"]}, `
			}
			reply = `{` + completeShards + `, "hits": {"hits": [{` + members + `"sort": [1]}]}}`
		}
		_, _ = io.WriteString(writer, reply)
	})
}

func TestFieldThatAScriptFillsAtIndexTimeIsSearched(t *testing.T) {
	for _, hitMembers := range []string{`"_source": {}, `, ""} {
		connector := openElasticsearch(t, `{"type": "keyword", "script": {"source": "emit('Ann')"}}`, hitMembers)
		conformance.CheckSearches(t, connector, map[string]string{"owner:ann": "1", "-owner:ann": ""})
	}
}

func TestHitWithoutSourceIsRefused(t *testing.T) {
	conformance.RequireFailure(t, openElasticsearch(t, `{"type": "keyword"}`, ""), source.PageRequest{}, api.SourceInvalidResponse, "_source")
	assert.Len(t, conformance.ReadRows(t, openElasticsearch(t, `{"type": "keyword"}`, `"_source": {}, `), source.PageRequest{}), 1)
}

func TestReplyWithFewerHitsThanMatchesIsRefused(t *testing.T) {
	reply := "{" + completeShards + "," + strings.Replace(oneHit, `{"hits"`, `{"total": {"value": 2, "relation": "eq"}, "hits"`, 1) + "}"
	conformance.RequireFailure(t, openWithReply(t, http.StatusOK, reply), source.PageRequest{}, api.SourceInvalidResponse, "1 of the 2 rows")
}
