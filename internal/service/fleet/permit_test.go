package fleet

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestSeveralActingOwnersShareOneLimit(t *testing.T) {
	const newSettings = oneSlot + ", max_page_size: 7"
	for name, listSenders := range map[string]func(nodes []*testNode) []*Source{
		"successors with queued reads": func(nodes []*testNode) []*Source { return []*Source{nodes[0].source, nodes[1].source, nodes[2].source} },
		"the first owner is dead": func(nodes []*testNode) []*Source {
			nodes[0].kill()
			return []*Source{nodes[1].source, nodes[2].source}
		},
		"the first owner drains": func(nodes []*testNode) []*Source {
			nodes[0].StartDrain()
			return []*Source{nodes[0].source, nodes[1].source}
		},
		"the first owner has reloaded": func(nodes []*testNode) []*Source {
			replaced := nodes[0].source
			nodes[0].setSource(newSettings)
			return []*Source{replaced, nodes[0].source, nodes[1].source}
		},
	} {
		t.Run(name, func(t *testing.T) {
			nodes := startFleet(t, 3, oneSlot)
			var activeCount atomic.Int64
			for _, n := range nodes {
				n.setHook(func(context.Context, int) error {
					assert.EqualValues(t, 1, activeCount.Add(1))
					defer activeCount.Add(-1)
					time.Sleep(2 * time.Millisecond)
					return nil
				})
			}
			var reads sync.WaitGroup
			for _, sender := range listSenders(nodes) {
				for range 20 {
					reads.Go(func() {
						_, err := readRows(t.Context(), sender, scheduler.Call{IsLocal: true}, source.PageRequest{Limit: 1})
						assert.NoError(t, err)
					})
				}
			}
			reads.Wait()
		})
	}
}

func TestPermitThatWasQueuedBeforeAReloadWaitsForTheNewQueue(t *testing.T) {
	nodes := startFleet(t, 2, oneSlot)
	replaced := nodes[0].source
	releaseOldSlot, err := replaced.policy.Acquire(t.Context(), scheduler.Call{})
	require.NoError(t, err)
	var isNewSlotHeld atomic.Bool
	nodes[1].setHook(func(context.Context, int) error {
		assert.False(t, isNewSlotHeld.Load(), "two requests are in flight")
		return nil
	})
	var read sync.WaitGroup
	read.Go(func() {
		_, err := readRows(t.Context(), nodes[1].source, scheduler.Call{IsLocal: true}, source.PageRequest{Limit: 1})
		assert.NoError(t, err)
	})
	waitUntil(t, func() bool { // The owner holds this lock while it serves the request for a permit.
		isIdle := replaced.usage.TryLock()
		if isIdle {
			replaced.usage.Unlock()
		}
		return !isIdle
	})

	nodes[0].setSource(oneSlot + ", max_page_size: 7")
	var isOldSlotFree atomic.Bool
	time.AfterFunc(50*time.Millisecond, func() {
		isOldSlotFree.Store(true)
		releaseOldSlot()
	})
	releaseNewSlot, err := nodes[0].source.policy.Acquire(t.Context(), scheduler.Call{})
	require.NoError(t, err)
	assert.True(t, isOldSlotFree.Load(), "the slot from before the reload is still held")
	isNewSlotHeld.Store(true)
	time.Sleep(50 * time.Millisecond)
	isNewSlotHeld.Store(false)
	releaseNewSlot()
	read.Wait()
}

func TestNodeGrantsNoPermitToOneThatRanksItEarlier(t *testing.T) {
	nodes := startFleet(t, 2, oneSlot)
	waitUntil(t, func() bool {
		return nodes[1].source.findOwnRank() == 1 && nodes[1].source.getCandidates()[1].IsSelf()
	})
	sent := &request{Operation: operation{Kind: operationAcquirePermit, Rank: 0}}
	permit := startHop(nodes[0].source.getCandidates()[1], nodes[0].source.nameDigest, sent, testTimeout)
	defer permit.close()
	require.ErrorIs(t, permit.receive(t.Context()), errDeclined)
}

func TestQueueThatWaitsForAnotherNodesPermitNamesNoSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The first node lacks votes for over 2 s. The second queues the reads of nodes that do not list the first.
		f := startVirtualFleet(t, 4, oneSlot, time.Second)
		f.silenceNode(2)
		f.silenceNode(3)
		var reads sync.WaitGroup
		for range 2 {
			reads.Go(func() {
				if _, err := readRows(t.Context(), f.nodes[1].source, scheduler.Call{IsLocal: true}, source.PageRequest{Limit: 1}); err != nil {
					assert.ErrorIs(t, err, limiter.ErrOverloaded)
				}
			})
		}
		reads.Wait()
		assert.Positive(t, f.nodes[1].connector.requestCount.Load())
	})
}
