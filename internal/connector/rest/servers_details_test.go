//go:build connectors

package rest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"mime/multipart"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/testutil/testserver"
)

// serverAPI changes the data of a real server.
type serverAPI struct {
	t                       testing.TB
	baseURL, header, secret string
}

func newRedmineAPI(t testing.TB, address string) serverAPI {
	return serverAPI{t: t, baseURL: address, header: "X-Redmine-API-Key", secret: testserver.RedmineAPIKey}
}

func newGiteaAPI(t testing.TB, server *testserver.Gitea) serverAPI {
	return serverAPI{t: t, baseURL: "http://" + server.Address() + "/api/v1/repos/reader/records", header: "Authorization", secret: "Bearer " + server.Token}
}

func (s serverAPI) sendBody(method, path, mediaType string, body []byte) gjson.Result {
	s.t.Helper()
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.baseURL+path, bytes.NewReader(body))
	require.NoError(s.t, err)
	request.Header.Set(s.header, s.secret)
	request.Header.Set("Content-Type", mediaType)
	response, err := http.DefaultClient.Do(request)
	require.NoError(s.t, err)
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	require.Less(s.t, response.StatusCode, http.StatusMultipleChoices, "%s %s: %s", method, path, reply)
	return gjson.ParseBytes(reply)
}

func (s serverAPI) sendJSON(method, path string, body object) gjson.Result {
	s.t.Helper()
	encoded, err := json.Marshal(body)
	require.NoError(s.t, err)
	return s.sendBody(method, path, "application/json", encoded)
}

func (s serverAPI) attachToRedmineIssue(id int, name, content string) {
	token := s.sendBody(http.MethodPost, "/uploads.json?filename="+name, "application/octet-stream", []byte(content)).Get("upload.token")
	s.sendJSON(http.MethodPut, fmt.Sprintf("/issues/%d.json", id), object{"issue": object{"uploads": []object{{"token": token.Str, "filename": name}}}})
}

func (s serverAPI) attachToGitea(path, name, content string) {
	var body bytes.Buffer
	form := multipart.NewWriter(&body)
	file, err := form.CreateFormFile("attachment", name)
	require.NoError(s.t, err)
	_, _ = io.WriteString(file, content)
	require.NoError(s.t, form.Close())
	s.sendBody(http.MethodPost, path+"/assets", form.FormDataContentType(), body.Bytes())
}

func requireMatches(t *testing.T, opened source.Connector, expectedByQuery map[string][]string) {
	t.Helper()
	for queryText, expected := range expectedByQuery {
		assert.ElementsMatch(t, expected, conformance.SearchIDs(t, opened, queryText), queryText)
	}
}

// requireRecord checks that the row with id equals that of a page, and that its original contains expectedText.
func requireRecord(t *testing.T, opened source.Connector, id, expectedText string) {
	t.Helper()
	text, err := fetchRecordJSON(t, opened, id)
	require.NoError(t, err)
	rows, err := walkRows(t, opened, conformance.NewRequest(t, opened, "NOT unsearchable_parts:none"))
	require.NoError(t, err)
	assert.Contains(t, listJSON(rows), text)
	content, body := readContent(t, opened, id)
	assert.Contains(t, content.FileName, id+".json")
	assert.Contains(t, body, expectedText)
}

func listJSON(rows []fetchedRow) []string {
	texts := make([]string, len(rows))
	for index, row := range rows {
		texts[index] = row.json
	}
	return texts
}

