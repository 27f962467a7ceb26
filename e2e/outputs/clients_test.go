package outputs

import (
	"bytes"
	"crypto/sha256"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/cli/export"
)

// job is one search whose files are in one directory, so that a second run continues the first.
type job struct {
	*testing.T
	api.SearchRequest
	serverURL, directory string
	isCatchUp            bool
	// reviewPath, if set, replaces the query by the rows of a review file.
	reviewPath string
}

func newJob(t *testing.T, f *federation, request api.SearchRequest) *job {
	return &job{T: t, SearchRequest: request, serverURL: f.url, directory: t.TempDir()}
}

// output is what one run gives its user. Each kind of output sets only some members.
type output struct {
	// Failure is the error with which the run has ended.
	Failure string
	// Rows have no fields in the output of a CSV or a production.
	Rows []api.Row
	// Pages has the members of each page but its rows.
	Pages  []api.PageInfo
	Counts *api.Counts
	// TermCSV is the term report by source.
	TermCSV  string
	Manifest *export.Manifest
	// Files describes each original, native and text as it is on disk, after the reference of its row.
	Files []string
	// FamilyByReference has the texts and the exceptions of each row of a production.
	FamilyByReference map[string]producedFamily
}

type producedFamily struct{ text, exceptions string }

// outputKind is one way in which a user reads a search.
type outputKind struct {
	name string
	read func(*job) output
	// canCatchUp is true if job.isCatchUp adds to the files of an earlier run.
	canCatchUp bool
}

// outputKinds starts with the pages of the command. web_test.go replaces the others with those of the web page.
var outputKinds = []outputKind{
	{"pages", readCommandPages, false},
	{"iterator", readIteratedPages, false},
	{"count", func(j *job) output { return j.runCount() }, false},
	{"term report", readTermReport, false},
	{"jsonl export", func(j *job) output { return j.runExport("rows.jsonl", "--originals") }, true},
	{"csv export", func(j *job) output { return j.runExport("rows.csv") }, true},
	{"production", func(j *job) output { return j.runExport("VOL1.dat") }, true},
}

func formatReference(row api.Row) string { return row.Source + "/" + row.ID }

// runCommand returns the standard output, or the standard error of a failure.
func (j *job) runCommand(arguments ...string) (stdout []byte, failure string) {
	arguments = append(arguments, "--server", j.serverURL, "--retries", "0")
	if j.Sources != nil {
		arguments = append(arguments, "--sources", strings.Join(j.Sources, ","))
	}
	if j.AllowIncomplete {
		arguments = append(arguments, "--allow-incomplete")
	}
	if j.reviewPath != "" {
		arguments = append(arguments, "--review", j.reviewPath, "--tag", "responsive")
	} else {
		arguments = append(arguments, "--order", string(j.Order), "--", j.Query)
	}
	command := exec.CommandContext(j.Context(), binaryPath, arguments...)
	var stderr strings.Builder
	command.Dir, command.Stderr, command.Env = j.directory, &stderr, append(os.Environ(), "HOME="+j.directory, "GOMAXPROCS=2")
	stdout, err := command.Output()
	if err != nil {
		require.Equal(j, 1, command.ProcessState.ExitCode(), stderr.String())
		return nil, stderr.String()
	}
	return stdout, ""
}

// tagEveryRow writes a review of the pages of the search, which the next runs export.
func (j *job) tagEveryRow() {
	var review bytes.Buffer
	for _, row := range readIteratedPages(j).Rows {
		require.NoError(j, json.NewEncoder(&review).Encode(map[string]any{"source": row.Source, "id": row.ID, "fields": row.Fields, "tags": []string{"responsive"}}))
	}
	j.reviewPath = filepath.Join(j.TempDir(), "review.jsonl")
	require.NoError(j, os.WriteFile(j.reviewPath, review.Bytes(), 0o600))
}

func readCommandPages(j *job) (result output) {
	for pageToken := ""; ; {
		stdout, failure := j.runCommand("search", "--json", "--page-size", "40", "--page-token", pageToken)
		if result.Failure = failure; failure != "" {
			return result
		}
		var page api.Page
		require.NoError(j, json.Unmarshal(stdout, &page))
		result.Rows, result.Pages = append(result.Rows, page.Rows...), append(result.Pages, page.PageInfo)
		if pageToken = page.NextPageToken; pageToken == "" || page.StopReason == api.StopUnavailable {
			return result
		}
	}
}

