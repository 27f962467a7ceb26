//go:build unix

package rawconn

import (
	"net"
	"syscall"
)

// PeekInput reports, without waiting, whether a read of socket would return at once: bytes have arrived or it has
// ended. isKnown is false for a socket that cannot be inspected.
func PeekInput(socket net.Conn) (hasInput, isKnown bool) {
	if wrapped, isWrapped := socket.(interface{ hasInput() bool }); isWrapped {
		return wrapped.hasInput(), true
	}
	inspectable, canInspect := socket.(syscall.Conn)
	if !canInspect {
		return false, false
	}
	raw, err := inspectable.SyscallConn()
	if err != nil {
		return true, true
	}
	var peekErr error
	err = raw.Control(func(descriptor uintptr) {
		var buffer [1]byte
		_, _, peekErr = syscall.Recvfrom(int(descriptor), buffer[:], syscall.MSG_PEEK)
	})
	return err != nil || peekErr != syscall.EAGAIN, true
}
