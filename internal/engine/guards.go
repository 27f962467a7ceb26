package engine

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// A guard is a value by which a token notices that a source was reconfigured. A token of an earlier release lacks some,
// and a full one omits some. Its rows may then be lost instead of refused, so the source is listed as unverified.

// findUnguardedSources records the sources whose positions lack a guard in the token as it was opened.
func (w *openedWalk) findUnguardedSources() {
	for index := range w.sources {
		w.checkGuard(index)
	}
}

// recheckGuard is checkGuard for a source whose position the request has replaced.
func (w *openedWalk) recheckGuard(index int) {
	w.unguardedIndexes = slices.DeleteFunc(w.unguardedIndexes, func(each int) bool { return each == index })
	w.checkGuard(index)
}

func (w *openedWalk) checkGuard(index int) {
	if bound := w.sources[index]; bound != nil && w.token.State.Sources[index].HasRemainingRows() && w.lacksGuard(index, bound) {
		w.unguardedIndexes = append(w.unguardedIndexes, index)
	}
}

func (w *openedWalk) lacksGuard(index int, bound *boundSource) bool {
	walkPlan, state, capabilities := w.token.Plan, &w.token.State.Sources[index], &bound.capabilities
	planned := &walkPlan.Sources[index]
	lacksScope := planned.GetScopeHash() == 0 && capabilities.SettingHashes != nil && capabilities.SettingHashes.CanHaveScope
	lacksFormat := capabilities.ReportsStreamFormat && !capabilities.MayOmitStreamFormat &&
		state.StreamFormat == 0 && state.RowCount > 0 && (!state.IsRestarted || state.Continuation.Position != "")
	skipsGap := planned.IsScanned && state.Continuation.Key != iterator.FirstKey &&
		state.Continuation == iterator.NewKeyStart(state.Continuation.Key, iterator.GapPassed)
	return !planned.PinsSettings() || skipsGap || lacksScope || lacksFormat || walkPlan.UsesContract && walkPlan.LacksLaterSettings(index, capabilities) ||
		walkPlan.FindMissingLimits(index, bound.Connector, capabilities.FileLimit) != plan.ContentLimits{}
}
