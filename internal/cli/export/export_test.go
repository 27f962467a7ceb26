package export

import (
	"bytes"
	"crypto/sha256"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

var overloaded = api.NewProblem(api.CodeOverloaded, "no memory")

type fixture struct {
	*testing.T
	Options
	handler *apitest.Handler
	server  *client.Client
}

func newFixture(t *testing.T, fileName string, rowCount int) *fixture {
	t.Helper()
	handler := apitest.NewHandler(rowCount)
	httpServer := httptest.NewServer(handler)
	t.Cleanup(httpServer.Close)
	server, err := client.New(httpServer.URL, client.Options{MaxAttempts: 1})
	require.NoError(t, err)
	return &fixture{t, Options{OutputPath: filepath.Join(t.TempDir(), fileName), Request: api.SearchRequest{Query: apitest.Query}}, handler, server}
}

func (f *fixture) runExport() *Manifest {
	f.Helper()
	manifest, err := Run(f.Context(), f.server, f.Options)
	require.NoError(f, err)
	return manifest
}

func (f *fixture) requireFailure(message string) {
	f.Helper()
	_, err := Run(f.Context(), f.server, f.Options)
	require.ErrorContains(f, err, message)
}

// interruptExport runs an export whose stream fails in its second batch.
func (f *fixture) interruptExport() {
	f.Helper()
	f.handler.Intercept(apitest.Reply(append(f.handler.ListExportLines(0)[:apitest.BatchSize+2], api.ExportLine{Error: overloaded})...))
	f.requireFailure("overloaded")
}

// readFiles returns the content of every file in the output directory.
func (f *fixture) readFiles() map[string][]byte {
	f.Helper()
	files := map[string][]byte{}
	require.NoError(f, filepath.WalkDir(filepath.Dir(f.OutputPath), func(path string, entry os.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			files[path], err = os.ReadFile(path)
		}
		return err
	}))
	return files
}

func (f *fixture) writeFile(path string, content []byte) {
	f.Helper()
	require.NoError(f, os.WriteFile(path, content, fileMode))
}

func (f *fixture) writeCheckpoint(saved checkpoint) {
	f.Helper()
	content, err := json.Marshal(saved)
	require.NoError(f, err)
	f.writeFile(GetCheckpointPath(f.OutputPath), content)
}

func TestRunWritesRowsAndManifest(t *testing.T) {
	f := newFixture(t, "rows.JSONL", 7)
	f.handler.Rows[2].Late, f.handler.Rows[3].MayRepeat = true, true
	f.handler.Rows[3].Fields = json.RawMessage(`{"uid_validity":7}`) // Only a mail keeps its mark.
	manifest := f.runExport()
	files := f.readFiles()
	var expected bytes.Buffer
	for _, row := range f.handler.Rows {
		require.NoError(t, json.NewEncoder(&expected).Encode(row))
	}
	assert.Equal(t, expected.String(), string(files[f.OutputPath]))
	assert.Len(t, files, 3)
	assert.Equal(t, Content{int64(expected.Len()), fmt.Sprintf("%x", sha256.Sum256(expected.Bytes()))}, manifest.Content)
	assert.Equal(t, map[string]int64{"chat": 0, "mail": 7}, manifest.RowCounts)
	assert.Equal(t, []SearchedSource{{Source: "chat", IsUnverified: true}, {Source: "mail", Type: "imap", Scope: "every folder", RowCount: 7, HasContent: true}}, manifest.SourcesSearched)
	assert.EqualValues(t, 100, *manifest.RowsScanned)
	assert.True(t, manifest.Complete)

	requestCount := len(f.handler.ListRequests())
	assert.Equal(t, manifest, f.runExport())
	assert.Equal(t, files, f.readFiles())
	assert.Len(t, f.handler.ListRequests(), requestCount)
}

