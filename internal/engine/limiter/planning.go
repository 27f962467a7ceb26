package limiter

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
)

const (
	// planningPercent bounds the pages that have a plan, and neither a lease nor an entry in the queue.
	planningPercent = 4
	// minPlanningCount pages may always plan at once, however many sources there are.
	minPlanningCount = 64
	// A query takes up to parsedQueryFactor times its text, and about minParsingCount may always be parsed at once.
	parsedQueryFactor, minParsingCount = 100, 8
	// SourceOverheadBytes is the memory of one source's plan, two states and worker in a page that is not admitted yet.
	SourceOverheadBytes = 2 << 10
)

type planningKey struct{}

// Planning is the memory of a page from the start of its request until Admit has granted, queued or refused its lease. A page
// knows its size only from its plan, so without this bound a burst would build thousands of plans outside every account.
type Planning struct {
	pool      *planningPool
	caller    *planningCaller
	byteCount atomic.Int64
	// planBytes is what the page holds while it is queued.
	planBytes atomic.Int64
}

// EstimatePlanBytes returns the memory of a page over sourceCount sources that is not admitted yet.
func EstimatePlanBytes(sourceCount int) int64 {
	return PageOverheadBytes + int64(sourceCount)*SourceOverheadBytes
}

// SetSourceCount records the number of sources that the plan turns out to have.
func (p *Planning) SetSourceCount(sourceCount int) { p.planBytes.Store(EstimatePlanBytes(sourceCount)) }

func getPlanBytes(ctx context.Context) int64 {
	if planning, isPlanning := ctx.Value(planningKey{}).(*Planning); isPlanning {
		return max(planning.planBytes.Load(), PageOverheadBytes)
	}
	return PageOverheadBytes
}

// planningPool holds the memory of all Plannings. One caller gets at most half of it, so its queue does not delay the others.
type planningPool struct {
	capacity int64
	bytes    *semaphore.Weighted
	// mutex guards callerByID and each referenceCount.
	mutex      sync.Mutex
	callerByID map[string]*planningCaller
}

type planningCaller struct {
	id             string
	bytes          *semaphore.Weighted
	referenceCount int
}

func newPlanningPool(capacity int64) *planningPool {
	return &planningPool{capacity: capacity, bytes: semaphore.NewWeighted(capacity), callerByID: map[string]*planningCaller{}}
}

func (p *planningPool) retainCaller(id string) *planningCaller {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	caller := p.callerByID[id]
	if caller == nil {
		caller = &planningCaller{id: id, bytes: semaphore.NewWeighted(p.capacity / 2)}
		p.callerByID[id] = caller
	}
	caller.referenceCount++
	return caller
}

func (p *planningPool) releaseCaller(caller *planningCaller) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if caller.referenceCount--; caller.referenceCount == 0 {
		delete(p.callerByID, caller.id)
	}
}

// BeginPlanning waits for at most MaxWait until a page over sourceCount sources may parse a query of queryBytes and plan. The first call of Admit with the
// returned context ends the Planning. A page that waits for a source before that must call End first.
func (l *Limiter) BeginPlanning(ctx context.Context, callerID string, sourceCount, queryBytes int) (context.Context, *Planning, error) {
	pool, deadline := l.planning, time.Now().Add(MaxWait)
	byteCount := min(EstimatePlanBytes(sourceCount), pool.capacity/minPlanningCount) + min(int64(queryBytes)*parsedQueryFactor, pool.capacity/minParsingCount)
	planning := &Planning{pool: pool, caller: pool.retainCaller(callerID)}
	err := l.acquirePlanningBytes(ctx, planning.caller.bytes, byteCount, deadline)
	if err == nil {
		if err = l.acquirePlanningBytes(ctx, pool.bytes, byteCount, deadline); err != nil {
			planning.caller.bytes.Release(byteCount)
		}
	}
	if err != nil {
		pool.releaseCaller(planning.caller)
		return nil, nil, err
	}
	planning.byteCount.Store(byteCount)
	return context.WithValue(ctx, planningKey{}, planning), planning, nil
}

func (l *Limiter) acquirePlanningBytes(ctx context.Context, available *semaphore.Weighted, byteCount int64, deadline time.Time) error {
	if available.TryAcquire(byteCount) {
		return nil
	}
	startTime := time.Now()
	waitContext, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	err := available.Acquire(waitContext, byteCount)
	profile.GetPage(ctx).AddQueueTime(time.Since(startTime))
	if err == nil || ctx.Err() != nil {
		return err
	}
	l.metrics.refusals[Cheap].Inc()
	return ErrOverloaded
}

// End lets another page plan. Later calls do nothing, and p may be nil.
func (p *Planning) End() {
	if p == nil {
		return
	}
	if byteCount := p.byteCount.Swap(0); byteCount > 0 {
		p.pool.bytes.Release(byteCount)
		p.caller.bytes.Release(byteCount)
		p.pool.releaseCaller(p.caller)
	}
}

func endPlanning(ctx context.Context) {
	if planning, isPlanning := ctx.Value(planningKey{}).(*Planning); isPlanning {
		planning.End()
	}
}
