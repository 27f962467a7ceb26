package node_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/ledger"
)

func TestCatchUpOfAStoredLedgerRestatesAQueryThatIsRefusedAsAList(t *testing.T) {
	node := startMatterNode(t, startMatterSource(t), startMatterSource(t))
	server, err := client.New(node.url, client.Options{HTTPClient: node.client})
	require.NoError(t, err)
	countAddedRows := func(known *client.Ledger) (rowCount int64, _ error) {
		for batch, err := range server.CatchUp(t.Context(), known, client.CatchUpOptions{}) {
			if err != nil {
				return 0, err
			}
			rowCount += int64(len(batch.Rows))
		}
		return rowCount, nil
	}
	search := api.SearchRequest{Query: "-é " + strings.Repeat("two\n", 9)}
	_, err = countAddedRows(client.NewLedger(search))
	require.ErrorContains(t, err, "separate terms")

	rowCount, err := countAddedRows(readEarlierLedger(t, search))
	require.NoError(t, err)
	assert.Equal(t, node.mustCount(api.SearchRequest{Query: "two"}).Count, rowCount)

	search.Query = "-custodian:(alice\t1000)"
	_, err = countAddedRows(readEarlierLedger(t, search))
	require.ErrorIs(t, err, client.ErrChangedQuery)
	var stored bytes.Buffer
	require.NoError(t, client.NewLedger(search).Save(&stored))
	known, err := client.ReadLedger(&stored, search)
	require.NoError(t, err)
	rowCount, err = countAddedRows(known)
	require.NoError(t, err)
	assert.Equal(t, node.mustCount(search).Count, rowCount)
}

// readEarlierLedger returns an empty ledger with the state that version 0.7.0 has stored.
func readEarlierLedger(t *testing.T, search api.SearchRequest) *client.Ledger {
	var stored bytes.Buffer
	require.NoError(t, ledger.New().Write(&stored, map[string]any{"query": search.Query, "order": api.OrderInterleave}))
	known, err := client.ReadLedger(&stored, search)
	require.NoError(t, err)
	return known
}
