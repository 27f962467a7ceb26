package ports

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClosedListenerFreesItsPortWhileACopyIsOpen(t *testing.T) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	address := listener.Addr().String()
	client, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	defer client.Close()
	reservation, err := listener.Accept()
	require.NoError(t, err)
	defer reservation.Close()
	inheritedCopy, err := listener.File()
	require.NoError(t, err)
	defer inheritedCopy.Close()

	closeListener(listener)
	server, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	require.NoError(t, err)
	require.NoError(t, server.Close())
}
