//go:build unix

package daemon

import (
	"math"
	"os"
	"syscall"
)

// DisableCoreDumps keeps the rows in memory from reaching a disk after a crash.
func DisableCoreDumps() error {
	// Linux ignores the limit when core_pattern is a pipe. The filter then leaves all memory out of the dump.
	// Other systems have no such file.
	_ = os.WriteFile("/proc/self/coredump_filter", []byte("0"), 0)
	return syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{})
}

// GetDescriptorLimit returns the soft limit, which the Go runtime has raised to the hard one.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // It fails only for an invalid argument.
	return int(min(limit.Cur, math.MaxInt32))
}
