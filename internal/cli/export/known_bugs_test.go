package export

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestProductionHasTheNativesOfTheAttachmentsOfATicket(t *testing.T) {
	knownbug.Run(t, "attachments without a native: 1", func(t *testing.T) {
		f := newProductionFixture(t, 1, nil)
		f.setSourceInfo(api.SourceInfo{Fields: ticketFields}, api.StatusExhausted)
		f.handler.Rows[0].Fields = []byte(`{"attachments":["deal.txt"],"attachment_text":["kickback"]}`)
		assert.Empty(t, f.runExport().IncompleteReasons)
	})
}

func TestFirstCatchUpOfAnEarlierExportNoticesThatItsIDsWereRedefined(t *testing.T) {
	knownbug.Run(t, "the pass took the other record for an edit", func(t *testing.T) {
		f := newFixture(t, "rows.jsonl", 1)
		f.setSourceState("the table a", api.StatusExhausted)
		f.runExport()
		f.setSourceState("the table a#ids:1a1b2c3d", api.StatusExhausted)
		f.CatchUp, f.handler.Rows[0].Fields = true, []byte(`{"subject":"another record"}`)
		assert.EqualValues(t, 2, f.runExport().RowCount, "the pass took the other record for an edit")
	})
}

func TestReviewWithholdsACutRowWhoseTextWasRewritten(t *testing.T) {
	knownbug.Run(t, "the rewritten row was exported", func(t *testing.T) {
		f := newFixture(t, "rows.jsonl", 1)
		formatFields := func(word string) string {
			return `{"text":"` + strings.Repeat(word, maxUncutValueBytes) + `","truncated":true}`
		}
		f.handler.Rows[0].Fields = []byte(formatFields("privileged "))
		f.selectRows(`{"tags":["hot"],"source":"mail","id":"0","fields":`+formatFields("fee ")+`}`, "hot")
		assert.False(t, f.runExport().Complete, "the rewritten row was exported")
	})
}
