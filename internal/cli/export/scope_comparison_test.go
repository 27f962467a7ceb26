package export

import (
	"encoding/json"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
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
	content, err := os.ReadFile("testdata/scope_changes.json") // The web page's tests read it too.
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
	knownbug.Run(t, "the scope of source mail changed", func(t *testing.T) {
		assert.Empty(t, exportAcrossScopeChange(t, "the teams a,b on api.example", "the teams b,a on api.example").IncompleteReasons)
	})
}

func TestExportAcrossTheUpgradeThatRedactsACredentialIsComplete(t *testing.T) {
	manifest := exportAcrossScopeChange(t, "the rows of /s3cr3tVALUE/cases on api.example", "the rows of /{api_token:a807}/cases on api.example")
	assert.Empty(t, manifest.IncompleteReasons)
}

func TestManifestRedactsThePresentCredentialInEarlierScopes(t *testing.T) {
	content, err := os.ReadFile("testdata/scope_redactions.json") // The web page's tests read it too.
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
	knownbug.Run(t, `should not contain "zebra"`, func(t *testing.T) {
		manifest := exportAcrossScopeChange(t, "the rows of /zebra/cases on api.example", "the rows of /{api_token:a807}/cases on api.example")
		assert.NotContains(t, manifest.SourcesSearched[0].EarlierScopes[0], "zebra")
	})
}

func TestExportThatEndsOnANodeThatShowsACredentialIsComplete(t *testing.T) {
	knownbug.Run(t, "the scope of source mail changed", func(t *testing.T) {
		manifest := exportAcrossScopeChange(t, "the rows of /{api_token:a807}/cases on api.example", "the rows of /s3cr3tVALUE/cases on api.example")
		assert.Empty(t, manifest.IncompleteReasons)
	})
}
