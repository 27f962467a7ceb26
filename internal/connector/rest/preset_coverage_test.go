package rest

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const documentTree = `{"type": "doc", "version": 1, "content": [
	{"type": "paragraph", "content": [{"type": "text", "text": "kick"}, {"type": "text", "text": "back plan", "marks": [{"type": "strong"}]}]},
	{"type": "paragraph", "content": [{"type": "mention", "attrs": {"id": "5b10", "text": "@Dana"}},
		{"type": "text", "text": "offer", "marks": [{"type": "link", "attrs": {"href": "https://files.north.example"}}]}]}]}`

func TestJiraSearchesWhatAnIssueShows(t *testing.T) {
	t.Parallel()
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if strings.HasSuffix(request.URL.Path, "/worklog") {
			return `{"total": 2, "worklogs": [{"comment": "first"}, {"comment": "lunch with the vendor"}]}`
		}
		assert.Equal(t, "*all", request.FormValue("fields"))
		var issues []string
		for index, fields := range []string{
			`"customfield_10050": "kickback"`, `"environment": "kickback"`, `"customfield_10051": ` + documentTree, `"description": ` + documentTree,
			`"customfield_1": [{"self": "https://internal", "id": "77", "value": "Zurich", "child": {"value": "Enge"}}], "customfield_2": 4711`,
			`"components": [{"name": "Ledger"}], "fixVersions": [{"name": "Autumn"}], "resolution": {"name": "Withdrawn"}`,
			`"worklog": {"total": 2, "worklogs": [{"comment": "first"}]}, "creator": {"displayName": "Lee"}`,
		} {
			issues = append(issues, `{"id": "`+string(rune('1'+index))+`", "fields": {"created": "2024-03-01T08:00:00.000+0000", `+
				`"comment": {"comments": [], "total": 0}, `+fields+`}}`)
		}
		return `{"isLast": true, "issues": ` + formatArray(issues) + `}`
	})
	checkQueries(t, openConnector(t, mock.url, presetEntries["jira"]), map[string]string{
		"kickback": "1 2 3 4", `"kickback plan"`: "3 4", "dana files.north.example": "3 4", "zurich enge 4711": "5", "internal OR paragraph": "",
		"ledger autumn withdrawn": "6", "lunch": "7", "participants:Lee": "7", "unsearchable:true": "",
	})
}

func TestJiraWikiMarkupIsSearchedAsItIsShown(t *testing.T) {
	t.Parallel()
	for _, markup := range []string{
		"kick{color:red}back{color} plan", "{*}kick{*}back plan", "*kickback* _plan_", "[kickback|https://north.example] plan", "h1. {{kickback}} plan",
	} {
		mock := startAPI(t, func(http.ResponseWriter, *http.Request) any {
			var issues []object
			for index, fields := range []object{
				{"description": markup}, {"environment": markup}, {"customfield_1": markup},
				{"comment": object{"total": 1, "comments": []object{{"body": markup}}}}, {"description": "other"},
			} {
				fields["created"] = "2024-03-01T08:00:00.000+0000"
				if fields["comment"] == nil {
					fields["comment"] = object{"total": 0, "comments": []object{}}
				}
				issues = append(issues, object{"id": index + 1, "fields": fields})
			}
			return object{"isLast": true, "issues": issues}
		})
		assert.Equal(t, []string{"1", "2", "3", "4"}, conformance.SearchIDs(t, openConnector(t, mock.url, presetEntries["jira"]), `"kickback plan"`), markup)
	}
}

func TestJiraSearchesTheNamesOfMentionedPeople(t *testing.T) {
	t.Parallel()
	const (
		stored   = "ask [~accountid:5b10]"
		rendered = `<p>ask <a href="https://north.example/secure/ViewProfile.jspa?accountId=5b10" class="user-hover" rel="5b10">Dana O&#39;Weiss</a></p>`
	)
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if strings.HasSuffix(request.URL.Path, "/comment") {
			assert.Equal(t, "renderedBody", request.FormValue("expand"))
			return object{"total": 1, "comments": []object{{"body": stored, "renderedBody": rendered}}}
		}
		assert.Equal(t, "renderedFields", request.FormValue("expand"))
		var issues []object
		for index, issue := range []object{
			{"fields": object{"description": stored}, "renderedFields": object{"description": rendered}},
			{"fields": object{"customfield_1": stored}, "renderedFields": object{"customfield_1": rendered}},
			{
				"fields":         object{"comment": object{"total": 1, "comments": []object{{"body": stored}}}},
				"renderedFields": object{"comment": object{"comments": []object{{"body": rendered}}}},
			},
			{"fields": object{"comment": object{"total": 1, "comments": []object{}}}},
			{"fields": object{"worklog": object{"total": 1, "worklogs": []object{{"comment": stored}}}}},
			{"fields": object{"description": "other"}, "renderedFields": object{"description": "<p>other</p>"}},
		} {
			fields := issue["fields"].(object)
			issue["id"], fields["created"] = index+1, "2024-03-01T08:00:00.000+0000"
			if fields["comment"] == nil {
				fields["comment"] = object{"total": 0, "comments": []object{}}
			}
			issues = append(issues, issue)
		}
		return object{"isLast": true, "issues": issues}
	})
	checkQueries(t, openConnector(t, mock.url, presetEntries["jira"]), map[string]string{
		`"Dana O'Weiss"`: "1 2 3 4", "mention:dana": "1 2 3 4", "ViewProfile": "", "unsearchable:true": "5",
	})
}

