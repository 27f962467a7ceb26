package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestVoteHasOneHolderAtATime(t *testing.T) {
	newRequest := func(holderID, sequence uint64, holdDuration time.Duration) voteRequest {
		return voteRequest{HolderID: holderID, Sequence: sequence, HoldDuration: holdDuration}
	}
	var vote localVote
	startTime := time.Now()
	for _, step := range []struct {
		description          string
		asked                voteRequest
		elapsed              time.Duration
		isNeeded, isExpected bool
	}{
		{description: "a free vote", asked: newRequest(1, 2, time.Second), isExpected: true},
		{description: "a return that a renewal has overtaken", asked: newRequest(1, 1, 0)},
		{description: "a return by another node", asked: newRequest(2, 1, 0)},
		{description: "a vote that is lent", asked: newRequest(2, 2, time.Second)},
		{description: "the holder's return", asked: newRequest(1, 3, 0), isNeeded: true, isExpected: true},
		{description: "a returned vote", asked: newRequest(2, 3, time.Second), isExpected: true},
		{description: "a renewal of a vote that its node needs", asked: newRequest(2, 4, time.Hour), isNeeded: true},
		{description: "an expired lease", asked: newRequest(1, 4, time.Second), elapsed: time.Second, isExpected: true},
	} {
		assert.Equal(t, step.isExpected, vote.apply(step.asked, nil, step.isNeeded, startTime.Add(step.elapsed)), step.description)
	}
}

func TestVoteOfAnExitedHolderIsFreeOnceItsRequestsHaveEnded(t *testing.T) {
	linkClosure := make(chan struct{})
	close(linkClosure)
	for _, successor := range []voteRequest{{Address: "b", AbsentAddresses: []string{"a"}}, {Address: "a"}} {
		var vote localVote
		startTime := time.Now()
		assert.True(t, vote.apply(voteRequest{HolderID: 1, Address: "a", HoldDuration: time.Hour, DrainDuration: time.Second}, linkClosure, false, startTime))
		assert.False(t, vote.apply(successor, nil, false, startTime))
		assert.True(t, vote.apply(successor, nil, false, startTime.Add(time.Second)))
	}
}
