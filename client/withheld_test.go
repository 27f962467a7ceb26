package client_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

func TestCatchUpYieldsAWithheldRowOnceItIsServed(t *testing.T) {
	for _, identity := range []string{`"name":"a.pdf"`, `"message_id":"1","uid_validity":7`, `"uid_validity":7`} {
		withheld := api.Row{Source: "mail", ID: "1", Fields: []byte(`{` + identity + `,"unsearched_fields":["text"]}`)}
		served := api.Row{Source: "mail", ID: "1", Fields: []byte(`{` + identity + `,"text":"zebra"}`)}
		for _, firstPath := range []string{"Add", "IterateRows", "CatchUp"} {
			handler, known := apitest.NewHandler(0), client.NewLedger(zebraRequest)
			server := newClient(t, summarizeSources(handler), client.Options{MaxAttempts: 1})
			runPass := func(row api.Row) []string {
				handler.Rows, known = []api.Row{row}, saveAndRead(t, known)
				ids, result, err := collectPass(t, server, known)
				require.NoError(t, err)
				assert.Empty(t, result.MissingRowCounts)
				return ids
			}
			switch handler.Rows = []api.Row{withheld}; firstPath {
			case "Add":
				known.Add(withheld)
			case "IterateRows":
				collectIDs(t, server.WithLedger(known), zebraRequest)
			default:
				runPass(withheld)
			}
			assert.Empty(t, runPass(withheld), "%s, %s", identity, firstPath)
			assert.Equal(t, []string{"1"}, runPass(served), "%s, %s", identity, firstPath)
			for _, row := range []api.Row{served, withheld, served} {
				assert.Empty(t, runPass(row), "%s, %s", identity, firstPath)
			}
		}
	}
}
