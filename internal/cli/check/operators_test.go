package check

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
)

// newOperatorSource serves 40 rows. It applies each filter after it has replaced the operator or connective in it by replacement.
func newOperatorSource(t *testing.T, operator, replacement string) http.Handler {
	t.Helper()
	schema := query.Schema{{Name: "amount", Type: query.Number}, {Name: "owner", Type: query.Keyword}, {Name: "text", Type: query.Text}}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct {
			Filter json.RawMessage
			Cursor string
			Limit  int
		}
		_ = json.NewDecoder(request.Body).Decode(&body)
		filter, err := query.DecodeFilter([]byte(strings.ReplaceAll(string(body.Filter), strconv.Quote(operator), strconv.Quote(replacement))), schema)
		assert.NoError(t, err)
		index, _ := strconv.Atoi(body.Cursor)
		rows := []json.RawMessage{}
		for ; index < 40 && len(rows) < body.Limit; index++ {
			text := fmt.Appendf(nil, `{"id":"%d","owner":%q,"amount":%d,"text":"transfer"}`, index, []string{"alice", "robert"}[index%2], (index+20)%40)
			var row record.Record
			if _, err := row.Parse(text); err == nil && match.Compile(filter).Match(&row) {
				rows = append(rows, text)
			}
		}
		reply := map[string]any{"rows": rows, "next_cursor": nil}
		if index < 40 {
			reply["next_cursor"] = strconv.Itoa(index)
		}
		_ = json.NewEncoder(writer).Encode(reply)
	})
}

func TestOperatorThatOmitsSampledMatchesIsAFault(t *testing.T) {
	const keys = "ordered_by: id, fields: {amount: {type: number, pushdown: exact}, owner: {type: keyword, pushdown: exact}, text: {type: text, pushdown: exact}}"
	for operator, replacement := range map[string]string{
		"eq": "eq", "prefix": "eq", "match_prefix": "match", "gte": "gt", "lte": "lt", "gt": "lt", "lt": "gt", "or": "and",
	} {
		report := ProbeEngine(t.Context(), writeConfig(t, engineKeys+formatSources(t, newOperatorSource(t, operator, replacement), 1, keys)))
		expected := "omits rows that match it"
		if operator == replacement {
			expected = "faults: 0, advice: 0"
		}
		assert.Contains(t, formatText(t, report), expected, operator)
	}
}
