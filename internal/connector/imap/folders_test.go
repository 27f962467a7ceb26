//go:build connectors

package imap

import (
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-imap/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// generateMessages returns messages whose subjects and ids are prefix and a number. Their dates are shared and unordered.
func generateMessages(prefix string, count int) (messages []string) {
	for index := range count {
		date := time.Date(2024, time.March, 1+index*7%11, 0, 0, 0, 0, time.UTC).Format(time.RFC1123Z)
		messages = append(messages, fmt.Sprintf("Message-ID: <%s%d@example.com>\r\nFrom: user%d@example.com\r\nDate: %s\r\nSubject: %[1]s%[2]d\r\n\r\nbody\r\n",
			prefix, index, index%3, date))
	}
	return messages
}

func (f fixture) testAllFolders(t *testing.T) {
	names := []string{"INBOX", "Sent Items", "Entwürfe & mehr", "Archive", "NIL"}
	messagesByName := map[string][]string{"Empty": nil}
	for index, document := range conformance.ListDocuments() {
		name := names[index*index%7]
		if index%9 == 0 {
			name = names[index/9%len(names)]
		}
		messagesByName[name] = append(messagesByName[name], document.FormatMessage())
	}
	for name, messages := range messagesByName {
		f.CreateMailbox(t, name, messages)
	}
	subject := conformance.NewSubject(t, Open, f.FormatEntry("*")+"sortable: true\nsearch_window: 30")
	subject.IsSlow = true
	if f.isCyrus() {
		// TestDiscoveredMailboxes covers its time orders.
		subject.Settings = conformance.NewSubject(t, Open, f.FormatEntry("*")).Settings
	}
	conformance.Run(t, subject)
	connector := subject.OpenConnector(t)
	assert.LessOrEqual(t, max(connector.Capabilities().MaxCursorBytes, connector.Capabilities().MaxTimeCursorBytes), 24)
	for _, name := range names {
		rows := conformance.ReadRows(t, connector, conformance.NewRequest(t, connector, fmt.Sprintf("folder:%q", name)))
		assert.Equal(t, slices.Repeat([]string{name}, len(messagesByName[name])), listMember(t, rows, fieldFolder))
	}
	rows := conformance.ReadRows(t, openConnector(t, f.FormatEntry("*")+"exclude_folders: [Archive, inbox]"), source.PageRequest{})
	assert.Len(t, rows, len(conformance.ListDocuments())-len(messagesByName["Archive"])-len(messagesByName["INBOX"]))
}

func (f fixture) moveMessages(t *testing.T, from, to string, uids ...imap.UID) {
	client := f.Connect(t)
	_, err := client.Select(from, nil).Wait()
	require.NoError(t, err)
	_, err = client.Move(imap.UIDSetNum(uids...), to).Wait()
	require.NoError(t, err)
	require.NoError(t, client.Logout().Wait())
}

// startWalks reads rowCount rows in each order. It returns the folders in the order of OrderSource.
func startWalks(t *testing.T, connector source.Connector, rowCount int) (rowsByOrder map[source.Order][]conformance.Row, folders []string) {
	rowsByOrder = map[source.Order][]conformance.Row{}
	for _, order := range allOrders {
		rows := conformance.ReadRows(t, connector, source.PageRequest{Order: order})
		rowsByOrder[order] = rows[:rowCount]
		if order == source.OrderSource {
			folders = slices.Compact(listMember(t, rows, fieldFolder))
		}
	}
	return rowsByOrder, folders
}

func newResumeRequest(order source.Order, rows []conformance.Row) source.PageRequest {
	return source.PageRequest{Order: order, Limit: 7, Cursor: source.NewCursor(rows[len(rows)-1].Cursor)}
}

// testFolderChanges renames, creates and fills folders on both sides of the cursor.
func (f fixture) testFolderChanges(t *testing.T) {
	var expected []string
	for _, name := range []string{"A", "B", "C", "D", "E"} {
		f.CreateMailbox(t, name, generateMessages(name, 10))
		for index := range 10 {
			expected = append(expected, fmt.Sprint(name, index))
		}
	}
	connector := openConnector(t, f.FormatEntry("*"))
	rowsByOrder, folders := startWalks(t, connector, 25)

	f.CreateMailbox(t, "New", nil)
	f.moveMessages(t, folders[4], folders[0], 1, 2)
	f.moveMessages(t, folders[2], folders[1], 9)
	f.moveMessages(t, folders[3], "New", 5)
	client := f.Connect(t)
	for _, index := range []int{0, 2, 3} {
		require.NoError(t, client.Rename(folders[index], fmt.Sprint("Renamed", 9-index), nil).Wait())
	}
	f.CreateMailbox(t, folders[2], nil)
	for order, rows := range rowsByOrder {
		for _, resumed := range []source.Connector{connector, openConnector(t, f.FormatEntry("*"))} {
			all := slices.Concat(rows, conformance.ReadRows(t, resumed, newResumeRequest(order, rows)))
			assert.ElementsMatch(t, expected, listMember(t, all, "subject"), order)
		}
	}
}

// testManyMoves changes more finished folders than a cursor can tell apart.
func (f fixture) testManyMoves(t *testing.T) {
	for name := range strings.FieldsSeq("A B C D E F") {
		f.CreateMailbox(t, name, generateMessages(name, 5))
	}
	connector := openConnector(t, f.FormatEntry("*"))
	rowsByOrder, folders := startWalks(t, connector, 22)
	request := newResumeRequest(source.OrderSource, rowsByOrder[source.OrderSource])
	for _, name := range folders[:4] {
		f.CreateMailbox(t, name, generateMessages("new", 1))
	}
	assert.Len(t, conformance.ReadRows(t, connector, request), 8, "new mail alone loses nothing")

	f.moveMessages(t, folders[5], folders[0], 1)
	request.Limit = 100
	rows, next, err := conformance.FetchRows(t.Context(), connector, request)
	require.NoError(t, err)
	assert.Len(t, rows, 7)
	rows = conformance.ReadRows(t, connector, source.PageRequest{Cursor: next})
	assert.Contains(t, listMember(t, rows, "subject"), folders[5]+"0")
	assert.Equal(t, conformance.ListIDs(conformance.ReadRows(t, connector, source.PageRequest{})), conformance.ListIDs(rows))
	assert.Empty(t, selectUnmarked(rows))
}

// testLongTimeOrder has more messages than one request downloads the dates of, with bursts, gaps, outliers and copies.
func (f fixture) testLongTimeOrder(t *testing.T, server *testserver.Dovecot) {
	random := rand.New(rand.NewPCG(3, 4))
	messages := make([]string, 10_000)
	for index := range messages {
		year := []int{1970, 1999, 2024, 2024, 2024, 2024, 2024, 2069}[random.IntN(8)]
		date := time.Date(year, time.January, 1, 0, 1+random.IntN(1+random.IntN(300_000)), 0, 0, time.UTC).In(time.FixedZone("", 3600*(random.IntN(47)-23)))
		messages[index] = fmt.Sprintf("Message-ID: <%d>\r\nFrom: user%d@example.com\r\nDate: %s\r\n\r\nbody\r\n", index, index%100, date.Format(time.RFC1123Z))
	}
	server.WriteMaildir(f.Username, "INBOX", messages)
	server.WriteMaildir(f.Username, "Copies", messages[:500])
	for folder, expectedCount := range map[string]int{"INBOX": 10_000, "*": 10_500} {
		connector := openConnector(t, f.FormatEntry(folder)+"search_window: 300\nmax_page_size: 400")
		for text, divisor := range map[string]int{"*": 1, "from:user77@example.com": 100} {
			request := conformance.NewRequest(t, connector, text)
			request.Order = source.OrderOldest
			oldest := conformance.ReadRows(t, connector, request)
			require.Len(t, conformance.ListIDs(oldest), expectedCount/divisor, "%s in %s", text, folder)
			assert.IsNonDecreasing(t, listMember(t, oldest, "time"))
			slices.Reverse(oldest)
			request.Order = source.OrderNewest
			assert.Equal(t, conformance.ListIDs(oldest), conformance.ListIDs(conformance.ReadRows(t, connector, request)))
		}
	}
}

func (f fixture) testRefusedFolder(t *testing.T, server *testserver.Dovecot) {
	directory := filepath.Dir(server.WriteMaildir(f.Username, "Locked", generateMessages("a", 1)))
	require.NoError(t, os.Chmod(directory, 0))
	defer func() { require.NoError(t, os.Chmod(directory, 0o700)) }()
	connector := openConnector(t, f.FormatEntry("*"))
	rows := conformance.ReadRows(t, connector, source.PageRequest{})
	require.Equal(t, []string{"Locked"}, listMember(t, rows, "folder"))
	assert.JSONEq(t, `["folder: refused by the server"]`, string(rows[0].GetValue("unsearchable_parts")))
	assert.Contains(t, connector.(source.Diagnoser).Diagnose(t.Context(), nil)[0].Message, `folder "Locked"`)
	assert.Empty(t, conformance.ReadRows(t, openConnector(t, f.FormatEntry("*")+"exclude_folders: [Locked]"), source.PageRequest{}))
}

func (f fixture) testDiagnose(t *testing.T) {
	sent, archive := f.CreateMailbox(t, "Sent", generateMessages("a", 2)), f.CreateMailbox(t, "Archive", generateMessages("b", 3))
	diagnose := func(entry string, others ...source.Connector) []source.Finding {
		return openConnector(t, entry).(source.Diagnoser).Diagnose(t.Context(), others)
	}
	assert.Equal(t, []source.Finding{{
		Message: `no source covers these folders of the account: "Archive" (3 messages), "Sent" (2 messages); a url that ends in /* covers all`,
	}}, diagnose(f.FormatEntry(""), openConnector(t, f.SelectUser("other").FormatEntry("*"))))
	assert.Empty(t, diagnose(f.FormatEntry(""), openConnector(t, sent), openConnector(t, archive)))
	assert.Empty(t, diagnose(f.FormatEntry("*")))
}
