package token

import "github.com/fedsearch/fedsearch/internal/engine/plan"

// RecordFileLimits sets plan.Source.ContentLimits of the sources in limitByIndex, unless that would take space from a later position.
// It reports whether it has changed t.
func (t *Token) RecordFileLimits(limitByIndex map[int]plan.ContentLimits) bool {
	recorded := *t
	for index, limit := range limitByIndex {
		t.Plan.Sources[index].ContentLimits = limit
	}
	tightExcess, worstExcess := recorded.measureExcess()
	if max(tightExcess, worstExcess) <= 0 && recorded.checkRepositionedSize() == nil {
		t.EncodePlan()
		return true
	}
	for index := range limitByIndex {
		t.Plan.Sources[index].ContentLimits = plan.ContentLimits{}
	}
	return false
}
