package rest

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// presetEntries holds the least that each preset needs.
var presetEntries = map[string]string{
	"gitea":      "preset: gitea\nvariables: {owner: reader, repository: records}\n",
	"graph_mail": "preset: graph_mail\nvariables: {mailbox: alice@example.com}\n",
	"jira":       "preset: jira\n",
	"redmine":    "preset: Redmine\n",
	"servicenow": "preset: servicenow\n",
}

func TestEveryPresetOpens(t *testing.T) {
	require.Equal(t, listPresetNames(), slices.Sorted(maps.Keys(presetEntries)))
	for name, entry := range presetEntries {
		field, _ := openConnector(t, "https://records.example", entry).Capabilities().Schema.Find("text")
		assert.Equal(t, query.Field{Name: "text", Type: query.Text, Traits: query.TraitMarkup}, field, name)
	}
}

func TestEntryOverridesPreset(t *testing.T) {
	mock := startConstantAPI(t, http.StatusOK, `{"issues": [{"id": 1, "category": {"name": "a"}}], "total_count": 1}`)
	opened := openConnector(t, mock.url+"/tracker/", `
preset: redmine
max_page_size: 40
details: {comments: null}
request: {query: {status_id: closed}}
response: {fields: {category: category.name}}
fields: {category: {type: keyword}, time: {type: time}}`)
	rows, _, err := fetchRows(t, opened, source.PageRequest{Filter: buildPushedFilter(t, opened, "time>2024-03-01")})
	require.NoError(t, err)
	assert.Equal(t, `{"id":"1","category":"a","other_text":["a"]}`, rows[0].json)
	assert.Equal(t, "/tracker/issues.json?include=attachments&limit=32&offset=0&sort=id&status_id=closed", mock.requests[0].RequestURI)
}

func TestRedmineRefusesAnonymousResult(t *testing.T) {
	mock := startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if request.URL.Path == "/users/current.json" && request.Header.Get("Authorization") != "Bearer valid" {
			writer.WriteHeader(http.StatusUnauthorized)
		}
		return `{"issues": [], "total_count": 0}`
	})
	for _, credentials := range []string{"", "credentials: {bearer: {token: valid}}"} {
		_, err := walkRows(t, openConnector(t, mock.url, presetEntries["redmine"]+credentials), source.PageRequest{})
		require.NoError(t, err)
	}
	_, err := walkRows(t, openConnector(t, mock.url, presetEntries["redmine"]+"credentials: {bearer: {token: marker}}"), source.PageRequest{})
	requireFailure(t, err, api.SourceInvalidResponse, "check the source's credentials")
}

// filterByBounds keeps the documents within the conditions that pattern finds. It captures an operator, of which
// ">=" and "ge" are lower bounds, and a literal.
func filterByBounds(documents []document, conditions, pattern string, parse func(string) time.Time) []document {
	for _, condition := range regexp.MustCompile(pattern).FindAllStringSubmatch(conditions, -1) {
		bound, isLower := parse(condition[2]), condition[1] == ">=" || condition[1] == "ge"
		documents = filterDocuments(documents, func(entry document) bool { return entry.Time.Before(bound) != isLower })
	}
	return documents
}

// filterByID keeps the documents whose ids pattern captures in conditions, or all if it captures none.
func filterByID(documents []document, conditions, pattern string, formatID func(document) string) []document {
	condition := regexp.MustCompile(pattern).FindStringSubmatch(conditions)
	return filterDocuments(documents, func(entry document) bool {
		return condition == nil || slices.Contains(strings.Split(condition[1], ","), formatID(entry))
	})
}

// startJira returns pages that are shorter than maxResults, and tokens that hold a clock value and bind the JQL and
// the limit. A token whose clock value is 0 has expired.
func startJira(t *testing.T, clockStep int) *mockAPI {
	clock := 1
	return startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		jql, token := request.FormValue("jql"), request.FormValue("nextPageToken")
		binding := fmt.Sprint(request.FormValue("maxResults"), len(jql))
		var offset, tokenClock int
		_, _ = fmt.Sscanf(token, "%d-%d", &offset, &tokenClock)
		if token != "" && (tokenClock == 0 || !strings.HasSuffix(token, binding)) {
			writer.WriteHeader(http.StatusBadRequest)
			return object{"errorMessages": []string{"The next page token is invalid or expired."}}
		}
		matches := filterByBounds(listTimedDocuments(), jql, `(?:created|updated) (>=|<) (\d+)`, func(literal string) time.Time {
			milliseconds, _ := strconv.ParseInt(literal, 10, 64)
			return time.UnixMilli(milliseconds)
		})
		matches = filterByID(matches, jql, ` id (?:= "|IN \()([\d,]+)`, func(entry document) string { return strconv.Itoa(10_000 + entry.Number) })
		issues := mapSlice(sliceWindow(sortByTime(matches, strings.HasSuffix(jql, "DESC")), offset, 37), func(entry document) object {
			created := entry.Time.Format("2006-01-02T15:04:05.000-0700")
			return object{"id": strconv.Itoa(10_000 + entry.Number), "key": fmt.Sprint("REC-", entry.Number), "fields": object{
				"summary": entry.Title, "description": entry.Body, "labels": entry.Tags, "assignee": nil, "created": created, "updated": created,
				"comment": object{"comments": []object{}, "total": 0},
			}}
		})
		reply := object{"issues": issues, "isLast": true, "warnings": []any{}}
		if clock += clockStep; offset+len(issues) < len(matches) {
			reply["isLast"], reply["nextPageToken"] = false, fmt.Sprintf("%d-%d-%s", offset+len(issues), clock, binding)
		}
		return reply
	})
}