func readIteratedPages(j *job) (result output) {
	server, err := client.New(j.serverURL, client.Options{MaxAttempts: 1})
	require.NoError(j, err)
	request := api.SearchRequest{Query: j.Query, Sources: j.Sources, Order: j.Order, AllowIncomplete: j.AllowIncomplete, PageSize: new(25)}
	for page, err := range server.IteratePages(j.Context(), request) {
		if err != nil {
			result.Failure = err.Error()
			break
		}
		result.Rows, result.Pages = append(result.Rows, page.Rows...), append(result.Pages, page.PageInfo)
	}
	return result
}

func (j *job) runCount(arguments ...string) (result output) {
	stdout, failure := j.runCommand(append([]string{"count", "--json", "--checkpoint", "count.checkpoint"}, arguments...)...)
	if result.Failure = failure; failure == "" {
		require.NoError(j, json.Unmarshal(stdout, &result.Counts))
	}
	return result
}

func readTermReport(j *job) output {
	require.NoError(j, os.WriteFile(filepath.Join(j.directory, "terms.txt"), []byte(strings.Join(j.Terms, "\n")), 0o600))
	return j.runCount("--terms", "terms.txt")
}

func (j *job) readFile(name string) []byte {
	content, err := os.ReadFile(filepath.Join(j.directory, strings.ReplaceAll(name, `\`, "/")))
	require.NoError(j, err)
	return content
}

// runExport reads the result from the files, and not from what the manifest says of them.
func (j *job) runExport(fileName string, arguments ...string) (result output) {
	if j.isCatchUp {
		arguments = append(arguments, "--catch-up")
	}
	if _, result.Failure = j.runCommand(append([]string{"export", "--output", fileName}, arguments...)...); result.Failure != "" {
		return result
	}
	require.NoError(j, json.Unmarshal(j.readFile(export.GetManifestPath(fileName)), &result.Manifest))
	if export.IsProduction(fileName) {
		j.readLoadFile(&result, string(j.readFile(fileName)))
		return result
	}
	result.Rows = decodeExport(j, result.Manifest, j.readFile(fileName))
	for _, item := range decodeJSONLines[export.Item](j, j.readFile(result.Manifest.Items.Name)) {
		if item.Original != nil {
			result.Files = append(result.Files, fmt.Sprintf("%s/%s original %x", item.Source, item.ID, sha256.Sum256(j.readFile(item.Original.Name))))
		}
	}
	return result
}

func decodeJSONLines[Value any](j *job, content []byte) (values []Value) {
	for line := range bytes.Lines(content) {
		var value Value
		require.NoError(j, json.Unmarshal(line, &value))
		values = append(values, value)
	}
	return values
}

// decodeExport returns the rows of a file in JSON Lines or CSV, which must be the one that manifest describes.
func decodeExport(j *job, manifest *export.Manifest, content []byte) (rows []api.Row) {
	require.Equal(j, fmt.Sprintf("%x", sha256.Sum256(content)), manifest.SHA256)
	if manifest.Format == "jsonl" {
		return decodeJSONLines[api.Row](j, content)
	}
	lines, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	require.NoError(j, err)
	for _, cells := range lines[1:] {
		rows = append(rows, api.Row{Source: cells[0], ID: cells[1], MayRepeat: cells[slices.Index(lines[0], "may_repeat")] == "true"})
	}
	return rows
}

func (j *job) readLoadFile(result *output, content string) {
	splitLine := func(line string) []string { return strings.Split(strings.ReplaceAll(line, "þ", ""), "\x14") }
	lines := strings.Split(strings.TrimSuffix(content, "\r\n"), "\r\n")
	result.FamilyByReference = map[string]producedFamily{}
	for _, line := range lines[1:] {
		getValue := func(column string) string { return splitLine(line)[slices.Index(splitLine(lines[0]), column)] }
		row := api.Row{Source: getValue("SOURCE"), ID: getValue("SOURCEID")}
		if getValue("PARENTDOC") == "" {
			result.Rows = append(result.Rows, row)
		}
		reference, text := formatReference(row), string(j.readFile(getValue("TEXTPATH")))
		family := result.FamilyByReference[reference]
		result.FamilyByReference[reference] = producedFamily{family.text + text, family.exceptions + getValue("EXCEPTIONS")}
		for textLine := range strings.Lines(text) {
			result.Files = append(result.Files, reference+" text "+textLine)
		}
		if path := getValue("NATIVEPATH"); path != "" {
			native := j.readFile(path)
			if getValue("FILENAME") == "row.json" { // A catch-up adds a mark to the row.
				native = decodeJSONLines[api.Row](j, native)[0].Fields
			}
			result.Files = append(result.Files, fmt.Sprintf("%s native %x", reference, sha256.Sum256(native)))
		}
	}
}
