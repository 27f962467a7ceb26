package fleet

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/token"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/network"
)

func TestSmallReplyGoesDirectlyUnlessTheSourceHasLimits(t *testing.T) {
	for extraKeys, expected := range map[string][]int64{"": {1, 1, 1}, oneSlot: {3, 0, 0}} {
		nodes := startFleet(t, 3, extraKeys)
		for _, n := range nodes {
			require.NoError(t, n.fetchSmallPage())
		}
		assert.Equal(t, expected, listRequestCounts(nodes))
	}
}

// maxTestOwnerSeconds is a load that needs all owners for over ten minutes.
const maxTestOwnerSeconds = 1e300

// singleConnectionPool is a source.ConnectionLimiter.
type singleConnectionPool struct{}

func (singleConnectionPool) GetConnectionLimit() int { return 1 }

func TestOwnersShareThePagesThatOnePoolCannotCarry(t *testing.T) {
	client := startFleet(t, 5, "")[4].source
	client.connectionLimiter = singleConnectionPool{}
	call := scheduler.Call{ExpectedBytes: network.InitialWindowBytes}
	_, err := scheduler.Execute(t.Context(), client.policy, call, func(context.Context) (int, error) {
		time.Sleep(250 * time.Millisecond)
		return 0, nil
	})
	require.NoError(t, err)
	client.ShouldForward(call)
	assert.Len(t, client.listActiveOwners(call), 1+standbyCount)
}

func TestReplyThatFitsTheInitialWindowGoesDirectlyUnderAHighLoad(t *testing.T) {
	nodes := startFleet(t, 5, "")
	client := nodes[4].source
	client.pageLoad.addRead(maxTestOwnerSeconds, len(nodes), time.Now())
	assert.False(t, client.ShouldForward(scheduler.Call{ExpectedBytes: network.InitialWindowBytes - 1}))
	assert.True(t, client.ShouldForward(scheduler.Call{ExpectedBytes: network.InitialWindowBytes}))
}

func TestBusyNodeForwardsOnlyTheRepliesThatExceedTheInitialWindow(t *testing.T) {
	client := startFleet(t, 5, "")[4].source
	client.claimer = busyPool{}
	assert.True(t, client.ShouldForward(scheduler.Call{ExpectedBytes: 1}))
	// A later time keeps the load from decaying during the test.
	for readTime, isBusy := time.Now().Add(time.Hour), false; !isBusy; {
		isBusy = client.fleet.recordRead(readTime)
	}
	assert.False(t, client.ShouldForward(scheduler.Call{ExpectedBytes: 1}))
	assert.False(t, client.ShouldForward(scheduler.Call{ExpectedBytes: network.MinBulkBytes}))
	assert.True(t, client.ShouldForward(scheduler.Call{ExpectedBytes: network.InitialWindowBytes}))
}

// busyPool is a source.ConnectionClaimer without an idle connection.
type busyPool struct{}

func (busyPool) ClaimConnection() bool { return false }

func TestSmallReplyAvoidsAHandshakeWhileTheOwnerHasLittleLoad(t *testing.T) {
	nodes := startFleet(t, 4, "")
	client := nodes[3]
	client.source.claimer = busyPool{}
	waitUntil(t, func() bool {
		require.NoError(t, client.fetchSmallPage())
		return listRequestCounts(nodes)[0] > 0
	})
	client.source.pageLoad.addRead(maxTestOwnerSeconds, len(nodes), time.Now())
	expectedCounts := listRequestCounts(nodes)
	expectedCounts[3]++
	require.NoError(t, client.fetchSmallPage())
	assert.Equal(t, expectedCounts, listRequestCounts(nodes))
}

func TestFirstOwnerReadsAllLargePagesUnderALowLoad(t *testing.T) {
	nodes := startFleet(t, 5, "")
	// A node that is late is passed over, so one round without that is enough.
	waitUntil(t, func() bool {
		ownerRequestCount := listRequestCounts(nodes)[0]
		for _, n := range nodes {
			_, err := readRows(t.Context(), n.source, scheduler.Call{ExpectedBytes: network.MinBulkBytes}, source.PageRequest{Limit: 1})
			require.NoError(t, err)
		}
		return listRequestCounts(nodes)[0] == ownerRequestCount+int64(len(nodes))
	})
}

