package rest

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// openJiraWithParties serves the issues 1 to 6, which have user in one field each, the last two in details that take a request. Issue 7 has
// only other parties.
func openJiraWithParties(t *testing.T, user object) source.Connector {
	other := object{"displayName": "Lee", "emailAddress": "lee@south.example"}
	listComments := func(name string, authors ...object) object {
		var comments []object
		for index, author := range authors {
			comments = append(comments, object{"id": index, "author": author})
		}
		return object{name: comments, "total": len(authors)}
	}
	mock := startAPI(t, func(_ http.ResponseWriter, request *http.Request) any {
		switch {
		case strings.HasSuffix(request.URL.Path, "/worklog"):
			return listComments("worklogs", other, user)
		case strings.HasSuffix(request.URL.Path, "/comment"):
			return listComments("comments", other, user)
		}
		var issues []object
		for index, fields := range []object{
			{"reporter": user}, {"assignee": user}, {"creator": user}, {"comment": listComments("comments", other, user)},
			{"comment": object{"total": 2, "comments": []object{}}}, {"worklog": object{"total": 2, "worklogs": []object{}}},
			{"reporter": other, "assignee": nil, "creator": object{"displayName": "Automation", "accountType": "app"}},
		} {
			fields["created"] = "2024-03-01T08:00:00.000+0000"
			if fields["comment"] == nil {
				fields["comment"] = object{"total": 0, "comments": []object{}}
			}
			issues = append(issues, object{"id": fmt.Sprint(index + 1), "fields": fields})
		}
		return object{"isLast": true, "issues": issues}
	})
	return openConnector(t, mock.url, presetEntries["jira"])
}

func TestJiraFindsAPartyByAddress(t *testing.T) {
	t.Parallel()
	checkQueries(t, openJiraWithParties(t, object{"displayName": "Dana Weiss", "emailAddress": "dana@north.example"}), map[string]string{
		"participants:dana@north.example": "1 2 3 4 5 6", "dana@north.example": "1 2 3 4 5 6", "participants:@north.example": "1 2 3 4 5 6",
		"author:dana@north.example": "1", `author:"Dana Weiss"`: "1", "NOT participants:dana@north.example": "7", "participants:kim@north.example": "",
	})
}

func TestJiraPartyWithAHiddenAddressMayMatchEveryAddress(t *testing.T) {
	t.Parallel()
	checkQueries(t, openJiraWithParties(t, object{"displayName": "Dana Weiss"}), map[string]string{
		"participants:dana@north.example": "1 2 3 4 5 6", "comment_author:dana@north.example": "4 5 6", "assignee:@north.example": "2",
		`participants:"Dana Weiss"`: "1 2 3 4 5 6", `participants:"Kim Park"`: "",
	})
}

func TestJiraWalkOfFormat6HasOnlyNames(t *testing.T) {
	t.Parallel()
	opened := openJiraWithParties(t, object{"displayName": "Dana Weiss"})
	request := conformance.NewRequest(t, opened, "participants:dana@north.example")
	request.RuleRevision = source.RuleRevisionFormat6
	rows, err := walkRows(t, opened, request)
	require.NoError(t, err)
	require.Len(t, rows, 7)
	assert.Contains(t, rows[4].json, `"comment_author":["Lee","Dana Weiss"]`)
	assert.Contains(t, rows[6].json, `"author":"Lee"`)
	for _, row := range rows {
		assert.NotContains(t, row.json, "address")
	}
	request.RuleRevision = source.RuleRevisionCurrent
	rows, err = walkRows(t, opened, request)
	require.NoError(t, err)
	assert.Contains(t, rows[6].json, `"author":["Lee","lee@south.example"]`)
	assert.Contains(t, rows[0].json, "lacks_address")
}

func TestJiraListsACustomFieldOfAssets(t *testing.T) {
	t.Parallel()
	asset := object{"workspaceId": "0f6c", "id": "0f6c:88", "objectId": "88"}
	server := startAPI(t, func(http.ResponseWriter, *http.Request) any {
		var issues []object
		for index, value := range []any{[]object{asset}, asset, []object{}, object{"id": "1", "value": "Cayman"}, nil} {
			fields := object{"created": "2024-03-01T08:00:00.000+0000", "comment": object{"total": 0, "comments": []object{}}, "customfield_10050": value}
			issues = append(issues, object{"id": fmt.Sprint(index + 1), "fields": fields})
		}
		return object{"isLast": true, "issues": issues}
	})
	checkQueries(t, openConnector(t, server.url, presetEntries["jira"]), map[string]string{"unsearchable:true": "1 2", "cayman": "4"})
}
