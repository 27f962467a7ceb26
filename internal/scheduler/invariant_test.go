package scheduler

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/testutil/knownbug"
)

var seedCount = flag.Uint64("seed-count", 60, "the number of seeds of each random test")

// listSeeds returns the first seedCount seeds, and faultSeeds, which have each found a fault.
func listSeeds(faultSeeds ...uint64) []uint64 {
	seeds := faultSeeds
	for seed := range *seedCount {
		seeds = append(seeds, seed)
	}
	return seeds
}

const (
	warmUpDuration, measuredDuration = 20 * time.Second, 40 * time.Second
	onsetDuration                    = 10 * time.Second
	pageRowCount                     = 10
)

// load is the work that is offered to a source.
type load struct {
	// hasReader adds a user who reads a page about once a second.
	hasReader bool
	// isReaderRemote puts that user on a node that is not the owner.
	isReaderRemote bool
	// Each of streamCount callers keeps streamDepth full reads of class offered.
	class                    Class
	streamCount, streamDepth int
	// isOnset starts the streams after the warm-up, and measures only their first onsetDuration.
	isOnset bool
}

// measurement is the outcome of a load. Only failures includes the warm-up.
type measurement struct {
	source *modelSource

	mutex            sync.Mutex
	failures         []error
	pageLatencies    []time.Duration
	maxPageQueueTime time.Duration
	bulkReplyCount   int
}

func (m *measurement) getBulkRate() float64 {
	return float64(m.bulkReplyCount) / measuredDuration.Seconds()
}

func (m *measurement) getPageLatency(percentile int) time.Duration {
	slices.Sort(m.pageLatencies)
	return m.pageLatencies[(len(m.pageLatencies)-1)*percentile/100]
}

func (m *measurement) measureRead(ctx context.Context, p *Policy, call Call, rowCount int) {
	call.ExpectedBytes = rowCount * m.source.rowBytes
	startTime := time.Now()
	getQueueTime := sync.OnceValue(func() time.Duration { return time.Since(startTime) })
	queueTime, err := Execute(ctx, p, call, func(ctx context.Context) (time.Duration, error) {
		return getQueueTime(), m.source.fetchRows(ctx, rowCount)
	})
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch {
	case ctx.Err() != nil:
	case err != nil:
		m.failures = append(m.failures, fmt.Errorf("class %d at %v: %w", call.Class, time.Since(m.source.startTime), err))
	case time.Since(m.source.startTime) < warmUpDuration:
	case call.IsBulk():
		m.bulkReplyCount++
	default:
		m.pageLatencies = append(m.pageLatencies, time.Since(startTime))
		m.maxPageQueueTime = max(m.maxPageQueueTime, queueTime)
	}
}

func runLoad(t *testing.T, drawn conditions, offered load) *measurement {
	m := new(measurement)
	synctest.Test(t, func(t *testing.T) {
		m.source = newModelSource(drawn)
		p := newPolicy(config.Source{Limits: drawn.getDeclaredLimits(), Hedging: config.HedgingLate}, 1)
		ctx, cancel := context.WithTimeout(t.Context(), warmUpDuration+measuredDuration)
		defer cancel()
		readerPolicy := p
		if offered.isReaderRemote {
			readerPolicy = newPolicy(config.Source{Hedging: config.HedgingLate}, 1)
			readerPolicy.Router = reportingRouter{owner: p}
		}
		var users sync.WaitGroup
		users.Go(func() {
			random := rand.New(rand.NewPCG(2, 2))
			for offered.hasReader && ctx.Err() == nil {
				m.measureRead(ctx, readerPolicy, Call{}, pageRowCount)
				_ = sleep.For(ctx, scale(time.Second, 0.5+random.Float64()))
			}
		})
		if offered.isOnset {
			time.Sleep(warmUpDuration)
			time.AfterFunc(onsetDuration, cancel)
		}
		for index := range offered.streamCount * offered.streamDepth {
			synctest.Wait()
			call := Call{Caller: fmt.Sprint(index % offered.streamCount), Class: offered.class, Sequence: index / offered.streamCount}
			users.Go(func() {
				for ctx.Err() == nil {
					m.measureRead(ctx, p, call, drawn.maxPageSize)
					call.Sequence = offered.streamDepth - 1
				}
			})
		}
		users.Wait()
		time.Sleep(testTimeout)
		synctest.Wait()
		assert.Zero(t, p.queue.activeCount+p.queue.waiterCount+p.queue.window.getBulkBytes(), "every grant is released")
	})
	assert.Empty(t, m.failures)
	if drawn.maxConcurrency > 0 {
		assert.LessOrEqual(t, m.source.peakActiveCount, drawn.maxConcurrency)
	}
	if drawn.isQuotaDeclared {
		assert.Zero(t, m.source.refusalCount, "requests over the declared quota")
	}
	// The first reads that are offered find an undeclared quota.
	assert.LessOrEqual(t, m.source.refusalCount, offered.streamCount*offered.streamDepth+m.source.requestCount/5, "refused requests")
	return m
}

