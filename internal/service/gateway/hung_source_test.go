package gateway_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

var urlLinePattern = regexp.MustCompile(`(?m)^url: (.*)$`)

// serveMatches returns the entry of a source with a row in each of rowCount minutes from firstMinute on. Those for which isMatch hold "zebra".
func serveMatches(t *testing.T, firstMinute, rowCount int, isMatch func(index int) bool) string {
	var lines strings.Builder
	for index := range rowCount {
		rowTime := time.Date(2024, 1, 1, 0, firstMinute+index, 0, 0, time.UTC).Format(time.RFC3339)
		fmt.Fprintf(&lines, `{"id":"%d","time":%q,"text":%q}`+"\n", index+1, rowTime, map[bool]string{true: "zebra", false: "invoice"}[isMatch(index)])
	}
	_, entry := serveSimulator(t, federation.Settings{"records_file": writeFile(t, "rows.jsonl", lines.String()), "fields": map[string]string{"text": "text"}})
	return entry
}

// checkPagesBesideHungSource repeats the pages that hold only rows of source a, while source b of the same site hangs. The matches of a
// have a gap from minute 400 to 1,000, and the rows of b start at firstMinute.
func checkPagesBesideHungSource(t *testing.T, firstMinute int, timeout time.Duration) {
	sparse := serveMatches(t, 0, 3000, func(index int) bool { return index%7 == 0 && index < 400 || index > 1000 && index%10 == 0 })
	later := serveMatches(t, firstMinute, 300, func(int) bool { return true })
	address := urlLinePattern.FindStringSubmatch(later)[1]
	target, err := url.Parse(address)
	require.NoError(t, err)
	var isHung atomic.Bool
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if isHung.Load() {
			<-t.Context().Done()
			return
		}
		httputil.NewSingleHostReverseProxy(&url.URL{Scheme: target.Scheme, Host: target.Host}).ServeHTTP(writer, request)
	}))
	t.Cleanup(proxy.Close)
	node := newEngine(t, startSite(t, 1, sparse, strings.Replace(later, target.Scheme+"://"+target.Host, proxy.URL, 1)).entries...)

	pages := []*engine.Page{fetchPage(t, node, api.SearchRequest{Query: "zebra", Order: api.OrderOldest, PageSize: new(5)})}
	for range 12 {
		pages = append(pages, fetchPage(t, node, api.SearchRequest{PageToken: pages[len(pages)-1].NextPageToken}))
	}
	isHung.Store(true)
	for index, expected := range pages[1:] {
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		actual, err := node.Search(ctx, engine.Caller{}, &api.SearchRequest{PageToken: pages[index].NextPageToken})
		cancel()
		require.NoError(t, err, "the page has waited for the hung source")
		require.Equal(t, string(expected.AppendJSON(nil)), string(actual.AppendJSON(nil)))
		actual.Release()
	}
}

func TestHungSourceWithMuchLaterRowsDelaysNoPageOfItsSite(t *testing.T) {
	t.Parallel()
	checkPagesBesideHungSource(t, 100_000, 50*time.Second) // The gateway's source_timeout is a minute.
}

func TestHungSourceWhoseRowsFollowAPageCloselyDoesNotDelayIt(t *testing.T) {
	knownbug.Run(t, "the page has waited for the hung source", func(t *testing.T) { checkPagesBesideHungSource(t, 1100, 5*time.Second) })
}
