package limiter

import (
	"context"
	"runtime"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testMemoryLimit = 100 << 20
	pageBytes       = 1 << 20
)

// fill admits pages of callerID until the next one would queue.
func fill(t *testing.T, limiter *Limiter, callerID string, pageClass Class) (leases []*Lease) {
	t.Helper()
	for pageBytes <= limiter.getFreeBytes(pageClass) {
		lease, err := limiter.Admit(t.Context(), callerID, pageClass, pageBytes)
		require.NoError(t, err)
		leases = append(leases, lease)
	}
	return leases
}

// queue starts pageCount pages and returns the channel of their results.
func queue(ctx context.Context, limiter *Limiter, callerID string, pageClass Class, pageCount int) chan error {
	results := make(chan error, pageCount)
	for range pageCount {
		go func() {
			_, err := limiter.Admit(ctx, callerID, pageClass, pageBytes)
			results <- err
		}()
	}
	synctest.Wait()
	return results
}

func TestExcessIsRefusedAtOnceAndTheRestAfterMaxWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testMemoryLimit, nil)
		require.Len(t, fill(t, limiter, "a", Cheap), capacityPercent)
		results := queue(t.Context(), limiter, "a", Cheap, 2*capacityPercent+7)
		require.Len(t, results, 7)
		require.ErrorIs(t, limiter.CheckQueue("a"), ErrOverloaded)
		require.NoError(t, limiter.CheckQueue("b"))
		time.Sleep(MaxWait)
		synctest.Wait()
		require.Len(t, results, 2*capacityPercent+7)
		for len(results) > 0 {
			require.ErrorIs(t, <-results, ErrOverloaded)
		}
	})
}

func TestScansLeaveRoomForCheapPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testMemoryLimit, nil)
		fill(t, limiter, "a", Bulk)
		queue(t.Context(), limiter, "a", Bulk, 100)
		require.Len(t, fill(t, limiter, "a", Cheap), capacityPercent-bulkPercent)
	})
}

func TestCheapPagesDoNotStarveScans(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testMemoryLimit, nil)
		require.True(t, fill(t, limiter, "a", Cheap)[0].Grow(reservePercent*pageBytes, true))
		queue(t.Context(), limiter, "a", Cheap, 50)
		results := queue(t.Context(), limiter, "b", Bulk, 2)
		require.Len(t, results, 1)
		require.NoError(t, <-results)
	})
}

func TestLightCallerOvertakesAHeavyOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testMemoryLimit, nil)
		leases := fill(t, limiter, "heavy", Cheap)
		require.True(t, leases[1].Grow(reservePercent*pageBytes, true))
		heavy := queue(t.Context(), limiter, "heavy", Cheap, 2*capacityPercent)
		light := queue(t.Context(), limiter, "light", Cheap, 1)
		require.ErrorIs(t, <-heavy, ErrOverloaded)
		leases[0].Release()
		require.NoError(t, <-light)
		require.Empty(t, heavy)
	})
}

func TestAccountThatReleasesNothingLocksNoOtherOut(t *testing.T) {
	for _, pageClass := range []Class{Cheap, Bulk} {
		synctest.Test(t, func(t *testing.T) {
			limiter := New(testMemoryLimit, nil)
			fill(t, limiter, "hanging", pageClass)
			hanging := queue(t.Context(), limiter, "hanging", pageClass, 10)
			results := queue(t.Context(), limiter, "other", pageClass, 3)
			require.Len(t, results, 3)
			for range 3 {
				require.NoError(t, <-results)
			}
			require.Empty(t, hanging)
		})
	}
}

func TestEqualAccountsDoNotUseTheReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testMemoryLimit, nil)
		for index := range capacityPercent + 1 {
			require.Equal(t, index == capacityPercent, len(queue(t.Context(), limiter, strconv.Itoa(index), Cheap, 1)) == 0)
		}
	})
}

