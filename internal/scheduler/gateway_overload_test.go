package scheduler

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

func TestQueueTimeoutReportsTheOverloadOfAGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		overload := source.Errorf(api.SourceRateLimited, "gateway: the requests in flight use all of memory_limit")
		p, gateway := newPolicy(config.Source{Hedging: config.HedgingOff}, 1), newFakeSource(reply{}, reply{err: overload}, reply{})
		// The second read is refused once, from which the policy learns a rate that the burst exceeds.
		execute(t, p, Call{}, gateway)
		execute(t, p, Call{}, gateway)
		failures := make([]error, 3000)
		var calls sync.WaitGroup
		for index := range failures {
			calls.Go(func() {
				_, failures[index] = Execute(t.Context(), p, Call{}, newFakeSource(reply{time.Second, overload}).fetch)
			})
		}
		calls.Wait()
		for _, err := range failures {
			if !assert.Equal(t, overload, err) {
				break
			}
		}
	})
}

func TestWaitForGatewayMemoryIsNotSilence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal := reply{time.Second, source.Errorf(api.SourceRateLimited, "gateway: "+source.GatewayOverloadDetail)}
		gateway := newFakeSource(refusal, refusal, refusal, reply{latency: 3 * time.Second})
		assert.Empty(t, execute(t, newPolicy(config.Source{Hedging: config.HedgingOff}, 1), Call{}, gateway).code)
	})
}

func TestSaturatedGatewayPausesNoOtherReadAndIsNotAskedAgainForAPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal := reply{err: source.Errorf(api.SourceRateLimited, "gateway: "+source.GatewaySaturationDetail)}
		p, startTime := newPolicy(config.Source{Hedging: config.HedgingOff}, 1), time.Now()
		assert.Equal(t, api.SourceRateLimited, execute(t, p, Call{IsSheddable: true}, newFakeSource(refusal, reply{})).code)
		assert.Empty(t, execute(t, p, Call{IsSheddable: true}, newFakeSource(reply{})).code)
		assert.Zero(t, time.Since(startTime))
		assert.Empty(t, execute(t, p, Call{}, newFakeSource(refusal, refusal, refusal, reply{})).code)
	})
}
