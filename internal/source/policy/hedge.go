package policy

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/internal/config"
)

// journal/hedging.md has the measurements behind these values.
const (
	// hedgeRatio bounds late hedges. At 1% packet loss about 5% of requests need one.
	hedgeRatio = 0.12
	hedgeBurst = 10
	// A hedge is spurious if the original reply follows it too soon to have been retransmitted. Once that
	// budget is spent, only requests that are far overdue are hedged.
	spuriousHedgeRatio = 0.004
	spuriousHedgeBurst = 3

	maxHedgeCount       = 2
	minHedgeSampleCount = 4
	// minHedgeDelay is half of TCP's minimum retransmission timeout. Shorter delays are mostly scheduling noise.
	minHedgeDelay = 100 * time.Millisecond
	// farOverdueFactor multiplies the delay of a hedge that is unlikely to pay.
	farOverdueFactor = 3
	// maxTimerLag is the lateness of the hedge timer above which this node, not the source, is taken to be slow.
	maxTimerLag = 10 * time.Millisecond
)

// hedgePlan says when the duplicates of one request are sent.
type hedgePlan struct {
	// isEarly sends the first duplicate together with the request.
	isEarly bool
	// firstDelay precedes the first late hedge, and interval each further one.
	firstDelay, interval time.Duration
	median               time.Duration
	// isSteady is true if latencies vary so little that twice the median means a lost packet.
	isSteady bool
}

// planHedges returns false if call must not be hedged.
func (p *Policy) planHedges(call Call) (hedgePlan, bool) {
	estimate := p.selectEstimator(call).getEstimate()
	if p.hedging == config.HedgingOff || estimate.sampleCount < minHedgeSampleCount || p.breaker.isOpen.Load() {
		return hedgePlan{}, false
	}
	p.hedgeBudget.deposit()
	p.spuriousHedgeBudget.deposit()

	overdue := max(estimate.median+max(estimate.median/10, 4*estimate.spread), minHedgeDelay)
	// A late hedge ends overdue-Slack after the page's slowest reply. A fifth of the page's latency is tolerated.
	isEarly := p.hedging == config.HedgingEarly && !call.IsBulk() && overdue-call.Slack > (estimate.median+call.Slack)/5
	if call.IsBulk() || !p.spuriousHedgeBudget.hasToken() {
		overdue *= farOverdueFactor
	}
	// The slack is shared by the hedges, so that the second is in time too if the first is also lost.
	firstDelay := max(overdue, call.Slack-overdue)
	isSteady := estimate.spread < estimate.median/8
	return hedgePlan{isEarly: isEarly, firstDelay: firstDelay, interval: overdue, median: estimate.median, isSteady: isSteady}, true
}

// hedgedRound is one request and its duplicates. The original runs on the caller's goroutine and each hedge on
// that of a timer, so a request that is answered in time starts no goroutine.
type hedgedRound[T any] struct {
	ctx     context.Context
	cancel  context.CancelFunc
	policy  *Policy
	call    Call
	plan    hedgePlan
	attempt func(context.Context) (T, error)
	hedges  sync.WaitGroup

	mutex          sync.Mutex
	timer          *time.Timer
	dueTime        time.Time
	lateHedgeCount int
	firstHedgeTime time.Time
	isStopped      bool
	hasHedgeWon    bool
	hedgeValue     T
}

// runHedged runs attempt in a slot that the caller has acquired, and duplicates it when it is overdue. A hedge
// that succeeds calls cancel to end the other attempts. The error is always that of the original.
func runHedged[T any](
	ctx context.Context, cancel context.CancelFunc, p *Policy, call Call, attempt func(context.Context) (T, error),
) (T, error) {
	plan, ok := p.planHedges(call)
	if !ok {
		return runAttempt(ctx, p, call, attempt)
	}
	round := &hedgedRound[T]{ctx: ctx, cancel: cancel, policy: p, call: call, plan: plan, attempt: attempt}
	startTime := time.Now()
	round.start()
	value, err := runAttempt(ctx, p, call, attempt)
	firstHedgeTime := round.stop()
	if err == nil {
		if !firstHedgeTime.IsZero() && time.Since(firstHedgeTime) < plan.median/2 {
			p.spuriousHedgeBudget.charge()
		} else if plan.isSteady && time.Since(startTime) >= 2*plan.median {
			// A retransmission, which an earlier hedge would have beaten. One of 200 nodes sends a source so few
			// requests that deposits alone would take twelve minutes to allow hedges again.
			p.spuriousHedgeBudget.refund()
		}
		return value, nil
	}
	if IsTransient(err) && ctx.Err() == nil {
		round.hedges.Wait()
	}

	round.mutex.Lock()
	defer round.mutex.Unlock()
	if round.hasHedgeWon {
		p.metrics.hedgeWins.Inc()
		return round.hedgeValue, nil
	}
	return value, err
}

func (r *hedgedRound[T]) start() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.dueTime = time.Now().Add(r.plan.firstDelay)
	r.timer = time.AfterFunc(r.plan.firstDelay, r.handleTimer)
	if r.plan.isEarly && r.admitHedge() {
		go r.runHedge()
	}
}

// stop prevents further hedges and returns the time of the first late one, if any.
func (r *hedgedRound[T]) stop() time.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isStopped = true
	r.timer.Stop()
	return r.firstHedgeTime
}

func (r *hedgedRound[T]) handleTimer() {
	// Yielding puts this goroutine behind any reply that has arrived, and makes the lag include the run queue.
	runtime.Gosched()
	if r.admitLateHedge() {
		r.runHedge()
	}
}

func (r *hedgedRound[T]) admitLateHedge() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isStopped || r.ctx.Err() != nil {
		return false
	}
	now := time.Now()
	if lag := now.Sub(r.dueTime); lag > maxTimerLag {
		r.scheduleTimer(now, 2*lag)
		return false
	}
	if hasToken := r.policy.hedgeBudget.withdraw(); !hasToken || !r.admitHedge() {
		if hasToken {
			r.policy.hedgeBudget.refund()
		}
		r.scheduleTimer(now, r.plan.interval)
		return false
	}
	r.lateHedgeCount++
	if r.lateHedgeCount == 1 {
		r.firstHedgeTime = now
	}
	if r.lateHedgeCount < maxHedgeCount {
		r.scheduleTimer(now, r.plan.interval)
	}
	return true
}

func (r *hedgedRound[T]) scheduleTimer(now time.Time, delay time.Duration) {
	r.dueTime = now.Add(delay)
	r.timer.Reset(delay)
}

// admitHedge takes a slot for a hedge, which never queues and is never sent during a backoff.
func (r *hedgedRound[T]) admitHedge() bool {
	if r.policy.backoff.isActive.Load() || !r.policy.queue.tryAcquire() {
		return false
	}
	r.hedges.Add(1)
	r.policy.metrics.hedges.Inc()
	return true
}

func (r *hedgedRound[T]) runHedge() {
	defer r.hedges.Done()
	value, err := runAttempt(r.ctx, r.policy, r.call, r.attempt)
	if err != nil {
		return
	}
	r.mutex.Lock()
	r.hedgeValue, r.hasHedgeWon = value, true
	r.mutex.Unlock()
	r.cancel()
}
