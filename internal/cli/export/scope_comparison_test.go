package export

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

// exportAcrossScopeChange returns the manifest of an export that begins in earlierScope and resumes in laterScope.
func exportAcrossScopeChange(t *testing.T, earlierScope, laterScope string) *Manifest {
	t.Helper()
	f := newFixture(t, "rows.jsonl", 7)
	f.setSourceState(earlierScope, api.StatusActive)
	f.interruptExport()
	f.setSourceState(laterScope, api.StatusActive)
	return f.runExport()
}

func TestScopeComparisonIgnoresOnlyTheAddressAndTheOrderOfLists(t *testing.T) {
	content, err := os.ReadFile("testdata/scope_changes.json")
	require.NoError(t, err)
	var changes []struct {
		Earlier    string `json:"earlier"`
		Later      string `json:"later"`
		IsComplete bool   `json:"is_complete"`
	}
	require.NoError(t, json.Unmarshal(content, &changes))
	for _, change := range changes {
		assert.Equal(t, change.IsComplete, exportAcrossScopeChange(t, change.Earlier, change.Later).Complete, change)
	}
}

func TestExportAcrossReorderedPartitionsOfAnyDescriptionIsComplete(t *testing.T) {
	manifest := exportAcrossScopeChange(t, "the teams a,b on api.example (scope 0a1b2c3d)", "the teams b,a on api.example (scope 0a1b2c3d)")
	assert.Empty(t, manifest.IncompleteReasons)
}

func TestExportAcrossTheUpgradeThatRedactsACredentialIsComplete(t *testing.T) {
	manifest := exportAcrossScopeChange(t, "the rows of /s3cr3tVALUE/cases on api.example", "the rows of /{api_token:a807}/cases on api.example")
	assert.Empty(t, manifest.IncompleteReasons)
}

func TestManifestShowsNoRequestPathInEarlierScopes(t *testing.T) {
	content, err := os.ReadFile("testdata/scope_paths.json") // The web page's tests read it too.
	require.NoError(t, err)
	var changes []struct {
		Earlier    string `json:"earlier"`
		Later      string `json:"later"`
		Redacted   string `json:"redacted"`
		IsComplete bool   `json:"is_complete"`
	}
	require.NoError(t, json.Unmarshal(content, &changes))
	for _, change := range changes {
		manifest := exportAcrossScopeChange(t, change.Earlier, change.Later)
		assert.Equal(t, change.IsComplete, manifest.Complete, change)
		var expected []string
		if change.Redacted != change.Later {
			expected = []string{change.Redacted}
		}
		assert.Equal(t, expected, manifest.SourcesSearched[0].EarlierScopes, change)

		f := newFixture(t, "rows.jsonl", 7)
		f.setSourceState(change.Earlier, api.StatusActive)
		f.interruptExport()
		f.setSourceState(change.Later, api.StatusActive)
		f.Request.RestartSources = []string{"mail"}
		assert.Equal(t, []string{change.Redacted}, f.runExport().SourcesSearched[0].ScopesBeforeRestart, change)
	}
}

func TestManifestOmitsACredentialThatWasReplacedAtTheUpgrade(t *testing.T) {
	manifest := exportAcrossScopeChange(t, "the rows of /zebra/cases on api.example", "the rows of /{api_token:a807}/cases on api.example")
	assert.NotContains(t, fmt.Sprint(manifest.SourcesSearched), "zebra")
}

func TestExportThatEndsOnANodeThatShowsACredentialIsComplete(t *testing.T) {
	manifest := exportAcrossScopeChange(t, "the rows of /{api_token:a807}/cases on api.example", "the rows of /s3cr3tVALUE/cases on api.example")
	assert.Empty(t, manifest.IncompleteReasons)
	assert.NotContains(t, fmt.Sprint(manifest.SourcesSearched), "s3cr3t")
}

func TestAmendmentRemovesACredentialFromAStoredManifest(t *testing.T) {
	const storedScope = "the rows of /s3cr3tVALUE/cases on api.example"
	for _, isCatchUp := range []bool{false, true} {
		f := newFixture(t, "rows.jsonl", 2)
		stored := f.runExport()
		stored.SourcesSearched[0].Scope, stored.SourcesSearched[1].EarlierScopes = storedScope, []string{storedScope}
		stored.SourcesSearched[1].ScopesBeforeRestart = []string{storedScope}
		stored.SourcesLeftOut = []OmittedSource{{Source: "cases", Reason: api.StatusDropped, Scope: storedScope}}
		encoded, err := json.Marshal(stored)
		require.NoError(t, err)
		f.writeFile(GetManifestPath(f.OutputPath), encoded)
		f.CatchUp, f.ListCopies = isCatchUp, !isCatchUp
		f.runExport()
		assert.NotContains(t, string(f.readFiles()[GetManifestPath(f.OutputPath)]), "s3cr3t")
	}
}
