package node_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
)

const quotaRequestsPerSecond = 20

var fleetSize = flag.Int("fleet-size", 12, "the number of nodes in the tests of a source's limits")

func formatQuotaSettings(mock *mockSource) string {
	limits := fmt.Sprintf("type: native, limits: {requests_per_second: %d}", quotaRequestsPerSecond)
	return authNone + "source_timeout: 2s\nsources:\n" + strings.Replace(mock.formatEntry("a"), "type: native", limits, 1)
}

// measureRequestRate returns the requests per second that mock receives while disturb runs, and while users ask nodes for far more
// than the quota. Every refusal must be rate_limited, and the quota must be spent on pages that are served. The lower bound
// of the rate depends on the machine, so fleet.TestFleetUsesTheWholeQuota asserts it in virtual time.
func measureRequestRate(t *testing.T, mock *mockSource, nodes []*process, userCount int, disturb func()) float64 {
	t.Helper()
	var users sync.WaitGroup
	var isStopped atomic.Bool
	var pageCount atomic.Int64
	defer users.Wait()
	defer isStopped.Store(true)
	for range userCount {
		users.Go(func() {
			for !isStopped.Load() {
				_, err := nodes[rand.N(len(nodes))].fetchPage(api.SearchRequest{Query: "*"})
				if err == nil {
					pageCount.Add(1)
				} else if !assert.ErrorContains(t, err, `"code":"rate_limited"`) {
					return
				}
			}
		})
	}
	idleCount := mock.requestCount.Load()
	waitUntil(t, "the quota's burst is spent", func() bool { return mock.requestCount.Load() > idleCount+quotaRequestsPerSecond/4 })
	startTime := time.Now()
	startCount := mock.requestCount.Load()
	disturb()
	rate := float64(mock.requestCount.Load()-startCount) / time.Since(startTime).Seconds()
	servedCount := pageCount.Load()
	waitUntil(t, "the fleet has served another second of its quota", func() bool { return pageCount.Load() >= servedCount+quotaRequestsPerSecond })
	isStopped.Store(true)
	users.Wait()
	assert.GreaterOrEqual(t, float64(pageCount.Load()), 0.9*float64(mock.requestCount.Load()-startCount), "pages served")
	t.Logf("%.1f requests/s over %d connections", rate, mock.openedCount.Load())
	return rate
}

func TestFleetUsesAQuotaWithoutExceedingIt(t *testing.T) {
	t.Parallel()
	mock := startMockSource(t, 1_000_000)
	nodes := startPeers(t, *fleetSize, formatQuotaSettings(mock))
	rate := measureRequestRate(t, mock, nodes, 300, func() { time.Sleep(4 * time.Second) })
	assert.LessOrEqual(t, rate, 1.1*quotaRequestsPerSecond)
}

func TestQuotaHoldsWhileTheOwnerChanges(t *testing.T) {
	t.Parallel()
	for name, disturb := range map[string]func(owner *process){
		"killed and restarted": func(owner *process) {
			owner.stop(syscall.SIGKILL)
			time.Sleep(time.Second)
			owner.restart()
		},
		"reloaded with other settings": func(owner *process) {
			owner.reloadAfter(func() {
				owner.writeFile("fedsearch.yaml", strings.Replace(owner.readFile("fedsearch.yaml"), "type: native", "type: native, max_page_size: 99", 1))
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			mock := startMockSource(t, 1_000_000)
			nodes := startPeers(t, 4, formatQuotaSettings(mock))
			ownerIndex := findOwner(t, nodes)
			owner := nodes[ownerIndex]
			rate := measureRequestRate(t, mock, slices.Delete(nodes, ownerIndex, ownerIndex+1), 60, func() {
				disturb(owner)
				time.Sleep(3 * time.Second)
			})
			assert.LessOrEqual(t, rate, 1.1*quotaRequestsPerSecond)
		})
	}
}

func TestQuotaHoldsWhileTheOwnerIsPaused(t *testing.T) {
	t.Parallel()
	mock := startMockSource(t, 1_000_000)
	nodes := startPeers(t, 4, formatQuotaSettings(mock))
	ownerIndex := findOwner(t, nodes)
	owner := nodes[ownerIndex]
	rate := measureRequestRate(t, mock, slices.Delete(nodes, ownerIndex, ownerIndex+1), 60, func() {
		owner.signal(syscall.SIGSTOP)
		pausedCount := mock.requestCount.Load()
		waitUntil(t, "a successor reads the source", func() bool { return mock.requestCount.Load() > pausedCount+2*quotaRequestsPerSecond })
		owner.signal(syscall.SIGCONT)
		time.Sleep(2 * time.Second)
	})
	assert.LessOrEqual(t, rate, 1.1*quotaRequestsPerSecond)
}

// The quota is so low that a request needs almost no CPU, and one interval at the full rate suffices, so a slow machine passes.
func TestFleetOfProcessesReachesItsQuotaUnderEachOwner(t *testing.T) {
	t.Parallel()
	const quota, intervalRequestCount, userCount = 4, 12, 16
	mock := startMockSource(t, 1_000_000)
	entry := strings.Replace(mock.formatEntry("a"), "type: native", fmt.Sprintf("type: native, limits: {requests_per_second: %d}", quota), 1)
	nodes := startPeers(t, 4, authNone+"source_timeout: 10s\nsources:\n"+entry)
	ownerIndex := findOwner(t, nodes)
	owner := nodes[ownerIndex]
	nodes = slices.Delete(nodes, ownerIndex, ownerIndex+1)
	var users sync.WaitGroup
	t.Cleanup(users.Wait)
	for index := range userCount {
		users.Go(func() {
			for t.Context().Err() == nil {
				_, _ = nodes[index%len(nodes)].fetchPage(api.SearchRequest{Query: "*"}) // measureRequestRate checks the refusals.
				time.Sleep(pollInterval)
			}
		})
	}
	waitForFullRate := func(phase string) {
		var arrivalTimes []time.Time
		firstCount := mock.requestCount.Load() + quota // These may be a burst.
		waitUntil(t, "the source receives 90% of its quota "+phase, func() bool {
			for firstCount+int64(len(arrivalTimes)) < mock.requestCount.Load() {
				arrivalTimes = append(arrivalTimes, time.Now())
			}
			startIndex := len(arrivalTimes) - 1 - intervalRequestCount
			return startIndex >= 0 && intervalRequestCount/time.Since(arrivalTimes[startIndex]).Seconds() >= 0.9*quota
		})
	}
	waitForFullRate("from the first owner")
	owner.stop(syscall.SIGKILL)
	waitForFullRate("from the successor")
	owner.restart()
	waitForFullRate("after the restart of the owner")
	owner.reloadAfter(func() {
		owner.writeFile("fedsearch.yaml", strings.Replace(owner.readFile("fedsearch.yaml"), "type: native", "type: native, max_page_size: 99", 1))
	})
	waitForFullRate("after the reload of the owner")
}
