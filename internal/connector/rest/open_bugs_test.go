package rest

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// requireAllTiesAfterChange reads consumedCount of tieCount ties in no declared order, applies change, and requires every row.
func requireAllTiesAfterChange(t *testing.T, tieCount, consumedCount int, change func(rows []sortedRow) []sortedRow) {
	mock := &sortedAPI{rows: listSortedRows(0, 2*tieCount, tieCount)}
	server := startAPI(t, mock.serve)
	node := newEngine(t, token.GenerateKey(), sourceEntry{server.url, sortedEntry{style: "time", settings: "null_keys: none"}.format()})
	reader := newPageReader(api.OrderOldest, consumedCount)
	reader.readRows(t, node, consumedCount)
	server.applyChange(func() { mock.rows = change(mock.rows) })
	reader.requireAllRows(t, node, mock.listIDs())
}

func TestMoveAndDeletionThatCancelInALongRunLoseNoRow(t *testing.T) {
	knownbug.Run(t, "skipped rows", func(t *testing.T) {
		requireAllTiesAfterChange(t, 100, 30, func(rows []sortedRow) []sortedRow {
			rows[70].rank = -1
			return slices.Delete(rows, 5, 6)
		})
	})
}

func TestConsumedTieThatMovesAheadInALongRunIsMarked(t *testing.T) {
	knownbug.Run(t, "a row repeats without may_repeat", func(t *testing.T) {
		requireAllTiesAfterChange(t, 100, 30, func(rows []sortedRow) []sortedRow {
			rows[5].rank = 1
			return rows
		})
	})
}

func TestTieThatMovesBeforeThePositionAfterThreeRestartsIsDelivered(t *testing.T) {
	knownbug.Run(t, "skipped rows", func(t *testing.T) {
		mock := &sortedAPI{rows: listSortedRows(0, 200, 100)}
		server := startAPI(t, mock.serve)
		node := newEngine(t, token.GenerateKey(), sourceEntry{server.url, sortedEntry{style: "time", settings: "null_keys: none"}.format()})
		reader := newPageReader(api.OrderOldest, 30)
		for moveCount := 1; moveCount <= maxRestartCount+1; moveCount++ {
			reader.readRows(t, node, 30)
			server.applyChange(func() { mock.rows[70+moveCount].rank = -moveCount })
		}
		reader.requireAllRows(t, node, mock.listIDs())
	})
}

func TestTieInsertedWhileAConsumedOneIsDeletedIsDelivered(t *testing.T) {
	knownbug.Run(t, "skipped rows", func(t *testing.T) {
		for id := 1000; id < 1016; id++ { // The hashes of about half of these ids are members of the tieSet.
			requireAllTiesAfterChange(t, 8, 3, func(rows []sortedRow) []sortedRow { return append(rows[1:], sortedRow{id: id}) })
		}
	})
}

func TestHiddenResultCapBeforeAnEmptyLastReplyIsRefused(t *testing.T) {
	knownbug.Run(t, "An error is expected but got nil", func(t *testing.T) {
		_, err := walkRows(t, openRankedAPI(t, 170, 100, true, new(atomic.Int64)), source.PageRequest{Order: source.OrderOldest})
		require.ErrorContains(t, err, "result cap")
	})
}

func TestEditsOfConsumedRowsHideNoUnusualResultCap(t *testing.T) {
	knownbug.Run(t, "An error is expected but got nil", func(t *testing.T) { requireResultCapDespiteEdits(t, 256) })
}

func TestDisabledGiteaTrackerIsListedAsUnsearchable(t *testing.T) {
	knownbug.Run(t, "Should NOT be empty", func(t *testing.T) {
		opened := openConnector(t, startDisabledTracker(t, 0).url, presetEntries["gitea"])
		require.NotEmpty(t, conformance.SearchIDs(t, opened, "unsearchable:true"))
	})
}
