package outlier

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

const roundTrip = 100 * time.Millisecond

func recordReply(d *Detector, member *Score, duration time.Duration) {
	sendTime := time.Now()
	time.Sleep(duration)
	d.RecordSuccess(member, sendTime)
}

func newTrainedDetector() *Detector {
	d := new(Detector)
	for range 20 {
		recordReply(d, new(Score), roundTrip)
	}
	return d
}

// recordHedgedRequests records requestCount concurrent requests to member, which a hedge on another member replaces.
func recordHedgedRequests(d *Detector, member *Score, requestCount int) {
	sendTime := time.Now()
	time.Sleep(roundTrip + roundTrip/10)
	recordReply(d, new(Score), roundTrip)
	for range requestCount {
		d.RecordCancellation(member, sendTime)
	}
}

func TestThreeLateRequestsInARowEjectAMemberUntilItIsPrompt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, member := newTrainedDetector(), new(Score)
		for _, expected := range []bool{false, false, true} {
			recordHedgedRequests(d, member, 10)
			assert.Equal(t, expected, member.IsEjected())
		}
		recordReply(d, member, roundTrip)
		assert.False(t, member.IsEjected())
		assert.False(t, member.IsSuspect())
	})
}

func TestGroupThatIsSlowAsAWholeEjectsNoMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, member := newTrainedDetector(), new(Score)
		for range 10 {
			recordReply(d, member, 10*roundTrip)
			assert.False(t, member.IsSuspect())
		}
	})
}

func TestOnlyConsecutiveFailuresEjectAMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, member := newTrainedDetector(), new(Score)
		for range 10 {
			recordReply(d, member, roundTrip)
			d.RecordFailure(member, time.Now())
			assert.False(t, member.IsEjected())
		}
		d.RecordFailure(member, time.Now())
		assert.True(t, member.IsEjected())
	})
}

func TestEjectionLastsUntilTheScoreIsZero(t *testing.T) {
	var member Score
	member.Add(100, time.Now())
	for _, expected := range []bool{true, true, false} {
		member.Add(-1, time.Now())
		assert.Equal(t, expected, member.IsEjected())
	}
}
