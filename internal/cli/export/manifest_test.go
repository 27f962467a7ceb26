package export

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

func (f *fixture) readItems() (items []Item) {
	f.Helper()
	for line := range bytes.Lines(f.readFiles()[f.OutputPath+itemsSuffix]) {
		var item Item
		require.NoError(f, json.Unmarshal(line, &item))
		items = append(items, item)
	}
	return items
}

func hashBytes(content []byte) Content {
	return Content{int64(len(content)), fmt.Sprintf("%x", sha256.Sum256(content))}
}

func newSourceProblem(code api.SourceCode) *api.Problem {
	return &api.Problem{Status: 502, Code: api.CodeSourceFailed, Sources: []api.SourceFailure{{Source: "mail", Code: code}}}
}

func TestManifestIsCompleteOnlyIfEverySelectedSourceWasSearched(t *testing.T) {
	explanation := api.Explanation{Sources: []api.SourceExplanation{
		{Source: "board", Status: api.StatusNoAccess},
		{Source: "mail", Status: api.StatusActive, Searched: true},
		{Source: "mail-hr", Status: api.StatusNoAccess},
		{Source: "mail-new", Status: api.StatusNotSelected},
		{Source: "tickets", Status: api.StatusNoSuchField},
	}}
	for sources, expected := range map[string][]string{
		"mail":           {},
		"mail* -mail-*":  {},
		"mail tickets":   {"no_such_field: tickets"},
		"mail*":          {"added_since: mail-new", "no_access: source count 1"},
		"-tickets -*new": {"no_access: source count 2"},
		"":               {"added_since: mail-new", "no_access: source count 2", "no_such_field: tickets"},
	} {
		f := newFixture(t, "rows.jsonl", 1)
		f.Request.Sources = strings.Fields(sources)
		f.handler.Explanations = explanation.Sources
		manifest := f.runExport()
		for index := range expected {
			expected[index] = "sources left out as " + expected[index]
		}
		assert.Equal(t, expected, manifest.IncompleteReasons, sources)
		assert.Equal(t, len(expected) == 0, manifest.Complete, sources)
		assert.Len(t, manifest.SourcesLeftOut, 2)
		assert.NotRegexp(t, "board|mail-hr", string(f.readFiles()[GetManifestPath(f.OutputPath)]))
	}
}

func TestManifestNamesEachOperator(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.handler.User = "alice"
	f.interruptExport()
	f.handler.Intercept(apitest.Reply(overloaded))
	f.requireFailure("overloaded")
	f.handler.User = "bob"
	var actual []string
	for _, operator := range f.runExport().Operators {
		assert.Equal(t, f.server.GetServerURL(), operator.Server)
		actual = append(actual, fmt.Sprint(operator.UserID, " after row ", operator.AfterRow))
	}
	assert.Equal(t, []string{"id-alice after row 0", "id-bob after row 3"}, actual)
}

