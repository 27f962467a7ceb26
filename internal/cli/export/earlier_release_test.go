package export

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// newExportWithoutReceipts returns an unfinished export whose one original was saved by a release that wrote no receipts.
func newExportWithoutReceipts(t *testing.T, original string) *fixture {
	f := newFixture(t, "rows.jsonl", 1)
	f.SaveOriginals = true
	f.handler.Intercept(nil, apitest.Reply(overloaded))
	f.requireFailure("overloaded")
	saved, err := readJSONFile[checkpoint](GetCheckpointPath(f.OutputPath), checkpointVersion)
	require.NoError(t, err)
	saved.Version = checkpointVersion2
	f.writeCheckpoint(*saved)
	directory := filepath.Join(f.OutputPath+originalsSuffix, formatRowNumber(1))
	require.NoError(t, os.MkdirAll(directory, directoryMode))
	f.writeFile(filepath.Join(directory, "000000001-_message.eml"), []byte(original))
	return f
}

func TestOriginalWithoutReceiptIsListedIfItEqualsItsDownload(t *testing.T) {
	assert.True(t, newExportWithoutReceipts(t, apitest.FormatOriginal("0")).runExport().Complete)
	newExportWithoutReceipts(t, "an earlier version").requireFailure("may be the only copy")
}

func TestOriginalWithoutReceiptIsListedAfterItsRecordIsDeleted(t *testing.T) {
	knownbug.Run(t, "rows whose original was not saved: 1", func(t *testing.T) {
		f := newExportWithoutReceipts(t, apitest.FormatOriginal("0"))
		f.handler.Intercept(apitest.Reply(api.NewProblem(api.CodeNotFound, "the record was deleted")))
		assert.Empty(t, f.runExport().IncompleteReasons)
	})
}

func TestEditedOriginalWithoutReceiptIsNotListedAfterItsRecordIsDeleted(t *testing.T) {
	f := newExportWithoutReceipts(t, apitest.FormatOriginal("0")+"a line that a user added")
	f.handler.Intercept(apitest.Reply(api.NewProblem(api.CodeNotFound, "the record was deleted")))
	assert.False(t, f.runExport().Complete)
	assert.Nil(t, f.readItems()[0].Original)
}