// getPlainRate returns the full replies per second of a reader that sends one request at a time, if it has no quota.
func (c conditions) getPlainRate() float64 {
	delay := c.roundTrip + c.latencyStep + c.jitter/2 + scale(c.tailDelay, c.tailFraction)
	return 1 / (delay + time.Duration(c.maxPageSize)*c.rowTime + c.getTransferTime(c.maxPageSize*c.rowBytes)).Seconds()
}

// getMaxRate returns the most full replies per second that the source can deliver to depth concurrent requests.
func (c conditions) getMaxRate(depth int) float64 {
	if c.maxConcurrency > 0 {
		depth = min(depth, c.maxConcurrency)
	}
	quota := math.Inf(1)
	if c.requestsPerSecond > 0 {
		quota = c.requestsPerSecond
	}
	workerRate := float64(max(c.workerCount, 1)) / (time.Duration(c.maxPageSize) * c.rowTime).Seconds()
	return min(float64(depth)*c.getPlainRate(), quota, workerRate, 1/c.getTransferTime(c.maxPageSize*c.rowBytes).Seconds())
}

func (c conditions) hasUndeclaredQuota() bool { return c.requestsPerSecond > 0 && !c.isQuotaDeclared }

// checkProgress holds the first half of the invariant: bulk work gets most of what the source can deliver.
func checkProgress(t *testing.T, drawn conditions, class Class) {
	const depth = 32
	expectedFraction := 0.8
	if drawn.hasUndeclaredQuota() {
		expectedFraction = 0.5
	}
	m := runLoad(t, drawn, load{class: class, streamCount: 1, streamDepth: depth})
	fraction := m.getBulkRate() / drawn.getMaxRate(depth)
	t.Logf("bulk alone: %.2f of the source's capacity; %d of %d requests refused", fraction, m.source.refusalCount, m.source.requestCount)
	assert.GreaterOrEqual(t, fraction, expectedFraction, "fraction of the source's capacity")
}

// checkPagesDoNotWait holds the second half, with ten counts beside a reader.
func checkPagesDoNotWait(t *testing.T, drawn conditions) {
	alone := runLoad(t, drawn, load{hasReader: true})
	shared := runLoad(t, drawn, load{hasReader: true, class: ClassBackground, streamCount: 10, streamDepth: 4})
	slowdown := float64(shared.getPageLatency(50)) / float64(alone.getPageLatency(50))
	t.Logf("beside counts: page p50 %.2fx, p90 %.2fx; counts get %.2f of the source's capacity", slowdown,
		float64(shared.getPageLatency(90))/float64(alone.getPageLatency(90)), shared.getBulkRate()/drawn.getMaxRate(40))
	assert.LessOrEqual(t, slowdown, 1.5, "median latency of pages, relative to that without counts")
	assert.Positive(t, shared.bulkReplyCount, "replies to counts")
	// A pause that the source asks for applies to pages too.
	if !drawn.hasUndeclaredQuota() {
		assert.Zero(t, shared.maxPageQueueTime, "time of a page in the queue")
	}
}

// checkOnsetOfCounts holds the second half from the start of the counts, also for a reader on another node.
func checkOnsetOfCounts(t *testing.T, drawn conditions) {
	alone := runLoad(t, drawn, load{hasReader: true})
	// Only the owner reads under a declared quota. An undeclared one is found by two refusals, whose pauses must leave time for pages.
	hasRemoteReader := !drawn.isQuotaDeclared && 2*drawn.retryAfter < onsetDuration/2
	for _, isReaderRemote := range slices.Compact([]bool{false, hasRemoteReader}) {
		shared := runLoad(t, drawn, load{hasReader: true, isReaderRemote: isReaderRemote, class: ClassBackground, streamCount: 10, streamDepth: 4, isOnset: true})
		assert.LessOrEqual(t, shared.getPageLatency(50), scale(alone.getPageLatency(50), 1.5), "isReaderRemote is %v", isReaderRemote)
	}
}

