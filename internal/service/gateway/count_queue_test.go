package gateway_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

func TestCountThatWaitsForTheLimitsHasAHeartbeat(t *testing.T) {
	t.Parallel()
	for _, failsCount := range []bool{false, true} {
		simulator := newSimulator(t, federation.Settings{"row_count": 3})
		slotTaken, signalSlotTaken := context.WithCancel(t.Context())
		t.Cleanup(signalSlotTaken)
		heartbeat, signalHeartbeat := context.WithTimeout(t.Context(), 30*time.Second)
		t.Cleanup(signalHeartbeat)
		remote := startGateway(t, "source_timeout: 1m", serveLocalSource(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			signalSlotTaken()
			<-heartbeat.Done()
			if failsCount && strings.HasSuffix(request.URL.Path, "/count") {
				writer.WriteHeader(http.StatusBadGateway)
				return
			}
			simulator.ServeHTTP(writer, request)
		}), "count: true\nlimits: {max_concurrency: 1}\n"+mailFields))
		connector := openConnector(t, remote.entry)
		pageErr := make(chan error, 1)
		go func() {
			_, _, err := conformance.FetchRows(t.Context(), connector, source.PageRequest{})
			pageErr <- err
		}()
		<-slotTaken.Done()
		body := encodeSiteRequest("mail", 1, func(request *site.Request) { request.Streams[0].CountMode = site.CountMatches })
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, remote.url+"/_site", strings.NewReader(body))
		require.NoError(t, err)
		response, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, err)
		signalHeartbeat()
		frame := readFrames(t, body, response.Body)[0]
		require.NoError(t, response.Body.Close())
		count, err := connector.(source.Counter).CountRows(t.Context(), query.NewConstant(true))
		if failsCount {
			assert.Equal(t, api.SourceUnreachable, frame.End.Failure.Code)
			assert.True(t, httpsource.HasCode(err, api.SourceUnreachable), "%v", err)
		} else {
			require.NoError(t, err)
			assert.Equal(t, api.HitCount{Count: 3, Exact: true}, count)
			assert.Equal(t, &count, frame.HitCount)
		}
		require.ErrorIs(t, heartbeat.Err(), context.Canceled, "a byte arrives while the page holds the only slot")
		require.NoError(t, <-pageErr)
	}
}
