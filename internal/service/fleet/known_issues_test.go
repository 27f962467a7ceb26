package fleet

import (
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
