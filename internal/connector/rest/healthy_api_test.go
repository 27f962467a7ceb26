package rest

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestRefusalAfterTheLastPageOfADetailMatchesNoQuery(t *testing.T) {
	t.Parallel()
	for status, unsearchableID := range map[int]string{200: "1", 404: "", 416: "", 400: "1", 422: "1"} {
		mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
			if strings.HasSuffix(request.URL.Path, "/comments") && readInteger(request, "offset") > 0 {
				writer.WriteHeader(status)
				return `{"message": "no such page"}`
			}
			rows := sliceWindow([]object{{"id": 1, "comment_count": 1}}, readInteger(request, "after_id"), 1)
			return object{"rows": rows, "comments": []object{{"body": "kickback"}}}
		})
		checkQueries(t, openConnector(t, mock.url, detailEntry), map[string]string{"kickback": "1", "absent": "", "unsearchable:true": unsearchableID})
		response := fmt.Sprintf("response: {rows: rows, errors: [{status: %d, path: message, is_end: true}]}\n", status)
		opened := openConnector(t, mock.url, strings.Replace(detailEntry, plainResponse, response, 1))
		checkQueries(t, opened, map[string]string{"kickback": "1", "absent": "", "unsearchable:true": ""})
	}
}

func TestTemporaryRefusalOfALaterPageDoesNotEndADetail(t *testing.T) {
	t.Parallel()
	for refusalCount := 1; refusalCount <= 4; refusalCount++ {
		requestCount := 0
		mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
			if strings.HasSuffix(request.URL.Path, "/comments") {
				if requestCount++; requestCount > 1 && requestCount <= 1+refusalCount {
					writer.WriteHeader(http.StatusNotFound)
				}
			}
			rows := sliceWindow([]object{{"id": 1, "comment_count": 2}}, readInteger(request, "after_id"), 1)
			return object{"rows": rows, "comments": sliceWindow([]object{{"body": "a"}, {"body": "kickback"}}, readInteger(request, "offset"), 1)}
		})
		assert.Equal(t, []string{"1"}, conformance.SearchIDs(t, openConnector(t, mock.url, detailEntry), "kickback"), "%d refusals", refusalCount)
	}
}

func TestGiteaWithAttachmentsDisabledListsReviewedPullRequests(t *testing.T) {
	t.Parallel()
	mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		writer.Header().Set("X-Total-Count", "1")
		switch path.Base(request.URL.Path) {
		case "issues":
			return `[{"number": 1, "created_at": "2024-03-01T08:00:00Z", "pull_request": {"merged": false}}]`
		case "assets":
			writer.WriteHeader(http.StatusNotFound)
		}
		return `[{"id": 4, "type": "review", "body": "kickback"}]`
	})
	checkQueries(t, openConnector(t, mock.url, presetEntries["gitea"]), map[string]string{"kickback": "1", "absent": "", "unsearchable:true": "1"})
}

func TestAPIThatRequiresATimeBoundIsSearched(t *testing.T) {
	t.Parallel()
	rows := []object{{"id": 1, "time": "2024-03-01T08:00:00Z"}, {"id": 2, "time": "2024-03-01T09:00:00Z"}}
	mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if !request.URL.Query().Has("from") {
			writer.WriteHeader(http.StatusBadRequest)
		}
		return object{"rows": sliceWindow(rows, readInteger(request, "after_id"), readInteger(request, "limit"))}
	})
	const entry = `request: {query: {after_id: "{key}", limit: "{limit}", from: "{time.from}"}}` + "\npaging: {type: keyset}\n" + plainResponse +
		"fields: {time: {type: time, pushdown: inexact}}"
	checkQueries(t, openConnector(t, mock.url, entry), map[string]string{"time>=2024-03-01": "1 2"})
}

func TestTimeThatIsAnObjectSatisfiesComparisons(t *testing.T) {
	t.Parallel()
	mock := startConstantAPI(t, http.StatusOK, `{"rows": [{"id": 1, "due": {"$date": "2024-03-01"}}, {"id": 2, "due": {}}, {"id": 3, "due": false}]}`)
	checkQueries(t, openConnector(t, mock.url, cursorPaging+plainResponse+"fields: {due: {type: time}}"), map[string]string{"due:2024-03-01": "1"})
}

func TestRowWithoutATimeDoesNotHideAResultCap(t *testing.T) {
	t.Parallel()
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		rows := []object{{"id": 1}}
		for id := 2; id <= 130; id++ {
			rows = append(rows, object{"id": id, "time": time.Date(2024, time.March, 1, 0, id, 0, 0, time.UTC)})
		}
		if request.FormValue("sort") == "desc" {
			slices.Reverse(rows)
		}
		return object{"rows": sliceWindow(rows[:100], readInteger(request, "offset"), readInteger(request, "limit"))}
	})
	const entry = `request: {query: {offset: "{offset}", limit: "{limit}", sort: "{order}"}}` + "\npaging: {type: offset}\n" + plainResponse +
		"orders: {source: asc, oldest: asc, newest: desc}\nfields: {time: {type: time}}"
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		result := walkEngine(t, openEngine(openConnector(t, mock.url, entry)), api.SearchRequest{Query: "*", Order: api.OrderNewest}, nil)
		require.ErrorContains(t, result.err, "result cap")
	})
}

func TestLinkToADetailIsNotItsText(t *testing.T) {
	t.Parallel()
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if strings.HasSuffix(request.URL.Path, "/notes") {
			return `[{"body": "thanks"}]`
		}
		return fmt.Sprintf(`{"rows": [{"id": 1, "notes": "%[1]s/1/notes?page=1"}, {"id": 2, "notes": "/2/notes/"}, {"id": 3, "notes": "%[1]s/notes"}]}`,
			"https://tracker.example/v2")
	})
	const details = `details: {notes: {path: "/{row.id}/notes", fields: {notes: "#.body"}}}` + "\nfields: {notes: {type: text}}"
	checkQueries(t, openConnector(t, mock.url, cursorPaging+plainResponse+details), map[string]string{"thanks": "1 2 3", "notes": "3"})
}

func TestOverlappingPagesOfADetailAreListedAfterAnEndStatus(t *testing.T) {
	t.Parallel()
	for _, status := range []int{http.StatusNotFound, http.StatusRequestedRangeNotSatisfiable} {
		mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
			comments := sliceWindow([]object{{"id": 1}, {"id": 2}, {"id": 2}, {"id": 4}}, readInteger(request, "offset"), 2)
			if len(comments) == 0 {
				writer.WriteHeader(status)
			}
			return object{"rows": sliceWindow([]object{{"id": 1, "comment_count": 4}}, readInteger(request, "after_id"), 1), "comments": comments}
		})
		checkQueries(t, openConnector(t, mock.url, detailEntry), map[string]string{"unsearchable:true": "1"})
	}
}