func TestOwnerAndStandbysShareThePagesWithLargeOrCostlyRows(t *testing.T) {
	for _, hasCostlyRows := range []bool{false, true} {
		nodes := startFleet(t, 5, "")
		client := nodes[4].source
		client.hasCostlyRows = hasCostlyRows
		var call scheduler.Call
		if !hasCostlyRows {
			call.ExpectedBytes = ownerBytesPerSecond / 10
		}
		waitUntil(t, func() bool {
			_, err := readRows(t.Context(), client, call, source.PageRequest{Limit: 1})
			require.NoError(t, err)
			return slices.Min(listRequestCounts(nodes[:1+standbyCount])) >= 100
		})
	}
}

func TestPageOfAFailedStandbyGoesToANodeWithOpenWindows(t *testing.T) {
	nodes := startFleet(t, 5, "")
	candidates := nodes[4].source.getCandidates()
	waitUntil(t, func() bool {
		var order []int
		for owner := range nodes[4].source.iterateOwners(standbyCount) {
			order = append(order, slices.Index(candidates, owner))
		}
		return slices.Equal([]int{2, 0, 1, 3}, order)
	})
}

func TestOwnerLearnsOfPagesThatOtherNodesRead(t *testing.T) {
	nodes := startFleet(t, 2, "")
	// An export starts with a window of one reply only if the source has readers.
	export := scheduler.Call{Class: scheduler.ClassBackground, ExpectedBytes: scheduler.LargeReplyBytes}
	owner := nodes[0].source
	waitUntil(t, func() bool {
		require.NoError(t, nodes[1].fetchSmallPage())
		release, err := owner.policy.Acquire(t.Context(), export)
		require.NoError(t, err)
		release()
		return owner.policy.GetWindowBytes() == export.ExpectedBytes
	})
}

func TestSuccessorAdoptsTheOwnersWindow(t *testing.T) {
	const windowBytes = 50 << 20
	nodes := startFleet(t, 2, "")
	nodes[0].source.policy.AdoptWindow(windowBytes)
	for _, n := range nodes {
		n.source.ServeHealth = func(context.Context) api.SourceHealth { return api.SourceHealth{} }
	}
	waitUntil(t, func() bool {
		_, _ = nodes[1].source.FetchHealth(t.Context())
		return nodes[1].source.policy.GetWindowBytes() == windowBytes
	})
}

func TestFilteredPageStaysWithTheFirstOwner(t *testing.T) {
	const readCount = 20
	nodes := startFleet(t, 5, "")
	waitUntil(t, func() bool {
		initialCount := nodes[0].connector.requestCount.Load()
		for range readCount {
			_, err := readRows(t.Context(), nodes[4].source, scheduler.Call{ExpectedBytes: scheduler.LargeReplyBytes}, source.PageRequest{Limit: 1, Residual: zebraFilter})
			require.NoError(t, err)
		}
		return nodes[0].connector.requestCount.Load() == initialCount+readCount
	})
}

func TestProfileCountsTheRequestsOfTheOwner(t *testing.T) {
	nodes := startFleet(t, 2, oneSlot)
	nodes[0].setHook(func(ctx context.Context, _ int) error {
		profile.FromContext(ctx).StartRequest().End()
		profile.FromContext(ctx).AddBytes(100)
		return nil
	})
	var recorder profile.Source
	_, err := nodes[1].fetchRows(profile.NewContext(t.Context(), &recorder), source.PageRequest{Limit: 3})
	require.NoError(t, err)
	totals := recorder.GetTotals()
	assert.Equal(t, []int64{3, 3, 300}, []int64{totals.RequestCount, totals.RoundTripCount, totals.ByteCount})
}

func TestHealthComesFromTheFirstCandidateThatIsNotDown(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 3, oneSlot)
	for index, n := range nodes {
		n.source.ServeHealth = func(context.Context) api.SourceHealth { return api.SourceHealth{LatencyMilliseconds: int64(1 + index)} }
	}
	for ownerIndex, owner := range nodes {
		var health api.SourceHealth
		waitUntil(t, func() bool {
			var err error
			health, err = nodes[2].source.FetchHealth(t.Context())
			return err == nil
		})
		assert.EqualValues(t, 1+ownerIndex, health.LatencyMilliseconds)
		owner.kill()
	}
}

func TestNodeThatStartsBeforeTheOwnerSendsNoProbeAndDialsNoSuccessor(t *testing.T) {
	nodes := startFleet(t, 3, "")
	nodes[0].kill()
	_, err := nodes[2].source.FetchHealth(t.Context())
	require.True(t, isHopFailure(err))
	assert.False(t, nodes[2].source.getCandidates()[1].HasAnsweredWithin(time.Hour))
}

