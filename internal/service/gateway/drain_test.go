package gateway_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/service/gateway"
	"github.com/fedsearch/fedsearch/internal/source"
)

// slowSource sends 15 empty replies, each after 3 seconds.
type slowSource struct{}

func (slowSource) Capabilities() source.Capabilities {
	return source.Capabilities{MaxPageSize: 10, MaxCursorBytes: 20, MaxRowBytes: 100}
}

func (slowSource) FetchPage(_ context.Context, request source.PageRequest, _ func(*source.Row) error) (source.Cursor, error) {
	time.Sleep(3 * time.Second)
	return source.Cursor{Value: request.Cursor.Value + "x", Valid: len(request.Cursor.Value) < 14}, nil
}

func (slowSource) Close() error { return nil }

// pipeListener accepts the connections of a channel until that is closed.
type pipeListener struct {
	connections chan net.Conn
	closing     sync.Once
}

func (l *pipeListener) Accept() (net.Conn, error) {
	if connection, isOpen := <-l.connections; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l *pipeListener) Close() error {
	l.closing.Do(func() { close(l.connections) })
	return nil
}

func (*pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestDrainFinishesAReplyThatExceedsTheSourceTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		settings, err := config.LoadGateway(writeFile(t, "gateway.yaml", "sources: [{name: a, type: slow, hedging: off}]"))
		require.NoError(t, err)
		opened, err := gateway.New(settings, func(*config.Source, source.Environment) (source.Connector, error) { return slowSource{}, nil }, "", io.Discard)
		require.NoError(t, err)
		clientEnd, serverEnd := net.Pipe()
		listener, result := &pipeListener{connections: make(chan net.Conn, 1)}, make(chan error, 1)
		listener.connections <- serverEnd
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		go func() { result <- opened.Serve(ctx, listener) }()

		transport := &http.Transport{DisableKeepAlives: true, DialContext: func(context.Context, string, string) (net.Conn, error) { return clientEnd, nil }}
		body := encodeSiteRequest("a", 1, nil)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://localhost/_site", strings.NewReader(body))
		require.NoError(t, err)
		response, err := transport.RoundTrip(request)
		require.NoError(t, err)
		defer response.Body.Close()
		frames := readFrames(t, body, response.Body)
		last := frames[len(frames)-1]
		assert.Equal(t, &site.StreamEnd{}, last.End)
		assert.True(t, last.Batch.IsLast)
		assert.NoError(t, <-result)
	})
}
