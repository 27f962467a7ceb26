package rawconn

import (
	"crypto/tls"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// InspectPath returns the Path of socket, which may have TLS.
func InspectPath(socket net.Conn) (path Path) {
	if secured, hasTLS := socket.(*tls.Conn); hasTLS {
		socket = secured.NetConn()
	}
	inspectable, canInspect := socket.(syscall.Conn)
	if !canInspect {
		return path
	}
	if raw, err := inspectable.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails for a closed socket.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				path.MinRoundTrip = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond // Without a sample, Min_rtt is 2^32-1 and Rtt 0.
				path.HasLoss = info.Total_retrans > info.Dsack_dups || info.Rcv_ooopack > 0       // A duplicate was sent needlessly.
			}
		})
	}
	return path
}
