package export

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

var bothFormats = []string{"rows.jsonl", "rows.csv"}

func newMailRow(id, messageID string) api.Row {
	return api.Row{Source: "mail", ID: id, Fields: fmt.Appendf(nil, `{"message_id":%q,"subject":"[1]","text":"=a\n- b","uid_validity":7}`, messageID)}
}

// newChangedExport returns a finished export of 7 rows. Since then, row 1 was edited, row 2 deleted and row 3 moved, row 4 has
// gained a copy, and one row has arrived. The next run is a catch-up.
func newChangedExport(t *testing.T, fileName string, configure func(*fixture)) *fixture {
	f := newFixture(t, fileName, 7)
	rows := f.handler.Rows
	rows[2], rows[3] = newMailRow("2", "moved"), newMailRow("3", "copied")
	configure(f)
	f.runExport()
	rows[0].Fields = json.RawMessage(`{"time":"2020-01-01T00:00:00Z"}`)
	arrival := api.Row{Source: "mail", ID: "=arrival", Fields: json.RawMessage(`{"subject":"x;=1","source":"a","unseen":{"a":1}}`)}
	f.handler.Rows = slices.Concat([]api.Row{newMailRow("copy", "copied"), rows[0], newMailRow("move", "moved")}, rows[3:], []api.Row{arrival})
	f.CatchUp = true
	return f
}

func keepDefaults(*fixture) {}

func requestEveryFile(f *fixture) { f.SaveOriginals, f.ListCopies = true, true }

func (f *fixture) listItemIDs() (ids []string) {
	for _, item := range f.readItems() {
		ids = append(ids, item.ID)
	}
	return ids
}

func listPassCounts(manifest *Manifest) (counts [][3]int64) {
	for _, pass := range manifest.CatchUps {
		counts = append(counts, [3]int64{pass.AddedRowCount, pass.MissingRowCount, pass.MovedRowCount})
	}
	return counts
}

func TestCatchUpAppendsOnlyTheRowsThatTheOutputLacks(t *testing.T) {
	for _, fileName := range bothFormats {
		f := newChangedExport(t, fileName, requestEveryFile)
		before := f.readFiles()
		f.SaveOriginals, f.ListCopies = false, false
		f.runExport()
		manifest, after := f.runExport(), f.readFiles()

		assert.Equal(t, [][3]int64{{2, 1, 1}, {0, 1, 1}}, listPassCounts(manifest))
		assert.Equal(t, strings.Fields("0 1 2 3 4 5 6 copy =arrival"), f.listItemIDs())
		for _, path := range []string{f.OutputPath, f.OutputPath + itemsSuffix} {
			assert.True(t, bytes.HasPrefix(after[path], before[path]), path)
		}
		assert.Equal(t, hashBytes(after[f.OutputPath]), manifest.Content)
		assert.Equal(t, []int64{9, 9, 9, 2}, []int64{manifest.RowCount, manifest.SourcesSearched[1].RowCount, manifest.Originals.FileCount, manifest.Copies.RowCount})
		assert.True(t, manifest.Complete)
		assert.Equal(t, `{"row_number":2,"source":"mail","id":"1","status":"missing"}`+"\n"+
			`{"row_number":3,"source":"mail","id":"2","uid_validity":7,"status":"moved","moved_to":{"source":"mail","id":"move","uid_validity":7}}`+"\n",
			string(after[f.OutputPath+".catch-up-2.jsonl"]))
		assert.Len(t, after, len(before)+4)

		f.CatchUp = false
		assert.Equal(t, manifest, f.runExport())
		assert.Equal(t, after, f.readFiles())
	}
}

func TestCatchUpKeepsTheColumnsOfACSVAndMarksItsRowsLate(t *testing.T) {
	f := newFixture(t, "rows.csv", 1)
	f.Request.Order, f.handler.Rows[0].Fields = api.OrderNewest, json.RawMessage(`{"source":"a","fields.x":1}`)
	f.runExport()
	f.handler.Rows = append(f.handler.Rows, api.Row{Source: "mail", ID: "1", Fields: json.RawMessage(`{"source":"x;=1","fields.x":2,"y":3}`)})
	f.CatchUp = true
	requestCount := len(f.handler.ListRequests())
	f.runExport()
	assert.Equal(t, `source,id,late,may_repeat,"amount","fields.fields.x","fields.source",other_fields`+"\r\n"+
		`"mail","0",false,false,,1,"a",`+"\r\n"+`"mail","1",true,false,,2,"x;'=1","{""y"":3}"`+"\r\n", string(f.readFiles()[f.OutputPath]))
	assert.Equal(t, api.OrderInterleave, f.handler.ListRequests()[requestCount].Order)
}

