package token

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// sizing is an assumption about how far a walk has come, from which the bits that a plan reserves for each source
// follow. They decide the methods and the slots, and so the row order. The formulas are therefore frozen.
type sizing struct {
	rowCountWidth, tieCountWidth, keyWidth, skipWidth, anchorWidth int
	// keepsGuards reserves the long forms of the hashes that reject a loop, and keepsEstimates a bound for every source.
	keepsGuards, keepsEstimates bool
}

var (
	// tightSizing decides whether every source gets a slot: the row counts of a walk that is 40,000 pages deep, and keys
	// in microseconds that are a day apart.
	tightSizing = sizing{rowCountWidth: 15, keyWidth: 38, skipWidth: 3, anchorWidth: 16, keepsEstimates: true}
	// slotSizing sizes the slots of a walk that defers sources anyway.
	slotSizing = sizing{
		rowCountWidth: 32, tieCountWidth: 8, keyWidth: 50, skipWidth: 24, anchorWidth: 32,
		keepsGuards: true, keepsEstimates: true,
	}
	// worstSizing bounds every state at floorLevel.
	worstSizing = sizing{rowCountWidth: 32, tieCountWidth: 16, keyWidth: 60, skipWidth: 67, anchorWidth: 16}
	// renewalSizing is worstSizing for up to a million rows of each source. It only decides whether a restart is refused.
	renewalSizing = sizing{rowCountWidth: 28, tieCountWidth: 16, keyWidth: 60, anchorWidth: 16}
)

// getMinimalWidth returns the bits of a source without its cursor and its guards.
func (s sizing) getMinimalWidth(order api.Order, planned *plan.Source) int {
	const statusWidth, flagWidth, keyedWidth, reservedBoundWidth = 2, 6, 46, 30
	width := statusWidth + s.rowCountWidth
	if planned.IsEmpty {
		return width
	}
	width += flagWidth
	if planned.Method.HasKey {
		width += keyedWidth + s.keyWidth + s.tieCountWidth
	} else {
		width += s.anchorWidth
	}
	if planned.IsFiltered {
		width += merge.RowsPerEventWidth
	}
	if order != api.OrderInterleave && (s.keepsEstimates || !planned.Method.HasKey) {
		width += reservedBoundWidth
	}
	return width
}

// getSlotWidth returns the bits that a source takes beyond getMinimalWidth. A seekable source needs no more.
func (s sizing) getSlotWidth(planned *plan.Source) int {
	const hintFlagWidth, guardFlagWidth, shortGuardWidth, longGuardWidth, neighborWidth = 3, 7, 24, 32, 16
	method := &planned.Method
	if planned.IsEmpty || method.Class == iterator.ClassSeekable {
		return 0
	}
	width, guardWidth := hintFlagWidth+s.skipWidth, shortGuardWidth
	if !method.IsAddressable() {
		width += 1 + cursorpack.GetMaxWidth(planned.MaxCursorBytes)
	}
	if s.keepsGuards {
		guardWidth = longGuardWidth
		if method.Class == iterator.ClassUnordered {
			width += neighborWidth
		}
	}
	switch {
	case method.Class == iterator.ClassKeyset:
		return width
	case planned.MaxIDBytes > 0:
		guardWidth = max(cursorpack.GetMaxWidth(planned.MaxIDBytes)-s.anchorWidth, 1)
	}
	return width + guardFlagWidth + guardWidth
}

// getFixedTurnSlotWidth is the slot of a source in a walk with merge.Plan.HasFixedTurns.
func getFixedTurnSlotWidth(planned *plan.Source) int {
	const hashWidth, guardWidth, cursorFieldWidth = 24, 104, 37
	width := guardWidth
	if planned.MaxIDBytes > 0 {
		width = 1 + max(width, cursorpack.GetMaxWidth(planned.MaxIDBytes)-hashWidth)
	}
	if !planned.Method.IsAddressable() {
		width += cursorFieldWidth + cursorpack.GetMaxWidth(planned.MaxCursorBytes)
	}
	return width
}

// getWindowSlotWidth is the slot of a source in a walk with merge.Plan.HasWindow, which holds its whole state.
func getWindowSlotWidth(planned *plan.Source) int {
	return worstSizing.getMinimalWidth(api.OrderInterleave, planned) + slotSizing.getSlotWidth(planned) + streamFormatWidth
}

func (s sizing) getWidth(order api.Order, planned *plan.Source) int {
	return s.getMinimalWidth(order, planned) + s.getSlotWidth(planned)
}

// measure returns the bits of all sources without slots, of all slots, and of the largest slot.
func (s sizing) measure(walkPlan *plan.Plan) (minimalWidth, totalSlotWidth, maxSlotWidth int) {
	for index := range walkPlan.Sources {
		slotWidth := s.getSlotWidth(&walkPlan.Sources[index])
		minimalWidth += s.getMinimalWidth(walkPlan.Order, &walkPlan.Sources[index])
		totalSlotWidth += slotWidth
		maxSlotWidth = max(maxSlotWidth, slotWidth)
	}
	return minimalWidth, totalSlotWidth, maxSlotWidth
}

func assignSlotWidths(walkPlan *plan.Plan) {
	if walkPlan.SlotBudget == 0 {
		return
	}
	for index := range walkPlan.Sources {
		switch planned := &walkPlan.Sources[index]; {
		case walkPlan.IsFormat1:
			planned.SlotWidth = getFixedTurnSlotWidth(planned)
		case walkPlan.HasWindow():
			planned.SlotWidth = getWindowSlotWidth(planned)
		default:
			planned.SlotWidth = slotSizing.getSlotWidth(planned)
		}
	}
}
