package node_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

const matterRowCount = 3000

// matterSource serves rows whose text names the divisors of their id among 2, 3 and 5.
type matterSource struct {
	*httptest.Server
	// failureOffset, if positive, is the first row that the source refuses.
	failureOffset, servedRowCount atomic.Int64
	// observe, if set, is called before each request is served.
	observe atomic.Pointer[func(request *http.Request, offset, limit int)]
}

func startMatterSource(t *testing.T) *matterSource {
	s := new(matterSource)
	s.Server = httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body struct {
			Cursor int `json:",string"`
			Limit  int
		}
		_ = json.NewDecoder(request.Body).Decode(&body)
		if observe := s.observe.Load(); observe != nil {
			(*observe)(request, body.Cursor, body.Limit)
		}
		end := min(body.Cursor+body.Limit, matterRowCount)
		if offset := s.failureOffset.Load(); offset > 0 && int64(end) > offset {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		rows := []map[string]any{}
		for index := body.Cursor; index < end; index++ {
			text := fmt.Sprintf("account %04d", index)
			for divisor, word := range []string{2: "two", 3: "three", 5: "five"} {
				if word != "" && index%divisor == 0 {
					text += " " + word
				}
			}
			rows = append(rows, map[string]any{"id": strconv.Itoa(index), "text": text, "custodian": []any{"DWeiss", "U0417", "bob", nil}[index%4]})
		}
		s.servedRowCount.Add(int64(len(rows)))
		response := map[string]any{"rows": rows, "next_cursor": nil}
		if end < matterRowCount {
			response["next_cursor"] = strconv.Itoa(end)
		}
		_ = json.NewEncoder(writer).Encode(response)
	}))
	t.Cleanup(s.Close)
	return s
}

// formatEntry turns hedging off, since a hedge would add to servedRowCount.
func (s *matterSource) formatEntry(name string) string {
	return fmt.Sprintf("  - {name: %s, type: native, url: '%s', hedging: off, fields: {text: {type: text}, custodian: {type: keyword}}}\n", name, s.URL)
}

func startMatterNode(t *testing.T, sources ...*matterSource) *process {
	node := newProcess(t, authNone+"people_file: people.yaml\nsources:\n"+sources[0].formatEntry("chat")+sources[1].formatEntry("mail"))
	node.writeFile("people.yaml", "- {name: dana, identifiers: [dweiss, U0417]}")
	return node.start()
}

func (p *process) listCountLines(request api.SearchRequest) (lines []api.CountLine) {
	p.t.Helper()
	result := p.mustSend("/v1/count", request)
	require.Equal(p.t, http.StatusOK, result.status, "%s", result.body)
	for text := range bytes.Lines(result.body) {
		var line api.CountLine
		require.NoError(p.t, json.Unmarshal(text, &line))
		lines = append(lines, line)
	}
	return lines
}

func (p *process) mustCount(request api.SearchRequest) *api.Counts {
	p.t.Helper()
	lines := p.listCountLines(request)
	last := lines[len(lines)-1]
	require.True(p.t, last.End, "%v", last.Error)
	return last.Counts
}

func TestTermReportReadsEachSourceOnce(t *testing.T) {
	t.Parallel()
	chat := startMatterSource(t)
	node := startMatterNode(t, chat, startMatterSource(t))
	node.mustCount(api.SearchRequest{Query: "two"})
	singleRowCount := chat.servedRowCount.Swap(0)
	terms := []string{"two", "three source:mail"}
	for index := range 498 {
		terms = append(terms, fmt.Sprintf("absent%d W/5 two", index))
	}
	counts := node.mustCount(api.SearchRequest{Query: "NOT five", Terms: terms})
	assert.InDelta(t, singleRowCount, chat.servedRowCount.Load(), 5, "a health probe reads one row")
	assert.EqualValues(t, 2800, counts.Count)
	require.Len(t, counts.CountsByTerm, 500)
	assert.Equal(t, []api.TermCount{
		{Term: "two", Count: 2400, UniqueCount: 2000}, {Term: terms[1], Count: 800, UniqueCount: 400}, {Term: terms[2]},
	}, counts.CountsByTerm[:3])
	assert.Equal(t, []api.TermCount{
		{Term: "two", Source: "chat", Count: 1200, UniqueCount: 1200}, {Term: "two", Source: "mail", Count: 1200, UniqueCount: 800},
		{Term: terms[1], Source: "mail", Count: 800, UniqueCount: 400},
	}, counts.CountsByTermAndSource)
	assert.Equal(t, map[string]int64{"DWeiss": 1200, "U0417": 200, "bob": 1200, "": 200}, counts.CountsByCustodian)
	assert.Contains(t, counts.CountsByTermAndCustodian, api.TermCount{Term: terms[1], Custodian: new("bob"), Count: 200})
}

