package health

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// pooledConnector lists a large row and then downloads it, each over the one connection that all sources share.
type pooledConnector struct {
	fakeConnector
	connection *sync.Mutex
	// listed delays the first download until each source has tried to list, or has waited for a second.
	listed       chan struct{}
	listingCount *atomic.Int64
}

const pooledSourceCount = 12

func (c *pooledConnector) FetchPage(_ context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	c.requestCount.Add(1)
	c.connection.Lock()
	err := request.Memory.Reserve(1 << 20)
	c.connection.Unlock()
	if c.listingCount.Add(1) == pooledSourceCount {
		close(c.listed)
	}
	if err != nil {
		return source.Cursor{}, err
	}
	select {
	case <-c.listed:
	case <-time.After(time.Second):
	}
	c.connection.Lock()
	defer c.connection.Unlock()
	return source.Cursor{}, yield(&source.Row{})
}

func TestProbesOfLargeRowsHoldNoConnectionWhileTheyWait(t *testing.T) {
	var connection sync.Mutex
	var listingCount atomic.Int64
	var probes sync.WaitGroup
	listed := make(chan struct{})
	for range pooledSourceCount {
		connector := &pooledConnector{connection: &connection, listed: listed, listingCount: &listingCount}
		watcher := newTestWatcher(&connector.fakeConnector, Options{})
		watcher.options.Connector = connector
		probes.Go(func() {
			assert.Equal(t, api.HealthOK, watcher.Check(t.Context()).Status)
			requestCount := connector.requestCount.Load()
			watcher.nextProbeTime = time.Time{}
			assert.Equal(t, api.HealthOK, watcher.Check(t.Context()).Status)
			assert.Equal(t, requestCount+1, connector.requestCount.Load(), "a later probe waits before its request")
		})
	}
	probes.Wait()
}
