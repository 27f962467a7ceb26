package cli

import (
	"bufio"
	"context"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestGatewayReloadsOnSIGHUP(t *testing.T) {
	path := filepath.Join(t.TempDir(), "gateway.yaml")
	const settings = "listen: 127.0.0.1:0\nsources: [{name: a, type: native, url: 'http://127.0.0.1:1', warm_connections: 0, fields: {text: {type: text}}}]"
	require.NoError(t, os.WriteFile(path, []byte(settings), 0o600))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	logReader, logWriter := io.Pipe()
	exitCode := make(chan int, 1)
	go func() {
		defer logWriter.Close()
		exitCode <- executeArguments(ctx, []string{"gateway", "--config", path}, io.Discard, logWriter)
	}()
	for lines := bufio.NewScanner(logReader); lines.Scan(); {
		if strings.Contains(lines.Text(), `"listening"`) {
			require.NoError(t, syscall.Kill(os.Getpid(), syscall.SIGHUP))
		} else if strings.Contains(lines.Text(), `"reloaded"`) {
			cancel()
		}
	}
	assert.Equal(t, exitSuccess, <-exitCode)
}
