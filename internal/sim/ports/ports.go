package cluster

import (
	"cmp"
	"context"
	"net"
)

const anyPort = "127.0.0.1:0"

// portReservations keeps the kernel from giving a cluster's ports to anyone else, also while a process is down.
// It holds an accepted connection on each port but no listener, so a server that sets SO_REUSEADDR, as every Go
// server does, can still listen there.
type portReservations struct {
	connections []net.Conn
	// err is the first failure of reserveAddress.
	err error
}

// ReserveAddress returns a free address on the loopback interface, which stays reserved until release is called.
func ReserveAddress(ctx context.Context) (address string, release func(), err error) {
	var reservations portReservations
	address = reservations.reserveAddress(ctx, anyPort)
	return address, reservations.releaseAll, reservations.err
}

// reserveAddress returns address with its port resolved. After a failure it sets r.err and returns address.
func (r *portReservations) reserveAddress(ctx context.Context, address string) string {
	resolved, err := r.connectToSelf(ctx, address)
	r.err = cmp.Or(r.err, err)
	return cmp.Or(resolved, address)
}

func (r *portReservations) connectToSelf(ctx context.Context, address string) (resolved string, err error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return "", err
	}
	defer listener.Close()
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

func (r *portReservations) releaseAll() {
	for _, connection := range r.connections {
		_ = connection.Close()
	}
}
