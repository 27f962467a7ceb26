package native

import (
	"context"
	"sync"

	"github.com/fedsearch/fedsearch/internal/transport/network"
)

// siteWarming counts the calls of KeepWarm by the sources of one site.
//
// A fleet keeps a minimal pool for each source on every node, and a whole one too on the source's owners, or on all nodes if they are few.
// In a large fleet nearly every node owns some source of a site, so a site gets whole pools only where all its sources do.
type siteWarming struct {
	mutex                    sync.Mutex
	minimalCount, wholeCount int
	// stop is nil while the pools are not kept warm.
	stop    context.CancelFunc
	isWhole bool
}

func (c *siteClient) keepWarm(ctx context.Context) {
	count := &c.warming.wholeCount
	if network.IsMinimal(ctx) {
		count = &c.warming.minimalCount
	}
	c.addWarmers(count, 1)
	defer c.addWarmers(count, -1)
	<-ctx.Done()
}

func (c *siteClient) addWarmers(count *int, addedCount int) {
	w := &c.warming
	w.mutex.Lock()
	defer w.mutex.Unlock()
	*count += addedCount
	isActive, isWhole := w.minimalCount+w.wholeCount > 0, w.wholeCount >= w.minimalCount
	if isActive == (w.stop != nil) && isWhole == w.isWhole {
		return
	}
	if w.stop != nil {
		w.stop()
	}
	if w.stop, w.isWhole = nil, isWhole; !isActive {
		return
	}
	var ctx context.Context
	if ctx, w.stop = context.WithCancel(context.Background()); !isWhole {
		ctx = network.MarkMinimal(ctx)
	}
	for _, current := range c.replicas {
		go current.client.KeepWarm(ctx)
	}
}
