package token

import (
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/position"
)

const (
	// globalWidth bounds the section lengths, the fields that are not per source, and the progress of one search.
	globalWidth = 32 + 2 + levelWidth + pageSizeWidth + 31 + 101 + 21 + rowCountWidthWidth + 170 + 7 + 320 + 3
	// usualGlobalBytes is what these take without a search, before the billionth row.
	usualGlobalBytes = 24
	// sourceFlagWidth counts the flags of a source that is neither restarted nor recovering.
	sourceFlagWidth = 2
)

// sizing is an assumption about how far a walk has come, from which the size of its positions follows.
type sizing struct {
	position.Sizing
	rowCountWidth  int
	keepsEstimates bool
}

func newSizing(selected level, rowCountWidth, tieCountWidth, keyWidth, skipWidth int) sizing {
	return sizing{
		Sizing:        position.Sizing{Precision: selected.Precision, CountWidth: tieCountWidth, KeyWidth: keyWidth, SkipWidth: skipWidth},
		rowCountWidth: rowCountWidth, keepsEstimates: selected.keepsEstimates,
	}
}

var (
	// tightSizing decides whether every source gets a slot: the row counts of a walk that is 40,000 pages deep, and keys in
	// microseconds that are a day apart. Only a walk that passes this with every cursor at its maximum has cursors omitted.
	tightSizing = newSizing(levels[tightLevel], 15, 0, 38, 3)
	// slotSizing sizes the slots of a walk that defers sources anyway. The row order depends on it.
	slotSizing = newSizing(levels[1], 32, 8, 50, 24)
	// worstSizing bounds the sum of three widths, averaged over the sources: row count, tie count and key. It holds for 4 billion
	// rows a source with runs of 65,535 ties, and for 16 million rows that all tie, with any times in microseconds. Times in
	// nanoseconds take no more if they are less than 17 years apart.
	worstSizing = newSizing(levels[floorLevel], 32, 16, 60, 2*32+3)
)

// getMinimalWidth returns the bits of a source without its cursor and its guards.
func (s sizing) getMinimalWidth(order api.Order, planned *plan.Source) int {
	width := statusWidth + s.rowCountWidth
	if planned.IsEmpty {
		return width
	}
	width += sourceFlagWidth + s.GetMinimalWidth(planned.Method.Layout)
	if planned.IsFiltered {
		width += merge.RowsPerEventWidth
	}
	if order != api.OrderInterleave && (s.keepsEstimates || !planned.Method.HasKey) {
		width += boundWidth
	}
	return width
}