func TestItemsDescribeEachRowInBothFormats(t *testing.T) {
	for _, fileName := range []string{"rows.jsonl", "rows.csv"} {
		f := newFixture(t, fileName, rowsPerDirectory+2)
		f.ListCopies = true
		rows := f.handler.Rows
		rows[0].ID, rows[0].Fields = "='a\",\r\nb", json.RawMessage(`{"message_id":"<-a@x>","text":"\"\n,\"may_repeat\":true","may_repeat":true}`)
		rows[1].MayRepeat, rows[1].Fields = true, json.RawMessage(`{"uid_validity":7}`)
		// These come after the first batch, so the CSV header has no column for unsearchable_parts.
		rows[4].Fields = json.RawMessage(`{"unsearchable_parts":[{"name":"a,b.pdf"},"c"],"message_id":"-a@x"}`)
		rows[5].Fields = json.RawMessage(`{"unsearchable_parts":[],"text":"` + strings.Repeat("a", 2*fileBufferBytes) + `"}`)
		manifest := f.runExport()
		files, items := f.readFiles(), f.readItems()

		require.Len(t, items, len(rows))
		end := items[0].ByteOffset
		for index, item := range items {
			assert.Equal(t, Item{
				RowNumber: int64(index + 1), RecordReference: rows[index].GetReference(), MayRepeat: index == 1,
				ByteOffset: end, Content: hashBytes(files[f.OutputPath][end:][:item.ByteCount]), UnsearchablePartCount: map[int]int64{4: 2}[index],
			}, item)
			end += item.ByteCount
		}
		assert.Equal(t, manifest.ByteCount, end)
		assert.Equal(t, []int64{1, 1, 2}, []int64{manifest.MayRepeatRowCount, manifest.UnsearchableRowCount, manifest.UnsearchablePartCount})
		assert.Equal(t, &File{fileName + itemsSuffix, hashBytes(files[f.OutputPath+itemsSuffix])}, manifest.Items)
		assert.Equal(t, `{"message_id":"-a@x","rows":[{"source":"mail","id":"='a\",\r\nb"},{"source":"mail","id":"4"}]}`+"\n", string(files[f.OutputPath+copiesSuffix]))
		assert.Equal(t, &Copies{File{fileName + copiesSuffix, hashBytes(files[f.OutputPath+copiesSuffix])}, 1, 2}, manifest.Copies)
	}
}

func TestUnsearchablePartsAreCountedInTheirCSVColumn(t *testing.T) {
	f := newFixture(t, "rows.csv", 3)
	f.handler.Rows[0].Fields = json.RawMessage(`{"unsearchable_parts":["a \"b\".pdf","c"]}`)
	f.handler.Rows[1].Fields = json.RawMessage(`{"unsearchable_parts":"[scanned] d.pdf"}`)
	manifest := f.runExport()
	assert.Equal(t, []int64{2, 3}, []int64{manifest.UnsearchableRowCount, manifest.UnsearchablePartCount})
}

func TestOriginalsResumeAndReportWhatIsMissing(t *testing.T) {
	f := newFixture(t, "rows.csv", rowsPerDirectory+3)
	for index := 3; index < rowsPerDirectory; index++ {
		f.handler.Rows[index].Source = "chat"
	}
	f.runExport()
	f.handler.Rows[0].ID = "deleted"

	f.SaveOriginals = true
	f.handler.Intercept(nil, nil, nil, apitest.Reply(newSourceProblem(api.SourceTimeout)))
	f.requireFailure(ErrOriginalFailed.Error())
	partialPath := filepath.Join(f.OutputPath+originalsSuffix, "000000001", ".000000002-_message.eml5577006791947779410")
	f.writeFile(partialPath, []byte("Sub"))

	f.SaveOriginals = false
	manifest := f.runExport()
	files, items := f.readFiles(), f.readItems()
	assert.Len(t, files, 3+5)
	assert.Equal(t, &Originals{Directory: "rows.csv.originals", FileCount: 5, ByteCount: 69, RowOnlyCount: rowsPerDirectory - 3, MissingCount: 1}, manifest.Originals)
	assert.False(t, manifest.Complete)
	assert.Contains(t, items[0].OriginalError, "not_found")
	expected := []byte(apitest.FormatOriginal("1001"))
	assert.Equal(t, &File{"rows.csv.originals/000001001/000001002-_message.eml", hashBytes(expected)}, items[1001].Original)
	assert.Equal(t, expected, files[filepath.Join(filepath.Dir(f.OutputPath), items[1001].Original.Name)])

	f.SaveOriginals, f.Request.AllowIncomplete, f.handler.Rows[0].ID = true, true, "0"
	requestCount := len(f.handler.ListRequests())
	f.handler.Intercept(apitest.Reply(newSourceProblem(api.SourceTimeout)))
	assert.False(t, f.runExport().Complete)
	assert.True(t, f.runExport().Complete)
	assert.Len(t, f.handler.ListRequests(), requestCount+2)
}

