package gateway_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

func TestOverloadedGatewayNamesNoSource(t *testing.T) {
	t.Parallel()
	running := startGateway(t, "memory_limit: 64MiB", serveLocalSource(t, newSimulator(t, federation.Settings{}), mailFields))
	// A stalled upload of unknown length takes the whole budget for large bodies.
	body, upload := io.Pipe()
	go running.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "http://localhost/mail/describe", body))
	_, err := upload.Write(make([]byte, 1<<20))
	require.NoError(t, err)

	current := newWalk(newEngine(t, running.entry), "-custodian:"+strings.Repeat("x", 20_000), "", 10)
	err = current.readPage(t.Context())
	require.NoError(t, upload.Close())
	var problem *api.Problem
	require.ErrorAs(t, err, &problem)
	assert.Equal(t, api.CodeOverloaded, problem.Code)
	assert.Empty(t, problem.Sources)
	assert.Positive(t, problem.RetryAfterSeconds)

	require.NoError(t, current.readPage(t.Context()))
	assert.Len(t, current.rows, 10)
}
