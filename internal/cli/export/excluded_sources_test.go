package export

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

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

// The command of 0.7.0 takes the status excluded of a present node for a gap.
func TestRerunWithdrawsAnExcludedSourceAsAReason(t *testing.T) {
	for _, fileName := range allFormats {
		for _, otherReasons := range [][]string{{}, {"sources left out as dropped: logs"}} {
			f := newFixtureOfFormat(t, fileName, 2)
			stored := f.runExport()
			stored.IncompleteReasons, stored.Complete = slices.Concat(otherReasons, []string{"sources left out as excluded: chat"}), false
			encoded, err := json.Marshal(stored)
			require.NoError(t, err)
			f.writeFile(GetManifestPath(f.OutputPath), encoded)
			f.runExport()
			written, err := readJSONFile[Manifest](GetManifestPath(f.OutputPath), manifestVersion)
			require.NoError(t, err)
			assert.Equal(t, otherReasons, written.IncompleteReasons, fileName)
			assert.Equal(t, len(otherReasons) == 0, written.Complete, fileName)
		}
	}
}