func TestStalledExportsLeaveRoomForScansAndPages(t *testing.T) {
	limiter := New(testMemoryLimit, nil)
	var lease *Lease
	for index := range 3 {
		var err error
		lease, err = limiter.Admit(t.Context(), strconv.Itoa(index), Export, pageBytes/2)
		require.NoError(t, err)
		require.True(t, lease.Grow(lease.GetExportShare()-lease.GetSize(), false))
	}
	require.True(t, lease.Grow(exportPercent*pageBytes-limiter.getUsed(), true), "read-ahead leaves room for needed replies")
	require.False(t, lease.Grow(1, true))
	require.Len(t, fill(t, limiter, "a", Bulk), bulkPercent-exportPercent)
	require.Len(t, fill(t, limiter, "a", Cheap), capacityPercent-bulkPercent)
}

func TestSingleExportMayExceedItsClass(t *testing.T) {
	lease, err := New(testMemoryLimit, nil).Admit(t.Context(), "a", Export, pageBytes)
	require.NoError(t, err)
	require.True(t, lease.Grow(2*exportPercent*pageBytes, true))
}

func TestUnforeseenSpeculationLeavesHalfOfTheCapacity(t *testing.T) {
	limiter := New(testMemoryLimit, nil)
	lease, err := limiter.Admit(t.Context(), "a", Cheap, PageOverheadBytes)
	require.NoError(t, err)
	require.True(t, lease.Grow(capacityPercent/2*pageBytes, false))
	require.False(t, lease.Grow(pageBytes, false))
	require.True(t, lease.Grow(pageBytes, true))
}

func TestSpeculationIsShedBeforeNeededReplies(t *testing.T) {
	limiter := New(testMemoryLimit, nil)
	leases := fill(t, limiter, "a", Cheap)
	require.False(t, leases[0].Grow(pageBytes, false))
	require.True(t, leases[0].Grow((hardLimitPercent-capacityPercent)*pageBytes, true))
	require.False(t, leases[0].Grow(pageBytes, true))
}

func TestNothingIsLeftAfterReleaseAndCancellation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testMemoryLimit, nil)
		leases := fill(t, limiter, "a", Cheap)
		ctx, cancel := context.WithCancel(t.Context())
		results := queue(ctx, limiter, "a", Cheap, 1)
		cancel()
		require.ErrorIs(t, <-results, context.Canceled)
		for _, lease := range leases {
			lease.Release()
			lease.Release()
			require.False(t, lease.Grow(1, true))
		}
		require.Zero(t, limiter.getUsed())
		require.Empty(t, limiter.classes[Cheap].accounts)
	})
}

func TestMemoryOutsideLeasesLowersTheCapacity(t *testing.T) {
	limiter := New(testMemoryLimit, nil)
	for range 30 {
		limiter.adjustCapacity(30 * pageBytes)
	}
	require.Len(t, fill(t, limiter, "a", Cheap), livePercent-30)
	for range 5 {
		limiter.adjustCapacity(limiter.getUsed())
	}
	require.Len(t, fill(t, limiter, "a", Cheap), capacityPercent-(livePercent-30))
}

func TestProcessIsMeasuredAfterEachCollection(t *testing.T) {
	limiter := New(1<<10, nil) // The test binary alone holds more than this.
	limiter.TrackProcess(t.Context())
	require.Eventually(t, func() bool {
		runtime.GC()
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		return limiter.capacity == limiter.getShare(minCapacityPercent)
	}, time.Minute, time.Millisecond)
}

func TestLightAccountIsAdmittedAfterTheCapacityFallsBelowHeldLeases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testMemoryLimit, nil)
		fill(t, limiter, "hanging", Cheap)
		limiter.setCapacity(limiter.getShare(30))
		lease, err := limiter.Admit(t.Context(), "light", Cheap, pageBytes/2)
		require.NoError(t, err)
		require.True(t, lease.Grow(pageBytes/2, true))
		require.False(t, lease.Grow(pageBytes, true))
		_, err = limiter.Admit(t.Context(), "third", Cheap, pageBytes)
		require.ErrorIs(t, err, ErrOverloaded)
	})
}
