package opensearch

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/testutil/conformance"
)

const managerStateVersion = 14

// pausedNode is a mock of a node that has one of two documents while localVersion is below managerStateVersion.
type pausedNode struct {
	connector                               *connector
	localVersion, stateStatus, requestCount atomic.Int64
	// afterSearch runs once, when a search has read the documents.
	afterSearch atomic.Pointer[func()]
	// beforeStateReply runs once, when a request for a version has arrived.
	beforeStateReply atomic.Pointer[func()]
}

// startPausedNode returns a node that has answered a search, and has then been silent for minRemovalDelay.
func startPausedNode(t *testing.T, localVersion int64) *pausedNode {
	node := &pausedNode{}
	node.localVersion.Store(managerStateVersion)
	node.stateStatus.Store(http.StatusOK)
	node.connector, _ = source.As[*connector](openWithHandler(t, node.serveRequest))
	node.connector.environment.Timeout = time.Minute
	node.requireAllRows(t)
	node.localVersion.Store(localVersion)
	node.recordSilence()
	return node
}

func (n *pausedNode) recordSilence() {
	n.connector.membership.mutex.Lock()
	defer n.connector.membership.mutex.Unlock()
	n.connector.membership.lastReplyTime = time.Now().Add(-minRemovalDelay)
}

func (n *pausedNode) serveRequest(writer http.ResponseWriter, request *http.Request) {
	n.requestCount.Add(1)
	reply := keyMapping
	switch version := n.localVersion.Load(); {
	case request.URL.Path == "/_cluster/state/version":
		if beforeStateReply := n.beforeStateReply.Swap(nil); beforeStateReply != nil {
			(*beforeStateReply)()
		}
		if !request.URL.Query().Has("local") {
			version = managerStateVersion
		}
		writer.WriteHeader(int(n.stateStatus.Load()))
		reply = fmt.Sprintf(`{"version": %d}`, version)
	case request.Method == http.MethodPost:
		if reply = currentCopyReply; version < managerStateVersion {
			reply = staleCopyReply
		}
		if afterSearch := n.afterSearch.Swap(nil); afterSearch != nil {
			(*afterSearch)()
		}
	}
	_, _ = io.WriteString(writer, reply)
}

func (n *pausedNode) requireAllRows(t *testing.T) (requestCount int64) {
	n.requestCount.Store(0)
	require.Len(t, conformance.ReadRows(t, n.connector, source.PageRequest{}), 2)
	return n.requestCount.Load()
}

func (n *pausedNode) requireRefusal(t *testing.T) {
	conformance.RequireFailure(t, n.connector, source.PageRequest{}, api.SourceUnreachable, "older cluster state")
}

func TestResumedNodeIsRefusedUntilItHasRejoined(t *testing.T) {
	node := startPausedNode(t, managerStateVersion-3)
	node.requireRefusal(t)
	_, err := node.connector.CountRows(t.Context(), query.Filter{})
	require.ErrorIs(t, err, errRemovedNode)
	node.localVersion.Store(managerStateVersion + 1)
	assert.EqualValues(t, 3, node.requireAllRows(t))
	assert.EqualValues(t, 1, node.requireAllRows(t))
}

func TestSearchThatEndsAfterTheNodeHasRejoinedIsRefused(t *testing.T) {
	node := startPausedNode(t, managerStateVersion)
	node.requireAllRows(t)
	node.localVersion.Store(managerStateVersion - 3)
	node.afterSearch.Store(new(func() {
		node.recordSilence()
		_, _ = node.connector.CountRows(t.Context(), query.Filter{}) // Only this request finds the older state.
		node.localVersion.Store(managerStateVersion)
	}))
	node.requireRefusal(t)
}

func TestSearchThatEndsTheSilenceIsRefused(t *testing.T) {
	node := startPausedNode(t, managerStateVersion)
	node.requireAllRows(t)
	node.localVersion.Store(managerStateVersion - 3)
	node.afterSearch.Store(new(node.recordSilence))
	node.requireRefusal(t)
}

func TestNodeThatRejoinsRightAfterTheFirstSearchIsRefused(t *testing.T) {
	node := startPausedNode(t, managerStateVersion-3)
	node.afterSearch.Store(new(func() { node.localVersion.Store(managerStateVersion) }))
	node.requireRefusal(t)
}

func TestErrorOfAProxyDoesNotEndTheSilence(t *testing.T) {
	node := startPausedNode(t, managerStateVersion-3)
	node.stateStatus.Store(http.StatusGatewayTimeout)
	require.NoError(t, node.connector.verifyMembership(t.Context()))
	node.stateStatus.Store(http.StatusOK)
	node.requireRefusal(t)
}

func TestRequestsShareOneMembershipCheck(t *testing.T) {
	node := startPausedNode(t, managerStateVersion)
	node.requestCount.Store(0)
	cancelled, cancel := context.WithCancel(t.Context())
	cancel()
	held, release := context.WithCancel(t.Context())
	defer release()
	node.beforeStateReply.Store(new(func() { <-held.Done() }))
	for range 10 {
		require.Error(t, node.connector.verifyMembership(cancelled))
	}
	release()
	require.NoError(t, node.connector.verifyMembership(t.Context()))
	assert.EqualValues(t, 2, node.requestCount.Load())
}

func TestKeepWarmSparesThePagesTheMembershipCheck(t *testing.T) {
	node := startPausedNode(t, managerStateVersion)
	hasAsked := make(chan struct{})
	node.beforeStateReply.Store(new(func() { close(hasAsked) }))
	go node.connector.KeepWarm(t.Context())
	select {
	case <-hasAsked:
	case <-time.After(mappingRefreshInterval):
		t.Fatal("KeepWarm did not request the version of the cluster state")
	}
}

func TestSilentNodeIsReadUnlessItsStateIsKnownToBeOlder(t *testing.T) {
	for status, expectedRequestCount := range map[int64]int{http.StatusOK: 3, http.StatusForbidden: 2, http.StatusServiceUnavailable: 3} {
		node := startPausedNode(t, managerStateVersion)
		node.stateStatus.Store(status)
		assert.EqualValues(t, expectedRequestCount, node.requireAllRows(t), "status %d", status)
		assert.EqualValues(t, 1, node.requireAllRows(t), "status %d", status)
	}
}
