package scheduler

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/source"
)

// conditions describes a source and its link. A zero limit is no limit.
type conditions struct {
	roundTrip, jitter time.Duration
	// latencyStep is added to the round trip from latencyStepTime on.
	latencyStep       time.Duration
	megabitsPerSecond float64

	rowBytes, maxPageSize int
	// workerCount workers take rowTime for each row. A reply is late by tailDelay with the probability tailFraction.
	workerCount        int
	rowTime, tailDelay time.Duration
	tailFraction       float64

	// The source answers 429, with retryAfter, above requestsPerSecond.
	requestsPerSecond float64
	isQuotaDeclared   bool
	retryAfter        time.Duration
	maxConcurrency    int
}

const latencyStepTime = 5 * time.Second

func drawOne[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func drawConditions(random *rand.Rand) conditions {
	const ms = time.Millisecond
	return conditions{
		roundTrip:         time.Duration(80+random.IntN(221)) * ms,
		jitter:            drawOne(random, 0, 0, 30*ms, 100*ms),
		latencyStep:       drawOne(random, 0, 0, 30*ms, 300*ms, -40*ms),
		megabitsPerSecond: drawOne(random, 0.0, 20, 100, 1000),
		rowBytes:          drawOne(random, 500, 500, 4000, 8000),
		maxPageSize:       drawOne(random, 50, 100, 500, 1000),
		workerCount:       drawOne(random, 2, 8, 1000),
		rowTime:           drawOne(random, 0, 10*time.Microsecond, 100*time.Microsecond),
		tailDelay:         drawOne(random, 200*ms, 800*ms),
		tailFraction:      drawOne(random, 0, 0, 0.01, 0.05),
		requestsPerSecond: drawOne(random, 0.0, 0, 5, 10, 100),
		isQuotaDeclared:   drawOne(random, false, true),
		retryAfter:        drawOne(random, 0, time.Second),
		maxConcurrency:    drawOne(random, 0, 0, 0, 2, 16),
	}
}

func (c conditions) getDeclaredLimits() config.Limits {
	limits := config.Limits{MaxConcurrency: c.maxConcurrency}
	if c.isQuotaDeclared {
		limits.RequestsPerSecond = c.requestsPerSecond
	}
	return limits
}

func (c conditions) getTransferTime(byteCount int) time.Duration {
	if c.megabitsPerSecond == 0 {
		return 0
	}
	return scale(time.Microsecond, float64(8*byteCount)/c.megabitsPerSecond)
}

// modelSource is a source behind a link that sends its replies in order, on the clock of package synctest.
type modelSource struct {
	conditions
	startTime time.Time
	// orderModulus, if not zero, makes offerLoad delay each request by its start time modulo so many nanoseconds.
	orderModulus int64

	mutex                        sync.Mutex
	random                       *rand.Rand
	quota                        *rate.Limiter
	workerFreeTimes              []time.Time
	linkFreeTime                 time.Time
	requestCount, refusalCount   int
	activeCount, peakActiveCount int
}

func newModelSource(drawn conditions) *modelSource {
	s := &modelSource{
		conditions: drawn, startTime: time.Now(), random: rand.New(rand.NewPCG(1, 1)),
		quota: rate.NewLimiter(rate.Inf, 1), workerFreeTimes: make([]time.Time, max(drawn.workerCount, 1)),
	}
	if drawn.requestsPerSecond > 0 {
		s.quota = rate.NewLimiter(rate.Limit(drawn.requestsPerSecond), int(math.Ceil(drawn.requestsPerSecond)))
	}
	return s
}

// scheduleReply returns the time at which the first byte of a reply arrives, and whether the request is within the quota.
func (s *modelSource) scheduleReply(rowCount int) (time.Time, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	s.requestCount++
	s.activeCount++
	s.peakActiveCount = max(s.peakActiveCount, s.activeCount)
	delay := s.roundTrip + scale(s.jitter, s.random.Float64())
	if now.Sub(s.startTime) >= latencyStepTime {
		delay += s.latencyStep
	}
	isAllowed := s.quota.Allow()
	if !isAllowed {
		s.refusalCount++
		return now.Add(delay), false
	}
	if s.random.Float64() < s.tailFraction {
		delay += s.tailDelay
	}
	readyTime := now.Add(max(s.workerFreeTimes[0].Sub(now), 0) + time.Duration(rowCount)*s.rowTime)
	index, _ := slices.BinarySearchFunc(s.workerFreeTimes[1:], readyTime, time.Time.Compare)
	s.workerFreeTimes = slices.Insert(s.workerFreeTimes[1:], index, readyTime)
	if s.megabitsPerSecond > 0 {
		readyTime = readyTime.Add(max(s.linkFreeTime.Sub(readyTime), 0))
		s.linkFreeTime = readyTime.Add(s.getTransferTime(rowCount * s.rowBytes))
	}
	return readyTime.Add(delay), true
}

func (s *modelSource) endRequest() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.activeCount--
}

func (s *modelSource) fetchRows(ctx context.Context, rowCount int) error {
	firstByteTime, isAllowed := s.scheduleReply(rowCount)
	defer s.endRequest()
	if err := sleep.Until(ctx, firstByteTime); err != nil {
		return err
	}
	if !isAllowed {
		return &source.Error{Code: api.SourceRateLimited, RetryAfter: s.retryAfter}
	}
	transferTime := s.getTransferTime(rowCount * s.rowBytes)
	chunkCount := 1 + int(transferTime/checkInterval)
	for range chunkCount {
		source.GetMonitor(ctx).RecordBytes(rowCount * s.rowBytes / chunkCount)
		if err := sleep.For(ctx, transferTime/time.Duration(chunkCount)); err != nil {
			return err
		}
	}
	return nil
}
