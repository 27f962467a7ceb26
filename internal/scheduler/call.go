package scheduler

import (
	"errors"
	"time"

	"github.com/fedsearch/fedsearch/internal/source"
)

// LargeReplyBytes is the size from which the transfer of a reply takes noticeable time and buffers.
const LargeReplyBytes = 32 << 10

// Class is the kind of work that a read belongs to. It does not depend on the size of the reply.
type Class uint8

// The classes, in the order of their priority.
const (
	// ClassPage is a page that keeps most of the rows that it reads, or the lookup of a record.
	ClassPage Class = iota
	// ClassScan is a page that reads many rows for each that it shows.
	ClassScan
	// ClassBackground is an export or a count.
	ClassBackground
	// ClassDownload is the transfer of an original, which lasts for as long as its client takes.
	ClassDownload
	classCount
)

// Call describes the purpose of one read.
type Call struct {
	// Caller identifies the user. The source's queue serves the callers of one class in turn.
	Caller string
	Class  Class
	// ExpectedBytes is the predicted size of the reply's rows, before compression. It is zero if there is no prediction.
	ExpectedBytes int
	// Sequence orders the reads that one stream offers together. It is 0 for the read that the stream waits for.
	Sequence int
	// IsFollowUp says that the page has already read rows of this source.
	IsFollowUp bool
	// Needed is closed once the merge waits for this read; until then it is speculation. nil means needed.
	Needed <-chan struct{}
	// AllowIncomplete says that the page can go on without this source.
	AllowIncomplete bool
	// HasTimedOut says that this source timed out on an earlier page of the walk.
	HasTimedOut bool
	// Slack is the page's slowest expected latency minus this source's: how long a hedge can wait for free.
	Slack time.Duration
	// MinHedgeDelay, if positive, replaces the least delay of a late hedge, for a source on a local network.
	MinHedgeDelay time.Duration
	// IsLocal keeps the read from Policy.Router: this node schedules it.
	IsLocal bool
	// IsLastAttempt forbids retries and hedges, because the read is one attempt of another node's read.
	IsLastAttempt bool
	// IsSheddable says that the read belongs to a page that its client can repeat. The refusal of an overloaded gateway is then final, and
	// pauses no other read.
	IsSheddable bool
	// IsContinuation asks for the permit of a further request of an attempt in flight, which needs only the request rate.
	IsContinuation bool
	// IsExtraSlot asks for a further slot of max_concurrency for an attempt in flight, and for none of the request rate.
	IsExtraSlot bool
	// IsResumption continues a download that has given up its slot.
	IsResumption bool
}

// IsBulk reports whether the read yields to pages.
func (c *Call) IsBulk() bool { return c.Class != ClassPage }

func (c *Call) isShedBy(err error) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return c.IsSheddable && isFailure && source.IsGatewayOverload(failure.Code, failure.Detail)
}

func (c *Call) expectsLargeReply() bool {
	return c.ExpectedBytes >= LargeReplyBytes || c.ExpectedBytes == 0 && c.IsBulk()
}

// computeRank orders the waiting reads of one caller. Pages are served in the order of their arrival, and the spacing only sorts the
// reads of one stream, whose goroutines start in any order. Background streams offer many seconds of work at once, so they alternate.
func (c *Call) computeRank(offerTime time.Time) int64 {
	spacing := time.Millisecond
	if c.Class == ClassBackground {
		spacing = time.Second
	}
	return offerTime.Add(time.Duration(c.Sequence) * spacing).UnixNano()
}
