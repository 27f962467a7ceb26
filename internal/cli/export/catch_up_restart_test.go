package export

import (
	"bytes"
	"cmp"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

func (f *fixture) editFile(path, old, replacement string) {
	content := f.readFiles()[path]
	require.Contains(f, string(content), old)
	f.writeFile(path, bytes.Replace(content, []byte(old), []byte(replacement), 1))
}

// interruptAfterAppend leaves a pass whose rows are in the output, and whose manifest is not written.
func (f *fixture) interruptAfterAppend() {
	byteCount := len(f.readFiles()[f.OutputPath])
	f.overridePath("/v1/records/content", apitest.Reply(overloaded))
	f.requireFailure("overloaded")
	f.overridePath("/v1/records/content", f.handler.ServeHTTP)
	require.Greater(f, len(f.readFiles()[f.OutputPath]), byteCount)
}

var damagedPassByName = map[string]func(f *fixture){
	"changed spool": func(f *fixture) { f.interruptExport(); f.editFile(f.OutputPath+spoolSuffix, "copy", "coda") },
	"missing spool": func(f *fixture) { f.interruptExport(); require.NoError(f, os.Remove(f.OutputPath+spoolSuffix)) },
	"damaged checkpoint": func(f *fixture) {
		f.interruptExport()
		f.editFile(GetCheckpointPath(f.OutputPath), `"seen": "g`, `"seen": "/`)
	},
	"damaged checkpoint after the append": func(f *fixture) {
		f.interruptAfterAppend()
		f.editFile(GetCheckpointPath(f.OutputPath), `"seen_sha256": "`, `"seen_sha256": "0`)
	},
	"cut checkpoint after the append": func(f *fixture) {
		f.interruptAfterAppend()
		require.NoError(f, os.Truncate(GetCheckpointPath(f.OutputPath), 100))
	},
	"cut checkpoint whose spool an interrupted run has set aside": func(f *fixture) {
		f.interruptExport()
		require.NoError(f, os.Truncate(GetCheckpointPath(f.OutputPath), 100))
		require.NoError(f, os.Remove(f.OutputPath+spoolSuffix))
	},
	"checkpoint of another export": func(f *fixture) {
		other := newFixture(f.T, "rows.jsonl", 5)
		other.runExport()
		other.CatchUp = true
		other.interruptExport()
		f.writeFile(GetCheckpointPath(f.OutputPath), other.readFiles()[GetCheckpointPath(other.OutputPath)])
	},
}

func TestCatchUpSetsARefusedPassAsideAndStartsAgain(t *testing.T) {
	scenarios := maps.Clone(damagedPassByName)
	scenarios["token of a removed key"] = func(f *fixture) {
		f.interruptExport()
		f.handler.Intercept(apitest.Reply(api.NewProblem(api.CodeInvalidToken, "unknown key")))
	}
	for name, prepare := range scenarios {
		t.Run(name, func(t *testing.T) {
			f := newChangedExport(t, "rows.jsonl", requestEveryFile)
			exported := f.readFiles()[f.OutputPath]
			prepare(f)
			before := f.readFiles()
			var directories []string
			f.OnPassRestart = func(directory string, _ error) { directories = append(directories, directory) }
			manifest, after := f.runExport(), f.readFiles()
			assert.Equal(t, [][3]int64{{2, 1, 1}}, listPassCounts(manifest))
			assert.True(t, manifest.Complete)
			assert.True(t, bytes.HasPrefix(after[f.OutputPath], exported))
			require.Len(t, directories, 1)
			getKeptFile := func(suffix string) string { return string(after[filepath.Join(directories[0], "rows.jsonl"+suffix)]) }
			assert.Equal(t, string(before[f.OutputPath][len(exported):]), getKeptFile(tailSuffix))
			assert.Equal(t, string(before[f.OutputPath+spoolSuffix]), getKeptFile(spoolSuffix))
		})
	}
}

func TestRefusedPassChangesNoFileWithoutCatchUpOrInAChangedOutput(t *testing.T) {
	for name, prepare := range damagedPassByName {
		t.Run(name, func(t *testing.T) {
			f := newChangedExport(t, "rows.jsonl", requestEveryFile)
			prepare(f)
			expected := f.readFiles()
			f.CatchUp = false
			f.requireFailure(ErrPassRefused.Error())
			f.requireFailure(cmp.Or(map[string]string{
				"changed spool": spoolSuffix + `" has changed`, "missing spool": spoolSuffix + `" is missing`,
				"checkpoint of another export": `checkpoint" belongs to another export`,
			}[name], `checkpoint" is damaged`))
			assert.Equal(t, expected, f.readFiles())

			f.editFile(f.OutputPath, "Invoice", "Receipt")
			expected, f.CatchUp = f.readFiles(), true
			f.requireFailure("has changed since it was exported")
			assert.Equal(t, expected, f.readFiles())
		})
	}
}

// The item list is the commit of a pass, so the rows that it describes stay.
func TestRefusedPassThatHasCommittedIsPublished(t *testing.T) {
	f := newChangedExport(t, "rows.jsonl", requestEveryFile)
	manifestPath := GetManifestPath(f.OutputPath)
	f.interruptAfterAppend()
	interrupted := f.readFiles()
	f.runExport()
	state := f.readFiles()
	state[manifestPath+".pending"], state[manifestPath] = state[manifestPath], interrupted[manifestPath]
	state[f.OutputPath+spoolSuffix], state[GetCheckpointPath(f.OutputPath)] = interrupted[f.OutputPath+spoolSuffix], []byte("{")
	f.restoreFiles(state)
	assert.Equal(t, [][3]int64{{2, 1, 1}, {0, 1, 1}}, listPassCounts(f.runExport()))
	assert.True(t, slices.Equal(state[f.OutputPath], f.readFiles()[f.OutputPath]))
}

// The new pass gives the row numbers of the refused one to other rows.
func TestRefusedPassLeavesNoOriginalAmongThoseOfTheExport(t *testing.T) {
	f := newChangedExport(t, "rows.jsonl", requestEveryFile)
	f.interruptAfterAppend()
	const name, content = "000000009-deleted.eml", "the only copy"
	directory := filepath.Join(f.OutputPath+originalsSuffix, formatRowNumber(1))
	f.writeFile(filepath.Join(directory, name), []byte(content))
	require.NoError(t, appendReceipt(directory, receipt{RowNumber: 9, File: File{Name: "rows.jsonl.originals/000000001/" + name}}))
	require.NoError(t, os.Truncate(GetCheckpointPath(f.OutputPath), 100))
	var abandonedDirectory string
	f.OnPassRestart = func(directory string, _ error) { abandonedDirectory = directory }
	manifest := f.runExport()
	assert.True(t, manifest.Complete)
	paths, err := filepath.Glob(filepath.Join(f.OutputPath+originalsSuffix, "*", "*"))
	require.NoError(t, err)
	assert.Len(t, paths, int(manifest.Originals.FileCount))
	assert.Equal(t, content, string(f.readFiles()[filepath.Join(abandonedDirectory, name)]))
}
