package export

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

func TestManifestDescribesTheWalkAndNotThePresentSources(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 2)
	f.SaveOriginals, f.handler.Rows[1].Source = true, "retired"
	describe := func(name string, hasContent bool) api.ExportedSource {
		return api.ExportedSource{SourceExplanation: api.SourceExplanation{Source: name, Searched: true, Status: api.StatusExhausted}, Type: "native", HasContent: hasContent}
	}
	end := api.ExportLine{End: true, Summary: &api.ExportSummary{Sources: []api.ExportedSource{describe("mail", true), describe("retired", false)}}}
	f.handler.Intercept(apitest.Reply(append(f.handler.ListExportLines(0)[:2], end)...), apitest.Reply(overloaded), apitest.Reply(overloaded))
	for _, f.handler.User = range []string{"alice", "bob"} {
		f.requireFailure("overloaded")
	}
	f.handler.User = "carol"
	manifest := f.runExport()
	assert.Equal(t, []SearchedSource{{Source: "mail", Type: "native", RowCount: 1, HasContent: true}, {Source: "retired", Type: "native", RowCount: 1, HasOnlyRows: true}}, manifest.SourcesSearched)
	assert.Equal(t, []int64{1, 1}, []int64{manifest.Originals.FileCount, manifest.Originals.RowOnlyCount})
	assert.True(t, manifest.Complete)
	assert.Len(t, manifest.Operators, 3)
}

func TestManifestIsRefusedIfOnlyTheQueryNamesChangedSources(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 0)
	f.storeFinalCheckpointWithoutSources(1)
	f.requireFailure("exported from other sources")
}

func TestRerunKeepsForeignFilesOutOfTheItemList(t *testing.T) {
	for _, isFinished := range []bool{false, true} {
		f := newFixture(t, "rows.jsonl", 2)
		f.SaveOriginals, f.Request.AllowIncomplete = true, isFinished
		f.handler.Intercept(nil, nil, apitest.Reply(newSourceProblem(api.SourceTimeout)))
		_, err := Run(t.Context(), f.server, f.Options)
		require.Equal(t, isFinished, err == nil)
		directory := filepath.Join(f.OutputPath+originalsSuffix, formatRowNumber(1))
		require.NoError(t, os.MkdirAll(directory, directoryMode))
		foreignNames := []string{"000000001-_message.txt", "000000002-_message.txt", ".my-notes", ".000000001-notes-2024"}
		for _, name := range foreignNames {
			f.writeFile(filepath.Join(directory, name), []byte("notes"))
		}
		assert.True(t, f.runExport().Complete)
		for _, item := range f.readItems() {
			assert.Equal(t, hashBytes([]byte(apitest.FormatOriginal(item.ID))), item.Original.Content)
		}
		assert.Len(t, f.readFiles(), 3+2+len(foreignNames))
	}
}

func TestRerunRefusesAnEditedOriginalOfAnUnfinishedExport(t *testing.T) {
	f := newFixture(t, "rows.jsonl", rowsPerDirectory+1)
	for index := 1; index < rowsPerDirectory; index++ {
		f.handler.Rows[index].Source = "chat"
	}
	f.SaveOriginals = true
	f.handler.Intercept(nil, nil, apitest.Reply(overloaded))
	f.requireFailure("overloaded")
	path := filepath.Join(f.OutputPath+originalsSuffix, "000000001", "000000001-_message.eml")
	f.writeFile(path, []byte("annotated"))
	f.requireFailure("has changed")
	require.NoError(t, os.Remove(filepath.Join(filepath.Dir(path), receiptsFileName)))
	f.requireFailure("does not belong")
	require.NoError(t, os.Remove(path))
	assert.True(t, f.runExport().Complete)
}

func TestOnlyADeletedOutputDiscardsAScanWithoutRows(t *testing.T) {
	for isDeleted, expectedRowCount := range map[bool]int64{false: 4, true: 7} {
		f := newFixture(t, "rows.jsonl", 7)
		f.handler.Intercept(apitest.Reply(api.ExportLine{PageToken: apitest.FormatToken(3)}, api.ExportLine{Error: overloaded}))
		f.requireFailure("overloaded")
		if isDeleted {
			require.NoError(t, os.Remove(f.OutputPath))
		}
		assert.Equal(t, expectedRowCount, f.runExport().RowCount)
	}
}

func TestExportOfADeletedOutputLeavesItsSuccessorAlone(t *testing.T) {
	for _, deletionRowCount := range []int64{0, 3, 7} {
		f, successor := newFixture(t, "rows.jsonl", 7), newFixture(t, "rows.jsonl", 2)
		successor.OutputPath = f.OutputPath
		var expected map[string][]byte
		f.OnProgress = func(rowCount int64) {
			if rowCount == deletionRowCount {
				require.NoError(t, os.Remove(f.OutputPath))
				successor.runExport()
				expected = f.readFiles()
			}
		}
		f.requireFailure("deleted, moved or replaced")
		assert.Equal(t, expected, f.readFiles())
	}
}

