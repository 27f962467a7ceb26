//go:build connectors

package imap

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestDeliveredMessageThatMovesAheadIsMarked(t *testing.T) {
	knownbug.Run(t, `repeats without may_repeat`, func(t *testing.T) {
		f := fixture{testserver.StartDovecot(t).MailServer}
		for _, name := range []string{"A", "B"} {
			f.CreateMailbox(t, name, generateMessages(name, 3))
		}
		connector := openConnector(t, f.FormatEntry("*"))
		rowsByOrder, folders := startWalks(t, connector, 2)
		f.moveMessages(t, folders[0], folders[1], 1)
		request := newResumeRequest(source.OrderSource, rowsByOrder[source.OrderSource])
		for request.Limit = 10; request.Cursor.Valid; {
			next, err := connector.FetchPage(t.Context(), request, func(row *source.Row) error {
				assert.True(t, row.MayRepeat || string(row.GetValue("subject")) != `"`+folders[0]+`0"`, "row %s repeats without may_repeat", row.ID)
				return nil
			})
			require.NoError(t, err)
			request.Cursor = next
		}
	})
}
