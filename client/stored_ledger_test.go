package client_test

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

// The client of 62fbb870 has saved this ledger of storedLedgerRows after the first batch of a pass.
const storedLedgerPath = "testdata/62fbb870.ledger"

var storedLedgerRows = []api.Row{
	{Source: "mail", ID: "seen", Fields: []byte(`{"message_id":"a","uid_validity":7,"custodian":["dana@north.example","dana"]}`)},
	{Source: "chat", ID: "seen", Fields: []byte(`{"text":"zebra"}`)},
	{Source: "mail", ID: "no-message-id", Fields: []byte(`{"subject":"fee","uid_validity":7}`)},
	{Source: "chat", ID: "edited", Fields: []byte(`{"text":"zebra"}`)},
	{Source: "mail", ID: "moved", Fields: []byte(`{"message_id":"b","uid_validity":7}`)},
	{Source: "mail", ID: "deleted", Fields: []byte(`{"message_id":"c","uid_validity":7}`)},
}

func TestStoredLedgerContinuesItsPass(t *testing.T) {
	file, err := os.Open(storedLedgerPath)
	require.NoError(t, err)
	defer file.Close()
	known, err := client.ReadLedger(file, zebraRequest)
	require.NoError(t, err)
	handler := apitest.NewHandler(0)
	handler.Rows = append(slices.Clone(storedLedgerRows[:3]),
		api.Row{Source: "chat", ID: "edited", Fields: []byte(`{"text":"zebra again"}`)},
		api.Row{Source: "mail", ID: "target", Fields: storedLedgerRows[4].Fields},
		api.Row{Source: "chat", ID: "new", Fields: []byte("{}")})
	server := newClient(t, summarizeSources(handler), client.Options{})
	for _, expectedIDs := range [][]string{{"new"}, nil} {
		ids, result, err := collectPass(t, server, known)
		require.NoError(t, err)
		assert.Equal(t, expectedIDs, ids)
		assert.Equal(t, map[string]int64{"mail": 1}, result.MissingRowCounts)
	}
	assert.Equal(t, apitest.FormatToken(3), handler.ListRequests()[0].PageToken)
}