func TestGraphSearchesTheLocationOfAMeeting(t *testing.T) {
	t.Parallel()
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		assert.Contains(t, strings.Split(request.FormValue("$select"), ","), "microsoft.graph.eventMessage/location")
		return `{"value": [{"id": "1", "receivedDateTime": "2024-03-01T08:00:00Z"}, {"id": "2", "receivedDateTime": "2024-03-01T09:00:00Z",
			"location": {"displayName": "Hotel Adler", "locationType": "default", "address": {"city": "Vaduz", "street": ""}}}]}`
	})
	checkQueries(t, openConnector(t, mock.url, presetEntries["graph_mail"]), map[string]string{
		`"hotel adler"`: "2", "location:vaduz": "2", "default": "", "unsearchable:true": "",
	})
}

func TestJiraDataCenterGetsAHint(t *testing.T) {
	opened := openConnector(t, startConstantAPI(t, http.StatusNotFound, "").url, presetEntries["jira"])
	conformance.RequireFailure(t, opened, source.PageRequest{}, api.SourceInvalidResponse, "Data Center")
}

// startWideServiceNow serves the records 1 to 3, and refuses all columns of record 3.
func startWideServiceNow(t *testing.T) *mockAPI {
	return startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		conditions, hasProjection := request.FormValue("sysparm_query"), request.URL.Query().Has("sysparm_fields")
		records := []object{}
		for id, column := range []string{"close_notes", "u_vendor", "u_secret"} {
			record := object{"sys_id": object{"value": string(rune('1' + id))}, "sys_created_on": object{"value": "2024-03-01 08:00:00"}}
			for name := range strings.FieldsSeq("number short_description description state priority sys_updated_on comments work_notes") {
				record[name] = object{"value": "", "display_value": ""}
			}
			if !hasProjection {
				record[column] = object{"value": "46d44a", "display_value": "kickback " + column}
			}
			_, key, _ := strings.Cut(conditions, "sys_id>")
			if string(rune('1'+id)) > key[:min(len(key), 1)] && (hasProjection || column != "u_secret") {
				records = append(records, record)
			}
		}
		return object{"result": records}
	})
}

func TestServiceNowSearchesEveryColumn(t *testing.T) {
	t.Parallel()
	mock := startWideServiceNow(t)
	opened := openConnector(t, mock.url, presetEntries["servicenow"])
	checkQueries(t, opened, map[string]string{"kickback": "1 2 3", "u_vendor": "2 3", "46d44a": "3", "unsearchable:true": "3"})

	mock.requests = nil
	assert.Empty(t, conformance.SearchIDs(t, opened, "subject:kickback"))
	assert.Len(t, mock.requests, 1, "no row needs further columns")
	narrowed := openConnector(t, mock.url, presetEntries["servicenow"]+"request: {query: {sysparm_fields: 'sys_id,sys_created_on'}}")
	assert.Empty(t, conformance.SearchIDs(t, narrowed, "other_text:kickback"), "an entry that leaves out columns")
}

func TestServiceNowStatesArchivesAndIgnoredConditions(t *testing.T) {
	opened := openConnector(t, startWideServiceNow(t).url, "preset: servicenow\nvariables: {scope: activ=true}\n")
	output := runCheckOf(t, opened)
	for _, expected := range []string{"the table ar_incident has records", "ignores a condition of activ=true", "encrypted"} {
		assert.Contains(t, output, expected)
	}
	assert.Regexp(t, "not searched: .*archived records", opened.(source.ScopeDescriber).DescribeScope())
	assert.NotContains(t, runCheckOf(t, openConnector(t, getEntry(opened).address, presetEntries["servicenow"])), "ignores a condition")
}

func TestEntryThatListsTheReleasedMembersKeepsItsOriginals(t *testing.T) {
	const members = "summary,description,project,issuetype,status,priority,reporter,assignee,labels,created,updated,comment,attachment"
	assert.NotNil(t, getOptions(t, presetEntries["jira"]+"request: {query: {fields: '"+members+",customfield_1'}}").Content)
	assert.Nil(t, getOptions(t, presetEntries["jira"]+"request: {query: {fields: summary}}").Content)
}

func TestRedmineAndGraphSearchTheirCategories(t *testing.T) {
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		if slices.Contains(strings.Split(request.FormValue("$select"), ","), "categories") {
			return `{"value": [{"id": "1", "receivedDateTime": "2024-03-01T08:00:00Z", "categories": ["Kickback"]}]}`
		}
		return `{"total_count": 1, "issue": {"journals": []},
			"issues": [{"id": 1, "category": {"name": "Kickback"}, "fixed_version": {"name": "Autumn"}}]}`
	})
	checkQueries(t, openConnector(t, mock.url, presetEntries["redmine"]), map[string]string{"kickback autumn": "1", "absent": ""})
	checkQueries(t, openConnector(t, mock.url, presetEntries["graph_mail"]), map[string]string{"kickback": "1", "absent": ""})
}

func FuzzShownValues(f *testing.F) {
	f.Add(`{"customfield_1": ` + documentTree + `, "a": {"display_value": "b"}}`)
	f.Fuzz(func(t *testing.T, text string) {
		if gjson.Valid(text) {
			assert.True(t, gjson.Valid(listCustomValues(text, "")) && gjson.Valid(listDisplayValues(text, "a")) && gjson.Valid(listMentions(text, "")))
		}
	})
}
