package registry_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/registry"
	"github.com/fedsearch/fedsearch/internal/source"
)

func describeScope(t *testing.T, entry string) string {
	settings, err := config.ParseSource(entry)
	require.NoError(t, err)
	connector, err := registry.Open(settings, source.Environment{FleetSize: 1, Timeout: time.Second})
	require.NoError(t, err)
	defer connector.Close()
	describer, _ := source.As[source.ScopeDescriber](connector)
	return describer.DescribeScope()
}

// An export detects a changed source only by the text of its scope.
func TestScopeDistinguishesMailboxListsOfOneLength(t *testing.T) {
	const entry = "{name: a, type: imap, url: 'imap://127.0.0.1:1/*', username: u, password: p, mailboxes: "
	assert.NotEqual(t, describeScope(t, entry+"[alice, bob]}"), describeScope(t, entry+"[alice, carl]}"))
	assert.Equal(t, describeScope(t, entry+"[alice, bob]}"), describeScope(t, entry+"[bob, alice]}"))
}

// A catch-up takes a changed row for an edit while the scope stays the same.
func TestScopeChangesWithEachSettingThatDefinesTheIDs(t *testing.T) {
	for _, entry := range []string{
		"type: postgres, dsn: 'postgres://u@127.0.0.1:1/d', table: t, id_column: %s",
		"type: postgres, dsn: 'postgres://u@127.0.0.1:1/d?search_path=%s', table: t, id_column: id",
		"type: mysql, dsn: 'mysql://u@127.0.0.1:1/d', table: t, id_column: %s",
		"type: opensearch, url: 'http://127.0.0.1:1', index: i, id_field: %s",
		"type: rest, url: 'http://127.0.0.1:1', request: {path: /a, query: {o: '{offset}'}}, paging: {type: offset}, response: {id: %s}",
		"type: rest, url: 'http://127.0.0.1:1', request: {path: /a, query: {o: '{offset}'}}, paging: {type: offset}, credentials: {basic: {username: %s, password: pw}}",
	} {
		entry = "{name: a, fields: {title: {type: text}}, " + entry + "}"
		assert.NotEqual(t, describeScope(t, fmt.Sprintf(entry, "id")), describeScope(t, fmt.Sprintf(entry, "number")))
	}
}

// Version 0.7.0 compares two scopes by the id at their end, or else without the address. Its catch-up appends each edited row if they differ.
func TestIDHashIsInThePartOfAScopeThatVersion070DoesNotCompare(t *testing.T) {
	const address = `on 127\.0\.0\.1(:1)?#ids:[0-9a-f]{8}`
	for entry, expectedEnd := range map[string]string{
		"type: postgres, dsn: 'postgres://u@127.0.0.1:1/d', table: t, id_column: id":                                 "$",
		"type: postgres, dsn: 'postgres://u@127.0.0.1:1/d', table: t, id_column: id, row_security: true":             ", without the rows [a-z -]+$",
		"type: mysql, dsn: 'mysql://u@127.0.0.1:1/d', table: t, id_column: id":                                       "$",
		"type: opensearch, url: 'http://127.0.0.1:1', index: i, id_field: id":                                        "$",
		"type: rest, url: 'http://127.0.0.1:1', request: {path: /a, query: {o: '{offset}'}}, paging: {type: offset}": ` \(scope [0-9a-f]{8}\)$`,
	} {
		assert.Regexp(t, address+expectedEnd, describeScope(t, "{name: a, fields: {title: {type: text}}, "+entry+"}"))
	}
}
