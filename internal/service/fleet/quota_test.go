package fleet

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
)

func TestFleetUsesTheWholeQuota(t *testing.T) {
	const quota, limits = 20, "limits: {requests_per_second: 20}"
	for name, test := range map[string]struct {
		nodeCount, firstClientIndex, userCount int
		injectFault                            func(*virtualFleet)
	}{
		"no fault": {12, 0, 300, func(*virtualFleet) { time.Sleep(time.Second) }},
		"owner killed and restarted": {4, 1, 60, func(f *virtualFleet) {
			f.killNode(0)
			time.Sleep(time.Second)
			f.startNode(0)
		}},
		"owner reloaded with other settings": {4, 1, 60, func(f *virtualFleet) { f.nodes[0].setSource("max_page_size: 99, " + limits) }},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := startVirtualFleet(t, test.nodeCount, limits, 2*time.Second)
				firstOwner, clients := f.nodes[0], f.nodes[test.firstClientIndex:]
				countRequests := func() (total float64) {
					for _, count := range listRequestCounts(f.nodes) {
						total += float64(count)
					}
					if f.nodes[0] != firstOwner {
						total += float64(firstOwner.connector.requestCount.Load())
					}
					return total
				}
				var users sync.WaitGroup
				var isStopped atomic.Bool
				var pageCount atomic.Int64
				defer users.Wait()
				defer isStopped.Store(true)
				for userIndex := range test.userCount {
					users.Go(func() {
						for index := userIndex; !isStopped.Load(); index++ {
							if err := clients[index%len(clients)].fetchSmallPage(); err == nil {
								pageCount.Add(1)
							} else if !assert.ErrorContains(t, err, string(api.SourceRateLimited)) {
								return
							}
						}
					})
				}
				waitUntil(t, func() bool { return countRequests() > quota/4 })
				startTime, startCount := time.Now(), countRequests()
				test.injectFault(f)
				time.Sleep(3 * time.Second)
				requestCount := countRequests() - startCount
				assert.InEpsilon(t, quota, requestCount/time.Since(startTime).Seconds(), 0.1)
				assert.GreaterOrEqual(t, float64(pageCount.Load()), 0.9*requestCount, "pages served")
			})
		})
	}
}
