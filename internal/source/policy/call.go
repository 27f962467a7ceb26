package policy

import "time"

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
)

// Call describes the purpose of one read.
type Call struct {
	// Caller identifies the user. The source's queue serves the callers of one class in turn.
	Caller string
	Class  Class
	// ExpectedBytes is the predicted size of the reply's rows, before compression. Zero stands for a small reply.
	ExpectedBytes int
	// Needed is closed once the merge waits for this read; until then it is speculation. nil means needed.
	Needed <-chan struct{}
	// AllowIncomplete says that the page can go on without this source.
	AllowIncomplete bool
	// HasTimedOut says that this source timed out on an earlier page of the walk.
	HasTimedOut bool
	// Slack is the page's slowest expected latency minus this source's: how long a hedge can wait for free.
	Slack time.Duration
	// IsLastAttempt says that another node has spent the read's retries and its hedge, so it is sent only once.
	IsLastAttempt bool
	// OnStall, if set, is called at most once, when the read has been sent and the source has been silent for much longer
	// than usual, and at the latest after half the timeout. It must not block.
	OnStall func()

	// isProbe exempts the call from being cancelled while the source hangs.
	isProbe bool
}

// IsBulk reports whether the read yields to pages.
func (c *Call) IsBulk() bool { return c.Class != ClassPage }
