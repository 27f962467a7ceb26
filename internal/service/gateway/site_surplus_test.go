package gateway_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// countingWriter adds the length of each write to byteCount.
type countingWriter struct {
	http.ResponseWriter
	byteCount *atomic.Int64
}

func (w countingWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w countingWriter) Write(data []byte) (int, error) {
	w.byteCount.Add(int64(len(data)))
	return w.ResponseWriter.Write(data)
}

// largeReplySettings lists sources whose replies hold many more rows of 4 KB than a turn takes.
var largeReplySettings = map[string]federation.Settings{
	"seekable":        {"fixed_page_size": true},
	"seekable offset": {"fixed_page_size": true, "cursor_style": "offset", "tie_rows": 30},
	"ordered":         {"fixed_page_size": true, "field_pushdown": map[string]string{"time": "none"}, "ordered_by_id": true},
	"unordered":       {"fixed_page_size": true, "field_pushdown": map[string]string{"time": "none"}},
	"filtered":        {"fixed_page_size": true, "pushdown": "none", "missing_time_fraction": 0.1},
	"short replies":   {"short_page_fraction": 0.2},
}

func serveLargeReplies(t *testing.T, settings federation.Settings, rowCount int) string {
	settings = maps.Clone(settings)
	maps.Copy(settings, federation.Settings{"row_count": rowCount, "max_page_size": 100, "mean_row_bytes": 4000})
	_, entry := serveSimulator(t, settings)
	return entry
}

func TestSiteSendsFewRowsBeyondTheTurnOfASourceWithLargeReplies(t *testing.T) {
	t.Parallel()
	const pageCount = 6
	_, smallEntry := serveSimulator(t, federation.Settings{"row_count": 5000})
	for name, settings := range largeReplySettings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			remote := startSite(t, 1, serveLargeReplies(t, settings, 5000))
			var byteCount atomic.Int64
			remote.intercept.Store(new(func(_ int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
				next.ServeHTTP(countingWriter{writer, &byteCount}, request)
			}))
			node := newEngine(t, remote.entries[0]+"compression: off\n", smallEntry, smallEntry, smallEntry, smallEntry, smallEntry)
			current := newWalk(node, "*", api.OrderInterleave, 50)
			current.readRows(t, 50*pageCount)
			assert.LessOrEqual(t, remote.requestCount.Load(), int64(pageCount))
			assert.Less(t, byteCount.Load(), int64(pageCount*30*4000), "whole replies have 100 rows")
		})
	}
}

func TestTrimmedRepliesChangeNoRow(t *testing.T) {
	t.Parallel()
	_, endingEntry := serveSimulator(t, federation.Settings{"row_count": 45})
	for name, settings := range largeReplySettings {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			entry := serveLargeReplies(t, settings, 230)
			direct, remote := newEngine(t, entry, endingEntry), newEngine(t, startSite(t, 1, entry, endingEntry).entries...)
			for _, order := range []api.Order{api.OrderInterleave, api.OrderNewest} {
				for text, pageSize := range map[string]int{"*": 30, "heron": 13} {
					expected := newWalk(direct, text, order, 1000).readRows(t, math.MaxInt)
					assert.Equal(t, expected, newWalk(remote, text, order, pageSize).readRows(t, math.MaxInt), fmt.Sprint(text, " in ", order))
				}
			}
		})
	}
}

func TestRowsInsertedBeforeThePositionOfAFixedPageCostOneFurtherRead(t *testing.T) {
	t.Parallel()
	const rowCount, insertedCount, pageSize = 20, 12, 2
	var firstID, requestCount atomic.Int64
	entry := serveLocalSource(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		var rows []map[string]string
		for id := firstID.Load(); id < rowCount; id++ {
			rows = append(rows, map[string]string{"id": fmt.Sprint(id), "text": strings.Repeat("x", 70_000)})
		}
		_ = json.NewEncoder(writer).Encode(map[string]any{"rows": rows, "next_cursor": nil})
	}), "max_page_size: 100\nfixed_page_size: true\nhedging: off\nfields: {text: {type: text}}")
	current := newWalk(newEngine(t, startSite(t, 1, entry).entries...), "*", api.OrderInterleave, pageSize)
	current.readRows(t, pageSize)
	firstID.Store(-insertedCount)
	requestCount.Store(0)
	assert.Equal(t, []string{"a/0", "a/1", "a/2", "a/3"}, current.readRows(t, 2*pageSize))
	assert.LessOrEqual(t, requestCount.Load(), int64(2))
}
