package e2e

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

// A page whose row list cannot be used is merged, which gives the same rows only while no row is inserted. It then has a new bookmark.
func TestBookmarksOfFormat3KeepTheirRowLists(t *testing.T) {
	samples := loadSampleFile(t, filepath.Join(releasesDirectory, "311a144", "kinds.yaml"))
	url := samples.startEngine(t, binaryPath, startSampledSources(t, "kinds").Replace(samples.Config))
	keys, err := token.ParseKeyRing([]byte(samples.TokenKey))
	require.NoError(t, err)
	directory, err := token.NewDirectory(nil)
	require.NoError(t, err)
	listCount := 0
	for _, walk := range samples.Walks {
		for _, sample := range walk.Tokens {
			opened, err := keys.Open(sample.Token, directory)
			require.NoError(t, err)
			if opened.Bookmark == nil {
				continue
			}
			listCount++
			page, err := fetchSampledPage(t, url, api.SearchRequest{PageToken: sample.Token})
			require.NoError(t, err)
			assert.Equal(t, sample.Token, page.PageToken, walk.formatName())
		}
	}
	assert.Positive(t, listCount)
}