func TestHealthPollPassesOverANodeWithOtherSettings(t *testing.T) {
	nodes := startFleet(t, 2, "")
	nodes[0].setSource(oneSlot)
	nodes[1].source.ServeHealth = func(context.Context) api.SourceHealth { return api.SourceHealth{Status: api.HealthOK} }
	waitUntil(t, func() bool {
		health, _ := nodes[1].source.FetchHealth(t.Context())
		return health.Status == api.HealthOK
	})
}

func TestPanicInAConnectorFailsOnlyItsRequest(t *testing.T) {
	nodes := startFleet(t, 2, oneSlot)
	client := nodes[1].source
	nodes[0].setHook(func(context.Context, int) error { panic("parser fault") })
	require.ErrorIs(t, nodes[1].fetchSmallPage(), errInternal)
	_, err := scheduler.OpenContent(t.Context(), client.policy, scheduler.Call{}, client, panicOnOpenID)
	require.ErrorIs(t, err, errInternal)

	content, err := scheduler.OpenContent(t.Context(), client.policy, scheduler.Call{}, client, panicOnReadID)
	require.NoError(t, err)
	defer content.Body.Close()
	_, err = content.Body.Read(make([]byte, 1))
	require.ErrorIs(t, err, errInternal)

	nodes[0].connector.beforeRow.Store(nil)
	waitUntilServedBy(nodes[1], nodes[0], nodes)
}

func TestDownloadsThatNobodyReadsLeaveTheOwnerMemoryForPages(t *testing.T) {
	client := startFleet(t, 2, oneSlot)[1]
	var err error
	for err == nil {
		_, err = scheduler.OpenContent(t.Context(), client.source.policy, scheduler.Call{}, client.source, "7")
	}
	require.ErrorIs(t, err, limiter.ErrOverloaded)
	client.assertPage(streamedRowCount)
}

func TestRetiredKeyOpensNoLink(t *testing.T) {
	nodes := startFleet(t, 2, oneSlot)
	retiredKey := token.GenerateKey()
	for _, n := range nodes {
		n.setKeys(retiredKey)
	}
	waitUntilServedBy(nodes[1], nodes[0], nodes)
	nodes[0].setKeys(token.GenerateKey(), retiredKey)
	waitUntilServedBy(nodes[1], nodes[1], nodes)
	assert.False(t, nodes[1].source.getCandidates()[0].IsReachable(t.Context(), testTimeout))
}

func TestNodeAmongThoseOfAnotherProtocolServesAndNamesSources(t *testing.T) {
	other := httptest.NewServer(http.NotFoundHandler())
	defer other.Close()
	n := startFleet(t, 1, oneSlot)[0]
	n.settings.Peers.Addresses = []string{other.Listener.Addr().String()}
	n.Configure(n.settings)
	n.assertPage(10)
	n.setHook(refuseConnection)
	assert.Equal(t, errRefused, n.fetchSmallPage())
}

func TestPeerWithOnlyARetiredKeyReceivesNoRead(t *testing.T) {
	nodes := startFleet(t, 2, oneSlot)
	retiredKey := token.GenerateKey()
	for _, n := range nodes {
		n.setKeys(retiredKey)
	}
	waitUntilServedBy(nodes[1], nodes[0], nodes)
	expectedCount := nodes[0].connector.requestCount.Load()
	nodes[1].setKeys(token.GenerateKey(), retiredKey)
	nodes[1].assertPage(10)
	assert.Equal(t, expectedCount, nodes[0].connector.requestCount.Load())
}

func TestNodeLearnsOfDeliveriesToTheOwner(t *testing.T) {
	nodes := startFleet(t, 2, "")
	nodes[0].setHook(func(ctx context.Context, _ int) error {
		const requestAge = time.Second
		time.Sleep(requestAge)
		waitUntil(t, func() bool {
			source.GetMonitor(ctx).RecordBytes(1 << 20)
			silence, isKnown := nodes[1].source.FetchOwnerSilence(ctx, requestAge)
			return isKnown && silence < requestAge/2
		})
		return nil
	})
	_, err := readRows(t.Context(), nodes[0].source, scheduler.Call{IsLocal: true}, source.PageRequest{Limit: 1})
	require.NoError(t, err)
	assert.Equal(t, time.Hour, nodes[0].source.policy.MeasureSilence(time.Hour), "the reply to a later request excuses no silence")
}
