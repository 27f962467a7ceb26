package gateway_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
)

var nextCursorPattern = regexp.MustCompile(`"next":"[^"]*`)

// restFaults expires the cursors of REST models, and cuts their replies.
type restFaults struct {
	// generation ends each cursor. The request that decrements cutCountdown to zero gets a cut reply.
	generation, cutCountdown atomic.Int32
}

func (f *restFaults) wrapModel(model *restModel) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		suffix := fmt.Sprint("g", f.generation.Load())
		switch cursor := request.FormValue("cursor"); {
		case f.cutCountdown.Add(-1) == 0:
			_, _ = io.WriteString(writer, `{"rows":[{`)
		case cursor != "" && !strings.HasSuffix(cursor, suffix):
			_, _ = io.WriteString(writer, `{"error":"expired"}`)
		default:
			recorder := httptest.NewRecorder()
			model.ServeHTTP(recorder, request)
			_, _ = io.WriteString(writer, nextCursorPattern.ReplaceAllString(recorder.Body.String(), "${0}"+suffix))
		}
	})
}

// formatRows returns the source and the id of each row, with an asterisk if it is marked.
func formatRows(rows []api.Row) (names []string) {
	for _, row := range rows {
		names = append(names, row.Source+"/"+row.ID+map[bool]string{true: "*"}[row.MayRepeat || row.Late])
	}
	return names
}

func requireBookmarkRows(t *testing.T, node *engine.Engine, expected *engine.Page) {
	for token := expected.PageToken; ; {
		page, err := node.Search(t.Context(), engine.Caller{}, &api.SearchRequest{PageToken: token})
		require.NoError(t, err)
		page.Release()
		if page.StopReason == api.StopRecovering {
			token = page.NextPageToken
			continue
		}
		require.Equal(t, expected.RowOffset, page.RowOffset)
		if page.StopReason != api.StopScanLimit {
			require.Equal(t, formatRows(expected.Rows), formatRows(page.Rows))
		}
		return
	}
}

func TestRESTWalkAcrossExpiredCursorsAndCutReplies(t *testing.T) {
	runRESTSeeds(t, nil, func(t *testing.T, random *rand.Rand) {
		var faults restFaults
		var entries []string
		for range 1 + random.IntN(3) {
			model := newRESTModel(random, drawRESTTraits(random))
			entry := strings.Replace(model.serveHandler(t, faults.wrapModel(model)), "rows: rows", "rows: rows, errors: [{path: error, equals: expired, code: cursor_expired}]", 1)
			hasGateway := random.IntN(3) == 0
			if hasGateway {
				entry = startGateway(t, "source_timeout: 1m", entry).entry
			}
			t.Logf("gateway %t, %+v", hasGateway, model.restTraits)
			entries = append(entries, entry)
		}
		node := newEngine(t, entries...)
		request := api.SearchRequest{Query: pickValue(random, "tag:true", "*"), Order: pickValue(random, api.OrderInterleave, api.OrderInterleave, api.OrderNewest)}
		expected := newWalk(node, request.Query, request.Order, 200).readRows(t, 10_000)
		var actual []string
		for requestCount := 0; request.Query != "" || request.PageToken != ""; requestCount++ {
			require.Less(t, requestCount, 2000, "the walk did not end")
			request.PageSize = new(pickValue(random, 1, 5, 20, 50))
			if random.IntN(8) == 0 {
				faults.cutCountdown.Store(int32(1 + random.IntN(6)))
			}
			page, err := node.Search(t.Context(), engine.Caller{}, new(request))
			faults.cutCountdown.Store(0)
			if err != nil {
				require.ErrorContains(t, err, string(api.SourceInvalidResponse))
				continue
			}
			page.Release()
			actual = append(actual, formatRows(page.Rows)...)
			if page.StopReason == api.StopPageFull && random.IntN(5) == 0 {
				faults.generation.Add(1)
				requireBookmarkRows(t, node, page)
			}
			request = api.SearchRequest{PageToken: page.NextPageToken}
		}
		require.Equal(t, expected, actual)
	})
}
