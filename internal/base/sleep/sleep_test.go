package sleep

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSleepEndsAtItsTimeOrWithItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		require.NoError(t, Until(ctx, startTime.Add(time.Second)))
		require.Equal(t, time.Second, time.Since(startTime))
		require.ErrorIs(t, For(ctx, time.Hour), context.DeadlineExceeded)
		require.ErrorIs(t, For(ctx, 0), context.DeadlineExceeded)
		require.Equal(t, 3*time.Second, time.Since(startTime))
	})
}

func TestRunningTimeoutEndsLikeADeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		expiring, cancel := WithRunningTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, For(expiring, time.Hour), context.DeadlineExceeded)
		require.Equal(t, time.Second, time.Since(startTime))

		parent, cancelParent := WithRunningTimeout(t.Context(), time.Second)
		child, cancelChild := WithRunningTimeout(parent, time.Second)
		defer cancelChild()
		cancelParent()
		require.ErrorIs(t, For(child, time.Hour), context.Canceled)
	})
}
