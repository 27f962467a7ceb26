package rest

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const detailEntry = keysetPaging + plainResponse + `
details:
  comments:
    path: /rows/{row.id}/comments
    query: {offset: "{offset}"}
    if: comment_count
    rows: comments
    total: total
    fields: {comment_text: comments.#.body}
fields: {title: {type: text}, comment_text: {type: text}, comment_count: {type: number}}
`

// ticketAPI serves the rows 1 to 100 in memory. Row n has n%4 comments, of which a reply holds 2.
type ticketAPI struct {
	latency     time.Duration
	statusByRow map[int]int

	mutex                                    sync.Mutex
	detailCount, activeCount, maxActiveCount int
}

func (a *ticketAPI) RoundTrip(request *http.Request) (*http.Response, error) {
	var id int
	_, _ = fmt.Sscanf(request.URL.Path, "/rows/%d/comments", &id)
	a.mutex.Lock()
	a.activeCount++
	a.detailCount, a.maxActiveCount = a.detailCount+min(id, 1), max(a.maxActiveCount, a.activeCount)
	a.mutex.Unlock()
	select {
	case <-time.After(a.latency):
	case <-request.Context().Done():
	}
	a.mutex.Lock()
	a.activeCount--
	a.mutex.Unlock()

	recorder, rows := httptest.NewRecorder(), sliceWindow(listRange(1, 100), readInteger(request, "after_id"), readInteger(request, "limit"))
	for _, row := range rows {
		row["comment_count"] = row["id"].(int) % 4
	}
	comments := []object{}
	for index := range id % 4 {
		comments = append(comments, object{"body": fmt.Sprintf("note%dx%d", id, index)})
	}
	if status := a.statusByRow[id]; status != 0 {
		recorder.WriteHeader(status)
	}
	err := json.NewEncoder(recorder).Encode(object{"rows": rows, "comments": sliceWindow(comments, readInteger(request, "offset"), 2), "total": len(comments)})
	if err = cmp.Or(request.Context().Err(), err); err != nil {
		return nil, err
	}
	return recorder.Result(), nil
}

func (a *ticketAPI) open(t *testing.T, entry string) source.Connector {
	opened := openConnector(t, "http://127.0.0.1", entry)
	getClient(opened).Transport = a
	return opened
}

func TestDetailsAreSearched(t *testing.T) {
	mock := &ticketAPI{}
	opened := mock.open(t, detailEntry)
	assert.Equal(t, []string{"7"}, conformance.SearchIDs(t, opened, "note7x2"))
	assert.Equal(t, 25+25+2*25, mock.detailCount)

	mock.detailCount = 0
	assert.Equal(t, []string{"9"}, conformance.SearchIDs(t, opened, "comment_count:1 note9x0"))
	assert.Equal(t, 25, mock.detailCount, "a row that cannot match needs no details")

	mock.detailCount = 0
	counting := conformance.NewRequest(t, opened, "comment_count:1")
	counting.OmitsContent = true
	conformance.ReadRows(t, opened, counting)
	assert.Zero(t, mock.detailCount, "a count needs only the details that its query reads")

	rows, _, err := fetchRows(t, opened, source.PageRequest{Limit: 3})
	require.NoError(t, err)
	assert.Equal(t, `{"id":"3","comment_count":3,"comment_text":["note3x0","note3x1","note3x2"]}`, rows[2].json)
}

func TestSelectionSparesDetailRequests(t *testing.T) {
	for selection, expectedCount := range map[string]int{
		`{"issues": [{"id": 2}], "total_count": 1}`: 1,
		`{"issues": [{"id": 2}], "total_count": 2}`: 6,
		`{"issues": []}`: 6,
	} {
		mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
			switch {
			case request.URL.Path != "/issues.json":
				return `{"issue": {"journals": [{"notes": "kickback"}]}}`
			case request.FormValue("issue_id") == "1,2,3,4,5,6":
				return selection
			default:
				return object{"issues": listRange(1, 6), "total_count": 6}
			}
		})
		assert.Len(t, conformance.SearchIDs(t, openConnector(t, mock.url, presetEntries["redmine"]), "kickback"), expectedCount, selection)
		assert.Len(t, mock.requests, 2+expectedCount)
	}
}

