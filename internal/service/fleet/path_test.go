package fleet

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxAttemptCount is the first attempt of a read and its three retries.
const maxAttemptCount = 4

var errRefused = &source.Error{Code: api.SourceUnreachable, Detail: "connection refused", IsConnectionFailure: true}

func refuseConnection(context.Context, int) error { return errRefused }

func dropPackets(ctx context.Context, _ int) error {
	<-ctx.Done()
	return ctx.Err()
}

func sumRequestCounts(nodes []*testNode) (sum int64) {
	for _, count := range listRequestCounts(nodes) {
		sum += count
	}
	return sum
}

func TestErrorThatTheSourceSentStaysWithinTheRetryBudgetAndOnItsRoute(t *testing.T) {
	unavailable := source.Errorf(api.SourceUnreachable, "HTTP status 503")
	for extraKeys, senderIndex := range map[string]int{oneSlot: 0, "": 7} {
		nodes := startFleet(t, 8, extraKeys)
		var activeCount atomic.Int64
		for _, n := range nodes {
			n.setHook(func(context.Context, int) error {
				assert.EqualValues(t, 1, activeCount.Add(1))
				defer activeCount.Add(-1)
				time.Sleep(10 * time.Millisecond)
				return unavailable
			})
		}
		require.Equal(t, unavailable, nodes[7].fetchSmallPage())
		expected := make([]int64, len(nodes))
		expected[senderIndex] = maxAttemptCount
		assert.Equal(t, expected, listRequestCounts(nodes))
	}
}

func TestSourceThatRefusesEveryNodeIsNamedWithinTheRetryBudget(t *testing.T) {
	for _, extraKeys := range []string{oneSlot, ""} {
		nodes := startFleet(t, 8, extraKeys)
		for _, n := range nodes {
			n.setHook(refuseConnection)
		}
		require.Equal(t, errRefused, nodes[7].fetchSmallPage())
		assert.EqualValues(t, maxAttemptCount, sumRequestCounts(nodes))
	}
}

func TestNodeThatIsCutOffFromTheSourceSendsThroughOneThatIsNot(t *testing.T) {
	t.Parallel()
	for extraKeys, senderIndex := range map[string]int{oneSlot: 0, "": 4} {
		nodes := startFleet(t, 5, extraKeys)
		sender := nodes[senderIndex]
		sender.setHook(refuseConnection)
		// The first relay is cut off too.
		nodes[max(1-senderIndex, 0)].setHook(refuseConnection)
		for range 50 {
			require.NoError(t, nodes[4].fetchSmallPage(), "the reads outnumber the retry budget")
		}

		sender.connector.beforeRow.Store(nil)
		initialCount := sender.connector.requestCount.Load()
		waitUntil(t, func() bool {
			require.NoError(t, nodes[4].fetchSmallPage())
			return sender.connector.requestCount.Load() > initialCount+20
		})
	}
}

func TestNodeThatIsCutOffFromTheSourceWaitsLongerForAPeer(t *testing.T) {
	client := startFleet(t, 1, "")[0]
	require.NoError(t, client.fetchSmallPage())
	assert.Equal(t, silenceTimeout, client.source.getSilenceTimeout())
	client.setHook(refuseConnection)
	require.Error(t, client.fetchSmallPage())
	assert.Equal(t, exclusiveSilenceTimeout, client.source.getSilenceTimeout())
}

func TestHedgeOfASilentPathGoesThroughAnotherNode(t *testing.T) {
	t.Parallel()
	client := startFleet(t, 3, "hedging: late")[2]
	for range 8 {
		require.NoError(t, client.fetchSmallPage())
	}
	client.setHook(dropPackets)
	for range 50 {
		require.NoError(t, client.fetchSmallPage(), "the reads outnumber the hedge budget")
	}
}

func TestNodeThatReachesNeitherPeerNorSourceBlamesNoSource(t *testing.T) {
	nodes := startFleet(t, 3, "")
	nodes[0].kill()
	nodes[1].kill()
	nodes[2].setHook(refuseConnection)
	require.ErrorIs(t, nodes[2].fetchSmallPage(), limiter.ErrOverloaded)

	alone := startFleet(t, 1, "")[0]
	self := alone.source.getCandidates()[0]
	waitUntil(t, func() bool {
		self.Preconnect()
		return self.IsSelf()
	})
	alone.setHook(refuseConnection)
	assert.Equal(t, errRefused, alone.fetchSmallPage())
}

