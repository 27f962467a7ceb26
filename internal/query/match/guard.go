package match

import (
	"bytes"
	"context"

	"github.com/fedsearch/fedsearch/internal/base/heapgate"
)

const (
	// latticeBytesPerAlternative is the memory of matching a window, in all the forms that its predicates compare.
	latticeBytesPerAlternative = 600
	// windowCopyCount is about how often the matching of a window copies its text.
	windowCopyCount = 4
	// maxUnchargedAlternativeCount keeps an ordinary text from raising the charge of its request.
	maxUnchargedAlternativeCount = 1000
)

// Memory is the account of a request.
type Memory interface {
	Reserve(byteCount int) error
	Release(byteCount int)
}

// Guard makes the matching of long texts count against the memory of a request, take turns with other searches, and end with its context. Once it has
// an error, the results are supersets that depend on the load, and must be discarded. It is not safe for concurrent
// use. The nil Guard allows everything.
type Guard struct {
	// RecordProgress, unless nil, is called whenever another WindowBytes or another sliceCost have been matched.
	RecordProgress func()
	// BeginLongMatch, unless nil, is called before an evaluation first waits for a slot, and its result when that evaluation has ended.
	BeginLongMatch func() (end func())

	ctx            context.Context
	memory         Memory
	err            error
	uncheckedBytes int
	uncheckedCost  int

	// The remaining fields belong to the evaluation in progress. hasSlots is true if it holds one of searchSlots and one of processSlots.
	searchSlots  chan struct{}
	hasSlots     bool
	endLongMatch func()
}

// NewGuard returns a Guard for the texts of one row.
func NewGuard(ctx context.Context, memory Memory) *Guard { return &Guard{ctx: ctx, memory: memory} }

// Err returns the first error of the context or of the memory account.
func (g *Guard) Err() error {
	if g == nil {
		return nil
	}
	return g.err
}

// admitBytes counts byteCount bytes that are about to be matched, and reports whether g still has no error.
func (g *Guard) admitBytes(byteCount int) bool {
	if g == nil {
		return true
	}
	if g.uncheckedBytes += byteCount; g.uncheckedBytes >= WindowBytes && g.err == nil {
		g.uncheckedBytes = 0
		g.checkContext()
	}
	return g.err == nil
}

func (g *Guard) checkContext() {
	if g.err = g.ctx.Err(); g.RecordProgress != nil {
		g.RecordProgress()
	}
}

// guardedReader ends once its guard has an error.
type guardedReader struct {
	text  *bytes.Reader
	guard *Guard
	// byteCost is the cost of reading one byte.
	byteCost int
}

func (r guardedReader) ReadRune() (character rune, byteCount int, err error) {
	if character, byteCount, err = r.text.ReadRune(); !r.guard.admitWork(byteCount * r.byteCost) {
		return 0, 0, r.guard.err
	}
	return character, byteCount, err
}

// runWindow calls matchWindow for a window of byteCount bytes unless g has an error, and reports whether it did.
func (g *Guard) runWindow(byteCount, alternativeCount int, matchWindow func()) bool {
	if g != nil && g.err == nil {
		g.err = g.ctx.Err()
	}
	if g != nil && g.err == nil && alternativeCount > maxUnchargedAlternativeCount {
		latticeBytes := alternativeCount * latticeBytesPerAlternative
		if g.err = g.memory.Reserve(latticeBytes); g.err == nil {
			defer g.memory.Release(latticeBytes)
		}
	}
	if g.Err() == nil {
		heapgate.WaitForCollector(windowCopyCount*byteCount + alternativeCount*latticeBytesPerAlternative)
		matchWindow()
	}
	return g.Err() == nil
}
