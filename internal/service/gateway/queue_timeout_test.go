package gateway

import (
	"cmp"
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestFirstReadOfAPageIsRefusedOnlyInTheQueueOfASaturatedSource(t *testing.T) {
	const longWait = 4 * maxQueueWait
	for name, test := range map[string]struct {
		openCount              int64
		isSheddable, isServing bool
		queueTime, sourceTime  time.Duration
		expectsRefusal         bool
	}{
		"saturated source": {maxUnrefusedReadCount, true, true, longWait, 0, true},
		"short queue":      {maxUnrefusedReadCount, true, true, maxQueueWait / 2, longWait, false},
		"few readers":      {maxUnrefusedReadCount - 1, true, true, longWait, 0, false},
		"silent source":    {maxUnrefusedReadCount, true, false, longWait, 0, false},
		"unsheddable read": {maxUnrefusedReadCount, false, true, longWait, 0, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var load readLoad
			load.openCount.Store(test.openCount)
			load.lastTimeoutTime.Store(new(time.Now()))
			if test.isServing {
				time.AfterFunc(maxQueueWait/4, func() { load.servedCount.Add(1) })
			}
			attempt := func(ctx context.Context) (*stream.Reply, error) {
				return &stream.Reply{}, sleep.For(ctx, test.sourceTime)
			}
			startTime := time.Now()
			_, err := load.executeRead(t.Context(), test.isSheddable, attempt, func(ctx context.Context, attempt stream.Attempt) (*stream.Reply, error) {
				if err := sleep.For(ctx, test.queueTime); err != nil {
					return nil, err
				}
				return attempt(ctx)
			})
			if test.expectsRefusal {
				require.ErrorIs(t, err, errSaturatedSource, name)
				assert.Equal(t, maxQueueWait, time.Since(startTime), name)
			} else {
				require.NoError(t, err, name)
			}
			assert.Equal(t, test.openCount, load.openCount.Load(), name)
		})
	}
	assert.True(t, errSaturatedSource.IsGatewaySaturation(), "a node would repeat the request, or name the source")
}

func TestSourceIsSaturatedOnlyWhileReadsTimeOutInItsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var load readLoad
		load.openCount.Store(maxUnrefusedReadCount)
		rateErr := source.Errorf(api.SourceRateLimited, "rate")
		executeRead := func(queueErr, sourceErr error) error {
			time.AfterFunc(maxQueueWait/4, func() { load.servedCount.Add(1) })
			attempt := func(context.Context) (*stream.Reply, error) { return nil, sourceErr }
			_, err := load.executeRead(t.Context(), true, attempt, func(ctx context.Context, attempt stream.Attempt) (*stream.Reply, error) {
				if err := cmp.Or(sleep.For(ctx, 4*maxQueueWait), queueErr); err != nil {
					return nil, err
				}
				return attempt(ctx)
			})
			return err
		}
		require.NoError(t, executeRead(nil, nil), "a burst")
		assert.Same(t, rateErr, executeRead(nil, rateErr))
		require.NoError(t, executeRead(nil, nil), "a burst after a refusal by the source")
		assert.Same(t, rateErr, executeRead(rateErr, nil))
		for range 2 * saturationLifetime / maxQueueWait {
			assert.Same(t, errSaturatedSource, executeRead(nil, nil))
		}
		time.Sleep(saturationLifetime)
		assert.NoError(t, executeRead(nil, nil), "a burst after the saturation")
	})
}
