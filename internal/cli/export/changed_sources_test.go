package export

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

// overridePath makes handler answer the requests for path in later runs.
func (f *fixture) overridePath(path string, handler http.HandlerFunc) {
	f.Helper()
	routes := http.NewServeMux()
	routes.Handle("/", f.handler)
	routes.Handle(path, handler)
	httpServer := httptest.NewServer(routes)
	f.Cleanup(httpServer.Close)
	var err error
	f.server, err = client.New(httpServer.URL, client.Options{MaxAttempts: 1})
	require.NoError(f, err)
}

func TestScopeThatChangesDuringAnExportMakesItIncomplete(t *testing.T) {
	for _, scenario := range []struct {
		earlier, later string
		isComplete     bool
	}{
		{"all folders, except Trash, of the account dana on a.example", "all folders of the account dana on a.example", false},
		{`the objects in the bucket a:9000/b whose keys start with "x/y"`, `the objects in the bucket a:9000/b whose keys start with "x/"`, false},
		{"the objects in the bucket a.s3.example; time", "the objects in the bucket b.s3.example; time", false},
		{"the objects in the bucket a:9000/b; time", "the objects in the bucket c:9001/b; time", true},
		{"the table t of the database d on a:5432", "the table t of the database d on b:5433", true},
		{"the table t on a, without the rows that row-level security hides", "the table t on b, without the rows that row-level security hides", true},
		{"the table t on a, without the rows that row-level security hides", "the table t on a", false},
	} {
		f := newFixture(t, "rows.jsonl", 7)
		f.handler.SourceList = []api.SourceInfo{{Name: "mail", Scope: scenario.earlier}}
		f.interruptExport()
		f.handler.SourceList = []api.SourceInfo{{Name: "mail", Scope: scenario.later}}
		assert.Equal(t, scenario.isComplete, f.runExport().Complete, scenario)
		assert.Equal(t, []string{scenario.earlier}, f.runExport().SourcesSearched[1].EarlierScopes)
	}
}

// setSourceState sets the scope and the status that later runs get for the source "mail".
func (f *fixture) setSourceState(scope string, status api.SourceStatus) {
	f.setSourceInfo(api.SourceInfo{Scope: scope}, status)
}

// setSourceInfo is setSourceState for any info, whose name and type it sets.
func (f *fixture) setSourceInfo(info api.SourceInfo, status api.SourceStatus) {
	info.Name, info.Type = "mail", "imap"
	f.handler.SourceList, f.handler.Explanations = []api.SourceInfo{info}, []api.SourceExplanation{{Source: "mail", Searched: true, Status: status}}
	f.overridePath("/v1/explain", apitest.Reply(api.Explanation{Sources: f.handler.Explanations})) // It uses up no interceptor.
}

func TestRevertedScopeCountsOnlyIfARunCouldReadIt(t *testing.T) {
	for status, isComplete := range map[api.SourceStatus]bool{api.StatusReconfigured: true, api.StatusExhausted: true, api.StatusActive: false} {
		f := newFixture(t, "rows.jsonl", 7)
		f.setSourceState("initial", api.StatusActive)
		f.interruptExport()
		f.setSourceState("changed", status)
		f.handler.Intercept(apitest.Reply(overloaded))
		f.requireFailure("overloaded")
		f.setSourceState("initial", api.StatusActive)
		assert.Equal(t, isComplete, f.runExport().Complete, status)
	}
}

func TestScopeThatChangesBackWithinOneStreamMakesTheExportIncomplete(t *testing.T) {
	for streamedScope, expected := range map[string][]string{"every folder": nil, "one folder": {"one folder"}} {
		f := newFixture(t, "rows.jsonl", 0)
		f.overridePath("/v1/export", func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Content-Type", "application/x-ndjson")
			_, _ = writer.Write([]byte(`{"page_token":"1","scopes":{"mail":"` + streamedScope + `"}}` + "\n" +
				`{"end":true,"summary":{"sources":[{"source":"mail","searched":true,"type":"imap","scope":"every folder"}]}}` + "\n"))
		})
		manifest := f.runExport()
		assert.Equal(t, expected == nil, manifest.Complete)
		assert.Equal(t, expected, manifest.SourcesSearched[0].EarlierScopes)
	}
}

