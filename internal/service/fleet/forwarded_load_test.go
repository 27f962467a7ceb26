package fleet

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestOwnerCountFollowsTheLoadOfTheFleet(t *testing.T) {
	var load forwardedLoad
	now := time.Now()
	for _, c := range []struct{ nodeCount, fleetRequestsPerSecond, replyBytes, expectedCount int }{
		{200, 150, 50 << 10, 1}, {200, 600, 10 << 10, 2}, {200, 5000, 10 << 10, 3}, {10, 150, 50 << 10, 1}, {200, 130, 1600 << 10, 3}, {1, 10, 10 << 10, 1},
	} {
		for endTime := now.Add(time.Minute); now.Before(endTime); now = now.Add(time.Second * time.Duration(c.nodeCount) / time.Duration(c.fleetRequestsPerSecond)) {
			load.addRead(estimateOwnerSeconds(c.replyBytes, time.Second, math.MaxInt), c.nodeCount, now)
		}
		assert.Equal(t, c.expectedCount, load.countOwners(), "%+v", c)
	}
}

func TestOwnerCountRisesBeforeAPoolIsExhausted(t *testing.T) {
	const connectionLimit, latency = 128, 500 * time.Millisecond
	for _, c := range []struct {
		nodeCount, fleetRequestsPerSecond int
		duration                          time.Duration
		expectedCount                     int
	}{{200, 80, time.Minute, 1}, {200, 200, time.Minute, 2}, {200, 350, time.Minute, 3}, {12, 350, 2 * time.Second, 3}} {
		var load forwardedLoad
		now := time.Now()
		for endTime := now.Add(c.duration); now.Before(endTime); now = now.Add(time.Second * time.Duration(c.nodeCount) / time.Duration(c.fleetRequestsPerSecond)) {
			load.addRead(estimateOwnerSeconds(25<<10, latency, connectionLimit), c.nodeCount, now)
		}
		assert.Equal(t, c.expectedCount, load.countOwners(), "%+v", c)
	}
}
