package fleet

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
)

// limitShare keeps the nodes that each take themselves for the owner of a source within its limits together. It lasts across reloads.
//
// Each of the source's candidates has one vote, which it uses itself or leases to one other node. A node may use the fraction of the
// limits that it holds of the votes. It asks for all while it has requests to send, and returns them as those end. An owner
// therefore has the whole limits unless a voter is silent, or another node has requests in flight.
type limitShare struct {
	id           uint64
	creationTime time.Time
	permits      *scheduler.PermitQueue

	mutex sync.Mutex
	// source has the current settings.
	source                    *Source
	waitingCount, activeCount int
	// hasNewRequest is true if a request has come since the last renewal. isRenewing is true while another renewal is scheduled.
	hasNewRequest, isRenewing   bool
	lastSequence                uint64
	voteByPeer                  map[*link.Peer]*remoteVote
	ownVote                     localVote
	needsOwnVote, needsAllVotes bool
	// hasJoined is false while another node may still count this one as absent, and so have the whole limits in flight.
	hasJoined bool
	// shortageStartTime is since when the votes have been too few for one request, or zero.
	shortageStartTime time.Time
	// holdEndTimeByAddress has the nodes that ask for this one's vote as voters. While lists of peers differ, voteByPeer can lack them.
	holdEndTimeByAddress map[string]time.Time
	// holderDrainDuration is the last positive DrainDuration of their requests.
	holderDrainDuration time.Duration
}

func newLimitShare(s *Source) *limitShare {
	return &limitShare{
		id: rand.Uint64(), creationTime: time.Now(), permits: s.policy.NewPermitQueue(limiter.ErrOverloaded), source: s,
		holdEndTimeByAddress: map[string]time.Time{},
	}
}

func (l *limitShare) setSource(s *Source) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.source = s
}

// acquire waits until the share admits one request. The caller calls release once, when that request has ended.
func (l *limitShare) acquire(ctx context.Context, call scheduler.Call) (release func(), err error) {
	l.mutex.Lock()
	l.waitingCount++
	l.hasNewRequest = true
	if !l.isRenewing {
		l.resetEndedShortage()
		l.renewVotes()
	} else if !l.needsAllVotes {
		l.adjustVotes()
	}
	l.mutex.Unlock()

	releasePermit, err := l.permits.Acquire(ctx, call)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.waitingCount--
	if err != nil {
		return nil, err
	}
	l.activeCount++
	return func() {
		releasePermit()
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.activeCount--
	}, nil
}

// resetEndedShortage keeps a shortage from before an idle period only while the outage that caused it lasts. The mutex is held.
func (l *limitShare) resetEndedShortage() {
	for voter := range l.voteByPeer {
		outageStartTime := voter.GetOutageStartTime()
		if !voter.IsSelf() && !outageStartTime.IsZero() && outageStartTime.Sub(l.shortageStartTime) < leaseDuration {
			return
		}
	}
	l.shortageStartTime = time.Time{}
}

// serveVote answers the request of another node for this one's vote. It first returns the votes that this node can spare.
func (l *limitShare) serveVote(asked voteRequest, linkClosure <-chan struct{}) voteReply {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if asked.HoldDuration > 0 {
		l.discardAbsence(asked.Address)
	}
	if l.needsAllVotes && l.waitingCount == 0 && asked.HoldDuration > 0 {
		l.hasNewRequest = false
		if voterCount := len(l.voteByPeer); l.countNeededVotes(voterCount) < voterCount {
			l.adjustVotes()
		}
	}
	if asked.HoldDuration > 0 && l.activeCount > 0 {
		l.source.policy.SuspendDownload(true)
	}
	if asked.Address != "" && asked.HoldDuration > 0 {
		l.holdEndTimeByAddress[asked.Address] = time.Now().Add(asked.HoldDuration)
		l.holderDrainDuration = cmp.Or(asked.DrainDuration, l.holderDrainDuration)
	}
	defer l.updateShare()
	reply := voteReply{IsGranted: l.ownVote.apply(asked, linkClosure, l.needsOwnVote, time.Now()), UsedSlotCount: l.activeCount}
	reply.IsNew = !l.hasJoined && l.activeCount == 0
	if l.waitingCount > 0 || l.permits.IsRateSpent() {
		reply.UsedSlotCount = l.source.policy.GetDeclaredLimits().MaxConcurrency
	}
	return reply
}

