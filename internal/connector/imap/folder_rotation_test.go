//go:build connectors

package imap

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/emersion/go-imap/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// readServerContent returns the UIDVALIDITY and the messages of each folder, as a new connection sees them.
func (f fixture) readServerContent(t *testing.T) map[string][]string {
	client, contentByFolder := f.Connect(t), map[string][]string{}
	folders, err := client.List("", "*", nil).Collect()
	require.NoError(t, err)
	for _, listed := range folders {
		state, err := client.Select(listed.Mailbox, &imap.SelectOptions{ReadOnly: true}).Wait()
		require.NoError(t, err)
		content := []string{fmt.Sprint(state.UIDValidity)}
		options := &imap.FetchOptions{UID: true, Flags: true, BodySection: []*imap.FetchItemBodySection{{Peek: true}}}
		messages, err := client.Fetch(imap.UIDSet{{Start: 1}}, options).Collect()
		require.NoError(t, err)
		for _, stored := range messages {
			content = append(content, fmt.Sprintf("%d %v %s", stored.UID, stored.Flags, stored.BodySection[0].Bytes))
		}
		contentByFolder[listed.Mailbox] = content
	}
	require.NoError(t, client.Logout().Wait())
	return contentByFolder
}

// rotateJournal renames the folder Journal, creates it again with 2 messages, and returns the content of the server.
func (f fixture) rotateJournal(t *testing.T) map[string][]string {
	// Dovecot identifies an index by the second of its creation.
	time.Sleep(1100 * time.Millisecond)
	require.NoError(t, f.Connect(t).Rename("Journal", "Journal-2024", nil).Wait())
	f.CreateMailbox(t, "Journal", generateMessages("new", 2))
	return f.readServerContent(t)
}

// Dovecot resets the index of a folder at almost any command of a connection that has selected an earlier folder of that name.
func TestReadingARotatedFolderLeavesTheServerUnchanged(t *testing.T) {
	t.Parallel()
	readByName := map[string]func(*testing.T, *connector, []conformance.Row){
		"search": func(*testing.T, *connector, []conformance.Row) {},
		"ping": func(t *testing.T, opened *connector, _ []conformance.Row) {
			_, err := runOperation(t.Context(), opened.newRequest(source.PageRequest{}), mailbox{}, func(o *operation) (any, error) { return nil, o.Ping(o.ctx) })
			assert.NoError(t, err)
		},
		"locators": func(t *testing.T, opened *connector, rows []conformance.Row) {
			_, _, err := conformance.FetchRows(t.Context(), opened, withLocators(source.PageRequest{}, rows))
			assert.NoError(t, err)
		},
	}
	for name, settings := range map[string][]string{
		"mdbox": {"mail_location = mdbox:~/mail"}, "sdbox": {"mail_location = sdbox:~/mail"},
		"without UNSELECT": {"mail_location = mdbox:~/mail", "imap_capability = IMAP4rev1", "imap_id_send ="},
	} {
		server := testserver.StartDovecot(t, settings...)
		for index, folderName := range []string{"Journal", "*"} {
			startCase := func(t *testing.T, caseName string) (fixture, *connector) {
				t.Parallel()
				f := fixture{server.SelectUser(fmt.Sprint(caseName, index))}
				f.CreateMailbox(t, "Journal", generateMessages("old", 3))
				return f, openConnector(t, f.FormatEntry(folderName)+"limits: {max_concurrency: 1}").(*connector)
			}
			for readName, read := range readByName {
				t.Run(fmt.Sprint(name, " ", folderName, " ", readName), func(t *testing.T) {
					f, opened := startCase(t, readName)
					rows := conformance.ReadRows(t, opened, source.PageRequest{})
					expected := f.rotateJournal(t)
					read(t, opened, rows)
					for _, order := range allOrders {
						assert.Len(t, conformance.ReadRows(t, opened, source.PageRequest{Order: order}), 2+3*index, order)
					}
					assert.Equal(t, expected, f.readServerContent(t))
				})
			}
			t.Run(fmt.Sprint(name, " ", folderName, " between round trips"), func(t *testing.T) {
				f, opened := startCase(t, "request")
				var expected map[string][]string
				_, err := runOperation(t.Context(), opened.newRequest(source.PageRequest{}), mailbox{}, func(o *operation) (any, error) {
					folders, err := o.listFolders()
					for range 2 {
						if err == nil {
							err = o.runSteps(o.listSearchSteps(o.listWholeFolders(folders, o.Filter))...)
						}
						if expected == nil {
							expected = f.rotateJournal(t)
						}
					}
					return nil, err
				})
				require.NoError(t, err)
				assert.Equal(t, expected, f.readServerContent(t))
			})
		}
	}
}

func TestFolderThatReplacesAnEmptyOneIsSearched(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t)
	for index, folderName := range []string{"Current", "*"} {
		f := fixture{server.SelectUser(fmt.Sprint("user", index))}
		f.CreateMailbox(t, "Current", generateMessages("old", 1))
		f.CreateMailbox(t, "Incoming", nil)
		opened := openConnector(t, f.FormatEntry(folderName)+"limits: {max_concurrency: 1}")
		require.Len(t, conformance.ReadRows(t, opened, source.PageRequest{}), 1)
		client := f.Connect(t)
		_, err := client.Select("Current", nil).Wait()
		require.NoError(t, err)
		require.NoError(t, client.Store(imap.SeqSetNum(1), &imap.StoreFlags{Op: imap.StoreFlagsAdd, Flags: []imap.Flag{imap.FlagDeleted}}, nil).Close())
		require.NoError(t, client.UnselectAndExpunge().Wait())
		require.Empty(t, conformance.ReadRows(t, opened, source.PageRequest{}))

		f.CreateMailbox(t, "Incoming", generateMessages("new", 2))
		for _, names := range [][2]string{{"Current", "Temporary"}, {"Incoming", "Current"}, {"Temporary", "Incoming"}} {
			require.NoError(t, client.Rename(names[0], names[1], nil).Wait())
		}
		assert.Len(t, conformance.ReadRows(t, opened, source.PageRequest{}), 2, folderName)
	}
}

// The rotation follows the EXAMINE of a pipeline. Every command that reads a message then makes Dovecot reset the index.
func TestRotationWithinAPipelineLeavesTheServerUnchanged(t *testing.T) {
	knownbug.Run(t, "the search has changed the server", func(t *testing.T) {
		f := fixture{testserver.StartDovecot(t, "mail_location = mdbox:~/mail").MailServer}
		entry := f.CreateMailbox(t, "Journal", generateMessages("old", 3))
		var remainingCommandCount atomic.Int64
		isPaused, isRotated, isFinished := make(chan struct{}), make(chan struct{}), make(chan struct{})
		address := startCommandProxy(t, f.Address(), func() {
			if remainingCommandCount.Add(-1) == 0 {
				close(isPaused)
				<-isRotated
			}
		})
		opened := openConnector(t, strings.Replace(entry, f.Address(), address, 1)+"limits: {max_concurrency: 1}")
		require.Len(t, conformance.ReadRows(t, opened, source.PageRequest{}), 3)
		remainingCommandCount.Store(2)
		go func() {
			defer close(isFinished)
			_, _, _ = conformance.FetchRows(t.Context(), opened, source.PageRequest{}) // A refusal would be correct too.
		}()
		<-isPaused
		expected := f.rotateJournal(t)
		close(isRotated)
		<-isFinished
		assert.Equal(t, expected, f.readServerContent(t), "the search has changed the server")
	})
}