// A crash leaves any saved checkpoint with any longer prefix of the output.
func TestRunResumesFromEveryCrashState(t *testing.T) {
	for _, fileName := range []string{"rows.jsonl", "rows.csv"} {
		f := newFixture(t, fileName, 7)
		expected := f.runExport()
		output := f.readFiles()[f.OutputPath]
		require.NoError(t, os.Remove(f.OutputPath))
		f.interruptExport()
		middle, err := readJSONFile[checkpoint](GetCheckpointPath(f.OutputPath), checkpointVersion)
		require.NoError(t, err)
		require.Equal(t, apitest.FormatToken(apitest.BatchSize), middle.PageToken)

		for _, saved := range []checkpoint{newCheckpoint(middle.Search), *middle} {
			for length := int(saved.ByteCount); length <= len(output); length += 61 {
				f.writeCheckpoint(saved)
				f.writeFile(f.OutputPath, output[:length])
				actual := f.runExport()
				require.Equal(t, string(output), string(f.readFiles()[f.OutputPath]))
				require.Equal(t, expected.Content, actual.Content)
				require.Equal(t, expected.RowCounts, actual.RowCounts)
			}
		}
	}
}

func TestRunOnlyWritesManifestAfterFailedExplain(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.storeFinalCheckpointWithoutSources(0)
	f.handler.Intercept(apitest.Reply(overloaded))
	f.requireFailure("manifest")
	assert.EqualValues(t, 7, f.runExport().RowCount)
	assert.Len(t, f.handler.ListRequests(), 3)
}

// storeFinalCheckpointWithoutSources leaves the files of an earlier release that has stopped before its manifest.
func (f *fixture) storeFinalCheckpointWithoutSources(sourceCount int) {
	manifest := f.runExport()
	saved := newCheckpoint(manifest.Search)
	saved.Content, saved.RowCounts, saved.IsAtEnd, saved.Summary = manifest.Content, manifest.RowCounts, true, &api.ExportSummary{SourceCount: sourceCount}
	f.writeCheckpoint(saved)
	require.NoError(f, os.Remove(GetManifestPath(f.OutputPath)))
}

func TestStreamThatNamesNoSourcesFinishesNoExport(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.handler.Intercept(apitest.Reply(api.ExportLine{End: true}))
	f.requireFailure("names no sources")
	assert.Empty(t, f.readFiles())
}

func TestRunReportsDroppedSource(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.interruptExport()
	f.Request.DropSources = []string{"chat"}
	f.handler.Intercept(apitest.Reply(api.Explanation{Sources: []api.SourceExplanation{{Source: "chat", Searched: true, Status: api.StatusActive}}}))
	manifest := f.runExport()
	assert.Equal(t, api.SearchRequest{PageToken: apitest.FormatToken(3), DropSources: []string{"chat"}}, f.handler.ListRequests()[2])
	assert.False(t, manifest.Complete)
	assert.Contains(t, manifest.SourcesLeftOut, OmittedSource{Source: "chat", Reason: api.StatusDropped})
}

func TestRunReportsPartlyExportedSource(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.interruptExport()
	f.Request.DropSources = []string{"mail"}
	f.handler.Intercept(nil, apitest.Reply(f.handler.BuildEndLine("mail")))
	manifest := f.runExport()
	assert.Contains(t, manifest.SourcesLeftOut, OmittedSource{Source: "mail", Reason: api.StatusDropped, Scope: "every folder", IsPartlyExported: true, RowCount: 3})
	assert.Equal(t, []string{"sources left out as dropped: mail", "source mail is only partly exported: row count 3"}, manifest.IncompleteReasons)
}

func TestRunReportsSourceThatEngineDropped(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.handler.Explanations = []api.SourceExplanation{{Source: "chat", Status: api.StatusDropped}}
	assert.False(t, f.runExport().Complete)
}

