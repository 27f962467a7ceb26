package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSmallMemoryLimitIsRaisedWithAWarning(t *testing.T) {
	path := filepath.Join(t.TempDir(), "f.yaml")
	for size, expectedWarning := range map[string]string{
		"32MiB": "memory_limit 32MiB is less than the process needs, and is read as 64MiB",
		"64MiB": "",
	} {
		require.NoError(t, os.WriteFile(path, []byte(header+"memory_limit: "+size+"\n"+sourceList), 0o600))
		node, err := Load(path)
		require.NoError(t, err)
		assert.EqualValues(t, 64<<20, node.MemoryLimit)
		assert.Equal(t, expectedWarning, node.MemoryLimitWarning)

		require.NoError(t, os.WriteFile(path, []byte("auth: {token_file: t}\nmemory_limit: "+size+"\n"+sourceList), 0o600))
		gateway, err := LoadGateway(path)
		require.NoError(t, err)
		assert.EqualValues(t, 64<<20, gateway.MemoryLimit)
		assert.Equal(t, expectedWarning, gateway.MemoryLimitWarning)
	}
}
