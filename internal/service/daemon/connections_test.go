package daemon

import (
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

type fakeConnection struct {
	net.Conn
	name string
}

func TestOldestIdleConnectionsAreEvicted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newConnectionTable()
		table.softLimit, table.hardLimit = 2, 3
		record := func(name string, state http.ConnState) (evictedNames string) {
			for _, connection := range table.recordState(fakeConnection{name: name}, state) {
				evictedNames += connection.(fakeConnection).name
			}
			return evictedNames
		}
		assert.Empty(t, record("a", http.StateNew)+record("a", http.StateActive)+record("b", http.StateNew)+record("c", http.StateNew))
		assert.Equal(t, "b", record("d", http.StateNew), "above the hard limit, a recent connection goes")
		assert.Empty(t, record("b", http.StateIdle)+record("b", http.StateClosed))
		time.Sleep(minIdleAge)
		assert.Equal(t, "cd", record("e", http.StateNew))
		assert.Empty(t, record("e", http.StateActive)+record("f", http.StateNew)+record("f", http.StateActive))
		assert.Equal(t, "g", record("g", http.StateNew), "no request in flight is cut")
		assert.Empty(t, record("a", http.StateClosed)+record("e", http.StateHijacked))
		assert.Equal(t, 1, table.countConnections())
	})
}

func TestBusyConnectionsAreBoundedByMemory(t *testing.T) {
	const memoryLimit = 64 << 20
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(memoryLimit))
	table := newConnectionTable()
	for index := range 5000 {
		connection := fakeConnection{name: strconv.Itoa(index)}
		table.recordState(connection, http.StateNew)
		table.recordState(connection, http.StateActive)
	}
	assert.Less(t, table.countConnections(), memoryLimit/(48<<10))
}

func TestEveryProtocolReportsItsRequests(t *testing.T) {
	certificateHolder := httptest.NewTLSServer(nil)
	defer certificateHolder.Close()
	for scheme, setProtocols := range map[string][]func(*http.Protocols, bool){
		"http":  {(*http.Protocols).SetHTTP1, (*http.Protocols).SetUnencryptedHTTP2},
		"https": {(*http.Protocols).SetHTTP1, (*http.Protocols).SetHTTP2},
	} {
		for _, setProtocol := range setProtocols {
			var server *HTTPServer
			countIdle := func() int {
				server.connections.mutex.Lock()
				defer server.connections.mutex.Unlock()
				return server.connections.idle.Len()
			}
			var tlsConfig *tls.Config
			if scheme == "https" {
				tlsConfig = &tls.Config{Certificates: certificateHolder.TLS.Certificates}
			}
			server = NewHTTPServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				assert.Zero(t, countIdle(), "%s %s", scheme, request.Proto)
			}), tlsConfig, slog.New(slog.DiscardHandler))
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			defer server.server.Close()
			go func() { _ = server.Serve(t.Context(), listener) }()

			transport := certificateHolder.Client().Transport.(*http.Transport).Clone()
			transport.Protocols = new(http.Protocols)
			setProtocol(transport.Protocols, true)
			response, err := (&http.Client{Transport: transport}).Get(scheme + "://" + listener.Addr().String())
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Eventually(t, func() bool { return countIdle() == 1 }, time.Minute, time.Millisecond, "%s %s", scheme, response.Proto)
		}
	}
}
