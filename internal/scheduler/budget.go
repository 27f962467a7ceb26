package scheduler

import "sync/atomic"

// tokenScale is the fixed-point scale of a budget's balance.
const tokenScale = 1000

// budget is a token bucket that calls fill instead of time. It bounds extra requests to a ratio of the calls.
type budget struct {
	balance            atomic.Int64
	increment, maximum int64
}

// newBudget returns a full budget that earns ratio tokens for each call and holds at most burst tokens.
func newBudget(ratio float64, burst int64) *budget {
	b := &budget{increment: int64(ratio * tokenScale), maximum: burst * tokenScale}
	b.balance.Store(b.maximum)
	return b
}

// deposit credits one call.
func (b *budget) deposit() { b.credit(b.increment) }

func (b *budget) credit(amount int64) {
	for balance := b.balance.Load(); balance < b.maximum; balance = b.balance.Load() {
		if b.balance.CompareAndSwap(balance, min(balance+amount, b.maximum)) {
			return
		}
	}
}

// refund credits a whole token.
func (b *budget) refund() { b.credit(tokenScale) }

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
