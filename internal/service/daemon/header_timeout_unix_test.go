//go:build unix

package daemon

import (
	"bufio"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/rawconn"
)

// pausedConnection imitates a process that is paused until the header's deadline, before the read at pausedReadIndex.
type pausedConnection struct {
	*net.TCPConn
	pausedReadIndex int64
	readCount       atomic.Int64
}

func (c *pausedConnection) Read(buffer []byte) (int, error) {
	if c.readCount.Add(1)-1 == c.pausedReadIndex {
		_ = c.SetReadDeadline(time.Unix(1, 0))
		return 0, os.ErrDeadlineExceeded
	}
	return c.TCPConn.Read(buffer)
}

type pausedListener struct {
	net.Listener
	pausedReadIndex int64
}

// Accept returns a connection whose request has arrived.
func (l pausedListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for hasInput := false; !hasInput; time.Sleep(time.Millisecond) {
		hasInput, _ = rawconn.PeekInput(accepted)
	}
	return &pausedConnection{TCPConn: accepted.(*net.TCPConn), pausedReadIndex: l.pausedReadIndex}, nil
}

func sendToPausedServer(t *testing.T, pausedReadIndex int64, request string) (statusLine string) {
	t.Helper()
	server := NewHTTPServer(http.HandlerFunc(respondAndBlock), nil, slog.New(slog.DiscardHandler))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(t.Context(), pausedListener{listener, pausedReadIndex}) }()
	defer server.server.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, request)
	require.NoError(t, err)
	statusLine, _ = bufio.NewReader(connection).ReadString('\n')
	return statusLine
}

func TestHeaderThatArrivedDuringAPauseIsServed(t *testing.T) {
	for readIndex := range int64(2) {
		assert.Equal(t, "HTTP/1.1 200 OK\r\n", sendToPausedServer(t, readIndex, "GET /v1/sources HTTP/1.1\r\nHost: a\r\n\r\n"), "read %d", readIndex)
	}
}

func TestIncompleteHeaderIsClosedWithoutAStatusAtItsTimeout(t *testing.T) {
	assert.Empty(t, sendToPausedServer(t, 1, "GET /v1"))
}
