package runahead

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// excludingConnector yields one row as a source's owner sends it if it does not match.
type excludingConnector struct {
	source.Connector
	row source.Row
}

func (excludingConnector) Capabilities() source.Capabilities {
	return source.Capabilities{MaxPageSize: 10, RequestsRunAhead: true}
}

func (c excludingConnector) FetchPage(_ context.Context, _ source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	return source.Cursor{}, yield(&c.row)
}

func TestRowThatAnOwnerHasExcludedPassesTheGuard(t *testing.T) {
	expected := source.Row{Excluded: true, OmittedBytes: 500}
	expected.ID = []byte("1")
	expected.Members = []record.Member{{Name: []byte("time"), Value: []byte(`"2024-03-01"`)}}
	var actual []source.Row
	_, err := Guard(excludingConnector{row: expected}).FetchPage(t.Context(), source.PageRequest{Limit: 5}, func(row *source.Row) error {
		actual = append(actual, *row)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, []source.Row{expected}, actual)
}

func TestReplacedMemberDoesNotReturnBehindTheGuard(t *testing.T) {
	var replaced source.Row
	_, err := replaced.Parse([]byte(`{"id":"1","tag":"old","tag":"new"}`))
	require.NoError(t, err)
	replaced.DropReplacedMembers(len(replaced.Members) - 1)
	var fields []byte
	_, err = Guard(excludingConnector{row: replaced}).FetchPage(t.Context(), source.PageRequest{Limit: 5}, func(row *source.Row) error {
		fields = row.AppendFields(nil)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, replaced.AppendFields(nil), fields)
	require.NotContains(t, string(fields), "old")
}
