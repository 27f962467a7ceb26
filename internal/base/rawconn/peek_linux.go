package rawconn

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

const canPeek = true

func hasInput(descriptor uintptr) bool {
	var buffer byte
	//nolint:gosec // The pointer is converted within the call's arguments, as package unsafe requires.
	_, _, errno := syscall.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&buffer)), 1, syscall.MSG_PEEK, 0, 0)
	return errno != syscall.EAGAIN
}