func TestDetailThatCannotBeRead(t *testing.T) {
	mock := &ticketAPI{statusByRow: map[int]int{2: http.StatusNotFound, 5: http.StatusForbidden}}
	assert.Equal(t, []string{"2", "5"}, conformance.SearchIDs(t, mock.open(t, detailEntry), "unsearchable_parts:comments"))
	unpaged := mock.open(t, strings.Replace(detailEntry, `query: {offset: "{offset}"}`, "", 1))
	assert.Len(t, conformance.SearchIDs(t, unpaged, "unsearchable_parts:comments"), 2+25)

	for status, expectedCode := range map[int]api.SourceCode{401: api.SourceInvalidResponse, 429: api.SourceRateLimited, 503: api.SourceUnreachable} {
		mock = &ticketAPI{statusByRow: map[int]int{9: status}}
		rows, err := walkRows(t, mock.open(t, detailEntry), source.PageRequest{})
		requireFailure(t, err, expectedCode, strconv.Itoa(status))
		assert.Less(t, len(rows), 9)
	}
}

func TestDetailsArePipelinedWithinTheLimits(t *testing.T) {
	const latency = 300 * time.Millisecond
	for limits, expected := range map[string]struct {
		activeCount int
		maxDuration time.Duration
	}{
		"{}":                       {defaultPipelineDepth, 10 * latency},
		"{max_concurrency: 4}":     {4, 12 * time.Second},
		"{requests_per_second: 2}": {2, 70 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			mock := &ticketAPI{latency: latency}
			startTime := time.Now()
			rows, _, err := fetchRows(t, mock.open(t, detailEntry+"limits: "+limits), source.PageRequest{})
			require.NoError(t, err)
			require.Equal(t, formatIDs(listRange(1, 100)), listIDs(rows), "the limits change only the duration of a reply")
			assert.Contains(t, rows[98].json, "note99x2")
			assert.Equal(t, expected.activeCount, mock.maxActiveCount, limits)
			assert.LessOrEqual(t, time.Since(startTime), expected.maxDuration, limits)
		})
	}
}

func TestValuesThatCannotBeRead(t *testing.T) {
	mock := startConstantAPI(t, http.StatusOK, `{"rows": [{"id": 1, "due": "0000-00-00", "amount": "n/a", "title": {"type": "doc"}, "owner": {}},
		{"id": 2, "due": ["2024-03-01T09:00:00+01:00", "never"], "amount": ["5", 6, null], "title": ["a", null]}]}`)
	rows, _, err := fetchRows(t, openConnector(t, mock.url, cursorPaging+"response: {rows: rows, required_fields: [owner]}\n"+
		"fields: {due: {type: time}, amount: {type: number}, title: {type: text}, owner: {type: keyword}}"), source.PageRequest{})
	require.NoError(t, err)
	assert.Equal(t, `{"id":"1","amount":"n/a","owner":{},"title":{"type": "doc"},"unsearchable_parts":["amount","due","title"]}`, rows[0].json)
	assert.Equal(t, `{"id":"2","amount":[5,6],"due":["2024-03-01T08:00:00Z","never"],"title":["a", null],"unsearchable_parts":["due","owner"]}`, rows[1].json)
}

func TestHTMLBecomesText(t *testing.T) {
	mock := startConstantAPI(t, http.StatusOK, `{"rows": [{"id": 1, "title": "<p>Z&uuml;rich wi<b>re</b></p>"}, {"id": 2, "title": "a < b & <bob@example.com>"}]}`)
	opened := openConnector(t, mock.url, cursorPaging+plainResponse+titleEntry)
	for queryText, expected := range map[string][]string{`"zürich wire"`: {"1"}, "title:uuml": {"1"}, "bob": {"2"}} {
		assert.Equal(t, expected, conformance.SearchIDs(t, opened, queryText), queryText)
	}
	opened = openConnector(t, mock.url, cursorPaging+"response: {rows: rows, html_fields: [title]}\n"+titleEntry)
	assert.Equal(t, []string{"1"}, conformance.SearchIDs(t, opened, "title:zürich NOT uuml"))

	opened = openConnector(t, mock.url, `request: {query: {cursor: "{cursor}", q: "{title.match}"}}`+
		"\npaging: {type: cursor, next: next}\n"+plainResponse+"fields: {title: {type: text, pushdown: inexact}}")
	conformance.SearchIDs(t, opened, "zebra")
	assert.Equal(t, "zebra", mock.getLastParameter("q"), "a bare term stays pushed")
}

