package export

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/apitest"
)

var (
	sampledBinary  = flag.String("samples.binary", "", "the released executable whose files TestStoredStagesContinue stores first")
	sampledRelease = flag.String("samples.release", "", "the commit of samples.binary")
)

// The stages at which a release has left an export.
const (
	stageInterrupted        = "interrupted"
	stageFinished           = "finished"
	stageInterruptedCatchUp = "interrupted-catch-up"
)

// storedStage holds the files that a release has written for the rows of newStageFixture.
type storedStage struct {
	OutputName    string            `json:"output"`
	Stage         string            `json:"stage"`
	IsReview      bool              `json:"review,omitempty"`
	ContentByName map[string]string `json:"files"`
}

// newStageFixture serves the mails 0 to 3. They are also tagged in review.jsonl, 0 as by the web page and the others as by the guide.
func newStageFixture(t *testing.T, stage storedStage) *fixture {
	f := newFixture(t, stage.OutputName, 0)
	f.handler.Sources = []api.ExportedSource{describeSource("mail", api.StatusExhausted)}
	f.handler.Sources[0].Scope, f.handler.Sources[0].HasContent = "every folder", true
	review := `{"source":"mail","id":"0","uid_validity":7,"tags":["responsive"],"note":"","revisions":["1x"]}` + "\n"
	for index := range 4 {
		f.handler.Rows = append(f.handler.Rows, newStageRow(index))
		if index > 0 {
			review += fmt.Sprintf(`{"tags":["responsive"],"source":"mail","id":"%d","fields":%s}`+"\n", index, f.handler.Rows[index].Fields)
		}
	}
	f.Numbering = Numbering{Prefix: "ACME", FirstNumber: 21}
	if stage.IsReview {
		f.writeFile(filepath.Join(filepath.Dir(f.OutputPath), "review.jsonl"), []byte(review))
	}
	return f
}

func newStageRow(index int) api.Row {
	fields := fmt.Appendf(nil, `{"time":"2024-03-01T08:00:00Z","subject":"%d","uid_validity":7}`, index)
	return api.Row{Source: "mail", ID: fmt.Sprint(index), Fields: fields}
}

// addArrival puts the mail 9 before the others, where only a catch-up finds it.
func (f *fixture) addArrival() { f.handler.Rows = append([]api.Row{newStageRow(9)}, f.handler.Rows...) }

func generateStage(t *testing.T, stage storedStage) storedStage {
	f := newStageFixture(t, stage)
	directory := filepath.Dir(f.OutputPath)
	runCommand := func(isInterrupted bool, arguments ...string) {
		if isInterrupted {
			f.handler.Intercept(apitest.Reply(append(f.handler.ListExportLines(0)[:apitest.BatchSize+1], api.ExportLine{Error: overloaded})...))
		}
		if IsProduction(stage.OutputName) {
			arguments = append(arguments, "--control-prefix", "ACME", "--first-number", "21")
		}
		command := exec.Command(*sampledBinary, append([]string{"export", "--server", f.server.GetServerURL(), "--retries", "0", "--output", stage.OutputName}, arguments...)...)
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.Equal(t, isInterrupted, err != nil, string(output))
	}
	if stage.IsReview {
		runCommand(stage.Stage == stageInterrupted, "--review", "review.jsonl", "--tag", "responsive")
	} else {
		runCommand(stage.Stage == stageInterrupted, apitest.Query)
	}
	if stage.Stage == stageInterruptedCatchUp {
		f.addArrival()
		runCommand(true, "--catch-up", apitest.Query)
	}
	stage.ContentByName = map[string]string{}
	for path, content := range f.readFiles() {
		stage.ContentByName[strings.TrimPrefix(path, directory+"/")] = regexp.MustCompile(`("local_account": )"[^"]*"`).ReplaceAllString(string(content), `$1"dana@laptop"`)
	}
	return stage
}

func generateStages(t *testing.T) {
	var stages []storedStage
	for _, name := range []string{"rows.jsonl", "rows.csv", "VOL1.dat"} {
		for _, stage := range []string{stageInterrupted, stageFinished, stageInterruptedCatchUp} {
			stages = append(stages, generateStage(t, storedStage{OutputName: name, Stage: stage}))
			if stage != stageInterruptedCatchUp && name != "rows.csv" {
				stages = append(stages, generateStage(t, storedStage{OutputName: name, Stage: stage, IsReview: true}))
			}
		}
	}
	content, err := json.MarshalIndent(stages, "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile("testdata/stages/"+*sampledRelease+".json", append(content, '\n'), fileMode))
}

func TestStoredStagesContinue(t *testing.T) {
	if *sampledBinary != "" {
		generateStages(t)
	}
	paths, err := filepath.Glob("testdata/stages/*.json")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		var stages []storedStage
		require.NoError(t, json.Unmarshal(content, &stages))
		for _, stage := range stages {
			t.Run(fmt.Sprint(filepath.Base(path), "/", stage.OutputName, "/", stage.Stage, "/review=", stage.IsReview), func(t *testing.T) { checkStoredStage(t, stage) })
		}
	}
}

func checkStoredStage(t *testing.T, stage storedStage) {
	f := newStageFixture(t, stage)
	directory := filepath.Dir(f.OutputPath)
	for name, content := range stage.ContentByName {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, name)), directoryMode))
		f.writeFile(filepath.Join(directory, name), []byte(content))
	}
	expectedIDs := []string{"0", "1", "2", "3"}
	if stage.IsReview {
		var err error
		f.Selection, err = ReadSelection(filepath.Join(directory, "review.jsonl"), "responsive")
		require.NoError(t, err)
		f.Request.Query = ""
	}
	if stage.Stage != stageInterruptedCatchUp {
		files := f.readFiles()
		assert.True(t, f.runExport().Complete)
		if stage.Stage == stageFinished {
			assert.Equal(t, files, f.readFiles())
		}
	}
	if !stage.IsReview {
		f.addArrival()
		f.CatchUp, expectedIDs = true, append(expectedIDs, "9")
		manifest := f.runExport()
		assert.Equal(t, [][3]int64{{1, 0, 0}}, listPassCounts(manifest))
		assert.True(t, manifest.Complete)
	}
	assert.True(t, strings.HasPrefix(string(f.readFiles()[f.OutputPath]), stage.ContentByName[stage.OutputName]))
	if !IsProduction(stage.OutputName) {
		assert.Equal(t, expectedIDs, f.listItemIDs())
		return
	}
	documents := f.readDocuments()
	require.Len(t, documents, len(expectedIDs))
	for index, id := range expectedIDs {
		assert.Equal(t, []string{fmt.Sprint("ACME000000", 21+index), id, apitest.FormatOriginal(id)},
			[]string{documents[index]["BEGDOC"], documents[index]["SOURCEID"], documents[index]["NATIVE"]})
	}
}
