package admission

import (
	"time"

	"golang.org/x/sys/windows"
)

func readCPUTime() time.Duration {
	var creation, exit, kernel, user windows.Filetime
	// It fails only for an invalid handle.
	_ = windows.GetProcessTimes(windows.CurrentProcess(), &creation, &exit, &kernel, &user)
	// Nanoseconds subtracts an epoch, which a duration does not have.
	return time.Duration(kernel.Nanoseconds() + user.Nanoseconds() - 2*new(windows.Filetime).Nanoseconds())
}
