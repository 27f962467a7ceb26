package policy

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBudgetRefillsOnceInEachInterval(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		empty := newBudget(0, 0)
		for range 3 {
			empty.refill(time.Minute)
			require.True(t, empty.withdraw())
			empty.refill(time.Minute)
			require.False(t, empty.hasToken())
			time.Sleep(time.Minute)
		}
	})
}
