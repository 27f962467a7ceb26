package scheduler

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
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

func TestPageBesideAScanOnASlowLinkWaitsForOneReply(t *testing.T) {
	for _, megabitsPerSecond := range []float64{5, 20} {
		drawn := conditions{roundTrip: 150 * time.Millisecond, megabitsPerSecond: megabitsPerSecond, maxPageSize: 1000, rowBytes: 500}
		m := runLoad(t, drawn, load{hasReader: true, class: ClassScan, streamCount: 1, streamDepth: 25})
		assert.LessOrEqual(t, m.getPageLatency(90), drawn.roundTrip+drawn.getTransferTime((drawn.maxPageSize+pageRowCount)*drawn.rowBytes))
		assert.GreaterOrEqual(t, m.getBulkRate()/drawn.getMaxRate(25), 0.8, "at %v Mbit/s", megabitsPerSecond)
	}
}

func TestSlowStartIsNotTakenForASlowLink(t *testing.T) {
	const receivedBytes, scanReadCount = 128 << 10, 20
	synctest.Test(t, func(t *testing.T) {
		p := newPolicy(config.Source{Hedging: config.HedgingOff}, 1)
		call := Call{Class: ClassScan, ExpectedBytes: 3 * receivedBytes}
		var reads sync.WaitGroup
		startRead := func(firstByteDelay, transferTime time.Duration) {
			reads.Go(func() {
				_, err := Execute(t.Context(), p, call, func(ctx context.Context) (int, error) {
					time.Sleep(firstByteDelay)
					source.GetMonitor(ctx).RecordBytes(receivedBytes)
					time.Sleep(transferTime)
					return 0, nil
				})
				assert.NoError(t, err)
			})
		}
		// Replies that share a cold connection arrive back to back, one in each round trip.
		for index := range 3 {
			startRead(time.Duration(1+index)*roundTrip, roundTrip)
		}
		reads.Wait()
		startTime := time.Now()
		for range scanReadCount {
			startRead(roundTrip, 0)
		}
		reads.Wait()
		assert.LessOrEqual(t, time.Since(startTime), 3*roundTrip)
	})
}

func TestSlowFirstReplyOfACountKeepsTheBaselineOfPages(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPolicy(config.Source{Hedging: config.HedgingOff}, 1)
		executeConcurrently(t, p, Call{}, newFakeSource(reply{latency: roundTrip}), 2)
		s := newFakeSource(reply{latency: 10 * roundTrip}, reply{latency: roundTrip})
		for range 2 {
			assert.Empty(t, execute(t, p, Call{Class: ClassBackground}, s).code)
		}
		assert.Equal(t, roundTrip, p.queue.window.background.pageTarget.baseline)
	})
}

// On a lossy link each connection is slow, but several together are not.
func TestSlowConnectionsAreNotTakenForASlowLink(t *testing.T) {
	const receivedBytes, burstReadCount, burstCount = 128 << 10, 4, 400
	const meanBurstInterval, minTransferTime = roundTrip, roundTrip
	for seed := range uint64(10) {
		synctest.Test(t, func(t *testing.T) {
			p := newPolicy(config.Source{Hedging: config.HedgingOff}, 1)
			random := rand.New(rand.NewPCG(seed, 1))
			var reads sync.WaitGroup
			var mutex sync.Mutex
			var maxQueueTime time.Duration
			startRead := func(call Call, transferTime time.Duration) {
				startTime := time.Now()
				reads.Go(func() {
					_, err := Execute(t.Context(), p, call, func(ctx context.Context) (int, error) {
						mutex.Lock()
						maxQueueTime = max(maxQueueTime, time.Since(startTime))
						mutex.Unlock()
						time.Sleep(roundTrip)
						source.GetMonitor(ctx).RecordBytes(call.ExpectedBytes / 3)
						time.Sleep(transferTime)
						return 0, nil
					})
					assert.NoError(t, err)
				})
				synctest.Wait()
			}
			for range burstCount {
				startRead(Call{Class: ClassPage, ExpectedBytes: 3 << 10}, 0)
				for range burstReadCount {
					startRead(Call{Class: ClassScan, ExpectedBytes: 3 * receivedBytes}, scale(minTransferTime, 1+4*random.Float64()))
				}
				time.Sleep(scale(meanBurstInterval, random.ExpFloat64()))
			}
			reads.Wait()
			assert.LessOrEqual(t, maxQueueTime, 4*roundTrip, "seed %d", seed)
		})
	}
}
