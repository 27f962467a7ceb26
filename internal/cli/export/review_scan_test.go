package export

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
)

func TestReviewReadsNoAttachmentOfARowWithoutTheTag(t *testing.T) {
	t.Parallel()
	const rowCount = maxScanCount*maxLookupCount + 1
	f := newFixture(t, "rows.jsonl", rowCount)
	f.handler.SourceList = []api.SourceInfo{{Name: "mail", Fields: ticketFields}}
	var review strings.Builder
	for _, row := range f.handler.Rows {
		fmt.Fprintf(&review, `{"source":"mail","id":%q,"tags":["hot"]}`, row.ID)
	}
	f.selectRows(review.String(), "hot")
	assert.EqualValues(t, rowCount, f.runExport().RowCount)
	for _, request := range f.handler.ListRequests() {
		assert.NotEqual(t, "*"+anyAttachments, request.Query)
	}
}
