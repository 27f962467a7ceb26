//go:build connectors

package imap

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// fetchProfiledRows returns a reply and the number of its consecutive round trips.
func fetchProfiledRows(t *testing.T, connector source.Connector, request source.PageRequest) ([]conformance.Row, source.Cursor, int) {
	var recorder profile.Source
	rows, next, err := conformance.FetchRows(profile.NewContext(t.Context(), &recorder), connector, request)
	require.NoError(t, err)
	totals := recorder.GetTotals()
	require.Positive(t, totals.ByteCount)
	return rows, next, int(totals.RoundTripCount)
}

func withLocators(request source.PageRequest, rows []conformance.Row) source.PageRequest {
	for _, row := range rows {
		request.Locators = append(request.Locators, row.Locator)
	}
	return request
}

func (f fixture) testLocators(t *testing.T) {
	forwarded := formatMultipart("a", "\r\nzebra", "Content-Type: message/rfc822\r\n\r\nSubject: inner\r\n\r\nokapi", "\r\na footer")
	large := formatMultipart("a", "\r\n"+strings.Repeat("a line\r\n", 10_000), formatTextAttachment("a.txt", "zebra"))
	single := f.CreateMailbox(t, "Located", append(generateMessages("zebra ", 3), forwarded, large))
	f.CreateMailbox(t, "Other", nil)
	var checksAfterMove []func()
	for _, entry := range []string{single, f.FormatEntry("*")} {
		connector := openConnector(t, entry)
		for _, text := range []string{"*", "zebra"} {
			request := conformance.NewRequest(t, connector, text)
			rows := conformance.ListMatches(t, connector, request)
			require.Len(t, rows, 5)
			conformance.CheckLocators(t, connector, request, rows, rows)
			_, _, roundTripCount := fetchProfiledRows(t, connector, withLocators(request, rows))
			assert.Equal(t, 1, roundTripCount, text)
			checksAfterMove = append(checksAfterMove, func() { conformance.CheckLocators(t, connector, request, rows, rows[1:]) })
		}
	}
	f.moveMessages(t, "Located", "Other", 1)
	for _, check := range checksAfterMove {
		check()
	}

	onlyFolder, allFolders := openConnector(t, single), openConnector(t, f.FormatEntry("*"))
	byName := conformance.NewRequest(t, allFolders, "folder:Located")
	oldRows, namedRows := conformance.ReadRows(t, onlyFolder, source.PageRequest{}), conformance.ReadRows(t, allFolders, byName)
	require.NoError(t, f.Connect(t).Rename("Located", "Renamed", nil).Wait())
	f.CreateMailbox(t, "Located", generateMessages("new", 5))
	conformance.CheckLocators(t, onlyFolder, source.PageRequest{}, oldRows, nil)
	conformance.CheckLocators(t, allFolders, byName, namedRows, nil)
}

// loadMailboxes gives each of three users 2,400 messages in two folders, and returns the source entry.
func loadMailboxes(server *testserver.Dovecot) string {
	for _, name := range []string{"ann", "bob", "cy"} {
		server.WriteMaildir(name, "INBOX", generateArchive(1700, 0))
		server.WriteMaildir(name, "Sent", generateArchive(700, 0))
	}
	return server.SelectUser(testserver.MailMasterUsername).FormatEntry("*") + "mailboxes: [ann, bob, cy]\n"
}

// openWarmConnector returns a connector whose warmCount connections reach server over a link with a delay. Requests
// that are sent together must overlap to count as one round trip.
func openWarmConnector(t *testing.T, server *testserver.Dovecot, entry string, warmCount int) *connector {
	proxy := testserver.StartProxy(t, server.Address(), link.Settings{RoundTrip: 150 * time.Millisecond})
	opened := openConnector(t, strings.Replace(entry, server.Address(), proxy.Addr().String(), 1)).(*connector)
	go opened.KeepWarm(t.Context())
	require.Eventually(t, func() bool {
		idleCount := 0
		for _, login := range opened.listLogins(t.Context()) {
			opened.pools.GetPool(login).VisitIdle(func(*session) { idleCount++ })
		}
		return idleCount == warmCount
	}, time.Minute, 10*time.Millisecond)
	return opened
}

// checkRoundTrips reads the first pages of a search that has rowCount rows, and their locators.
func checkRoundTrips(t *testing.T, opened *connector, request source.PageRequest, rowCount int) {
	const maxPageCount = 8
	for pageIndex := 0; pageIndex == 0 || request.Cursor.Valid && pageIndex < maxPageCount; pageIndex++ {
		rows, next, roundTripCount := fetchProfiledRows(t, opened, request)
		maxRoundTripCount := 1
		if pageIndex == 0 {
			maxRoundTripCount++
		} else if request.Order != source.OrderSource && !next.Valid {
			maxRoundTripCount += 2 // This page finds too few matches in its period, and searches the remainder.
		}
		assert.LessOrEqual(t, roundTripCount, maxRoundTripCount, "page %d", pageIndex)
		require.Len(t, rows, min(request.Limit, rowCount), "page %d", pageIndex)
		rowCount -= len(rows)
		located, _, roundTripCount := fetchProfiledRows(t, opened, withLocators(request, rows))
		assert.ElementsMatch(t, conformance.ListIDs(rows), conformance.ListIDs(located))
		assert.Equal(t, 1, roundTripCount, "locators of page %d", pageIndex)
		request.Cursor = next
	}
	assert.True(t, rowCount == 0 || request.Cursor.Valid, "the walk ends early")
}

