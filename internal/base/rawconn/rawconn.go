// Package rawconn reads and writes TCP sockets without notifying the Go scheduler of each system call.
//
// The scheduler assumes that any system call may block: it wakes its monitor thread, which polls every 20 µs and
// hands the caller's processor to another thread. A call on a non-blocking socket never blocks, and on a node that
// is mostly waiting for replies those wake-ups take a tenth of the CPU time. journal/decisions/roofline.md has the measurements.
package rawconn

import "net"

type listener struct{ net.Listener }

// WrapListener returns a listener that applies Wrap to each connection that it accepts.
func WrapListener(inner net.Listener) net.Listener { return listener{inner} }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(accepted), nil
}
