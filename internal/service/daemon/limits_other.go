//go:build !unix

package daemon

import "math"

// DisableCoreDumps does nothing, because only Unix has a core dump limit.
func DisableCoreDumps() error { return nil }

// GetDescriptorLimit returns a number that stands for no limit.
func GetDescriptorLimit() int { return math.MaxInt32 }
