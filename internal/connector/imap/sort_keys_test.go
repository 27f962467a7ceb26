package imap

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestArrivalAfterTheYear9999RanksAsItsLastSecond(t *testing.T) {
	server := scriptedServer{
		uids:      []uint32{5, 6},
		editReply: strings.NewReplacer(`"01-Mar-2024 08:00:00 +0000"`, `"31-Dec-9999 23:00:00 -1200"`).Replace,
	}
	connector := server.openFolder(t, "", "sortable: true, time_source: arrival")
	for _, order := range []source.Order{source.OrderSource, source.OrderOldest, source.OrderNewest} {
		rows := conformance.ReadRows(t, connector, source.PageRequest{Order: order, Limit: 1, UsesContract: true})
		require.Len(t, rows, 2)
		for _, row := range rows {
			rowTime, _, err := row.GetTime()
			require.NoError(t, err)
			assert.Equal(t, time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC), rowTime)
		}
	}
}
