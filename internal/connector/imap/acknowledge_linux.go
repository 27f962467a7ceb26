package imap

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// acknowledgingSocket turns off delayed acknowledgements, which Linux turns on again by itself. Cyrus writes each
// response separately under Nagle's algorithm, so it would otherwise wait 40 ms in every pipeline.
type acknowledgingSocket struct {
	net.Conn
	raw syscall.RawConn
}

func disableDelayedAcknowledgements(socket net.Conn) net.Conn {
	if tcp, isTCP := socket.(*net.TCPConn); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			return acknowledgingSocket{socket, raw}
		}
	}
	return socket
}

func (s acknowledgingSocket) Read(buffer []byte) (int, error) {
	// A failure only costs time, or shows in the read.
	_ = s.raw.Control(func(descriptor uintptr) {
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_QUICKACK, 1)
	})
	return s.Conn.Read(buffer)
}