func TestRedmineNotesAndRecords(t *testing.T) {
	t.Parallel()
	// Redmine refuses to edit an issue whose estimated time is negative.
	documents := mapSlice(conformance.ListDocuments()[:12], func(entry document) document { return document{Number: entry.Number, Title: entry.Title} })
	address := "http://" + testserver.StartRedmine(t, documents).Address()
	server, opened := newRedmineAPI(t, address), openConnector(t, address, redmineEntry)
	server.sendJSON(http.MethodPut, "/issues/3.json", object{"issue": object{"notes": "the kickback went to <b>Z&uuml;rich</b>"}})
	server.sendJSON(http.MethodPut, "/issues/5.json", object{"issue": object{"notes": "a hidden ledger", "private_notes": true}})
	server.attachToRedmineIssue(7, "minutes.txt", "the offshore account")
	server.attachToRedmineIssue(8, "scan.png", "\x89PNG\r\n\x1a\n\x00\x00")
	server.sendJSON(http.MethodPost, "/projects.json", object{"project": object{"name": "Other", "identifier": "other"}})
	otherID := server.sendJSON(http.MethodPost, "/issues.json", object{"issue": object{"project_id": "other", "subject": "kickback"}}).Get("issue.id").Raw

	requireMatches(t, opened, map[string][]string{
		"kickback": {"3"}, "zürich": {"3"}, "comment_text:ledger": {"5"}, `comment_author:"Redmine Admin"`: {"3", "5"},
		"attachments:minutes offshore": {"7"}, "unsearchable_parts:scan*": {"8"}, "id:4": {"4"},
	})
	transport := &delayedTransport{RoundTripper: getClient(opened).Transport}
	getClient(opened).Transport = transport
	conformance.SearchIDs(t, opened, "comment_text:kickback")
	assert.LessOrEqual(t, transport.requestCount.Load(), int64(7), "the credentials, the list, the selection and four edited issues")
	requireRecord(t, opened, "3", "the kickback")
	requireNoRecord(t, opened, otherID, "999", "3,5", ">=1", "03")
	for index, name := range []string{"writer.docx", "calc.xlsx", "latex.pdf", "password.pdf"} {
		content, err := os.ReadFile("../../content/extract/testdata/" + name)
		require.NoError(t, err)
		server.attachToRedmineIssue(9+index, name, string(content))
	}
	requireMatches(t, opened, map[string][]string{"footnoteword": {"9", "11"}, "sheetword": {"10"}, "unsearchable:true": {"8", "12"}})
	requireFindings(t, opened, "warning: Redmine's API hides archived projects")

	everything := openConnector(t, address, strings.Replace(redmineEntry, "variables: {project: records}\n", "", 1))
	requireMatches(t, everything, map[string][]string{"kickback": {"3", otherID}})
	server.sendJSON(http.MethodPut, "/projects/other/archive.json", nil)
	requireMatches(t, everything, map[string][]string{"kickback": {"3"}})
	conformance.RequireFailure(t, openConnector(t, address, strings.Replace(redmineEntry, "records", "other", 1)), source.PageRequest{},
		api.SourceInvalidResponse, "HTTP status 403: access denied; the project is archived")
	conformance.RequireFailure(t, openConnector(t, address, strings.Replace(redmineEntry, "records", "recrods", 1)), source.PageRequest{},
		api.SourceInvalidResponse, "HTTP status 404: no such Redmine project")
}

func TestRedmineBookmarkSurvivesTheDeletionOfItsRow(t *testing.T) {
	t.Parallel()
	documents := conformance.ListDocuments()
	for index := range documents[:90] {
		documents[index].Time = documents[0].Time
	}
	address := "http://" + testserver.StartRedmine(t, documents).Address()
	opened := openConnector(t, address, redmineEntry+"details: {comments: null}")
	for _, rowCount := range []int{5, 20, 60, 110} {
		request := source.PageRequest{Order: source.OrderNewest}
		rows, err := walkRows(t, opened, request)
		require.NoError(t, err)
		newRedmineAPI(t, address).sendJSON(http.MethodDelete, "/issues/"+rows[rowCount-1].id+".json", nil)
		request.Cursor = rows[rowCount-1].cursor
		remaining, err := walkRows(t, opened, request)
		require.NoError(t, err)
		assert.Equal(t, listIDs(rows[rowCount:]), listIDs(remaining))
	}
}

func TestGiteaCommentsAndRecords(t *testing.T) {
	t.Parallel()
	gitea := testserver.StartGitea(t, conformance.ListDocuments()[:6])
	address, entry := "http://"+gitea.Address(), formatGiteaEntry(gitea)
	server, opened := newGiteaAPI(t, gitea), openConnector(t, address, entry)
	for index := range 55 {
		server.sendJSON(http.MethodPost, "/issues/2/comments", object{"body": fmt.Sprint("remark", index)})
	}
	commentID := server.sendJSON(http.MethodPost, "/issues/3/comments", object{"body": "Z&uuml;rich"}).Get("id").Raw
	server.attachToGitea("/issues/comments/"+commentID, "minutes.txt", "the offshore account")
	server.attachToGitea("/issues/4", "scan.png", "\x89PNG\r\n\x1a\n\x00\x00")
	server.sendJSON(http.MethodPost, "/contents/a.txt", object{"content": "YQo=", "new_branch": "main"})
	server.sendJSON(http.MethodPost, "/contents/b.txt", object{"content": "Ygo=", "branch": "main", "new_branch": "change"})
	server.sendJSON(http.MethodPost, "/pulls", object{"title": "change", "base": "main", "head": "change"})
	server.sendJSON(http.MethodPost, "/pulls/7/reviews", object{
		"event": "COMMENT", "body": "kickback", "comments": []object{{"path": "b.txt", "new_position": 1, "body": "why"}},
	})

	requireMatches(t, opened, map[string][]string{
		"remark0 remark54": {"2"}, "zürich": {"3"}, "kickback": {"7"}, "attachments:minutes offshore": {"3"},
		"unsearchable_parts:scan*": {"4"}, "unsearchable_parts:comments*": {"7"},
	})
	requireRecord(t, opened, "2", "doc0002")
	requireNoRecord(t, opened, "999", "abc", "02", "..", "2/comments")
	requireFindings(t, opened)
	conformance.RequireFailure(t, openConnector(t, address, strings.Replace(entry, "records", "recrods", 1)), source.PageRequest{},
		api.SourceInvalidResponse, "HTTP status 404: the Gitea repository reader/recrods does not exist")
}

