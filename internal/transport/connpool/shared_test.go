package connpool

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

func openLimitedPool(t *testing.T, server *fakeServer, maxConcurrency int, hasPeers bool) *Pool[*fakeServer] {
	settings := &config.Source{Name: t.Name(), Limits: config.Limits{MaxConcurrency: maxConcurrency}}
	size := DivideSize(Size{Max: 16, Warm: 4, AccountMax: 64}, settings, source.Environment{HasPeers: hasPeers})
	pool, err := New(size, func(context.Context) (*fakeServer, error) {
		server.openCount.Add(1)
		return server, nil
	})
	require.NoError(t, err)
	t.Cleanup(pool.Close)
	return pool
}

func fetchConcurrentRows(t *testing.T, pool *Pool[*fakeServer], requestCount int) {
	var rowCount atomic.Int64
	var requests sync.WaitGroup
	for range requestCount {
		requests.Go(func() { assert.NoError(t, fetchRowAfter(t.Context(), pool, time.Second/4, time.Minute, &rowCount)) })
	}
	requests.Wait()
	synctest.Wait()
}

func TestPoolsBeforeAndAfterAReloadShareMaxConcurrency(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := new(fakeServer)
		pools := []*Pool[*fakeServer]{openLimitedPool(t, server, 4, false), openLimitedPool(t, server, 4, false)}
		for _, pool := range pools {
			go pool.KeepWarm(t.Context())
			synctest.Wait()
			fetchConcurrentRows(t, pool, 4)
			assert.EqualValues(t, 4, server.openCount.Load())
		}
	})
}

func TestMinimalPoolOpensNoWarmConnectionAndKeepsHalfOfMaxConcurrency(t *testing.T) {
	for _, maxConcurrency := range []int{1, 4, 5} {
		synctest.Test(t, func(t *testing.T) {
			server := new(fakeServer)
			pool := openLimitedPool(t, server, maxConcurrency, true)
			ctx, cancel := context.WithCancel(t.Context())
			go pool.KeepWarm(ctx)
			synctest.Wait()
			fetchConcurrentRows(t, pool, maxConcurrency)
			assert.EqualValues(t, maxConcurrency, server.openCount.Load())
			cancel()
			synctest.Wait()

			go pool.KeepWarm(network.MarkMinimal(t.Context()))
			synctest.Wait()
			assert.Zero(t, server.openCount.Load())
			fetchConcurrentRows(t, pool, maxConcurrency)
			assert.EqualValues(t, maxConcurrency/2, server.openCount.Load())
		})
	}
}
