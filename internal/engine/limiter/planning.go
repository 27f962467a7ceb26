package limiter

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
)

const (
	// planningPercent bounds the pages that have a plan, and neither a lease nor an entry in the queue.
	planningPercent = 4
	// minPlanningCount pages may always plan at once, so that one caller's long queries do not stop the others.
	minPlanningCount = 64
	// SourceOverheadBytes is the memory of one source's plan, two states and worker in a page that is not admitted yet.
	SourceOverheadBytes = 2 << 10
)

type planningKey struct{}

// Planning is the memory of a page from the start of its request until Admit has granted, queued or refused its lease. A page
// knows its size only from its plan, so without this bound a burst would build thousands of plans outside every account.
type Planning struct {
	limiter   *Limiter
	byteCount atomic.Int64
}

// BeginPlanning waits for at most MaxWait until a page over sourceCount sources may plan. The first call of Admit with the
// returned context ends the Planning, and the page must not wait for a source before that.
func (l *Limiter) BeginPlanning(ctx context.Context, sourceCount int) (context.Context, *Planning, error) {
	byteCount := min(PageOverheadBytes+int64(sourceCount)*SourceOverheadBytes, l.getShare(planningPercent)/minPlanningCount)
	if !l.planningBytes.TryAcquire(byteCount) {
		if err := l.waitForPlanning(ctx, byteCount); err != nil {
			return nil, nil, err
		}
	}
	planning := &Planning{limiter: l}
	planning.byteCount.Store(byteCount)
	return context.WithValue(ctx, planningKey{}, planning), planning, nil
}

func (l *Limiter) waitForPlanning(ctx context.Context, byteCount int64) error {
	startTime := time.Now()
	waitContext, cancel := context.WithTimeout(ctx, MaxWait)
	defer cancel()
	err := l.planningBytes.Acquire(waitContext, byteCount)
	profile.GetPage(ctx).AddQueueTime(time.Since(startTime))
	if err == nil || ctx.Err() != nil {
		return err
	}
	l.metrics.refusals[Cheap].Inc()
	return ErrOverloaded
}

// End lets another page plan. Later calls do nothing.
func (p *Planning) End() {
	if byteCount := p.byteCount.Swap(0); byteCount > 0 {
		p.limiter.planningBytes.Release(byteCount)
	}
}

func endPlanning(ctx context.Context) {
	if planning, isPlanning := ctx.Value(planningKey{}).(*Planning); isPlanning {
		planning.End()
	}
}
