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

// checkEndWithFailingProbes reads the last reply of a list whose opposite order calls failProbe.
func checkEndWithFailingProbes(t *testing.T, timeout time.Duration, failProbe http.HandlerFunc) {
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if request.FormValue("order") != "asc" {
			failProbe(writer, request)
		}
		return object{"rows": sliceWindow(newSearchAPI(105).rows, readInteger(request, "cursor"), 10)}
	})
	for _, entry := range []string{searchAPIEntry, strings.NewReplacer("{cursor}", "{offset}", "type: cursor", "type: offset").Replace(searchAPIEntry)} {
		opened, isUnverified := openConnector(t, server.url, declareContract(entry, "none")).(*connector), false
		opened.environment.Timeout = timeout
		request := source.PageRequest{Order: source.OrderOldest, Cursor: source.NewCursor("100"), IsUnverified: &isUnverified}
		rows, err := walkRows(t, opened, request)
		require.NoError(t, err)
		assert.Len(t, rows, 5)
		assert.True(t, isUnverified)
	}
}

func TestListEndsUnverifiedIfItsProbesKeepFailing(t *testing.T) {
	for _, status := range []int{http.StatusTooManyRequests, http.StatusInternalServerError, http.StatusBadGateway} {
		checkEndWithFailingProbes(t, time.Hour, func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(status) })
	}
}

func TestListEndsUnverifiedIfItsProbesTimeOut(t *testing.T) {
	checkEndWithFailingProbes(t, 30*time.Millisecond, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
}

func TestFilteredPageFitsInAnyQuota(t *testing.T) {
	for quota := range int64(4) {
		mock := newSearchAPI(600)
		mock.quota.Store(quota + 1)
		opened := mock.openConnector(t)
		rows, _, err := fetchRows(t, opened, conformance.NewRequest(t, opened, "fee"))
		require.NoError(t, err)
		assert.Len(t, rows, 10)
		assert.EqualValues(t, 1, mock.requestCount.Load())
	}
}