func TestJira(t *testing.T) {
	t.Parallel()
	// The suite compares page tokens, which are equal only if the source answers identically.
	runConformance(t, startJira(t, 0).url, presetEntries["jira"])

	opened := openConnector(t, startJira(t, 1).url, presetEntries["jira"])
	rows, err := walkRows(t, opened, source.PageRequest{})
	require.NoError(t, err)
	assert.Len(t, rows, len(listTimedDocuments()))
	_, _, err = fetchRows(t, opened, source.PageRequest{Cursor: source.NewCursor("37-0-marker")})
	requireFailure(t, err, api.SourceCursorExpired, "page token")
	_, err = opened.(source.Counter).CountRows(t.Context(), query.Filter{})
	require.ErrorIs(t, err, errors.ErrUnsupported)

	for _, testCase := range []struct {
		status               int
		body, expectedDetail string
	}{
		{http.StatusGone, `{}`, "removed"},
		{http.StatusOK, `{"issues": [], "isLast": true, "warnings": [{"message": "marker"}]}`, "truncated"},
		{http.StatusOK, `{"issues": [], "isLast": false}`, "paging.next"},
	} {
		opened = openConnector(t, startConstantAPI(t, testCase.status, testCase.body).url, presetEntries["jira"])
		_, _, err = fetchRows(t, opened, source.PageRequest{Cursor: source.NewCursor("marker")})
		requireFailure(t, err, api.SourceInvalidResponse, testCase.expectedDetail)
	}
}

func TestJiraRefusesAnonymousResult(t *testing.T) {
	mock := startAPI(t, func(writer http.ResponseWriter, _ *http.Request) any {
		writer.Header().Set("X-Seraph-Loginreason", "AUTHENTICATED_FAILED")
		return `{"issues": [], "isLast": true}`
	})
	_, err := walkRows(t, openConnector(t, mock.url, presetEntries["jira"]), source.PageRequest{})
	requireFailure(t, err, api.SourceInvalidResponse, "credentials")
}

func selectGraphMessages(documents []document, request *http.Request) []document {
	matches := filterByBounds(documents, request.FormValue("$filter"), `receivedDateTime (ge|lt) (\S+)`, func(literal string) time.Time {
		bound, _ := time.Parse(time.RFC3339, literal)
		return bound
	})
	return sortByTime(matches, request.FormValue("$orderby") == "receivedDateTime desc")
}

func formatGraphMessage(entry document) object {
	return object{
		"id": strconv.Itoa(entry.Number), "subject": entry.Title, "body": object{"content": entry.Body},
		"from":             object{"emailAddress": object{"address": entry.Custodian}},
		"toRecipients":     []object{{"emailAddress": object{"address": "bob@example.com"}}},
		"receivedDateTime": entry.Time.UTC().Format(time.RFC3339),
	}
}

// startGraph counts in $skip the store items that it examined, of which two in three are not messages. For some
// filters the first page is empty.
func startGraph(t *testing.T, documents *[]document) *mockAPI {
	return startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		if found := filterByID(*documents, request.URL.Path, `/messages/(.+)`, formatNumber); !strings.HasSuffix(request.URL.Path, "/messages") {
			if len(found) == 0 {
				writer.WriteHeader(http.StatusNotFound)
				return object{}
			}
			return formatGraphMessage(found[0])
		}
		conditions, skip := request.FormValue("$filter"), readInteger(request, "$skip")
		if !strings.HasPrefix(conditions, "receivedDateTime ") || !strings.Contains(request.Header.Get("Prefer"), `body-content-type="text"`) {
			writer.WriteHeader(http.StatusBadRequest)
			return object{"error": object{"code": "InefficientFilter"}}
		}
		matches := selectGraphMessages(*documents, request)
		leadingItemCount := 0
		if len(matches)%4 == 2 {
			leadingItemCount = 1486
		}
		offset, limit := (max(skip-leadingItemCount, 0)+2)/3, readInteger(request, "$top")
		if skip < leadingItemCount {
			limit = 0
		}
		messages := mapSlice(sliceWindow(matches, offset, limit), formatGraphMessage)
		reply := object{"value": messages}
		if request.FormValue("$count") == "true" {
			reply["@odata.count"] = len(matches)
		}
		if end := offset + len(messages); end < len(matches) {
			reply["@odata.nextLink"] = fmt.Sprintf("http://%s%s?%%24top=50&%%24skip=%d", request.Host, request.URL.Path, leadingItemCount+3*end)
		}
		return reply
	})
}

