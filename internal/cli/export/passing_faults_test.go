package export

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

var (
	allFormats    = []string{"rows.jsonl", "rows.csv", "VOL1.dat"}
	refusedFolder = api.Row{Source: "mail", ID: "0.0", Fields: []byte(`{"unsearchable_parts":["folder: refused by the server"],"unsearched_fields":["text"]}`)}
)

// denyOriginals fails the downloads of the ids in the returned set.
func (f *fixture) denyOriginals(ids ...string) *[]string {
	f.overridePath("/v1/records/content", func(writer http.ResponseWriter, request *http.Request) {
		if slices.Contains(ids, request.FormValue("id")) {
			apitest.Reply(newSourceProblem(api.SourceInvalidResponse))(writer, request)
			return
		}
		f.handler.ServeHTTP(writer, request)
	})
	return &ids
}

func TestCatchUpCompletesAnExportOnceARefusedFolderIsServed(t *testing.T) {
	for _, fileName := range allFormats {
		for _, isRefusedInExport := range []bool{false, true} {
			f := newFixtureOfFormat(t, fileName, 2)
			f.handler.Sources = []api.ExportedSource{describeSource("mail", api.StatusExhausted)}
			f.denyOriginals(refusedFolder.ID)
			rows, expectedRowCount := f.handler.Rows, 2
			if isRefusedInExport {
				f.handler.Rows, expectedRowCount = []api.Row{rows[0], refusedFolder}, 3
			}
			assert.Equal(t, !isRefusedInExport, f.runExport().Complete, fileName)
			f.CatchUp, f.handler.Rows = true, []api.Row{rows[0], refusedFolder}
			assert.False(t, f.runExport().Complete, fileName)
			f.handler.Rows = rows
			manifest := f.runExport()
			assert.Empty(t, manifest.IncompleteReasons, fileName)
			assert.EqualValues(t, expectedRowCount, manifest.RowCount, fileName)
		}
	}
}

func TestRerunOfAProductionAppendsEachMissingNativeOnce(t *testing.T) {
	f := newProductionFixture(t, 4, nil)
	rows := f.handler.Rows
	f.handler.Rows, f.Request.AllowIncomplete = rows[:3], true
	deniedIDs := f.denyOriginals("0", "1")
	assert.EqualValues(t, 2, f.runExport().Production.MissingNativeCount)
	before := f.readDocuments()
	manifestPath := GetManifestPath(f.OutputPath)
	signed, server := f.readFiles()[manifestPath], f.server
	f.ClientVersion = "later"
	f.runExport()
	stopped := httptest.NewServer(f.handler)
	stopped.Close()
	f.server, _ = client.New(stopped.URL, client.Options{MaxAttempts: 1})
	f.runExport()
	assert.Equal(t, signed, f.readFiles()[manifestPath])
	*deniedIDs, f.server = []string{"0"}, server
	assert.EqualValues(t, 1, f.runExport().Production.MissingNativeCount)
	*deniedIDs, f.handler.Rows, f.CatchUp = nil, rows, true
	f.runExport()
	manifest, documents := f.runExport(), f.readDocuments()
	assert.True(t, manifest.Complete)
	assert.Equal(t, before, documents[:3])
	assert.Equal(t, "0\n1\n2\n1\n0\n3\n", joinColumn(documents, "SOURCEID"))
	assert.Equal(t, apitest.FormatOriginal("1"), documents[3]["NATIVE"])
	assert.Equal(t, map[string]string{"ACME00000008": "ACME00000010", "ACME00000007": "ACME00000011"}, manifest.Production.ReplacementByControlNumber)
}

func TestFinishedProductionListsItsCopies(t *testing.T) {
	f := newProductionFixture(t, 2, nil)
	content := f.runExport().Content
	f.ListCopies = true
	manifest := f.runExport()
	require.NotNil(t, manifest.Copies)
	assert.Equal(t, content, manifest.Content)
}

