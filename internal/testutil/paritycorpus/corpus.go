// Package paritycorpus holds the rows, the files and the random queries with which tests compare the paths to one result.
// Most of its values match only by the lenient rules, or only as markup.
package paritycorpus

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

// RowCount is the number of rows that NewHandler serves.
const RowCount = 90

var (
	// Addresses are the values of the keyword fields.
	Addresses = []string{"dana@north.example", "Dana Weiss <dana@north.example>", "lee@south.example", `"Lee, Kim" <lee@south.example>`}
	// Texts are the values of the text fields.
	Texts = []string{
		"the kickback", "the kick\u00adback", "a wire transfer", "<p>a <b>wire</b> transfer</p>", "合同\n编号 of Dana Weiss", "Zürich &amp; Bern", "nothing",
	}
	// corpusSchema has the rules of the native protocol.
	corpusSchema = query.Schema{
		{Name: "amount", Type: query.Number}, {Name: "from", Type: query.Keyword, Pushdown: query.PushdownExact},
		{Name: "owner", Type: query.Keyword, Pushdown: query.PushdownExact}, {Name: "subject", Type: query.Text, Pushdown: query.PushdownExact},
		{Name: "text", Type: query.Text, Pushdown: query.PushdownExact}, {Name: "time", Type: query.Time},
	}
)

// buildCorpusRows returns rows that ascend by id, by time and by amount.
func buildCorpusRows(t testing.TB) []record.Record {
	random, rows := rand.New(rand.NewPCG(1, 2)), make([]record.Record, RowCount)
	pick := func(values []string) string { return values[random.IntN(len(values))] }
	for index := range rows {
		encoded, err := json.Marshal(map[string]any{
			"id": strconv.Itoa(index + 1), "time": time.Date(2024, time.January, 1+index/2*2, 0, 0, 0, 0, time.UTC), "amount": index,
			"from": pick(Addresses), "owner": pick(Addresses), "subject": pick(Texts), "text": pick(Texts),
		})
		require.NoError(t, err)
		_, err = rows[index].Parse(encoded)
		require.NoError(t, err)
	}
	return rows
}

// NewHandler returns a native source that can apply any filter, and serve any type of cursor.
func NewHandler(t testing.TB) http.Handler {
	rows := buildCorpusRows(t)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var asked struct {
			Filter        json.RawMessage
			Order         source.Order
			Cursor        string
			Limit         int
			IDs           []string
			HasRowCursors bool `json:"row_cursors"`
		}
		_ = json.NewDecoder(request.Body).Decode(&asked)
		filter, err := query.DecodeFilter(asked.Filter, corpusSchema)
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		matcher, selected := match.Compile(filter), []json.RawMessage{}
		for index := range rows {
			if matcher.Match(&rows[index]) && (asked.IDs == nil || slices.Contains(asked.IDs, string(rows[index].ID))) {
				selected = append(selected, rows[index].JSON)
			}
		}
		if asked.Order == source.OrderNewest {
			slices.Reverse(selected)
		}
		start, _ := strconv.Atoi(asked.Cursor)
		start = min(start, len(selected))
		end := min(start+asked.Limit, len(selected))
		reply := map[string]any{"rows": selected[start:end], "next_cursor": nil}
		if end < len(selected) {
			reply["next_cursor"] = strconv.Itoa(end)
		}
		if cursors := []string{}; asked.HasRowCursors {
			for index := start; index < end; index++ {
				cursors = append(cursors, strconv.Itoa(index+1))
			}
			reply["cursors"] = cursors
		}
		if strings.HasSuffix(request.URL.Path, "/count") {
			reply = map[string]any{"count": len(selected), "exact": true}
		}
		_ = json.NewEncoder(writer).Encode(reply)
	})
}

// PutFiles uploads 30 mails that were written in January 2024. Every tenth is unreadable.
func PutFiles(bucket *s3mock.Bucket) {
	for index := range 30 {
		key, content := fmt.Sprintf("mail/%02d.eml", index), fmt.Sprintf("From: %s\r\nDate: %d Jan 2024 10:00:00 +0000\r\n\r\n%s\r\n%s",
			Addresses[index%len(Addresses)], index+1, Texts[index%len(Texts)], strings.Repeat("lorem ipsum\r\n", 10*index))
		if index%10 == 9 {
			key, content = key+".pdf", "%PDF-1.7\n"
		}
		bucket.Put(key, []byte(content))
	}
}
