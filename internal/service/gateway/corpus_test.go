package gateway_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

// The tests of parity and of settings share these sources. Most of their values match only by the lenient rules, or only as markup.

const corpusRowCount = 90

var (
	corpusAddresses = []string{"dana@north.example", "Dana Weiss <dana@north.example>", "lee@south.example", `"Lee, Kim" <lee@south.example>`}
	corpusTexts     = []string{
		"the kickback", "the kick\u00adback", "a wire transfer", "<p>a <b>wire</b> transfer</p>", "合同\n编号 of Dana Weiss", "Zürich &amp; Bern", "nothing",
	}
	// corpusSchema has the rules of the native protocol.
	corpusSchema = query.Schema{
		{Name: "amount", Type: query.Number}, {Name: "from", Type: query.Keyword, Pushdown: query.PushdownExact},
		{Name: "owner", Type: query.Keyword, Pushdown: query.PushdownExact}, {Name: "subject", Type: query.Text, Pushdown: query.PushdownExact},
		{Name: "text", Type: query.Text, Pushdown: query.PushdownExact}, {Name: "time", Type: query.Time},
	}
)

// entrySettings maps the path of a setting, such as fields.text.pushdown, to its value. A nil value stands for its absence.
type entrySettings map[string]any

func (s entrySettings) merge(changed entrySettings) entrySettings {
	merged := maps.Clone(s)
	maps.Copy(merged, changed)
	return merged
}

func (s entrySettings) formatYAML(t testing.TB) string {
	root := map[string]any{}
	for path, value := range s {
		if value == nil {
			continue
		}
		keys, parent := strings.Split(path, "."), root
		for _, key := range keys[:len(keys)-1] {
			if parent[key] == nil {
				parent[key] = map[string]any{}
			}
			parent = parent[key].(map[string]any)
		}
		parent[keys[len(keys)-1]] = value
	}
	if len(root) == 0 {
		return ""
	}
	encoded, err := yaml.Marshal(root)
	require.NoError(t, err)
	return string(encoded)
}

// buildCorpusRows returns rows that ascend by id, by time and by amount.
func buildCorpusRows(t testing.TB) []record.Record {
	random, rows := rand.New(rand.NewPCG(1, 2)), make([]record.Record, corpusRowCount)
	pick := func(values []string) string { return values[random.IntN(len(values))] }
	for index := range rows {
		encoded, err := json.Marshal(map[string]any{
			"id": strconv.Itoa(index + 1), "time": time.Date(2024, time.January, 1+index/2*2, 0, 0, 0, 0, time.UTC), "amount": index,
			"from": pick(corpusAddresses), "owner": pick(corpusAddresses), "subject": pick(corpusTexts), "text": pick(corpusTexts),
		})
		require.NoError(t, err)
		_, err = rows[index].Parse(encoded)
		require.NoError(t, err)
	}
	return rows
}

// serveCorpus returns the entry of a native source that can apply any filter, and serve any type of cursor.
func serveCorpus(t testing.TB) entrySettings {
	rows := buildCorpusRows(t)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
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
	}))
	t.Cleanup(server.Close)
	return entrySettings{
		"name": "mail", "type": "native", "url": server.URL, "sortable": true, "max_page_size": 20, "ordered_by": "id", "count": true,
		"warm_connections": 0, "constants.site": "paris", "aliases.body": "text",
		"fields.amount.type": "number", "fields.from.type": "keyword", "fields.owner.type": "keyword",
		"fields.subject.type": "text", "fields.text.type": "text", "fields.time.type": "time",
	}
}

// serveCorpusFiles returns the entry of a bucket whose mails were written in January 2024, and uploaded later. Every tenth is unreadable.
func serveCorpusFiles(t *testing.T) entrySettings {
	bucket := s3mock.Start(t)
	for index := range 30 {
		key, content := fmt.Sprintf("mail/%02d.eml", index), fmt.Sprintf("From: %s\r\nDate: %d Jan 2024 10:00:00 +0000\r\n\r\n%s\r\n%s",
			corpusAddresses[index%len(corpusAddresses)], index+1, corpusTexts[index%len(corpusTexts)], strings.Repeat("lorem ipsum\r\n", 10*index))
		if index%10 == 9 {
			key, content = key+".pdf", "%PDF-1.7\n"
		}
		bucket.Put(key, []byte(content))
	}
	return entrySettings{"name": "files", "type": "s3", "url": bucket.URL, "max_page_size": 20, "constants.site": "paris", "aliases.body": "text"}
}

// listRows returns the source, the id, the marks and the fields of each row of page.
func listRows(page *engine.Page) (rows []string) {
	for _, row := range page.Rows {
		var valueByField map[string]json.RawMessage // The order of the constants and the aliases depends on the entry that adds them.
		_ = json.Unmarshal(row.Fields, &valueByField)
		rows = append(rows, fmt.Sprintf("%s/%s repeat=%t late=%t {%s}", row.Source, row.ID, row.MayRepeat, row.Late, valueByField))
	}
	return rows
}

// readRemainingRows returns the rows of all pages from request on, and the sources that any of them lists as unverified.
func readRemainingRows(t testing.TB, node *engine.Engine, request api.SearchRequest) (rows, unverifiedSources []string, _ error) {
	for request.Query != "" || request.PageToken != "" {
		page, err := node.Search(t.Context(), engine.Caller{}, &request)
		if err != nil {
			return rows, unverifiedSources, err
		}
		rows, unverifiedSources = append(rows, listRows(page)...), append(unverifiedSources, page.UnverifiedSources...)
		request = api.SearchRequest{PageToken: page.NextPageToken}
		page.Release()
	}
	return rows, slices.Compact(slices.Sorted(slices.Values(unverifiedSources))), nil
}

func isReconfigured(err error) bool {
	problem, isProblem := errors.AsType[*api.Problem](err)
	return isProblem && len(problem.Sources) > 0 &&
		!slices.ContainsFunc(problem.Sources, func(failure api.SourceFailure) bool { return failure.Code != api.SourceReconfigured })
}

func formatJSON(t testing.TB, value any) string {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	return string(encoded)
}

// recordRequests returns a function that lists the site requests since this call.
func (s *testSite) recordRequests() (listRequests func() []*site.Request) {
	var mutex sync.Mutex
	var requests []*site.Request
	s.intercept.Store(new(func(_ int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
		if decoded, err := site.DecodeRequest(peekBody(request)); err == nil {
			mutex.Lock()
			requests = append(requests, decoded)
			mutex.Unlock()
		}
		next.ServeHTTP(writer, request)
	}))
	return func() []*site.Request {
		mutex.Lock()
		defer mutex.Unlock()
		return slices.Clone(requests)
	}
}
