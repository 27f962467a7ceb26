package registry_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

func TestDateRangeOnABucketSaysThatItReadsUploadTimes(t *testing.T) {
	node := newEngine(t, formatBucketEntry(s3mock.Start(t).URL)+", aliases: {sent: time}", 1)
	for queryText, expectedCount := range map[string]int{"zebra": 0, "time>=2024-01-01": 1, "zebra OR NOT sent<2024-01-01": 1, "time:2024-01-01 sent:2024-01-01": 1} {
		page, err := node.Search(t.Context(), engine.Caller{}, &api.SearchRequest{Query: queryText})
		require.NoError(t, err)
		var decoded api.Page
		require.NoError(t, json.Unmarshal(page.AppendJSON(nil), &decoded))
		page.Release()
		assert.Len(t, decoded.Notices, expectedCount, queryText)
		for _, notice := range decoded.Notices {
			assert.Equal(t, api.SourceUploadTime, notice.Code)
		}
	}
}