func TestNextPageTakesOneRoundTrip(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t, "mail_max_userip_connections = 100", "default_process_limit = 500")
	mailboxes, account := loadMailboxes(server), server.SelectUser("ann")
	const period = "time>=2020-09-15 time<2020-09-17"
	for _, test := range []struct {
		entry, text         string
		warmCount, rowCount int
	}{
		{mailboxes, "from:user07@example.com", 9, 360},
		{mailboxes, "participants:user07@example.com time>=2020-09-15", 9, 312},
		{mailboxes, "*", 9, 7200},
		{mailboxes, period, 9, 1200},
		{account.FormatEntry("INBOX"), "*", 2, 1700},
		{account.FormatEntry("*"), period, 3, 400},
		{account.FormatEntry("INBOX") + "time_source: arrival", "from:user07@example.com", 2, 85},
	} {
		for _, order := range allOrders {
			t.Run(string(order)+" "+test.text, func(t *testing.T) {
				t.Parallel()
				opened := openWarmConnector(t, server, test.entry, test.warmCount)
				request := conformance.NewRequest(t, opened, test.text)
				request.Order, request.Limit, request.UsesContract = order, 50, true
				request.MaxHintBytes = opened.capabilities.MaxHintBytes
				checkRoundTrips(t, opened, request, test.rowCount)
			})
		}
	}
}

// TestReplyDoesNotDependOnTheConnection compares a connector whose connections know earlier states with a new one.
func TestReplyDoesNotDependOnTheConnection(t *testing.T) {
	t.Parallel()
	account := fixture{testserver.StartDovecot(t, "mail_max_userip_connections = 100").MailServer}
	entry := account.FormatEntry("*") + "search_window: 2"
	warm := openConnector(t, entry)
	for index := range 12 {
		account.CreateMailbox(t, fmt.Sprint("folder", index%4), generateMessages(fmt.Sprint(index, "x"), 3+5*index))
		request := conformance.NewRequest(t, warm, []string{"*", "from:user1@example.com"}[index%2])
		request.Order = allOrders[index%3]
		request.Limit = 20
		cold := openConnector(t, entry)
		for isFirst := true; isFirst || request.Cursor.Valid; isFirst = false {
			expected, expectedNext, _ := fetchProfiledRows(t, cold, request)
			rows, next, _ := fetchProfiledRows(t, warm, request)
			require.Equal(t, expected, rows)
			require.Equal(t, expectedNext, next)
			request.Cursor = next
		}
	}
}

type countingAccount struct{ byteCount atomic.Int64 }

func (a *countingAccount) Reserve(byteCount int) error {
	a.byteCount.Add(int64(byteCount))
	return nil
}

func TestScanStreamsItsMessages(t *testing.T) {
	t.Parallel()
	const messageCount, messageBytes = 1200, 50_000
	server := testserver.StartDovecot(t)
	messages := slices.Repeat([]string{"Subject: log\r\n\r\n" + strings.Repeat("one line\r\n", messageBytes/10)}, messageCount)
	messages[700] += "zebra"
	server.WriteMaildir(server.Username, "INBOX", messages)
	connector := openConnector(t, server.FormatEntry("INBOX"))

	var (
		account  countingAccount
		recorder profile.Source
		matchIDs []string
	)
	request := conformance.NewRequest(t, connector, "zebra")
	request.Limit = defaultMaxLimit
	request.Memory = &account
	next, err := connector.FetchPage(profile.NewContext(t.Context(), &recorder), request, func(row *source.Row) error {
		if !row.Excluded {
			matchIDs = append(matchIDs, string(row.ID))
		}
		return nil
	})
	require.NoError(t, err)
	assert.False(t, next.Valid)
	assert.Equal(t, []string{"701"}, matchIDs)
	assert.EqualValues(t, 1, recorder.GetTotals().RoundTripCount)
	assert.Less(t, account.byteCount.Load(), int64(messageCount*messageBytes/3))

	// Rows that match end a reply at a size that does not depend on the order in which they were parsed.
	request = conformance.NewRequest(t, connector, "line")
	request.Limit = 300
	for range 3 {
		rows, _, _ := fetchProfiledRows(t, connector, request)
		assert.Len(t, rows, maxBatchCost/rowCostFactor/len(rows[0].JSON))
	}
}