func TestRerunOfAReviewReadsTheSourceThatHadFailed(t *testing.T) {
	for _, fileName := range allFormats {
		for _, lastLines := range [][]any{
			{api.ExportLine{Error: newSourceProblem(api.SourceInvalidResponse)}}, {api.ExportLine{Row: &refusedFolder}, api.ExportLine{End: true}},
		} {
			f := newFixtureOfFormat(t, fileName, 3)
			f.selectRows(`{"source":"mail","id":"0","tags":["hot"]}{"source":"mail","id":"1","tags":["hot"]}`, "hot")
			f.Request.AllowIncomplete = true
			for range 2 {
				f.handler.Intercept(apitest.Reply(append([]any{api.ExportLine{Row: &f.handler.Rows[0]}, api.ExportLine{PageToken: "a"}}, lastLines...)...))
				manifest := f.runExport()
				assert.Equal(t, []int{1, 1}, []int{int(manifest.RowCount), len(manifest.MissingRows)}, fileName)
			}
			manifest := f.runExport()
			assert.Empty(t, manifest.IncompleteReasons, fileName)
			assert.EqualValues(t, 2, manifest.RowCount, fileName)
			assert.Zero(t, manifest.GetLastCatchUp().MissingRowCount, fileName)
			files := f.readFiles()
			f.runExport()
			assert.Equal(t, files, f.readFiles(), fileName)
		}
	}
}

func TestCatchUpCompletesAnExportOnceAWithheldRowIsServed(t *testing.T) {
	for _, fileName := range allFormats {
		for _, members := range []string{`"title":"fee"`, `"uid_validity":7,"message_id":"a"`} {
			f := newFixtureOfFormat(t, fileName, 0)
			f.handler.Sources = []api.ExportedSource{describeSource("mail", api.StatusExhausted)}
			f.overridePath("/v1/records/content", func(writer http.ResponseWriter, _ *http.Request) {
				writer.Header().Set("Content-Disposition", `attachment; filename="a.txt"`)
			})
			newRow := func(id, content string) api.Row {
				return api.Row{Source: "mail", ID: id, Fields: []byte("{" + members + "," + content + "}")}
			}
			const withheld = `"unsearched_fields":["text"]`
			f.handler.Rows = []api.Row{newRow("hit", withheld), newRow("no hit", withheld)}
			f.runExport()
			f.CatchUp = true
			assert.EqualValues(t, 2, f.runExport().UnsearchedRowCount, fileName)
			served := newRow("hit", `"text":"kickback"`)
			f.handler.Rows = slices.Repeat([]api.Row{served}, 2*apitest.BatchSize)
			f.interruptExport()
			f.runExport()
			manifest := f.runExport()
			assert.Empty(t, manifest.IncompleteReasons, "%s, %s", fileName, members)
			assert.Equal(t, [][3]int64{{0, 0, 0}, {1, 1, 0}, {0, 1, 0}}, listPassCounts(manifest), "%s, %s", fileName, members)
		}
	}
}

// The family of a late native takes the numbers that the interrupted run had given to other documents.
func TestRerunOfAProductionRemovesTheUnlistedDocumentsOfAnInterruptedRun(t *testing.T) {
	f := newProductionFixture(t, 2, nil)
	f.Request.AllowIncomplete = true
	deniedIDs := f.denyOriginals("0")
	f.runExport()
	getPath := func(name string) string { return filepath.Join(f.OutputPath+filesSuffix, name) }
	staleNames := []string{"NATIVES/0001/ACME00000009.pdf", "NATIVES/0002/ACME00001007.pdf", "TEXT/0001/ACME00000010.txt"}
	foreignNames := []string{"IMAGES/0001/ACME00000009.tif", "TEXT/0001/notes.txt", "TEXT/0001/00000099.txt"}
	for _, name := range slices.Concat(staleNames, foreignNames) {
		require.NoError(t, os.MkdirAll(filepath.Dir(getPath(name)), directoryMode))
		require.NoError(t, os.WriteFile(getPath(name), nil, fileMode))
	}
	*deniedIDs = nil
	assert.True(t, f.runExport().Complete)
	assert.Len(t, f.readDocuments(), 3)
	for _, name := range staleNames {
		assert.NoFileExists(t, getPath(name))
	}
	for _, name := range foreignNames {
		assert.FileExists(t, getPath(name))
	}
}

