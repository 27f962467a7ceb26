package daemon

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes is well below what a client must read within a write timeout.
const maxUnsentBytes = 64 << 10

// limitUnsentBytes makes a write return when the client has read about as much as was written. By default Linux wakes a writer
// only when a third of a send buffer of up to 4 MiB is free, so a steady slow client would miss the write deadline.
// Bytes in flight are not limited. Accepted sockets inherit the option.
func limitUnsentBytes(listener net.Listener) {
	socket, isSocket := listener.(syscall.Conn)
	if !isSocket {
		return
	}
	if raw, err := socket.SyscallConn(); err == nil {
		// A kernel without the option can still serve.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}