func TestCatchUpOfAnExportWithoutRowsResumes(t *testing.T) {
	for _, fileName := range bothFormats {
		f := newFixture(t, fileName, 0)
		f.runExport()
		f.CatchUp, f.handler.Rows = true, apitest.NewHandler(7).Rows
		f.interruptExport()
		assert.Equal(t, [][3]int64{{7, 0, 0}}, listPassCounts(f.runExport()))
	}
}

func TestInterruptedPassLeavesTheExportValidAndResumes(t *testing.T) {
	f := newChangedExport(t, "rows.jsonl", keepDefaults)
	before := f.readFiles()
	f.interruptExport()
	for path, content := range before {
		assert.Equal(t, content, f.readFiles()[path])
	}
	requestCount := len(f.handler.ListRequests())
	f.CatchUp = false
	assert.Equal(t, [][3]int64{{2, 1, 1}}, listPassCounts(f.runExport()))
	assert.Equal(t, apitest.FormatToken(apitest.BatchSize), f.handler.ListRequests()[requestCount].PageToken)
}

// restoreFiles makes the output directory hold exactly files.
func (f *fixture) restoreFiles(files map[string][]byte) {
	f.Helper()
	require.NoError(f, os.RemoveAll(filepath.Dir(f.OutputPath)))
	for path, content := range files {
		require.NoError(f, os.MkdirAll(filepath.Dir(path), directoryMode))
		f.writeFile(path, content)
	}
}

func TestCatchUpResumesFromEveryCrashState(t *testing.T) {
	for _, fileName := range bothFormats {
		f := newChangedExport(t, fileName, requestEveryFile)
		checkpointPath, manifestPath, spoolPath := GetCheckpointPath(f.OutputPath), GetManifestPath(f.OutputPath), f.OutputPath+spoolSuffix
		f.interruptExport()
		inWalk := f.readFiles()
		changesPath := f.OutputPath + ".catch-up-1.jsonl" // It is written after the checkpoint at the end of the walk.
		require.NoError(t, os.Mkdir(changesPath, directoryMode))
		f.requireFailure(changesPath)
		require.NoError(t, os.Remove(changesPath))
		f.writeFile(f.OutputPath, inWalk[f.OutputPath])
		afterWalk := f.readFiles()
		f.handler.Intercept(apitest.Reply(overloaded)) // The first download fails.
		f.requireFailure("overloaded")
		afterAppend := f.readFiles()
		expected, final := f.runExport(), f.readFiles()

		var states []map[string][]byte
		addState := func(base map[string][]byte, path string, content []byte) map[string][]byte {
			state := maps.Clone(base)
			if state[path] = content; content == nil {
				delete(state, path)
			}
			states = append(states, state)
			return state
		}
		for length := len(inWalk[spoolPath]); length < len(afterWalk[spoolPath]); length += 41 {
			addState(inWalk, spoolPath, afterWalk[spoolPath][:length])
		}
		for length := len(afterWalk[f.OutputPath]); length < len(final[f.OutputPath]); length += 41 {
			addState(afterWalk, f.OutputPath, final[f.OutputPath][:length])
		}
		addState(afterAppend, checkpointPath, afterWalk[checkpointPath])
		state := maps.Clone(final) // These follow the order in which step 3 writes the files.
		for _, path := range []string{checkpointPath, spoolPath, manifestPath, f.OutputPath + itemsSuffix} {
			state[path] = afterAppend[path]
		}
		state = addState(state, f.OutputPath+copiesSuffix, final[f.OutputPath+copiesSuffix])
		state = addState(state, manifestPath+".pending", final[manifestPath])
		state = addState(state, f.OutputPath+itemsSuffix, final[f.OutputPath+itemsSuffix])
		state = maps.Clone(state)
		state[manifestPath] = final[manifestPath]
		addState(addState(state, manifestPath+".pending", nil), spoolPath, nil)

		for index, state := range states {
			f.restoreFiles(state)
			require.Equal(t, listPassCounts(expected), listPassCounts(f.runExport()), "state %d", index)
			actual := f.readFiles()
			actual[manifestPath] = final[manifestPath] // It has the present time.
			require.Equal(t, final, actual, "state %d", index)
		}
	}
}

