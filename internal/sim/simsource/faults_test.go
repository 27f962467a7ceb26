package simsource

import (
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/dataset"
)

func formatIDs(indexes ...int) []string {
	ids := []string{}
	for _, index := range indexes {
		ids = append(ids, dataset.FormatID(index))
	}
	return ids
}

func TestPagingFaults(t *testing.T) {
	for _, testCase := range []struct {
		fault admin.Fault
		// expected holds the indexes of the rows of the first five pages of two rows.
		expected []int
	}{
		{admin.Fault{Kind: admin.FaultOverlongPage}, []int{0, 1, 2, 3, 4, 5, 6, 7}},
		{admin.Fault{Kind: admin.FaultRepeatedCursor}, []int{0, 1, 2, 3, 2, 3, 2, 3, 2, 3}},
		{admin.Fault{Kind: admin.FaultCycle, Count: 3}, []int{0, 1, 2, 3, 4, 5, 0, 1, 2, 3}},
		{admin.Fault{Kind: admin.FaultFirstPage}, []int{0, 1, 0, 1, 0, 1, 0, 1, 0, 1}},
		{admin.Fault{Kind: admin.FaultEmptyCursor}, []int{0, 1, 0, 1, 0, 1, 0, 1, 0, 1}},
		{admin.Fault{Kind: admin.FaultOffsetSkip}, []int{0, 1, 3, 4, 6, 7}},
		{admin.Fault{Kind: admin.FaultEmptyCycle}, nil},
		{admin.Fault{Kind: admin.FaultEmptyPages, Count: 3}, []int{0, 1}},
	} {
		server := createServer(t, object{"row_count": 8})
		require.NoError(t, server.SetFaults(testCase.fault))
		assert.Equal(t, formatIDs(testCase.expected...), walkIDs(t, server, object{"limit": 2}, 5), testCase.fault.Kind)
	}
}

func TestCursorsOfLoops(t *testing.T) {
	server := createServer(t, nil)
	countDistinctCursors := func(fault admin.Fault) int {
		require.NoError(t, server.SetFaults(fault))
		cursors, request := map[any]bool{}, object{"limit": 2}
		for range 120 {
			request["cursor"] = *fetchPage(t, server, request).NextCursor
			cursors[request["cursor"]] = true
		}
		return len(cursors)
	}
	assert.Equal(t, 50, countDistinctCursors(admin.Fault{Kind: admin.FaultCycle, Count: 50}))
	assert.Equal(t, 3, countDistinctCursors(admin.Fault{Kind: admin.FaultEmptyCycle, Count: 3}))
	assert.Equal(t, 120, countDistinctCursors(admin.Fault{Kind: admin.FaultFirstPage}))
}

func TestOnlyEarlierCursorsExpire(t *testing.T) {
	server := createServer(t, nil)
	for range 2 {
		cursor := fetchPage(t, server, object{"limit": 1}).NextCursor
		require.NoError(t, server.SetFaults(admin.Fault{Kind: admin.FaultExpiredCursors}))
		assert.Equal(t, http.StatusGone, post(t, server, "/search", object{"limit": 1, "cursor": cursor}).Code)
		assert.Equal(t, formatIDs(0, 1, 2), walkIDs(t, server, object{"limit": 1}, 3))
	}
}

func TestEditsShiftOffsetsButNotOpaqueCursors(t *testing.T) {
	for style, resumedIndex := range map[string]int{"offset": 4, "hex": 3} {
		server := createServer(t, object{"row_count": 6, "cursor_style": style})
		cursor := fetchPage(t, server, object{"limit": 3}).NextCursor
		require.NoError(t, server.SetFaults(
			admin.Fault{Kind: admin.FaultDeletedRows, Rows: []int{1, 2}},
			admin.Fault{Kind: admin.FaultInsertedRows, Rows: []int{0, 5, 99}},
		))
		assert.Equal(t, formatIDs(resumedIndex), walkIDs(t, server, object{"limit": 1, "cursor": cursor}, 1), style)

		expected := []string{"1000000009", "1000000010", "1000000040", "1000000050", "1000000059", "1000000060"}
		assert.Equal(t, expected, walkIDs(t, server, object{"limit": 1}, 10), style)
		assert.Equal(t, expected, walkIDs(t, server, object{"ids": append(formatIDs(1), expected...)}, 1), style)
		slices.Reverse(expected)
		assert.Equal(t, expected, walkIDs(t, server, object{"limit": 2, "order": "newest"}, 10), style)
	}
}

func TestTransportFaults(t *testing.T) {
	const readLimit = 3 << 20
	url, client := startServer(t, createServer(t, object{"link": object{"round_trip": "1ms"}}))
	search := func(kind admin.FaultKind) (header http.Header, status int, body string, err error) {
		require.NoError(t, client.SetFaults(t.Context(), admin.Fault{Kind: kind}))
		response, err := http.Post(url+"/search", "", encodeJSON(t, object{"limit": 2}))
		if err != nil {
			return nil, 0, "", err
		}
		defer response.Body.Close()
		text, err := io.ReadAll(io.LimitReader(response.Body, readLimit))
		return response.Header, response.StatusCode, string(text), err
	}

	_, status, _, err := search(admin.FaultUnreachable)
	require.Error(t, err)
	assert.Zero(t, status)
	_, status, _, err = search(admin.FaultCutBody)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	assert.Equal(t, http.StatusOK, status)

	for kind, isExpected := range map[admin.FaultKind]func(header http.Header, status int, body string) bool{
		admin.FaultRateLimited: func(header http.Header, status int, _ string) bool {
			return status == http.StatusTooManyRequests && header.Get("Retry-After") == "1"
		},
		admin.FaultServerError:   func(_ http.Header, status int, _ string) bool { return status == http.StatusServiceUnavailable },
		admin.FaultMalformedBody: func(_ http.Header, _ int, body string) bool { return !json.Valid([]byte(body)) },
		admin.FaultMissingID:     func(_ http.Header, _ int, body string) bool { return strings.Count(body, `"id"`) == 1 },
		admin.FaultLongCursor:    func(_ http.Header, _ int, body string) bool { return strings.Contains(body, strings.Repeat("7", 2000)) },
		admin.FaultHugeBody:      func(_ http.Header, _ int, body string) bool { return len(body) == readLimit },
		admin.FaultGzipBomb:      func(_ http.Header, _ int, body string) bool { return strings.Count(body, "a") > readLimit-100 },
	} {
		header, status, body, err := search(kind)
		require.NoError(t, err, kind)
		assert.True(t, isExpected(header, status, body), kind)
	}
	require.ErrorContains(t, client.SetFaults(t.Context(), admin.Fault{Kind: "fast"}), `unknown fault kind "fast"`)
}

func TestDelaysAndRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := createServer(t, object{"service_time": "10ms", "requests_per_second": 2})
		start := time.Now()
		for _, expected := range []int{http.StatusOK, http.StatusOK, http.StatusTooManyRequests} {
			assert.Equal(t, expected, post(t, server, "/search", object{"limit": 1}).Code)
		}
		assert.Equal(t, 20*time.Millisecond, time.Since(start))

		time.Sleep(time.Second)
		require.NoError(t, server.SetFaults(admin.Fault{Kind: admin.FaultSlow}, admin.Fault{Kind: admin.FaultDrip, Delay: time.Second}))
		start = time.Now()
		byteCount := post(t, server, "/search", object{"limit": 1}).Body.Len()
		assert.Equal(t, 10*time.Millisecond+time.Minute+time.Duration(byteCount)*time.Second, time.Since(start))
	})
}
