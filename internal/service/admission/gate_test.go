package admission

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	roundTrip = 200 * time.Millisecond
	pageCost  = 2 * time.Millisecond
	scanCost  = 50 * time.Millisecond
	// peakRate is the number of pages a second that fill the one core of a simulatedNode.
	peakRate = float64(time.Second / pageCost)
)

// simulatedNode runs work in order of arrival on one core, on the clock of synctest.
type simulatedNode struct {
	gate *Gate
	// processorCount is what the runtime reports. slowdown multiplies each cost, unknown to the gate.
	processorCount int
	slowdown       int
	// stall delays each sample of the probe while the process uses no CPU.
	stall time.Duration
	tasks sync.WaitGroup

	mutex     sync.Mutex
	idleTime  time.Time
	totalWork time.Duration
}

func runSimulation(t *testing.T, test func(*testing.T, *simulatedNode)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		n := &simulatedNode{gate: newGate(prometheus.NewRegistry()), processorCount: 1, slowdown: 1}
		n.gate.startProbe = func() { n.tasks.Go(n.runProbe) }
		test(t, n)
		n.tasks.Wait()
	})
}

// runWork returns the CPU time of the process at its end.
func (n *simulatedNode) runWork(cost time.Duration) time.Duration {
	n.mutex.Lock()
	wait := max(time.Until(n.idleTime), 0) + cost
	n.idleTime, n.totalWork = time.Now().Add(wait), n.totalWork+cost
	cpuTime := n.totalWork
	n.mutex.Unlock()
	time.Sleep(wait)
	return cpuTime
}

func (n *simulatedNode) runProbe() {
	for isRunning := true; isRunning; {
		dueTime := time.Now().Add(probeInterval)
		time.Sleep(probeInterval + n.stall)
		cpuTime := n.runWork(0)
		isRunning = n.gate.recordSample(sample{time.Since(dueTime), cpuTime, n.processorCount})
	}
}

// servePage spends a quarter of cost at the start, and the rest in steps as the replies arrive.
func (n *simulatedNode) servePage(callerID string, cost time.Duration) error {
	if err := n.gate.Admit(context.Background(), callerID); err != nil {
		return err
	}
	stepCost := time.Duration(n.slowdown) * cost / 4
	n.runWork(stepCost)
	var replies sync.WaitGroup
	for index := range 3 {
		replies.Go(func() {
			time.Sleep(roundTrip - time.Duration(index)*roundTrip/4)
			n.runWork(stepCost)
		})
	}
	replies.Wait()
	n.gate.RecordCost(callerID, cost)
	return nil
}

type loadResult struct {
	mutex        sync.Mutex
	latencies    []time.Duration
	refusalCount int
}

func (r *loadResult) record(err error, latency time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.refusalCount++
	} else {
		r.latencies = append(r.latencies, latency)
	}
}

func (r *loadResult) getP99() time.Duration {
	slices.Sort(r.latencies)
	return r.latencies[len(r.latencies)*99/100]
}

// offerLoad returns after duration. The result is complete once n.tasks has ended.
func (n *simulatedNode) offerLoad(callerID string, cost time.Duration, rate float64, duration time.Duration) *loadResult {
	result, random := new(loadResult), rand.New(rand.NewPCG(1, uint64(cost)))
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		n.tasks.Go(func() {
			startTime := time.Now()
			err := n.servePage(callerID, cost)
			result.record(err, time.Since(startTime))
		})
		time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
	}
	return result
}

func TestOverloadedNodeKeepsItsThroughputAndRecovers(t *testing.T) {
	cases := []struct {
		name           string
		factor         float64
		slowdown       int
		processorCount int
		maxP99         time.Duration
	}{
		{"3 times", 3, 1, 1, roundTrip * 3 / 2},
		{"10 times", 10, 1, 1, roundTrip * 3 / 2},
		{"slower than the estimates", 3, 3, 1, roundTrip * 2},
		{"a quota of one of two cores", 3, 1, 2, roundTrip * 2},
	}
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			runSimulation(t, func(t *testing.T, n *simulatedNode) {
				n.slowdown, n.processorCount = c.slowdown, c.processorCount
				peak := peakRate / float64(c.slowdown)
				before := n.offerLoad("a", pageCost, 0.75*peak, 5*time.Second)
				time.Sleep(time.Second)
				n.offerLoad("a", pageCost, c.factor*peak, 3*time.Second)
				overload := n.offerLoad("a", pageCost, c.factor*peak, 5*time.Second)
				n.offerLoad("a", pageCost, 0.75*peak, 3*time.Second)
				after := n.offerLoad("a", pageCost, 0.75*peak, 5*time.Second)
				n.tasks.Wait()
				assert.Zero(t, before.refusalCount)
				assert.Greater(t, float64(len(overload.latencies)), 0.85*peak*5)
				assert.Less(t, overload.getP99(), c.maxP99)
				assert.Zero(t, after.refusalCount)
			})
		})
	}
}