func TestGraphMail(t *testing.T) {
	t.Parallel()
	mock := startGraph(t, new(listTimedDocuments()))
	runConformance(t, mock.url, unmeteredGraphEntry)
	assert.Equal(t, "/v1.0/users/alice@example.com/messages", mock.requests[0].URL.Path)
	hits, err := openConnector(t, mock.url, presetEntries["graph_mail"]).(source.Counter).CountRows(t.Context(), query.Filter{})
	require.NoError(t, err)
	assert.Equal(t, api.HitCount{Count: 130}, hits)
}

func TestGraphMailIsExactOrMarksRepeatsAfterChanges(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(5, 6))
	var documents []document
	opened := openConnector(t, startGraph(t, &documents).url, presetEntries["graph_mail"]+"max_page_size: 8")
	exactCount := 0
	for index := range 30 {
		documents = generateDocuments(random, 22, []int{2, 60, 1000}[index%3])
		request := source.PageRequest{Order: []source.Order{source.OrderSource, source.OrderNewest}[index%2]}
		original, err := walkRows(t, opened, request)
		require.NoError(t, err)
		require.Len(t, original, len(documents))
		rowCount := 1 + random.IntN(len(original))

		documents = filterDocuments(documents, func(document) bool { return random.IntN(5) > 0 })
		surviving, err := walkRows(t, opened, request)
		require.NoError(t, err)
		expected := slices.DeleteFunc(listIDs(original[rowCount:]), func(id string) bool { return !slices.Contains(listIDs(surviving), id) })
		request.Cursor = original[rowCount-1].cursor
		remaining, err := walkRows(t, opened, request)
		require.NoError(t, err)
		if requireUnreadRows(t, expected, remaining) {
			exactCount++
		}
	}
	assert.Greater(t, exactCount, 15)
}

// startServiceNow applies the limit before access control, which hides 25 rows before every 40th document and blanks
// one of them. It reads time literals in the zone UTC+13.
func startServiceNow(t *testing.T) *mockAPI {
	const hiddenRowCount = 25
	var records []document
	for index, entry := range listTimedDocuments() {
		if index%40 == 0 {
			for range hiddenRowCount {
				records = append(records, document{Number: len(records), Time: entry.Time})
			}
		}
		entry.Number = len(records)
		records = append(records, entry)
	}
	formatID := func(entry document) string { return fmt.Sprintf("%032x", entry.Number*1000) }
	keyPattern := regexp.MustCompile(`sys_id>(\w+)\^`)
	return startAPI(t, func(writer http.ResponseWriter, request *http.Request) any {
		conditions := request.FormValue("sysparm_query")
		matches := filterByBounds(records, conditions, `sys_\w+_on(>=|<)([^^]+)`, func(literal string) time.Time {
			bound, _ := time.ParseInLocation(time.DateTime, literal, time.FixedZone("", 13*3600))
			return bound
		})
		if key := keyPattern.FindStringSubmatch(conditions); key != nil {
			matches = filterDocuments(matches, func(entry document) bool { return formatID(entry) > key[1] })
		}
		matches = filterByID(matches, conditions, `sys_id(?:=|IN)([\w,]+)`, formatID)
		offset, limit := readInteger(request, "sysparm_offset"), readInteger(request, "sysparm_limit")
		result := []object{}
		for _, entry := range sliceWindow(matches, offset, limit) {
			if created := entry.Time.UTC().Format(time.DateTime); entry.Title != "" {
				result = append(result, object{
					"sys_id": formatID(entry), "short_description": entry.Title, "description": entry.Body,
					"opened_by.user_name": entry.Custodian, "sys_created_on": created, "sys_updated_on": created,
				})
			} else if entry.Number%hiddenRowCount == 0 {
				result = append(result, object{})
			}
		}
		writer.Header().Set("X-Total-Count", strconv.Itoa(len(matches)))
		if offset+limit < len(matches) {
			writer.Header().Set("Link", fmt.Sprintf(`</incident?sysparm_fields=a,b&sysparm_offset=%d>;rel="next"`, offset+limit))
		}
		return object{"result": result}
	})
}

func TestServiceNow(t *testing.T) {
	t.Parallel()
	runConformance(t, startServiceNow(t).url, presetEntries["servicenow"]+"max_page_size: 20")

	for body, expectedCode := range map[string]api.SourceCode{
		`{"result": [{"sys_id": "a1"}, ""], "error": {"message": "marker"}, "status": "failure"}`: api.SourceUnreachable,
		`{"result": [{"sys_id": "a1^NQmarker"}]}`:                                                 api.SourceInvalidResponse,
	} {
		_, _, err := fetchRows(t, openConnector(t, startConstantAPI(t, http.StatusOK, body).url, presetEntries["servicenow"]), source.PageRequest{})
		requireFailure(t, err, expectedCode, "")
	}
}

// unmeteredGraphEntry is for a test that sends more requests to one mailbox than Graph allows in its duration.
var unmeteredGraphEntry = presetEntries["graph_mail"] + "partitions: {limits: {max_requests: 0}}\n"
