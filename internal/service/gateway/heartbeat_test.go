package gateway_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

// fetchAfterHeartbeat reads one reply of a gateway whose source serves one request, and passes the others to handler once the
// gateway has sent a heartbeat.
func fetchAfterHeartbeat(t *testing.T, simulator, handler http.Handler) ([]conformance.Row, error) {
	var requestCount atomic.Int64
	heartbeat, signalHeartbeat := context.WithCancel(t.Context())
	defer signalHeartbeat()
	remote := startGateway(t, "source_timeout: 1m", serveLocalSource(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestNumber := requestCount.Add(1)
		if requestNumber == 1 {
			simulator.ServeHTTP(writer, request)
			return
		}
		<-heartbeat.Done()
		handler.ServeHTTP(writer, request)
	}), "hedging: off\n"+mailFields))

	target, err := url.Parse(remote.url)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(response *http.Response) error {
		if !strings.HasPrefix(response.Request.URL.Path, "/_site") { // A client of the previous owner of the port can still call it.
			return nil
		}
		defer signalHeartbeat()
		heartbeatFrame, start := site.AppendFrame(nil, &site.Frame{}, false), []byte{}
		var err error
		for err == nil && !bytes.HasSuffix(start, heartbeatFrame) {
			start = append(start, 0)
			_, err = io.ReadFull(response.Body, start[len(start)-1:])
		}
		response.Body = struct {
			io.Reader
			io.Closer
		}{io.MultiReader(bytes.NewReader(start), response.Body), response.Body}
		return err
	}
	observer := httptest.NewServer(proxy)
	t.Cleanup(observer.Close)
	rows, _, err := conformance.FetchRows(t.Context(), openConnector(t, strings.Replace(remote.entry, remote.url, observer.URL, 1)), source.PageRequest{Limit: 300})
	return rows, err
}

func TestSlowReplyFollowsAHeartbeat(t *testing.T) {
	t.Parallel()
	simulator := newSimulator(t, federation.Settings{"row_count": 300})
	rows, err := fetchAfterHeartbeat(t, simulator, simulator)
	require.NoError(t, err)
	assert.Len(t, rows, 300)
}

func TestFailureAfterAHeartbeatKeepsItsCode(t *testing.T) {
	t.Parallel()
	_, err := fetchAfterHeartbeat(t, newSimulator(t, federation.Settings{}), http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Retry-After", "3600")
		writer.WriteHeader(http.StatusTooManyRequests)
	}))
	var failure *source.Error
	require.ErrorAs(t, err, &failure)
	assert.Equal(t, api.SourceRateLimited, failure.Code)
	assert.Greater(t, failure.RetryAfter, time.Second)
}

func TestRequestThatWaitsForTheLimitsHasAHeartbeat(t *testing.T) {
	t.Parallel()
	simulator := newSimulator(t, federation.Settings{"row_count": 3})
	slotTaken, signalSlotTaken := context.WithCancel(t.Context())
	defer signalSlotTaken()
	heartbeat, signalHeartbeat := context.WithTimeout(t.Context(), 30*time.Second)
	defer signalHeartbeat()
	remote := startGateway(t, "source_timeout: 1m", serveLocalSource(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		signalSlotTaken()
		<-heartbeat.Done()
		simulator.ServeHTTP(writer, request)
	}), "limits: {max_concurrency: 1}\n"+mailFields))
	connector := openConnector(t, remote.entry)
	firstErr := make(chan error, 1)
	go func() {
		_, _, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{})
		firstErr <- err
	}()
	<-slotTaken.Done()
	body := encodeSiteRequest("mail", 3, nil)
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, remote.url+"/_site", strings.NewReader(body))
	require.NoError(t, err)
	response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	signalHeartbeat()
	assert.Len(t, readFrames(t, body, response.Body)[0].Batch.Matches, 3)
	require.ErrorIs(t, heartbeat.Err(), context.Canceled, "a byte arrives while the first request holds the only slot")
	require.NoError(t, <-firstErr)
}