func TestLastNodeNamesASourceThatIsDownWhileAnotherAnswers(t *testing.T) {
	nodes := startFleet(t, 2, "")
	nodes[0].kill()
	last := nodes[1]
	settings, err := config.ParseSource("{name: tickets, type: fake}")
	require.NoError(t, err)
	healthy, err := last.NewSource(settings, "", new(fakeConnector), scheduler.New(settings, source.Environment{Timeout: testTimeout}, scheduler.NewMetrics(nil)))
	require.NoError(t, err)
	last.settings.Sources = append(last.settings.Sources, healthy)
	last.Configure(last.settings)
	last.setHook(refuseConnection)
	require.ErrorIs(t, last.fetchSmallPage(), limiter.ErrOverloaded)

	_, err = readRows(t.Context(), healthy, scheduler.Call{}, source.PageRequest{Limit: 1})
	require.NoError(t, err)
	assert.Equal(t, errRefused, last.fetchSmallPage())
}

func TestOwnerWhosePacketsToTheSourceAreLostBlamesNoSource(t *testing.T) {
	t.Parallel()
	const readCount = 8
	nodes := startFleet(t, 3, "hedging: late")
	for range readCount {
		nodes[0].assertPage(1)
	}
	nodes[0].setHook(dropPackets)
	var reads sync.WaitGroup
	for range readCount {
		reads.Go(func() {
			_, err := nodes[2].fetchRows(t.Context(), source.PageRequest{Limit: 1})
			assert.NoError(t, err)
		})
	}
	reads.Wait()
}

func TestHedgeOfASilentPathWaitsForPeersThatAreAllLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startVirtualFleet(t, 3, "hedging: late", testTimeout)
		owner := f.nodes[0]
		for range 8 {
			owner.assertPage(1)
		}
		f.dialDelay.Store(int64(3 * silenceTimeout))
		for _, index := range []int{1, 2} {
			f.killNode(index)
			f.startNode(index)
		}
		owner.setHook(dropPackets)
		owner.assertPage(1)
	})
}

func TestOnlyAnOwnerThatIsCutOffForgetsTheSilenceOfItsSource(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 2, "")
	owner := nodes[0]
	owner.sourceTimeout = 200 * time.Millisecond
	owner.setSource("")
	owner.setHook(dropPackets)
	nodes[1].setHook(dropPackets)
	require.Error(t, owner.fetchSmallPage())
	owner.source.forgetOutageIfCutOff()
	require.True(t, owner.source.policy.HasTimedOut())

	nodes[1].listener.gate.Lock()
	defer nodes[1].listener.gate.Unlock()
	go owner.source.KeepWarm(t.Context())
	waitUntil(t, func() bool { return !owner.source.policy.HasTimedOut() })
}

func TestNoReadWaitsForTheProbeOfASilentPath(t *testing.T) {
	t.Parallel()
	owner := startFleet(t, 2, oneSlot)[0]
	owner.setHook(refuseConnection)
	require.NoError(t, owner.fetchSmallPage())
	owner.setHook(dropPackets)
	waitUntil(t, func() bool {
		require.NoError(t, owner.fetchSmallPage())
		return owner.connector.requestCount.Load() > 1
	})
}

func TestRepeatsOfInterruptedRepliesStayWithinTheRetryBudget(t *testing.T) {
	const readCount, retryBurst = 60, 20
	nodes := startFleet(t, 2, fourSlots)
	errCut := &source.Error{Code: api.SourceInvalidResponse, Transient: true}
	for _, n := range nodes {
		n.setHook(func(_ context.Context, index int) error {
			if index*len(formatRow(0)) > 2*chunkBytes {
				return errCut
			}
			return nil
		})
	}
	for range readCount {
		_, err := nodes[1].fetchRows(t.Context(), source.PageRequest{Limit: streamedRowCount})
		require.Equal(t, errCut, err)
	}
	requestCount := sumRequestCounts(nodes)
	assert.LessOrEqual(t, requestCount-readCount, requestCount/5+retryBurst, "retries")
}

func TestAbandonedReadDoesNotMarkThePathAsFailed(t *testing.T) {
	n := startFleet(t, 1, oneSlot)[0]
	ctx, cancel := context.WithCancel(t.Context())
	n.setHook(func(ctx context.Context, index int) error {
		time.AfterFunc(2*minPathSilence, cancel)
		return dropPackets(ctx, index)
	})
	_, err := n.fetchRows(ctx, source.PageRequest{Limit: 1})
	require.ErrorIs(t, err, context.Canceled)
	release, err := n.source.policy.Acquire(t.Context(), scheduler.Call{}) // It waits for the end of the attempt.
	require.NoError(t, err)
	release()
	hasFailed, _ := n.source.path.checkFailure(time.Now())
	assert.False(t, hasFailed)
}

func TestWaitForASilentRelayIsNoSilenceOfTheSource(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 2, fourSlots)
	for _, n := range nodes {
		n.sourceTimeout = exclusiveSilenceTimeout
		n.setSource(fourSlots)
	}
	connectNodes(t, nodes)
	owner := nodes[0]
	require.NoError(t, owner.fetchSmallPage())
	nodes[1].listener.gate.Lock()
	defer nodes[1].listener.gate.Unlock()
	owner.source.path.setProbeTime(time.Now().Add(time.Hour))
	require.NoError(t, owner.fetchSmallPage())
}
