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

	"github.com/fedsearch/fedsearch/internal/base/outlier"
)

// readFor makes each of clients read a page every 100 ms, and returns the duration of the slowest.
func readFor(duration time.Duration, clients ...*testNode) (maxLatency time.Duration) {
	var group sync.WaitGroup
	latencies := make([]time.Duration, len(clients))
	for index, client := range clients {
		group.Go(func() {
			for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(100 * time.Millisecond) {
				startTime := time.Now()
				client.assertPage(1)
				latencies[index] = max(latencies[index], time.Since(startTime))
			}
		})
	}
	group.Wait()
	for _, latency := range latencies {
		maxLatency = max(maxLatency, latency)
	}
	return maxLatency
}

func TestSlowOwnerIsEjectedUntilItRecovers(t *testing.T) {
	for _, extraKeys := range []string{"", "limits: {max_concurrency: 10}"} {
		synctest.Test(t, func(t *testing.T) {
			f := startVirtualFleet(t, 5, extraKeys, testTimeout)
			owner, clients := f.nodes[0], f.nodes[1:]
			readFor(time.Second, clients...)
			f.getListener(f.addresses[0]).readDelay.Store(int64(120 * time.Millisecond))
			readFor(20*time.Second, clients...)
			requestCount := owner.connector.requestCount.Load()
			assert.Less(t, readFor(10*time.Second, clients...), 10*time.Millisecond, extraKeys)
			assert.Equal(t, requestCount, owner.connector.requestCount.Load(), extraKeys)

			f.getListener(f.addresses[0]).readDelay.Store(0)
			readFor(15*time.Second, clients...)
			for _, client := range clients {
				assert.Equal(t, f.addresses[0], client.source.getCandidates()[0].GetAddress(), extraKeys)
			}
		})
	}
}

func TestEjectedNodeReturnsAfterARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startVirtualFleet(t, 3, "", testTimeout)
		client := f.nodes[2]
		f.getListener(f.addresses[0]).readDelay.Store(int64(120 * time.Millisecond))
		readFor(20*time.Second, client)
		require.Len(t, client.view.Load().ejected, 1)
		f.silenceNode(0)
		time.Sleep(time.Minute)
		f.startNode(0)
		time.Sleep(time.Minute)
		assert.Empty(t, client.view.Load().ejected)
	})
}

func TestAtMostAThirdOfTheFleetIsEjected(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startVirtualFleet(t, 6, "", testTimeout)
		client := f.nodes[5]
		for index, expectedCount := range []int{1, 2, 0} {
			ejectNode(client, f.addresses[index])
			assert.Len(t, client.view.Load().ejected, expectedCount)
		}
	})
}

func ejectNode(n *testNode, address string) {
	record := new(latencyRecord)
	record.score.Add(outlier.EjectionScore, time.Now())
	n.latency.recordByPeer.Store(n.view.Load().peerByAddress[address], record)
	n.Configure(n.settings)
}

func TestStallingNodeLeavesItsSourcesToTheNextOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startVirtualFleet(t, 3, oneSlot, testTimeout)
		owner := f.nodes[0]
		owner.assertPage(1)
		time.Sleep(time.Minute) // The timers of this bubble are never late, and would lower the score.
		for range 3 {
			assert.Empty(t, owner.view.Load().ejected)
			startTime := time.Now()
			time.Sleep(time.Second)
			owner.recordDelay(&owner.latency.own, startTime)
		}
		owner.assertPage(1)
		assert.Equal(t, []int64{1, 1, 0}, listRequestCounts(f.nodes))
	})
}

func TestLimitsHoldWhileNodesDisagreeAboutEjections(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 2
		f := startVirtualFleet(t, 4, "limits: {max_concurrency: 2}", testTimeout)
		var activeCount atomic.Int64
		for _, n := range f.nodes {
			n.setHook(func(context.Context, int) error {
				defer activeCount.Add(-1)
				assert.LessOrEqual(t, activeCount.Add(1), int64(limit))
				time.Sleep(150 * time.Millisecond)
				return nil
			})
		}
		readFor(time.Second, f.nodes...)
		ejectNode(f.nodes[1], f.addresses[0])
		ejectNode(f.nodes[3], f.addresses[0])
		assert.Less(t, readFor(15*time.Second, f.nodes...), 3*time.Second)
	})
}