// discardAbsence counts the voter at address again, since it runs and may use the slots that this node reports as free. The mutex is held.
func (l *limitShare) discardAbsence(address string) {
	for voter, vote := range l.voteByPeer {
		if voter.GetAddress() == address && vote.status == voteAbsent {
			*vote = remoteVote{isRequested: true}
			l.requestVote(voter, vote)
		}
	}
}

// countNeededVotes returns voterCount while requests are coming or their rate is not yet repaid, and otherwise the votes that
// cover those in flight. The mutex is held.
func (l *limitShare) countNeededVotes(voterCount int) int {
	if l.hasNewRequest || l.waitingCount > 0 || l.permits.IsRateSpent() {
		return voterCount
	}
	if slotCount := l.source.policy.GetDeclaredLimits().MaxConcurrency; slotCount > 0 {
		return (l.activeCount*(voterCount+l.countUnlistedVoters(time.Now())) + slotCount - 1) / slotCount
	}
	return 0
}

// renewVotes calls adjustVotes now, and in each renewalInterval while the share is in use. The mutex is held.
func (l *limitShare) renewVotes() {
	l.adjustVotes()
	l.isRenewing = l.needsOwnVote || l.waitingCount > 0
	l.hasNewRequest = false
	if l.isRenewing {
		time.AfterFunc(renewalInterval, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.renewVotes()
		})
	}
}

// adjustVotes asks for the votes that are needed, and returns the others. The mutex is held.
func (l *limitShare) adjustVotes() {
	voters := l.source.getCandidates()
	neededCount := l.countNeededVotes(len(voters))
	l.needsOwnVote = neededCount > 0
	l.needsAllVotes = neededCount >= len(voters)

	previous := l.voteByPeer
	l.voteByPeer = make(map[*link.Peer]*remoteVote, len(voters))
	for _, voter := range voters {
		l.voteByPeer[voter] = cmp.Or(previous[voter], new(remoteVote))
		if voter.IsSelf() {
			neededCount--
		}
	}
	for _, voter := range voters {
		vote := l.voteByPeer[voter]
		switch {
		case voter.IsSelf():
		case neededCount > 0:
			if vote.status == voteGranted {
				neededCount--
			}
			l.requestVote(voter, vote)
		case vote.isRequested:
			*vote = remoteVote{}
			defer func() { l.sendVoteRequest(voter, 0).close() }() // The share must shrink first.
		}
	}
	l.updateShare()
}

// buildVoteRequest is called with the mutex held.
func (l *limitShare) buildVoteRequest(holdDuration time.Duration) voteRequest {
	asked := voteRequest{HolderID: l.id, Sequence: l.lastSequence, HoldDuration: holdDuration, DrainDuration: l.source.getDrainDuration()}
	now := time.Now()
	for voter, vote := range l.voteByPeer {
		if voter.IsSelf() {
			asked.Address = voter.GetAddress()
		} else if vote.hasStatus(voteAbsent, now) {
			asked.AbsentAddresses = append(asked.AbsentAddresses, voter.GetAddress())
		}
	}
	return asked
}

// sendVoteRequest is called with the mutex held.
func (l *limitShare) sendVoteRequest(voter *link.Peer, holdDuration time.Duration) *hop {
	l.lastSequence++
	asked := operation{Kind: operationRequestVote, Vote: l.buildVoteRequest(holdDuration)}
	return startHop(voter, l.source.nameDigest, &request{Operation: asked}, exclusiveSilenceTimeout)
}

