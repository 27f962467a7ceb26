package daemon

import (
	"bufio"
	"context"
	"io"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startServer serves handler on a loopback port, and returns a function that connects to it.
func startServer(t *testing.T, handler http.HandlerFunc) (dial func() net.Conn) {
	t.Helper()
	server := NewHTTPServer(handler, nil, slog.New(slog.DiscardHandler))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	isServing := make(chan struct{})
	server.server.BaseContext = func(net.Listener) context.Context {
		close(isServing)
		return t.Context()
	}
	go func() { _ = server.Serve(t.Context(), listener) }()
	<-isServing
	t.Cleanup(func() { _ = server.server.Close() })
	return func() net.Conn {
		connection, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		return connection
	}
}

func respondAndBlock(writer http.ResponseWriter, request *http.Request) {
	_ = http.NewResponseController(writer).Flush()
	<-request.Context().Done()
}

func TestLargeHeadersShareABudget(t *testing.T) {
	const memoryLimit, cookieBytes = 64 << 20, 60 << 10
	runtime.GC()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(memoryLimit))
	dial := startServer(t, respondAndBlock)
	isServed := func(connection net.Conn, cookieBytes int) bool {
		_, _ = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: a\r\nCookie: "+strings.Repeat("a", cookieBytes)+"\r\n\r\n")
		statusLine, _ := bufio.NewReader(connection).ReadString('\n')
		return statusLine == "HTTP/1.1 200 OK\r\n"
	}
	var served []net.Conn
	for connection := dial(); isServed(connection, cookieBytes); connection = dial() {
		served = append(served, connection)
		require.Less(t, len(served)*cookieBytes, memoryLimit/8)
	}
	require.Greater(t, len(served)*cookieBytes, memoryLimit/32)
	require.True(t, isServed(dial(), 8<<10))

	require.NoError(t, served[0].Close())
	require.Eventually(t, func() bool { return isServed(dial(), cookieBytes) }, time.Minute, 10*time.Millisecond)
}

func TestOnlyShortHeadersAreReadWhileMemoryIsExhausted(t *testing.T) {
	dial := startServer(t, respondAndBlock)
	readStatusLine := func(fieldCount int) string {
		connection := dial()
		_, _ = io.WriteString(connection, "GET / HTTP/1.1\r\nHost: a\r\n"+strings.Repeat("A: b\r\n", fieldCount)+"\r\n")
		statusLine, _ := bufio.NewReader(connection).ReadString('\n')
		return statusLine
	}
	for range minLongHeaderCount - 1 {
		require.Contains(t, readStatusLine(500), "200 OK")
	}

	live := make([]byte, 64<<20)
	defer runtime.KeepAlive(live)
	runtime.GC()
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(int64(len(live))))
	require.Contains(t, readStatusLine(2000), "200 OK")
	require.Empty(t, readStatusLine(2000))
	require.Contains(t, readStatusLine(20), "200 OK")
}
