package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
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

func TestGatewayAppliesAChangedFileAndKeepsTheLastValidOne(t *testing.T) {
	const oldToken, newToken = "0123456789abcdef-old", "0123456789abcdef-new"
	directory := t.TempDir()
	path := filepath.Join(directory, "gateway.yaml")
	writeSettings := func(token, sourceName string) {
		settings := fmt.Sprintf("listen: 127.0.0.1:0\nauth: {tokens: [%s]}\nsources: [{name: %s, type: directory, path: %q}]",
			token, sourceName, directory)
		require.NoError(t, os.WriteFile(path, []byte(settings), 0o600))
	}
	writeSettings(oldToken, "a")
	ctx, cancel := context.WithCancel(t.Context())
	logReader, logWriter := io.Pipe()
	go func() {
		defer logWriter.Close()
		executeArguments(ctx, []string{"gateway", "--config", path}, io.Discard, logWriter)
	}()
	defer func() {
		cancel()
		_, _ = io.Copy(io.Discard, logReader)
	}()
	type logLine struct{ Msg, Address string }
	lines := json.NewDecoder(logReader)
	waitForMessage := func(prefix string) (line logLine) {
		for !strings.HasPrefix(line.Msg, prefix) {
			require.NoError(t, lines.Decode(&line))
		}
		return line
	}
	address := waitForMessage("listening").Address
	fetchStatus := func(token, sourceName string) int {
		url := "http://" + address + "/" + sourceName + "/describe"
		request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader("{}"))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+token)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		return response.StatusCode
	}
	assert.Equal(t, http.StatusOK, fetchStatus(oldToken, "a"))

	writeSettings(newToken, "b")
	waitForMessage("reloaded")
	assert.Equal(t, http.StatusUnauthorized, fetchStatus(oldToken, "b"))
	assert.Equal(t, http.StatusNotFound, fetchStatus(newToken, "a"))
	assert.Equal(t, http.StatusOK, fetchStatus(newToken, "b"))

	writeSettings("short", "c")
	waitForMessage("reload failed")
	assert.Equal(t, http.StatusOK, fetchStatus(newToken, "b"))
}