// The source never answers the first request for its middle row, so the report needs a hedge.
func TestTermReportReadsAgainOnlyWhatItHedges(t *testing.T) {
	t.Parallel()
	chat := startMatterSource(t)
	entry := strings.Replace(chat.formatEntry("chat"), "hedging: off, ", "", 1)
	node := newProcess(t, authNone+"source_timeout: 30s\nsources:\n"+entry).start()
	var mutex sync.Mutex
	var stallsNext bool
	var distinctRowCount, duplicateCount int
	isRequested := map[[2]int]bool{}
	chat.observe.Store(new(func(request *http.Request, offset, limit int) {
		mutex.Lock()
		if limit > 1 && isRequested[[2]int{offset, limit}] { // A health probe reads one row.
			duplicateCount++
		} else if limit > 1 {
			distinctRowCount += max(min(offset+limit, matterRowCount)-offset, 0)
		}
		isRequested[[2]int{offset, limit}] = true
		stalls := stallsNext && offset <= matterRowCount/2 && matterRowCount/2 < offset+limit
		stallsNext = stallsNext && !stalls
		mutex.Unlock()
		if stalls {
			_, _ = io.Copy(io.Discard, request.Body) // The server notices a closed connection only after the body.
			<-request.Context().Done()
		}
	}))
	node.mustCount(api.SearchRequest{Query: "two"})
	mutex.Lock()
	singleRowCount := distinctRowCount
	stallsNext, distinctRowCount = true, 0
	clear(isRequested)
	mutex.Unlock()
	counts := node.mustCount(api.SearchRequest{Query: "NOT five", Terms: []string{"two", "three"}})
	assert.Equal(t, []api.TermCount{{Term: "two", Count: 1200, UniqueCount: 800}, {Term: "three", Count: 800, UniqueCount: 400}}, counts.CountsByTerm)

	metric := regexp.MustCompile(`(?m)^fedsearch_\w+_hedges_total\{.*"chat".*\} (\d+)$`).FindSubmatch(node.mustSend("/metrics", nil).body)
	require.NotNil(t, metric)
	hedgeCount, _ := strconv.Atoi(string(metric[1]))
	mutex.Lock()
	defer mutex.Unlock()
	assert.Positive(t, duplicateCount)
	assert.LessOrEqual(t, duplicateCount, hedgeCount)
	assert.Equal(t, singleRowCount, distinctRowCount)
}

func TestTermReportResumesWithThePeopleOfItsStart(t *testing.T) {
	t.Parallel()
	mail := startMatterSource(t)
	node := startMatterNode(t, startMatterSource(t), mail)
	request := api.SearchRequest{Query: "*", Terms: []string{"person:dana", "three"}, AllowIncomplete: true}
	expected := node.mustCount(request)
	assert.EqualValues(t, matterRowCount, expected.CountsByTerm[0].Count)

	mail.failureOffset.Store(matterRowCount / 2)
	lines := node.listCountLines(request)
	checkpoint := lines[len(lines)-2]
	require.NotNil(t, lines[len(lines)-1].Error)
	require.Positive(t, checkpoint.CountsBySource["mail"])
	mail.failureOffset.Store(0)
	node.writeFile("people.yaml", "- {name: dana, identifiers: [nobody]}")
	node.stop(syscall.SIGKILL)
	node.restart()
	for _, terms := range [][]string{nil, request.Terms} {
		assert.Equal(t, expected.TermCounts, node.mustCount(api.SearchRequest{PageToken: checkpoint.PageToken, Terms: terms}).TermCounts)
	}
	for _, invalid := range []api.SearchRequest{
		{PageToken: checkpoint.PageToken, Terms: []string{"three"}}, {PageToken: checkpoint.PageToken[:len(checkpoint.PageToken)-4]},
		{PageToken: node.mustFetchPage(firstPage).PageToken, Terms: request.Terms},
	} {
		assert.Equal(t, http.StatusBadRequest, node.mustSend("/v1/count", invalid).status, "%+v", invalid)
	}
}

