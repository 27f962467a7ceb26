package fleet

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const fourSlots = "limits: {max_concurrency: 4}"

// blockingLoad is reads whose requests stay at the source until finishReads. It fails the test if too many are in flight.
type blockingLoad struct {
	reads       sync.WaitGroup
	activeCount atomic.Int64
	unblocked   chan struct{}
}

func newBlockingLoad(t *testing.T, nodes []*testNode, maxConcurrency int64) *blockingLoad {
	load := &blockingLoad{unblocked: make(chan struct{})}
	for _, n := range nodes {
		n.setHook(func(context.Context, int) error {
			assert.LessOrEqual(t, load.activeCount.Add(1), maxConcurrency, "requests in flight")
			defer load.activeCount.Add(-1)
			<-load.unblocked
			return nil
		})
	}
	return load
}

func (l *blockingLoad) startReads(n *testNode, readCount int) {
	for range readCount {
		l.reads.Go(func() { assert.NoError(n.t, n.fetchSmallPage()) })
	}
}

// finishReads first leaves the reads time to exceed the limit.
func (l *blockingLoad) finishReads() {
	time.Sleep(leaseDuration)
	close(l.unblocked)
	l.reads.Wait()
}

// connectNodes waits until each node has a link to each other one, and knows its own address.
func connectNodes(t *testing.T, nodes []*testNode) {
	t.Helper()
	for _, n := range nodes {
		for _, candidate := range n.source.getCandidates() {
			waitUntil(t, func() bool { return candidate.IsReachable(t.Context(), testTimeout) || candidate.IsSelf() })
		}
	}
}

func TestOwnerThatReturnsLeavesSlotsForTheRequestsOfItsSuccessor(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 3, fourSlots)
	connectNodes(t, nodes)
	load := newBlockingLoad(t, nodes, 4)
	nodes[0].listener.gate.Lock()
	load.startReads(nodes[1], 4)
	waitUntil(t, func() bool { return load.activeCount.Load() >= 2 })
	nodes[0].listener.gate.Unlock()
	load.startReads(nodes[0], 4)
	load.finishReads()
}

func TestPartitionedNodesDivideTheLimitAndKeepReading(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 3, fourSlots)
	connectNodes(t, nodes)
	load := newBlockingLoad(t, nodes, 4)
	for _, n := range nodes {
		n.listener.gate.Lock()
		defer n.listener.gate.Unlock()
	}
	for _, n := range nodes {
		load.startReads(n, 4)
	}
	waitUntil(t, func() bool { return slices.Min(listRequestCounts(nodes)) > 0 })
	load.finishReads()
}

func TestIsolatedNodeReadsASourceWithOneSlot(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 3, oneSlot)
	for _, n := range nodes {
		n.listener.gate.Lock()
		defer n.listener.gate.Unlock()
	}
	require.NoError(t, nodes[2].fetchSmallPage())
}

func TestOwnerHasTheWholeLimitWhileNoPeerIsSilent(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 3, fourSlots)
	for _, owner := range nodes {
		load := newBlockingLoad(t, nodes, 4)
		load.startReads(nodes[2], 8)
		waitUntil(t, func() bool { return load.activeCount.Load() == 4 })
		load.finishReads()
		owner.kill()
	}
}

func TestAddedSourceDoesNotMoveTheOwnerOfASourceWithLimits(t *testing.T) {
	reloaded := startFleet(t, 2, oneSlot)[1]
	owner := reloaded.source.getCandidates()[0]
	for index := range 40 {
		settings, err := config.ParseSource(fmt.Sprintf("{name: archive-%d, type: fake}", index))
		require.NoError(t, err)
		added, err := reloaded.NewSource(settings, "", new(fakeConnector), scheduler.New(settings, source.Environment{Timeout: testTimeout}, scheduler.NewMetrics(nil)))
		require.NoError(t, err)
		reloaded.settings.Sources = []*Source{reloaded.source, added}
		reloaded.Configure(reloaded.settings)
		require.Same(t, owner, reloaded.source.getCandidates()[0])
	}
}