func TestLightCallerIsServedBesideOneWithFewerButCostlierRequests(t *testing.T) {
	runSimulation(t, func(t *testing.T, n *simulatedNode) {
		n.tasks.Go(func() { n.offerLoad("heavy", scanCost, 60, 15*time.Second) })
		n.offerLoad("light", pageCost, 80, 5*time.Second)
		light := n.offerLoad("light", pageCost, 80, 10*time.Second)
		n.tasks.Wait()
		assert.Less(t, light.refusalCount, len(light.latencies)/100)
		assert.Less(t, light.getP99(), 2*roundTrip)
	})
}

func TestStallsFromOtherProcessesDelayNoRequest(t *testing.T) {
	for _, stall := range []time.Duration{50 * time.Millisecond, 2 * time.Second} {
		runSimulation(t, func(t *testing.T, n *simulatedNode) {
			n.stall, n.slowdown = stall, 0
			result := n.offerLoad("a", pageCost, 300, 10*time.Second)
			n.tasks.Wait()
			assert.Zero(t, result.refusalCount)
			assert.Equal(t, roundTrip, slices.Max(result.latencies))
		})
	}
}

func TestFewClientsOfSaturatedNodeAreNeverRefused(t *testing.T) {
	runSimulation(t, func(t *testing.T, n *simulatedNode) {
		n.slowdown = 20
		for range minShedCount {
			n.tasks.Go(func() {
				for range 10 {
					assert.NoError(t, n.servePage("a", pageCost))
				}
			})
		}
	})
}

// closeGate leaves a debt that lasts for an hour.
func (n *simulatedNode) closeGate(t *testing.T) {
	t.Helper()
	require.NoError(t, n.gate.Admit(t.Context(), "a"))
	n.gate.mutex.Lock()
	defer n.gate.mutex.Unlock()
	n.gate.controller.credit = -openRate * time.Hour.Seconds()
}

func TestStreamPausesOnlyWhileRequestsWaitAndCancellationEndsTheWait(t *testing.T) {
	runSimulation(t, func(t *testing.T, n *simulatedNode) {
		measurePause := func() time.Duration {
			synctest.Wait()
			startTime := time.Now()
			n.gate.PauseStream(t.Context())
			return time.Since(startTime)
		}
		n.closeGate(t)
		assert.Zero(t, measurePause())
		ctx, cancel := context.WithCancel(t.Context())
		n.tasks.Go(func() { assert.ErrorIs(t, n.gate.Admit(ctx, "a"), context.Canceled) })
		assert.Equal(t, streamPause, measurePause())
		cancel()
		assert.Zero(t, measurePause())
	})
}

// offerMix is offerLoad for one caller of whose pages 1 in 50 is a scan, with the replies of sources 80 to 300 ms away.
func (n *simulatedNode) offerMix(rate float64, duration time.Duration) *loadResult {
	result, random := new(loadResult), rand.New(rand.NewPCG(1, 2))
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		delays, cost := make([]time.Duration, 4), pageCost
		if random.IntN(50) == 0 {
			delays, cost = make([]time.Duration, 40), scanCost
		}
		for index := range delays {
			delays[index] = time.Duration(80+random.IntN(221)) * time.Millisecond
		}
		n.tasks.Go(func() {
			startTime := time.Now()
			err := n.gate.Admit(context.Background(), "a")
			if err == nil {
				n.gate.ChargePlan("a", cost)
				var replies sync.WaitGroup
				for _, delay := range delays {
					replies.Go(func() {
						time.Sleep(delay)
						n.runWork(cost / time.Duration(len(delays)))
					})
				}
				replies.Wait()
				n.gate.RecordCost("a", cost)
			}
			result.record(err, time.Since(startTime))
		})
		time.Sleep(time.Duration(random.ExpFloat64() / rate * float64(time.Second)))
	}
	return result
}