func TestJiraComments(t *testing.T) {
	var commentRequestCount atomic.Int64
	comments := []object{{"body": "first", "author": object{"displayName": "Dana Weiss"}}, {"body": "second"}, {"body": "third"}}
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if request.URL.Path == "/rest/api/2/issue/2/comment" {
			commentRequestCount.Add(1)
			return object{"comments": sliceWindow(comments, readInteger(request, "startAt"), 2), "total": 3}
		}
		assert.Equal(t, "true", request.FormValue("failFast"))
		return object{"isLast": true, "issues": []object{
			{"id": "1", "fields": object{"comment": object{"comments": comments[1:2], "total": 1}}},
			{"id": "2", "fields": object{"comment": object{"comments": comments[2:], "total": 3}}},
		}}
	})
	opened := openConnector(t, mock.url, presetEntries["jira"])
	assert.Equal(t, []string{"2"}, conformance.SearchIDs(t, opened, `first third comment_author:"dana weiss"`))
	assert.EqualValues(t, 2, commentRequestCount.Load())
	assert.Equal(t, []string{"1", "2"}, conformance.SearchIDs(t, opened, "second"))
}

func TestServiceNowLabelsJournalsAndWithheldFields(t *testing.T) {
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if request.FormValue("sysparm_query") == "descriptionISNOTEMPTY" {
			return object{"result": []object{{"description": "text"}, {"description": ""}}}
		}
		if strings.HasSuffix(request.URL.Path, "/ar_incident") {
			return object{"result": []object{}}
		}
		assert.Equal(t, "all", request.FormValue("sysparm_display_value"))
		rows := []object{{}, {}}
		for index, row := range rows {
			for name := range strings.SplitSeq(request.FormValue("sysparm_fields"), ",") {
				row[name] = object{"value": "", "display_value": ""}
			}
			row["sys_id"] = object{"value": fmt.Sprint("a", index)}
			row["sys_created_on"] = object{"value": "2024-03-01 08:00:00", "display_value": "01.03.2024 21:00:00"}
		}
		rows[0]["state"] = object{"value": "6", "display_value": "Resolved"}
		rows[0]["work_notes"] = object{"value": "", "display_value": "2024-03-02 - Dana (Work notes)\n[code]<b>Z&uuml;rich</b>[/code]"}
		delete(rows[1], "description")
		return object{"result": rows}
	})
	opened := openConnector(t, mock.url, presetEntries["servicenow"])
	assert.Equal(t, []string{"a0"}, conformance.SearchIDs(t, opened, "status:resolved status:6 zürich time:2024-03-01T08:00:00Z"))
	assert.Equal(t, []string{"a1"}, conformance.SearchIDs(t, opened, "unsearchable_parts:text"))
	requireFindings(t, opened, `warning: field "text" is withheld`, "warning: the attachments", "fault: access rules blank the description",
		"warning: a column that is encrypted")
}

func TestRowWithAWithheldDetailMayMatch(t *testing.T) {
	mock := &ticketAPI{statusByRow: map[int]int{1: 302, 2: 404, 5: 403, 6: 400, 9: 410}}
	conformance.CheckWalks(t, mock.open(t, detailEntry), api.SearchRequest{Query: "note7x2"}, []string{"1", "2", "5", "6", "7"})
	conformance.CheckSearches(t, mock.open(t, detailEntry), map[string]string{"note7x2 comment_count:2": "2 6", "title:note7x2": ""})
}

func TestInternalErrorOfOneDetailBlocksNoOtherRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := &ticketAPI{statusByRow: map[int]int{2: http.StatusInternalServerError}}
		assert.Equal(t, []string{"2", "7"}, conformance.SearchIDs(t, mock.open(t, detailEntry), "note7x2"))
		for id := range 100 {
			mock.statusByRow[id+1] = http.StatusInternalServerError
		}
		conformance.RequireFailure(t, mock.open(t, detailEntry), source.PageRequest{}, api.SourceUnreachable, "500")
	})
}
