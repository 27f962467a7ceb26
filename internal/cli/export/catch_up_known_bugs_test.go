package export

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestCatchUpOfAnInterleaveAlsoReadsADeclaredSourceBehindAGatewayByTime(t *testing.T) {
	knownbug.Run(t, "the pass misses rows of type gateway", func(t *testing.T) {
		for _, sourceType := range []string{"native", "gateway"} {
			f := newFixture(t, "rows.jsonl", 2)
			described := describeSource("mail", api.StatusExhausted)
			described.Type = sourceType
			f.handler.Sources, f.handler.SourceList = []api.ExportedSource{described}, []api.SourceInfo{{Name: "mail", Sortable: true}}
			f.runExport()
			f.handler.Intercept(apitest.Reply(f.handler.ListExportLines(1)...)) // The first walk misses the rows from 2 on.
			f.CatchUp, f.handler.Rows = true, apitest.NewHandler(5).Rows
			require.EqualValues(t, 5, f.runExport().RowCount, "the pass misses rows of type %s", sourceType)
		}
	})
}

func TestExportStaysIncompleteOnceItsForbiddenSourceIsRetired(t *testing.T) {
	knownbug.Run(t, "no pass has read the source", func(t *testing.T) {
		f := newFixture(t, "rows.jsonl", 2)
		f.handler.Sources = []api.ExportedSource{describeSource("chat", api.StatusNoAccess), describeSource("mail", api.StatusExhausted)}
		require.False(t, f.runExport().Complete)
		f.CatchUp, f.handler.Sources = true, f.handler.Sources[1:]
		assert.False(t, f.runExport().Complete, "no pass has read the source")
	})
}

func TestCatchUpDropsASelectedSourceThatWasRetired(t *testing.T) {
	knownbug.Run(t, "a node refuses a search that selects a retired source", func(t *testing.T) {
		f := newFixture(t, "rows.jsonl", 2)
		f.Request.Sources = []string{"chat", "mail"}
		f.runExport()
		exportRequestCount := len(f.handler.ListRequests())
		f.CatchUp, f.Request.DropSources, f.handler.SourceList = true, []string{"chat"}, []api.SourceInfo{{Name: "mail"}}
		f.runExport()
		for _, request := range f.handler.ListRequests()[exportRequestCount:] {
			assert.NotContains(t, request.Sources, "chat", "a node refuses a search that selects a retired source")
		}
	})
}
