package match

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
)

func TestRenderingOfLongMarkupChecksItsContext(t *testing.T) {
	var row record.Record
	_, err := row.Parse([]byte(`{"id":"1","text":"` + strings.Repeat("<p>wire</p>", 10_000) + `"}`))
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	guard := NewGuard(ctx, nil)
	filter := query.NewFilter(query.Predicate{Field: "text", Type: query.Text, Operator: query.OpMatch, Value: "wire", ReadsMarkup: true})
	require.True(t, Compile(filter).WithGuard(guard).Match(&row))
	require.ErrorIs(t, guard.Err(), context.Canceled)
}
