package runahead

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

// growingSource answers as after once it has answered one request as fakeSource. Requests with a greater limit take longer.
type growingSource struct {
	*fakeSource
	after *fakeSource
}

func (s growingSource) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	time.Sleep(time.Duration(request.Limit) * time.Millisecond)
	if s.requestCount.Load() > 0 {
		return s.after.FetchPage(ctx, request, yield)
	}
	return s.fakeSource.FetchPage(ctx, request, yield)
}

func TestInsertionBetweenTheTwoReadsIsNoCycle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		growing := growingSource{newFakeSource(20, 10), newFakeSource(20, 10)}
		growing.after.slots = append([]int{20}, growing.after.slots...)
		enabled, err := Wrap(growing)
		require.NoError(t, err)
		ids, _, err := walkRows(t, Guard(enabled), source.Cursor{}, 100, func() int { return 3 })
		require.NoError(t, err)
		require.Equal(t, growing.after.slots, ids)
	})
}
