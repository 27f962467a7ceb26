package node_test

import (
	"crypto/tls"
	"fmt"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// startWithSlowHandshake returns a ready node whose source calls wait during each TLS handshake.
func startWithSlowHandshake(t *testing.T, wait func()) {
	t.Helper()
	server := httptest.NewUnstartedServer(nil)
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		wait()
		return nil, nil //nolint:nilnil // nil keeps the server's configuration.
	}}
	server.StartTLS()
	t.Cleanup(server.Close)
	entry := fmt.Sprintf("{name: a, type: native, url: '%s', fields: {text: {type: text}}}", server.URL)
	newProcess(t, authNone+"source_timeout: 5m\nsources: ["+entry+"]\n").start()
}

func TestNodeIsReadyOnlyAfterItsHandshakes(t *testing.T) {
	t.Parallel()
	var hasHandshakeEnded atomic.Bool
	startWithSlowHandshake(t, func() {
		time.Sleep(time.Second)
		hasHandshakeEnded.Store(true)
	})
	assert.True(t, hasHandshakeEnded.Load())
}

func TestSilentSourceKeepsNoNodeOutOfService(t *testing.T) {
	t.Parallel()
	var hasHandshakeStarted atomic.Bool
	startWithSlowHandshake(t, func() {
		hasHandshakeStarted.Store(true)
		<-t.Context().Done()
	})
	assert.True(t, hasHandshakeStarted.Load())
}
