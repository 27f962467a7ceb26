//go:build connectors

package gateway_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// loadHourlyMail gives each of mailboxCount users 5 messages. The subject of each is its rank in newest.
func loadHourlyMail(server *testserver.Dovecot, mailboxCount int) (entry string) {
	const messageCount = 5
	ranks, names := rand.New(rand.NewPCG(1, 1)).Perm(mailboxCount*messageCount), make([]string, mailboxCount)
	for index := range names {
		var messages []string
		for _, rank := range ranks[index*messageCount:][:messageCount] {
			date := time.Unix(1_700_000_000-3600*int64(rank), 0).UTC().Format(time.RFC1123Z)
			messages = append(messages, fmt.Sprintf("Date: %s\r\nMessage-ID: <%d@example>\r\nSubject: %[2]d\r\n\r\nzebra\r\n", date, rank))
		}
		names[index] = fmt.Sprint("user", index)
		server.WriteMaildir(names[index], "INBOX", messages)
	}
	return server.SelectUser(testserver.MailMasterUsername).FormatEntry("*") + "sortable: true\nmailboxes: [" + strings.Join(names, ",") + "]\n"
}

func TestTokenSparesANextPageMostMailboxes(t *testing.T) {
	t.Parallel()
	const mailboxCount, pageSize = 150, 10
	server := testserver.StartDovecot(t, "service imap-login {\nprocess_limit = 300\n}")
	proxy := testserver.StartProxy(t, server.Address(), link.Settings{Off: true})
	entry := strings.Replace(loadHourlyMail(server, mailboxCount), server.Address(), proxy.Addr().String(), 1)
	for path, node := range openBothPaths(t, entry) {
		readPage := func(request *api.SearchRequest, pageIndex int) *engine.Page {
			page, err := node.Search(t.Context(), engine.Caller{}, request)
			require.NoError(t, err, path)
			require.Len(t, page.Rows, pageSize, path)
			for index, row := range page.Rows {
				require.Equal(t, fmt.Sprint(pageIndex*pageSize+index), describeMailRow(t, row), path)
			}
			return page
		}
		page := readPage(&api.SearchRequest{Query: "*", Order: api.OrderNewest, PageSize: new(pageSize)}, 0)
		for pageIndex := 1; pageIndex <= 5; pageIndex++ {
			proxy.AcceptedConnections.Store(0)
			page = readPage(&api.SearchRequest{PageToken: page.NextPageToken}, pageIndex)
			assert.Less(t, proxy.AcceptedConnections.Load(), int64(2*pageSize), "logins of page %d, %s", pageIndex, path)
		}
		previous := readPage(&api.SearchRequest{PageToken: page.PreviousPageToken}, 4)
		readPage(&api.SearchRequest{PageToken: previous.NextPageToken}, 5)
		reopened := readPage(&api.SearchRequest{PageToken: page.PageToken}, 5)
		proxy.AcceptedConnections.Store(0)
		readPage(&api.SearchRequest{PageToken: reopened.NextPageToken}, 6)
		assert.Less(t, proxy.AcceptedConnections.Load(), int64(2*pageSize), "logins after a bookmark, %s", path)
	}
}
