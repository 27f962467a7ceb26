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

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

func TestSuccessorClosesItsPoolBeforeARestartedOwnerOpensOne(t *testing.T) {
	knownbug.Run(t, "two nodes keep a pool of max_concurrency connections", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			f := startVirtualFleet(t, 3, fourSlots, testTimeout)
			successor := f.nodes[1]
			f.killNode(0)
			go successor.source.KeepWarm(t.Context())
			time.Sleep(10 * maintenanceInterval)
			require.NoError(t, successor.fetchSmallPage())
			require.True(t, successor.connector.isWarm.Load())

			f.startNode(0)
			owner := f.nodes[0]
			go owner.source.KeepWarm(t.Context())
			waitUntil(t, owner.connector.isWarm.Load)
			require.NoError(t, owner.fetchSmallPage())
			synctest.Wait()
			assert.False(t, successor.connector.isWarm.Load(), "two nodes keep a pool of max_concurrency connections")
		})
	})
}

// Nodes 0 and 1 are new. Their lists of peers have only nodes 2 and 3, which have exited.
func TestNewNodesWithStaleListsOfPeersShareOneLimit(t *testing.T) {
	knownbug.Run(t, "requests above max_concurrency", func(t *testing.T) {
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
	})
}
