package merge

import (
	"cmp"
	"slices"
)

// maxOpeningRows bounds the rows that an unfiltered source delivers without a slot. Each of its turns reads again
// from the start, so the load grows with the square of this number.
const maxOpeningRows = 100

// getOpeningRows returns how many rows the source at index may consume while the token has no slot for its cursor.
func (p *Plan) getOpeningRows(index int) int64 {
	planned := p.Sources[index]
	if p.HasWindow || planned.WaitsForSlot {
		return 0
	}
	if planned.IsFiltered {
		return int64(planned.Window)
	}
	return int64(min(planned.Window, maxOpeningRows))
}

// ListSlotless reports, for each source, whether it is active and has no slot. It returns nil if all have one.
//
// Slots go to the shortest positions. One spare slot, which the source whose turn it is may use, is held back
// while a source without a slot still takes turns, so that it can get through any number of empty replies.
// The result depends only on which sources are exhausted and which have used their opening rows. Neither depends
// on the page size, and neither is ever undone, so a source never loses its slot.
func ListSlotless(walkPlan *Plan, state *State) []bool {
	if walkPlan.SlotBudget == 0 {
		return nil
	}
	if walkPlan.HasWindow {
		return listOutsideWindow(walkPlan, state)
	}
	isSlotless := make([]bool, len(state.Sources))
	var candidates []int
	spareWidth := 0
	for index := range state.Sources {
		if state.Sources[index].Status != Active || walkPlan.Sources[index].SlotWidth == 0 {
			continue
		}
		candidates = append(candidates, index)
		isSlotless[index] = true
		if planned := walkPlan.Sources[index]; state.Sources[index].RowCount < walkPlan.getOpeningRows(index) {
			spareWidth = max(spareWidth, planned.SlotWidth)
		}
	}
	slices.SortStableFunc(candidates, func(left, right int) int {
		return cmp.Compare(walkPlan.Sources[left].SlotWidth, walkPlan.Sources[right].SlotWidth)
	})
	usedWidth := 0
	for rank, index := range candidates {
		usedWidth += walkPlan.Sources[index].SlotWidth
		if rank == len(candidates)-1 {
			spareWidth = 0
		}
		// Once no spare slot is needed, one source has a slot in any case, so that the walk advances.
		if usedWidth+spareWidth > walkPlan.SlotBudget && (rank > 0 || spareWidth > 0) {
			break
		}
		isSlotless[index] = false
	}
	return isSlotless
}

// ListDeferred returns the indexes of the sources that wait for a slot.
func ListDeferred(walkPlan *Plan, state *State) []int {
	slotless := ListSlotless(walkPlan, state)
	deferred := make([]int, 0, len(slotless))
	for index, isSlotless := range slotless {
		current := &state.Sources[index]
		if isSlotless && current.HasRemainingRows() && current.RowCount >= walkPlan.getOpeningRows(index) {
			deferred = append(deferred, index)
		}
	}
	return deferred
}
