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

func TestHedgesHideTheSlowStartOfFurtherConnections(t *testing.T) {
	for _, hasNoWindows := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			server := newModelServer(64)
			server.hasNoWindows = hasNoWindows
			var hedges sync.WaitGroup
			var hedgeCount atomic.Int64
			latencies := runArrivals(2100, 25, func(replyBytes int) time.Duration {
				startTime := time.Now()
				latencies := make(chan time.Duration, 2)
				fetch := func(startHedge func()) {
					server.fetchReply(attachHedger(t.Context(), startHedge), 50_000, replyBytes)
					latencies <- time.Since(startTime)
				}
				fetch(func() {
					hedgeCount.Add(1)
					hedges.Go(func() { fetch(nil) })
				})
				return <-latencies
			})[100:]
			hedges.Wait()
			assert.Less(t, countAbove(latencies, modelRoundTrip*22/10), len(latencies)/200)
			assert.Less(t, hedgeCount.Load(), int64(len(latencies)*15/100))
			assert.Equal(t, hasNoWindows, hedgeCount.Load() == 0)
		})
	}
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