func TestOutputThatIsEditedDuringTheExportGetsNoManifest(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.OnProgress = func(int64) {
		f.writeFile(f.OutputPath, bytes.ReplaceAll(f.readFiles()[f.OutputPath], []byte("Invoice"), []byte("Receipt")))
	}
	f.requireFailure("has changed")
	assert.NoFileExists(t, GetManifestPath(f.OutputPath))
}

func TestAmendmentSurvivesAFailureAtEachFile(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 1)
	f.runExport()
	before := f.readFiles()
	f.SaveOriginals, f.ListCopies = true, true
	require.NoError(t, os.Mkdir(f.OutputPath+copiesSuffix, directoryMode))
	f.requireFailure(copiesSuffix)
	require.NoError(t, os.Remove(f.OutputPath+copiesSuffix))
	expected := f.runExport()
	manifestPath, after := GetManifestPath(f.OutputPath), f.readFiles()
	// A crash leaves the pending manifest with either item list.
	for _, files := range []map[string][]byte{before, after} {
		f.writeFile(manifestPath+".pending", after[manifestPath])
		f.writeFile(manifestPath, before[manifestPath])
		f.writeFile(f.OutputPath+itemsSuffix, files[f.OutputPath+itemsSuffix])
		assert.Equal(t, expected.Items, f.runExport().Items)
		assert.Len(t, f.readFiles(), len(after))
	}
}

func TestFinishedExportWithoutRowsIsRecognized(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 0)
	f.SaveOriginals = true
	expected := f.runExport()
	assert.Equal(t, expected, f.runExport())
	f.Request.Query = "other"
	f.requireFailure("another search")
}

func TestExistingEmptyOutputBecomesPrivate(t *testing.T) {
	f := newFixture(t, "rows.csv", 1)
	f.writeFile(f.OutputPath, nil)
	require.NoError(t, os.Chmod(f.OutputPath, 0o644))
	f.runExport()
	info, err := os.Stat(f.OutputPath)
	require.NoError(t, err)
	assert.EqualValues(t, fileMode, info.Mode().Perm())
}

func TestRerunRemovesOnlyItsOwnTemporaryFiles(t *testing.T) {
	f := newFixture(t, "rows.csv", 7)
	f.interruptExport()
	ownPath := filepath.Join(filepath.Dir(f.OutputPath), ".rows.csv.checkpoint5577006791947779410")
	foreignPath := filepath.Join(filepath.Dir(f.OutputPath), ".other.csv.checkpoint5577006791947779410")
	f.writeFile(ownPath, nil)
	f.writeFile(foreignPath, nil)
	f.runExport()
	assert.NoFileExists(t, ownPath)
	assert.FileExists(t, foreignPath)
}

func TestSourceThatWasReadToItsEndIsNotDropped(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.handler.Rows[0].Source = "chat"
	f.interruptExport()
	f.Request.DropSources = []string{"chat"}
	assert.Empty(t, f.runExport().IncompleteReasons)
}

func TestRerunRestartsASourceWhosePositionWasLostBetweenRuns(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.interruptExport()
	f.Request.RestartSources = []string{"mail"}
	f.handler.Intercept(nil) // An explanation precedes each restart.
	f.interruptExport()
	f.handler.Intercept(apitest.Reply(newSourceProblem(api.SourceCursorExpired)))
	f.runExport()
	requests := f.handler.ListRequests()
	assert.Equal(t, [][]string{nil, {"mail"}}, [][]string{requests[3].RestartSources, requests[5].RestartSources})
}

func TestRestartSourcesOfTheFirstRunAppliesOnlyAfterAChange(t *testing.T) {
	for _, change := range []string{"none", "position", "scope", "drop"} {
		f := newFixture(t, "rows.jsonl", 20)
		f.setSourceState("initial", api.StatusActive)
		f.Request.RestartSources = []string{"mail"}
		f.interruptExport()
		switch change {
		case "position":
			f.handler.Intercept(apitest.Reply(newSourceProblem(api.SourceCursorExpired)))
		case "scope":
			f.setSourceState("changed", api.StatusActive)
		case "drop":
			f.Request.DropSources, f.Request.RestartSources = []string{"mail"}, nil
			f.interruptExport()
			f.Request.DropSources, f.Request.RestartSources = nil, []string{"mail"}
		}
		assert.True(t, f.runExport().Complete, change)
		requests := f.handler.ListRequests()
		assert.Equal(t, change != "none", len(requests[len(requests)-1].RestartSources) > 0, change)
	}
}

