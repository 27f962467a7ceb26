package mysql

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const defaultMaxConnectErrors = 100

func newFakeHandshake(run func(context.Context) (bool, error)) handshake {
	return handshake{run: run, hasSocket: func() bool { return true }, discard: func() {}}
}

func TestPausedServerStaysBelowItsLimitAndIsUsedAtItsFirstReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, resumed := newHandshakeLimiter(), make(chan struct{})
		var unfinishedCount atomic.Int64
		logIn := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			return limiter.runHandshake(ctx, newFakeHandshake(func(ctx context.Context) (bool, error) {
				select {
				case <-resumed:
					return false, nil
				case <-ctx.Done():
					unfinishedCount.Add(1)
					return true, ctx.Err()
				}
			}))
		}
		var clients sync.WaitGroup
		endTime := time.Now().Add(6 * time.Hour)
		for range 64 {
			clients.Go(func() {
				for time.Now().Before(endTime) {
					if logIn() == nil {
						t.Error("a login succeeded at the paused server")
					}
					time.Sleep(20 * time.Second)
				}
			})
		}
		clients.Wait()
		assert.Less(t, unfinishedCount.Load(), int64(defaultMaxConnectErrors))
		close(resumed)
		synctest.Wait()
		assert.NoError(t, logIn())
	})
}

func TestOnlyFailuresThatTheServerCountsDelayTheNextHandshake(t *testing.T) {
	for _, isUnfinished := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const requestCount = 7 * 24 * 60
			limiter, errFailed, attemptCount := newHandshakeLimiter(), errors.New("the login failed"), 0
			for range requestCount {
				require.Same(t, errFailed, limiter.runHandshake(t.Context(), newFakeHandshake(func(context.Context) (bool, error) {
					attemptCount++
					return isUnfinished, errFailed
				})))
				time.Sleep(time.Minute)
			}
			if isUnfinished {
				assert.Less(t, attemptCount, defaultMaxConnectErrors/2)
				limiter.endInterval()
			} else {
				assert.Equal(t, requestCount, attemptCount)
			}
			assert.NoError(t, limiter.runHandshake(t.Context(), newFakeHandshake(func(context.Context) (bool, error) { return false, nil })))
		})
	}
}

func TestFailuresOfOneUserDoNotDelayAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter, attemptCount := newHandshakeLimiter(), 0
		logIn := func(user string, err error) error {
			attempt := newFakeHandshake(func(context.Context) (bool, error) {
				attemptCount++
				return err != nil, err
			})
			attempt.user = user
			return limiter.runHandshake(t.Context(), attempt)
		}
		for range 3 {
			attemptCount = 0
			for range defaultMaxConnectErrors {
				require.Error(t, logIn("first", assert.AnError))
				require.Error(t, logIn("second", assert.AnError))
			}
			assert.Less(t, attemptCount, 2*maxUnpacedFailures)
			assert.NoError(t, logIn("healthy", nil))
		}
	})
}
