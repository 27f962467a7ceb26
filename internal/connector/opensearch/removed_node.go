package opensearch

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// A cluster removes a node that does not answer, and goes on indexing. When that node resumes, it searches its old copies of the shards
// until it notices the removal (journal/bugs/opensearch/resumed-node-omits-documents.md).

// minRemovalDelay is the default of cluster.fault_detection.follower_check.timeout times that of retry_count.
// It exceeds mappingRefreshInterval, so a healthy node is never silent for so long.
const minRemovalDelay = 30 * time.Second

var errRemovedNode = source.Errorf(api.SourceUnreachable, "the node has an older cluster state than its cluster manager, so it may lack documents")

// membership records whether the cluster may have removed the node that answers.
type membership struct {
	mutex         sync.Mutex
	lastReplyTime time.Time
	// needsCheck is true from the first reply after minRemovalDelay without any, until verifyMembership passes.
	needsCheck bool
	// lastFailureTime is when verifyMembership last found an older cluster state at the node.
	lastFailureTime time.Time
}

func (m *membership) recordReply() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.needsCheck = m.needsCheck || !m.lastReplyTime.IsZero() && time.Since(m.lastReplyTime) >= minRemovalDelay
	m.lastReplyTime = time.Now()
}

func (m *membership) getStatus() (needsCheck bool, lastFailureTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.needsCheck, m.lastFailureTime
}

func (m *membership) recordCheck(isOutdated bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.needsCheck = isOutdated; isOutdated {
		m.lastFailureTime = time.Now()
	}
}

// runWithMembershipCheck calls search, and fails if the node had an outdated cluster state before or after it.
func (c *connector) runWithMembershipCheck(ctx context.Context, search func() error) error {
	if err := c.verifyMembership(ctx); err != nil {
		return err
	}
	startTime := time.Now()
	if err := search(); err != nil {
		return err
	}
	// The reply to search may be the first after the silence.
	if err := c.verifyMembership(ctx); err != nil {
		return err
	}
	if _, lastFailureTime := c.membership.getStatus(); lastFailureTime.After(startTime) {
		return errRemovedNode
	}
	return nil
}

// verifyMembership sends no request unless membership.needsCheck is true. It passes if the cluster does not return both versions.
func (c *connector) verifyMembership(ctx context.Context) error {
	if needsCheck, _ := c.membership.getStatus(); !needsCheck {
		return nil
	}
	// The cluster manager applies a state after the other nodes, so a healthy node that is asked second has at least its version.
	isOutdated := false
	if managerVersion := c.fetchStateVersion(ctx, ""); managerVersion > 0 {
		localVersion := c.fetchStateVersion(ctx, "local=true")
		isOutdated = localVersion > 0 && localVersion < managerVersion
	}
	if ctx.Err() != nil {
		return httpsource.ClassifyTransportError(ctx.Err())
	}
	if c.membership.recordCheck(isOutdated); isOutdated {
		return errRemovedNode
	}
	return nil
}

// fetchStateVersion returns 0 after any failure, such as a missing permission or cluster manager. Unlike fetchDocument, it keeps the mapping.
func (c *connector) fetchStateVersion(ctx context.Context, parameters string) int64 {
	// A search does not need a cluster manager, so one that hangs must leave it most of the timeout.
	ctx, cancel := sleep.WithRunningTimeout(ctx, c.environment.Timeout/3)
	defer cancel()
	address := c.clusterURL.JoinPath("_cluster/state/version")
	address.RawQuery = parameters
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), http.NoBody)
	if err != nil {
		return 0
	}
	response, err := c.sendRequest(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	var state struct{ Version int64 }
	document, err := httpsource.BufferBody(response, maxDocumentBytes, nil)
	if err != nil || response.StatusCode != http.StatusOK || json.Unmarshal(document, &state) != nil {
		return 0
	}
	return state.Version
}
