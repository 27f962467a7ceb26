package token

import (
	"math/bits"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The widths of the fields of the state, in bits.
const (
	levelWidth         = 3
	pageSizeWidth      = 10
	rowCountWidthWidth = 6
	maxRowCountWidth   = 40
	statusWidth        = 2

	// statusAtEnd follows the values of merge.Status. It stands for an active source whose position is AtEnd.
	statusAtEnd = 3

	maxRowOffset = 1<<50 - 2
)

// stateCodec writes or reads the state of a walk.
type stateCodec struct {
	position.Codec
	bits  *bitstream.Codec
	plan  *plan.Plan
	level level
	// isFormat2 is true for a reader of that format, which differs in its positions.
	isFormat2 bool
	// isFormat5 is true for that format and all earlier ones.
	isFormat5 bool
	// hasStreamFormats is true if the state holds merge.SourceState.StreamFormat.
	hasStreamFormats bool
	// previousFormat is the stream format of the last source that has one stored.
	previousFormat source.StreamFormat
	// rowCountWidth is the width of the greatest row count.
	rowCountWidth int
	// boundBase is the time from which the bounds are measured.
	boundBase int64
	// widths, if not nil, receives the number of bits written for each source.
	widths []int
}

func newStateCodec(codec *bitstream.Codec, walkPlan *plan.Plan, selected level) *stateCodec {
	return &stateCodec{Codec: position.Codec{Codec: codec, Precision: selected.Precision}, bits: codec, plan: walkPlan, level: selected}
}

func (c *stateCodec) codeIndex(index *int, maximum int) {
	value := int64(*index)
	c.CodeCount(&value, int64(maximum))
	*index = int(value)
}

// codeWalk writes or reads the fields that precede the sources.
func (c *stateCodec) codeWalk(state *merge.State) {
	for index := range state.Sources {
		c.rowCountWidth = max(c.rowCountWidth, bits.Len64(uint64(state.Sources[index].Position.RowCount)))
	}
	c.CodeCount(&state.RowOffset, maxRowOffset)
	c.codeIndex(&state.Turn, len(state.Sources)-1)
	bitstream.CodeBits(c.bits, &c.rowCountWidth, rowCountWidthWidth)
	if c.rowCountWidth > maxRowCountWidth && c.Reader != nil {
		c.Reader.Fail()
	}
	if c.plan.Order == api.OrderInterleave {
		c.codeIndex(&state.TurnMatches, merge.MaxTurnMatches)
		c.codeIndex(&state.TurnRows, maxSetting)
	} else {
		c.codeWatermark(state)
		c.codeFirstWatermark(state)
	}
	if !c.isFormat2 && c.level.keepsPace {
		c.codeLastPage(state)
	}
}

// codeLastPage writes or reads how far the last page has advanced.
func (c *stateCodec) codeLastPage(state *merge.State) {
	if c.plan.Order != api.OrderInterleave {
		bitstream.CodeBits(c.bits, &state.Pace, merge.PaceWidth)
	}
	if c.CodeFlag(state.LimitedScanRows > 0) {
		c.codeIndex(&state.LimitedScanRows, merge.MaxScannedRows)
	}
}

// codeState writes state with details, one for each source, or reads it.
func (c *stateCodec) codeState(state *merge.State, details []position.Detail) {
	if c.plan.Order != api.OrderInterleave {
		c.codeNavigation(&state.Navigation)
	}
	c.codeWalk(state)
	if !c.IsFormat3 {
		if isFormat2 := c.CodeFlag(c.plan.IsFormat2); c.Reader != nil {
			c.plan.IsFormat2 = isFormat2
		}
		c.CodeBool(&c.hasStreamFormats)
	}
	if !c.isFormat5 {
		if usesContract := c.CodeFlag(c.plan.UsesContract); c.Reader != nil {
			c.plan.UsesContract = usesContract
		}
		if readsSequentially := c.CodeFlag(c.plan.ReadsSequentially); c.Reader != nil {
			c.plan.ReadsSequentially = readsSequentially
		}
		if c.CodeFlag(state.StallCost > 0) {
			c.CodeCount(&state.StallCost, merge.MaxStallCost)
		}
	}
	if c.Reader != nil {
		for index := range state.Sources {
			c.codeSource(&c.plan.Sources[index], &state.Sources[index], 0)
		}
		return
	}
	var copied merge.SourceState // Writing rounds the values.
	for index := range state.Sources {
		startWidth := c.Writer.GetWidth()
		copied = state.Sources[index]
		c.codeSource(&c.plan.Sources[index], &copied, details[index])
		if c.widths != nil {
			c.widths[index] = c.Writer.GetWidth() - startWidth
		}
	}
}

// codeStatus writes or reads the first fields of a source, and reports whether it has remaining rows.
func (c *stateCodec) codeStatus(planned *plan.Source, state *merge.SourceState) bool {
	status := state.Status
	if status == merge.Active && state.Position.AtEnd {
		status = statusAtEnd
	}
	bitstream.CodeBits(c.bits, &status, statusWidth)
	if status == statusAtEnd {
		state.Position.AtEnd = true
	} else {
		state.Status = status
	}
	bitstream.CodeBits(c.bits, &state.Position.RowCount, c.rowCountWidth)
	if !state.HasRemainingRows() {
		return false
	}
	c.CodeBool(&state.HasTimedOut)
	if planned.IsFiltered {
		bitstream.CodeBits(c.bits, &state.RowsPerMatch, merge.RowsPerEventWidth)
	}
	return true
}

func (c *stateCodec) codeSource(planned *plan.Source, state *merge.SourceState, detail position.Detail) {
	if !c.codeStatus(planned, state) {
		return
	}
	if c.CodeFlag(state.IsRestarted || state.IsRecovering) {
		c.CodeBool(&state.IsRestarted)
		c.CodeBool(&state.IsRecovering)
	}
	if c.hasStreamFormats {
		c.codeStreamFormat(&state.StreamFormat)
	}
	if c.isFormat2 {
		c.ReadFormat2(planned.Method.Layout, &state.Position)
	} else {
		c.Code(planned.Method.Layout, &state.Position, detail)
	}
	switch {
	case c.plan.Order == api.OrderInterleave:
	case c.level.keepsEstimates || !planned.Method.HasKey:
		c.codeBound(state)
		c.CodeBool(&state.IsBursty)
	default:
		state.Bound, state.RowsPerDelivery = state.Position.Key, merge.GuessRowsPerDelivery(len(c.plan.Sources))
	}
}

func (c *stateCodec) codeStreamFormat(format *source.StreamFormat) {
	if !c.CodeFlag(*format != 0) {
		return
	}
	if c.CodeFlag(*format != c.previousFormat) {
		c.previousFormat = *format
		bitstream.CodeBits(c.bits, &c.previousFormat, source.StreamFormatWidth)
	}
	*format = c.previousFormat
}

// getHistoryLength returns how much of the history of the source at index can be stored.
func getHistoryLength(state *merge.State, details []position.Detail, index int) int {
	current := &state.Sources[index]
	if !current.HasRemainingRows() || details[index] < position.DetailGuarded {
		return 0
	}
	return len(current.Position.Detectors.History)
}

// codeHistories writes the newest maxLength fingerprints of each source, or reads them. They follow the state and take only
// the space that it leaves, so the size bound does not count them.
func (c *stateCodec) codeHistories(state *merge.State, details []position.Detail, maxLength int) {
	if c.Reader != nil && c.Reader.IsAtEnd() || c.Writer != nil && maxLength == 0 {
		return
	}
	c.codeIndex(&maxLength, position.MaxHistoryLength)
	for index := range state.Sources {
		current := &state.Sources[index]
		if !current.HasRemainingRows() {
			continue
		}
		if c.Reader != nil {
			c.CodeHistory(&current.Position.Detectors.History, maxLength, true)
		} else {
			c.CodeHistory(new(current.Position.Detectors.History.Truncate(getHistoryLength(state, details, index))), maxLength, true)
		}
	}
}

// measureHistories returns the bits that codeHistories takes for the sources with remaining rows, whose histories have lengths.
func measureHistories(lengths []int, maxLength int) int {
	width := bitstream.GetCountWidth(int64(maxLength))
	for _, length := range lengths {
		width += 1 + min(length, maxLength)*position.FingerprintWidth
		if length < maxLength {
			width += bitstream.GetCountWidth(int64(length))
		}
	}
	return width
}