// getSlotWidth returns the bits that a source takes beyond getMinimalWidth. A seekable source needs no more.
func (s sizing) getSlotWidth(planned *plan.Source) int {
	layout := planned.Method.Layout
	if planned.IsEmpty || layout.Class == position.Seekable {
		return 0
	}
	return s.GetHintedWidth(layout, planned.MaxCursorBytes, planned.MaxIDBytes) - s.GetMinimalWidth(layout)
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

// Usage is the share of a token that a walk needs, in bytes before base64.
type Usage struct {
	// FixedBytes holds the query, the plan and the source names.
	FixedBytes int
	// PositionBytes holds the positions of all sources at once.
	PositionBytes int
	// CapacityBytes bounds their sum.
	CapacityBytes int
}

func (u Usage) getFreeWidth() int { return 8 * (u.CapacityBytes - u.FixedBytes) }

// BudgetError refuses a walk whose tokens cannot hold its query and its sources' positions.
type BudgetError struct {
	Usage
	Order       api.Order
	SourceCount int
}

func (e *BudgetError) Error() string {
	advice := "shorten the query or select fewer sources"
	if e.Order != api.OrderInterleave {
		advice += fmt.Sprintf("; order %q needs every position at once, and %q does not", e.Order, api.OrderInterleave)
	}
	return fmt.Sprintf("a page token holds %d bytes, but the query and the plan need %d, and the positions of %d sources need %d: %s",
		e.CapacityBytes, e.FixedBytes, e.SourceCount, e.PositionBytes, advice)
}

// GetUsage returns what the token needs to hold every source's position at once.
func (t *Token) GetUsage() Usage {
	minimalWidth, totalSlotWidth, _ := tightSizing.measure(t.Plan)
	return Usage{
		FixedBytes:    usualGlobalBytes + len(t.encodedPlan) + len(t.names.shorten(t.Plan).encoded),
		PositionBytes: (minimalWidth + totalSlotWidth + 7) / 8,
		CapacityBytes: maxPayloadSize,
	}
}

// measureExcess encodes the plan, and returns the bits by which a token is too small for every position at once, and for the
// worst state. In that state all sources are minimal but the one whose turn it is, which is a form that any state can take.
func (t *Token) measureExcess() (tightExcess, worstExcess int) {
	t.EncodePlan()
	usage := t.GetUsage()
	minimalWidth, _, maxSlotWidth := worstSizing.measure(t.Plan)
	return 8*usage.PositionBytes - usage.getFreeWidth(), globalWidth + minimalWidth + maxSlotWidth - usage.getFreeWidth() - 8*usualGlobalBytes
}

// reserveRoom establishes the size bound. Each source keeps the best method that lets all fit. Failing that, sources share slots.
// The scope hashes are left out if they alone would weaken a class, defer a source or refuse the walk.
func (t *Token) reserveRoom() error {
	walkPlan, original := t.Plan, slices.Clone(t.Plan.Sources)
	isSeekable := func(candidate *plan.Source) bool { return candidate.Method.Class == position.Seekable }
	if t.fallBackUntilFit(true, isSeekable) {
		return nil
	}
	preferred := slices.Clone(walkPlan.Sources)
	hasScopes := slices.ContainsFunc(original, func(planned plan.Source) bool { return planned.ScopeHash != 0 })
	if hasScopes {
		walkPlan.Sources = plan.CloneWithoutScopes(original)
		if t.fallBackUntilFit(true, isSeekable) {
			return nil
		}
		walkPlan.Sources = slices.Clone(preferred)
	}
	acceptAny := func(*plan.Source) bool { return true }
	if t.fallBackUntilFit(true, acceptAny) {
		return nil
	}
	usage := t.GetUsage()
	// A deferred source with its own keyset takes less room than a seekable one, which cannot be deferred.
	for _, sources := range [][]plan.Source{preferred, original} {
		if walkPlan.Order != api.OrderInterleave {
			break
		}
		walkPlan.Sources = sources
		if t.fallBackUntilFit(false, acceptAny) {
			minimalWidth, _, _ := slotSizing.measure(walkPlan)
			walkPlan.SlotBudget = max(t.GetUsage().getFreeWidth()-minimalWidth, 1)
			assignSlotWidths(walkPlan)
			return nil
		}
	}
	if hasScopes {
		walkPlan.Sources = plan.CloneWithoutScopes(original)
		return t.reserveRoom()
	}
	if walkPlan.Order == api.OrderInterleave || usage.FixedBytes+usage.PositionBytes <= usage.CapacityBytes {
		minimalWidth, _, maxSlotWidth := worstSizing.measure(walkPlan)
		usage.PositionBytes = (globalWidth + minimalWidth + maxSlotWidth + 7) / 8
	}
	return &BudgetError{Usage: usage, Order: walkPlan.Order, SourceCount: len(walkPlan.Sources)}
}

// fallBackUntilFit moves sources to fallbacks that isAccepted, those that save most first, and reports whether the worst state
// then fits, and with needsAllSlots also every position at once.
func (t *Token) fallBackUntilFit(needsAllSlots bool, isAccepted func(*plan.Source) bool) bool {
	for {
		tightExcess, worstExcess := t.measureExcess()
		excess, getWidth := tightExcess, tightSizing.getWidth
		if !needsAllSlots || tightExcess <= 0 {
			excess = worstExcess
			getWidth = worstSizing.getMinimalWidth
		}
		if excess <= 0 {
			return true
		}
		isChanged := false
		for excess > 0 {
			saving := t.applyBestFallback(getWidth, isAccepted)
			if saving == 0 {
				break
			}
			excess -= saving
			isChanged = true
		}
		if !isChanged {
			return false
		}
	}
}

// applyBestFallback moves one source to its first fallback that is narrower, and returns the bits saved.
func (t *Token) applyBestFallback(getWidth func(api.Order, *plan.Source) int, isAccepted func(*plan.Source) bool) (bestSaving int) {
	var best *plan.Source
	var fallbacks []plan.Source
	for index := range t.Plan.Sources {
		planned := &t.Plan.Sources[index]
		for rank := range planned.Fallbacks {
			saving := getWidth(t.Plan.Order, planned) - getWidth(t.Plan.Order, &planned.Fallbacks[rank])
			if saving > 0 && isAccepted(&planned.Fallbacks[rank]) {
				if saving > bestSaving {
					best = planned
					fallbacks = planned.Fallbacks[rank:]
					bestSaving = saving
				}
				break
			}
		}
	}
	if best != nil {
		*best = fallbacks[0]
		best.Fallbacks = fallbacks[1:]
	}
	return bestSaving
}

func assignSlotWidths(walkPlan *plan.Plan) {
	if walkPlan.SlotBudget == 0 {
		return
	}
	for index := range walkPlan.Sources {
		if planned := &walkPlan.Sources[index]; walkPlan.IsFormat1 {
			planned.SlotWidth = getFormat1SlotWidth(planned)
		} else {
			planned.SlotWidth = slotSizing.getSlotWidth(planned)
		}
	}
}
