package rest

import (
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

func TestPagesOfADetailAreReadOrListed(t *testing.T) {
	t.Parallel()
	distinct := []object{{"id": 1, "body": "a"}, {"id": 2, "body": "b"}, {"id": 3, "body": "kickback"}, {"id": 4, "body": "d"}}
	equal := slices.Repeat([]object{{"body": "kickback"}}, 4)
	for name, testCase := range map[string]struct {
		getPage func(offset int) (comments []object, total any)
		isRead  bool
	}{
		"ignored offset":             {func(int) ([]object, any) { return distinct[:2], 4 }, false},
		"ignored offset without ids": {func(int) ([]object, any) { return []object{{"body": "a"}, {"body": "b"}}, 4 }, false},
		"unstable order": {func(offset int) ([]object, any) {
			return sliceWindow([]object{distinct[0], distinct[1], distinct[1], distinct[3]}, offset, 2), 4
		}, false},
		"deletion between pages": {func(offset int) ([]object, any) {
			return sliceWindow(distinct[min(offset, 1):], offset, 2), 4 - min(offset, 1)
		}, false},
		"equal rows without ids": {func(offset int) ([]object, any) { return sliceWindow(equal, offset, 2), 4 }, true},
		"no total":               {func(offset int) ([]object, any) { return sliceWindow(distinct, offset, 2), nil }, true},
	} {
		t.Run(name, func(t *testing.T) {
			mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
				comments, total := testCase.getPage(readInteger(request, "offset"))
				rows := sliceWindow([]object{{"id": 1, "comment_count": 4}}, readInteger(request, "after_id"), 1)
				return object{"rows": rows, "comments": comments, "total": total}
			})
			doubtfulID := map[bool]string{false: "1"}[testCase.isRead]
			checkQueries(t, openConnector(t, mock.url, detailEntry), map[string]string{"kickback": "1", "absent": doubtfulID, "unsearchable:true": doubtfulID})
		})
	}
}

func TestGraphAttachmentsBeyondTheExpandedOnesAreSearched(t *testing.T) {
	t.Parallel()
	attachments := []object{{"id": "minutes", "name": "a.txt"}, {"id": "kickback", "name": "b.txt"}}
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		switch path.Base(request.URL.Path) {
		case "$value":
			return path.Base(path.Dir(request.URL.Path))
		case "attachments":
			return object{"value": attachments}
		}
		const receivedTime = "2024-03-01T00:00:00Z"
		return object{"value": []object{
			{"id": "a", "receivedDateTime": receivedTime, "hasAttachments": false, "attachments": attachments[:1], "attachments@odata.nextLink": "/?$skip=1"},
			{"id": "b", "receivedDateTime": receivedTime, "hasAttachments": true, "attachments": attachments[:1]},
			{"id": "c", "receivedDateTime": receivedTime, "hasAttachments": true},
			{"id": "d", "receivedDateTime": receivedTime, "hasAttachments": false},
		}}
	})
	checkQueries(t, openConnector(t, mock.url, presetEntries["graph_mail"]), map[string]string{"kickback": "a c", "minutes": "a b c"})
}

func TestJiraValueThatTheSiteLacksMatchesNoIssue(t *testing.T) {
	t.Parallel()
	mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if request.Header.Get("Authorization") != "" {
			writer.Header().Set("X-Seraph-Loginreason", "AUTHENTICATED_FAILED")
		}
		writer.WriteHeader(http.StatusBadRequest)
		return `{"errorMessages": ["A value with ID \u002710017' does not exist for the field 'id'."]}`
	})
	opened := openConnector(t, mock.url, presetEntries["jira"])
	checkQueries(t, opened, map[string]string{"id:10017": ""})
	requireNoRecord(t, opened, "10017")
	for _, text := range []string{"*", "id:10018"} {
		conformance.RequireFailure(t, opened, conformance.NewRequest(t, opened, text), api.SourceInvalidResponse, fmt.Sprint(http.StatusBadRequest))
	}
	anonymous := openConnector(t, mock.url, presetEntries["jira"]+"credentials: {bearer: {token: expired}}")
	conformance.RequireFailure(t, anonymous, conformance.NewRequest(t, anonymous, "id:10017"), api.SourceInvalidResponse, "credentials")
}

func TestDetailThatIsRefusedForEveryRowRefusesThePage(t *testing.T) {
	t.Parallel()
	forEachRoute(t, func(t *testing.T, openEngine engineOpener) {
		for _, refusedCount := range []int{150, 130} {
			mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
				var id int
				if _, err := fmt.Sscanf(request.URL.Path, "/rows/%d/comments", &id); err == nil && id <= refusedCount {
					writer.WriteHeader(http.StatusForbidden)
				}
				return object{"rows": sliceWindow(listRange(1, 150), readInteger(request, "after_id"), readInteger(request, "limit")), "total": 0}
			})
			node := openEngine(openConnector(t, mock.url, strings.Replace(detailEntry, "if: comment_count", "", 1)))
			assert.Equal(t, walk{ids: formatIDs(listRange(1, 150))}, walkEngine(t, node, api.SearchRequest{Query: "NOT title:kickback"}, nil))
			if result := walkEngine(t, node, api.SearchRequest{Query: "kickback"}, nil); refusedCount == 150 {
				require.ErrorContains(t, result.err, "details.comments is refused for every row")
			} else {
				assert.Equal(t, walk{ids: formatIDs(listRange(1, refusedCount))}, result)
			}
		}
	})
}
