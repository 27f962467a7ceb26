package rest

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func describePathScope(t *testing.T, variableName, text string) string {
	t.Helper()
	entry := fmt.Sprintf("request: {path: '/{%s}/cases', query: {offset: '{offset}', limit: '{limit}'}}\nvariables: {%[1]s: %s}\n"+
		"paging: {type: offset}\nresponse: {rows: rows}\nfields: {subject: {type: text}}\n", variableName, text)
	return openConnector(t, "https://records.example", entry).(source.ScopeDescriber).DescribeScope()
}

func TestScopeOmitsACredentialInThePath(t *testing.T) {
	for _, name := range []string{"token", "api_key", "webhook_secret", "password"} {
		scope := describePathScope(t, name, "zebra")
		assert.Equal(t, "the rows of /{"+name+":676c}/cases on records.example", scope)
		assert.NotEqual(t, scope, describePathScope(t, name, "heron"))
	}
	for _, name := range []string{"project", "project_key", "folder_token"} {
		assert.Equal(t, "the rows of /zebra/cases on records.example", describePathScope(t, name, "zebra"))
	}
}

func TestScopeOmitsASecretWithoutTheNameOfACredential(t *testing.T) {
	knownbug.Run(t, `should not contain "zebra"`, func(t *testing.T) {
		assert.NotContains(t, describePathScope(t, "webhook", "zebra"), "zebra")
	})
}
