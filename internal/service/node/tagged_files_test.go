package node_test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
)

func TestExportOfTaggedFilesAgreesWithTheirHits(t *testing.T) {
	t.Parallel()
	share := t.TempDir()
	content := filesample.BuildOffice("word/document.xml", "<w:t>zebra</w:t>", "word/vbaProject.bin", "\xd0\xcf\x11\xe0",
		"docProps/core.xml", "<dcterms:created>2023-05-01T07:00:00Z</dcterms:created><dcterms:modified>2024-03-01T08:00:00Z</dcterms:modified>")
	require.NoError(t, os.WriteFile(filepath.Join(share, "a.docx"), content, 0o600))
	node := newProcess(t, authNone+fmt.Sprintf("sources:\n  - {name: share, type: directory, path: '%s'}\n", share)).start()
	runExport := func(name string, arguments ...string) {
		output := node.runClientCommand(append([]string{"export", "--output", filepath.Join(node.directory, name)}, arguments...)...)
		var manifest struct {
			Complete             bool
			UnsearchableRowCount int `json:"unsearchable_row_count"`
		}
		require.NoError(t, json.Unmarshal([]byte(node.readFile(name+".manifest.json")), &manifest), output)
		assert.True(t, manifest.Complete, name)
		assert.Equal(t, 1, manifest.UnsearchableRowCount, name)
	}
	runExport("hits.jsonl", "zebra time:2024-03-01")
	node.writeFile("review.jsonl", strings.Replace(node.readFile("hits.jsonl"), "{", `{"tags":["hot"],`, 1))
	selection := []string{"--review", filepath.Join(node.directory, "review.jsonl"), "--tag", "hot"}
	runExport("hot.jsonl", selection...)
	assert.Contains(t, node.readFile("hot.jsonl"), "zebra")
	runExport("VOL1.dat", append(selection, "--control-prefix", "A")...)
	assert.Contains(t, node.readFile("VOL1.dat"), "þ2024-03-01T08:00:00Zþ")
}
