//go:build !race

package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestLargestFileStaysWithinTheSmallestMemoryLimit(t *testing.T) {
	knownbug.Run(t, "the peak memory exceeds memory_limit", func(t *testing.T) {
		const textBytes, sourceCount = 8_000_000, 300
		directory := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(directory, "a.txt"), []byte(strings.Repeat("wire fee\n", textBytes/9)), 0o600))
		entries := listNumbered(sourceCount, "  - {name: s%03d, type: directory, path: "+directory+"}\n")
		federation := limitRoutes["direct"](t, "memory_limit: 64MiB\nsources:\n"+strings.Join(entries, ""))
		for range 3 {
			requireResult(t, federation, "/v1/search", api.SearchRequest{Query: "wire", Sources: []string{"s000"}}, "wire fee")
		}
		peakBytes := readPeakMemory(t, federation.node)
		require.LessOrEqual(t, peakBytes>>20, uint64(64), "the peak memory exceeds memory_limit")
	})
}
