package rest

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestRowsFollowTheFileMemoryOfTheRequest(t *testing.T) {
	mock := startGraphWithAttachments(t, map[string]string{"long.txt": strings.Repeat("wire,fee\n", 50_000) + "kickback"})
	open := func(entry string, maxFileMemoryBytes int) source.Connector {
		opened, err := Open(parseSettings(t, mock.url, entry), source.Environment{FleetSize: 1, Timeout: time.Minute, MaxFileMemoryBytes: maxFileMemoryBytes})
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, opened.Close()) })
		return opened
	}
	conformance.CheckFileMemory(t, "kickback", func(maxFileMemoryBytes int) source.Connector {
		return open(presetEntries["graph_mail"], maxFileMemoryBytes)
	})
	assert.Equal(t, 1<<20, open(companyEntry, 1<<20).Capabilities().MaxFileMemoryBytes, "with partitions")
}
