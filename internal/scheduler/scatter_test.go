package scheduler

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// latencyDistribution draws a latency in seconds.
type latencyDistribution func(*rand.Rand) float64

func newUniformDistribution(low, high float64) latencyDistribution {
	return func(random *rand.Rand) float64 { return low + (high-low)*random.Float64() }
}

// countFailedReads offers rate reads a second to a source without a queue, whose latency follows drawLatency from latencyStepTime on.
// The latency of a read is drawn before it starts, so the result does not depend on the order of concurrent requests.
func countFailedReads(t *testing.T, drawLatency latencyDistribution, rate float64, seed uint64) int64 {
	var failedCount atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		p, random := newPolicy(config.Source{}, 1), rand.New(rand.NewPCG(seed, 1))
		var calls sync.WaitGroup
		for startTime := time.Now(); time.Since(startTime) < 45*time.Second; time.Sleep(scale(time.Second, random.ExpFloat64()/rate)) {
			latency := newUniformDistribution(0.1, 0.11)(random)
			if time.Since(startTime) > latencyStepTime {
				latency = drawLatency(random)
			}
			calls.Go(func() {
				attempt := func(ctx context.Context) (any, error) { return nil, sleep.For(ctx, scale(time.Second, latency)) }
				if _, err := Execute(t.Context(), p, Call{}, attempt); err != nil {
					failedCount.Add(1)
				}
			})
		}
		calls.Wait()
	})
	return failedCount.Load()
}

func TestSlowSourceWithScatteredLatenciesServesEveryRead(t *testing.T) {
	for name, drawLatency := range map[string]latencyDistribution{
		"0.7 to 2 s":   newUniformDistribution(0.7, 2),
		"0.8 to 3.3 s": newUniformDistribution(0.8, 3.3),
		"2.1 to 4.6 s": newUniformDistribution(2.1, 4.6),
		"log-normal":   func(random *rand.Rand) float64 { return min(1.8*math.Exp(0.4*random.NormFloat64()), 4.8) },
	} {
		for _, rate := range []float64{10, 40} {
			for seed := range uint64(3) {
				assert.Zero(t, countFailedReads(t, drawLatency, rate, seed), "%s, %v reads/s, seed %d", name, rate, seed)
			}
		}
	}
}

func TestSlowSourceWithRareFastRepliesServesEveryRead(t *testing.T) {
	knownbug.Run(t, "a source without a queue fails reads", func(t *testing.T) {
		drawLatency := func(random *rand.Rand) float64 {
			return drawOne(random, 0.8, 3, 3, 3, 3, 3, 3, 3, 3, 3) + 0.05*random.Float64()
		}
		for seed := uint64(0); seed < 100 && !t.Failed(); seed++ {
			assert.Zero(t, countFailedReads(t, drawLatency, 10, seed), "a source without a queue fails reads, seed %d", seed)
		}
	})
}

func TestQueueOfASourceWithScatteredLatenciesIsBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The source serves 100 requests a second, and its replies take up to 1.14 s without a queue.
		s := newModelSource(conditions{roundTrip: 100 * time.Millisecond, jitter: time.Second, workerCount: 4, rowTime: 40 * time.Millisecond})
		p := newPolicy(config.Source{}, 1)
		var calls sync.WaitGroup
		offerLoad(&calls, p, s, "busy", 60, 5*time.Second)
		calls.Go(func() { offerLoad(&calls, p, s, "busy", 200, 35*time.Second) })
		time.Sleep(20 * time.Second)
		light := offerLoad(&calls, p, s, "light", 2, 15*time.Second)
		calls.Wait()
		assert.Zero(t, light.failedCount)
		assert.Less(t, light.maxLatency, testTimeout)
	})
}
