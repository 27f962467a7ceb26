//go:build connectors

package testserver_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/client"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/filesample"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// plantedFile is a file, and what is known of it from how it was made.
type plantedFile struct {
	name                      string
	content                   []byte
	isPlanted, isUnsearchable bool
}

const plantedPhrase = "wire transfer reached Zürich"

// listPlantedFiles returns each format with the phrase and with a near miss, and files that real programs wrote.
func listPlantedFiles(t *testing.T) (files []plantedFile) {
	for _, extension := range filesample.Extensions {
		files = append(files, plantedFile{name: "hit." + extension, content: filesample.Build(extension, "The "+plantedPhrase), isPlanted: true},
			plantedFile{name: "miss." + extension, content: filesample.Build(extension, "The wire transfer never reached Zürich")})
	}
	for name := range strings.FieldsSeq("writer.docx writer.odt calc.xlsx calc.ods impress.pptx impress.odp chromium.pdf latex.pdf password.pdf scanned.pdf") {
		content, err := os.ReadFile(filepath.Join("../../content/extract/testdata", name))
		require.NoError(t, err)
		isUnsearchable := name == "password.pdf" || name == "scanned.pdf"
		files = append(files, plantedFile{name, content, !isUnsearchable, isUnsearchable})
	}
	return files
}

func formatMailHeader(number int) string {
	return fmt.Sprintf("From: dana@north.example\r\nSubject: Item %d\r\nDate: Fri, 1 Mar 2024 08:00:00 +0000\r\n", number)
}

func listIssues(count int, formatBody func(index int) string) (issues []conformance.Document) {
	for index := range count {
		issues = append(issues, conformance.Document{Number: index + 1, Title: fmt.Sprint("Item ", index+1), Body: formatBody(index)})
	}
	return issues
}

func (f *federation) addStores(t testing.TB, postgres *testserver.Postgres, openSearch *testserver.OpenSearch, suffix string, rows []testserver.CorpusRow) {
	table := "corpus" + strings.ReplaceAll(suffix, "-", "_")
	postgres.LoadCorpus(t, table, rows)
	f.addSource(t, "postgres"+suffix, postgres.Instance,
		fmt.Sprintf("name:\ntype: postgres\ndsn: %s\ntable: %s\nid_column: id\n%s", postgres.FormatDSN("postgres"), table, testserver.CorpusFieldsYAML))
	openSearch.LoadCorpus(t, table, rows)
	f.addSource(t, "opensearch"+suffix, openSearch.Instance,
		fmt.Sprintf("name:\ntype: opensearch\nurl: http://%s\nindex: %s\nid_field: id\n%s", openSearch.Address(), table, testserver.CorpusFieldsYAML))
}

func countRows(t testing.TB, node *client.Client, request api.SearchRequest) (counts *api.Counts) {
	for line, err := range node.Count(t.Context(), request) {
		require.NoError(t, err)
		counts = line.Counts
	}
	return counts
}

func listReferences(pages []*api.Page) (references []string) {
	for _, page := range pages {
		for _, row := range page.Rows {
			references = append(references, row.Source+" "+row.ID)
		}
	}
	return references
}

