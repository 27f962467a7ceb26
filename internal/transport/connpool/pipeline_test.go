package connpool

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const pipelineDialDuration = 400 * time.Millisecond

// useConcurrently runs count operations of one duration, of which the first fails with firstErr, and returns their total time.
func useConcurrently(ctx context.Context, pool *Pool[*fakeServer], count int, duration time.Duration, firstErr error) time.Duration {
	startTime := time.Now()
	var group sync.WaitGroup
	var startedCount atomic.Int64
	for range count {
		group.Go(func() {
			_, _ = Use(ctx, pool, func(context.Context, *fakeServer) (any, error) {
				if startedCount.Add(1) == 1 && firstErr != nil {
					time.Sleep(duration / 2)
					return nil, firstErr
				}
				time.Sleep(duration)
				return nil, nil
			})
		})
	}
	group.Wait()
	return time.Since(startTime)
}

func runWithPipelinedPool(t *testing.T, test func(*testing.T, *fakeServer, *Pool[*fakeServer])) {
	synctest.Test(t, func(t *testing.T) {
		server := new(fakeServer)
		pool, err := New(Size{Max: 2, PipelineDepth: 4}, func(context.Context) (*fakeServer, error) {
			time.Sleep(pipelineDialDuration)
			server.openCount.Add(1)
			return server, nil
		})
		require.NoError(t, err)
		useConcurrently(t.Context(), pool, 2, time.Millisecond, nil)
		test(t, server, pool)
		assert.Equal(t, 2, pool.GetCapacity())
		pool.Close()
		assert.Zero(t, server.openCount.Load())
	})
}

func TestOnlyBriefOperationsThatAreFasterThanADialShareAConnection(t *testing.T) {
	runWithPipelinedPool(t, func(t *testing.T, _ *fakeServer, pool *Pool[*fakeServer]) {
		const roundTrip, slow = 100 * time.Millisecond, 2 * pipelineDialDuration
		brief := MarkBrief(t.Context())
		assert.Equal(t, roundTrip, useConcurrently(brief, pool, 8, roundTrip, nil))
		assert.Equal(t, 2*roundTrip, useConcurrently(brief, pool, 9, roundTrip, nil))
		assert.Equal(t, 4*roundTrip, useConcurrently(t.Context(), pool, 8, roundTrip, nil))
		useConcurrently(brief, pool, 1, slow, nil)
		assert.Equal(t, 4*slow, useConcurrently(brief, pool, 8, slow, nil))
	})
}

func TestFailureClosesASharedConnectionAfterItsLastOperation(t *testing.T) {
	runWithPipelinedPool(t, func(t *testing.T, server *fakeServer, pool *Pool[*fakeServer]) {
		go useConcurrently(MarkBrief(t.Context()), pool, 8, 100*time.Millisecond, context.DeadlineExceeded)
		time.Sleep(75 * time.Millisecond)
		assert.EqualValues(t, 2, server.openCount.Load())
		assert.Equal(t, 8, pool.GetCapacity())
		time.Sleep(50 * time.Millisecond)
		assert.EqualValues(t, 1, server.openCount.Load())
	})
}

func TestPipeliningFollowsARiseOfTheRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 100 * time.Millisecond
		var dialCount atomic.Int64
		pool, err := New(Size{Max: 2, PipelineDepth: 4}, func(context.Context) (*fakeServer, error) {
			time.Sleep(time.Millisecond + time.Duration(dialCount.Add(1)-1)*pipelineDialDuration)
			return new(fakeServer), nil
		})
		require.NoError(t, err)
		defer pool.Close()
		useConcurrently(MarkBrief(t.Context()), pool, 1, 0, nil)
		useConcurrently(MarkBrief(t.Context()), pool, 12, roundTrip, nil)
		time.Sleep(time.Second)
		assert.Equal(t, roundTrip, useConcurrently(MarkBrief(t.Context()), pool, 8, roundTrip, nil))
	})
}
