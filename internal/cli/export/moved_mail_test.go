package export

import (
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

// The node refuses a second request of the user while the first stream is open, as under a user_limits.max_concurrency of 1.
func TestExportClosesItsStreamForALookupThatTheNodeRefuses(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 3)
	f.Request.Order = api.OrderInterleave
	rows := f.handler.Rows
	rows[0], rows[1] = newMailRow("0", "copied"), newMailRow("1", "copied")
	streamClosed := make(chan struct{})
	f.handler.Intercept(func(writer http.ResponseWriter, request *http.Request) {
		defer close(streamClosed)
		apitest.Reply(api.ExportLine{Row: &rows[0]}, api.ExportLine{Row: &rows[1]}, api.ExportLine{PageToken: apitest.FormatToken(2)})(writer, request)
		assert.NoError(t, http.NewResponseController(writer).Flush())
		<-request.Context().Done()
	})
	var lookupCount atomic.Int64
	f.overridePath("/v1/search", func(writer http.ResponseWriter, request *http.Request) {
		if lookupCount.Add(1) == 1 {
			apitest.Reply(overloaded)(writer, request)
			return
		}
		<-streamClosed
		apitest.Reply(api.Page{Rows: rows[:1], PageInfo: api.PageInfo{PageToken: apitest.FormatToken(0), StopReason: api.StopEnd, Complete: true}})(writer, request)
	})
	manifest := f.runExport()
	assert.EqualValues(t, 3, manifest.RowCount)
	assert.Zero(t, manifest.MayRepeatRowCount)
}
