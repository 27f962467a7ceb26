package rawconn

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// InspectPath returns the Path of socket, which may be a layer such as TLS.
func InspectPath(socket net.Conn) (path Path) {
	if layered, isLayered := socket.(interface{ NetConn() net.Conn }); isLayered {
		return InspectPath(layered.NetConn())
	}
	inspectable, canInspect := socket.(syscall.Conn)
	if !canInspect {
		return path
	}
	if raw, err := inspectable.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails for a closed socket.
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				path.MinRoundTrip = time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond // Without a sample, Min_rtt is 2^32-1 and Rtt 0.
				// The peer reports a packet that was sent again needlessly as a duplicate.
				path.SentCount, path.LostCount = int64(info.Data_segs_out), int64(info.Total_retrans)-int64(info.Dsack_dups)
				path.HasLoss = path.LostCount > 0 || info.Rcv_ooopack > 0
			}
		})
	}
	return path
}
