//go:build connectors

package testserver

import (
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/link"
)

// Proxy puts an emulated wide-area link in front of a server.
type Proxy struct {
	*link.Listener
	// RoundTripCount counts the bursts of bytes that clients have sent. Pipelined commands are one burst.
	RoundTripCount atomic.Int64
}

// StartProxy forwards connections to the loopback address target until the test ends.
func StartProxy(t testing.TB, target string, settings link.Settings) *Proxy {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	proxy := &Proxy{Listener: link.NewListener(listener, settings)}
	t.Cleanup(func() { require.NoError(t, proxy.Close()) })
	go func() {
		for {
			client, err := proxy.Accept()
			if err != nil {
				// Connections would wait in the backlog from here on, as if the server hung.
				assert.ErrorIs(t, err, net.ErrClosed)
				return
			}
			go proxy.forwardConnection(t, client, target)
		}
	}()
	return proxy
}

// FormatListEntry returns entry, a source entry of server whose first line is its name, as an element of a list of sources that
// has name and is read through p.
func (p *Proxy) FormatListEntry(name string, server *Instance, entry string) string {
	_, entry, _ = strings.Cut(strings.ReplaceAll(strings.TrimSpace(entry), server.Address(), p.Addr().String()), "\n")
	return "- name: " + name + "\n  " + strings.ReplaceAll(entry, "\n", "\n  ") + "\n"
}

func (p *Proxy) forwardConnection(t testing.TB, client net.Conn, target string) {
	defer client.Close()
	server, err := new(net.Dialer).DialContext(t.Context(), "tcp", target)
	if err != nil {
		return
	}
	// A copy ends when either side closes, which the other side learns from its own connection.
	go func() {
		defer server.Close()
		_, _ = io.Copy(&countingWriter{Writer: server, proxy: p}, client)
	}()
	_, _ = io.Copy(client, server)
}

// countingWriter sees what a client sends. A write that follows the previous one within one round trip cannot
// depend on the reply to it.
type countingWriter struct {
	io.Writer
	proxy     *Proxy
	lastWrite time.Time
}

func (w *countingWriter) Write(data []byte) (int, error) {
	if time.Since(w.lastWrite) >= w.proxy.GetSettings().RoundTrip {
		w.proxy.RoundTripCount.Add(1)
	}
	w.lastWrite = time.Now()
	return w.Writer.Write(data)
}
