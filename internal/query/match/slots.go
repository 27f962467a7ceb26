package match

import "runtime"

// sliceCost is the work between two checks of a Guard, about a millisecond. A wildcard costs 1 for each byte that it reads, and a
// regular expression 1 for each byte and instruction.
const sliceCost = 256 << 10

// processSlots bounds the goroutines in a long evaluation, so that one processor is left for other work. The Go scheduler has no
// priorities: without the bound a cheap page queues behind every runnable match.
var processSlots = newSlots()

func newSlots() chan struct{} { return make(chan struct{}, max(runtime.GOMAXPROCS(0)-1, 1)) }

// admitWork counts the cost of work that an evaluation is about to do, and reports whether g still has no error. After each
// sliceCost, the evaluation queues for a slot behind those of other searches.
func (g *Guard) admitWork(cost int) bool {
	if g == nil {
		return true
	}
	if g.uncheckedCost += cost; g.uncheckedCost >= sliceCost && g.err == nil {
		g.startSlice()
	}
	return g.err == nil
}

func (g *Guard) startSlice() {
	g.uncheckedCost = 0
	if g.checkContext(); g.err != nil {
		return
	}
	if g.hasSlots {
		<-processSlots
	} else {
		if g.BeginLongMatch != nil {
			g.endLongMatch = g.BeginLongMatch()
		}
		// The slots of a search bound its part of the queue for processSlots, however many sources it reads.
		if !g.acquireSlot(g.searchSlots) {
			return
		}
	}
	if g.hasSlots = g.acquireSlot(processSlots); !g.hasSlots {
		<-g.searchSlots
	}
}

func (g *Guard) acquireSlot(slots chan struct{}) bool {
	select {
	case slots <- struct{}{}:
		return true
	case <-g.ctx.Done():
		g.err = g.ctx.Err()
		return false
	}
}

// beginEvaluation precedes admitWork, and endEvaluation follows it. Nothing between the two may block, and they do not nest.
func (g *Guard) beginEvaluation(searchSlots chan struct{}) {
	if g != nil {
		g.searchSlots = searchSlots
	}
}

func (g *Guard) endEvaluation() {
	if g == nil {
		return
	}
	if g.hasSlots {
		<-processSlots
		<-g.searchSlots
		g.hasSlots = false
	}
	if g.endLongMatch != nil {
		g.endLongMatch()
		g.endLongMatch = nil
	}
}
