package token

import (
	"math"
	"math/bits"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/source"
)

// The widths of the fields of the state, in bits.
const (
	levelWidth         = 3
	pageSizeWidth      = 10
	rowCountWidthWidth = 6
	maxRowCountWidth   = 40
	endStatusWidth     = 2
	// scanFormsMarker precedes the width of the row counts if the frontier has scan forms. No payload of format 6 has this width.
	scanFormsMarker = 1<<rowCountWidthWidth - 1
	// A spacing is stored as a float32 without its sign, with 6 bits of its exponent and 6 of its mantissa.
	spacingWidth, spacingShift = 12, 17

	streamFormatWidth = 2 + source.StreamFormatWidth

	maxRowOffset = 1<<50 - 2
)

// stateCodec writes or reads the state of a walk.
type stateCodec struct {
	continuationCodec
	plan  *plan.Plan
	level level
	// hasStreamFormats is true if the state holds merge.SourceState.StreamFormat.
	hasStreamFormats bool
	// hasScanForms is true if the state holds frontier.scanForms, which are otherwise all formKey.
	hasScanForms bool
	// previousFormat is the stream format of the last source that has one stored.
	previousFormat source.StreamFormat
	// rowCountWidth is the width of the greatest row count.
	rowCountWidth int
	// boundBase is the time from which the bounds are measured.
	boundBase int64
	// frontier is nil unless the state has one.
	frontier *frontier
	// widths, if not nil, receives the number of bits written for each source.
	widths []int
	// copied is the source that is being written, which rounds its values.
	copied merge.SourceState
}

func newStateCodec(codec *bitstream.Codec, walkPlan *plan.Plan, selected level) *stateCodec {
	created := &stateCodec{plan: walkPlan, level: selected}
	created.Codec = codec
	return created
}

// codeState writes or reads state. Writing rounds the estimates of state, but not those of its sources.
func (c *stateCodec) codeState(state *merge.State) {
	if c.plan.Order != api.OrderInterleave {
		c.codeNavigation(&state.Navigation)
	}
	if c.Writer != nil {
		c.summarizeSources(state)
	}
	c.codeWalk(state)
	switch {
	case state.HasFrontier:
		c.codeFrontier(state)
	case c.plan.HasWindow():
		c.codeWindow(state)
	default:
		for index := range state.Sources {
			c.codeSourceAt(state, index)
		}
	}
}

// hasOwnState reports whether a writer stores current, the source at index, with codeSourceAt.
func (c *stateCodec) hasOwnState(current *merge.SourceState, index int) bool {
	if c.frontier != nil {
		return c.frontier.roles[index] == roleOwn
	}
	return !c.plan.HasWindow() || selectWindowForm(current) == insideWindowForm
}

// summarizeSources sets the fields of a writer that depend on all sources, and State.OtherRowCount.
func (c *stateCodec) summarizeSources(state *merge.State) {
	c.hasScanForms = c.frontier != nil && c.frontier.hasScanForms()
	for index := range state.Sources {
		if current := &state.Sources[index]; c.hasOwnState(current, index) {
			c.rowCountWidth = max(c.rowCountWidth, bits.Len64(uint64(current.RowCount)))
			c.hasStreamFormats = c.hasStreamFormats || current.StreamFormat != 0 && current.HasRemainingRows()
		} else {
			state.OtherRowCount += current.RowCount
		}
	}
}

// codeSourceAt writes or reads the whole state of the source at index.
func (c *stateCodec) codeSourceAt(state *merge.State, index int) {
	if c.Reader != nil {
		c.codeSource(&c.plan.Sources[index], &state.Sources[index])
		return
	}
	startWidth := c.Writer.GetWidth()
	c.copied = state.Sources[index]
	if c.frontier != nil && isSeekable(c.plan.Sources[index]) {
		c.copied.StoreSeekKey()
	}
	if c.codeSource(&c.plan.Sources[index], &c.copied); c.widths != nil {
		c.widths[index] = c.Writer.GetWidth() - startWidth
	}
}

// codeWalk writes or reads the fields that precede the sources.
func (c *stateCodec) codeWalk(state *merge.State) {
	c.CodeCount(&state.OtherRowCount, maxRowOffset)
	c.CodeCount(&state.RowOffset, maxRowOffset)
	c.codeInteger(&state.Turn, len(state.Sources)-1)
	c.codeRowCountWidth()
	if c.rowCountWidth > maxRowCountWidth && c.Reader != nil {
		c.Reader.Fail()
	}
	c.hasStreamFormats = c.CodeFlag(c.hasStreamFormats && !c.level.omitsStreamFormats)
	c.CodeCount(&state.StallCost, merge.MaxStallCost)
	if c.plan.Order == api.OrderInterleave {
		c.codeInteger(&state.TurnMatches, merge.MaxTurnMatches)
		c.codeInteger(&state.TurnRows, maxSetting)
	} else {
		c.CodeBool(&state.HasFrontier)
		c.codeWatermark(state)
		c.codeFirstWatermark(state)
	}
	if c.level.omitsEstimates {
		return
	}
	if c.plan.Order != api.OrderInterleave {
		bitstream.CodeBits(c.Codec, &state.Pace, merge.PaceWidth)
	}
	c.codeInteger(&state.LimitedScanRows, merge.MaxScannedRows)
}

