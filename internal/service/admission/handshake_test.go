package admission

import (
	"context"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

type countedConnection struct {
	net.Conn
	host        string
	closedCount *atomic.Int64
}

func (c countedConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.host)} }

func (c countedConnection) Close() error {
	c.closedCount.Add(1)
	return nil
}

func TestSheddingGateTakesTheExcessConnectionsOfOneHostAndDelaysItsRefusals(t *testing.T) {
	runSimulation(t, func(t *testing.T, n *simulatedNode) {
		const busyHost, otherHost, excessCount = "192.0.2.1", "192.0.2.2", 10
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var closedCount atomic.Int64
		shedFrom := func(host string) bool {
			return n.gate.ShedConnection(countedConnection{host: host, closedCount: &closedCount}, minDialFloodCount)
		}
		n.closeGate(t)
		n.gate.mutex.Lock()
		n.gate.isShedding, n.gate.shedStartTime, n.gate.limits.shedInterval = true, time.Now(), time.Hour
		n.gate.mutex.Unlock()
		for range 2 * maxWaitingHandshakeCount * runtime.GOMAXPROCS(0) {
			n.tasks.Go(func() { _ = n.gate.waitForHandshake(ctx, busyHost) }) // The end of the test cancels some.
		}
		synctest.Wait()
		assert.False(t, shedFrom(busyHost), "no request has been refused")

		for range minQueueLength + 1 {
			n.tasks.Go(func() { _ = n.gate.waitForDecision(ctx, "a", &waiter{cost: time.Hour}) }) // One is refused.
		}
		synctest.Wait()
		assert.False(t, shedFrom(otherHost))
		assert.False(t, n.gate.delaysRefusals())
		for range minDialFloodCount + excessCount {
			assert.True(t, shedFrom(busyHost))
		}
		assert.True(t, n.gate.delaysRefusals())
		assert.EqualValues(t, excessCount, closedCount.Load())

		time.Sleep(maxHandshakeWait)
		synctest.Wait()
		assert.EqualValues(t, minDialFloodCount+excessCount, closedCount.Load())
		assert.False(t, shedFrom(busyHost))
	})
}
