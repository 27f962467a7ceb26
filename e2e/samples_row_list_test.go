package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

// A conversion drops the row list of a bookmark. Its page is merged, and has a new bookmark with a list of the same rows.
func TestBookmarksOfFormat3GetNewRowLists(t *testing.T) {
	t.Parallel()
	samples := loadSampleFile(t, filepath.Join(releasesDirectory, "311a144", "kinds.yaml"))
	url := samples.startEngine(t, binaryPath, startSampledSources(t, "kinds").Replace(samples.Config))
	keys, err := token.ParseKeyRing([]byte(samples.TokenKey))
	require.NoError(t, err)
	directory, err := token.NewDirectory(nil)
	require.NoError(t, err)
	listCount := 0
	for _, walk := range samples.Walks {
		for _, sample := range walk.Tokens {
			if sample.Kind != "bookmark" {
				continue
			}
			page, _, err := readRows(t, url, api.SearchRequest{PageToken: sample.Token}, 0)
			require.NoError(t, err)
			opened, err := keys.Open(page.PageToken, directory)
			require.NoError(t, err)
			if opened.Bookmark == nil {
				continue
			}
			listCount++
			reopened, err := fetchSampledPage(t, url, api.SearchRequest{PageToken: page.PageToken})
			require.NoError(t, err)
			assert.Equal(t, page.PageToken, reopened.PageToken, walk.formatName())
			assert.Equal(t, page.Rows, reopened.Rows, walk.formatName())
			assert.True(t, strings.HasPrefix(walk.Rows[sample.RowIndex*fingerprintLength:], formatFingerprints(page.Rows)), walk.formatName())
		}
	}
	assert.Positive(t, listCount)
}
