package admission

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

// An HTTP/2 connection delivers bursts of up to 1,000 requests, and each takes CPU time even if it is refused.
func TestTenTimesThePeakLeavesTheThroughputThatRefusalsAllow(t *testing.T) {
	knownbug.Run(t, "the node serves far less than its CPU allows", func(t *testing.T) {
		runSimulation(t, func(t *testing.T, n *simulatedNode) {
			const (
				factor, burstCount = 10, 1000
				refusalCost        = 70 * time.Microsecond
				burstInterval      = burstCount * pageCost / factor
				duration           = 10 * time.Second
			)
			result := new(loadResult)
			for range duration / burstInterval {
				for range burstCount {
					n.tasks.Go(func() {
						n.runWork(refusalCost)
						result.record(n.servePage("a", pageCost-refusalCost), 0)
					})
				}
				time.Sleep(burstInterval)
			}
			n.tasks.Wait()
			maxServedCount := peakRate * duration.Seconds() * float64(pageCost-factor*refusalCost) / float64(pageCost-refusalCost)
			assert.Greater(t, float64(len(result.latencies)), 0.75*maxServedCount, "the node serves far less than its CPU allows")
		})
	})
}

func TestGatewayShedsBeforeItsQueueDoublesTheLatencyOfAPage(t *testing.T) {
	knownbug.Run(t, "admitted requests wait for longer than a round trip", func(t *testing.T) {
		runSimulation(t, func(t *testing.T, n *simulatedNode) {
			const interval = pageCost / 3
			n.gate.limits = siteLimits
			load, result := &SourceLoad{}, new(loadResult)
			for index := range uint64(3 * time.Second / interval) {
				n.tasks.Go(func() {
					startTime := time.Now()
					err := n.gate.AdmitSiteRequest(context.Background(), 1+index*617%1000, []*SourceLoad{load})
					if err == nil {
						n.runWork(pageCost)
						n.gate.EndStream(load, pageCost)
					}
					result.record(err, time.Since(startTime))
				})
				time.Sleep(interval)
			}
			n.tasks.Wait()
			assert.Less(t, result.getP99(), roundTrip, "admitted requests wait for longer than a round trip")
		})
	})
}