func TestOneQueryFindsEveryFormatOnEveryServer(t *testing.T) {
	t.Parallel()
	files, f := listPlantedFiles(t), newFederation()
	redmine := testserver.StartRedmine(t, listIssues(len(files), func(int) string { return "See the file." }))
	var messages, expected, expectedUnsearchable []string
	// The original of an issue is its JSON, which lists the attachment.
	contentByKey, originalByReference := map[string][]byte{}, map[string][]byte{}
	rows := testserver.GenerateCorpus(0, len(files))
	for index, file := range files {
		message, number := filesample.BuildMail(formatMailHeader(index), "See the file.", file.name, file.content), strconv.Itoa(index+1)
		key := strings.Repeat("a long directory name/", index) + file.name
		messages, contentByKey[key] = append(messages, string(message)), file.content
		testserver.AttachToRedmineIssue(t, redmine, index+1, file.name, file.content)
		originals := map[string][]byte{"imap " + number: message, "minio " + key: file.content, "redmine " + number: []byte(file.name)}
		if file.isUnsearchable {
			expectedUnsearchable = slices.AppendSeq(expectedUnsearchable, maps.Keys(originals))
		} else if file.isPlanted {
			maps.Copy(originalByReference, originals)
			rows[index].Text += " " + plantedPhrase
			expected = append(slices.AppendSeq(expected, maps.Keys(originals)), fmt.Sprint("postgres ", index), fmt.Sprint("opensearch ", index))
		}
	}
	dovecot, minIO := testserver.StartDovecot(t), testserver.StartMinIO(t)
	f.addSource(t, "imap", dovecot.Instance, dovecot.CreateMailbox(t, "Files", messages))
	f.addSource(t, "minio", minIO.Instance, minIO.CreateBucket(t, "files", contentByKey))
	f.addSource(t, "redmine", redmine, fmt.Sprintf(redmineEntry, redmine.Address(), testserver.RedmineAPIKey))
	f.addStores(t, testserver.StartPostgres(t), testserver.StartOpenSearch(t), "", rows)
	f.buildFiles(t)
	request := api.SearchRequest{Query: `"` + strings.ToUpper(plantedPhrase) + `"`, PageSize: new(19)}

	var pages []*api.Page
	require.True(t, t.Run("walk on two nodes", func(t *testing.T) {
		pages = readPages(t, request, f.startNode(t), f.startNode(t))
		require.ElementsMatch(t, expected, listReferences(pages))
		for _, page := range pages {
			for _, row := range page.Rows {
				if number, _ := strconv.Atoi(row.ID); row.Source == "imap" || row.Source == "redmine" {
					matchedName := gjson.GetBytes(row.Fields, "matched_attachments.0").Str
					assert.True(t, strings.HasPrefix(matchedName, files[number-1].name), "%s %s matched %q", row.Source, row.ID, matchedName)
				}
			}
		}
	}))
	node := f.startNode(t)
	t.Run("resume on a new node after both have exited", func(t *testing.T) {
		remainder := pages[len(pages)/2:]
		assert.Equal(t, remainder, readPages(t, api.SearchRequest{PageToken: remainder[0].PageToken}, node))
	})
	t.Run("count", func(t *testing.T) {
		assert.EqualValues(t, len(expected), countRows(t, node, request).Count)
		assert.ElementsMatch(t, expectedUnsearchable, listReferences(readPages(t, api.SearchRequest{Query: "unsearchable:true"}, node)))
	})
	exportOriginals := func(t *testing.T, node *client.Client) {
		path := filepath.Join(t.TempDir(), "rows.jsonl")
		output, err := exec.CommandContext(t.Context(), f.binaryPath, "export", "--server", node.GetServerURL(), "--output", path, "--originals", request.Query).CombinedOutput()
		require.NoError(t, err, "%s", output)
		checkExport(t, path, listReferences(readPages(t, request, node)), originalByReference)
	}
	t.Run("export the originals", func(t *testing.T) { exportOriginals(t, node) })
	t.Run("through a gateway", func(t *testing.T) {
		remote := f.startGateway(t).startNode(t)
		exportOriginals(t, remote)
		for _, text := range []string{"~zurich NOT *ever", "(*ansfer NEAR/1 Zürich) OR unsearchable:true"} {
			compared := api.SearchRequest{Query: text, PageSize: new(api.MaxPageSize)}
			directRows := listRows(readPages(t, compared, node))
			require.NotEmpty(t, directRows, text)
			assert.ElementsMatch(t, directRows, listRows(readPages(t, compared, remote)), text)
		}
	})
}

func checkExport(t *testing.T, path string, expectedReferences []string, originalByReference map[string][]byte) {
	readFile := func(path string) []byte {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		return content
	}
	assert.True(t, gjson.GetBytes(readFile(path+".manifest.json"), "complete").Bool())
	var references []string
	for line := range bytes.Lines(readFile(path + ".items.jsonl")) {
		item := gjson.ParseBytes(line)
		reference := item.Get("source").Str + " " + item.Get("id").Str
		references = append(references, reference)
		if expected, hasOriginal := originalByReference[reference]; hasOriginal {
			original := readFile(filepath.Join(filepath.Dir(path), item.Get("original.file").Str))
			if item.Get("source").Str == "redmine" && json.Valid(original) {
				original = []byte(gjson.GetBytes(original, "issue.attachments.0.filename").Str)
			}
			assert.Equal(t, expected, original, reference)
		}
	}
	assert.Equal(t, expectedReferences, references)
}

