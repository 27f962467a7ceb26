package token

import (
	"fmt"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/catalog"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

const (
	// globalWidth bounds the section lengths and the fields that are not per source, at floorLevel.
	globalWidth = 682
	// usualGlobalBytes is what these take before the billionth row.
	usualGlobalBytes = 21
)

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
	// HasCatalog is true if the sizes are those of a walk with a catalog.
	HasCatalog bool
	// IsRenewal is true if the new plan of a restarted source is refused, and not a first page.
	IsRenewal bool
}

func (e *BudgetError) Error() string {
	advice := "shorten the query or select fewer sources"
	switch {
	case e.IsRenewal:
		advice = "a source in restart_sources has other settings now, which take more space; continue with drop_sources, and search it separately"
	case e.Order == api.OrderInterleave:
	case e.HasCatalog:
		advice += fmt.Sprintf("; order %q needs the cursor of every source without ranges, and %q does not", e.Order, api.OrderInterleave)
	default:
		advice += fmt.Sprintf("; order %q needs every position at once, and %q does not", e.Order, api.OrderInterleave)
	}
	if !e.HasCatalog && !e.IsRenewal && e.SourceCount > 1 {
		advice += fmt.Sprintf("; with a source catalog from `%s`, a search can have 1,000 sources", catalog.Command)
	}
	return fmt.Sprintf("a page token holds %d bytes, but the query and the plan need %d, and the positions of %d sources need %d: %s",
		e.CapacityBytes, e.FixedBytes, e.SourceCount, e.PositionBytes, advice)
}

// GetUsage returns what the token needs to hold every source's position at once or, with a catalog, its frontier or least window.
func (t *Token) GetUsage() Usage {
	if t.Plan.UsesCatalog {
		return Usage{
			FixedBytes:    usualGlobalBytes + len(t.encodedPlan),
			PositionBytes: (t.measureCatalogPositions() + 7) / 8, CapacityBytes: maxPayloadSize,
		}
	}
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

// selectLayout establishes the size bound. It uses the catalog of t.directory only for a walk that is refused without it, or
// in which a source would lose its key.
func (t *Token) selectLayout() error {
	if !t.directory.hasCatalog() {
		return t.reserveNamedRoom()
	}
	original := slices.Clone(t.Plan.Sources)
	if mayFitWithNames(t.Plan) && !t.directory.hasAmbiguousName(t.Plan) && t.reserveNamedRoom() == nil {
		named, namedPlan := *t, *t.Plan
		if !hasLostKeys(original, t.Plan.Sources) {
			return nil
		}
		if t.Plan.Sources = original; t.reserveCatalogRoom() != nil {
			*t.Plan, *t = namedPlan, named
		}
		return nil
	}
	t.Plan.Sources = original
	return t.reserveCatalogRoom()
}

// mayFitWithNames reports false if the least positions alone exceed a token.
func mayFitWithNames(walkPlan *plan.Plan) bool {
	width := 0
	for index := range walkPlan.Sources {
		width += worstSizing.getMinimalWidth(api.OrderInterleave, &plan.Source{Source: walkPlan.Sources[index].Source})
	}
	return width <= maxPayloadWidth
}

func hasLostKeys(original, planned []plan.Source) bool {
	for index := range planned {
		if original[index].Method.Class >= iterator.ClassSeekable && planned[index].Method.Class < iterator.ClassSeekable {
			return true
		}
	}
	return false
}

// reserveNamedRoom establishes the size bound of a token that holds the names and the settings of its sources.
func (t *Token) reserveNamedRoom() error {
	t.names = newSourceNameTable(t.Plan)
	if mayFitWithNames(t.Plan) {
		return t.reserveRoom()
	}
	t.EncodePlan()
	return &BudgetError{Usage: t.GetUsage(), Order: t.Plan.Order, SourceCount: len(t.Plan.Sources)}
}

// reserveRoom establishes the size bound. Each source keeps the best method that lets all fit. Failing that, sources share slots.
// The scope hashes are left out if they alone would weaken a class, defer a source or refuse the walk.
func (t *Token) reserveRoom() error {
	walkPlan, original := t.Plan, slices.Clone(t.Plan.Sources)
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
	acceptAny := func(plan.Source) bool { return true }
	if t.fallBackUntilFit(true, acceptAny) {
		t.restoreOrders(preferred)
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

// addScopeChecksum gives a plan that has left out its scope hashes the longest part of checksum with which every state still fits.
// Its few bytes decide no method and no slot.
func (t *Token) addScopeChecksum(checksum plan.ScopeChecksum) {
	couldReposition := t.checkRepositionedSize() == nil
	for length := len(checksum); length >= plan.MinChecksumLength; length = length/2 + length%2 {
		t.Plan.ScopeChecksum = checksum[:length]
		if _, worstExcess := t.measureExcess(); worstExcess <= 0 && (!couldReposition || t.checkRepositionedSize() == nil) {
			t.directory.restoreScopeHashes(t.Plan)
			return
		}
	}
	t.Plan.ScopeChecksum = nil
	t.EncodePlan()
}

// restoreOrders gives the sources that have fallen back to no order their methods in preferred again, if the worst state
// then fits. A full token then costs requests or marks, whereas a change in a source without an order costs its position.
func (t *Token) restoreOrders(preferred []plan.Source) {
	fitted := slices.Clone(t.Plan.Sources)
	for index := range fitted {
		if fitted[index].Method.Class == iterator.ClassUnordered {
			t.Plan.Sources[index] = preferred[index]
		}
	}
	if _, worstExcess := t.measureExcess(); worstExcess > 0 {
		t.Plan.Sources = fitted
		t.EncodePlan()
	}
}

// exceedsCursorReserve reports whether restoreOrders may have given sources more than the token has reserved for them.
// Each page would read such a source from its start if it lost its cursor.
func (t *Token) exceedsCursorReserve() bool {
	isOrdered := func(planned plan.Source) bool { return planned.Method.Class == iterator.ClassOrdered }
	if t.Plan.SlotBudget > 0 || t.Plan.UsesCatalog || !slices.ContainsFunc(t.Plan.Sources, isOrdered) {
		return false
	}
	usage := t.GetUsage()
	return usage.FixedBytes+usage.PositionBytes > usage.CapacityBytes
}

// fallBackUntilFit moves sources to fallbacks that isAccepted, those that save most first, and reports whether the worst state
// then fits, and with needsAllSlots also every position at once.
func (t *Token) fallBackUntilFit(needsAllSlots bool, isAccepted func(plan.Source) bool) bool {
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
func (t *Token) applyBestFallback(getWidth func(api.Order, *plan.Source) int, isAccepted func(plan.Source) bool) (bestSaving int) {
	var best *plan.Source
	var fallbacks []plan.Source
	for index := range t.Plan.Sources {
		planned := &t.Plan.Sources[index]
		for rank := range planned.Fallbacks {
			saving := getWidth(t.Plan.Order, planned) - getWidth(t.Plan.Order, &planned.Fallbacks[rank])
			if saving > 0 && isAccepted(planned.Fallbacks[rank]) {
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
