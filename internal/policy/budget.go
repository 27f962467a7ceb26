package policy

import (
	"sync/atomic"
	"time"
)

// tokenScale is the fixed-point scale of a budget's balance.
const tokenScale = 1000

// budget is a token bucket that calls fill. It bounds extra requests to a ratio of the calls.
type budget struct {
	balance atomic.Int64
	// refillTime is the Unix time in nanoseconds of the last refill.
	refillTime         atomic.Int64
	increment, maximum int64
}

// newBudget returns a full budget that earns ratio tokens for each call and holds at most burst tokens.
func newBudget(ratio float64, burst int64) *budget {
	b := &budget{increment: int64(ratio * tokenScale), maximum: burst * tokenScale}
	b.balance.Store(b.maximum)
	return b
}

// deposit credits one call. Concurrent deposits may exceed the maximum by one increment each.
func (b *budget) deposit() {
	if b.balance.Load() < b.maximum {
		b.balance.Add(b.increment)
	}
}

// refill raises the balance to one token, at most once in each interval. Where calls are rare, deposits alone would
// take many minutes to make up for one bad second.
func (b *budget) refill(interval time.Duration) {
	if b.hasToken() {
		return
	}
	now, last := time.Now().UnixNano(), b.refillTime.Load()
	if now-last >= int64(interval) && b.refillTime.CompareAndSwap(last, now) {
		b.balance.Store(tokenScale)
	}
}

// withdraw takes one token if there is one.
func (b *budget) withdraw() bool {
	if b.balance.Add(-tokenScale) >= 0 {
		return true
	}
	b.balance.Add(tokenScale)
	return false
}

// charge takes one token for a request that was already sent, and may leave the balance negative.
func (b *budget) charge() { b.balance.Add(-tokenScale) }

func (b *budget) hasToken() bool { return b.balance.Load() >= tokenScale }