func TestCatchUpChangesNoFileWhenItRefuses(t *testing.T) {
	for _, scenario := range []struct {
		message string
		prepare func(f *fixture)
	}{
		{"not a finished export", func(f *fixture) { require.NoError(f, os.Remove(f.OutputPath)) }},
		{"not a finished export", func(f *fixture) { f.writeFile(f.OutputPath, nil) }},
		{"not a finished export", func(f *fixture) {
			require.NoError(f, os.Remove(f.OutputPath))
			f.CatchUp = false
			f.interruptExport()
			f.CatchUp = true
		}},
		{"another search", func(f *fixture) { f.Request.Query = "other" }},
		{"another search", func(f *fixture) { f.interruptExport(); f.Request.Order = api.OrderOldest }},
		{`rows.jsonl" has changed`, func(f *fixture) { f.editFile(f.OutputPath, "Invoice", "Receipt") }},
		{`rows.jsonl" has changed`, func(f *fixture) {
			f.interruptExport()
			f.writeFile(f.OutputPath, append(f.readFiles()[f.OutputPath], "notes"...))
		}},
		{itemsSuffix + `" has changed`, func(f *fixture) { f.editFile(f.OutputPath+itemsSuffix, `"id":"1"`, `"id":"9"`) }},
		{itemsSuffix + ": no such file", func(f *fixture) { require.NoError(f, os.Remove(f.OutputPath+itemsSuffix)) }},
		{`catch-up-1.jsonl" has changed`, func(f *fixture) { f.runExport(); f.editFile(f.OutputPath+".catch-up-1.jsonl", "missing", "present") }},
		{`catch-up-1.jsonl" exists`, func(f *fixture) { f.writeFile(f.OutputPath+".catch-up-1.jsonl", []byte("notes")) }},
		{spoolSuffix + `" exists`, func(f *fixture) { f.writeFile(f.OutputPath+spoolSuffix, []byte("notes")) }},
	} {
		f := newChangedExport(t, "rows.jsonl", keepDefaults)
		scenario.prepare(f)
		expected := f.readFiles()
		f.requireFailure(scenario.message)
		assert.Equal(t, expected, f.readFiles(), scenario.message)
	}
}

func TestDeletedOutputTakesTheFilesOfItsPassesWithIt(t *testing.T) {
	f := newChangedExport(t, "rows.jsonl", keepDefaults)
	f.runExport()
	f.interruptExport()
	require.NoError(t, os.Remove(f.OutputPath))
	f.CatchUp = false
	assert.Empty(t, f.runExport().CatchUps)
	assert.Len(t, f.readFiles(), 3)
}

func describeSource(name string, status api.SourceStatus) api.ExportedSource {
	explanation := api.SourceExplanation{Source: name, Searched: status == api.StatusExhausted, Status: status}
	return api.ExportedSource{SourceExplanation: explanation, Type: "native"}
}

func TestPassCallsNoRowMissingInASourceThatItHasNotRead(t *testing.T) {
	for _, sources := range [][]api.ExportedSource{
		{describeSource("chat", api.StatusExhausted), describeSource("mail", api.StatusDropped)},
		{describeSource("chat", api.StatusExhausted), describeSource("mail", api.StatusNoAccess)},
		{describeSource("chat", api.StatusExhausted), describeSource("mail", api.StatusNoSuchField)},
		{describeSource("chat", api.StatusExhausted)},
	} {
		f := newFixture(t, "rows.jsonl", 7)
		f.runExport()
		rows := f.handler.Rows
		f.CatchUp, f.handler.Rows, f.handler.Sources = true, nil, sources
		manifest := f.runExport()
		assert.Equal(t, [][3]int64{{0, 0, 0}}, listPassCounts(manifest))
		assert.Contains(t, manifest.IncompleteReasons, "sources that the last catch-up did not read whole: mail")
		assert.EqualValues(t, 7, manifest.SourcesSearched[1].RowCount)
		assert.Nil(t, manifest.UnreadRowCount)

		f.handler.Rows, f.handler.Sources = rows, nil
		assert.True(t, f.runExport().Complete)
	}
}

func TestCatchUpCompletesASourceThatTheExportDropped(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.interruptExport()
	f.Request.DropSources = []string{"mail"}
	f.handler.Intercept(nil, apitest.Reply(f.handler.BuildEndLine("mail")))
	require.False(t, f.runExport().Complete)
	f.CatchUp, f.Request.DropSources = true, nil
	manifest := f.runExport()
	assert.Equal(t, [][3]int64{{4, 0, 0}}, listPassCounts(manifest))
	assert.True(t, manifest.Complete)
}

