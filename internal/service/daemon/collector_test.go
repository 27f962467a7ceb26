package daemon

import (
	"log/slog"
	"net/http"
	"runtime"
	"runtime/debug"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestNewConnectionsWaitForTheCollectorAboveTheMemoryLimit(t *testing.T) {
	server := NewHTTPServer(http.NotFoundHandler(), nil, slog.New(slog.DiscardHandler))
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(1 << 20))
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for index := 0; index < 10_000 && after.NumForcedGC <= before.NumForcedGC; index++ {
		server.server.ConnState(fakeConnection{}, http.StateNew)
		runtime.ReadMemStats(&after)
	}
	assert.Greater(t, after.NumForcedGC, before.NumForcedGC)
}
