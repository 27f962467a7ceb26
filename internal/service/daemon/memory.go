package daemon

import (
	"os"
	"runtime/debug"
)

// executableBytes estimates the resident pages of the binary, which the Go runtime's limit does not count.
const executableBytes = 32 << 20

// minSpareBytes is what a process allocates during a collection, however small its heap is.
const minSpareBytes = 10 << 20

// garbagePercent lets the heap grow to five times the live heap.
const garbagePercent = 400

// TuneGarbageCollector lets the collector use the memory below memoryLimit. The live heap of a server is small
// and its allocation rate is high, so collecting at twice the live heap would run many times a second.
// GOGC and GOMEMLIMIT take precedence. See journal/decisions/request-path.md.
func TuneGarbageCollector(memoryLimit int64) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(computeRuntimeLimit(memoryLimit))
	}
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(garbagePercent)
	}
}

// computeRuntimeLimit leaves a sixteenth of memoryLimit, and at least minSpareBytes, for allocations made while a collection is running.
// The limiter keeps live memory below the result.
func computeRuntimeLimit(memoryLimit int64) int64 {
	return max(memoryLimit*3/8, memoryLimit-max(memoryLimit/16, minSpareBytes)-executableBytes)
}
