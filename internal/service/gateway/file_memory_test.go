package gateway_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

func TestGatewaysWithDifferentMemoryLimitsGiveTheSameRows(t *testing.T) {
	bucket := s3mock.Start(t)
	bucket.Put("first.txt", []byte("invoice"))
	bucket.Put("small.txt", []byte("invoice"))
	bucket.Put("large.txt", []byte(strings.Repeat("lorem ipsum\n", 1<<20)+"invoice"))
	startWithLimit := func(memoryLimit string) *runningGateway {
		return startGateway(t, "source_timeout: 1m\nmemory_limit: "+memoryLimit, "name: files\ntype: s3\nmax_page_size: 1\nurl: "+bucket.URL)
	}
	large, small := startWithLimit("256MiB"), startWithLimit("64MiB")
	withoutLargeFile := []string{"a/first.txt", "a/small.txt"}

	w := newWalk(newEngine(t, small.entry), "invoice", api.OrderInterleave, 1)
	w.readRows(t, 1)
	w.node = newEngine(t, large.entry)
	assert.Equal(t, withoutLargeFile, w.readRows(t, 4), "a search keeps its bound when the entry is replaced")
	assert.Len(t, newWalk(w.node, "invoice", api.OrderInterleave, 1).readRows(t, 4), 3)

	w = newWalk(w.node, "invoice", api.OrderInterleave, 1)
	w.readRows(t, 1)
	for _, entry := range []string{strings.Replace(large.entry, large.url, small.url, 1), small.entry} {
		w.node = newEngine(t, entry)
		err := w.readPage(t.Context())
		require.ErrorContains(t, err, string(api.SourceReconfigured))
		require.ErrorContains(t, err, "memory_limit")
	}
	w.rows, w.request.RestartSources = nil, []string{"a"}
	assert.Equal(t, withoutLargeFile, w.readRows(t, 4))
}

func TestLoweredFileLimitIsRefusedOnlyWhereItDecidesAMatch(t *testing.T) {
	bucket := s3mock.Start(t)
	bucket.Put("1.txt", []byte("invoice"))
	bucket.Put("2.txt", []byte(strings.Repeat("invoice ", 1000)))
	bucket.Put("3.txt", []byte("invoice"))
	entry := "name: files\ntype: s3\nmax_page_size: 1\naliases: {body: text}\nurl: " + bucket.URL + "\nmax_file_bytes: "
	for _, hasGateway := range []bool{false, true} {
		lower, initial, higher := newRoutedEngine(t, entry+"100", hasGateway), newRoutedEngine(t, entry+"1MiB", hasGateway), newRoutedEngine(t, entry+"2MiB", hasGateway)
		for queryText, readsContent := range map[string]bool{"invoice": true, "body:invoice": true, "unsearchable:false": true, "*": false, "extension:txt": false} {
			w := newWalk(initial, queryText, api.OrderInterleave, 1)
			w.readRows(t, 1)
			raised := *w
			raised.node, w.node = higher, lower
			assert.Len(t, raised.readRows(t, 4), 3, queryText)
			if !readsContent {
				assert.Len(t, w.readRows(t, 4), 3, queryText)
				continue
			}
			require.ErrorContains(t, w.readPage(t.Context()), "max_file_bytes was lowered from 1048576 to 100", queryText)
			w.rows, w.request.RestartSources = nil, []string{"a"}
			assert.Equal(t, []string{"a/1.txt", "a/3.txt"}, w.readRows(t, 4), queryText)
		}
	}

	lower, initial := startGateway(t, "", entry+"100"), startGateway(t, "", entry+"1MiB")
	outdated := newEngine(t, strings.Replace(initial.entry, initial.url, lower.url, 1))
	require.ErrorContains(t, newWalk(outdated, "invoice", api.OrderInterleave, 3).readPage(t.Context()), "max_file_bytes was lowered")
}

// removeFileLimits returns pageToken as release dfc307c writes it.
func removeFileLimits(t *testing.T, pageToken string) string {
	keys, err := token.ParseKeyRing([]byte(tokenKey))
	require.NoError(t, err)
	directory, err := token.NewDirectory([]string{"a"})
	require.NoError(t, err)
	opened, err := keys.Open(pageToken, directory)
	require.NoError(t, err)
	opened.Plan.Sources[0].MaxFileBytes = 0
	opened.EncodePlan()
	pageToken, err = keys.Seal(opened, opened.State)
	require.NoError(t, err)
	return pageToken
}

func TestSearchOfAnEarlierReleaseAdoptsTheFileLimit(t *testing.T) { checkLimitLoweredAfterRows(t, 2) }

func TestStoredTokenWithoutAFileLimitIsUnverified(t *testing.T) {
	bucket := s3mock.Start(t)
	bucket.Put("1.txt", []byte("invoice"))
	bucket.Put("2.txt", []byte(strings.Repeat("invoice ", 1000)))
	entry := "name: files\ntype: s3\nmax_page_size: 1\nurl: " + bucket.URL + "\nmax_file_bytes: "
	for _, hasGateway := range []bool{false, true} {
		w := newWalk(newRoutedEngine(t, entry+"1MiB", hasGateway), "invoice", api.OrderInterleave, 1)
		w.readRows(t, 1)
		require.Empty(t, fetchPage(t, w.node, w.request).UnverifiedSources)
		w.request.PageToken = removeFileLimits(t, w.request.PageToken)
		require.Equal(t, []string{"a"}, fetchPage(t, newRoutedEngine(t, entry+"100", hasGateway), w.request).UnverifiedSources)
	}
}

// checkLimitLoweredAfterRows lowers max_file_bytes after rowCount rows of a search whose first row an earlier release served.
func checkLimitLoweredAfterRows(t *testing.T, rowCount int) {
	bucket := s3mock.Start(t)
	bucket.Put("1.txt", []byte("invoice"))
	bucket.Put("2.txt", []byte("invoice"))
	bucket.Put("3.txt", []byte(strings.Repeat("invoice ", 1000)))
	entry := "name: files\ntype: s3\nmax_page_size: 1\nurl: " + bucket.URL + "\nmax_file_bytes: "
	for _, hasGateway := range []bool{false, true} {
		w := newWalk(newRoutedEngine(t, entry+"1MiB", hasGateway), "invoice", api.OrderInterleave, 1)
		w.readRows(t, 1)
		w.request.PageToken = removeFileLimits(t, w.request.PageToken)
		w.readRows(t, rowCount)
		lowered := *w
		lowered.node = newRoutedEngine(t, entry+"100", hasGateway)
		require.ErrorContains(t, lowered.readPage(t.Context()), "max_file_bytes was lowered from 1048576 to 100")
		assert.Equal(t, []string{"a/1.txt", "a/2.txt", "a/3.txt"}, w.readRows(t, 4))
	}
}
