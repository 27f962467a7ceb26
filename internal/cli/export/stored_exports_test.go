package export

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// Each sample maps file names to what the binary of one release wrote for the query * over a source of three rows, in
// both formats. Only local_account was replaced. The unfinished exports of these releases are in e2e/testdata/releases.
func TestFinishedExportOfEachReleaseIsVerifiedAndCaughtUp(t *testing.T) {
	paths, err := filepath.Glob("testdata/releases/*.json")
	require.NoError(t, err)
	require.Len(t, paths, 6)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		var contentByName map[string]string
		require.NoError(t, json.Unmarshal(content, &contentByName))
		for _, fileName := range bothFormats {
			t.Run(filepath.Base(path)+"/"+fileName, func(t *testing.T) { checkStoredExport(t, contentByName, fileName) })
		}
	}
}

func checkStoredExport(t *testing.T, contentByName map[string]string, fileName string) {
	f := newFixture(t, fileName, 0)
	f.Request.Query, f.handler.Sources = "*", []api.ExportedSource{describeSource("tickets", api.StatusExhausted)}
	for name, content := range contentByName {
		f.writeFile(filepath.Join(filepath.Dir(f.OutputPath), name), []byte(content))
	}
	files := f.readFiles()
	assert.EqualValues(t, 3, f.runExport().RowCount)
	assert.Equal(t, files, f.readFiles())

	for line := range bytes.Lines([]byte(contentByName["rows.jsonl"])) {
		var row api.Row
		require.NoError(t, json.Unmarshal(line, &row))
		f.handler.Rows = append(f.handler.Rows, row)
	}
	f.CatchUp, f.handler.Rows[0].ID = true, "=new;=1"
	f.runExport()
	manifest := f.runExport()
	assert.Equal(t, [][3]int64{{1, 1, 0}, {0, 1, 0}}, listPassCounts(manifest))
	assert.Equal(t, []string{"1", "'2", "-3", "=new;=1"}, f.listItemIDs())
	assert.True(t, manifest.Complete)
}