func TestRequestsThatWaitedForALostOwnerKeepTheRate(t *testing.T) {
	t.Parallel()
	const readCount, burstCount = 40, 4
	nodes := startFleet(t, 2, "limits: {requests_per_second: 40}")
	connectNodes(t, nodes)
	nodes[0].listener.gate.Lock()
	defer nodes[0].listener.gate.Unlock()
	startTime := time.Now()
	var reads sync.WaitGroup
	for range readCount {
		reads.Go(func() {
			_, err := readRows(t.Context(), nodes[1].source, scheduler.Call{IsLocal: true}, source.PageRequest{Limit: 1})
			assert.NoError(t, err)
		})
	}
	reads.Wait()
	assert.Greater(t, time.Since(startTime), exclusiveSilenceTimeout+(readCount-burstCount)*time.Second/40)
}

func TestFurtherRequestsOfReadsOnTwoNodesShareOneRate(t *testing.T) {
	t.Parallel()
	const requestCount, burstCount = 20, 2
	nodes := startFleet(t, 2, "limits: {requests_per_second: 20}")
	connectNodes(t, nodes)
	startTime := time.Now()
	var reads, firstRequests sync.WaitGroup
	firstRequests.Add(len(nodes))
	for _, n := range nodes {
		n.setHook(func(ctx context.Context, index int) error {
			if index == 0 {
				firstRequests.Done()
				firstRequests.Wait()
			}
			return source.GetMonitor(ctx).AdmitRequest(ctx)
		})
		reads.Go(func() {
			_, err := readRows(t.Context(), n.source, scheduler.Call{IsLocal: true}, source.PageRequest{Limit: requestCount})
			assert.NoError(t, err)
		})
	}
	reads.Wait()
	assert.Greater(t, time.Since(startTime), 2*(requestCount-burstCount)*time.Second/20)
}

func TestPermitOfASilentNodeIsRevokedBeforePagesTimeOut(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 2, oneSlot)
	owner := nodes[0]
	owner.sourceTimeout = 8 * time.Second
	owner.setSource(oneSlot)
	connectNodes(t, nodes)
	release, err := nodes[1].source.acquirePermit(t.Context(), scheduler.Call{})
	require.NoError(t, err)
	defer release()
	owner.listener.gate.Lock()
	defer owner.listener.gate.Unlock()
	require.NoError(t, owner.fetchSmallPage())
}

func TestPartitionKeepsALimitBelowTheNodeCount(t *testing.T) {
	knownbug.Run(t, `"2" is not less than or equal to "1"`, func(t *testing.T) {
		nodes := startFleet(t, 2, oneSlot)
		connectNodes(t, nodes)
		load := newBlockingLoad(t, nodes, 1)
		for _, n := range nodes {
			n.listener.gate.Lock()
			defer n.listener.gate.Unlock()
		}
		for _, n := range nodes {
			load.startReads(n, 1)
		}
		load.waitForSecondRequest()
		load.finishReads()
	})
}

func TestParallelRequestsOfReadsOnTwoNodesShareOneLimit(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 2, fourSlots)
	connectNodes(t, nodes)
	load := newBlockingLoad(t, nodes, 4)
	blockRequest := *nodes[0].connector.beforeRow.Load()
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { _ = blockRequest(request.Context(), 0) }))
	defer server.Close()
	var firstRequests sync.WaitGroup
	firstRequests.Add(len(nodes))
	for _, n := range nodes {
		admission := httpsource.NewAdmission(config.Limits{MaxConcurrency: 4}, 4, source.Environment{})
		n.setHook(func(ctx context.Context, _ int) error {
			firstRequests.Done()
			firstRequests.Wait()
			var requests errgroup.Group
			for range 8 {
				requests.Go(func() error {
					request, _ := http.NewRequestWithContext(ctx, http.MethodGet, server.URL, nil)
					response, err := admission.Send(server.Client(), request)
					if err != nil {
						return err
					}
					return response.Body.Close()
				})
			}
			return requests.Wait()
		})
		load.reads.Go(func() {
			_, err := readRows(t.Context(), n.source, scheduler.Call{IsLocal: true}, source.PageRequest{Limit: 1})
			assert.NoError(t, err)
		})
	}
	waitUntil(t, func() bool { return load.activeCount.Load() >= 4 })
	load.finishReads()
}

