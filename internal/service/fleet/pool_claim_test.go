package fleet

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func (n *testNode) startDatabasePool() {
	n.source.hasScarceConnections = true
	go n.source.KeepWarm(n.t.Context())
}

func TestSuccessorClosesItsPoolBeforeARestartedOwnerOpensOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startVirtualFleet(t, 3, fourSlots, testTimeout)
		successor := f.nodes[1]
		f.killNode(0)
		successor.startDatabasePool()
		time.Sleep(10 * maintenanceInterval)
		require.NoError(t, successor.fetchSmallPage())
		require.True(t, successor.connector.isWarm.Load())

		f.startNode(0)
		owner := f.nodes[0]
		owner.startDatabasePool()
		waitUntil(t, owner.connector.isWarm.Load)
		require.NoError(t, owner.fetchSmallPage())
		synctest.Wait()
		assert.False(t, successor.connector.isWarm.Load(), "two nodes keep a pool of max_concurrency connections")
		assert.False(t, successor.connector.isMinimallyWarm.Load())
	})
}

func TestOwnersOfTheOldAndTheNewSettingsEachKeepHalfAPool(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startVirtualFleet(t, 3, fourSlots, testTimeout)
		owner, reloaded := f.nodes[0], f.nodes[2]
		reloaded.setSource("hedging: late, " + fourSlots)
		for _, n := range f.nodes {
			n.startDatabasePool()
		}
		waitUntil(t, owner.connector.isWarm.Load)
		reloaded.setHook(func(context.Context, int) error {
			assert.False(t, owner.connector.isWarm.Load() || reloaded.connector.isWarm.Load(), "a node keeps a whole pool beside another")
			return nil
		})
		for range 20 {
			require.NoError(t, reloaded.fetchSmallPage())
			time.Sleep(maintenanceInterval / 2)
			assert.True(t, owner.connector.isMinimallyWarm.Load() && reloaded.connector.isMinimallyWarm.Load())
		}
		waitUntil(t, owner.connector.isWarm.Load)
		assert.False(t, reloaded.connector.isMinimallyWarm.Load())
	})
}

func TestRelayKeepsAWholePoolWhileTheOwnerCannotReachTheSource(t *testing.T) {
	for _, fault := range []func(context.Context, int) error{refuseConnection, dropPackets} {
		synctest.Test(t, func(t *testing.T) {
			f := startVirtualFleet(t, 3, fourSlots, 5*time.Second)
			owner, relay := f.nodes[0], f.nodes[1]
			for _, n := range f.nodes {
				n.startDatabasePool()
			}
			fetchPages := func() {
				for range 20 {
					require.NoError(t, f.nodes[2].fetchSmallPage())
					time.Sleep(maintenanceInterval / 2)
					assert.False(t, owner.connector.isWarm.Load() && relay.connector.isWarm.Load(), "two nodes keep a whole pool")
				}
			}
			fetchPages()
			owner.setHook(fault)
			fetchPages()
			assert.True(t, relay.connector.isWarm.Load())
			assert.True(t, owner.connector.isMinimallyWarm.Load(), "the owner keeps a connection whose login outlasts a probe")

			owner.setHook(func(context.Context, int) error { return nil })
			fetchPages()
			assert.True(t, owner.connector.isWarm.Load())
			assert.False(t, relay.connector.isMinimallyWarm.Load())
		})
	}
}
