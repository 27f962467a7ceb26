package client

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
)

func TestRetriesAfterOverloadShareOneBudgetAndAreSpread(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New("http://localhost", Options{})
		require.NoError(t, err)
		problem := &api.Problem{Status: 503, Code: api.CodeOverloaded, RetryAfterSeconds: 1}
		var retryCount atomic.Int64
		var calls sync.WaitGroup
		for range 1000 {
			calls.Go(func() {
				if err := c.WithRetryFilter(nil).waitForRetry(t.Context(), problem, 1); err != nil {
					assert.Same(t, problem, err)
					return
				}
				retryCount.Add(1)
			})
		}
		time.Sleep(time.Second)
		assert.Zero(t, retryCount.Load())
		time.Sleep(9 * time.Second)
		assert.InDelta(t, retryBudgetBurst+10*retryBudgetRate-3, retryCount.Load(), 3)
		calls.Wait()
		assert.InDelta(t, retryBudgetBurst+maxBackoff.Seconds()*retryBudgetRate, retryCount.Load(), 1)
	})
}
