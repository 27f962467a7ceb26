package rest

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const emptyReply = `{"issues": [], "value": [], "result": [], "rows": [], "total_count": 0, "total": 7}`

func buildKeywordFilter(fieldName, keyword string) query.Filter {
	return query.Filter{Kind: query.KindPredicate, Predicate: &query.Predicate{
		Field: fieldName, Type: query.Keyword, Operator: query.OpEqual, Value: keyword,
	}}
}

func TestKeywordStaysText(t *testing.T) {
	mock := startConstantAPI(t, http.StatusOK, emptyReply)
	const plainEntry = `
request: {query: {cursor: "{cursor}", owner: "{owner.eq}", q: "label:{label.eq}"}}
paging: {type: cursor, next: next}
response: {rows: rows}
fields: {owner: {type: keyword}, label: {type: keyword}}`
	// An empty expected value means that the predicate is not pushed.
	for _, testCase := range []struct{ entry, fieldName, keyword, parameter, expected string }{
		{presetEntries["jira"], "label", `a" OR x = "b\`, "jql", ` AND labels = "a\" OR x = \"b\\" ORDER BY`},
		{presetEntries["jira"], "label", "{order} ${x}", "jql", `labels = "{order} ${x}" ORDER BY`},
		{presetEntries["jira"], "label", "a\nb", "", ""},
		{presetEntries["jira"], "label", strings.Repeat("a", 257), "", ""},
		{presetEntries["graph_mail"], "from", "o'brien' or 'a", "$filter", ` and from/emailAddress/address eq 'o''brien'' or ''a'`},
		{presetEntries["servicenow"], "number", "INC 001", "sysparm_query", "number=INC 001^ORDERBYsys_id"},
		{presetEntries["servicenow"], "number", "a^NQactive=true", "", ""},
		{presetEntries["servicenow"], "number", "javascript:gs.now()", "", ""},
		{presetEntries["servicenow"], "number", "NULL", "", ""},
		{plainEntry, "owner", "a&cursor=b #+%", "owner", "a&cursor=b #+%"},
		{plainEntry, "label", "bob@example.com", "q", "label:bob@example.com"},
		{plainEntry, "label", "a is:closed", "", ""},
		{plainEntry, "label", "-a", "", ""},
		{plainEntry + "\nfilter: {patterns: {owner: '[a-z]+'}}", "owner", "a|b", "", ""},
	} {
		opened, filter := openConnector(t, mock.url, testCase.entry), buildKeywordFilter(testCase.fieldName, testCase.keyword)
		pushdown := opened.(source.PredicateClassifier).ClassifyPredicate(filter.Predicate)
		require.Equal(t, testCase.expected == "", pushdown == query.PushdownNone, testCase.keyword)
		if pushdown != query.PushdownNone {
			_, _, err := fetchRows(t, opened, source.PageRequest{Filter: filter})
			require.NoError(t, err)
			assert.Contains(t, mock.getLastParameter(testCase.parameter), testCase.expected)
		}
	}
}

func TestTimeBoundsAreRoundedOutwards(t *testing.T) {
	mock := startConstantAPI(t, http.StatusOK, emptyReply)
	const dateEntry = "preset: redmine\nfilter: {time_format: 2006-01-02, time_margin: 14h}"
	for _, testCase := range []struct{ entry, queryText, expected string }{
		{presetEntries["redmine"], "time>2024-03-01T08:00:00.5+01:00", ">=2024-03-01T06:00:00Z"},
		{presetEntries["redmine"], "time<=2024-03-01T08:00:00.5Z", "<=2024-03-01T09:00:01Z"},
		{presetEntries["redmine"], "time:2024-03-01T08:00:00Z", "><2024-03-01T07:00:00Z|2024-03-01T09:00:01Z"},
		{presetEntries["redmine"], "time>=2024-01-01 time:2024-03-01 time<2025-01-01", "><2024-02-29T23:00:00Z|2024-03-02T01:00:01Z"},
		{presetEntries["redmine"], "time>=1960-01-01 time<9999-01-01", ""},
		{presetEntries["redmine"], "NOT time>=2024-03-01", ""},
		{dateEntry, "time:2024-03-01T12:00:00Z", "><2024-02-29|2024-03-03"},
	} {
		opened := openConnector(t, mock.url, testCase.entry)
		mock.requests = nil
		_, _, err := fetchRows(t, opened, source.PageRequest{Filter: buildPushedFilter(t, opened, testCase.queryText)})
		require.NoError(t, err)
		assert.Equal(t, testCase.expected, mock.requests[0].URL.Query().Get("created_on"), testCase.queryText)
	}
}

func TestClausesInPostBody(t *testing.T) {
	var body []byte
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		body, _ = io.ReadAll(request.Body)
		return emptyReply
	})
	opened := openConnector(t, mock.url, `
request: {method: POST, body: {where: "{filter}", floor: "{amount.gte}", words: ["{text.match}"], skip: "{offset}", all: true}}
paging: {type: offset}
filter: {syntax: odata, separator: " and ", clauses: ["tag eq {tag.eq}"]}
response: {rows: rows, total: total}
fields: {tag: {type: keyword, pushdown: exact}, amount: {type: number, pushdown: exact}, text: {type: text, pushdown: inexact}}`)
	for _, testCase := range []struct {
		queryText, expectedBody string
		isExact                 bool
	}{
		{`tag:a tag:b`, `{"all":true,"skip":0,"where":"tag eq 'a' and tag eq 'b'","words":[]}`, true},
		{`amount>=9007199254740993 amount>=1`, `{"all":true,"floor":9007199254740993,"skip":0,"words":[]}`, false},
		{`"a OR b"`, `{"all":true,"skip":0,"words":["a or b"]}`, false},
		{`"a-b" (tag:a OR tag:b)`, `{"all":true,"skip":0,"words":[]}`, true},
	} {
		hits, err := opened.(source.Counter).CountRows(t.Context(), buildPushedFilter(t, opened, testCase.queryText))
		require.NoError(t, err)
		assert.Equal(t, testCase.expectedBody, string(body))
		assert.Equal(t, api.HitCount{Count: 7, Exact: testCase.isExact}, hits, testCase.queryText)
	}
}

func TestInvalidConfiguration(t *testing.T) {
	for entry, expected := range map[string]string{
		"preset: redmin": `"redmine"`,
		"preset: gitea":  "variables.owner is required",
		"preset: redmine\nvariables: {projet: a}":                                  "no template holds {projet}",
		"preset: redmine\nvariables: {limit: a}":                                   "reserved",
		"preset: redmine\nrequest: {query: {limit: {limit}}}":                      "in quotes",
		"preset: redmine\nrequest: {query: {a: '{time.gte}'}}":                     "unknown placeholder {time.gte}",
		"preset: redmine\nrequest: {body: {a: b}}":                                 "requires method POST",
		"preset: redmine\nrequest: {method: DELETE}":                               "GET, POST",
		"preset: redmine\nrequest: {query: {offset: '0'}}":                         "time orders require templates",
		"preset: redmine\npaging: {type: page}":                                    `no template holds "{page}"`,
		"preset: redmine\npaging: {end: short_page}":                               "expected one of",
		"preset: redmine\nfields: {status: {type: keyword, pushdown: exact}}":      "{status.eq}",
		"preset: redmine\nfilter: {clauses: [a]}":                                  "{filter}",
		"preset: redmine\nfilter: {time_format: YYYY-MM-DD}":                       "Go layout",
		"preset: redmine\nfilter: {patterns: {status: '('}}":                       "missing closing",
		"preset: redmine\nresponse: {errors: [{code: timeout}]}":                   "needs a path",
		"preset: redmine\ncredentials: {bearer: {}}":                               "credentials.bearer.token",
		"preset: jira\nresponse: {max_results: -1}":                                "not negative",
		"preset: redmine\nordered_by: subject":                                     "expected id or a declared keyword",
		"preset: redmine\nmax_id_bytes: 0":                                         "expected 1 to",
		"preset: redmine\nrequest: {pipeline_depth: 0}":                            "expected 1 to",
		"preset: redmine\ndetails: {comments: {path: /notes}}":                     `no template holds "{row.id}"`,
		"preset: redmine\ndetails: {comments: {path: '/notes/{row.di}'}}":          "unknown placeholder {row.di}",
		"preset: redmine\nresponse: {html_fields: [txet]}":                         `field "txet" is not declared`,
		"preset: redmine\nchecks: {a: {is_fault: true}}":                           "message is required",
		"preset: graph_mail\nvariables: {mailbox: '*@example.com'}":                "expected * alone",
		"preset: graph_mail\nvariables: {mailbox: ' , '}":                          "at least one name",
		"preset: graph_mail\nvariables: {mailbox: '*'}\nconstants: {custodian: a}": "partitions.field must name a new field",
		"preset: servicenow\nsortable: true":                                       "orders.oldest",
		commonEntry:                                                                "paging.type",
		cursorRequest + "paging: {type: cursor}\n" + commonEntry:                   "paging.next is required",
	} {
		_, err := Open(parseSettings(t, "https://records.example", entry), source.Environment{})
		assert.ErrorContains(t, err, expected, entry)
	}
}
