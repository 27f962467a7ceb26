package daemon

import (
	"os"
	"runtime/debug"
)

// executableBytes estimates the resident pages of the binary, which the Go runtime's limit does not count.
const executableBytes = 28 << 20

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

// computeRuntimeLimit leaves a sixteenth of memoryLimit for allocations made while a collection is running.
// The result stays above the share that live memory may reach.
func computeRuntimeLimit(memoryLimit int64) int64 {
	return max(memoryLimit*5/8, memoryLimit-memoryLimit/16-executableBytes)
}