func TestStaleScopeOfAnUnreachableGatewayIsNoChange(t *testing.T) {
	for _, finalScope := range []string{`"scope":"current"`, `"scope":"outdated","scope_stale":true`} {
		f := newFixture(t, "rows.jsonl", 0)
		f.overridePath("/v1/{endpoint}", func(writer http.ResponseWriter, request *http.Request) {
			if request.PathValue("endpoint") != "export" {
				apitest.Reply(api.SourceList{Sources: []api.SourceInfo{{Name: "mail", Scope: "outdated", IsScopeStale: true}}})(writer, request)
				return
			}
			writer.Header().Set("Content-Type", "application/x-ndjson")
			_, _ = writer.Write([]byte(`{"page_token":"1","scopes":{"mail":"current"}}` + "\n" +
				`{"end":true,"summary":{"sources":[{"source":"mail","searched":true,"type":"gateway",` + finalScope + `}]}}` + "\n"))
		})
		manifest := f.runExport()
		assert.True(t, manifest.Complete, finalScope)
		assert.Equal(t, "current", manifest.SourcesSearched[0].Scope)
		assert.Empty(t, manifest.SourcesSearched[0].EarlierScopes)
	}
}

// The earlier scope is the same for every list of two mailboxes.
func TestExportAcrossTheUpgradeOfAnIMAPGatewayNeedsACatchUp(t *testing.T) {
	for earlierScope, expected := range map[string]string{
		"all folders of 2 listed mailboxes on mail.example":                 "the mailboxes of source mail cannot be compared with those of an earlier release",
		"all folders of 3 listed mailboxes on mail.example":                 "the scope of source mail changed during the export",
		"all folders of 2 listed mailboxes (list 1123abcd) on mail.example": "the scope of source mail changed during the export",
	} {
		f := newFixture(t, "rows.jsonl", 7)
		f.setSourceState(earlierScope, api.StatusActive)
		f.interruptExport()
		f.setSourceState("all folders of 2 listed mailboxes (list 0123abcd) on mail.example", api.StatusActive)
		assert.Equal(t, []string{expected}, f.runExport().IncompleteReasons)
		f.CatchUp = true
		assert.Empty(t, f.runExport().IncompleteReasons)
	}
}

func TestChangedScopeIsCompleteOnlyAfterARestart(t *testing.T) {
	for _, status := range []api.SourceStatus{api.StatusReconfigured, api.StatusExhausted} {
		for _, isRestarted := range []bool{false, true} {
			f := newFixture(t, "rows.jsonl", 7)
			f.setSourceState("initial", api.StatusActive)
			f.interruptExport()
			f.setSourceState("changed", status)
			var expected []string
			if isRestarted {
				f.Request.RestartSources, expected = []string{"mail"}, []string{"initial"}
			}
			manifest := f.runExport()
			assert.Equal(t, isRestarted, manifest.Complete, status)
			assert.Equal(t, expected, manifest.SourcesSearched[0].ScopesBeforeRestart)
		}
	}
}

func TestRetiredSourceWithoutContentLacksNoOriginal(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.SaveOriginals = true
	f.handler.Rows[0].Source = "chat"
	f.interruptExport()
	f.handler.Rows[0].Source = "mail"
	f.handler.SourceList = []api.SourceInfo{{Name: "mail", HasContent: true}}
	manifest := f.runExport()
	assert.True(t, manifest.Complete)
	assert.EqualValues(t, 1, manifest.Originals.RowOnlyCount)
}

func TestOverwrittenObjectIsNotTheOriginalOfItsRow(t *testing.T) {
	for presentFields, isSameVersion := range map[string]bool{
		`{"key":"0","size":27,"time":"2024-03-01T08:00:00Z"}`:                                      true,
		`{"key":"0","size":27,"time":"2024-03-01T08:00:00.999Z"}`:                                  true,
		`{"key":"0","size":27,"time":"2024-03-01T08:00:01Z"}`:                                      false,
		`{"key":"0","size":27,"time":"2019-01-01T00:00:00Z","upload_time":"2024-03-01T08:00:00Z"}`: true,
		`{"key":"0","size":15,"time":"2024-03-01T08:00:00Z"}`:                                      false,
	} {
		for _, fileName := range []string{"rows.jsonl", "rows.csv"} {
			f := newFixture(t, fileName, 1)
			f.handler.Rows[0].Fields = json.RawMessage(`{"key":"0","size":27,"time":"2024-03-01T08:00:00Z"}`)
			f.runExport()
			f.SaveOriginals = true
			f.handler.Rows[0].Fields = json.RawMessage(presentFields)
			assert.Equal(t, isSameVersion, f.runExport().Complete, presentFields)
			assert.Equal(t, isSameVersion, f.readItems()[0].Original != nil, presentFields)
		}
	}
}

