package scheduler

import (
	"context"
	"math/rand/v2"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// loadResult describes the reads of one call of offerLoad.
type loadResult struct {
	sync.Mutex
	servedCount, failedCount int
	maxLatency               time.Duration
}

// offerLoad starts reads of caller at a fixed rate, and returns after duration. Their results are complete once calls has ended.
func offerLoad(calls *sync.WaitGroup, p *Policy, s *modelSource, caller string, rate int, duration time.Duration) *loadResult {
	measured := new(loadResult)
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); time.Sleep(time.Second / time.Duration(rate)) {
		calls.Go(func() {
			startTime := time.Now()
			_, err := Execute(context.Background(), p, Call{Caller: caller}, func(ctx context.Context) (any, error) {
				if s.orderModulus > 0 {
					time.Sleep(time.Duration(startTime.UnixNano() % s.orderModulus))
				}
				return nil, s.fetchRows(ctx, 1)
			})
			measured.Lock()
			defer measured.Unlock()
			if err != nil {
				measured.failedCount++
				return
			}
			measured.servedCount++
			measured.maxLatency = max(measured.maxLatency, time.Since(startTime))
		})
	}
	return measured
}

func TestOverloadOfASourceWithoutLimitsQueuesFairlyOnTheNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The source serves 100 requests a second.
		p, s := newPolicy(config.Source{}, 1), newModelSource(conditions{roundTrip: 100 * time.Millisecond, workerCount: 4, rowTime: 40 * time.Millisecond})
		var calls sync.WaitGroup
		var light *loadResult
		offerLoad(&calls, p, s, "busy", 70, 5*time.Second)
		calls.Go(func() {
			time.Sleep(5 * time.Second)
			light = offerLoad(&calls, p, s, "light", 2, 25*time.Second)
		})
		burst := offerLoad(&calls, p, s, "busy", 200, 30*time.Second)
		offerLoad(&calls, p, s, "busy", 50, 15*time.Second)
		after := offerLoad(&calls, p, s, "busy", 70, 5*time.Second)
		calls.Wait()
		assert.Zero(t, light.failedCount)
		assert.Less(t, light.maxLatency, 1500*time.Millisecond)
		assert.Greater(t, burst.servedCount, 2900)
		assert.Less(t, burst.maxLatency, testTimeout+1500*time.Millisecond)
		assert.Zero(t, after.failedCount)
		assert.Less(t, after.maxLatency, 200*time.Millisecond)
	})
}

func TestNodesThatShareAnOverloadedSourceBoundItsQueueTogether(t *testing.T) {
	endModulus := int64(1300)
	if testing.Short() {
		endModulus = 1018
	}
	for orderModulus := int64(1012); orderModulus < endModulus; orderModulus++ {
		t.Run(strconv.FormatInt(orderModulus, 10), func(t *testing.T) {
			t.Parallel()
			checkSharedOverloadedSource(t, orderModulus)
		})
	}
}

func TestNodesThatShareAnOverloadedSourceBoundItsQueueInOneOrderOfRequests(t *testing.T) {
	checkSharedOverloadedSource(t, 997)
}

// orderModulus selects the order in which the requests that a node admits together reach the source.
func checkSharedOverloadedSource(t *testing.T, orderModulus int64) {
	for seed := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			s := newModelSource(conditions{roundTrip: 100 * time.Millisecond, workerCount: 4, rowTime: 40 * time.Millisecond})
			s.orderModulus = orderModulus
			var calls sync.WaitGroup
			lightResults := make([]*loadResult, 3)
			for index := range lightResults {
				p, random := newPolicy(config.Source{}, 1), rand.New(rand.NewPCG(seed, uint64(index)))
				calls.Go(func() {
					for endTime := time.Now().Add(25 * time.Second); time.Now().Before(endTime); {
						rate := 67.0
						if time.Until(endTime) > 20*time.Second {
							rate = 23
						}
						calls.Go(func() { offerLoad(&calls, p, s, "busy", 1, time.Nanosecond) })
						time.Sleep(scale(time.Second, random.ExpFloat64()/rate))
					}
				})
				calls.Go(func() {
					time.Sleep(15*time.Second + time.Duration(index))
					lightResults[index] = offerLoad(&calls, p, s, "light", 1, 10*time.Second)
				})
			}
			calls.Wait()
			for _, light := range lightResults {
				assert.Zero(t, light.failedCount, seed)
				assert.Less(t, light.maxLatency, 2500*time.Millisecond, "seed %d, order modulus %d", seed, orderModulus)
			}
		})
	}
}

func TestManyNodesWithoutPeersBoundTheQueueOfAnOverloadedSource(t *testing.T) {
	knownbug.Run(t, "a light caller waits in the source's queue", func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			const nodeCount = 40
			// The source serves 100 requests a second, and gets 200.
			s := newModelSource(conditions{roundTrip: 100 * time.Millisecond, workerCount: 4, rowTime: 40 * time.Millisecond})
			var calls sync.WaitGroup
			var p *Policy
			for range nodeCount {
				node := newPolicy(config.Source{}, 1)
				calls.Go(func() {
					offerLoad(&calls, node, s, "busy", 1, 10*time.Second)
					offerLoad(&calls, node, s, "busy", 5, 20*time.Second)
				})
				p = node
				time.Sleep(time.Second / nodeCount)
			}
			time.Sleep(20 * time.Second)
			light := offerLoad(&calls, p, s, "light", 1, 5*time.Second)
			calls.Wait()
			assert.Zero(t, light.failedCount, "a light caller waits in the source's queue")
			assert.Less(t, light.maxLatency, 2500*time.Millisecond, "a light caller waits in the source's queue")
		})
	})
}

func TestSourceThatBecomesSlowWithoutAQueueServesEveryRead(t *testing.T) {
	for _, step := range []time.Duration{600 * time.Millisecond, 1500 * time.Millisecond, 3 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			p, s := newPolicy(config.Source{}, 1), newModelSource(conditions{roundTrip: 100 * time.Millisecond, latencyStep: step, jitter: 50 * time.Millisecond})
			var calls sync.WaitGroup
			change := offerLoad(&calls, p, s, "busy", 200, 30*time.Second)
			after := offerLoad(&calls, p, s, "busy", 200, 5*time.Second)
			calls.Wait()
			assert.Zero(t, change.failedCount+after.failedCount, step)
			assert.LessOrEqual(t, after.maxLatency, step+150*time.Millisecond, step)
		})
	}
}
