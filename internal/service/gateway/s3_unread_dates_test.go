package gateway_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/s3mock"
)

// serveUndatedFiles returns the entry of a bucket that was uploaded after 2020, with six files whose own dates are unknown.
func serveUndatedFiles(t *testing.T) (entry string) {
	const header, damaged = "From: a@example.com\r\nDate: 5 Mar %d 10:00:00 +0000\r\n", "%PDF-1.7\n"
	bucket := s3mock.Start(t)
	for key, content := range map[string][]byte{
		"archived.eml": []byte("zebra"),
		"large.eml":    make([]byte, 50_000),
		"damaged.pdf":  []byte(damaged),
		"binary.dat":   {0, 1, 2, 0, 0, 3, 0xff, 0, 4},
		"mixed.zip":    filesample.BuildZIP("a.eml", fmt.Sprintf(header, 2015)+"\r\nzebra", "b.pdf", damaged),
		"match.eml":    filesample.BuildMail(fmt.Sprintf(header, 2019), "zebra", "b.pdf", []byte(damaged)),
		"dated.eml":    filesample.BuildMail(fmt.Sprintf(header, 2015), "zebra", "b.pdf", []byte(damaged)),
		"photo.png":    []byte("\x89PNG\r\n\x1a\n\x00\x00\x00\rIHDR"),
		"plain.txt":    []byte("zebra"),
	} {
		bucket.Put(key, content)
	}
	bucket.Intercept.Store(new(func(writer http.ResponseWriter, request *http.Request) bool {
		isArchived := strings.HasSuffix(request.URL.Path, "archived.eml")
		if isArchived {
			s3mock.WriteError(writer, request, http.StatusForbidden, "InvalidObjectState")
		}
		return isArchived
	}))
	return "name: files\ntype: s3\nmax_file_bytes: 40000\nurl: " + bucket.URL
}

func TestFileWithUnknownDatesIsUnreadForADateRange(t *testing.T) {
	const year = "time>=2019-01-01 time<2020-01-01"
	entry := serveUndatedFiles(t)
	for _, hasGateway := range []bool{false, true} {
		t.Run(fmt.Sprint("gateway=", hasGateway), func(t *testing.T) {
			t.Parallel()
			node := newRoutedEngine(t, entry, hasGateway)
			for text, expected := range map[string]struct{ matchCount, unreadCount int64 }{
				year:                         {1, 6},
				year + " zebra":              {1, 6},
				year + " extension:eml":      {1, 2},
				year + " unsearchable:false": {0, 0},
				"NOT time>=2010-01-01":       {0, 6},
				"time>=2020-01-01":           {9, 0},
			} {
				counts := countRows(t, node, text)
				assert.Equal(t, expected.matchCount, counts.Count, text)
				if assert.NotNil(t, counts.UnreadRowCount, text) {
					assert.Equal(t, expected.unreadCount, *counts.UnreadRowCount, text)
				}
			}
			exported, _ := exportUnreadRows(t, node, api.SearchRequest{Query: year})
			assert.Equal(t, map[string]int64{"damaged": 2, "image": 1, "too large": 1, "unsupported format": 1, "other": 1}, exported.CountsByReason)

			node = newRoutedEngine(t, entry+"\ndocument_dates: false", hasGateway)
			assert.Equal(t, new(int64(0)), countRows(t, node, year).UnreadRowCount)
		})
	}
}