func TestCSVExportNeedsNoSecondRequestDuringItsStream(t *testing.T) {
	f := newFixture(t, "rows.csv", 7)
	f.overridePath("/v1/sources", func(writer http.ResponseWriter, request *http.Request) {
		if isStreaming := len(f.handler.ListRequests()) == 1; isStreaming {
			apitest.Reply(overloaded)(writer, request)
		} else {
			f.handler.ServeHTTP(writer, request)
		}
	})
	assert.EqualValues(t, 7, f.runExport().RowCount)
}

func TestDownloadThatExceedsUserLimitsIsRepeatedAlone(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 2*maxDownloadCount)
	f.SaveOriginals = true
	var activeCount, attemptCount atomic.Int64
	f.overridePath("/v1/records/content", func(writer http.ResponseWriter, request *http.Request) {
		isAlone := activeCount.Add(1) == 1
		defer activeCount.Add(-1)
		if request.FormValue("id") == "0" && (attemptCount.Add(1) == 1 || !isAlone) {
			apitest.Reply(api.NewProblem(api.CodeOverloaded, "the caller exceeds user_limits.max_concurrency, which is 1"))(writer, request)
		} else {
			f.handler.ServeHTTP(writer, request)
		}
	})
	assert.EqualValues(t, 2*maxDownloadCount, f.runExport().Originals.FileCount)
}

func TestCopyUnderAnotherNameDoesNotPassByTheFirstExportsFiles(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 1)
	f.runExport()
	rename := strings.NewReplacer("rows.jsonl", "copy.jsonl").Replace
	for path, content := range f.readFiles() {
		f.writeFile(rename(path), content)
	}
	f.OutputPath = rename(f.OutputPath)
	f.writeFile(f.OutputPath+itemsSuffix, []byte("edited"))
	f.requireFailure("original names")
}

func TestNameInAnotherLetterCasePassesOnlyIfItNamesTheSameFiles(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 1)
	f.runExport()
	rename := strings.NewReplacer("rows.jsonl", "Rows.jsonl").Replace
	f.OutputPath = rename(f.OutputPath)
	isCaseInsensitive := fileExists(f.OutputPath)
	for path, content := range f.readFiles() {
		f.writeFile(rename(path), content)
	}
	if isCaseInsensitive {
		f.runExport()
	} else {
		f.requireFailure("original names")
	}
}

func TestRecordOfAnotherScopeIsNotTheOriginalOfItsRow(t *testing.T) {
	for _, fileName := range []string{"rows.jsonl", "rows.csv"} {
		for laterScope, expectedMissingCount := range map[string]int64{"project alpha": 0, "project beta": 1} {
			f := newFixture(t, fileName, 2)
			setScope := func(scope string) {
				fields := map[string]api.FieldInfo{"subject": {Type: "text"}, "tags": {Type: "keyword"}, "amount": {Type: "number"}, "notes": {Type: "text"}}
				f.handler.SourceList = []api.SourceInfo{{Name: "mail", Scope: scope, HasContent: true, Fields: fields}}
			}
			setScope("project alpha")
			f.handler.Rows[1].Fields = json.RawMessage(`{"subject":"=1+2","tags":["a","b"],"amount":1.50}`)
			f.runExport()
			setScope(laterScope)
			f.SaveOriginals = true
			f.handler.Rows[0].Fields = json.RawMessage(`{"subject":"Another subject"}`)
			f.handler.Rows[1].Fields = json.RawMessage(`{"subject":"=1+2","tags":["a","b"],"amount":1.50,"notes":"only in the record"}`)
			assert.Equal(t, expectedMissingCount, f.runExport().Originals.MissingCount, "%s, %s", fileName, laterScope)
			assert.NotNil(t, f.readItems()[1].Original, "%s, %s", fileName, laterScope)
		}
	}
}

func TestSourceWithoutContentThatIsRetiredAfterTheExportLacksNoOriginal(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.handler.SourceList = []api.SourceInfo{{Name: "mail", Type: "postgres"}}
	f.runExport()
	f.SaveOriginals = true
	f.handler.Rows = nil
	f.overridePath("/v1/sources", apitest.Reply(api.SourceList{}))
	manifest := f.runExport()
	assert.True(t, manifest.Complete)
	assert.EqualValues(t, 7, manifest.Originals.RowOnlyCount)
}

