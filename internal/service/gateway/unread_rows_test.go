package gateway_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

// serveUnreadFiles returns the entry of a bucket with 3,000 texts, of which 2,250 match "invoice", and 133 files that cannot be read.
func serveUnreadFiles(t *testing.T) (entry string) {
	bucket := s3mock.Start(t)
	for index := range 3000 {
		bucket.Put(fmt.Sprintf("%04d.txt", index), []byte([]string{"invoice", "invoice", "invoice", "minutes"}[index%4]))
	}
	for index := range 100 {
		bucket.Put(fmt.Sprintf("%04d.png", index*30), []byte("\x89PNG\r\n\x1a\n\x00\x00\x00\rIHDR"))
	}
	for index := range 33 {
		bucket.Put(fmt.Sprintf("%04d.pdf", index*90), []byte("%PDF-1.7\n"))
	}
	bucket.Put("invoice.pdf", []byte("%PDF-1.7\n")) // It matches by its name.
	return "name: files\ntype: s3\nurl: " + bucket.URL
}

func countRows(t *testing.T, node *engine.Engine, queryText string) (counts *api.Counts) {
	require.NoError(t, node.Count(t.Context(), engine.Caller{}, &api.SearchRequest{Query: queryText}, func(report *engine.CountReport) error {
		counts = report.Counts
		return nil
	}))
	return counts
}

// exportUnreadRows sums the unread rows of an export that is interrupted and resumed at each checkpoint.
func exportUnreadRows(t *testing.T, node *engine.Engine, request api.SearchRequest) (sum api.UnreadRows, streamCount int) {
	errInterrupted := errors.New("interrupted")
	for err := errInterrupted; err != nil; streamCount++ {
		require.ErrorIs(t, err, errInterrupted)
		err = node.Export(t.Context(), engine.Caller{}, new(request), func(page *engine.Page) error {
			sum.Add(page.UnreadRows)
			if page.NextPageToken == "" || page.IsHeartbeat {
				return nil
			}
			request = api.SearchRequest{PageToken: page.NextPageToken}
			return errInterrupted
		})
	}
	return sum, streamCount
}

func TestCountAndExportStateTheUnreadRows(t *testing.T) {
	entry := serveUnreadFiles(t)
	for _, hasGateway := range []bool{false, true} {
		t.Run(fmt.Sprint("gateway=", hasGateway), func(t *testing.T) {
			t.Parallel()
			node := newRoutedEngine(t, entry, hasGateway)
			expected := api.UnreadRows{CountsByReason: map[string]int64{"image": 100, "damaged": 33}, UnknownSources: []string{}}
			counts := countRows(t, node, "invoice")
			require.EqualValues(t, 2251, counts.Count)
			require.Equal(t, expected, counts.UnreadRows)
			require.Equal(t, new(int64(133)), counts.UnreadRowCount)

			exported, streamCount := exportUnreadRows(t, node, api.SearchRequest{Query: "invoice"})
			require.Equal(t, expected, exported)
			require.Greater(t, streamCount, 1)

			require.Equal(t, new(int64(33)), countRows(t, node, "invoice extension:pdf").UnreadRowCount)
			require.Equal(t, new(int64(0)), countRows(t, node, "extension:txt").UnreadRowCount)
		})
	}
}

func TestUnreadRowsAreUnknownIfTheSourceSearchesTheText(t *testing.T) {
	entry := serveCases(t)
	entry = entry[:len(entry)-1] + ", unsearchable_parts: {type: keyword}, text: {type: text, pushdown: inexact}}"
	entry = strings.Replace(entry, "api_key:", `q: "{text.match}", api_key:`, 1)
	for _, hasGateway := range []bool{false, true} {
		node := newRoutedEngine(t, entry, hasGateway)
		counts := countRows(t, node, "text:invoice")
		require.Nil(t, counts.UnreadRowCount)
		require.Equal(t, []string{"a"}, counts.UnreadRows.UnknownSources)
		require.Equal(t, new(int64(0)), countRows(t, node, "owner:ann").UnreadRowCount)
	}
}
