// Package loopback gives addresses to tests that stop a server while its clients run. The kernel may give an unreserved port
// to another test's server, which then receives those clients' requests.
package loopback

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/ports"
)

// ReserveAddress returns an address that belongs to the test until it ends. It refuses connections unless the test listens on it.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	var reservations ports.Reservations
	t.Cleanup(reservations.ReleaseAll)
	address := reservations.ReserveAddress(t.Context(), ports.AnyLoopbackAddress)
	require.NoError(t, reservations.Err)
	return address
}

// Listen listens on an address from ReserveAddress. The caller closes the listener.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", ReserveAddress(t))
	require.NoError(t, err)
	return listener
}
