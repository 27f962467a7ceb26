package export

import (
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestReadOnlyExportIsVerified(t *testing.T) {
	// File modes bind root once its thread has no capabilities. A locked thread ends with its goroutine.
	runtime.LockOSThread()
	var capabilities [2]unix.CapUserData
	require.NoError(t, unix.Capset(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))

	f := newFixture(t, "rows.jsonl", 7)
	expected := f.runExport()
	directory := filepath.Dir(f.OutputPath)
	require.NoError(t, os.Chmod(f.OutputPath, 0o400))
	require.NoError(t, os.Chmod(directory, 0o500))
	t.Cleanup(func() { assert.NoError(t, os.Chmod(directory, directoryMode)) })
	require.ErrorIs(t, os.Truncate(f.OutputPath, 0), fs.ErrPermission)

	assert.Equal(t, expected, f.runExport())
	f.writeFile(f.OutputPath+itemsSuffix, []byte("edited"))
	f.requireFailure("has changed since it was exported")
}
