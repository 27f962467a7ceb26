package policy

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/config"
)

// readBurst offers readCount full reads at once, as a page of a scan does. They reach s in a random order. It returns the longest time
// that one was in flight.
func readBurst(t *testing.T, p *Policy, s *modelSource, random *rand.Rand, readCount int) (maxDuration time.Duration) {
	var reads sync.WaitGroup
	var mutex sync.Mutex
	for sequence := range readCount {
		sendDelay := scale(time.Millisecond, random.Float64())
		call := Call{Class: ClassScan, Sequence: sequence, ExpectedBytes: s.maxPageSize * s.rowBytes}
		reads.Go(func() {
			duration, err := Execute(t.Context(), p, call, func(ctx context.Context) (time.Duration, error) {
				time.Sleep(sendDelay)
				sendTime := time.Now()
				err := s.fetchRows(ctx, s.maxPageSize)
				return time.Since(sendTime), err
			})
			assert.NoError(t, err) //nolint:testifylint // It runs on other goroutines than the test's.
			mutex.Lock()
			defer mutex.Unlock()
			maxDuration = max(maxDuration, duration)
		})
		synctest.Wait()
	}
	reads.Wait()
	return maxDuration
}

func TestPagesOfAScanKeepTheQueueOfASlowLinkShort(t *testing.T) {
	const readCount, pageCount = 25, 8
	for _, megabitsPerSecond := range []float64{2, 5, 20, 50} {
		synctest.Test(t, func(t *testing.T) {
			s := newModelSource(conditions{roundTrip: 150 * time.Millisecond, megabitsPerSecond: megabitsPerSecond, maxPageSize: 1000, rowBytes: 500})
			transferTime := s.getTransferTime(s.maxPageSize * s.rowBytes)
			p := newPolicy(config.Source{Hedging: config.HedgingLate}, 1)
			random := rand.New(rand.NewPCG(1, 1))
			readBurst(t, p, s, random, 4)
			startTime := time.Now()
			for range pageCount {
				queueTime := readBurst(t, p, s, random, readCount) - s.roundTrip - transferTime
				assert.LessOrEqual(t, queueTime, s.roundTrip+2*transferTime, "at %v Mbit/s", megabitsPerSecond)
			}
			busyFraction := float64(pageCount*readCount*transferTime) / float64(time.Since(startTime))
			assert.GreaterOrEqual(t, busyFraction, 0.8, "at %v Mbit/s", megabitsPerSecond)
		})
	}
}
