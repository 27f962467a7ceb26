package registry_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/source"
)

// An export detects a changed source only by the text of its scope.
func TestScopeDistinguishesMailboxListsOfOneLength(t *testing.T) {
	describeScope := func(mailboxes string) string {
		settings, err := config.ParseSource("{name: a, type: imap, url: 'imap://127.0.0.1:1/*', username: u, password: p, mailboxes: " + mailboxes + "}")
		require.NoError(t, err)
		connector, err := registry.Open(settings, source.Environment{FleetSize: 1, Timeout: time.Second})
		require.NoError(t, err)
		defer connector.Close()
		describer, _ := source.As[source.ScopeDescriber](connector)
		return describer.DescribeScope()
	}
	assert.NotEqual(t, describeScope("[alice, bob]"), describeScope("[alice, carl]"))
	assert.Equal(t, describeScope("[alice, bob]"), describeScope("[bob, alice]"))
}
