package cli

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

func TestDownloadExampleRefusesASecondRunAndKeepsNumbers(t *testing.T) {
	const fields = `{"amounts":[12345678901234567.89,1e400,1.50,-0]}`
	handler, path := apitest.NewHandler(1), filepath.Join(t.TempDir(), "rows.jsonl")
	handler.Rows[0].Fields = []byte(fields)
	server := httptest.NewServer(handler)
	defer server.Close()
	runExample := func() ([]byte, error) {
		command := exec.CommandContext(t.Context(), "python3", "../../docs/examples/download.py", apitest.Query, path)
		command.Env = append(os.Environ(), "FEDSEARCH_SERVER="+server.URL)
		return command.CombinedOutput()
	}
	secondOutputs := make(chan string, 1)
	handler.Intercept(func(writer http.ResponseWriter, _ *http.Request) {
		output, _ := runExample()
		secondOutputs <- string(output)
		writer.WriteHeader(http.StatusServiceUnavailable)
	})
	output, err := runExample()
	require.NoError(t, err, string(output))
	assert.Contains(t, <-secondOutputs, "another run is writing")
	rows, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, `{"source":"mail","id":"0","fields":`+fields+"}\n", string(rows))
}

func TestDownloadExampleKeepsTheRowsAfterAnOldCheckpoint(t *testing.T) {
	handler, path := apitest.NewHandler(3), filepath.Join(t.TempDir(), "rows.jsonl")
	server := httptest.NewServer(handler)
	defer server.Close()
	runExample := func() []byte {
		command := exec.CommandContext(t.Context(), "python3", "../../docs/examples/download.py", apitest.Query, path)
		command.Env = append(os.Environ(), "FEDSEARCH_SERVER="+server.URL)
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
		rows, err := os.ReadFile(path)
		require.NoError(t, err)
		return rows
	}
	expected := runExample()
	handler.Rows = handler.Rows[1:]
	handler.Rows[0].Fields = []byte(`{"subject":"edited"}`)
	checkpoint := fmt.Appendf(nil, `{"query": %[1]q, "request": {"query": %[1]q}, "byte_count": 0}`, apitest.Query)
	for _, content := range [][]byte{expected, expected[:len(expected)-1], expected[:len(expected)-5]} {
		require.NoError(t, os.WriteFile(path, content, 0o600))
		require.NoError(t, os.WriteFile(path+".checkpoint", checkpoint, 0o600))
		assert.Equal(t, string(expected), string(runExample()))
	}
}
