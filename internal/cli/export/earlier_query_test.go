package export

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestCatchUpRestatesAQueryThatANewSearchMayNotHave(t *testing.T) {
	const typed = "-draft\nkickback\nbribe"
	f := newChangedExport(t, "rows.jsonl", func(f *fixture) { f.Request.Query = typed })
	exportRequestCount := len(f.handler.ListRequests())
	assert.Equal(t, typed, f.handler.ListRequests()[0].Query)
	f.runExport()
	assert.Equal(t, "-draft\nAND kickback\nbribe", f.handler.ListRequests()[exportRequestCount].Query)
}

func TestCatchUpRefusesAnEarlierExportWhoseQueryHasAnotherReadingNow(t *testing.T) {
	const typed = "-from:(alice\t1000)"
	f := newChangedExport(t, "rows.jsonl", func(f *fixture) { f.Request.Query = typed })
	f.runExport()
	f.runExport()

	manifestPath := GetManifestPath(f.OutputPath)
	manifest, err := os.ReadFile(manifestPath)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(manifestPath, regexp.MustCompile(`"has_pasted_list": ?true,`).ReplaceAll(manifest, nil), fileMode))
	requestCount := len(f.handler.ListRequests())
	_, err = Run(t.Context(), f.server, f.Options)
	require.ErrorContains(t, err, "version 0.7.0 joined")
	assert.Len(t, f.handler.ListRequests(), requestCount)
	assert.NoFileExists(t, GetCheckpointPath(f.OutputPath))
}
