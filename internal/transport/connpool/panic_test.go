package connpool

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
)

func TestPanicOfYieldFailsOneRequestAndClosesItsConnection(t *testing.T) {
	runWithPool(t, func(t *testing.T, server *fakeServer, pool *Pool[*fakeServer]) {
		emitRow := func(_ context.Context, _ *fakeServer, emit func(*source.Row)) (source.Cursor, error) {
			emit(new(source.Row))
			return source.Cursor{}, nil
		}
		_, err := FetchPage(t.Context(), pool, func(*source.Row) error { panic("row content") }, emitRow)
		require.EqualError(t, err, "panic of type string while reading a source")
		synctest.Wait()
		assert.EqualValues(t, 1, server.dialCount.Load()-server.openCount.Load(), "closed connections")
		_, err = FetchPage(t.Context(), pool, func(*source.Row) error { return nil }, emitRow)
		assert.NoError(t, err)
	})
}
