package httppool

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestLargeReplyTakesTheWindowThatWouldShrinkNext(t *testing.T) {
	var pool http1Pool
	now := time.Now()
	for _, idleTime := range []time.Duration{time.Second, 150 * time.Millisecond, 10 * time.Millisecond} {
		pool.fastIdle = append(pool.fastIdle, &connection{throughput: throughput{activeTime: now.Add(-idleTime)}})
	}
	assert.Equal(t, 1, pool.selectFast(now))
	assert.Equal(t, 2, pool.selectFast(now.Add(100*time.Millisecond)))
	assert.Equal(t, 2, pool.selectFast(now.Add(time.Second)))
}
