package httppool

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/transport/network"
)

const (
	modelRoundTrip = 230 * time.Millisecond
	packetBytes    = 1448
)

// modelServer counts packets as a Linux sender does, on the connections of a pool that has no sockets. It runs in a synctest bubble.
type modelServer struct {
	pool *http1Pool
	// hasNoWindows makes each reply take one round trip and transferDuration.
	hasNoWindows     bool
	transferDuration time.Duration
	// bytesPerSecond, unless 0, is the bandwidth that all replies share. The link is busy until linkIdleTime.
	bytesPerSecond int

	mutex                   sync.Mutex
	linkIdleTime            time.Time
	packetCountByConnection map[*connection]int
	sendTimeByConnection    map[*connection]time.Time
}

func newModelServer(connectionCount int) *modelServer {
	pool := newHTTP1Pool(Options{MaxConnections: connectionCount}, nil)
	for range connectionCount {
		pool.idle = append(pool.idle, &connection{pool: pool})
	}
	pool.openCount = connectionCount
	return &modelServer{pool: pool, packetCountByConnection: map[*connection]int{}, sendTimeByConnection: map[*connection]time.Time{}}
}

func (s *modelServer) computeBodyDuration(c *connection, replyBytes int) (bodyDuration time.Duration) {
	if s.hasNoWindows {
		return s.transferDuration
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	const initialCount = 10
	window, replyCount := s.packetCountByConnection[c], replyBytes/packetBytes+1
	for idleTime := time.Since(s.sendTimeByConnection[c]); window > initialCount && idleTime > modelRoundTrip+minRetransmissionTimeout; window /= 2 {
		idleTime -= modelRoundTrip + minRetransmissionTimeout
	}
	window = max(window, initialCount)
	for sentCount := window; sentCount < replyCount; sentCount = 2*sentCount + window {
		bodyDuration += modelRoundTrip
	}
	if s.bytesPerSecond > 0 {
		linkDelay := max(time.Until(s.linkIdleTime), 0) + time.Second*time.Duration(replyBytes)/time.Duration(s.bytesPerSecond)
		s.linkIdleTime, bodyDuration = time.Now().Add(linkDelay), bodyDuration+linkDelay
	}
	s.packetCountByConnection[c] = max(min(window+replyCount, 2*replyCount), (window+replyCount)/2)
	s.sendTimeByConnection[c] = time.Now().Add(bodyDuration)
	return bodyDuration
}

// fetchReply does to the pool what http1Pool.send and a responseBody do, and returns the wait for a connection.
func (s *modelServer) fetchReply(ctx context.Context, expectedBytes, replyBytes int) (wait time.Duration) {
	startTime := time.Now()
	ctx = network.MarkBulkBytes(ctx, expectedBytes)
	c, err := s.pool.acquire(ctx, true)
	if err != nil {
		panic(err)
	}
	wait = time.Since(startTime)
	s.pool.startTransfer(ctx, c, time.Now())
	bodyDuration := s.computeBodyDuration(c, replyBytes)
	time.Sleep(modelRoundTrip)
	s.pool.roundTrip.add(modelRoundTrip)
	c.prefixTime = time.Now()
	time.Sleep(bodyDuration)
	c.receivedBytes, c.bodyDuration, c.hasUnmeasuredReply = int64(replyBytes), bodyDuration, true
	s.pool.release(c)
	return wait
}

// runArrivals calls fetch for requestCount Poisson arrivals at requestsPerSecond, with replies of 40 to 60 KB, and returns the results.
func runArrivals(requestCount int, requestsPerSecond float64, fetch func(replyBytes int) time.Duration) []time.Duration {
	random := rand.New(rand.NewPCG(1, 2))
	results := make([]time.Duration, requestCount)
	var requests sync.WaitGroup
	for index := range results {
		time.Sleep(time.Duration(random.ExpFloat64() / requestsPerSecond * float64(time.Second)))
		replyBytes := 40_000 + random.IntN(20_000)
		requests.Go(func() { results[index] = fetch(replyBytes) })
	}
	requests.Wait()
	return results
}

func countAbove(durations []time.Duration, limit time.Duration) (count int) {
	for _, duration := range durations {
		if duration > limit {
			count++
		}
	}
	return count
}

func TestLargeRepliesTakeOneRoundTripOnOpenWindows(t *testing.T) {
	for _, compressionRatio := range []int{1, 4} {
		synctest.Test(t, func(t *testing.T) {
			server := newModelServer(64)
			latencies := runArrivals(2100, 40, func(replyBytes int) time.Duration {
				startTime := time.Now()
				server.fetchReply(t.Context(), compressionRatio*50_000, replyBytes)
				return time.Since(startTime)
			})[100:]
			assert.Less(t, countAbove(latencies, modelRoundTrip*13/10), len(latencies)*15/100)
			assert.Less(t, countAbove(latencies, 2*modelRoundTrip), len(latencies)/100)
			assert.Empty(t, server.pool.bulkBusy)
			assert.Empty(t, server.pool.windowWaiters)
		})
	}
}

func TestNoRequestWaitsForAWindowThatSavesNothing(t *testing.T) {
	for _, transferDuration := range []time.Duration{0, modelRoundTrip / 4} {
		synctest.Test(t, func(t *testing.T) {
			server := newModelServer(64)
			server.hasNoWindows, server.transferDuration = true, transferDuration
			waits := runArrivals(1000, 40, func(replyBytes int) time.Duration { return server.fetchReply(t.Context(), 50_000, replyBytes) })
			assert.Zero(t, countAbove(waits[100:], 5*time.Millisecond))
		})
	}
}

func TestLargeReplyTakesTheWindowThatWouldShrinkNext(t *testing.T) {
	now := time.Now()
	pool := newHTTP1Pool(Options{}, nil)
	pool.roundTrip.add(modelRoundTrip)
	for _, idleTime := range []time.Duration{300 * time.Millisecond, 150 * time.Millisecond, 50 * time.Millisecond} {
		pool.fastIdle = append(pool.fastIdle, &connection{window: sendWindow{byteCount: 100_000, endTime: now.Add(-idleTime)}})
	}
	for _, c := range []struct {
		replyBytes                        int64
		delay                             time.Duration
		expectedIndex, expectedExtraCount int
	}{{60_000, 0, 1, 0}, {60_000, 100 * time.Millisecond, 2, 0}, {30_000, 0, 0, 0}, {200_000, 0, 1, 1}, {60_000, 800 * time.Millisecond, 1, 1}, {60_000, time.Hour, -1, 2}} {
		index, extraCount := pool.selectFast(c.replyBytes, now.Add(c.delay))
		assert.Equal(t, [2]int{c.expectedIndex, c.expectedExtraCount}, [2]int{index, extraCount}, "%+v", c)
	}
}

func TestWaitForAWindowEndsWithItsTimeoutOrItsContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newModelServer(4).pool
		pool.roundTrip.add(modelRoundTrip)
		pool.replies.slowStartDuration = modelRoundTrip
		pool.bulkBusy = []*connection{{transfer: transfer{nextWindowBytes: 100_000, endTime: time.Now()}}}
		ctx := network.MarkBulkBytes(t.Context(), 50_000)
		startTime := time.Now()
		shortContext, cancel := context.WithTimeout(ctx, time.Millisecond)
		defer cancel()
		require.Nil(t, pool.acquireFast(shortContext))
		assert.Equal(t, time.Millisecond, time.Since(startTime))
		require.Nil(t, pool.acquireFast(ctx))
		assert.InDelta(t, modelRoundTrip*4/3, time.Since(startTime), float64(2*time.Millisecond))

		// The reply on the busy connection is now overdue.
		startTime = time.Now()
		require.Nil(t, pool.acquireFast(ctx))
		assert.Zero(t, time.Since(startTime))
		assert.Empty(t, pool.windowWaiters)
	})
}