// codeRowCountWidth writes or reads c.rowCountWidth and c.hasScanForms.
func (c *stateCodec) codeRowCountWidth() {
	first := c.rowCountWidth
	if c.hasScanForms {
		first = scanFormsMarker
	}
	bitstream.CodeBits(c.Codec, &first, rowCountWidthWidth)
	if c.hasScanForms = first == scanFormsMarker; c.hasScanForms {
		bitstream.CodeBits(c.Codec, &c.rowCountWidth, rowCountWidthWidth)
	} else {
		c.rowCountWidth = first
	}
}

// codeStatus writes or reads the first fields of a source, and reports whether it has remaining rows.
func (c *stateCodec) codeStatus(state *merge.SourceState) bool {
	hasRemainingRows := c.CodeFlag(state.HasRemainingRows())
	if !hasRemainingRows {
		bitstream.CodeBits(c.Codec, &state.Status, endStatusWidth)
		if state.AtEnd = state.Status == merge.Active; state.Status > merge.Dropped && c.Reader != nil {
			c.Reader.Fail()
		}
	}
	bitstream.CodeBits(c.Codec, &state.RowCount, c.rowCountWidth)
	return hasRemainingRows
}

// codeFlags writes or reads the fields of a source that are usually zero.
func (c *stateCodec) codeFlags(state *merge.SourceState) {
	if !c.CodeFlag(state.HasTimedOut || state.IsRestarted || state.IsRecovering || state.IsStalled ||
		state.MayRescan || state.RescanCount > 0) {
		return
	}
	c.CodeBool(&state.HasTimedOut)
	c.CodeBool(&state.IsRestarted)
	c.CodeBool(&state.IsRecovering)
	c.CodeBool(&state.IsStalled)
	c.CodeBool(&state.MayRescan)
	c.codeInteger(&state.RescanCount, math.MaxInt32)
}

func (c *stateCodec) codeSource(planned *plan.Source, state *merge.SourceState) {
	if !c.codeStatus(state) {
		return
	}
	c.codeFlags(state)
	if planned.IsFiltered {
		bitstream.CodeBits(c.Codec, &state.RowsPerMatch, merge.RowsPerEventWidth)
	}
	if c.hasStreamFormats {
		c.codeStreamFormat(&state.StreamFormat)
	}
	c.codeContinuation(&planned.Method, state.RowCount, &state.Continuation)
	isKeysetScan := planned.Method.Class == iterator.ClassKeyset && planned.IsFiltered && c.plan.Order != api.OrderInterleave
	if !c.level.omitsEstimates && (planned.Method.Class == iterator.ClassSeekable || isKeysetScan) {
		c.codeSpacing(&state.Spacing)
	}
	switch {
	case c.plan.Order == api.OrderInterleave:
	case !c.level.omitsEstimates || !planned.Method.HasKey:
		c.codeBound(state)
		if c.CodeBool(&state.IsBursty); c.frontier != nil {
			bitstream.CodeBits(c.Codec, &state.Density, merge.DensityWidth)
		}
	default:
		state.Bound, state.RowsPerDelivery = state.Continuation.Key, merge.GuessRowsPerDelivery(len(c.plan.Sources))
	}
}

// codeSpacing writes or reads spacing, rounded to the nearest 64th.
func (c *stateCodec) codeSpacing(spacing *float64) {
	if !c.CodeFlag(*spacing >= 1) {
		return
	}
	one := math.Float32bits(1)
	rounded := min((math.Float32bits(float32(*spacing))-one+1<<spacingShift/2)>>spacingShift, 1<<spacingWidth-1)
	bitstream.CodeBits(c.Codec, &rounded, spacingWidth)
	*spacing = float64(math.Float32frombits(one + rounded<<spacingShift))
}

func (c *stateCodec) codeStreamFormat(format *source.StreamFormat) {
	if !c.CodeFlag(*format != 0) {
		return
	}
	if c.CodeFlag(*format != c.previousFormat) {
		own, relayed := format.SplitParts()
		first := own
		if relayed != 0 { // Zero announces both parts, so that a format without a relayed part takes no further bit.
			first = 0
		}
		if bitstream.CodeBits(c.Codec, &first, source.StreamFormatWidth); first == 0 {
			bitstream.CodeBits(c.Codec, &own, source.StreamFormatWidth)
			bitstream.CodeBits(c.Codec, &relayed, source.StreamFormatWidth)
			first = source.JoinStreamFormat(own, relayed)
		}
		c.previousFormat = first
	}
	*format = c.previousFormat
}
