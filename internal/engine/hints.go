package engine

import (
	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
)

// hintMarginBytes of a token stay free of hints, for a row list, the forecast and failures.
const hintMarginBytes = 400

// assignHintBytes divides the space that the token can spare among the sources whose cursors can end in a hint, in
// proportion to what each can use. The result depends only on the plan and the configuration.
func (w *openedWalk) assignHintBytes() {
	planned := w.token.Plan.Sources
	getUsefulBytes := func(index int) int {
		if w.sources[index] == nil || planned[index].IsEmpty || planned[index].Method.Class != iterator.ClassKeyset {
			return 0
		}
		return w.sources[index].capabilities.MaxHintBytes
	}
	totalBytes := 0
	for index := range planned {
		totalBytes += getUsefulBytes(index)
	}
	if totalBytes == 0 || w.token.Plan.Order == api.OrderInterleave {
		return
	}
	usage := w.token.GetUsage()
	spareBytes := min(max(usage.CapacityBytes-usage.FixedBytes-usage.PositionBytes-hintMarginBytes, 0), totalBytes)
	for index := range planned {
		planned[index].MaxHintBytes = getUsefulBytes(index) * spareBytes / totalBytes
	}
}