// holdDownloadPermits takes downloadCount permits from the share of n until the test ends.
func holdDownloadPermits(t *testing.T, n *testNode, downloadCount int) {
	t.Helper()
	for range downloadCount {
		release, err := n.source.share.acquire(t.Context(), scheduler.Call{Class: scheduler.ClassDownload})
		require.NoError(t, err)
		t.Cleanup(release)
	}
}

func TestRestartedOwnerServesPagesBesideTheDownloadsOfItsSuccessor(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ nodeCount, downloadCount int }{{2, 1}, {2, 3}, {3, 3}, {12, 2}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			nodes := startFleet(t, test.nodeCount, fourSlots)
			connectNodes(t, nodes)
			holdDownloadPermits(t, nodes[1], test.downloadCount)
			// A source that is removed and added again has a new share, as after a restart.
			owner := nodes[0]
			owner.settings.Sources = nil
			owner.Configure(owner.settings)
			owner.sourceTimeout = time.Hour
			owner.setSource(fourSlots)

			load := newBlockingLoad(t, nodes, int64(4-test.downloadCount))
			load.startReads(owner, 4)
			waitUntil(t, func() bool { return load.activeCount.Load() > 0 })
			load.finishReads()
		})
	}
}

func TestDownloadsThatFillAReducedShareLeaveASlotForPages(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 2, fourSlots)
	connectNodes(t, nodes)
	holdDownloadPermits(t, nodes[0], 3)
	nodes[1].listener.gate.Lock()
	defer nodes[1].listener.gate.Unlock()
	time.Sleep(2 * leaseDuration)
	load := newBlockingLoad(t, nodes, 1)
	load.startReads(nodes[0], 2)
	waitUntil(t, func() bool { return load.activeCount.Load() > 0 })
	load.finishReads()
}

func TestPageBesideDownloadsWaitsForTheSlotCountsOfTheOtherNodes(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 2, fourSlots)
	connectNodes(t, nodes)
	holdDownloadPermits(t, nodes[1], 2)
	share := nodes[1].source.share
	waitUntil(t, func() bool {
		share.mutex.Lock()
		defer share.mutex.Unlock()
		return !share.needsAllVotes
	})
	load := newBlockingLoad(t, nodes, 2)
	defer load.finishReads()
	load.startReads(nodes[0], 2)
	waitUntil(t, func() bool { return load.activeCount.Load() == 2 })

	ctx, cancel := context.WithTimeout(t.Context(), voteRetryDelay)
	defer cancel()
	_, err := share.acquire(ctx, scheduler.Call{})
	require.ErrorIs(t, err, context.DeadlineExceeded, "a fifth request was admitted")
}

func TestRateThatASilentPeerReducesNamesNoSource(t *testing.T) {
	t.Parallel()
	const limits = "limits: {requests_per_second: 0.5}"
	nodes := startFleet(t, maxCandidateCount, limits)
	owner := nodes[0]
	owner.sourceTimeout = 3 * time.Second
	owner.setSource(limits)
	connectNodes(t, nodes)
	for _, n := range nodes[1:] {
		n.listener.gate.Lock()
		defer n.listener.gate.Unlock()
	}
	release, err := owner.source.share.acquire(t.Context(), scheduler.Call{})
	require.NoError(t, err)
	release()
	require.ErrorIs(t, owner.fetchSmallPage(), limiter.ErrOverloaded)
}

// checkOneSlot starts a read on each of readers, and fails the test if two are in flight at once.
func checkOneSlot(t *testing.T, readers []*testNode) {
	load := newBlockingLoad(t, readers, 1)
	for _, n := range readers {
		load.startReads(n, 1)
	}
	load.waitForSecondRequest()
	load.finishReads()
}

