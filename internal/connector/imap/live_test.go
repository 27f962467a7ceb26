//go:build connectors

package imap

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// liveSeeds has one seed for each order, and those that lost a message on a connection whose folder was renamed.
var liveSeeds = []uint64{0, 1, 3, 66, 116, 120}

// liveAccount changes an account at random, and remembers which messages it has touched, by subject.
type liveAccount struct {
	fixture
	client             *imapclient.Client
	random             *rand.Rand
	folders            []string
	changeCount        int
	isMoved, isDeleted map[string]bool
}

func (a *liveAccount) makeChange(t *testing.T) {
	a.changeCount++
	index, newName := a.random.IntN(len(a.folders)), fmt.Sprint("new", a.changeCount)
	switch kind := a.random.IntN(9); kind {
	case 0:
		require.NoError(t, a.client.Rename(a.folders[index], newName, nil).Wait())
		a.folders[index] = newName
	case 1:
		a.CreateMailbox(t, newName, nil)
		a.folders = append(a.folders, newName)
	case 8:
		// Another folder takes the name.
		require.NoError(t, a.client.Rename(a.folders[index], newName, nil).Wait())
		a.CreateMailbox(t, a.folders[index], generateMessages(newName+"x", a.random.IntN(2)))
		a.folders = append(a.folders, newName)
	case 2:
		a.CreateMailbox(t, a.folders[index], generateMessages(newName+"x", 1))
	default:
		selected, err := a.client.Select(a.folders[index], nil).Wait()
		require.NoError(t, err)
		if selected.NumMessages > 0 {
			chosen := imap.SeqSetNum(1 + a.random.Uint32N(selected.NumMessages))
			fetched, err := a.client.Fetch(chosen, &imap.FetchOptions{Envelope: true}).Collect()
			require.NoError(t, err)
			if subject := fetched[0].Envelope.Subject; kind == 3 {
				a.isDeleted[subject] = true
				require.NoError(t, a.client.Store(chosen, &imap.StoreFlags{Op: imap.StoreFlagsAdd, Flags: []imap.Flag{imap.FlagDeleted}}, nil).Close())
			} else {
				a.isMoved[subject] = true
				_, err = a.client.Move(chosen, a.folders[a.random.IntN(len(a.folders))]).Wait()
				require.NoError(t, err)
			}
		}
		require.NoError(t, a.client.UnselectAndExpunge().Wait())
	}
}

// testLiveWalks changes the account after every page, and asks two nodes in turn.
func (f fixture) testLiveWalks(t *testing.T) {
	completeCount := 0
	seeds := liveSeeds
	if f.isCyrus() {
		// Cyrus orders its folders by random ids, so about 6% of its walks by UID read the mailbox again. Twice the walks, in
		// the same orders, keep that chance from failing the share below.
		seeds = append([]uint64{2, 4, 5, 6, 7, 8}, seeds...)
	}
	for _, seed := range seeds {
		account := &liveAccount{
			fixture: fixture{f.SelectUser(fmt.Sprint(f.Username, seed))}, random: rand.New(rand.NewPCG(seed, 0)),
			folders: []string{"a", "b", "c", "d"}, isMoved: map[string]bool{}, isDeleted: map[string]bool{},
		}
		account.client = account.Connect(t)
		for _, name := range account.folders {
			account.CreateMailbox(t, name, generateMessages(name, 10))
		}
		entry := account.FormatEntry("*") + "search_window: 6"
		nodes := []source.Connector{openConnector(t, entry), openConnector(t, entry)}
		request := source.PageRequest{Order: []source.Order{source.OrderSource, source.OrderOldest, source.OrderSource, source.OrderNewest}[seed%4]}
		countBySubject, isDelivered, isReread := map[string]int{}, map[string]bool{}, false
		var err error
		hasRefusalRow := false
		for pageIndex := 0; err == nil && (pageIndex == 0 || request.Cursor.Valid); pageIndex++ {
			var rows []conformance.Row
			request.Limit = 1 + account.random.IntN(6)
			rows, request.Cursor, err = conformance.FetchRows(t.Context(), nodes[pageIndex%2], request)
			if index := slices.Index(conformance.ListIDs(rows), "0.0"); index >= 0 {
				rows, hasRefusalRow = rows[:index], true
			}
			for index, subject := range listMember(t, rows, "subject") {
				isDelivered[subject] = true
				if rows[index].MayRepeat && request.Order == source.OrderSource {
					isReread = true
				} else {
					countBySubject[subject]++
				}
			}
			account.makeChange(t)
		}
		require.NoError(t, err, "seed %d", seed)
		if !isReread {
			completeCount++
		}
		for index := range 40 {
			subject := fmt.Sprintf("%c%d", 'a'+index/10, index%10)
			if !account.isDeleted[subject] && (!isReread || !hasRefusalRow) {
				assert.True(t, isDelivered[subject], "%s is lost, seed %d", subject, seed)
			}
			if !account.isMoved[subject] || request.Order != source.OrderSource {
				assert.LessOrEqual(t, countBySubject[subject], 1, "%s is repeated, seed %d", subject, seed)
			}
		}
	}
	assert.Greater(t, completeCount, len(seeds)*2/3, "walks that ended without a second reading")
}
