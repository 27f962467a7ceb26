package e2e

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func TestDemoServesTheRequestThatItPrints(t *testing.T) {
	demo := exec.CommandContext(t.Context(), binaryPath, "demo", "--listen", "127.0.0.1:0", "--directory", t.TempDir())
	output, err := demo.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, demo.Start())

	curlPattern := regexp.MustCompile(`curl .*(http://\S+/v1/search).*"query": "([^"]+)"`)
	var curl []string
	for lines := bufio.NewScanner(output); curl == nil && lines.Scan(); {
		curl = curlPattern.FindStringSubmatch(lines.Text())
	}
	require.NotNil(t, curl, "the demo printed no curl command")
	url, request := curl[1], api.SearchRequest{Query: curl[2]}
	seenRows := map[[2]string]bool{}
	for range 3 {
		page := postJSON(t, url, request).decodePage(t)
		for _, row := range page.Rows {
			seenRows[[2]string{row.Source, row.ID}] = true
		}
		request = api.SearchRequest{PageToken: page.NextPageToken}
	}
	assert.Len(t, seenRows, 3*api.DefaultPageSize)

	require.NoError(t, demo.Process.Signal(os.Interrupt))
	_, err = io.Copy(io.Discard, output)
	require.NoError(t, err)
	require.NoError(t, demo.Wait())
}
