package rest

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/source"
)

func describePathScope(t *testing.T, variableName, text string) string {
	t.Helper()
	entry := fmt.Sprintf("request: {path: '/{%s}/cases', query: {offset: '{offset}', limit: '{limit}'}}\nvariables: {%[1]s: %s}\n"+
		"paging: {type: offset}\nresponse: {rows: rows}\nfields: {subject: {type: text}}\n", variableName, text)
	return openConnector(t, "https://records.example", entry).(source.ScopeDescriber).DescribeScope()
}

func TestScopeOmitsASecretWithoutTheNameOfACredential(t *testing.T) {
	for _, name := range []string{"token", "api_key", "webhook_secret", "password", "webhook", "project", "project_key", "folder_token"} {
		scope := describePathScope(t, name, "zebra")
		assert.Regexp(t, `^the rows of the API on records.example#ids:[0-9a-f]{8} \(scope [0-9a-f]{8}\)$`, scope)
		assert.NotEqual(t, scope, describePathScope(t, name, "heron"))
	}
}

func TestDescriptionOmitsACredential(t *testing.T) {
	entry := "request: {path: '/{token}/{project}', query: {offset: '{offset}'}}\nvariables: {token: zebra, project: legal}\n" +
		"description: the cases of {project} for {token}\npaging: {type: offset}\nfields: {subject: {type: text}}\n"
	scope := openConnector(t, "https://records.example/hook/heron?key=otter", entry).(source.ScopeDescriber).DescribeScope()
	assert.Regexp(t, `^the cases of legal for \{token:676c\} on records.example#ids:[0-9a-f]{8} \(scope [0-9a-f]{8}\)$`, scope)
}

func TestScopeIDFollowsTheRowsAndNotTheText(t *testing.T) {
	readID := func(address, keys string) string {
		scope := openConnector(t, address, offsetPaging+listEntry+keys).(source.ScopeDescriber).DescribeScope()
		return scope[strings.LastIndex(scope, "(scope"):]
	}
	id := readID("https://records.example/alpha?api_key=first", "")
	assert.Equal(t, id, readID("https://records.example/alpha?api_key=second", "description: the cases"))
	assert.NotEqual(t, id, readID("https://records.example/beta?api_key=first", ""))
	assert.Equal(t, readID("https://records.example", "scope_id: cases"), readID("https://proxy.example/records", "scope_id: cases"))
}
