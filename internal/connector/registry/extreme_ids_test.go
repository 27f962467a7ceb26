package registry_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

// extremeIDs ascend by value. The REST, OpenSearch and IMAP packages have their own tests of such ids.
var extremeIDs = strings.Fields(`-9223372036854775809 -9223372036854775808 -2147483648 -1 0 4294967296 9007199254740993
	9223372036854775807 9223372036854775808 18446744073709551615 18446744073709551616`)

// walkRowByRow returns the ids of a walk in which every row is a position in a token.
func walkRowByRow(t *testing.T, entry string) (ids []string) {
	node := newEngine(t, entry, 1)
	for request := (api.SearchRequest{Query: "*", PageSize: new(1)}); request.Query+request.PageToken != ""; {
		page, err := node.Search(t.Context(), engine.Caller{}, &request)
		require.NoError(t, err, entry)
		for _, row := range page.Rows {
			ids = append(ids, strings.Clone(row.ID))
		}
		require.LessOrEqual(t, len(ids), len(extremeIDs), entry)
		request = api.SearchRequest{PageToken: page.NextPageToken}
		page.Release()
	}
	return ids
}

func TestExtremeIDsOfANativeSource(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct {
			Cursor string
			Limit  int
		}
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&body))
		start, _ := strconv.Atoi(body.Cursor)
		end := min(start+body.Limit, len(extremeIDs))
		rows := []map[string]string{}
		for _, id := range extremeIDs[min(start, end):end] {
			rows = append(rows, map[string]string{"id": id})
		}
		reply := map[string]any{"rows": rows, "next_cursor": nil}
		if end < len(extremeIDs) {
			reply["next_cursor"] = strconv.Itoa(end)
		}
		_ = json.NewEncoder(writer).Encode(reply)
	}))
	t.Cleanup(server.Close)
	for _, cursorType := range []string{"opaque", "offset"} {
		for _, ordering := range []string{"", ", ordered_by: id, max_id_bytes: 20"} {
			entry := "type: native, max_page_size: 3, url: '" + server.URL + "', cursor_type: " + cursorType + ordering
			assert.Equal(t, extremeIDs, walkRowByRow(t, entry), entry)
		}
	}
}

func TestExtremeIDsOfABucket(t *testing.T) {
	bucket := s3mock.Start(t)
	for _, id := range extremeIDs {
		bucket.Put(id, nil)
	}
	assert.Equal(t, slices.Sorted(slices.Values(extremeIDs)), walkRowByRow(t, formatBucketEntry(bucket.URL)))
}
