package daemon

import (
	"io"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// pipeListener accepts the connections of a channel.
type pipeListener struct {
	net.Listener
	connections chan net.Conn
	close       func()
}

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	l.close()
	return nil
}

func TestDrainClosesAnUnusedConnectionOnceItWouldGetNoReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client, accepted := net.Pipe()
		connections := make(chan net.Conn, 1)
		connections <- accepted
		listener := pipeListener{connections: connections, close: sync.OnceFunc(func() { close(connections) })}
		server := NewHTTPServer(http.NotFoundHandler(), nil, slog.New(slog.DiscardHandler))
		go func() { _ = server.Serve(t.Context(), listener) }()
		synctest.Wait()
		startTime := time.Now()
		drainErr := make(chan error)
		go func() { drainErr <- server.Drain(listener, 0, time.Second) }()
		_, err := client.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		assert.Equal(t, idleGracePeriod, time.Since(startTime))
		require.NoError(t, <-drainErr)
	})
}
