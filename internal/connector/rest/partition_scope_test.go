package rest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/source"
)

func describeMailboxScope(t *testing.T, mailboxes, extraKeys string) string {
	t.Helper()
	entry := "preset: graph_mail\nvariables: {mailbox: '" + mailboxes + "'}\n" + extraKeys + "\n"
	return openConnector(t, "https://records.example", entry).(source.ScopeDescriber).DescribeScope()
}

func TestScopeIdentifiesTheListedPartitions(t *testing.T) {
	const description = "description: the mail of the custodians"
	scope := describeMailboxScope(t, "dana,erin", description)
	assert.Regexp(t, `^the mail of the custodians \(list [0-9a-f]{8}\) on records.example#ids:[0-9a-f]{8} \(scope [0-9a-f]{8}\)$`, scope)
	assert.Equal(t, scope, describeMailboxScope(t, "Erin, dana,erin", description))
	for _, mailboxes := range []string{"dana,", "dana,bob", "dana,erin,bob"} {
		assert.NotEqual(t, scope, describeMailboxScope(t, mailboxes, description), mailboxes)
	}
}

func TestScopeIdentifiesTheRequestThatDiscoversPartitions(t *testing.T) {
	describeScope := func(list string) string { return describeMailboxScope(t, "*", "partitions: {list: {"+list+"}}") }
	scope := describeScope("query: {department: legal}")
	assert.Equal(t, scope, describeScope("query: {$top: 10, api_key: secret, department: legal}"))
	for _, list := range []string{"", "query: {department: sales}", "path: /v1.0/groups/1/members, query: {department: legal}"} {
		assert.NotEqual(t, scope, describeScope(list), list)
	}
}

func TestScopeThatStatesItsPartitionsKeepsItsReleasedText(t *testing.T) {
	for _, mailboxes := range []string{"*", "dana", "dana,erin"} {
		assert.Contains(t, describeMailboxScope(t, mailboxes, ""),
			"the messages of the mailboxes "+mailboxes+", without archive mailboxes and Recoverable Items, on records.example")
	}
}

func TestScopeIDIgnoresTheOrderOfPartitions(t *testing.T) {
	readID := func(mailboxes string) string {
		scope := describeMailboxScope(t, mailboxes, "description: 'the mail of {mailbox} in legal'")
		return scope[strings.LastIndex(scope, "(scope"):]
	}
	assert.Equal(t, readID("dana,erin"), readID("Erin, dana"))
	assert.NotEqual(t, readID("dana,erin"), readID("dana,bob"))
}
