package s3

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

// startDirectories serves directoryCount directories at depth 2. One key in three has the extension txt.
func startDirectories(t *testing.T, directoryCount, directorySize int) *s3mock.Bucket {
	keys := make([]string, directoryCount*directorySize)
	for index := range keys {
		keys[index] = fmt.Sprintf("cases/%03d/%05d.%s", index/directorySize, index, []string{"txt", "md", "log"}[index%3])
	}
	return startEmptyObjects(t, keys)
}

func fetchPage(t *testing.T, connector source.Connector, request source.PageRequest) ([]conformance.Row, source.Cursor) {
	t.Helper()
	rows, next, err := conformance.FetchRows(t.Context(), connector, request)
	require.NoError(t, err)
	return rows, next
}

func TestFilteredPageAcrossDirectoriesTakesOneRoundTrip(t *testing.T) {
	bucket := startDirectories(t, 10, 90)
	connector := newSubject(t, bucket, "").OpenConnector(t)
	request := conformance.NewRequest(t, connector, "extension:txt")
	request.Limit = 50
	_, request.Cursor = fetchPage(t, connector, request)

	// No request is answered before all five have arrived.
	arrivals, hasAll := make(chan struct{}, 16), make(chan struct{})
	go func() {
		for range 5 {
			<-arrivals
		}
		close(hasAll)
	}()
	intercept(bucket, func(http.ResponseWriter, *http.Request) bool {
		arrivals <- struct{}{}
		select {
		case <-hasAll:
		case <-time.After(time.Minute):
			t.Error("a listing waited for the reply to another")
		}
		return false
	})
	bucket.ListingCount.Store(0)
	rows, _ := fetchPage(t, newSubject(t, bucket, "").OpenConnector(t), request)
	assert.Len(t, rows, 50)
	assert.EqualValues(t, 5, bucket.ListingCount.Load())
}

func TestPageInsideALargeDirectoryTakesOneListing(t *testing.T) {
	bucket := startDirectories(t, 2, 6000)
	connector := newSubject(t, bucket, "").OpenConnector(t)
	rows := conformance.ReadRows(t, connector, source.PageRequest{})
	for _, index := range []int{100, 5700} {
		request := conformance.NewRequest(t, connector, "extension:txt")
		request.Limit, request.Cursor = 50, source.NewCursor(rows[index].Cursor)
		bucket.ListingCount.Store(0)
		page, _ := fetchPage(t, connector, request)
		assert.Len(t, page, 50)
		assert.EqualValues(t, 1, bucket.ListingCount.Load(), "after key %d", index)
	}
}

func TestReplyDoesNotDependOnWhenEnclosingDirectoriesAreListed(t *testing.T) {
	bucket := startDirectories(t, 12, 50)
	concurrent := newSubject(t, bucket, "").OpenConnector(t)
	sequential := newSubject(t, bucket, "limits: {max_concurrency: 1}").OpenConnector(t)
	for _, queryText := range []string{"*", "extension:txt", "extension:pdf"} {
		request := conformance.NewRequest(t, concurrent, queryText)
		for request.Limit = 25; ; {
			expected, expectedNext := fetchPage(t, sequential, request)
			actual, next := fetchPage(t, concurrent, request)
			require.Equal(t, expected, actual)
			require.Equal(t, expectedNext, next)
			if request.Cursor = next; !next.Valid {
				break
			}
		}
	}
}

func TestFailureOfAnEnclosingDirectoryFailsOnlyAPageThatNeedsIt(t *testing.T) {
	bucket := startDirectories(t, 3, 60)
	connector := newSubject(t, bucket, "").OpenConnector(t)
	rows := conformance.ReadRows(t, connector, source.PageRequest{})
	intercept(bucket, func(writer http.ResponseWriter, request *http.Request) bool {
		isEnclosing := !strings.HasPrefix(request.FormValue("prefix"), "cases/000/")
		if isEnclosing {
			s3mock.WriteError(writer, request, http.StatusInternalServerError, "InternalError")
		}
		return isEnclosing
	})
	request := conformance.NewRequest(t, connector, "extension:txt")
	request.Limit, request.Cursor = 10, source.NewCursor(rows[0].Cursor)
	fetchPage(t, connector, request)
	request.Limit = 50
	_, _, err := conformance.FetchRows(t.Context(), connector, request)
	require.ErrorContains(t, err, "500")
}
