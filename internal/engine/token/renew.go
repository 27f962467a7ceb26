package token

import (
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// RenewSource replaces the plan of the source at index, which starts again, by the first of candidates with which every position fits
// at once, or else by the first that keeps the size bound. The first page has reserved nothing for another plan, so the last
// resort is the bound of a token without any cursor. It returns a *BudgetError or a *StaleCatalogError, and leaves t unusable,
// if no candidate keeps that.
func (t *Token) RenewSource(index int, candidates []plan.Source) error {
	if t.Plan.UsesCatalog {
		return t.renewInCatalog(index, candidates)
	}
	var tightExcess, worstExcess int
	withoutScopes := plan.CloneWithoutScopes(candidates)
	for _, attempt := range []struct {
		candidates []plan.Source
		fits       func() bool
	}{
		{candidates, func() bool { return worstExcess <= 0 && tightExcess <= 0 }},
		{candidates, func() bool { return worstExcess <= 0 }},
		{append(slices.Clone(candidates), withoutScopes...), func() bool { return t.checkLeastState() == nil }},
	} {
		for _, candidate := range attempt.candidates {
			t.Plan.ReplaceSource(index, candidate)
			if tightExcess, worstExcess = t.measureExcess(); attempt.fits() {
				assignSlotWidths(t.Plan)
				return nil
			}
		}
	}
	return t.checkLeastState()
}

// checkLeastState returns a *BudgetError unless the last form that fit tries always fits under renewalSizing.
func (t *Token) checkLeastState() error {
	width, _, _ := renewalSizing.measure(t.Plan)
	switch width += globalWidth - 8*usualGlobalBytes; {
	case t.Plan.HasWindow():
		width = 0
		for index := range t.Plan.Sources {
			width = max(width, renewalSizing.getMinimalWidth(t.Plan.Order, &t.Plan.Sources[index]))
		}
		width += t.measureCatalogReserve()
	case t.Plan.Order != api.OrderInterleave:
		reserve, _ := t.measureFrontier(minBoundWidth)
		width = min(width, reserve)
	}
	usage := t.GetUsage()
	if usage.PositionBytes = (width + 7) / 8; width > usage.getFreeWidth() {
		return &BudgetError{Usage: usage, Order: t.Plan.Order, SourceCount: len(t.Plan.Sources), IsRenewal: true}
	}
	return nil
}

// EncodePlan makes the tokens that are sealed from t hold the changes of t.Plan. The encoded plan has the user's order,
// which codeNavigation reverses for a backward state.
func (t *Token) EncodePlan() {
	userPlan := t.Plan
	if t.State != nil && t.State.IsBackward {
		userPlan = t.Plan.Reposition(t.GetUserOrder())
	}
	if t.Plan.UsesCatalog {
		t.encodedPlan = t.catalogPlan.encode(userPlan)
	} else {
		t.encodedPlan = encodePlan(userPlan)
	}
}
