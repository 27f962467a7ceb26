package heapgate

import (
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/assert"
)

func countForcedCollections(allocatedBytes int64) uint32 {
	var before, after runtime.MemStats
	var gate collectorGate
	runtime.ReadMemStats(&before)
	for range allocatedBytes / 1024 {
		gate.wait(1024)
	}
	runtime.ReadMemStats(&after)
	return after.NumForcedGC - before.NumForcedGC
}

func TestAllocationWaitsForACollectionOnlyAboveTheRuntimeLimit(t *testing.T) {
	live := make([]byte, 64<<20)
	defer runtime.KeepAlive(live)
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 40))
	assert.Zero(t, countForcedCollections(4*heapCheckBytes))
	debug.SetMemoryLimit(int64(len(live)))
	assert.EqualValues(t, 1, countForcedCollections(4*heapCheckBytes))
}