func TestRerunRestartsASourceOncePerLostPosition(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 20)
	f.Request.RestartSources = []string{"mail"}
	for index, failure := range []*api.Problem{newSourceProblem(api.SourceChanged), overloaded, newSourceProblem(api.SourceChanged)} {
		if index == 1 {
			f.handler.Intercept(nil) // An explanation precedes each restart.
		}
		lines := f.handler.ListExportLines(index * apitest.BatchSize)[:apitest.BatchSize+1]
		f.handler.Intercept(apitest.Reply(append(lines, api.ExportLine{Error: failure})...))
		f.requireFailure(string(failure.Code))
	}
	assert.True(t, f.runExport().SourcesSearched[1].IsRestarted)
	var restartCounts []int
	for _, request := range f.handler.ListRequests() {
		restartCounts = append(restartCounts, len(request.RestartSources))
	}
	assert.Equal(t, []int{0, 0, 1, 0, 0, 1}, restartCounts)
}

func TestFilesOfVersion1Resume(t *testing.T) {
	const (
		prefix      = "source,id,\"subject\",other_fields\r\n\"mail\",\"0\",\"Invoice 0\",\r\n"
		description = `"query":"zebra","order":"interleave","format":"csv","started_at":"2026-03-01T08:00:00Z","row_counts":{"mail":1},"byte_count":%d,"sha256":"%x"`
	)
	members := fmt.Sprintf(description, len(prefix), sha256.Sum256([]byte(prefix)))
	f := newFixture(t, "rows.csv", 2)
	f.handler.Rows[1] = api.Row{Source: "mail", ID: "1", MayRepeat: true, Fields: json.RawMessage(`{"subject":"b","uid_validity":7}`)}
	f.writeFile(f.OutputPath, []byte(prefix))
	f.writeFile(GetCheckpointPath(f.OutputPath), []byte(`{"version":"fedsearch-export-checkpoint/1",`+members+
		`,"page_token":"-t1","at_end":false,"dropped_sources":{},"csv_fields":["subject"]}`))
	manifest := f.runExport()
	assert.Equal(t, prefix+`"mail","1","b","{""uid_validity"":7,""may_repeat"":true}"`+"\r\n", string(f.readFiles()[f.OutputPath]))
	assert.Equal(t, []int64{2, 1, 1}, []int64{manifest.RowCount, manifest.MayRepeatRowCount, manifest.Operators[0].AfterRow})

	require.NoError(t, os.Remove(f.OutputPath+itemsSuffix))
	f.writeFile(f.OutputPath, []byte(prefix))
	f.writeFile(GetManifestPath(f.OutputPath), []byte(`{"version":"fedsearch-export-manifest/1","file":"rows.csv",`+members+
		`,"row_count":1,"complete":true,"sources_left_out":[{"source":"board","reason":"no_access"}]}`))
	files := f.readFiles()
	assert.Equal(t, []string{"sources left out as no_access: board"}, f.runExport().ListIncompleteReasons())
	assert.Equal(t, files, f.readFiles())
	f.SaveOriginals = true
	assert.EqualValues(t, 1, f.runExport().Originals.FileCount)
}

func TestWithheldContentMakesTheExportIncomplete(t *testing.T) {
	for _, fileName := range []string{"rows.jsonl", "rows.csv"} {
		f := newFixture(t, fileName, 1)
		f.SaveOriginals = true
		f.handler.Rows[0].Fields = json.RawMessage(`{"unsearched_fields":["text"]}`)
		f.handler.Intercept(nil, apitest.Reply(newSourceProblem(api.SourceInvalidResponse)))
		manifest := f.runExport()
		assert.False(t, manifest.Complete)
		assert.Equal(t, []string{"rows whose content the source withheld: 1", "rows whose original was not saved: 1"}, manifest.IncompleteReasons)
		assert.True(t, f.readItems()[0].IsUnsearched)
	}
}