func TestRunChangesNoFileWhenItRefuses(t *testing.T) {
	unrelated := bytes.Repeat([]byte("notes\n"), 1000)
	for _, scenario := range []struct {
		message string
		prepare func(f *fixture)
	}{
		{"must end in", func(f *fixture) { f.OutputPath += ".txt" }},
		{"invalid_query", func(f *fixture) { f.handler.Intercept(apitest.Reply(api.NewProblem(api.CodeInvalidQuery, "bad"))) }},
		{"has no checkpoint", func(f *fixture) { f.writeFile(f.OutputPath, unrelated) }},
		{"does not have the format", func(f *fixture) { f.writeFile(GetManifestPath(f.OutputPath), []byte("{}")) }},
		{"does not have the format", func(f *fixture) {
			f.writeFile(GetCheckpointPath(f.OutputPath), []byte(`{"version":"fedsearch-export-checkpoint/5"}`))
		}},
		{"another search", func(f *fixture) { f.interruptExport(); f.Request.Query = "other" }},
		{"another search", func(f *fixture) { f.runExport(); f.Request.Sources = []string{"mail"} }},
		{"has changed", func(f *fixture) { f.interruptExport(); f.writeFile(f.OutputPath, unrelated) }},
		{"has changed", func(f *fixture) { f.writeFile(f.OutputPath, unrelated[:f.runExport().ByteCount]) }},
		{"not the file", func(f *fixture) {
			f.writeCheckpoint(newCheckpoint(f.runExport().Search))
			f.writeFile(f.OutputPath, unrelated)
		}},
		{"does not belong", func(f *fixture) { f.writeFile(f.OutputPath+itemsSuffix, unrelated) }},
		{"does not belong", func(f *fixture) {
			f.SaveOriginals = true
			f.runExport()
			require.NoError(f, os.Remove(f.OutputPath))
		}},
		{"has changed", func(f *fixture) { f.runExport(); f.writeFile(f.OutputPath+itemsSuffix, unrelated) }},
		{"has changed", func(f *fixture) {
			f.SaveOriginals = true
			f.runExport()
			f.writeFile(filepath.Join(filepath.Dir(f.OutputPath), f.readItems()[6].Original.Name), unrelated)
		}},
		{"another export", func(f *fixture) {
			locked, _, err := openOutput(f.OutputPath, false)
			require.NoError(f, err)
			f.Cleanup(func() { locked.Close() })
		}},
	} {
		f := newFixture(t, "rows.jsonl", 7)
		scenario.prepare(f)
		expected := f.readFiles()
		f.requireFailure(scenario.message)
		assert.Equal(t, expected, f.readFiles(), scenario.message)
	}
}

func TestCSVKeepsEveryFieldAndNoFormula(t *testing.T) {
	f := newFixture(t, "rows.csv", 4)
	f.Request.Order = api.OrderNewest
	f.handler.Rows[0].Fields = json.RawMessage(`{"text":"=1+1","amount":-9007199254740993,"source":"a \"b\",\nc","=name":null}`)
	f.handler.Rows[1].Fields = json.RawMessage(`{"text":" \u200b@SUM(A1)","source":["-a",1]}`)
	f.handler.Rows[2] = api.Row{Source: "mail", ID: "+2", Late: true, MayRepeat: true, Fields: json.RawMessage(`{"text":"\tx","source":"'a","amount":"-5","uid_validity":7}`)}
	f.handler.Rows[3].Fields = json.RawMessage(`{"text":"＝1","unseen":{"a":"=b"}}`)
	f.runExport()
	actual, err := csv.NewReader(bytes.NewReader(f.readFiles()[f.OutputPath])).ReadAll()
	require.NoError(t, err)
	assert.Equal(t, [][]string{
		{"source", "id", "late", "may_repeat", "'=name", "amount", "fields.source", "text", "uid_validity", "other_fields"},
		{"mail", "0", "false", "false", "", "-9007199254740993", "a \"b\",\nc", "'=1+1", "", ""},
		{"mail", "1", "false", "false", "", "", `["-a",1]`, "' \u200b@SUM(A1)", "", ""},
		{"mail", "'+2", "true", "true", "", "'-5", "''a", "'\tx", "7", ""},
		{"mail", "3", "false", "false", "", "", "", "'＝1", "", `{"unseen":{"a":"=b"}}`},
	}, actual)
}

func TestCSVWithoutRowsHasHeader(t *testing.T) {
	f := newFixture(t, "rows.csv", 0)
	assert.Zero(t, f.runExport().RowCount)
	assert.Equal(t, "source,id,may_repeat,\"amount\",other_fields\r\n", string(f.readFiles()[f.OutputPath]))
}

func TestManifestKeepsASourceThatWasUnverifiedBeforeAnInterruption(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 3*apitest.BatchSize)
	lines := f.handler.ListExportLines(0)[:apitest.BatchSize+1]
	checkpoint := lines[apitest.BatchSize].(api.ExportLine)
	checkpoint.UnverifiedSources = []string{"mail"}
	lines[apitest.BatchSize] = checkpoint
	f.handler.Intercept(apitest.Reply(append(lines, api.ExportLine{Error: overloaded})...))
	f.requireFailure("overloaded")
	assert.True(t, f.runExport().SourcesSearched[1].IsUnverified)
}
