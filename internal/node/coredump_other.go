//go:build !unix

package node

// disableCoreDumps does nothing, because only Unix has a core dump limit.
func disableCoreDumps() error { return nil }
