package gateway_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/query"
)

func TestOnlyAQueryOfThisReleaseIsRefusedForItsMemory(t *testing.T) {
	remote := startGateway(t, "memory_limit: 64MiB\n", serveCorpus(t).formatYAML(t))
	schema := query.Schema{{Name: "text", Type: query.Text}}
	for index := range 40 {
		schema = append(schema, query.Field{Name: fmt.Sprint("note", index), Type: query.Text})
	}
	for grammar, isRefused := range map[query.Grammar]bool{query.Grammar6: false, query.Grammar7: true} {
		body := encodeSiteRequest("mail", 1, func(request *site.Request) {
			request.Queries = []query.Serialized{{Grammar: grammar, Text: "*ire" + strings.Repeat(" OR *ee", 800)}}
			request.Filters[0].QueryNumber, request.Filters[0].PinnedSchema = 1, schema
		})
		reply := serveSiteRequest(t.Context(), remote, []byte(body))
		if isRefused {
			assert.Contains(t, string(reply), "exceeds 40% of memory_limit 64 MiB")
		} else if assert.NotContains(t, string(reply), "memory_limit") {
			assert.NotEmpty(t, readFrames(t, body, strings.NewReader(string(reply))))
		}
	}
}
