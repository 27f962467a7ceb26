//go:build connectors && browser

package web_test

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/emersion/go-imap/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

const liveMailbox = "Live"

// liveSource is a source whose rows the browser tests add and delete. Row number n has the time n days after 2024 began.
type liveSource struct {
	entry string
	// addRows and deleteRows take the numbers of the first and the last row.
	addRows, deleteRows func(first, last int)
	// The rows have the numbers deletedCount+1 to addedCount.
	deletedCount, addedCount int
}

// ServeHTTP deletes the `delete` oldest rows, or all if there are fewer, and then adds `add` rows.
func (s *liveSource) ServeHTTP(_ http.ResponseWriter, request *http.Request) {
	deleteCount, _ := strconv.Atoi(request.FormValue("delete"))
	deleteCount = min(deleteCount, s.addedCount-s.deletedCount)
	if deleteCount > 0 {
		s.deleteRows(s.deletedCount+1, s.deletedCount+deleteCount)
	}
	s.deletedCount += deleteCount
	addCount, _ := strconv.Atoi(request.FormValue("add"))
	s.addRows(s.addedCount+1, s.addedCount+addCount)
	s.addedCount += addCount
}

func createLiveTable(t *testing.T, postgres *testserver.Postgres) *liveSource {
	t.Helper()
	postgres.Execute(t, "CREATE TABLE live (id bigint PRIMARY KEY, title text, time timestamptz); CREATE INDEX ON live (time, id)")
	return &liveSource{
		entry: fmt.Sprintf("{name: live-table, type: postgres, dsn: '%s', table: live, id_column: id, fields: {title: {type: text}, time: {type: time}}}",
			postgres.FormatDSN("postgres")),
		addRows: func(first, last int) {
			postgres.Execute(t, fmt.Sprintf(
				"INSERT INTO live SELECT n, 'row ' || n, timestamptz '2024-01-01Z' + n * interval '24 hours' FROM generate_series(%d, %d) AS n", first, last))
		},
		deleteRows: func(first, last int) {
			postgres.Execute(t, fmt.Sprintf("DELETE FROM live WHERE id BETWEEN %d AND %d", first, last))
		},
	}
}

func createLiveMailbox(t *testing.T, server testserver.MailServer) *liveSource {
	t.Helper()
	return &liveSource{
		entry: strings.Replace(server.CreateMailbox(t, liveMailbox, nil), "name: imap", "name: live-mail\nsortable: true", 1),
		addRows: func(first, last int) {
			var messages []string
			for number := first; number <= last; number++ {
				date := time.Date(2024, time.January, 1+number, 0, 0, 0, 0, time.UTC).Format(time.RFC1123Z)
				messages = append(messages, fmt.Sprintf("From: dana@north.example\r\nSubject: row %d\r\nDate: %s\r\n\r\ntext\r\n", number, date))
			}
			server.CreateMailbox(t, liveMailbox, messages)
		},
		deleteRows: func(first, last int) {
			client := server.Connect(t)
			_, err := client.Select(liveMailbox, nil).Wait()
			require.NoError(t, err)
			uids := imap.UIDSet{{Start: imap.UID(first), Stop: imap.UID(last)}}
			flags := &imap.StoreFlags{Op: imap.StoreFlagsAdd, Silent: true, Flags: []imap.Flag{imap.FlagDeleted}}
			require.NoError(t, client.Store(uids, flags, nil).Close())
			require.NoError(t, client.Expunge().Close())
			assert.NoError(t, client.Logout().Wait())
		},
	}
}

// createFiledMailbox returns the entry of a source with two messages, and the handler that moves the first of them to
// another folder and copies the second.
func createFiledMailbox(t *testing.T, server testserver.MailServer) (string, http.HandlerFunc) {
	t.Helper()
	server.CreateMailbox(t, "Filed", nil)
	server.CreateMailbox(t, "Cases", []string{
		"From: dana@north.example\r\nSubject: moved\r\nMessage-ID: <1@north.example>\r\n\r\ntext\r\n",
		"From: dana@north.example\r\nSubject: copied\r\nMessage-ID: <2@north.example>\r\n\r\ntext\r\n",
	})
	return strings.Replace(server.FormatEntry("*"), "name: imap", "name: filed", 1), func(http.ResponseWriter, *http.Request) {
		client := server.Connect(t)
		_, selectErr := client.Select("Cases", nil).Wait()
		_, moveErr := client.Move(imap.UIDSetNum(1), "Filed").Wait()
		_, copyErr := client.Copy(imap.UIDSetNum(2), "Filed").Wait()
		assert.NoError(t, errors.Join(selectErr, moveErr, copyErr, client.Logout().Wait()))
	}
}
