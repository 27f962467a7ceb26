package fleet

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// Node 0 has joined as the source's first candidate, and the other nodes add it to their peers one after another.
func TestLimitHoldsWhileANewOwnerIsMissingFromSomeListsOfPeers(t *testing.T) {
	for _, slotCount := range []int{2, 4, 12} {
		for _, updateOrder := range [][]int{{1}, {1, 2, 3}, {3, 2, 1}} {
			t.Run(fmt.Sprint(slotCount, updateOrder), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { assertLimitDuringJoin(t, slotCount, updateOrder) })
			})
		}
	}
}

func assertLimitDuringJoin(t *testing.T, slotCount int, updateOrder []int) {
	f := startVirtualFleet(t, len(updateOrder)+1, fmt.Sprintf("limits: {max_concurrency: %d}", slotCount), 5*time.Second)
	setPeers := func(index int, addresses []string) {
		f.nodes[index].settings.Peers.Addresses = addresses
		f.nodes[index].Configure(f.nodes[index].settings)
	}
	var activeCount, excessCount, fullCount atomic.Int64
	var isStopped atomic.Bool
	var readers sync.WaitGroup
	startReaders := func(n *testNode) {
		n.setHook(func(context.Context, int) error {
			defer activeCount.Add(-1)
			if count := activeCount.Add(1); count > int64(slotCount) {
				excessCount.Add(1)
			} else if count == int64(slotCount) {
				fullCount.Add(1)
			}
			time.Sleep(100 * time.Millisecond)
			return nil
		})
		for range slotCount + 1 {
			readers.Go(func() {
				for !isStopped.Load() && assert.NoError(t, n.fetchSmallPage()) {
					time.Sleep(time.Millisecond)
				}
			})
		}
	}
	for _, index := range updateOrder {
		setPeers(index, f.addresses[1:])
	}
	for _, index := range updateOrder {
		startReaders(f.nodes[index])
	}
	time.Sleep(2 * time.Second)
	startReaders(f.nodes[0])
	time.Sleep(lookupInterval)
	for _, index := range updateOrder {
		time.Sleep(lookupInterval)
		setPeers(index, f.addresses)
	}
	time.Sleep(lookupInterval)
	fullCount.Store(0)
	time.Sleep(time.Second)
	isStopped.Store(true)
	readers.Wait()
	assert.Zero(t, excessCount.Load(), "requests above max_concurrency")
	assert.Positive(t, fullCount.Load(), "requests in the last slot after the lists agree")
}

// Nodes 0 and 1 are new. Their lists of peers have only nodes 2 and 3, which have exited.
func TestNewNodesWithStaleListsOfPeersShareOneLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotCount = 4
		f := startVirtualFleet(t, 4, fourSlots, testTimeout)
		newNodes := f.nodes[:2]
		var activeCount, excessCount atomic.Int64
		for _, n := range newNodes {
			n.settings.Peers.Addresses = f.addresses[2:]
			n.Configure(n.settings)
			require.NoError(t, n.fetchSmallPage())
			n.setHook(func(context.Context, int) error {
				defer activeCount.Add(-1)
				if activeCount.Add(1) > slotCount {
					excessCount.Add(1)
				}
				time.Sleep(time.Second)
				return nil
			})
		}
		f.killNode(2)
		f.killNode(3)
		time.Sleep(lookupInterval)
		var reads sync.WaitGroup
		for _, n := range newNodes {
			for range slotCount {
				reads.Go(func() { assert.NoError(t, n.fetchSmallPage()) })
			}
		}
		reads.Wait()
		assert.Zero(t, excessCount.Load(), "requests above max_concurrency")
	})
}
