//go:build connectors

package imap

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestConnectionWithAStaleOpenFolderKeepsThePosition(t *testing.T) {
	f := fixture{testserver.StartDovecot(t).MailServer}
	for _, name := range []string{"A", "B", "C"} {
		f.CreateMailbox(t, name, generateMessages(name, 3))
	}
	entry := f.FormatEntry("*") + "limits: {max_concurrency: 1}"
	idle, active := openConnector(t, entry), openConnector(t, entry)
	rowsByOrder, folders := startWalks(t, active, 1)
	// This request leaves the first folder open.
	request := newResumeRequest(source.OrderSource, rowsByOrder[source.OrderSource])
	_, _, err := conformance.FetchRows(t.Context(), idle, source.PageRequest{Locators: []string{rowsByOrder[source.OrderSource][0].Locator}})
	require.NoError(t, err)

	f.moveMessages(t, folders[2], folders[0], 1)
	rows, err := readRemainder(t, active, request)
	require.NoError(t, err)
	require.Len(t, rows, 8)
	rows, err = readRemainder(t, idle, newResumeRequest(source.OrderSource, rows))
	require.NoError(t, err)
	assert.Empty(t, rows)
}

// A connection is told nothing of a message that arrives in its open folder and leaves it again between two requests.
func TestMoveOutOfAStaleOpenFolderIsDetected(t *testing.T) {
	const folderCount, messagesPerFolder = maxGrownCount + 3, 3
	server := testserver.StartDovecot(t).MailServer
	for _, finishedCount := range []int{folderCount - 2, folderCount - 1} {
		f := fixture{server.SelectUser(fmt.Sprint("finished", finishedCount))}
		for index := range folderCount {
			name := fmt.Sprint("F", index)
			f.CreateMailbox(t, name, generateMessages(name, messagesPerFolder))
		}
		entry := f.FormatEntry("*") + "limits: {max_concurrency: 1}"
		idle, active := openConnector(t, entry), openConnector(t, entry)
		rows := conformance.ReadRows(t, idle, source.PageRequest{})
		folders := slices.Compact(listMember(t, rows, fieldFolder))
		// This request leaves the last folder open.
		_, _, err := conformance.FetchRows(t.Context(), idle, source.PageRequest{Locators: []string{rows[len(rows)-1].Locator}})
		require.NoError(t, err)
		f.moveMessages(t, folders[0], folders[folderCount-1], 1)
		rows = conformance.ReadRows(t, active, source.PageRequest{})[:finishedCount*messagesPerFolder]

		f.moveMessages(t, folders[folderCount-1], folders[0], messagesPerFolder+1)
		for index := range maxGrownCount {
			f.moveMessages(t, folders[index], folders[index+1], 2)
		}
		remainder := conformance.ReadRows(t, idle, newResumeRequest(source.OrderSource, rows))
		assert.Contains(t, listMember(t, remainder, "subject"), folders[0]+"0", "after %d folders", finishedCount)
		assert.Subset(t, conformance.ListIDs(remainder), conformance.ListIDs(conformance.ReadRows(t, active, source.PageRequest{})))
		for _, id := range conformance.ListIDs(rows) {
			assert.NotContains(t, conformance.ListIDs(selectUnmarked(remainder)), id)
		}
	}
}
