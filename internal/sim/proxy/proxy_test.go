package proxy_test

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/link"
	"github.com/fedsearch/fedsearch/internal/sim/proxy"
)

func TestProxyForwardsAndCountsBehindALinkThatItsAdminSwitches(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "body") }))
	defer server.Close()
	var listeners [2]net.Listener
	for index := range listeners {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners[index] = listener
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := make(chan error, 1)
	go func() {
		result <- proxy.Serve(ctx, link.NewListener(listeners[0], link.Settings{RoundTrip: time.Hour}), listeners[1], server.Listener.Addr().String())
	}()
	client := admin.NewClient(listeners[1].Addr().String())
	require.NoError(t, client.SetLinkEnabled(ctx, false))
	settings, err := client.GetLink(ctx)
	require.NoError(t, err)
	require.Equal(t, link.Settings{Off: true, RoundTrip: time.Hour}, settings)

	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+listeners[0].Addr().String(), nil)
	require.NoError(t, err)
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	assert.Equal(t, "body", string(body))
	counters, err := client.GetCounters(ctx)
	require.NoError(t, err)
	assert.EqualValues(t, 1, counters.AcceptedConnections)
	cancel()
	assert.NoError(t, <-result)
}
