package export

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
)

func TestSourceThatTheQueryExcludesIsLeftOutOfACompleteExport(t *testing.T) {
	// Version 0.7.0 reported such a source as exhausted.
	for _, firstStatus := range []api.SourceStatus{api.StatusExcluded, api.StatusExhausted} {
		f := newFixture(t, "rows.jsonl", 2)
		f.handler.Sources = []api.ExportedSource{describeSource("chat", firstStatus), describeSource("mail", api.StatusExhausted)}
		assert.True(t, f.runExport().Complete)
		f.CatchUp, f.handler.Sources[0] = true, describeSource("chat", api.StatusExcluded)
		manifest := f.runExport()
		assert.True(t, manifest.Complete)
		assert.Equal(t, []OmittedSource{{Source: "chat", Reason: api.StatusExcluded}}, manifest.SourcesLeftOut)
		assert.Equal(t, map[string]int64{"mail": 2}, manifest.RowCounts)
	}
}
