//go:build connectors

package postgres

import (
	"bytes"
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
)

// useConnection calls test with one connection to the table documents.
func (f fixture) useConnection(t *testing.T, test func(*connection)) {
	c, _ := source.As[*connector](f.newSubject(t, "table: documents\nid_column: id").OpenConnector(t))
	_, err := connpool.Use(t.Context(), c.pool, func(_ context.Context, opened *connection) (any, error) {
		test(opened)
		return nil, nil
	})
	require.NoError(t, err)
}

func selectTexts(ctx context.Context, opened *connection, text string, parameters ...[]byte) (texts []string, err error) {
	err = opened.startSession().execute(ctx, func(values [][]byte) error {
		texts = append(texts, string(values[0]))
		if len(texts) > 2000 {
			return source.Errorf(api.SourceOverlongPage, "too many rows")
		}
		return nil
	}, statement{text: text, parameters: parameters})
	return texts, err
}

func (f fixture) testPipelinedTransactionsReceiveTheirOwnReplies(t *testing.T) {
	f.useConnection(t, func(opened *connection) {
		var group sync.WaitGroup
		for index := range 200 {
			group.Go(func() {
				tag := strconv.Itoa(index)
				// The long parameter and the long replies fill the socket's buffers in both directions.
				texts, err := selectTexts(t.Context(), opened, "SELECT $1::text FROM generate_series(1, 3000 / $2::int) WHERE $3::text <> ''",
					[]byte(tag), []byte(strconv.Itoa(index%4)), bytes.Repeat([]byte("x"), 100_000))
				if expected, shouldFail := map[int]string{0: "SQLSTATE 22012", 1: "too many rows"}[index%4]; shouldFail {
					assert.ErrorContains(t, err, expected)
				} else if assert.NoError(t, err) {
					assert.Equal(t, slices.Repeat([]string{tag}, 3000/(index%4)), texts)
				}
			})
		}
		group.Wait()
	})
}

func (f fixture) testCancellationCutsOnlyLaterTransactions(t *testing.T) {
	f.useConnection(t, func(opened *connection) {
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		var group sync.WaitGroup
		start := func(ctx context.Context, check func(error)) {
			getLast := func() *transaction {
				opened.mutex.Lock()
				defer opened.mutex.Unlock()
				return opened.last
			}
			previous := getLast()
			group.Go(func() {
				_, err := selectTexts(ctx, opened, "SELECT 'a' FROM pg_sleep(0.5)")
				check(err)
			})
			assert.Eventually(t, func() bool { return getLast() != previous }, time.Minute, time.Millisecond)
		}
		start(t.Context(), func(err error) { assert.NoError(t, err) })
		start(cancelled, func(err error) { assert.ErrorContains(t, err, string(api.SourceTimeout)) })
		start(t.Context(), func(err error) { assert.Same(t, errPipelineBroken, err) })
		group.Wait()
		assert.True(t, errPipelineBroken.IsRetryable())
	})
}
