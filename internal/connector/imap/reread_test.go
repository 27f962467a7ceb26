//go:build connectors

package imap

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/emersion/go-imap/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// readToEnd joins the pages from token on.
func (f *navigationFixture) readToEnd(t *testing.T, token string) (joined subjectPage) {
	for pageCount := 0; token != ""; pageCount++ {
		require.Less(t, pageCount, 200, "the walk does not end")
		page := f.readPage(t, api.SearchRequest{PageToken: token})
		joined.subjects, joined.unmarkedSubjects = append(joined.subjects, page.subjects...), append(joined.unmarkedSubjects, page.unmarkedSubjects...)
		token = page.NextPageToken
	}
	return joined
}

func buildFolderMessages(countPerFolder int) (messages []storedMessage) {
	for index := range countPerFolder * len(navigationFolders) {
		messages = append(messages, storedMessage{folder: navigationFolders[index/countPerFolder], messageID: index, day: index})
	}
	return messages
}

// runOnEveryRoute passes check an account with messages, with and without a list of mailboxes and a gateway.
func runOnEveryRoute(t *testing.T, server *testserver.Dovecot, messages []storedMessage, check func(*testing.T, *navigationFixture)) {
	for variant := range 4 {
		hasMailboxes, hasGateway := variant&1 != 0, variant&2 != 0
		t.Run(fmt.Sprintf("mailboxes %t gateway %t", hasMailboxes, hasGateway), func(t *testing.T) {
			check(t, newNavigationFixture(t, fixture{server.SelectUser(fmt.Sprint("user", variant))}, slices.Clone(messages), hasMailboxes, hasGateway))
		})
	}
}

// moveIntoFinishedFolders moves the last 4 messages into the 4 other folders.
func (f *navigationFixture) moveIntoFinishedFolders(t *testing.T) {
	for index, name := range navigationFolders[:4] {
		f.moveMessage(t, f.messages[len(f.messages)-1-index].subject, name)
	}
}

func TestMailboxIsReadAgainAfterMovesIntoManyFolders(t *testing.T) {
	t.Parallel()
	runOnEveryRoute(t, testserver.StartDovecot(t), buildFolderMessages(6), func(t *testing.T, f *navigationFixture) {
		expected := f.readPage(t, api.SearchRequest{Query: "*"}).subjects
		first := f.readPage(t, api.SearchRequest{Query: "*", PageSize: new(25)})
		f.moveIntoFinishedFolders(t)
		remainder := f.readToEnd(t, first.NextPageToken)
		assert.Subset(t, slices.Concat(first.subjects, remainder.subjects), expected)
		assert.Equal(t, expected[25:26], remainder.unmarkedSubjects)
		assert.Len(t, remainder.subjects, 1+len(expected))
	})
}

func TestMailboxThatChangesInBothReadingsGetsAWithheldRow(t *testing.T) {
	t.Parallel()
	runOnEveryRoute(t, testserver.StartDovecot(t), buildFolderMessages(6), func(t *testing.T, f *navigationFixture) {
		first := f.readPage(t, api.SearchRequest{Query: "*", PageSize: new(25)})
		f.moveIntoFinishedFolders(t)
		// The second reading passes 7 messages in each of 4 folders, and the first of the 2 in the last.
		second := f.readPage(t, api.SearchRequest{PageToken: first.NextPageToken, PageSize: new(1 + 29)})
		f.moveMessage(t, f.messages[25].subject, "a")
		for _, name := range navigationFolders[1:4] {
			f.CreateMailbox(t, name, generateMessages("new", 1))
		}
		assert.Equal(t, []string{""}, f.readToEnd(t, second.NextPageToken).subjects, "the withheld row has no subject")
	})
}

func TestMailThatOnlyARestoredMaildirHoldsIsDelivered(t *testing.T) {
	t.Parallel()
	// The list index notices a new directory only by a modification time in seconds.
	server := testserver.StartDovecot(t, "mailbox_list_index = no")
	runOnEveryRoute(t, server, buildFolderMessages(3), func(t *testing.T, f *navigationFixture) {
		original, backup := filepath.Dir(server.WriteMaildir(f.Username, "b", nil)), filepath.Join(server.Directory, f.Username+"-backup")
		require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", original, backup).Run())
		client := f.Connect(t)
		_, err := client.Select("b", nil).Wait()
		require.NoError(t, err)
		require.NoError(t, client.Store(imap.UIDSetNum(1), &imap.StoreFlags{Op: imap.StoreFlagsAdd, Flags: []imap.Flag{imap.FlagDeleted}}, nil).Close())
		require.NoError(t, client.UnselectAndExpunge().Wait())
		expected := f.readPage(t, api.SearchRequest{Query: "*"}).subjects
		var firstPages []subjectPage
		for pageSize := 1; pageSize < len(expected); pageSize++ {
			firstPages = append(firstPages, f.readPage(t, api.SearchRequest{Query: "*", PageSize: &pageSize}))
		}
		require.NoError(t, os.Rename(backup, filepath.Join(filepath.Dir(original), ".restored")))
		for _, first := range firstPages {
			remainder := f.readToEnd(t, first.NextPageToken)
			assert.Contains(t, remainder.subjects, f.messages[3].subject, "after %d rows", len(first.subjects))
			assert.Subset(t, slices.Concat(first.subjects, remainder.subjects), expected)
			for _, subject := range first.subjects {
				assert.NotContains(t, remainder.unmarkedSubjects, subject)
			}
		}
	})
}
