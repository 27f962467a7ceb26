package daemon

import (
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The write timeout measures the client's progress only if the kernel accepts little that the client has not read.
func TestWriteDoesNotRunFarAheadOfTheClient(t *testing.T) {
	writtenBytes := make(chan int, 1)
	connection := startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
		byteCount, _ := writer.Write(make([]byte, 16<<20))
		writtenBytes <- byteCount
	})()
	require.NoError(t, connection.(*net.TCPConn).SetReadBuffer(32<<10))
	_, err := io.WriteString(connection, "GET / HTTP/1.1\r\nHost: a\r\n\r\n")
	require.NoError(t, err)
	require.Less(t, <-writtenBytes, 512<<10)
}
