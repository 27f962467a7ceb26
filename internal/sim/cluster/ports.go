package cluster

import (
	"cmp"
	"context"
	"net"
)

const anyPort = "127.0.0.1:0"

// portReservations holds listeners until all addresses of a cluster are chosen, so that they are distinct.
type portReservations struct {
	listeners []net.Listener
	// err is the first failure of reserve.
	err error
}

// reserve returns address with its port resolved. After a failure it sets r.err and returns address unchanged.
func (r *portReservations) reserve(ctx context.Context, address string) string {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		r.err = cmp.Or(r.err, err)
		return address
	}
	r.listeners = append(r.listeners, listener)
	host, _, _ := net.SplitHostPort(address)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return net.JoinHostPort(host, port)
}

func (r *portReservations) release() {
	for _, listener := range r.listeners {
		_ = listener.Close()
	}
}