func TestCountCommandPrintsATermReport(t *testing.T) {
	t.Parallel()
	node := startMatterNode(t, startMatterSource(t), startMatterSource(t))
	path := filepath.Join(node.directory, "terms.txt")
	node.writeFile("terms.txt", "\uFEFFtwo\r\n\r\n -three \r\n")
	assert.Contains(t, node.runClientCommand("count", "--terms", path, "source:mail"), "  ROWS  UNIQUE  TERM\n 1,500     500  two\n 2,000   1,000  -three\n")
	assert.Regexp(t, `term,source,count,unique_count,query,sources_searched,sources_not_searched,counted_at\r\n`+
		`"two","chat",1500,500,"\*","chat, mail","","20\S+Z"\r\n"two","mail",1500,500,,,,\r\n"'-three","chat",2000,1000,,,,\r\n`,
		node.runClientCommand("count", "--terms", path, "--csv", "--by", "source", "--checkpoint", path+".state", "*"))
	assert.NoFileExists(t, path+".state")

	node.writeFile("terms.txt", "a AND\n\ntwo\nperson:dona\n")
	output := node.runClientCommand("count", "--terms", path, "*")
	assert.Contains(t, output, "terms.txt:1: a AND\n    missing term after AND")
	assert.Contains(t, output, `terms.txt:4: person:dona`+"\n"+`    unknown person "dona" (did you mean "dana"?)`)
}

func TestOpenSearchKeepsThePeopleOfItsFirstPage(t *testing.T) {
	t.Parallel()
	node := startMatterNode(t, startMatterSource(t), startMatterSource(t))
	request := api.SearchRequest{Query: `person:Dana source:mail regex("t 000\d")`, PageSize: new(2)}
	first := node.mustFetchPage(request)
	assert.Empty(t, first.SkippedSources)
	node.reloadAfter(func() { node.writeFile("people.yaml", "- {name: dana, identifiers: [bob]}") })
	listKeys := func(page api.Page) (keys []string) {
		for _, row := range page.Rows {
			keys = append(keys, row.Source+row.ID)
		}
		return keys
	}
	assert.Equal(t, []string{"mail4", "mail5"}, listKeys(node.mustFetchPage(api.SearchRequest{PageToken: first.NextPageToken})))
	assert.Equal(t, []string{"mail2", "mail6"}, listKeys(node.mustFetchPage(request)))
	assert.JSONEq(t, `{"people":[{"name":"dana","identifiers":["bob"]}]}`, string(node.mustSend("/v1/people?prefix=BO", nil).body))
	node.assertRefusal(api.SearchRequest{Query: "source:mial"}, api.CodeInvalidQuery)
}

func TestSampleDiffersBetweenSourcesWithEqualIDs(t *testing.T) {
	t.Parallel()
	node := startMatterNode(t, startMatterSource(t), startMatterSource(t))
	assert.Equal(t, map[string]int64{"chat": 305, "mail": 303}, node.mustCount(api.SearchRequest{Query: "sample:10%/7"}).CountsBySource)
}

func TestReviewExportHasExactlyTheTaggedRowsAndResumes(t *testing.T) {
	t.Parallel()
	mail := startMatterSource(t)
	node := startMatterNode(t, startMatterSource(t), mail)
	var review strings.Builder
	var expected []string
	addRow := func(sourceName, id string) {
		fmt.Fprintf(&review, `{"source":%q,"id":"%s","tags":["hot"]}`+"\n", sourceName, id)
	}
	for index := range matterRowCount - 1 { // So many ids of chat take one scan.
		addRow("chat", strconv.Itoa(index))
		expected = append(expected, "chat"+strconv.Itoa(index))
	}
	for _, id := range []string{"5", "2999", "3000"} {
		addRow("mail", id)
	}
	addRow("retired", "1")
	node.writeFile("review.jsonl", review.String())
	path := filepath.Join(node.directory, "hot.jsonl")
	arguments := []string{"export", "--review", filepath.Join(node.directory, "review.jsonl"), "--tag", "hot", "--output", path, "--retries", "0"}

	mail.failureOffset.Store(matterRowCount / 2)
	require.Contains(t, node.runClientCommand(arguments...), "Run the same command to resume")
	mail.failureOffset.Store(0)
	node.stop(syscall.SIGKILL)
	node.restart()
	output := node.runClientCommand(arguments...)
	assert.Contains(t, output, `Not exported: source mail, id "3000": the source no longer has the row`)
	assert.Contains(t, output, `Not exported: source retired, id "1"`)
	var actual []string
	for line := range strings.Lines(node.readFile("hot.jsonl")) {
		var row api.Row
		require.NoError(t, json.Unmarshal([]byte(line), &row))
		actual = append(actual, row.Source+row.ID)
	}
	assert.Equal(t, slices.Sorted(slices.Values(append(expected, "mail5", "mail2999"))), slices.Sorted(slices.Values(actual)))
	assert.Regexp(t, `(?s)"complete": false.*"missing_rows": \[\s*{\s*"source": "mail",\s*"id": "3000"`, node.readFile("hot.jsonl.manifest.json"))

	addRow("mail", "6")
	node.writeFile("review.jsonl", review.String())
	assert.Contains(t, node.runClientCommand(arguments...), "holds the export of other rows")
}