func TestGiteaReviews(t *testing.T) {
	t.Parallel()
	gitea := testserver.StartGitea(t, nil)
	owner, reviewer := newGiteaAPI(t, gitea), newGiteaAPI(t, gitea)
	reviewer.secret = "Bearer " + gitea.CreateUser("dana")
	owner.sendJSON(http.MethodPut, "/collaborators/dana", object{"permission": "write"})
	owner.sendJSON(http.MethodPost, "/contents/a.txt", object{"content": "YQo=", "new_branch": "main"})
	for index := range 5 {
		branch := fmt.Sprint("change", index)
		owner.sendJSON(http.MethodPost, "/contents/b.txt", object{"content": "Ygo=", "branch": "main", "new_branch": branch})
		owner.sendJSON(http.MethodPost, "/pulls", object{"title": "change", "base": "main", "head": branch})
	}
	submitReview := func(number int) (reviewID, commentID string) {
		review := reviewer.sendJSON(http.MethodPost, fmt.Sprintf("/pulls/%d/reviews", number), object{"event": "REQUEST_CHANGES", "body": "draft"})
		for pageNumber := 1; commentID == "" && pageNumber < 5; pageNumber++ {
			commentID = owner.sendJSON(http.MethodGet, fmt.Sprintf("/issues/%d/timeline?page=%d", number, pageNumber), nil).Get(`#(type=="review").id`).Raw
		}
		return review.Get("id").Raw, commentID
	}
	for range 55 {
		gitea.CreateComment(1, "remark")
	}
	_, commentID := submitReview(1)
	reviewer.sendJSON(http.MethodPatch, "/issues/comments/"+commentID, object{"body": "kickback"})
	_, commentID = submitReview(2)
	reviewer.attachToGitea("/issues/comments/"+commentID, "evidence.txt", "panama")
	reviewID, _ := submitReview(3)
	owner.sendJSON(http.MethodPost, "/pulls/3/reviews/"+reviewID+"/dismissals", object{"message": "bribery"})
	reviewer.sendJSON(http.MethodPost, "/pulls/4/reviews", object{"event": "PENDING", "body": "unsubmitted"})
	owner.sendJSON(http.MethodPost, "/pulls/5/requested_reviewers", object{"reviewers": []string{"dana"}})

	checkQueries(t, openConnector(t, "http://"+gitea.Address(), formatGiteaEntry(gitea)), map[string]string{
		"kickback": "1", "panama": "2", "bribery": "3", "comment_author:dana": "1 2 3", "comment_author:reader": "1 3", "unsearchable:true": "",
	})
}

func TestGiteaFindsAPersonByTheFullName(t *testing.T) {
	t.Parallel()
	gitea := testserver.StartGitea(t, conformance.ListDocuments()[:3])
	owner, dana := newGiteaAPI(t, gitea), newGiteaAPI(t, gitea)
	dana.secret = "Bearer " + gitea.CreateUser("dana")
	owner.sendJSON(http.MethodPut, "/collaborators/dana", object{"permission": "write"})
	dana.sendJSON(http.MethodPost, "/issues/1/comments", object{"body": "remark"})
	owner.sendJSON(http.MethodPatch, "/issues/2", object{"assignees": []string{"dana"}})
	dana.sendJSON(http.MethodPost, "/issues", object{"title": "question"})
	dana.baseURL = "http://" + gitea.Address() + "/api/v1"
	dana.sendJSON(http.MethodPatch, "/user/settings", object{"full_name": "Dana Weiss"})

	opened := openConnector(t, "http://"+gitea.Address(), formatGiteaEntry(gitea))
	assert.ElementsMatch(t, []string{"1", "2", "4"}, conformance.SearchIDs(t, opened, `participants:"Dana Weiss"`))
}

func TestMigratedGiteaIssueIsFoundByItsAuthor(t *testing.T) {
	gitea := testserver.StartGitea(t, nil)
	gitea.RestoreRepository("migrated", "- {number: 1, poster_id: 7, poster_name: dana, title: Invoice, state: open, created: 2024-03-01T08:00:00Z}")
	connector := openConnector(t, "http://"+gitea.Address(), strings.Replace(formatGiteaEntry(gitea), "records", "migrated", 1))
	require.Len(t, conformance.ReadRows(t, connector, source.PageRequest{}), 1)
	conformance.CheckWalks(t, connector, api.SearchRequest{Query: "author:dana OR unsearchable:true"}, []string{"1"})
}
