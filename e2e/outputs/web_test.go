//go:build browser

package outputs

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"strings"

	"github.com/stretchr/testify/require"
)

// The pages of the command stay as the reference. Its other outputs are tested without this build tag.
func init() {
	outputKinds = outputKinds[:1]
	for _, name := range []string{"pages", "count", "term report", "jsonl export", "csv export"} {
		outputKinds = append(outputKinds, outputKind{name: "web " + name, read: func(j *job) output { return j.runWebModel(name) }})
	}
}

// runWebModel reads the search with the code of the web page.
func (j *job) runWebModel(kindName string) output {
	input, err := json.Marshal(j.SearchRequest)
	require.NoError(j, err)
	command := exec.CommandContext(j.Context(), "node", "../../web/test/outputs/read.js", j.serverURL, kindName)
	var stderr strings.Builder
	command.Stdin, command.Stderr = bytes.NewReader(input), &stderr
	stdout, err := command.Output()
	require.NoError(j, err, stderr.String())
	var result struct {
		output
		Content string
	}
	require.NoError(j, json.Unmarshal(stdout, &result))
	if result.Manifest != nil {
		result.Rows = decodeExport(j, result.Manifest, []byte(result.Content))
	}
	return result.output
}
