//go:build connectors

package imap

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// generateGuessedMail has matches of from:dana@example.com that the server's search omits, other messages that it finds,
// and messages that need more than the first FETCH.
func generateGuessedMail(messageCount int) []string {
	messages := generateArchive(messageCount, 0)
	for index := 0; index < messageCount; index += 3 {
		header, _, _ := strings.Cut(messages[index], "\r\n\r\n")
		from := []string{"dana@example.com", "dana@example.com.other.example", "=?x-unknown?Q?dana?= <DANA@example.com>", "d\u0430na@example.com"}
		body := []string{
			"\r\nplain", "Content-Type: multipart/alternative; boundary=a\r\n\r\n--a\r\n\r\nfirst\r\n--a\r\nContent-Type: text/html\r\n\r\n<p>second\r\n--a--",
			"\r\n" + strings.Repeat("a long line\r\n", 6000),
		}
		header = strings.Replace(header, fmt.Sprintf("user%02d@example.com", index%20), from[index/3%4], 1)
		messages[index] = header + "\r\n" + body[index/3%3]
	}
	return messages
}

// The rows of a page that guesses its bodies equal those of their locators, which are downloaded on their own.
func TestGuessedBodiesGiveTheSameRows(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t)
	server.WriteMaildir(server.Username, "INBOX", generateGuessedMail(240))
	server.WriteMaildir(server.Username, "Sent", generateGuessedMail(60))
	connector, unpushed := openConnector(t, server.FormatEntry("*")), openConnector(t, server.FormatEntry("*")+"server_search: none")
	for _, text := range []string{"from:dana@example.com", "from:dana@example.com second", "time:2020-09-14"} {
		for _, order := range allOrders {
			request := conformance.NewRequest(t, connector, text)
			request.Order, request.Limit, request.UsesContract = order, 7, true
			rows := conformance.ListMatches(t, connector, request)
			require.NotEmpty(t, rows)
			assert.ElementsMatch(t, conformance.SearchIDs(t, unpushed, text), conformance.ListIDs(rows), "%s in order %s", text, order)
			conformance.CheckLocators(t, connector, request, rows, rows)
		}
	}
}

// Dovecot ends the connection at a message whose file it cannot read, although it has cached the header fields.
func TestUnreadableGuessFailsNoPage(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t)
	directory := server.WriteMaildir(server.Username, "INBOX", generateArchive(200, 0))
	connector := openConnector(t, server.FormatEntry("INBOX"))
	request := conformance.NewRequest(t, connector, "from:user07@example.com")
	request.Order, request.Limit = source.OrderSource, 3
	expected := conformance.ListIDs(conformance.ReadRows(t, connector, request))
	paths, err := filepath.Glob(filepath.Join(directory, "1000000087.*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	require.NoError(t, os.Chmod(paths[0], 0))
	assert.Equal(t, expected, conformance.ListIDs(conformance.ReadRows(t, connector, request)))
}
