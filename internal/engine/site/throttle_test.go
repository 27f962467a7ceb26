package site

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/source"
)

// sheddingSite refuses the ranks above maxRank with detail, and ends each stream of any other request.
type sheddingSite struct {
	maxRank      uint64
	detail       string
	throttle     Throttle
	requestCount atomic.Int64
}

func (s *sheddingSite) Execute(_ context.Context, request *Request, yield func(*Frame) error) error {
	if s.requestCount.Add(1); request.Rank > s.maxRank {
		return source.Errorf(api.SourceRateLimited, "gateway: %s", s.detail)
	}
	return yield(&Frame{Batch: &iterator.Batch{IsLast: true}, End: &StreamEnd{}})
}

// listRefusals reads one stream of each of sites in one flush, and reports which were refused.
func listRefusals(t *testing.T, options Options, sites ...*sheddingSite) (areRefused []bool) {
	dispatcher, demand := NewDispatcher(t.Context(), options), iterator.Demand{MinRowCount: 1}
	var readers []*Reader
	for _, each := range sites {
		reader := dispatcher.newMemberReader(&Member{Client: each, Throttle: &each.throttle}, ReaderOptions{Definition: &stream.Definition{}, Account: pageAccount{}})
		reader.Prepare(demand, scheduler.ClassPage)
		readers = append(readers, reader)
	}
	dispatcher.Flush()
	for _, reader := range readers {
		_, err := reader.Next(t.Context(), demand)
		failure, isFailure := errors.AsType[*source.Error](err)
		assert.True(t, err == nil || isFailure && failure.IsGatewaySaturation(), "%v", err)
		areRefused = append(areRefused, isFailure)
	}
	return areRefused
}

func TestPageThatOneSiteWouldRefuseCostsNoSiteARequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		idle, saturated := &sheddingSite{maxRank: 1000}, &sheddingSite{maxRank: 100, detail: source.GatewaySaturationDetail}
		assert.Equal(t, []bool{false, true}, listRefusals(t, Options{Rank: 200}, idle, saturated))
		assert.Equal(t, []bool{true, true}, listRefusals(t, Options{Rank: 300}, idle, saturated))
		assert.Equal(t, []int64{1, 1}, []int64{idle.requestCount.Load(), saturated.requestCount.Load()})

		assert.Equal(t, []bool{false}, listRefusals(t, Options{Rank: 300}, idle))
		assert.Equal(t, []bool{false, false}, listRefusals(t, Options{Rank: 50}, idle, saturated))
		assert.Equal(t, []bool{false, true}, listRefusals(t, Options{Rank: 300, AllowIncomplete: true}, idle, saturated))

		saturated.maxRank = 1000
		time.Sleep(throttleLifetime)
		assert.Equal(t, []bool{false, false}, listRefusals(t, Options{Rank: 1000}, idle, saturated))
	})
}

func TestRefusalForACostlySourceThrottlesNoOtherPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		saturated := &sheddingSite{maxRank: 100, detail: source.CostlySourcePrefix + source.GatewaySaturationDetail}
		assert.Equal(t, []bool{true}, listRefusals(t, Options{Rank: 200}, saturated))
		saturated.maxRank = 1000
		assert.Equal(t, []bool{false}, listRefusals(t, Options{Rank: 1000}, saturated))
	})
}

func TestThrottleSendsLittleMoreThanTheSiteTakesAndOpensAgain(t *testing.T) {
	for _, requestCount := range []int{8, 100} {
		synctest.Test(t, func(t *testing.T) {
			const maxRank, takenRank = 10_000, 1000
			var throttle Throttle
			random, sentCount, refusedCount := rand.New(rand.NewPCG(1, 2)), 0, 0
			for roundTrip := range 70 {
				var sent []uint64
				for range requestCount * maxRank / takenRank {
					if rank := 1 + random.Uint64N(maxRank); throttle.allowsRank(rank) {
						throttle.startRequest(rank)
						sent = append(sent, rank)
					}
				}
				time.Sleep(300 * time.Millisecond)
				for _, rank := range sent {
					throttle.endRequest(rank, rank > takenRank)
					if roundTrip >= 20 {
						sentCount++
					}
					if roundTrip >= 20 && rank > takenRank {
						refusedCount++
					}
				}
			}
			assert.Greater(t, sentCount-refusedCount, 50*requestCount*9/10)
			assert.Less(t, refusedCount, sentCount/4)
			time.Sleep(throttleLifetime)
			assert.True(t, throttle.allowsRank(math.MaxUint64))
		})
	}
}
