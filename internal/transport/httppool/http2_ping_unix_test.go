//go:build unix

package httppool

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/testutil/loopback"
)

func TestConnectionWhoseReaderIsStalledIsNotSilent(t *testing.T) {
	listener := loopback.Listen(t)
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer socket.Close()
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	stalled := &http2Connection{socket: socket}
	require.True(t, stalled.isSilentSince(time.Now()))

	_, err = accepted.Write([]byte("ab"))
	require.NoError(t, err)
	_, err = socket.Read(make([]byte, 1)) // The other byte has arrived with this one.
	require.NoError(t, err)
	require.False(t, stalled.isSilentSince(time.Now()))
}
