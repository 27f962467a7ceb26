// Package ports keeps the kernel from giving a server's port to anyone else, also while the server is down.
package ports

import (
	"cmp"
	"context"
	"net"
	"slices"
	"syscall"
)

// AnyLoopbackAddress asks for a free port on the loopback interface.
const AnyLoopbackAddress = "127.0.0.1:0"

// Reservations holds an accepted connection on each port but no listener, so a server that sets SO_REUSEADDR, as every Go
// server does, can still listen there.
type Reservations struct {
	// Err is the first failure of ReserveAddress.
	Err error

	connections []net.Conn
}

// ReserveAddress returns address with its port resolved. After a failure it sets r.Err and returns address.
func (r *Reservations) ReserveAddress(ctx context.Context, address string) string {
	resolved, err := r.connectToSelf(ctx, address)
	r.Err = cmp.Or(r.Err, err)
	return cmp.Or(resolved, address)
}

func (r *Reservations) connectToSelf(ctx context.Context, address string) (resolved string, err error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return "", err
	}
	defer closeListener(listener.(*net.TCPListener))
	client, err := new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	if err != nil {
		return "", err
	}
	r.connections = append(r.connections, client)
	server, err := listener.Accept()
	if err != nil {
		return "", err
	}
	r.connections = append(r.connections, server)
	return listener.Addr().String(), nil
}

// closeListener also stops the copies of listener that child processes hold between fork and exec. While such a copy
// listens, a server on that port fails with EADDRINUSE.
func closeListener(listener *net.TCPListener) {
	if socket, err := listener.SyscallConn(); err == nil {
		// Only Linux can shut a listening socket down.
		_ = socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RDWR) })
	}
	_ = listener.Close()
}

// ReleaseAll closes the accepted end of each connection first. That leaves the port in TIME_WAIT, so a client's last
// attempts to connect reach no other server.
func (r *Reservations) ReleaseAll() {
	for _, connection := range slices.Backward(r.connections) {
		_ = connection.Close()
	}
}
