//go:build connectors

package imap

import (
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

func TestMovedCopyComesOnce(t *testing.T) {
	f := fixture{testserver.StartDovecot(t).MailServer}
	f.CreateMailbox(t, "A", nil)
	f.CreateMailbox(t, "B", generateMessages("copy", 1))
	f.CreateMailbox(t, "C", generateMessages("copy", 1))
	connector := openConnector(t, f.FormatEntry("*"))
	rowsByOrder, _ := startWalks(t, connector, 1)
	f.moveMessages(t, "C", "A", 1)
	assert.Len(t, conformance.ReadRows(t, connector, newResumeRequest(source.OrderOldest, rowsByOrder[source.OrderOldest])), 1)
}

func TestEngineDeliversEachCopyOnceAfterAMove(t *testing.T) {
	t.Parallel()
	server := testserver.StartDovecot(t)
	for _, route := range []string{"direct", "gateway"} {
		for _, order := range []api.Order{api.OrderOldest, api.OrderNewest} {
			// Each pair names the folder of an undelivered copy, and its destination.
			for _, move := range map[api.Order][]string{api.OrderOldest: {"da", "de", "cb"}, api.OrderNewest: {"ba", "be", "cd"}}[order] {
				f := fixture{server.SelectUser(route + string(order) + move)}
				for index, name := range []string{"a", "b", "c", "d", "e"} {
					f.CreateMailbox(t, name, generateMessages("copy", min(index%4, 1)))
				}
				subject := conformance.NewSubject(t, Open, f.FormatEntry("*")+"sortable: true")
				if route == "gateway" {
					subject = conformance.StartGateway(t, subject.OpenConnector(t))
				}
				request := api.SearchRequest{Query: "*", Order: order, PageSize: new(1)}
				ids, err := conformance.WalkWithChange(t, subject, request, func() { f.moveMessages(t, move[:1], move[1:], 1) })
				require.NoError(t, err)
				assert.Len(t, ids, 3, f.Username)
				assert.Len(t, slices.Compact(slices.Sorted(slices.Values(ids))), 3, f.Username)
			}
		}
	}
}

func TestRandomMovesAmongCopiesLoseNoneAndMarkEachRepeat(t *testing.T) {
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		// identity numbers the copies, since the digests do not read it.
		copies, deliveryCounts, nextUID := make([]timeKey, 2+random.IntN(9)), map[uint32]int{}, uint32(0)
		moveCopy := func(index int) {
			nextUID++
			copies[index].location = location{folderKey: random.Uint32N(5), uid: nextUID}
		}
		for index := range copies {
			copies[index].identity = uint32(index)
			moveCopy(index)
		}
		for remaining, position := copies, (copyProgress{}); len(remaining) > 0; remaining, position, _ = position.selectRemaining(copies) {
			deliveryCounts[remaining[0].identity]++
			require.True(t, position.mayRepeat || deliveryCounts[remaining[0].identity] == 1, "seed %d has an unmarked repeat", seed)
			position = decodeCopyProgress(position.addDelivery(remaining[0]).encodeUID(0), 0)
			for random.IntN(3) == 0 {
				moveCopy(random.IntN(len(copies)))
			}
			slices.SortStableFunc(copies, func(a, b timeKey) int { return int(a.folderKey) - int(b.folderKey) })
		}
		require.Len(t, deliveryCounts, len(copies), "seed %d", seed)
	}
}

func TestIDOfCopiedFolderOpensItsMessage(t *testing.T) {
	t.Parallel()
	// The list index notices a new directory only by a modification time in seconds.
	server := testserver.StartDovecot(t, "mailbox_list_index = no")
	f, messages := fixture{server.MailServer}, generateMessages("old", 3)
	f.CreateMailbox(t, "Archive", messages[:2])
	original, backup := filepath.Dir(server.WriteMaildir(server.Username, "Archive", nil)), filepath.Join(server.Directory, "backup")
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "-a", original, backup).Run())
	f.CreateMailbox(t, "Archive", messages[2:])
	ids := conformance.ListIDs(conformance.ReadRows(t, openConnector(t, f.FormatEntry("*")), source.PageRequest{}))
	require.NoError(t, os.Rename(backup, filepath.Join(filepath.Dir(original), ".Restored")))

	requireRecord := func(id, expectedFolder, expectedContent string) {
		for _, route := range openRoutes(t, openConnector(t, f.FormatEntry("*"))) {
			require.NoError(t, route.(source.RecordReader).FetchRecord(t.Context(), id, func(row *source.Row) error {
				assert.Equal(t, id, string(row.ID))
				assert.JSONEq(t, expectedFolder, string(row.GetValue(fieldFolder)))
				return nil
			}))
			content, err := route.(source.RecordReader).OpenContent(t.Context(), id)
			require.NoError(t, err)
			body, err := io.ReadAll(content.Body)
			require.NoError(t, err)
			require.NoError(t, content.Body.Close())
			assert.Equal(t, expectedContent, string(body))
		}
	}
	requireRecord(ids[0], `["Archive", "Restored"]`, messages[0])
	requireRecord(ids[2], `"Archive"`, messages[2])

	f.CreateMailbox(t, "Restored", generateMessages("new", 1))
	f.moveMessages(t, "Archive", "INBOX", 2)
	for _, ambiguousID := range ids[1:] {
		_, err := openConnector(t, f.FormatEntry("*")).(source.RecordReader).OpenContent(t.Context(), ambiguousID)
		assert.ErrorIs(t, err, errFolderCopied)
	}
}

func TestMovedDeliveredCopyRepeatsWithAMark(t *testing.T) {
	t.Parallel()
	f := fixture{testserver.StartDovecot(t).MailServer}
	for index, name := range []string{"A", "B", "C"} {
		f.CreateMailbox(t, name, generateMessages("copy", 1-index/2))
	}
	connector := openConnector(t, f.FormatEntry("*"))
	rowsByOrder, _ := startWalks(t, connector, 1)
	f.moveMessages(t, "A", "C", 1)
	var marks []bool
	_, err := connector.FetchPage(t.Context(), newResumeRequest(source.OrderOldest, rowsByOrder[source.OrderOldest]), func(row *source.Row) error {
		marks = append(marks, row.MayRepeat)
		return nil
	})
	require.NoError(t, err)
	assert.Equal(t, []bool{true, true}, marks)
}
