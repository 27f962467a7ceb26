package rest_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/cli/check"
	"github.com/fedsearch/fedsearch/internal/connector/rest"
	"github.com/fedsearch/fedsearch/internal/engine/token"
)

// Package check imports package rest, so only an external test can import it.
func init() { rest.RunCheck = runCheck }

func runCheck(t *testing.T, entry string) string {
	t.Helper()
	directory := t.TempDir()
	text := "token_key_file: token.keys\nauth: {mode: none}\nsources:\n  - " + strings.ReplaceAll(entry, "\n", "\n    ")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "token.keys"), []byte(token.GenerateKey()), 0o600))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "config.yaml"), []byte(text), 0o600))
	var output strings.Builder
	require.NoError(t, check.ProbeEngine(t.Context(), filepath.Join(directory, "config.yaml")).WriteText(&output))
	return output.String()
}
