package gateway_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/site"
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

func TestGatewayServesABurstThatQueuesForLessThanTheTimeout(t *testing.T) {
	t.Parallel()
	entry := serveLocalSource(t, newSimulator(t, federation.Settings{"service_time": "50ms"}), mailFields+"limits: {max_concurrency: 4}")
	opened, err := loadGateway(t, "source_timeout: 10m", entry, io.Discard)
	require.NoError(t, err)
	body := encodeSiteRequest("mail", 1, func(request *site.Request) { request.Rank = 1 })
	replies := make([][]byte, 100)
	var clients sync.WaitGroup
	for index := range replies {
		clients.Go(func() { replies[index] = serveSiteRequest(t.Context(), opened, []byte(body)) })
	}
	clients.Wait()
	for _, reply := range replies {
		frames := readFrames(t, body, bytes.NewReader(reply))
		require.Nil(t, frames[len(frames)-1].End.Failure)
	}
}

func TestGatewayRefusesPagesThatQueueForASaturatedSource(t *testing.T) {
	t.Parallel()
	entry := serveLocalSource(t, newSimulator(t, federation.Settings{"service_time": "50ms"}), mailFields+"limits: {max_concurrency: 1}")
	opened, err := loadGateway(t, "source_timeout: 2s", entry, io.Discard)
	require.NoError(t, err)
	body := encodeSiteRequest("mail", 1, func(request *site.Request) { request.Rank = 1 })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer cancel()
	replies := make(chan []byte)
	for range 100 {
		clients.Go(func() {
			defer func() { _ = recover() }() // The handler aborts a request whose context has ended.
			for ctx.Err() == nil {
				select {
				case replies <- serveSiteRequest(ctx, opened, []byte(body)):
				case <-ctx.Done():
				}
			}
		})
	}
	for {
		select {
		case reply := <-replies:
			frames := readFrames(t, body, bytes.NewReader(reply))
			if failure := frames[len(frames)-1].End.Failure; failure != nil {
				// The first failures are the timeouts in the queue, from which the gateway infers the saturation.
				require.Equal(t, api.SourceRateLimited, failure.ToError().Code, failure.Detail)
				if failure.ToError().IsGatewaySaturation() {
					return
				}
			}
		case <-ctx.Done():
			require.FailNow(t, "no page was refused")
		}
	}
}
