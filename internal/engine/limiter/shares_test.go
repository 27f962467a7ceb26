package limiter

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestScansUseTheLoweredCapacityThatCheapPagesDoNot(t *testing.T) {
	limiter := New(testMemoryLimit, nil)
	limiter.setCapacity(24 * pageBytes)
	scans := fill(t, limiter, "a", Bulk)
	assert.Len(t, scans, 21)
	assert.Len(t, fill(t, limiter, "b", Cheap), 3)
	for _, lease := range scans {
		lease.Release()
	}
	assert.Len(t, fill(t, limiter, "a", Bulk), 15, "the scans leave twice the 3 pages and an eighth")
}

func TestQueueIsBoundedByThePlansOfItsPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testMemoryLimit, nil)
		fill(t, limiter, "a", Cheap)
		for range 10 {
			ctx, planning, err := limiter.BeginPlanning(t.Context(), "a", 1000, 0)
			require.NoError(t, err)
			planning.SetSourceCount(1000)
			queue(ctx, limiter, "a", Cheap, 1)
		}
		limiter.mutex.Lock()
		defer limiter.mutex.Unlock()
		assert.EqualValues(t, limiter.getShare(queuePercent)/EstimatePlanBytes(1000), limiter.classes[Cheap].waiters.Len())
	})
}

func TestLongestQueryLeavesSpaceForItsPageAndForShorterQueries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testMemoryLimit, nil)
		lease, err := limiter.AdmitQuery(t.Context(), "a", testMemoryLimit)
		require.NoError(t, err)
		assert.Equal(t, limiter.GetMaxRequestBytes(), lease.GetSize())
		_, err = limiter.Admit(t.Context(), "a", Bulk, 10*pageBytes)
		require.NoError(t, err)
		_, err = limiter.AdmitQuery(t.Context(), "b", 4*pageBytes)
		require.ErrorIs(t, err, ErrOverloaded)
		for _, callerID := range []string{"a", "b"} {
			_, err = limiter.AdmitQuery(t.Context(), callerID, pageBytes)
			require.NoError(t, err, callerID)
		}
	})
}

func TestLargeQueriesShareTheirClass(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(testMemoryLimit, nil)
		for _, step := range []struct {
			percent  int64
			expected error
		}{{10, nil}, {30, ErrOverloaded}, {17, nil}, {2, ErrOverloaded}, {1, nil}} {
			_, err := limiter.AdmitQuery(t.Context(), "a", limiter.getShare(step.percent))
			require.ErrorIs(t, err, step.expected, "%d%%", step.percent)
		}
	})
}

func TestRequestExceedsASmallRuntimeLimitOnlyWhileOtherPagesHoldLittle(t *testing.T) {
	const memoryLimit, runtimeLimit, idleBytes = 64 << 20, 24 << 20, 10 << 20
	for name, test := range map[string]struct {
		otherClass Class
		otherBytes int64
		expected   bool
	}{
		"a small page": {Cheap, 128 << 10, true},
		"an export":    {Export, pageBytes, true},
		"a large page": {Cheap, 2 * pageBytes, false},
		"a scan":       {Bulk, 2 * pageBytes, false},
	} {
		limiter := New(memoryLimit, nil)
		limiter.setRuntimeLimit(runtimeLimit)
		for range 10 {
			limiter.adjustCapacity(idleBytes)
		}
		assert.Less(t, limiter.hardLimit+idleBytes, int64(runtimeLimit))
		_, err := limiter.Admit(t.Context(), "b", test.otherClass, test.otherBytes)
		require.NoError(t, err)
		lease, err := limiter.Admit(t.Context(), "a", Cheap, pageBytes)
		require.NoError(t, err)
		assert.Equal(t, test.expected, lease.Grow(limiter.GetMaxRequestBytes(), true), name)
	}
}

func TestLongestQueryCanReadTheLargestFileWhileOtherPagesHoldLittle(t *testing.T) {
	for otherBytes, expected := range map[int64]bool{pageBytes: true, 10 * pageBytes: false} {
		limiter := New(testMemoryLimit, nil)
		_, err := limiter.Admit(t.Context(), "b", Cheap, otherBytes)
		require.NoError(t, err)
		_, err = limiter.AdmitQuery(t.Context(), "a", testMemoryLimit)
		require.NoError(t, err)
		lease, err := limiter.Admit(t.Context(), "a", Export, pageBytes)
		require.NoError(t, err)
		assert.Equal(t, expected, lease.Grow(limiter.GetMaxRequestBytes(), true), "beside %d bytes", otherBytes)
		assert.False(t, lease.Grow(limiter.GetMaxRequestBytes(), true))
	}
}
