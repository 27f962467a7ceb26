package match

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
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

// totalMemory adds up what is reserved.
type totalMemory struct{ byteCount int }

func (m *totalMemory) Reserve(byteCount int) error {
	m.byteCount += byteCount
	return nil
}

func (*totalMemory) Release(int) {}

func TestRenderingOfLongMarkupIsChargedToItsRequest(t *testing.T) {
	knownbug.Run(t, "the markup is not charged", func(t *testing.T) {
		var row record.Record
		_, err := row.Parse([]byte(`{"id":"1","text":"` + strings.Repeat("<p>wire</p>", 90_000) + `"}`))
		require.NoError(t, err)
		memory := &totalMemory{}
		filter := query.NewFilter(query.Predicate{Field: "text", Type: query.Text, Operator: query.OpMatch, Value: "wire", ReadsMarkup: true})
		require.True(t, Compile(filter).WithGuard(NewGuard(t.Context(), memory)).Match(&row))
		require.GreaterOrEqual(t, memory.byteCount, len(row.JSON), "the markup is not charged")
	})
}
