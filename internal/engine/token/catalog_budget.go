package token

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/source"
)

// frontierWidth bounds the fields of a frontier that are not per source, and the seekable sources that keep a
// continuation while none fails: the one inside a run of ties, and the one whose turn it is.
const frontierWidth = boundsHeaderWidth + 400 + 2*seekableSourceWidth

// seekableSourceWidth is the reserve for one such source. A walk with scanned sources has a third, that of Token.findNextTail.
const seekableSourceWidth = 260

// reserveCatalogRoom establishes the size bound of a plan that is pinned in the catalog. Its positions do not all fit,
// so a time order reserves a frontier, and the interleave a window.
func (t *Token) reserveCatalogRoom() (err error) {
	walkPlan := t.Plan
	if walkPlan.Order != api.OrderInterleave {
		for index := range walkPlan.Sources {
			preferRanges(&walkPlan.Sources[index])
		}
	}
	walkPlan.UsesCatalog, walkPlan.SlotBudget, t.names = true, 0, sourceNameTable{}
	if t.catalogPlan, err = newCatalogPlan(walkPlan, t.directory); err != nil {
		return err
	}
	t.EncodePlan()
	if walkPlan.Order == api.OrderInterleave {
		// A page can end in the turn of one further source.
		walkPlan.SlotBudget = max(t.GetUsage().getFreeWidth()-t.measureCatalogReserve()-measureMaxWindowSlot(walkPlan), 1)
		assignSlotWidths(walkPlan)
	}
	return t.checkCatalogRoom()
}

// preferRanges moves planned to its fallback of class Seekable, if it has one.
func preferRanges(planned *plan.Source) {
	index := slices.IndexFunc(planned.Fallbacks, isSeekable)
	if !isSeekable(*planned) && index >= 0 {
		*planned = planned.Fallbacks[index]
	}
}

func isSeekable(planned plan.Source) bool { return planned.Method.Class == iterator.ClassSeekable }

func measureMaxWindowSlot(walkPlan *plan.Plan) (maxWidth int) {
	for index := range walkPlan.Sources {
		maxWidth = max(maxWidth, getWindowSlotWidth(&walkPlan.Sources[index]))
	}
	return maxWidth
}

// measureCatalogReserve returns the bits that a walk with a catalog needs besides its fixed bytes and the slots of a
// window.
func (t *Token) measureCatalogReserve() int {
	if t.Plan.Order == api.OrderInterleave {
		return globalWidth - 8*usualGlobalBytes + outsideWindowWidth*len(t.Plan.Sources)
	}
	width, cursorWidth := t.measureFrontier(coarseBoundWidth)
	return width + cursorWidth
}

// measureFrontier returns the bits of a state with a frontier whose bounds take boundWidth each, and those that its cursors add.
func (t *Token) measureFrontier(boundWidth int) (width, cursorWidth int) {
	width, order := globalWidth-8*usualGlobalBytes, t.Plan.Order
	var tightWidth, worstWidth, maxSlotWidth, tailWidth int
	for index := range t.Plan.Sources {
		switch planned := &t.Plan.Sources[index]; getDefaultRole(planned) {
		case roleAhead:
			if planned.IsScanned && t.Plan.RuleRevision != source.RuleRevisionFormat6 {
				width, tailWidth = width+scanFormWidth, seekableSourceWidth+rowCountWidthWidth
			}
			if width += boundWidth; !planned.OmitsStreamFormat {
				width += streamFormatWidth
			}
		case roleOwn:
			tightWidth += tightSizing.getWidth(order, planned)
			worstWidth += worstSizing.getMinimalWidth(order, planned)
			maxSlotWidth = max(maxSlotWidth, worstSizing.getSlotWidth(planned))
		default:
		}
	}
	return width + frontierWidth + tailWidth + worstWidth, max(tightWidth-worstWidth, maxSlotWidth)
}

// canHoldStartedSources reports whether the sources of a window that have consumed a row fit in every later state. They
// exceed the slots if failed sources have held all of those.
func (t *Token) canHoldStartedSources(state *merge.State) bool {
	width := 0
	for index := range state.Sources {
		if current := &state.Sources[index]; current.Status == merge.Active && current.RowCount > 0 {
			width += worstSizing.getMinimalWidth(api.OrderInterleave, &t.Plan.Sources[index])
		}
	}
	return width <= t.Plan.SlotBudget+measureMaxWindowSlot(t.Plan)
}

// measureCatalogPositions returns the least number of bits for the positions of a walk with a catalog.
func (t *Token) measureCatalogPositions() int {
	if t.Plan.Order == api.OrderInterleave {
		return t.measureCatalogReserve() + measureMaxWindowSlot(t.Plan)
	}
	return t.measureCatalogReserve()
}

// checkCatalogRoom returns a *BudgetError if some token of a walk with a catalog might not fit.
func (t *Token) checkCatalogRoom() error {
	if usage := t.GetUsage(); usage.FixedBytes+usage.PositionBytes > usage.CapacityBytes {
		return &BudgetError{Usage: usage, Order: t.Plan.Order, SourceCount: len(t.Plan.Sources), HasCatalog: true}
	}
	return nil
}

// renewInCatalog is RenewSource for a walk with a catalog.
func (t *Token) renewInCatalog(index int, candidates []plan.Source) error {
	renewed, seekableIndex := candidates[0], slices.IndexFunc(candidates, isSeekable)
	if t.Plan.Order != api.OrderInterleave && seekableIndex >= 0 {
		renewed = candidates[seekableIndex]
	}
	choice, isFound := t.directory.findChoice(t.Plan, &renewed)
	if !isFound {
		return &StaleCatalogError{SourceNames: []string{renewed.Name}}
	}
	t.Plan.Sources[index], t.catalogPlan = renewed, t.catalogPlan.replaceSource(index, choice)
	assignSlotWidths(t.Plan)
	t.EncodePlan()
	return t.checkLeastState()
}

// RecordPageSizes makes the tokens that are sealed from t hold what plan.Plan.AdoptPageSize has changed for the sources
// at indexes. With a catalog, a source whose new size it lacks keeps its earlier plan, and is then refused as
// reconfigured.
func (t *Token) RecordPageSizes(indexes []int) {
	if t.catalogPlan != nil {
		t.catalogPlan = t.catalogPlan.adoptPageSizes(slices.DeleteFunc(slices.Clone(indexes), func(index int) bool {
			return !t.directory.isCurrent[t.directory.catalog.GetLatest().FindProfile(t.Plan.Sources[index].Name)]
		}))
	}
	t.EncodePlan()
}
