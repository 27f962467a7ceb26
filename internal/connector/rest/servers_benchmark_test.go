//go:build connectors

package rest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const roundTripTime = 100 * time.Millisecond

var attachmentText = strings.Repeat("the minutes of a meeting\n", 4000) + "offshore"

// delayedTransport adds a round trip to each request, as a warm connection without a bandwidth limit does.
type delayedTransport struct {
	http.RoundTripper
	requestCount atomic.Int64
}

func (d *delayedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	d.requestCount.Add(1)
	time.Sleep(roundTripTime)
	return d.RoundTripper.RoundTrip(request)
}

// benchmarkRequests measures run on a connector whose requests take one more round trip each.
func benchmarkRequests(b *testing.B, opened source.Connector, run func()) {
	client := getClient(opened)
	transport := &delayedTransport{RoundTripper: client.Transport}
	client.Transport = transport
	for b.Loop() {
		run()
	}
	b.ReportMetric(float64(transport.requestCount.Load())/float64(b.N), "requests/op")
}

// benchmarkResume measures reading rowCount rows from the cursor that follows the first page.
func benchmarkResume(b *testing.B, address, entry string, order source.Order, rowCount int) {
	b.Run(fmt.Sprintf("resume/%s/%d", order, rowCount), func(b *testing.B) {
		opened := openConnector(b, address, entry)
		_, start, err := fetchRows(b, opened, source.PageRequest{Order: order})
		require.NoError(b, err)
		benchmarkRequests(b, opened, func() {
			for cursor, missing := start, rowCount; missing > 0; {
				request := source.PageRequest{Order: order, Cursor: cursor, Limit: min(missing, opened.Capabilities().MaxPageSize)}
				rows, next, err := fetchRows(b, opened, request)
				require.NoError(b, err)
				cursor, missing = next, missing-len(rows)
			}
		})
	})
}

// benchmarkPreset measures resumes and whole searches, with the details of a preset and without. Every tenth row has the
// word "kickback" in a comment, and every fiftieth has "offshore" in an attachment.
func benchmarkPreset(b *testing.B, address, entry string, rowCount int) {
	b.Run("list only", func(b *testing.B) {
		listEntry := entry + "details: {comments: null}"
		benchmarkResume(b, address, listEntry, source.OrderSource, 10)
		benchmarkResume(b, address, listEntry, source.OrderSource, 50)
		benchmarkSearch(b, address, listEntry, "subject:doc0001", rowCount/len(conformance.ListDocuments()))
	})
	b.Run("details", func(b *testing.B) {
		benchmarkResume(b, address, entry, source.OrderSource, 10)
		benchmarkResume(b, address, entry, source.OrderSource, 50)
		benchmarkSearch(b, address, entry, "subject:doc0001", rowCount/len(conformance.ListDocuments()))
		benchmarkSearch(b, address, entry, "comment_text:kickback", rowCount/10)
		benchmarkSearch(b, address, entry, "offshore", rowCount/50)
	})
}

func benchmarkSearch(b *testing.B, address, entry, queryText string, expectedCount int) {
	b.Run(queryText, func(b *testing.B) {
		opened := openConnector(b, address, entry)
		benchmarkRequests(b, opened, func() { require.Len(b, conformance.SearchIDs(b, opened, queryText), expectedCount) })
	})
}

// forEachSize runs benchmark on a small and a large list of documents.
func forEachSize(b *testing.B, benchmark func(b *testing.B, documents []document)) {
	for _, copyCount := range []int{1, 20} {
		documents := slices.Repeat(conformance.ListDocuments(), copyCount)
		for index := range documents {
			documents[index].Number, documents[index].Time, documents[index].Amount = index+1, time.Unix(1_700_000_000+int64(index)*600, 0), ""
		}
		b.Run(fmt.Sprint(len(documents)), func(b *testing.B) { benchmark(b, documents) })
	}
}

func BenchmarkRedmine(b *testing.B) {
	forEachSize(b, func(b *testing.B, documents []document) {
		address := "http://" + testserver.StartRedmine(b, documents).Address()
		server := newRedmineAPI(b, address)
		for id := 10; id <= len(documents); id += 10 {
			server.sendJSON(http.MethodPut, fmt.Sprintf("/issues/%d.json", id), object{"issue": object{"notes": "a kickback"}})
			if id%50 == 0 {
				server.attachToRedmineIssue(id, "minutes.txt", attachmentText)
			}
		}
		benchmarkPreset(b, address, redmineEntry, len(documents))
	})
}

func BenchmarkGitea(b *testing.B) {
	forEachSize(b, func(b *testing.B, documents []document) {
		gitea := testserver.StartGitea(b, documents)
		server := newGiteaAPI(b, gitea)
		for id := 10; id <= len(documents); id += 10 {
			server.sendJSON(http.MethodPost, fmt.Sprintf("/issues/%d/comments", id), object{"body": "a kickback"})
			if id%50 == 0 {
				server.attachToGitea(fmt.Sprintf("/issues/%d", id), "minutes.txt", attachmentText)
			}
		}
		benchmarkPreset(b, "http://"+gitea.Address(), formatGiteaEntry(gitea), len(documents))
	})
}
