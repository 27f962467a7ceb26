package rawconn

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestHandshakeGivesARoundTrip(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	assert.Positive(t, InspectPath(tls.Client(Wrap(socket), &tls.Config{})).MinRoundTrip)
	require.NoError(t, socket.Close())
	assert.Zero(t, InspectPath(socket))
	assert.Zero(t, InspectPath(nil))
}
