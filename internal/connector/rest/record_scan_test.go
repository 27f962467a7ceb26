package rest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

func TestOriginalIsServedWhereOnlyAScanFindsItsRow(t *testing.T) {
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if strings.HasPrefix(request.URL.Path, "/files/") {
			return object{"original": request.URL.Path}
		}
		return object{"rows": sliceWindow(listRange(1, 300), readInteger(request, "offset"), readInteger(request, "limit"))}
	})
	ignoredIDPaging := strings.Replace(offsetPaging, "{limit:", `{number: "{id.eq}", limit:`, 1)
	for _, paging := range []string{offsetPaging, ignoredIDPaging} {
		entry := paging + plainResponse + titleEntry + "content: {path: \"/files/{row.id}\"}\n"
		opened := openConnector(t, mock.url, entry+"max_page_size: 10\n")
		require.True(t, opened.Capabilities().HasContent)
		_, body := readContent(t, opened, "25")
		assert.Contains(t, body, "/files/25")
		_, err := opened.(source.RecordReader).OpenContent(t.Context(), "300")
		require.ErrorContains(t, err, "not in the first 20 replies")
		_, err = openConnector(t, mock.url, entry).(source.RecordReader).OpenContent(t.Context(), "301")
		require.ErrorIs(t, err, source.ErrRecordNotFound)
	}
}