// requestVote does not wait for the answer. The mutex is held.
func (l *limitShare) requestVote(voter *link.Peer, vote *remoteVote) {
	if vote.pendingSequence != 0 {
		return
	}
	endTime := time.Now().Add(leaseDuration)
	sent := l.sendVoteRequest(voter, l.source.getHoldDuration())
	sequence := l.lastSequence
	vote.pendingSequence = sequence
	vote.isRequested = true
	go func() {
		status := receiveVote(sent, voter)
		reply := sent.result.Vote
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if vote.pendingSequence == sequence {
			*vote = remoteVote{status: status, endTime: endTime, usedSlotCount: reply.UsedSlotCount, isNew: reply.IsNew, isRequested: true}
			if status == voteAbsent {
				l.startDrain(voter.GetAddress())
			}
			l.updateShare()
		}
		if status == voteDenied {
			time.AfterFunc(voteRetryDelay, func() { l.retryVote(voter, vote, endTime) })
		}
	}()
}

// startDrain counts the absent voter at address until the requests that it has sent with its own vote are likely to have ended. The
// mutex is held.
func (l *limitShare) startDrain(address string) {
	duration := max(l.holderDrainDuration, l.source.getDrainDuration())
	if endTime := time.Now().Add(duration); endTime.Before(l.holdEndTimeByAddress[address]) {
		l.holdEndTimeByAddress[address] = endTime
		time.AfterFunc(duration, func() {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			l.updateShare()
		})
	}
}

// retryVote asks again for a vote whose last answer is still the denial that is valid until endTime.
func (l *limitShare) retryVote(voter *link.Peer, vote *remoteVote, endTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.waitingCount > 0 && vote.endTime.Equal(endTime) && l.voteByPeer[voter] == vote {
		l.requestVote(voter, vote)
	}
}

func receiveVote(sent *hop, voter *link.Peer) voteStatus {
	defer sent.close()
	switch err := sent.receive(context.Background()); {
	case err == nil && sent.result.Vote.IsGranted:
		return voteGranted
	case err == nil:
		return voteDenied
	case errors.Is(err, errDeclined) || voter.HasJustRefused():
		return voteAbsent
	}
	return voteSilent
}

// countUsedSlots returns the slots that the other voters use, or all while one has yet to answer. The mutex is held.
func (l *limitShare) countUsedSlots() (usedSlotCount int) {
	for voter, vote := range l.voteByPeer {
		if !voter.IsSelf() && vote.status == voteUnknown {
			return l.source.policy.GetDeclaredLimits().MaxConcurrency
		}
		usedSlotCount += vote.usedSlotCount
	}
	return usedSlotCount
}

// canUseOwnVote is also true before this node has joined, if the others leave a slot free. Their downloads can last for hours.
// The mutex is held.
func (l *limitShare) canUseOwnVote() bool {
	usedSlotCount := l.countUsedSlots()
	return l.hasJoined || usedSlotCount > 0 && usedSlotCount < l.source.policy.GetDeclaredLimits().MaxConcurrency
}

// countVotes returns the votes that this node holds until endTime, and the number of voters that are running or may have requests in
// flight. The mutex is held.
func (l *limitShare) countVotes(now time.Time) (voteCount, voterCount int, endTime time.Time) {
	endTime = now.Add(leaseDuration)
	// voteByPeer is nil until this node has asked for votes, so it knows nothing of the other nodes' requests.
	isVoter, isUncontested := false, l.voteByPeer != nil
	for voter, vote := range l.voteByPeer {
		if voter.IsSelf() {
			isVoter = true
			continue
		}
		isGranted, isAbsent := vote.hasStatus(voteGranted, now), vote.hasStatus(voteAbsent, now)
		if isGranted {
			voteCount++
		}
		if !isAbsent || now.Before(l.holdEndTimeByAddress[voter.GetAddress()]) {
			voterCount++
		}
		if (isGranted || isAbsent) && vote.endTime.Before(endTime) {
			endTime = vote.endTime
		}
		isUncontested = isUncontested && vote.status != voteUnknown && (vote.status != voteDenied || vote.isNew)
	}
	l.hasJoined = l.hasJoined || isUncontested || now.Sub(l.creationTime) > leaseDuration+l.source.policy.GetTimeout()
	if isVoter || voterCount == 0 {
		voterCount++
		if l.canUseOwnVote() && !l.ownVote.isLent(now) {
			voteCount++
		}
	}
	return voteCount, voterCount, endTime
}

