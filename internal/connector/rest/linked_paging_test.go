package rest

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// A link's offset counts hidden rows, so a deletion moves the first row of the next reply to the end of the earlier, short one.
func TestDeletionAfterAShortReplyWithALinkLosesNoRow(t *testing.T) {
	t.Parallel()
	formatEntry := func(style string) string {
		return sortedEntry{style: style, ordersTiesByID: true, settings: "null_keys: none"}.format()
	}
	for name, entry := range map[string]string{
		"link":               formatEntry("link"),
		"time":               formatEntry("linked time"),
		"time without limit": strings.Replace(formatEntry("linked time"), `limit: "{limit}", `, "", 1),
	} {
		for seed := range 60 {
			t.Run(fmt.Sprintf("%s, seed %d", name, seed), func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				mock := newHidingAPI(90, 90, 20, func(string) bool { return random.IntN(2) == 0 })
				mock.beforeReply = func(requestCount int) {
					if requestCount == 3+seed%20 {
						mock.rows = mock.rows[1+seed%3:]
					}
				}
				requireVisibleRowsOfEntry(t, mock, entry, func(int) {})
			})
		}
	}
}

func TestDeletionWhileEmptyRepliesArePassedLosesNoRowOfARange(t *testing.T) {
	t.Parallel()
	entry := sortedEntry{style: "linked time", ordersTiesByID: true, settings: "null_keys: none"}.format()
	for name, entry := range map[string]string{
		"fixed limit":   entry,
		"growing limit": strings.Replace(entry, "type: time", "type: time, max_empty_page_size: 400", 1),
	} {
		for lastHiddenID := 85; lastHiddenID < 110; lastHiddenID += 4 {
			for deletionReply := 1; deletionReply <= 4; deletionReply++ {
				t.Run(fmt.Sprintf("%s, hidden up to %d, after empty reply %d", name, lastHiddenID, deletionReply), func(t *testing.T) {
					mock, emptyCount := newHidingAPI(130, 130, 400, hideIDRange(45, lastHiddenID)), 0
					requireVisibleRowsOfEntry(t, mock, entry, func(rowCount int) {
						if rowCount == 0 {
							if emptyCount++; emptyCount == deletionReply {
								mock.rows = slices.Delete(mock.rows, 45, 50) // These are hidden, so only an empty reply changes.
							}
						}
					})
				})
			}
		}
	}
}

func TestDeletionAfterAnEmptyReplyWithALinkLosesNoRow(t *testing.T) {
	knownbug.Run(t, `does not contain "81"`, func(t *testing.T) {
		mock, emptyCount := newHidingAPI(120, 1, 20, hideIDRange(45, 80)), 0
		requireVisibleRowsOfEntry(t, mock, sortedEntry{style: "link"}.format(), func(rowCount int) {
			if rowCount == 0 {
				if emptyCount++; emptyCount == 1 {
					mock.rows = slices.Delete(mock.rows, 65, 66)
				}
			}
		})
	})
}

// requireVisibleRowsOfEntry requires that a walk ends, and has each visible row that mock has at its end.
func requireVisibleRowsOfEntry(t *testing.T, mock *hidingAPI, entry string, afterReply func(rowCount int)) {
	t.Helper()
	server := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if request.FormValue("limit") == "" {
			request.Form.Set("limit", "20")
		}
		reply := mock.serve(writer, request).(object)
		afterReply(len(reply["rows"].([]object)))
		return reply
	})
	reader := newPageReader(api.OrderOldest, 100)
	reader.readToEnd(t, newEngine(t, token.GenerateKey(), sourceEntry{server.url, entry}))
	require.NoError(t, reader.err)
	require.Subset(t, append(reader.ids, reader.markedIDs...), mock.listVisibleIDs())
}
