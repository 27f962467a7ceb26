package limiter

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestQueuedOrAdmittedPageLetsAnotherPlan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testMemoryLimit, nil)
		for range 10 * minPlanningCount {
			ctx, _, err := limiter.BeginPlanning(t.Context(), "a", 1000, 0)
			require.NoError(t, err)
			queue(ctx, limiter, "a", Bulk, 1)
		}
		require.True(t, limiter.planning.bytes.TryAcquire(limiter.getShare(planningPercent)))
		require.Empty(t, limiter.planning.callerByID)
	})
}

func TestRefusedWaiterReturnsWhileTheMutexIsHeld(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testMemoryLimit, nil)
		fill(t, limiter, "a", Bulk)
		results := queue(t.Context(), limiter, "a", Bulk, 1)
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		scans := &limiter.classes[Bulk]
		scans.refuse(scans.selectWaiterToRefuse())
		require.ErrorIs(t, <-results, ErrOverloaded)
		require.Equal(t, scans.leaseCount, scans.accounts["a"].referenceCount)
	})
}
