package token

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// RenewSource replaces the plan of the source at index, which starts again, by the first of candidates with which every position fits
// at once, or else by the first that keeps the size bound. It returns a *BudgetError or a
// *StaleCatalogError, and leaves t unusable, if none does.
func (t *Token) RenewSource(index int, candidates []plan.Source) error {
	if t.Plan.UsesCatalog {
		return t.renewInCatalog(index, candidates)
	}
	for _, needsAllSlots := range []bool{true, false} {
		fits := slices.ContainsFunc(candidates, func(candidate plan.Source) bool {
			t.Plan.Sources[index] = candidate
			tightExcess, worstExcess := t.measureExcess()
			return worstExcess <= 0 && (tightExcess <= 0 || !needsAllSlots)
		})
		if fits {
			assignSlotWidths(t.Plan)
			return nil
		}
	}
	return &BudgetError{Usage: t.GetUsage(), Order: t.Plan.Order, SourceCount: len(t.Plan.Sources)}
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