// BenchmarkSearchWords counts a word that one record in ten has, and times the first page. An attachment is a PDF or DOCX
// file of 3,000 words. For MinIO it is the object, which is otherwise a text of 60 words, like a message or an issue.
func BenchmarkSearchWords(b *testing.B) {
	f, countByName := newFederation(), map[string]int{}
	f.useDefaultTimeout()
	corpus := testserver.GenerateCorpus(1, 100_000)
	for index := range corpus {
		if index%10 == 0 {
			corpus[index].Text += " okapi"
		}
	}
	buildFile := func(index int) (name string, content []byte) {
		var lines []string
		for _, row := range corpus[index*10 : index*10+50] {
			lines = append(lines, strings.TrimSuffix(row.Text, " okapi"))
		}
		extension := []string{"pdf", "docx"}[index/10%2]
		return "file." + extension, filesample.Build(extension, strings.Join(append(lines, corpus[index].Text), "\n"))
	}
	dovecot, minIO, postgres, openSearch := testserver.StartDovecot(b), testserver.StartMinIO(b), testserver.StartPostgres(b), testserver.StartOpenSearch(b)
	for _, count := range []int{20, 100_000} {
		suffix := fmt.Sprint("-", count)
		f.addStores(b, postgres, openSearch, suffix, corpus[:count])
		countByName["postgres"+suffix], countByName["opensearch"+suffix] = count, count
	}
	for _, hasFiles := range []bool{false, true} {
		formatName := func(kind string, count int) string {
			name := fmt.Sprint(kind, "-", count, map[bool]string{true: "-files"}[hasFiles])
			countByName[name] = count
			return name
		}
		formatBody := func(index int) string {
			return map[bool]string{false: corpus[index].Text, true: "See the file."}[hasFiles]
		}
		for _, count := range []int{20, 2000} {
			messages, contentByKey := make([]string, count), map[string][]byte{}
			for index := range messages {
				name, content := "note.txt", []byte(formatBody(index))
				if messages[index] = formatMailHeader(index) + "\r\n" + formatBody(index); hasFiles {
					name, content = buildFile(index)
					messages[index] = string(filesample.BuildMail(formatMailHeader(index), formatBody(index), name, content))
				}
				contentByKey[fmt.Sprintf("%05d-%s", index, name)] = content
			}
			name := formatName("imap", count)
			f.addSource(b, name, dovecot.Instance, dovecot.CreateMailbox(b, name, messages))
			name = formatName("minio", count)
			f.addSource(b, name, minIO.Instance, minIO.CreateBucket(b, name, contentByKey))
		}
		for _, count := range []int{20, 300} {
			redmine := testserver.StartRedmine(b, listIssues(count, formatBody))
			for index := 0; hasFiles && index < count; index++ {
				name, content := buildFile(index)
				testserver.AttachToRedmineIssue(b, redmine, index+1, name, content)
			}
			f.addSource(b, formatName("redmine", count), redmine, fmt.Sprintf(redmineEntry, redmine.Address(), testserver.RedmineAPIKey))
		}
	}
	f.buildFiles(b)
	node := f.startNode(b)
	for _, name := range slices.Sorted(maps.Keys(countByName)) {
		b.Run(name, func(b *testing.B) {
			request, proxy := api.SearchRequest{Query: "okapi", Sources: []string{name}}, f.proxyBySource[name]
			start := time.Now()
			_, err := node.Search(b.Context(), request)
			require.NoError(b, err)
			firstPageDuration := time.Since(start)
			proxy.WrittenBytes.Store(0)
			for b.Loop() {
				require.EqualValues(b, countByName[name]/10, countRows(b, node, request).Count)
			}
			b.ReportMetric(float64(firstPageDuration.Milliseconds()), "ms/first-page")
			b.ReportMetric(float64(proxy.WrittenBytes.Load())/float64(b.N), "B/count")
		})
	}
}
