//go:build connectors

package imap

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/emersion/go-imap/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// buildFullTextIndex returns once Dovecot has indexed the folder called name.
func (f fixture) buildFullTextIndex(t *testing.T, name string) {
	client := f.Connect(t)
	_, selectErr := client.Select(name, &imap.SelectOptions{ReadOnly: true}).Wait()
	_, searchErr := client.Search(&imap.SearchCriteria{Body: []string{"body"}}, nil).Wait()
	assert.NoError(t, errors.Join(selectErr, searchErr, client.Logout().Wait()))
}

func TestDateThatDovecotWrapsIsFound(t *testing.T) {
	t.Parallel()
	dates := []string{
		"7 Mar 2150 10:20:30 +0000", "Mon, 7 Mar 2107 10:20:30 +0000 (corrected from 2017)", "7 Mar 2150 10:20:30 +0000 (7 Mar 2015 was meant)",
		"7 Mar 2290 10:20:30 +0000 (not 2029)", "7 Mar 9999 10:20:30 +0000 (since 2024)",
	}
	farIDs := listUIDs(len(dates))
	for day := range 28 {
		dates = append(dates, fmt.Sprintf("%d Mar 2024 21:00:00 +0000", day+1))
	}
	var messages []string
	for _, date := range dates {
		messages = append(messages, "From: dana@north.example\r\nDate: "+date+"\r\n\r\nbody\r\n")
	}
	for name, settings := range map[string]string{"without an index": "", "with an index": testserver.DovecotIndex} {
		t.Run(name, func(t *testing.T) {
			f := fixture{testserver.StartDovecot(t, settings).MailServer}
			entry := f.CreateMailbox(t, "A", messages)
			f.buildFullTextIndex(t, "A")
			checkAllOrders(t, entry, "time>2030-01-01", farIDs)
			checkAllOrders(t, entry, "*", listUIDs(len(messages)))
		})
	}
}

func TestDateThatWrapsIntoTheDecadeOfItsCommentIsFound(t *testing.T) {
	knownbug.Run(t, "the mail is missing", func(t *testing.T) {
		entry := testserver.StartDovecot(t).CreateMailbox(t, "A", []string{"Date: 7 Mar 2290 10:20:30 +0000 (not 2019)\r\n\r\nbody\r\n"})
		assert.Len(t, conformance.SearchIDs(t, openConnector(t, entry), "time>2030-01-01"), 1, "the mail is missing")
	})
}

func TestIndexThatIsBuiltDuringASearchExcludesNoMatch(t *testing.T) {
	t.Parallel()
	// The proxy needs a continuation request for each literal.
	f := fixture{testserver.StartDovecot(t, testserver.DovecotIndex, "imap_capability = IMAP4rev1 ESEARCH SEARCHRES UNSELECT ID").MailServer}
	var remainingCommandCount atomic.Int64
	var folderName atomic.Value
	address := startCommandProxy(t, f.Address(), func() {
		if remainingCommandCount.Add(-1) == 0 {
			f.buildFullTextIndex(t, folderName.Load().(string))
		}
	})
	messages := []string{"From: dana@north.example\r\nMessage-ID: <first@north.example>\r\n\r\nbody\r\n", "From: lee@north.example\r\n\r\nbody\r\n"}
	for _, order := range []source.Order{source.OrderSource, source.OrderOldest} {
		for commandNumber := int64(1); commandNumber <= 5; commandNumber++ {
			name := fmt.Sprint("folder-", order, commandNumber)
			folderName.Store(name)
			entry := strings.Replace(f.CreateMailbox(t, name, messages), f.Address(), address, 1)
			connector := openConnector(t, entry+"sortable: true\nlimits: {max_concurrency: 1}")
			request := conformance.NewRequest(t, connector, "message_id:first@north.example")
			request.Order = order
			conformance.ReadRows(t, connector, request) // The connection is then warm.
			remainingCommandCount.Store(commandNumber)
			assert.Contains(t, conformance.ListIDs(conformance.ReadRows(t, connector, request)), "1", name)
			remainingCommandCount.Store(0)
		}
	}
}

// The first copy moves before its folder is searched, and the second one after the listing that follows the searches.
func TestTwoCopiesThatMoveDuringARequestAreDelivered(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartDovecot(t).MailServer}
	copies := slices.Repeat(generateMessages("copy", 1), 2)
	f.CreateMailbox(t, "origin", copies)
	f.CreateMailbox(t, "target", nil)
	f.CreateMailbox(t, "unchanged", copies[:1])
	client := f.Connect(t)
	var (
		mutex                   sync.Mutex
		moveCount, commandCount int
		commandNumbers          []int
	)
	moveMessage := func(origin, target string) {
		_, selectErr := client.Select(origin, nil).Wait()
		_, moveErr := client.Move(imap.SeqSetNum(1), target).Wait()
		assert.NoError(t, errors.Join(selectErr, moveErr, client.Unselect().Wait()))
	}
	address := startCommandProxy(t, f.Address(), func() {
		mutex.Lock()
		defer mutex.Unlock()
		if commandCount++; slices.Contains(commandNumbers, commandCount) {
			moveCount++
			moveMessage("origin", "target")
		}
	})
	connector := openConnector(t, strings.Replace(f.FormatEntry("*"), f.Address(), address, 1)+"sortable: true\nlimits: {max_concurrency: 1}")
	request := source.PageRequest{Order: source.OrderOldest}
	for _, first := range []int{6, 17} {
		for second := first + 11; second <= first+29; second++ {
			conformance.ReadRows(t, connector, request) // The connection then knows of all earlier changes.
			mutex.Lock()
			commandCount, commandNumbers = 0, []int{first, second}
			mutex.Unlock()
			rows, next, err := conformance.FetchRows(t.Context(), connector, request)
			mutex.Lock()
			for commandNumbers = nil; moveCount > 0; moveCount-- {
				moveMessage("target", "origin")
			}
			mutex.Unlock()
			require.NoError(t, err, "commands %d and %d", first, second)
			assert.True(t, len(rows) >= 3 || next.Valid, "commands %d and %d gave %d rows", first, second, len(rows))
		}
	}
}

func TestRangeWithAnEndReadsNoOtherHeaderOfAnIndexedFolder(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartDovecot(t, testserver.DovecotIndex).MailServer}
	entry := f.CreateMailbox(t, "A", []string{"Date: 7 Mar 2024 10:20:30 +0000\r\n\r\nbody\r\n", "Date: 7 Mar 2020 10:20:30 +0000\r\n\r\nbody\r\n"})
	f.buildFullTextIndex(t, "A")
	opened := openConnector(t, entry).(*connector)
	request := conformance.NewRequest(t, opened, "time>=2024-03-01 time<2024-04-01")
	request.UsesContract = true
	segments, err := runOperation(t.Context(), opened.newRequest(request), mailbox{}, func(o *operation) ([]*segment, error) {
		folders, err := o.listFolders()
		segments := o.listWholeFolders(folders, o.Filter)
		return segments, errors.Join(err, o.runSteps(o.listSearchSteps(segments)...))
	})
	require.NoError(t, err)
	assert.Equal(t, 1, countMatches(segments))
}
