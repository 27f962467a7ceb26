package engine

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
)

// renewPlan plans the restarted source at index again if its configuration no longer fits the token's plan.
func (w *openedWalk) renewPlan(index int) error {
	walkPlan := w.token.Plan
	bound := w.engine.sourcesByName[walkPlan.Sources[index].Name]
	if bound == nil || !w.caller.canRead(bound.Name) {
		return nil
	}
	hasFileMemory := walkPlan.Sources[index].MaxFileMemoryBytes <= bound.capabilities.MaxFileMemoryBytes
	pinnedSettings := walkPlan.Sources[index].GatewaySettings
	hasGatewaySettings := pinnedSettings == "" || pinnedSettings == bound.capabilities.GatewaySettings
	if hasFileMemory && hasGatewaySettings && !w.hasLostNullKeys(index) && walkPlan.CheckSource(index, &bound.capabilities) == nil {
		return nil
	}
	candidates, err := walkPlan.ListRenewals(index, bound.Connector, w.token.State.IsRepositioned)
	if err != nil {
		return api.NewProblem(api.CodeInvalidRequest, "restart_sources names %q, but %v; continue with drop_sources, or start a new search", bound.Name, err)
	}
	if err := w.token.RenewSource(index, candidates); err != nil {
		return api.NewProblem(api.CodeTokenBudgetExceeded, "%v", err)
	}
	return nil
}

// adoptPageSizes drops the cursors of the seekable sources whose fixed page size has changed, and reports whether there are any.
func (w *openedWalk) adoptPageSizes() bool {
	var indexes []int
	walkPlan := w.token.Plan
	for index := range walkPlan.Sources {
		state := &w.token.State.Sources[index]
		if bound := w.sources[index]; bound != nil && walkPlan.AdoptPageSize(index, &bound.capabilities) {
			state.Continuation.Hint, state.IsStalled = "", false
			indexes = append(indexes, index)
		}
	}
	if len(indexes) > 0 {
		w.token.RecordPageSizes(indexes)
	}
	return len(indexes) > 0
}

// adoptFileLimits pins the present file limits in a walk that began without them, and reports whether there are any. A row list
// describes the unchanged token, so its walk adopts them with the next page.
func (w *openedWalk) adoptFileLimits() (isChanged bool) {
	if w.token.Bookmark != nil || w.token.IsCheckpoint() {
		return false
	}
	walkPlan, limitByIndex := w.token.Plan, map[int]plan.ContentLimits{}
	for index := range walkPlan.Sources {
		if bound := w.sources[index]; bound != nil {
			if limit := walkPlan.FindMissingLimits(index, bound.Connector, bound.capabilities.FileLimit); limit != (plan.ContentLimits{}) {
				limitByIndex[index] = limit
			}
		}
	}
	return len(limitByIndex) > 0 && w.token.RecordFileLimits(limitByIndex)
}
