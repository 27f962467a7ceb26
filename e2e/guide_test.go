package e2e

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func startDemo(t *testing.T) (url string) {
	demo := exec.Command(binaryPath, "demo", "--listen", "127.0.0.1:0", "--directory", t.TempDir()) //nolint:noctx // The cleanup ends it.
	output, err := demo.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, demo.Start())
	t.Cleanup(func() {
		_ = demo.Process.Signal(os.Interrupt)
		_, _ = io.Copy(io.Discard, output)
		assert.NoError(t, demo.Wait())
	})
	for lines := bufio.NewScanner(output); url == "" && lines.Scan(); {
		url = regexp.MustCompile(`http://\S+`).FindString(lines.Text())
	}
	require.NotEmpty(t, url, "the demo printed no URL")
	return url
}

func TestCommandsOfTheMatterGuideRunOnTheDemo(t *testing.T) {
	t.Parallel()
	guide, err := os.ReadFile("../docs/guides/matter.md")
	require.NoError(t, err)
	var script strings.Builder
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(guide, -1) {
		script.Write(block[1])
	}
	t.Run("unchanged", func(t *testing.T) { runGuideScript(t, script.String()) })

	// A scope with OR at its top level, and a term file in UTF-16 that starts with an empty line and a no-break space.
	edited := script.String()
	for original, replacement := range map[string]string{
		"'person:(alice OR bob) ": "'person:alice time:2024-03-01 source:mail-0* OR person:bob ",
		"cat > terms.txt <<'END'": `python3 -c 'import sys; sys.stdout.buffer.write(("\n\xa0\n" + sys.stdin.read()).encode("utf-16"))' > terms.txt <<'END'`,
	} {
		require.Contains(t, edited, original)
		edited = strings.Replace(edited, original, replacement, 1)
	}
	t.Run("edited", func(t *testing.T) { runGuideScript(t, edited) })
}

func runGuideScript(t *testing.T, script string) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, os.Symlink(binaryPath, filepath.Join(directory, "fedsearch")))
	examples, err := filepath.Abs("../docs/examples")
	require.NoError(t, err)
	shell := exec.CommandContext(t.Context(), "bash", "-euo", "pipefail", "-c", script)
	shell.Dir = directory
	shell.Env = append(os.Environ(), "FEDSEARCH_SERVER="+startDemo(t), "PATH="+directory+":"+examples+":"+os.Getenv("PATH"))
	output, err := shell.CombinedOutput()
	require.NoError(t, err, "%s", output)

	countLines := func(name string) int {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		return strings.Count(string(content), "\n")
	}
	total := regexp.MustCompile(`Any term: ([\d,]+) rows`).FindSubmatch(output)
	require.NotNil(t, total, "%s", output)
	assert.Contains(t, string(output), "hits.jsonl holds "+string(total[1])+" rows")
	assert.Equal(t, countLines("hits.jsonl"), countLines("rows.jsonl"))
	assert.Greater(t, countLines("non-hits.csv"), 5)
	assert.Equal(t, 21, countLines("VOL001.dat"))
	assert.Contains(t, string(output), `"last_control_number": "ACME00000020"`)
	assert.Contains(t, string(output), `"added_row_count": 0`)
	assert.NotContains(t, string(output), `"complete": false`)
}