func TestRerunOfAReviewAppendsTheServedVersionOfAWithheldRow(t *testing.T) {
	for _, fileName := range allFormats {
		f := newFixtureOfFormat(t, fileName, 2)
		f.handler.SourceList[1].HasContent = false
		f.selectRows(`{"source":"mail","id":"0","tags":["hot"]}{"source":"mail","id":"1","tags":["hot"]}`, "hot")
		f.handler.Rows[0].Fields = []byte(`{"title":"fee","unsearched_fields":["comments"]}`)
		for range 2 {
			assert.Equal(t, []string{"rows whose content the source withheld: 1"}, f.runExport().IncompleteReasons, fileName)
		}
		f.handler.Rows[0].Fields = []byte(`{"title":"fee","comments":["kickback"]}`)
		manifest, files := f.runExport(), f.readFiles()
		assert.Empty(t, manifest.IncompleteReasons, fileName)
		assert.EqualValues(t, 3, manifest.RowCount, fileName)
		f.runExport()
		assert.Equal(t, files, f.readFiles(), fileName)
	}
}

// A query by id does not match the row that stands for a refused partition.
func TestReviewDoesNotTakeARefusedPartitionForADeletion(t *testing.T) {
	f := newFixture(t, "rows.jsonl", 1)
	f.handler.SourceList[1].HasContent, f.handler.Rows[0].ID = false, "legal:7"
	f.selectRows(`{"source":"mail","id":"legal:7","tags":["hot"]}`, "hot")
	refused := api.Row{Source: "mail", ID: "legal:unsearchable", Fields: []byte(`{"unsearchable_parts":["project: access denied"]}`)}
	f.handler.Intercept(apitest.Reply(api.ExportLine{End: true}), apitest.Reply(api.ExportLine{Row: &refused}, api.ExportLine{End: true}))
	f.requireFailure(ErrContainerRefused.Error())
	assert.Equal(t, `id:("legal:unsearchable")`, f.getLastRequest().Query)
	assert.True(t, f.runExport().Complete)
}

func TestReviewDoesNotTakeUnreadAttachmentsForChangedOnes(t *testing.T) {
	listed := api.ExportLine{Row: &api.Row{Source: "mail", ID: "0", Fields: []byte(`{"title":"fee"}`)}}
	withheld := api.ExportLine{Row: &api.Row{Source: "mail", ID: "0", Fields: []byte(`{"title":"fee","unsearched_fields":["attachments"]}`)}}
	for _, secondLookup := range [][]any{{newSourceProblem(api.SourceUnreachable)}, {withheld, api.ExportLine{End: true}}} {
		f := newFixture(t, "rows.jsonl", 1)
		f.handler.SourceList = []api.SourceInfo{{Name: "mail", Fields: ticketFields}}
		f.handler.Rows[0].Fields, f.Request.AllowIncomplete = []byte(`{"title":"fee","attachments":["a"]}`), true
		f.selectRows(`{"tags":["hot"],"source":"mail","id":"0","fields":{"title":"fee","attachments":["a"]}}`, "hot")
		f.handler.Intercept(apitest.Reply(listed, api.ExportLine{End: true}), apitest.Reply(secondLookup...))
		assert.False(t, f.runExport().Complete)
		assert.NotContains(t, string(f.readFiles()[GetManifestPath(f.OutputPath)]), "review it again")
		assert.True(t, f.runExport().Complete)
	}
}

// The manifest may have been signed.
func TestRerunOfAReviewThatRepairsNothingChangesNoFile(t *testing.T) {
	for _, fileName := range allFormats {
		f := newFixtureOfFormat(t, fileName, 2)
		f.handler.SourceList[1].HasContent = false
		f.selectRows(`{"source":"mail","id":"0","tags":["hot"]}{"source":"mail","id":"1","tags":["hot"]}{"source":"mail","id":"9","tags":["hot"]}`, "hot")
		f.handler.Rows[0].Fields = []byte(`{"title":"fee","unsearched_fields":["comments"]}`)
		f.runExport()
		expected := f.readFiles()
		assert.Empty(t, f.runExport().CatchUps, fileName)
		assert.Equal(t, expected, f.readFiles(), fileName)
	}
}
