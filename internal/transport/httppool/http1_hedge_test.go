package httppool

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// fakeHedger is the monitor of a hedge if startHedge is nil.
type fakeHedger struct {
	source.Monitor
	startHedge func()
}

func (h fakeHedger) CanHedgeSlowStart() bool { return h.startHedge != nil }

func (h fakeHedger) HedgeSlowStart() { h.startHedge() }

func (h fakeHedger) IsSlowStartHedge() bool { return h.startHedge == nil }

func attachHedger(ctx context.Context, startHedge func()) context.Context {
	return source.WithMonitor(ctx, fakeHedger{source.GetMonitor(ctx), startHedge})
}

// runHedgedArrivals returns the latencies of 2,000 requests to server at 25 a second, after 100 others, and the hedges of all.
func runHedgedArrivals(ctx context.Context, server *modelServer) (_ []time.Duration, hedgeCount int64) {
	var hedges sync.WaitGroup
	var startedCount atomic.Int64
	latencies := runArrivals(2100, 25, func(replyBytes int) time.Duration {
		startTime := time.Now()
		latencies := make(chan time.Duration, 2)
		fetch := func(startHedge func()) {
			server.fetchReply(attachHedger(ctx, startHedge), 50_000, replyBytes)
			latencies <- time.Since(startTime)
		}
		fetch(func() {
			startedCount.Add(1)
			hedges.Go(func() { fetch(nil) })
		})
		return <-latencies
	})[100:]
	hedges.Wait()
	return latencies, startedCount.Load()
}

func TestHedgesHideTheSlowStartOfFurtherConnections(t *testing.T) {
	for _, hasNoWindows := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			server := newModelServer(64)
			server.hasNoWindows = hasNoWindows
			latencies, hedgeCount := runHedgedArrivals(t.Context(), server)
			assert.Less(t, countAbove(latencies, modelRoundTrip*22/10), len(latencies)/200)
			assert.Less(t, hedgeCount, int64(len(latencies)*15/100))
			assert.Equal(t, hasNoWindows, hedgeCount == 0)
		})
	}
}

func TestLinkWithoutSpareBandwidthGetsFewHedges(t *testing.T) {
	for bytesPerSecond, isSaturated := range map[int]bool{1_500_000: true, 12_500_000: false} {
		synctest.Test(t, func(t *testing.T) {
			server := newModelServer(256)
			server.bytesPerSecond = bytesPerSecond
			latencies, hedgeCount := runHedgedArrivals(t.Context(), server)
			assert.Equal(t, isSaturated, hedgeCount < int64(len(latencies)/100), "%d hedges at %d bytes/s", hedgeCount, bytesPerSecond)
		})
	}
}

func TestRequestThatIsCancelledWhileItWaitsForAWindowTakesNoConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newModelServer(4).pool
		pool.roundTrip.add(modelRoundTrip)
		pool.replies.slowStartDuration = modelRoundTrip
		pool.bulkBusy = []*connection{{transfer: transfer{nextWindowBytes: 100_000, endTime: time.Now()}}}
		ctx, cancel := context.WithTimeout(network.MarkBulkBytes(t.Context(), 50_000), time.Millisecond)
		defer cancel()
		_, err := pool.acquire(ctx, true)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		assert.Len(t, pool.idle, 4)
	})
}

func TestReplyThatLosesToItsHedgeKeepsItsConnection(t *testing.T) {
	for _, p := range http1Protocols {
		for _, isChunked := range []bool{false, true} {
			f := newFixture(t, p, 0, 1)
			f.intercept.Store(new(func(writer http.ResponseWriter, _ *http.Request) bool {
				if !isChunked {
					writer.Header().Set("Content-Length", strconv.Itoa(3))
				}
				for range 2 {
					_, _ = writer.Write([]byte("x"))
					writer.(http.Flusher).Flush()
					<-f.resume
				}
				_, _ = writer.Write([]byte("x"))
				return true
			}))
			f.http1.roundTrip.add(time.Minute)
			f.http1.replies.slowStartDuration = time.Minute
			f.http1.bulkBusy = []*connection{{transfer: transfer{nextWindowBytes: 100_000, endTime: time.Now().Add(time.Minute)}}}
			ctx, cancel := context.WithCancel(t.Context())
			hedged := make(chan struct{})
			//nolint:bodyclose // It is closed below, after its reader has ended.
			response, err := f.Send(attachHedger(network.MarkBulkBytes(ctx, 50_000), func() { close(hedged) }), &Request{Method: http.MethodGet, URL: f.url})
			require.NoError(t, err)
			<-hedged

			ended := make(chan error)
			go func() {
				_, err := io.ReadAll(response.Body)
				ended <- err
			}()
			cancel()
			time.Sleep(4 * interruptGrace)
			waitUntil(t, response.Body.(*meteredBody).ReadCloser.(*responseBody).connection.isCancelled.Load)
			f.resume <- struct{}{}
			require.ErrorIs(t, <-ended, context.Canceled)
			require.NoError(t, response.Body.Close())
			f.resume <- struct{}{}
			f.intercept.Store(nil)
			f.assertEcho(t, "next")
			assert.EqualValues(t, 1, f.acceptCount.Load())
		}
	}
}
