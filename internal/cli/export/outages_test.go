package export

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

func newDownloadProblem(sourceName string, code api.SourceCode) *api.Problem {
	return &api.Problem{Status: http.StatusBadGateway, Code: api.CodeSourceFailed, Sources: []api.SourceFailure{{Source: sourceName, Code: code}}}
}

func TestOriginalsOfASourceThatIsDownGetOneAttemptEach(t *testing.T) {
	// The last download succeeds, which ends the outage. In a directory of its own, it starts after all others have ended.
	const rowCount = rowsPerDirectory + 1
	f := newFixture(t, "rows.jsonl", rowCount)
	f.SaveOriginals, f.Request.AllowIncomplete = true, true
	var failureCount atomic.Int64
	httpServer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/v1/records/content" || request.FormValue("id") == strconv.Itoa(rowCount-1) {
			f.handler.ServeHTTP(writer, request)
			return
		}
		failureCount.Add(1)
		apitest.Reply(newDownloadProblem("mail", api.SourceUnreachable))(writer, request)
	}))
	defer httpServer.Close()
	server, err := client.New(httpServer.URL, client.Options{MaxAttempts: 2})
	require.NoError(t, err)

	manifest, err := Run(t.Context(), server, f.Options)
	require.NoError(t, err)
	assert.False(t, manifest.Complete)
	assert.EqualValues(t, 1, manifest.Originals.FileCount)
	retryCount := int(failureCount.Load()) - (rowCount - 1)
	assert.GreaterOrEqual(t, retryCount, maxDownloadCount)
	assert.Less(t, retryCount, 2*maxDownloadCount)
	assert.True(t, f.runExport().Complete)
}

func TestOutageSuppressesOnlyItsOwnRetriesUntilASuccess(t *testing.T) {
	tracker := outageTracker{failureCountBySource: map[string]int{}}
	timeout := newDownloadProblem("mail", api.SourceTimeout)
	for range maxDownloadCount {
		assert.True(t, tracker.shouldRetry(timeout))
		tracker.recordResult("mail", timeout)
		tracker.recordResult("chat", nil)
	}
	assert.False(t, tracker.shouldRetry(timeout))
	for _, err := range []error{overloaded, client.ErrTransferCut, newDownloadProblem("mail", api.SourceRateLimited), newDownloadProblem("chat", api.SourceTimeout)} {
		assert.True(t, tracker.shouldRetry(err), err)
	}
	tracker.recordResult("mail", nil)
	assert.True(t, tracker.shouldRetry(timeout))
}