func TestAnotherMessageUnderTheIDOfARowIsNotItsOriginal(t *testing.T) {
	for _, scenario := range []struct {
		exportedFields, presentFields, header string
		isSameMessage                         bool
	}{
		{`{"message_id":"a@x"}`, `{"message_id":"a@x"}`, "Message-ID: <a@x>", true},
		{`{"message_id":"a@x"}`, `{"message_id":"a@x"}`, "Message-ID: <a@x> (comment)", true},
		{`{"message_id":"a@x"}`, `{"message_id":"b@x"}`, "Message-ID: <b@x>\r\nIn-Reply-To: <a@x>", false},
		{`{"message_id":null,"time":"2024-03-01","subject":"[1]"}`, `{"message_id":null,"time":"2024-03-01","subject":"[1]"}`, "Subject: [1]", true},
		{`{"time":"2024-03-01"}`, `{"time":"2024-03-02"}`, "Subject: a", false},
		{`{"time":"2024-03-01T08:00:00Z"}`, `{"time":"2024-03-01T13:00:00Z"}`, "Date: Fri, 1 Mar 2024 08:00:00 -05:00", true},
		{`{"time":"2024-03-01T08:00:00Z"}`, `{"time":"2024-03-01T20:00:00Z"}`, "Date: Fri, 1 Mar 2024 08:00:00 PM +0000", true},
		{`{"time":"2024-03-01T08:00:00Z"}`, `{"time":"2024-03-01T13:00:00Z"}`, "Date: Fri, 1 Mar 2024 08:00:00 -0500", false},
	} {
		for _, fileName := range []string{"rows.jsonl", "rows.csv"} {
			f := newFixture(t, fileName, 1)
			f.handler.Rows[0].Fields = json.RawMessage(scenario.exportedFields)
			f.runExport()
			f.SaveOriginals, f.handler.Rows[0].Fields = true, json.RawMessage(scenario.presentFields)
			f.handler.Intercept(func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("Content-Disposition", "attachment")
				writer.Header().Set("Content-Type", "message/rfc822")
				_, _ = io.WriteString(writer, scenario.header+"\r\n\r\n")
			})
			assert.Equal(t, scenario.isSameMessage, f.runExport().Complete, scenario)
			assert.Equal(t, scenario.isSameMessage, f.readItems()[0].Original != nil, scenario)
		}
	}
}

// getLastRequest returns the last request for an export stream.
func (f *fixture) getLastRequest() api.SearchRequest {
	requests := f.handler.ListRequests()
	return requests[len(requests)-1]
}

func TestRepeatedRestartSourcesAppliesOnlyIfRowsWouldBeMissing(t *testing.T) {
	const initialScope = "team a on a.example"
	mail := []string{"mail"}
	for _, isInFirstRun := range []bool{true, false} {
		for name, scenario := range map[string]struct {
			info                             api.SourceInfo
			wasDropped, isDropped, isRestart bool
		}{
			"no change":       {info: api.SourceInfo{Scope: initialScope}},
			"another address": {info: api.SourceInfo{Scope: "team a on b.example"}},
			"stale scope":     {info: api.SourceInfo{Scope: "team b on a.example", IsScopeStale: true}},
			"another scope":   {info: api.SourceInfo{Scope: "team b on a.example"}, isRestart: true},
			"earlier drop":    {info: api.SourceInfo{Scope: initialScope}, wasDropped: true, isRestart: true},
			"repeated drop":   {info: api.SourceInfo{Scope: initialScope}, wasDropped: true, isDropped: true},
		} {
			f := newFixture(t, "rows.jsonl", 20)
			f.setSourceState(initialScope, api.StatusActive)
			if !isInFirstRun {
				f.interruptExport()
			}
			f.Request.RestartSources = mail
			f.interruptExport()
			if scenario.wasDropped {
				f.Request.DropSources = mail
				f.interruptExport()
			}
			if !scenario.isDropped {
				f.Request.DropSources = nil
			}
			f.setSourceInfo(scenario.info, api.StatusActive)
			f.interruptExport()
			assert.Equal(t, scenario.isRestart, len(f.getLastRequest().RestartSources) > 0, "%s, isInFirstRun: %t", name, isInFirstRun)
			f.interruptExport()
			assert.Empty(t, f.getLastRequest().RestartSources, "%s, isInFirstRun: %t", name, isInFirstRun)
		}
	}
}

func TestEndedSourceIsNotDroppedAfterItsGrantReturns(t *testing.T) {
	for _, dropSources := range [][]string{nil, {"mail"}} {
		for status, expected := range map[api.SourceStatus][]string{api.StatusExhausted: nil, api.StatusDropped: {"mail"}} {
			f := newFixture(t, "rows.jsonl", 7)
			f.interruptExport()
			f.setSourceState("every folder", api.StatusDropped) // An explanation says so of a revoked source in drop_sources.
			f.Request.DropSources = []string{"mail"}
			f.interruptExport()
			f.setSourceState("every folder", status)
			f.Request.DropSources = dropSources
			f.interruptExport()
			assert.ElementsMatch(t, expected, f.getLastRequest().DropSources, "status: %s, drop_sources: %q", status, dropSources)
		}
	}
}
