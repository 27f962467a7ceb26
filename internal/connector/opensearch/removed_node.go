package opensearch

import (
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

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
	checks          singleflight.Group
}

// isSilent needs m.mutex.
func (m *membership) isSilent() bool {
	return !m.lastReplyTime.IsZero() && time.Since(m.lastReplyTime) >= minRemovalDelay
}

func (m *membership) recordReply() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.needsCheck = m.needsCheck || m.isSilent()
	m.lastReplyTime = time.Now()
}

func (m *membership) getStatus() (isSilent, needsCheck bool, lastFailureTime time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.isSilent(), m.needsCheck, m.lastFailureTime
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
	if _, _, lastFailureTime := c.membership.getStatus(); lastFailureTime.After(startTime) {
		return errRemovedNode
	}
	return nil
}

// verifyMembership sends no request unless a silence lasts or is unchecked. It passes if the cluster does not return both versions.
func (c *connector) verifyMembership(ctx context.Context) error {
	if isSilent, needsCheck, _ := c.membership.getStatus(); !isSilent && !needsCheck {
		return nil
	}
	select {
	case result := <-c.membership.checks.DoChan("", func() (any, error) { return nil, c.compareStateVersions() }):
		return result.Err
	case <-ctx.Done():
		return httpsource.ClassifyTransportError(ctx.Err())
	}
}

// compareStateVersions is shared by the calls of verifyMembership, so it has the context of none.
func (c *connector) compareStateVersions() error {
	wasSilent, needsCheck, _ := c.membership.getStatus()
	if !wasSilent && !needsCheck {
		return nil
	}
	managerVersion, hasReplied := c.fetchStateVersion("")
	if wasSilent && !hasReplied {
		// The node may have been paused until the timeout.
		if isSilent, _, _ := c.membership.getStatus(); isSilent {
			return nil
		}
		managerVersion, _ = c.fetchStateVersion("")
	}
	isOutdated := false
	if managerVersion > 0 {
		// The cluster manager applies a state after the other nodes, so a healthy node that is asked second has at least its version.
		localVersion, _ := c.fetchStateVersion("local=true")
		isOutdated = localVersion > 0 && localVersion < managerVersion
	}
	if c.membership.recordCheck(isOutdated); isOutdated {
		return errRemovedNode
	}
	return nil
}

// isReplyOfNode is false for the errors that a proxy returns in place of a silent node.
func isReplyOfNode(response *http.Response) bool {
	return response.StatusCode < http.StatusInternalServerError
}

// fetchStateVersion returns the version 0 after any failure, such as a missing permission or cluster manager. Unlike fetchDocument, it keeps the mapping.
func (c *connector) fetchStateVersion(parameters string) (version int64, hasReplied bool) {
	// A search does not need a cluster manager, so one that hangs before and after it must leave it half of the timeout.
	ctx, cancel := sleep.WithRunningTimeout(context.Background(), c.environment.Timeout/4)
	defer cancel()
	address := c.clusterURL.JoinPath("_cluster/state/version")
	address.RawQuery = parameters
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), http.NoBody)
	if err != nil {
		return 0, false
	}
	response, err := c.sendRequest(request)
	if err != nil {
		return 0, false
	}
	defer response.Body.Close()
	var state struct{ Version int64 }
	document, err := httpsource.BufferBody(response, maxDocumentBytes, nil)
	if err != nil || response.StatusCode != http.StatusOK || json.Unmarshal(document, &state) != nil {
		return 0, isReplyOfNode(response)
	}
	return state.Version, true
}
