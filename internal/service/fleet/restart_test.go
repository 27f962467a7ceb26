package fleet

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/scheduler"
)

// requestVoteOf sends asked from n to the candidate at voterIndex.
func (n *testNode) requestVoteOf(voterIndex int, asked voteRequest) voteStatus {
	voter := n.source.getCandidates()[voterIndex]
	sent := &request{Operation: operation{Kind: operationRequestVote, Vote: asked}}
	return receiveVote(startHop(voter, n.source.nameDigest, sent, testTimeout), voter)
}

// A holder is listed as absent if its previous process refused a connection, or if it has closed its listener to drain.
func TestVoteStaysWithARunningHolderThatIsListedAsAbsent(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 3, fourSlots)
	connectNodes(t, nodes)
	owner, successor := nodes[0], nodes[1]
	ownerAddress := owner.listener.Addr().String()
	require.Equal(t, voteGranted, owner.requestVoteOf(2, voteRequest{HolderID: 1, Address: ownerAddress, HoldDuration: time.Hour}))

	asked := voteRequest{HolderID: 2, AbsentAddresses: []string{ownerAddress}, HoldDuration: time.Hour}
	require.Equal(t, voteDenied, successor.requestVoteOf(2, asked))
	owner.Close(0)
	waitUntil(t, func() bool { return successor.requestVoteOf(2, asked) == voteGranted })
}

func TestRestartedOwnerDoesNotJoinByAnsweringAVoteRequest(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 2, fourSlots)
	connectNodes(t, nodes)
	owner, successor := nodes[0], nodes[1]
	owner.settings.Sources = nil
	owner.Configure(owner.settings)
	load := newBlockingLoad(t, nodes, 4)
	load.startReads(successor, 4)
	waitUntil(t, func() bool { return load.activeCount.Load() == 4 })

	owner.sourceTimeout = time.Hour
	owner.setSource(fourSlots)
	share := owner.source.share
	isVoteLent := func() bool {
		share.mutex.Lock()
		defer share.mutex.Unlock()
		return share.ownVote.isLent(time.Now())
	}
	waitUntil(t, isVoteLent)
	load.startReads(owner, 1)
	waitUntil(t, func() bool { return !isVoteLent() })
	load.finishReads()
}

// The last request stands for one that had passed the owner just before its start.
func TestSuccessorLeavesTheLastSlotToAnOwnerThatHasJustStarted(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 2, fourSlots)
	connectNodes(t, nodes)
	owner, successor := nodes[0], nodes[1]
	owner.settings.Sources = nil
	owner.Configure(owner.settings)
	load := newBlockingLoad(t, nodes, 4)
	load.startReads(successor, 3)
	waitUntil(t, func() bool { return load.activeCount.Load() == 3 })

	owner.sourceTimeout = time.Hour
	owner.setSource(fourSlots)
	load.startReads(owner, 1)
	waitUntil(t, func() bool { return load.activeCount.Load() == 4 })
	ctx, cancel := context.WithTimeout(t.Context(), renewalInterval)
	defer cancel()
	if release, err := successor.source.share.acquire(ctx, scheduler.Call{}); err == nil {
		assert.Fail(t, "a fifth request was admitted")
		release()
	}
	load.finishReads()
}

func TestCloseWaitsForGrantedPermitsAndDeclinesNewOnes(t *testing.T) {
	t.Parallel()
	nodes := startFleet(t, 2, fourSlots)
	connectNodes(t, nodes)
	owner, successor := nodes[0], nodes[1].source
	requestPermit := func() (release func(), err error) {
		return successor.requestPermit(t.Context(), successor.getCandidates()[0], scheduler.Call{}, 0)
	}
	var releasePermit func()
	waitUntil(t, func() bool {
		releasePermit, _ = requestPermit()
		return releasePermit != nil
	})
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		owner.Close(time.Hour)
	}()
	waitUntil(t, func() bool {
		release, err := requestPermit()
		if err == nil {
			release()
		}
		return err != nil
	})
	select {
	case <-closed:
		assert.Fail(t, "Close returned while a permit was in use")
	case <-time.After(renewalInterval):
	}
	releasePermit()
	<-closed
}
