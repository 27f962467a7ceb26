package limiter

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestBurstOfGoroutinesLowersTheCapacityBeforeTheNextCollection(t *testing.T) {
	small, large := New(100<<20, nil), New(1000<<20, nil)
	small.adjustCapacity(11 << 20)
	large.adjustCapacity(11 << 20)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	done := make(chan struct{})
	defer close(done)
	for range 1024 {
		goroutines.Go(func() { <-done })
	}
	for limiter, expectedCapacity := range map[*Limiter]int{small: (45 - 24) << 20, large: 450 << 20} {
		_, err := limiter.Admit(t.Context(), "alice", Cheap, PageOverheadBytes)
		require.NoError(t, err)
		assert.InDelta(t, expectedCapacity, limiter.capacity, 2<<20)
	}
}

func TestCriticalLiveMemoryLowersTheCapacityInOneSample(t *testing.T) {
	limiter := New(100<<20, nil)
	limiter.adjustCapacity(70 << 20)
	assert.EqualValues(t, 10<<20, limiter.capacity)
}
