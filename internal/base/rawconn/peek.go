package rawconn

import (
	"net"
	"syscall"
)

// PeekInput reports, without waiting, whether a read of socket would return at once: bytes have arrived or it has
// ended. isKnown is false for a socket that cannot be inspected.
func PeekInput(socket net.Conn) (isReadable, isKnown bool) {
	inspectable, canInspect := socket.(syscall.Conn)
	if !canInspect || !canPeek {
		return false, false
	}
	raw, err := inspectable.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) { isReadable = hasInput(descriptor) })
	}
	return err != nil || isReadable, true
}
