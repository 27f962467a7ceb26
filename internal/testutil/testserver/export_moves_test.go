//go:build connectors

package testserver_test

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/cli/export"
)

func TestExportMarksAWrittenMailThatMovesAheadAndNoCopy(t *testing.T) {
	runOnMail(t, "*", func(a mailAccount) {
		a.addMessages("A", "moved", "copied")
		// The export is interrupted within this folder.
		var messages []string
		for _, subject := range formatSubjects("other", 40) {
			messages = append(messages, formatMessage(subject, subject)+strings.Repeat("long text\r\n", 20_000))
		}
		a.CreateMailbox(a.T, "B", messages)
		a.addMessages("C", "last")
	}, func(a mailAccount, server *client.Client) {
		ctx, cancel := context.WithCancel(a.Context())
		defer cancel()
		options := export.Options{OutputPath: filepath.Join(a.TempDir(), "rows.jsonl"), Request: everyRow, OnProgress: func(rowCount int64) {
			if rowCount >= 2 {
				cancel()
			}
		}}
		_, err := export.Run(ctx, server, options)
		require.ErrorIs(a, err, context.Canceled)
		a.transferMessage("A", 1, "C", false)
		a.transferMessage("A", 2, "C", true)
		options.OnProgress = nil
		manifest, err := export.Run(a.Context(), server, options)
		require.NoError(a, err)

		output, err := os.ReadFile(options.OutputPath)
		require.NoError(a, err)
		marksBySubject := map[string][]bool{}
		for line := range bytes.Lines(output) {
			var row api.Row
			require.NoError(a, json.Unmarshal(line, &row))
			subject := listSubjects(a.T, []api.Row{row})[0]
			marksBySubject[subject] = append(marksBySubject[subject], row.MayRepeat)
		}
		assert.Equal(a, []bool{false, true}, marksBySubject["moved"])
		assert.Equal(a, []bool{false, false}, marksBySubject["copied"])
		assert.Equal(a, int64(1), manifest.MayRepeatRowCount)
	})
}
