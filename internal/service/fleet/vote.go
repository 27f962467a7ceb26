package fleet

import (
	"slices"
	"time"
)

const (
	// A node may use a vote for leaseDuration from when it asked for it. That is less than it takes to pass over a silent owner.
	leaseDuration   = time.Second
	renewalInterval = leaseDuration / 4
	// voteRetryDelay follows a denial, so that little of the limits stays unused while the owner changes.
	voteRetryDelay = 25 * time.Millisecond
)

// voteRequest asks a node for its vote on one source, or returns the vote.
type voteRequest struct {
	// HolderID identifies the sender's limitShare. Sequence orders its requests, which may be served in any order.
	HolderID, Sequence uint64
	// HoldDuration is how long no other node may get the vote. Zero returns it.
	HoldDuration time.Duration
	// DrainDuration is how long the sender's requests may stay in flight after its process has ended.
	DrainDuration time.Duration
	// Address is the sender's, or empty if it is no voter. AbsentAddresses lists the voters that refuse its connections.
	Address         string
	AbsentAddresses []string
}

// voteReply answers a voteRequest.
type voteReply struct {
	IsGranted bool
	// UsedSlotCount is the most requests that the voter's own share has in flight, or may yet admit without asking for a permit.
	UsedSlotCount int
	// IsNew is true if the voter has not joined and has no request in flight. Two such nodes would otherwise wait for each other.
	IsNew bool
}

// localVote is the last request for which this node has lent its own vote.
type localVote struct {
	voteRequest
	holdEndTime time.Time
	// linkClosure is closed once the link on which the request came has ended.
	linkClosure <-chan struct{}
}

func (v *localVote) isLent(now time.Time) bool { return now.Before(v.holdEndTime) }

// shortenHold waits only for the requests of the holder if asked shows that its process has ended. A holder with an open link
// is running: the refusal that asked reports came from its previous process, or from the listener that it closed to drain.
func (v *localVote) shortenHold(asked voteRequest, now time.Time) {
	select {
	case <-v.linkClosure:
	default:
		return
	}
	isHolder := asked.HolderID == v.HolderID
	hasHolderExited := !isHolder && v.Address != "" && (v.Address == asked.Address || slices.Contains(asked.AbsentAddresses, v.Address))
	if drainEndTime := now.Add(v.DrainDuration); hasHolderExited && drainEndTime.Before(v.holdEndTime) {
		v.holdEndTime = drainEndTime
	}
}

// apply reports whether asked is granted. A vote that this node needs itself is not renewed.
func (v *localVote) apply(asked voteRequest, linkClosure <-chan struct{}, isNeeded bool, now time.Time) bool {
	v.shortenHold(asked, now)
	isHolder := asked.HolderID == v.HolderID
	if isHolder && asked.Sequence < v.Sequence || !isHolder && v.isLent(now) || isNeeded && asked.HoldDuration > 0 {
		return false
	}
	*v = localVote{voteRequest: asked, holdEndTime: now.Add(asked.HoldDuration), linkClosure: linkClosure}
	return true
}

type voteStatus uint8

const (
	voteUnknown voteStatus = iota
	voteGranted
	voteDenied
	// voteSilent is that of a node that is paused or cut off, and may be sending requests to the source.
	voteSilent
	// voteAbsent is that of a node that refuses connections or lacks the source.
	voteAbsent
)

// remoteVote is what this node knows of the vote of another.
type remoteVote struct {
	// status is valid until endTime.
	status  voteStatus
	endTime time.Time
	// usedSlotCount and isNew are those of the voteReply.
	usedSlotCount int
	isNew         bool
	// pendingSequence is that of the request whose answer is awaited, or 0.
	pendingSequence uint64
	// isRequested is true from a request for the vote until its return.
	isRequested bool
}

func (v *remoteVote) hasStatus(status voteStatus, now time.Time) bool {
	return v.status == status && now.Before(v.endTime)
}

// getHoldDuration returns how long a silent node keeps a vote or a permit: until it has stopped using it, and its last requests
// are likely to have ended.
func (s *Source) getHoldDuration() time.Duration {
	return leaseDuration + max(s.getDrainDuration(), renewalInterval)
}

// getDrainDuration returns how long the requests of a lost node are counted against max_concurrency.
func (s *Source) getDrainDuration() time.Duration {
	if s.policy.GetDeclaredLimits().MaxConcurrency == 0 {
		return 0
	}
	return min(2*s.policy.GetLatency(), s.policy.GetTimeout())
}