func TestScansAmongTheCheapPagesOfOneCallerCostNoThroughput(t *testing.T) {
	const peak = float64(50*time.Second) / float64(49*pageCost+scanCost)
	runSimulation(t, func(t *testing.T, n *simulatedNode) {
		normal := n.offerMix(0.75*peak, 15*time.Second)
		n.offerMix(3*peak, 3*time.Second)
		overload := n.offerMix(3*peak, 10*time.Second)
		n.tasks.Wait()
		assert.Less(t, normal.refusalCount, len(normal.latencies)/100)
		assert.Greater(t, float64(len(overload.latencies)), 0.85*peak*10)
		assert.Less(t, overload.getP99(), 450*time.Millisecond)
	})
}

func TestHandshakesOfOneAddressArePacedOnlyWhileRequestsWait(t *testing.T) {
	runSimulation(t, func(t *testing.T, n *simulatedNode) {
		ratePerSecond := handshakeRate * runtime.GOMAXPROCS(0)
		measureHandshakes := func(host string, count int) time.Duration {
			startTime := time.Now()
			for range count {
				require.NoError(t, n.gate.waitForHandshake(t.Context(), host))
			}
			return time.Since(startTime)
		}
		n.closeGate(t)
		assert.Zero(t, measureHandshakes("balancer", 2*ratePerSecond))
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		n.tasks.Go(func() { assert.ErrorIs(t, n.gate.Admit(ctx, "a"), context.Canceled) })
		synctest.Wait()
		assert.Greater(t, measureHandshakes("balancer", 2*ratePerSecond), time.Second)
		assert.Zero(t, measureHandshakes("health check", 1))
	})
}

func TestSheddingGateSlowsTheHandshakesAndHoldsNoConnectionWhileTheyWait(t *testing.T) {
	runSimulation(t, func(t *testing.T, n *simulatedNode) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		measureRefusal := func() time.Duration {
			// The gate refuses the oldest waiter, so two later ones displace it.
			for range minQueueLength {
				time.AfterFunc(time.Millisecond, func() { _ = n.gate.waitForDecision(ctx, "a", &waiter{cost: time.Hour}) })
			}
			startTime := time.Now()
			require.ErrorIs(t, n.gate.Admit(ctx, "a"), ErrOverloaded)
			return time.Since(startTime)
		}
		n.closeGate(t)
		n.gate.mutex.Lock()
		n.gate.isShedding, n.gate.shedStartTime, n.gate.limits.shedInterval = true, time.Now(), time.Hour
		n.gate.mutex.Unlock()
		assert.Greater(t, measureRefusal(), refusalDelay)

		var handshakeCount atomic.Int64
		coreCount := runtime.GOMAXPROCS(0)
		for range handshakeRate * coreCount {
			n.tasks.Go(func() {
				if n.gate.waitForHandshake(ctx, "balancer") == nil {
					handshakeCount.Add(1)
				}
			})
		}
		time.Sleep(time.Second)
		assert.InDelta(t, (handshakeRate+handshakeBurst)*coreCount/shedHandshakeWeight, handshakeCount.Load(), 2)
		assert.Equal(t, time.Millisecond, measureRefusal())
	})
}

func TestOnlyTheSecondStallInARowLowersTheRate(t *testing.T) {
	var c controller
	now, cpuTime := time.Now(), time.Duration(0)
	c.reset(now)
	addSample := func(delay time.Duration) {
		now, cpuTime = now.Add(probeInterval+delay), cpuTime+(probeInterval+delay)/2
		c.recordSample(sample{delay, cpuTime, 1}, now)
	}
	for index := 0; index < 100 || c.minLag != noLag; index++ {
		addSample(0)
	}
	addSample(2 * controlInterval)
	assert.InDelta(t, openRate, c.rate, 0)
	addSample(2 * controlInterval)
	assert.Less(t, c.rate, 1.0)
}