func TestListOfCopiesDownloadsNoMissingOriginal(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 2)
	f.SaveOriginals, f.Request.AllowIncomplete = true, true
	f.overridePath("/v1/records/content", apitest.Reply(api.NewProblem(api.CodeSourceFailed, "the source is down")))
	require.EqualValues(t, 2, f.runExport().Originals.MissingCount)
	expectedItems := f.readItems()
	f.SaveOriginals, f.Request.AllowIncomplete, f.ListCopies = false, false, true
	manifest := f.runExport()
	assert.NotNil(t, manifest.Copies)
	assert.EqualValues(t, 2, manifest.Originals.MissingCount)
	assert.Equal(t, expectedItems, f.readItems())
}

func TestRerunSavesTheOriginalsOfASourceThatHasGainedThem(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 2)
	f.SaveOriginals = true
	for index, hasContent := range []bool{false, true} {
		f.handler.SourceList = []api.SourceInfo{{Name: "mail", HasContent: hasContent}}
		assert.EqualValues(t, 2*index, f.runExport().Originals.FileCount)
	}
}

func TestOriginalOfAWithheldMessageIsSavedOnceItIsAvailable(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 1)
	f.handler.Rows[0].Fields = json.RawMessage(`{"time":"1970-01-01T00:00:00Z","` + query.UnsearchedFieldsMember + `":["subject"]}`)
	f.runExport()
	f.SaveOriginals = true
	f.handler.Rows[0].Fields = json.RawMessage(`{"time":"2024-03-01T08:00:00Z","message_id":"a@example.com"}`)
	f.overridePath("/v1/records/content", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "message/rfc822")
		f.handler.ServeHTTP(writer, request)
	})
	assert.EqualValues(t, 1, f.runExport().Originals.FileCount)
}

func TestExhaustedSourceIsNotDroppedBesideARevokedOne(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.interruptExport()
	f.overridePath("/v1/explain", func(writer http.ResponseWriter, request *http.Request) {
		var body api.SearchRequest
		assert.NoError(t, json.NewDecoder(request.Body).Decode(&body))
		var reply any = &api.Problem{Status: http.StatusForbidden, Code: api.CodeForbidden, Sources: []api.SourceFailure{{Source: "chat"}}}
		if slices.Equal(body.DropSources, []string{"chat"}) {
			reply = api.Explanation{Sources: []api.SourceExplanation{{Source: "mail", Searched: true, Status: api.StatusExhausted}}}
		}
		apitest.Reply(reply)(writer, request)
	})
	f.Request.DropSources = []string{"chat", "mail"}
	f.handler.Intercept(apitest.Reply(overloaded))
	f.requireFailure("overloaded")
	requests := f.handler.ListRequests()
	assert.Equal(t, []string{"chat"}, requests[len(requests)-1].DropSources)
}

func TestScopeThatChangesBackAfterARestartMakesTheExportIncomplete(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 7)
	f.interruptExport()
	f.Request.RestartSources = []string{"mail"}
	f.overridePath("/v1/export", apitest.Reply(
		api.ExportLine{PageToken: "1", ScopeBySource: map[string]string{"mail": "one folder"}},
		api.ExportLine{End: true, Summary: &api.ExportSummary{Sources: []api.ExportedSource{
			{SourceExplanation: api.SourceExplanation{Source: "mail", Searched: true}, Type: "imap", Scope: "every folder"},
		}}},
	))
	assert.Equal(t, []string{"the scope of source mail changed during the export"}, f.runExport().IncompleteReasons)
}

// The command of an earlier release takes a scope that a node has reworded for a changed one.
func TestRerunWithdrawsAChangeOfScopeThatSelectsTheSameRows(t *testing.T) {
	const reason, scope = "the scope of source mail changed during the export", "the objects of the bucket host/records"
	for earlierScope, expected := range map[string][]string{
		scope + "; time is when an object was last uploaded": {}, "the objects of the bucket host/other": {reason},
	} {
		f := newFixture(t, "rows.jsonl", 7)
		f.setSourceState(scope, api.StatusActive)
		stored := f.runExport()
		stored.SourcesSearched[0].EarlierScopes, stored.IncompleteReasons, stored.Complete = []string{earlierScope}, []string{reason}, false
		encoded, err := json.Marshal(stored)
		require.NoError(t, err)
		f.writeFile(GetManifestPath(f.OutputPath), encoded)
		stored.IncompleteReasons, stored.Complete = expected, len(expected) == 0
		assert.Equal(t, stored, f.runExport())
		written, err := readJSONFile[Manifest](GetManifestPath(f.OutputPath), manifestVersion)
		require.NoError(t, err)
		assert.Equal(t, expected, written.IncompleteReasons)
	}
}
