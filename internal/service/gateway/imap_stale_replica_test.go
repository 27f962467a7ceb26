//go:build connectors

package gateway_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestReplicaWithAnEarlierListOfMailboxesOmitsNoMailbox(t *testing.T) {
	knownbug.Run(t, "the earlier replica omits a mailbox with no sign", func(t *testing.T) {
		entry := loadHourlyMail(testserver.StartDovecot(t), 3)
		remote := startSite(t, 1, entry)
		earlierEntry := nameLinePattern.ReplaceAllString(strings.Replace(entry, ",user2", "", 1), "name: a")
		earlier, err := loadGateway(t, "", earlierEntry, io.Discard)
		require.NoError(t, err)
		var isEarlier atomic.Bool
		remote.intercept.Store(new(func(_ int, writer http.ResponseWriter, request *http.Request, next http.Handler) {
			if isEarlier.Load() {
				next = earlier
			}
			next.ServeHTTP(writer, request)
		}))
		node := newEngine(t, remote.entries...)
		request := api.SearchRequest{PageToken: fetchPage(t, node, api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(2)}).NextPageToken}
		expected, _, err := readRemainingRows(t, node, request)
		require.NoError(t, err)
		isEarlier.Store(true)
		if rows, unverifiedSources, err := readRemainingRows(t, node, request); !isReconfigured(err) && len(unverifiedSources) == 0 {
			require.NoError(t, err)
			assert.Equal(t, listRowIDs(expected), listRowIDs(rows), "the earlier replica omits a mailbox with no sign")
		}
	})
}