func TestCatchUpKeepsAnotherRecordUnderAKnownIDOfARescopedSource(t *testing.T) {
	for _, fileName := range bothFormats {
		f := newFixture(t, fileName, 4)
		f.handler.Rows[3].Fields = json.RawMessage(`{"subject":"=a","tags":["b"],"amount":1.50,"none":null,"empty":"","source":{"c":true}}`)
		f.setSourceState("the table a", api.StatusExhausted)
		f.runExport()
		f.setSourceState("the table b", api.StatusExhausted)
		f.CatchUp, f.handler.Rows[0].Fields = true, json.RawMessage(`{"time":"2024-03-01T08:00:00Z","subject":"another"}`)
		f.runExport()
		f.handler.Rows[1].Fields = f.handler.Rows[0].Fields
		manifest := f.runExport()
		assert.Equal(t, [][3]int64{{1, 1, 0}, {1, 2, 0}}, listPassCounts(manifest), fileName)
		assert.Equal(t, []string{"the table a"}, manifest.SourcesSearched[0].ScopesBeforeRestart)
	}
}

func TestCatchUpOfAnInterleaveAlsoReadsADeclaredSourceByTime(t *testing.T) {
	refusal := api.NewProblem(api.CodeTokenBudgetExceeded, "too many sources")
	for _, failure := range []*api.Problem{nil, newSourceProblem(api.SourceTimeout), refusal} {
		f := newFixture(t, "rows.jsonl", 2)
		f.handler.Sources = []api.ExportedSource{describeSource("mail", api.StatusExhausted)}
		f.handler.SourceList = []api.SourceInfo{{Name: "mail", Sortable: true}}
		f.runExport()
		firstWalk := apitest.Reply(f.handler.ListExportLines(1)...) // It misses row 0, and the rows from 2 on.
		f.CatchUp, f.handler.Rows = true, apitest.NewHandler(5).Rows
		f.OnRepeat = func(api.RecordReference) { assert.Fail(t, "the second walk is taken for a loop") }
		expectedCounts, expectedSources := [3]int64{3, 0, 0}, []string{"mail"}
		switch f.handler.Intercept(firstWalk); failure {
		case nil:
		case refusal:
			f.handler.Intercept(apitest.Reply(failure))
			expectedCounts, expectedSources = [3]int64{0, 0, 0}, nil
		default:
			f.handler.Intercept(apitest.Reply(failure))
			f.requireFailure(string(failure.Code))
		}
		manifest := f.runExport()
		assert.Equal(t, [][3]int64{expectedCounts}, listPassCounts(manifest))
		assert.Equal(t, expectedSources, manifest.CatchUps[0].SecondWalkSources)
		assert.Equal(t, failure != refusal, manifest.Complete)
		assert.Equal(t, api.SearchRequest{Query: apitest.Query, Sources: []string{"mail"}, Order: api.OrderOldest, ReadMode: api.ReadModeSequential, AllowIncomplete: true}, f.getLastRequest())
	}
}

func TestCatchUpComparesByAScopeThatOnlyItsStreamStates(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 2)
	f.handler.Sources = []api.ExportedSource{describeSource("mail", api.StatusExhausted)}
	f.handler.Sources[0].Scope = "the directory a"
	f.setSourceInfo(api.SourceInfo{Scope: "the directory a", IsScopeStale: true}, api.StatusExhausted)
	f.runExport()
	f.CatchUp, f.handler.Sources[0].Scope = true, "the directory b"
	f.handler.Rows[0].Fields = json.RawMessage(`{"subject":"another"}`)
	assert.Equal(t, [][3]int64{{1, 1, 0}}, listPassCounts(f.runExport()))
}

func TestCatchUpAddsAnotherRecordOnlyAfterTheIDsAreRedefined(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 2)
	f.setSourceState("the table a", api.StatusExhausted)
	f.runExport()
	f.CatchUp = true
	for index, scope := range []string{"the table a#ids:0a1b2c3d", "the table a#ids:0a1b2c3d", "the table a#ids:1a1b2c3d"} {
		f.setSourceState(scope, api.StatusExhausted)
		f.handler.Rows[0].Fields = fmt.Appendf(nil, `{"subject":"version %d"}`, index)
		f.runExport()
	}
	f.CatchUp = false
	assert.Equal(t, [][3]int64{{0, 0, 0}, {0, 0, 0}, {1, 1, 0}}, listPassCounts(f.runExport()))
}
