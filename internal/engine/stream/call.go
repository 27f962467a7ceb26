package stream

import (
	"context"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// The bits of call.state.
const (
	isFinishedFlag = 1 << iota
	isAwaitedFlag
	isAbandonedFlag
)

// call is a read that the iterator has planned.
type call struct {
	read *iterator.Read
	// isPipelined is true if the read was planned behind another one.
	isPipelined bool
	// onlyDemand is Definition.OnlyDemand if the read was planned before any reply, and otherwise nil.
	onlyDemand *iterator.Demand

	// poller is nil while the read is not sent. cancel is nil for a read that was sent as the first, which is never abandoned.
	poller   *Poller
	ctx      context.Context //nolint:containedctx // A call may send its read again.
	cancel   context.CancelFunc
	sequence int
	first    fetch

	// reply and err are set before isFinishedFlag.
	state atomic.Uint32
	reply *Reply
	err   error
}

// send starts the read. sequence is Request.Sequence.
func (c *call) send(ctx context.Context, poller *Poller, sequence int) {
	c.poller, c.ctx, c.sequence, c.first = poller, ctx, sequence, fetch{call: c, read: c.read}
	if sequence > 0 {
		c.ctx, c.cancel = context.WithCancel(ctx)
	}
	c.first.send()
}

// await reports whether the call has its result. If not, the result will wake the poller.
func (c *call) await() (isFinished bool) { return c.state.Or(isAwaitedFlag)&isFinishedFlag != 0 }

func (c *call) finish(reply *Reply, err error) {
	c.reply, c.err = reply, err
	if c.cancel != nil {
		c.cancel()
	}
	switch previous := c.state.Or(isFinishedFlag); {
	case previous&isAwaitedFlag != 0:
		c.poller.waker.Wake()
	case previous&isAbandonedFlag != 0 && reply != nil:
		reply.Release()
	}
}

func (c *call) abandon() {
	if c.poller == nil {
		return
	}
	c.cancel()
	if c.state.Or(isAbandonedFlag)&isFinishedFlag != 0 && c.reply != nil {
		c.reply.Release()
	}
}
