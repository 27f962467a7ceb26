package rest

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// checkEndWithFailingProbes reads the last reply of a list whose time orders call failProbe. The first failureCount attempts must fail.
func checkEndWithFailingProbes(t *testing.T, timeout time.Duration, failureCount int, failProbe http.HandlerFunc) {
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if request.FormValue("order") != "rank" {
			failProbe(writer, request)
		}
		return object{"rows": sliceWindow(newSearchAPI(105).rows, readInteger(request, "cursor"), 10)}
	})
	for _, entry := range []string{searchAPIEntry, strings.NewReplacer("{cursor}", "{offset}", "type: cursor", "type: offset").Replace(searchAPIEntry)} {
		opened, isUnverified := openConnector(t, server.url, entry).(*connector), false
		opened.environment.Timeout = timeout
		request := source.PageRequest{Order: source.OrderSource, Cursor: source.NewCursor("100"), IsUnverified: &isUnverified}
		for range failureCount {
			_, err := walkRows(t, opened, request)
			require.Error(t, err)
		}
		rows, err := walkRows(t, opened, request)
		require.NoError(t, err)
		assert.Len(t, rows, 5)
		assert.True(t, isUnverified)
	}
}

func TestListEndsUnverifiedIfItsProbesKeepFailing(t *testing.T) {
	for _, status := range []int{http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusBadGateway} {
		checkEndWithFailingProbes(t, time.Hour, 1, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) })
	}
}

func TestListEndsUnverifiedIfItsProbesTimeOut(t *testing.T) {
	checkEndWithFailingProbes(t, 30*time.Millisecond, 0, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
}

func TestPushdownCheckFitsInAnyQuota(t *testing.T) {
	for quota := range int64(4) {
		mock := newSearchAPI(600)
		mock.quota.Store(quota + 1)
		opened := mock.openConnector(t)
		request := conformance.NewRequest(t, opened, "fee")
		_, _, err := fetchRows(t, opened, request)
		require.Error(t, err)
		mock.requestCount.Store(0)
		rows, _, err := fetchRows(t, opened, request)
		require.NoError(t, err)
		assert.Len(t, rows, 10)
	}
}