// waitForSecondRequest also returns if no second request comes, before the reads time out.
func (l *blockingLoad) waitForSecondRequest() {
	for deadline := time.Now().Add(testTimeout * 3 / 4); l.activeCount.Load() < 2 && time.Now().Before(deadline); {
		time.Sleep(renewalInterval)
	}
}

func TestNodesThatRefuseEachOthersLinksShareOneLimit(t *testing.T) {
	knownbug.Run(t, `"2" is not less than or equal to "1"`, func(t *testing.T) {
		nodes := startFleet(t, 2, oneSlot)
		nodes[1].setKeys(token.GenerateKey())
		checkOneSlot(t, nodes)
	})
}

func TestNodesShareOneLimitWhileAllCandidatesAreDown(t *testing.T) {
	for _, injectFault := range []func(*virtualFleet, int){(*virtualFleet).killNode, (*virtualFleet).silenceNode} {
		synctest.Test(t, func(t *testing.T) {
			f := startVirtualFleet(t, maxCandidateCount+30, oneSlot, 5*time.Second)
			var readers []*testNode
			for index, n := range f.nodes {
				if index >= maxCandidateCount && index%10 == 0 {
					readers = append(readers, n)
				} else {
					injectFault(f, index)
				}
			}
			var activeCount atomic.Int64
			var reads sync.WaitGroup
			for _, n := range readers {
				n.setHook(func(ctx context.Context, _ int) error {
					assert.LessOrEqual(t, activeCount.Add(1), int64(1), "requests in flight")
					defer activeCount.Add(-1)
					return sleep.For(ctx, 100*time.Millisecond)
				})
				for range 3 {
					reads.Go(func() { assert.NoError(t, n.fetchSmallPage()) })
				}
			}
			reads.Wait()
		})
	}
}

// checkSlotOfUnfinishedRequest reads from a source that needs sourceLatency for a request, and does not notice its cancellation.
func checkSlotOfUnfinishedRequest(t *testing.T, callerTimeout, sourceLatency time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		n := startVirtualFleet(t, 1, oneSlot, testTimeout).nodes[0]
		var activeCount atomic.Int64
		n.setHook(func(ctx context.Context, _ int) error {
			activeCount.Add(1)
			time.AfterFunc(sourceLatency-time.Millisecond, func() { activeCount.Add(-1) })
			return sleep.For(ctx, sourceLatency)
		})
		ctx, cancel := context.WithTimeout(t.Context(), callerTimeout)
		defer cancel()
		_, err := n.fetchRows(ctx, source.PageRequest{Limit: 1})
		require.Error(t, err)
		n.setHook(func(context.Context, int) error {
			assert.LessOrEqual(t, activeCount.Add(1), int64(1), "requests in flight")
			return nil
		})
		require.NoError(t, n.fetchSmallPage())
	})
}

func TestRequestThatOutlivesItsCancellationKeepsItsSlot(t *testing.T) {
	checkSlotOfUnfinishedRequest(t, time.Millisecond, testTimeout-time.Second)
}

func TestRequestThatOutlivesItsTimeoutKeepsItsSlot(t *testing.T) {
	knownbug.Run(t, `"2" is not less than or equal to "1"`, func(t *testing.T) { checkSlotOfUnfinishedRequest(t, time.Hour, 2*testTimeout) })
}

func TestNewNodesThatBothClaimASourceDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 2, fourSlots)
	for _, n := range nodes {
		n.sourceTimeout = time.Hour // A node joins after this time in any case.
		n.setSource(fourSlots)
	}
	connectNodes(t, nodes)
	addWaitingRequests := func(n *testNode, count int) {
		n.source.share.mutex.Lock()
		defer n.source.share.mutex.Unlock()
		n.source.share.waitingCount += count
		n.source.share.needsOwnVote = true
	}
	for _, n := range nodes {
		addWaitingRequests(n, 1) // Each share needs its own vote before it receives the request of the other.
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	var claims errgroup.Group
	for _, n := range nodes {
		claims.Go(func() error {
			release, err := n.source.share.acquire(ctx, scheduler.Call{})
			if addWaitingRequests(n, -1); err == nil {
				release()
			}
			return err
		})
	}
	require.NoError(t, claims.Wait())
}
