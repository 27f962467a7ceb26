package connpool

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// firewalledConnection is silent once the epoch of its firewall has changed.
type firewalledConnection struct {
	dialEpoch int64
	epoch     *atomic.Int64
}

func (c firewalledConnection) Ping(ctx context.Context) error {
	if c.epoch.Load() != c.dialEpoch {
		<-ctx.Done()
	}
	return ctx.Err()
}

func (firewalledConnection) Close() {}

func TestSilentOperationReplacesTheIdleConnectionsOnlyIfTheyAreDead(t *testing.T) {
	for isDead, expectedDialCount := range map[bool]int64{false: 4, true: 7} {
		synctest.Test(t, func(t *testing.T) {
			var epoch, dialCount atomic.Int64
			pool, err := New(Size{Max: 8, Warm: 4}, func(context.Context) (firewalledConnection, error) {
				dialCount.Add(1)
				return firewalledConnection{epoch.Load(), &epoch}, nil
			})
			require.NoError(t, err)
			go pool.KeepWarm(t.Context())
			synctest.Wait()
			if isDead {
				epoch.Add(1)
			}
			go func() {
				_, _ = Use(t.Context(), pool, func(context.Context, firewalledConnection) (struct{}, error) {
					time.Sleep(10 * time.Second)
					return struct{}{}, nil
				})
			}()
			time.Sleep(2 * time.Second)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			_, err = Use(ctx, pool, func(ctx context.Context, c firewalledConnection) (struct{}, error) { return struct{}{}, c.Ping(ctx) })
			require.NoError(t, err)
			assert.Equal(t, expectedDialCount, dialCount.Load())
			pool.Close()
		})
	}
}

func TestFullPoolOfDeadConnectionsServesTheNextRequest(t *testing.T) {
	knownbug.Run(t, "no reply in time", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			var epoch atomic.Int64
			pool, err := New(Size{Max: 1, Warm: 1}, func(context.Context) (firewalledConnection, error) {
				return firewalledConnection{epoch.Load(), &epoch}, nil
			})
			require.NoError(t, err)
			defer pool.Close()
			ping := func(timeout time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := Use(ctx, pool, func(ctx context.Context, c firewalledConnection) (struct{}, error) { return struct{}{}, c.Ping(ctx) })
				return err
			}
			require.NoError(t, ping(time.Second))
			synctest.Wait()
			epoch.Add(1)
			go func() { _ = ping(5 * time.Second) }()
			synctest.Wait()
			assert.NoError(t, ping(4*time.Second))
		})
	})
}
