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