// countUnlistedVoters returns the number of nodes that use their own vote and are not in voteByPeer. The mutex is held.
func (l *limitShare) countUnlistedVoters(now time.Time) int {
	maps.DeleteFunc(l.holdEndTimeByAddress, func(_ string, endTime time.Time) bool { return !now.Before(endTime) })
	unlistedCount := len(l.holdEndTimeByAddress)
	for voter := range l.voteByPeer {
		if _, isAsking := l.holdEndTimeByAddress[voter.GetAddress()]; isAsking {
			unlistedCount--
		}
	}
	return unlistedCount
}

// areAllVotersAbsent is false if this node is a voter. The mutex is held.
func (l *limitShare) areAllVotersAbsent(now time.Time) bool {
	for voter, vote := range l.voteByPeer {
		if voter.IsSelf() || !vote.hasStatus(voteAbsent, now) {
			return false
		}
	}
	return true
}

// updateShare applies the votes to the permits. The mutex is held.
func (l *limitShare) updateShare() {
	now := time.Now()
	l.ownVote.shortenHold(l.buildVoteRequest(0), now)
	voteCount, voterCount, endTime := l.countVotes(now)
	declared := l.source.policy.GetDeclaredLimits()
	slotCount := declared.MaxConcurrency * voteCount / voterCount
	// Only one node can have a majority, so that may use the only slot.
	isSufficient := slotCount > 0 || 2*voteCount > voterCount || declared.MaxConcurrency == 0 && voteCount > 0
	// The vote of another new node is no evidence of a free slot, since a third may count both as absent.
	if !l.hasJoined && declared.MaxConcurrency > 0 && l.countUsedSlots() >= declared.MaxConcurrency {
		isSufficient = false
	}
	if isSufficient {
		l.shortageStartTime = time.Time{}
	} else if l.shortageStartTime.IsZero() && l.waitingCount > 0 && l.canUseOwnVote() {
		l.shortageStartTime = now
	}
	// A node cannot tell peers that are cut off from peers that are gone for good. So a shortage that outlasts a change of the owner
	// gets the least share that serves a search, although the limits may then be exceeded.
	isShortageLasting := !l.shortageStartTime.IsZero() && now.Sub(l.shortageStartTime) > leaseDuration+l.source.getHoldDuration()
	if !isSufficient && !isShortageLasting {
		endTime = time.Time{}
	}
	// Unlisted voters only reduce the share. They cause no shortage, since this node cannot ask for their votes.
	voterCount += l.countUnlistedVoters(now)
	// Other new nodes may have the same stale list, and no voter is left to tell of them. They replace the listed ones.
	if current := l.source.fleet.view.Load(); voterCount < len(current.addresses) && l.areAllVotersAbsent(now) && !current.listsSelf() {
		voterCount = len(current.addresses)
	}
	slotCount = declared.MaxConcurrency * voteCount / voterCount
	if !l.hasJoined {
		slotCount = min(slotCount, declared.MaxConcurrency-l.countUsedSlots())
	}
	limits := config.Limits{
		MaxConcurrency:    min(max(slotCount, 1), declared.MaxConcurrency),
		RequestsPerSecond: declared.RequestsPerSecond * (float64(max(voteCount, 1)) / float64(voterCount)),
	}
	share := scheduler.Share{
		Limits: limits, IsReduced: limits.MaxConcurrency < declared.MaxConcurrency,
		UnclaimedSlotCount: declared.MaxConcurrency - l.countUsedSlots(), EndTime: endTime,
	}
	for voter, vote := range l.voteByPeer {
		if !voter.IsSelf() && vote.status == voteSilent {
			share.RateWithoutSilentNodes = declared.RequestsPerSecond
		}
	}
	l.permits.SetShare(share, l.source.policy.GetTimeout())
}
