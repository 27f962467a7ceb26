package export

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

// restoreMatchingFiles writes those of files whose path contains pathPart.
func (f *fixture) restoreMatchingFiles(files map[string][]byte, pathPart string) {
	for path, content := range files {
		if strings.Contains(path, pathPart) {
			require.NoError(f, os.MkdirAll(filepath.Dir(path), directoryMode))
			f.writeFile(path, content)
		}
	}
}

func newFixtureOfFormat(t *testing.T, fileName string, rowCount int) *fixture {
	if IsProduction(fileName) {
		return newProductionFixture(t, rowCount, nil)
	}
	return newFixture(t, fileName, rowCount)
}

func TestOldCheckpointBesideAFinishedExportChangesNoRow(t *testing.T) {
	for _, fileName := range []string{"rows.jsonl", "rows.csv", "VOL1.dat"} {
		for _, isCatchUp := range []bool{false, true} {
			f := newFixtureOfFormat(t, fileName, 7)
			f.interruptExport()
			backup := f.readFiles()
			expected := f.runExport()
			f.restoreMatchingFiles(backup, ".checkpoint")
			f.handler.Rows, f.CatchUp = slices.Delete(f.handler.Rows, 3, 5), isCatchUp
			assert.Equal(t, expected.Content, f.runExport().Content, fileName)
			actual, err := hashFile(f.OutputPath)
			require.NoError(t, err)
			assert.Equal(t, expected.Content, actual, fileName)
			for path := range f.readFiles() {
				assert.NotContains(t, path, ".checkpoint")
			}
		}
	}
}

func TestOldCheckpointDoesNotCutAnOutputThatHasChanged(t *testing.T) {
	for _, fileName := range []string{"rows.jsonl", "VOL1.dat"} {
		for _, change := range []func([]byte) []byte{
			func(output []byte) []byte { return append(output, "added\n"...) },
			func(output []byte) []byte { return append(output[:len(output)-1], ' ') },
		} {
			f := newFixtureOfFormat(t, fileName, 7)
			f.interruptExport()
			backup := f.readFiles()
			f.runExport()
			f.restoreMatchingFiles(backup, ".checkpoint")
			f.writeFile(f.OutputPath, change(f.readFiles()[f.OutputPath]))
			files := f.readFiles()
			f.requireFailure("has changed since it was exported")
			assert.Equal(t, files, f.readFiles())
		}
	}
}

func TestProductionRefusesAnExportDirectoryWithOtherRows(t *testing.T) {
	for name, laterIndexes := range map[string][]int{"another order": {0, 1, 2, 3}, "fewer rows": {0, 2}, "as many rows": {0, 1, 2}} {
		f := newProductionFixture(t, 4, nil)
		rows := f.handler.Rows
		serveRows := func(indexes ...int) {
			f.handler.Rows = nil
			for _, index := range indexes {
				f.handler.Rows = append(f.handler.Rows, rows[index])
			}
		}
		serveRows(0, 2)
		f.runExport()
		backup := f.readFiles()
		serveRows(0, 2, 3)
		f.CatchUp = true
		expected := f.runExport()
		require.NoError(t, os.RemoveAll(f.OutputPath+workSuffix))
		f.restoreMatchingFiles(backup, workSuffix+"/")
		serveRows(laterIndexes...)
		f.requireFailure("is not the export from which")
		f.CatchUp = false
		require.NoError(t, os.RemoveAll(f.OutputPath+workSuffix))
		assert.Equal(t, expected, f.runExport(), name)
	}
}

func TestCatchUpOfAProductionVerifiesItsDocuments(t *testing.T) {
	f := newProductionFixture(t, 2, nil)
	f.runExport()
	f.writeFile(f.OutputPath+".files/TEXT/0001/ACME00000008.txt", nil)
	f.CatchUp = true
	f.requireFailure("has changed since it was produced")
}

// A child process shares the descriptor between fork and exec, as the duplicate does here.
func TestClosedOutputIsUnlockedWhileItsDescriptorIsShared(t *testing.T) {
	path := filepath.Join(t.TempDir(), "rows.jsonl")
	output, _, err := openOutput(path, true)
	require.NoError(t, err)
	duplicate, err := syscall.Dup(int(output.Fd()))
	require.NoError(t, err)
	defer syscall.Close(duplicate)
	require.NoError(t, closeOutput(output))
	output, _, err = openOutput(path, true)
	require.NoError(t, err)
	require.NoError(t, closeOutput(output))
}

func TestReceiptOfAnAbandonedCatchUpGivesNoRowAnotherOriginal(t *testing.T) {
	for _, rowSHA256 := range []string{"", "that of another row"} {
		f := newFixture(t, "rows.jsonl", 2)
		rows := f.handler.Rows
		f.SaveOriginals, f.handler.Rows = true, rows[:1]
		f.runExport()
		stale := File{Name: "rows.jsonl.originals/000000001/000000002-other.eml", Content: hashBytes([]byte("other"))}
		path := filepath.Join(filepath.Dir(f.OutputPath), stale.Name)
		f.writeFile(path, []byte("other"))
		require.NoError(t, appendReceipt(filepath.Dir(path), receipt{RowNumber: 2, RowSHA256: rowSHA256, File: stale}))
		f.CatchUp, f.handler.Rows = true, rows
		f.runExport()
		assert.Equal(t, hashBytes([]byte(apitest.FormatOriginal("1"))), f.readItems()[1].Original.Content)
	}
}
