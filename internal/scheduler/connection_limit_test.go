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

type pooledConnector struct {
	source.Connector
	connectionLimit int
}

func (c pooledConnector) GetConnectionLimit() int { return c.connectionLimit }

func newPooledPolicy(limits config.Limits, connectionLimit int) *Policy {
	p := newPolicy(config.Source{Limits: limits, Hedging: config.HedgingOff}, 1)
	p.AdoptConnectionLimit(pooledConnector{connectionLimit: connectionLimit})
	return p
}

func TestReadsBeyondThePoolWaitFairlyAndForOneTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, s := newPooledPolicy(config.Limits{}, 4), newFakeSource(reply{latency: roundTrip})
		var busy []outcome
		var calls sync.WaitGroup
		calls.Go(func() { busy = executeConcurrently(t, p, Call{Caller: "busy"}, s, 100) })
		synctest.Wait()
		assert.Equal(t, outcome{elapsed: 2 * roundTrip}, execute(t, p, Call{Caller: "light"}, s))
		calls.Wait()
		assert.Contains(t, busy, outcome{api.SourceRateLimited, testTimeout})
		for _, result := range busy {
			assert.LessOrEqual(t, result.elapsed, testTimeout+roundTrip)
		}
	})
}

func TestScansThatFillThePoolLeavePagesTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPooledPolicy(config.Limits{}, 2)
		var calls sync.WaitGroup
		calls.Go(func() {
			executeConcurrently(t, p, Call{Class: ClassScan}, newFakeSource(reply{latency: time.Second}), 4)
		})
		synctest.Wait()
		assert.Equal(t, outcome{elapsed: roundTrip}, execute(t, p, Call{}, newFakeSource(reply{latency: roundTrip})))
		calls.Wait()
	})
}

func TestReloadReplacesTheConnectionLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPooledPolicy(config.Limits{MaxConcurrency: 8}, 1)
		p.InheritQueue(newPooledPolicy(config.Limits{}, 1))
		p.ApplyLimits()
		for _, result := range executeConcurrently(t, p, Call{}, newFakeSource(reply{latency: roundTrip}), 8) {
			assert.Equal(t, outcome{elapsed: roundTrip}, result)
		}
	})
}
