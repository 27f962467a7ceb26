package fleet

import (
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
			load.addRead(c.replyBytes, now)
		}
		assert.Equal(t, c.expectedCount, load.countOwners(c.nodeCount), "%+v", c)
	}
}
