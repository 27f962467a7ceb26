package rest

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestLenientMatchThatTheAPIReturnsIsKept(t *testing.T) {
	rows := []object{
		{"id": 1, "from": "dana@north.example", "text": "kickback"},
		{"id": 2, "from": "Dana <dana@north.example>", "text": "kick\u00adback"},
		{"id": 3, "from": "bob@south.example", "text": "pana\u200bma"},
	}
	mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		isOmitted := func(row object) bool {
			return !strings.Contains(row["from"].(string), request.FormValue("from")) ||
				!strings.Contains(strings.ReplaceAll(row["text"].(string), "\u00ad", ""), request.FormValue("q"))
		}
		return (&listAPI{rows: slices.DeleteFunc(slices.Clone(rows), isOmitted)}).serve(writer, request)
	})
	entry := `request: {query: {cursor: "{cursor}", limit: "{limit}", from: "{from.eq}", q: "{text.match}"}}` + "\npaging: {type: cursor, next: next}\n" +
		plainResponse + "max_page_size: 10\nfields: {from: {type: keyword, pushdown: inexact}, text: {type: text, pushdown: inexact}}"
	opened := openConnector(t, mock.url, entry)
	for _, text := range []string{"from:dana@north.example", "text:kickback"} {
		conformance.CheckWalks(t, opened, api.SearchRequest{Query: text}, []string{"1", "2"})
		conformance.CheckWalks(t, opened, api.SearchRequest{Query: "NOT " + text}, []string{"3"})
	}
	// The API omits row 3, which does not make its declaration false.
	conformance.CheckWalks(t, opened, api.SearchRequest{Query: "text:panama NOT id:3"}, nil)
}