func TestInvariantOnRandomSources(t *testing.T) {
	for _, seed := range listSeeds(467, 852, 872, 1410, 1549, 1642) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			drawn := drawConditions(random)
			t.Logf("%+v", drawn)
			checkProgress(t, drawn, drawOne(random, ClassScan, ClassBackground))
			checkPagesDoNotWait(t, drawn)
		})
	}
}

func TestInvariantOnTypicalSources(t *testing.T) {
	const ms = time.Millisecond
	for name, drawn := range map[string]conditions{
		"declared quota":          {maxPageSize: 100, rowBytes: 500, requestsPerSecond: 10, isQuotaDeclared: true},
		"undeclared quota":        {maxPageSize: 100, rowBytes: 500, requestsPerSecond: 10, retryAfter: time.Second},
		"429 without Retry-After": {maxPageSize: 100, rowBytes: 500, requestsPerSecond: 10},
		"long Retry-After":        {maxPageSize: 100, rowBytes: 500, requestsPerSecond: 2, retryAfter: 3 * time.Second, jitter: 100 * ms},
		"slow link":               {maxPageSize: 1000, rowBytes: 500, megabitsPerSecond: 20},
		"large rows":              {maxPageSize: 1000, rowBytes: 4000, megabitsPerSecond: 100},
		"small latency step":      {maxPageSize: 1000, rowBytes: 500, latencyStep: 30 * ms},
		"large latency step":      {maxPageSize: 1000, rowBytes: 500, latencyStep: 300 * ms},
		"jitter":                  {maxPageSize: 1000, rowBytes: 500, jitter: 100 * ms},
		"two workers":             {maxPageSize: 1000, rowBytes: 500, workerCount: 2, rowTime: 20 * time.Microsecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			drawn.roundTrip = 100 * ms
			checkProgress(t, drawn, ClassScan)
			checkPagesDoNotWait(t, drawn)
			checkOnsetOfCounts(t, drawn)
		})
	}
}

func TestBulkWorkProgressesUnderRandomTightQuotas(t *testing.T) {
	for _, seed := range listSeeds(384, 1633) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			checkTightQuota(t, seed)
		})
	}
}

// Both seeds have an undeclared quota of one request a second, no Retry-After, and a round trip that rises above 0.5 s.
func TestDistantSourceWithATightQuotaRefusesFewRequests(t *testing.T) {
	for _, seed := range []uint64{2531, 5655} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			checkTightQuota(t, seed)
		})
	}
}

func checkTightQuota(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 1))
	drawn := drawConditions(random)
	drawn.requestsPerSecond = drawOne(random, 1.0, 2, 3)
	drawn.retryAfter = time.Duration(random.IntN(4)) * time.Second
	drawn.maxConcurrency = drawOne(random, 0, 0, 1, 3, 8)
	t.Logf("%+v", drawn)
	checkProgress(t, drawn, drawOne(random, ClassScan, ClassBackground))
}

func TestBulkWorkFindsAQuotaOfOneRequestASecond(t *testing.T) {
	for _, retryAfter := range []time.Duration{0, time.Second, 2 * time.Second} {
		checkProgress(t, conditions{roundTrip: roundTrip, maxPageSize: 100, rowBytes: 500, requestsPerSecond: 1, retryAfter: retryAfter}, ClassScan)
	}
}

func TestPagesOfAnotherNodeDoNotTimeOutBehindTheFirstScanOnASlowLink(t *testing.T) {
	for _, megabitsPerSecond := range []float64{5, 2} {
		drawn := conditions{roundTrip: 100 * time.Millisecond, maxPageSize: 1000, rowBytes: 500, megabitsPerSecond: megabitsPerSecond}
		m := runLoad(t, drawn, load{hasReader: true, isReaderRemote: true, class: ClassScan, streamCount: 1, streamDepth: 32})
		assert.NotEmpty(t, m.pageLatencies)
	}
}

func TestFindingAQuotaWithALongRetryAfterDoesNotDelayThePagesOfAnotherNode(t *testing.T) {
	knownbug.Run(t, "median latency of the first pages", func(t *testing.T) {
		const ms = time.Millisecond
		drawn := conditions{roundTrip: 100 * ms, maxPageSize: 100, rowBytes: 500, requestsPerSecond: 2, retryAfter: 3 * time.Second, jitter: 100 * ms}
		alone := runLoad(t, drawn, load{hasReader: true})
		shared := runLoad(t, drawn, load{hasReader: true, isReaderRemote: true, class: ClassBackground, streamCount: 10, streamDepth: 4, isOnset: true})
		assert.LessOrEqual(t, shared.getPageLatency(50), scale(alone.getPageLatency(50), 1.5), "median latency of the first pages")
	})
}
