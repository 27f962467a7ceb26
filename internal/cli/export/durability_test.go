package export

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// durableEntries models a power loss, after which a directory has only the entries of its last sync.
type durableEntries struct {
	mutex             sync.Mutex
	hashesByDirectory map[string]map[string]Content
}

func (d *durableEntries) hasFile(path string, content Content) bool {
	return d.hashesByDirectory[filepath.Dir(path)][filepath.Base(path)] == content
}

func (d *durableEntries) hasEntry(path string) bool {
	_, isPresent := d.hashesByDirectory[filepath.Dir(path)][filepath.Base(path)]
	return isPresent
}

// checkOrder requires that the present files of an export depend only on durable ones, since a power loss can keep any of them.
func (d *durableEntries) checkOrder(t *testing.T, outputPath string) {
	if d.hasEntry(GetCheckpointPath(outputPath)) && !fileExists(GetCheckpointPath(outputPath)) {
		manifest, err := hashFile(GetManifestPath(outputPath))
		assert.True(t, err == nil && d.hasFile(GetManifestPath(outputPath), manifest), "the checkpoint was removed before the manifest was durable")
	}
	if manifest, _ := readJSONFile[Manifest](GetManifestPath(outputPath), manifestVersion); manifest != nil {
		assert.True(t, d.hasFile(outputPath+itemsSuffix, manifest.Items.Content), "the manifest was renamed before the item list was durable")
	}
	items, _ := os.ReadFile(outputPath + itemsSuffix)
	for line := range strings.Lines(string(items)) {
		var item Item
		require.NoError(t, json.Unmarshal([]byte(line), &item))
		path := filepath.Join(filepath.Dir(outputPath), item.Original.Name)
		assert.True(t, d.hasFile(path, item.Original.Content) && d.hasEntry(filepath.Dir(path)), "the item list was renamed before an original was durable")
	}
}

// observeSyncs calls checkOrder before each sync of a directory. Its caller must not run in parallel with another test.
func observeSyncs(t *testing.T, outputPath string) *durableEntries {
	durable, original := &durableEntries{hashesByDirectory: map[string]map[string]Content{}}, syncOpenDirectory
	t.Cleanup(func() { syncOpenDirectory = original })
	syncOpenDirectory = func(directory *os.File) error {
		durable.mutex.Lock()
		defer durable.mutex.Unlock()
		durable.checkOrder(t, outputPath)
		names, err := directory.Readdirnames(0)
		hashByName := map[string]Content{}
		for _, name := range names {
			hashByName[name], _ = hashFile(filepath.Join(directory.Name(), name)) // A directory has no content.
		}
		durable.hashesByDirectory[directory.Name()] = hashByName
		return err
	}
	return durable
}

func TestEachRenameIsDurableBeforeTheStepThatDependsOnIt(t *testing.T) {
	var durable *durableEntries
	f := newChangedExport(t, "rows.jsonl", func(f *fixture) {
		requestEveryFile(f)
		durable = observeSyncs(t, f.OutputPath)
	})
	durable.checkOrder(t, f.OutputPath)
	f.runExport()
	durable.checkOrder(t, f.OutputPath)
	files := f.readFiles()
	require.NotEmpty(t, files)
	for path, content := range files {
		assert.True(t, durable.hasFile(path, hashBytes(content)), path)
	}
}
