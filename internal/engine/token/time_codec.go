package token

import (
	"slices"
	"sort"
	"time"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
)

// The widths of the fields of a time order, in bits.
const (
	nanosWidth      = 10
	burstinessWidth = 8
	boundUnitWidth  = 6
	boundDeltaWidth = 10

	// unitFirst and unitLast stand in for an index into boundUnits if a bound is not a time.
	unitFirst, unitLast = 63, 62
)

// boundUnits lists the grids on which a bound is stored, in microseconds: doublings of a microsecond, a millisecond,
// a second, a minute, an hour and a day. Real times are often whole seconds or days. Stored exactly, their ties are
// broken by source without asking each source.
var boundUnits = listBoundUnits()

func listBoundUnits() (units []int64) {
	bases := []time.Duration{time.Microsecond, time.Millisecond, time.Second, time.Minute, time.Hour, 24 * time.Hour}
	for unit := int64(1); len(units) < unitLast; unit *= 2 {
		if len(bases) > 0 && unit >= bases[0].Microseconds() {
			unit, bases = bases[0].Microseconds(), bases[1:]
		}
		units = append(units, unit)
	}
	return units
}

func divideDown(value, unit int64) int64 {
	if value%unit < 0 {
		return value/unit - 1
	}
	return value / unit
}

// codeWatermark writes or reads what a time order holds besides its sources.
func (c *stateCodec) codeWatermark(state *merge.State) {
	watermark := &state.Watermark
	c.boundBase = watermark.Key.GetValue()
	bitstream.CodeBits(c.Codec, &c.boundBase, 64)
	watermark.Key.Major = iterator.NewKey(c.boundBase).Major
	bitstream.CodeBits(c.Codec, &watermark.Key.Minor, nanosWidth)
	c.codeInteger(&watermark.SourceRank, len(state.Sources)-1)
	bitstream.CodeBits(c.Codec, &state.Burstiness, burstinessWidth)
	if iterator.NewKey(c.boundBase).HasValue() {
		return
	}
	c.boundBase = iterator.LastKey.GetValue()
	for index := range state.Sources {
		if current := &state.Sources[index]; current.HasRemainingRows() && current.Bound.HasValue() {
			c.boundBase = min(c.boundBase, current.Bound.GetValue())
		}
	}
	bitstream.CodeBits(c.Codec, &c.boundBase, 64)
}

// codeFirstWatermark writes or reads merge.State.FirstWatermark, which matters only while a source has consumed no row. The last
// level leaves out its value, so that such a source delivers every row that has arrived.
func (c *stateCodec) codeFirstWatermark(state *merge.State) {
	isIdle := func(current merge.SourceState) bool {
		return current.HasRemainingRows() && current.RowCount == 0
	}
	if !c.CodeFlag(state.HasFirstWatermark && (state.HasFrontier || slices.ContainsFunc(state.Sources, isIdle))) {
		return
	}
	key := state.FirstWatermark
	if !c.level.omitsEstimates {
		c.CodeKey(&key)
	}
	if c.Reader != nil {
		state.FirstWatermark = key
		state.HasFirstWatermark = true
	}
}

// selectBoundUnit returns the index of the finest grid that reaches the bound of state from boundBase, and in which one
// interval holds all that may be the key of its head.
func (c *stateCodec) selectBoundUnit(state *merge.SourceState) int {
	low := state.Bound.GetValue()
	high := max(low, state.MaxBound.GetValue())
	unitIndex := sort.Search(len(boundUnits), func(index int) bool {
		return divideDown(low, boundUnits[index])-divideDown(c.boundBase, boundUnits[index]) < 1<<boundDeltaWidth
	})
	for unitIndex < len(boundUnits)-1 && divideDown(low, boundUnits[unitIndex]) != divideDown(high, boundUnits[unitIndex]) {
		unitIndex++
	}
	return unitIndex
}

// codeBound writes or reads the bound, rounded down on the finest grid that reaches it from boundBase. The grids are
// absolute, so a bound does not drift as it passes through many tokens.
func (c *stateCodec) codeBound(state *merge.SourceState) {
	unitIndex, delta := unitFirst, int64(0)
	if state.Bound == iterator.LastKey {
		unitIndex = unitLast
	} else if state.Bound.HasValue() && state.Bound.GetValue() >= c.boundBase {
		unitIndex = c.selectBoundUnit(state)
		delta = divideDown(state.Bound.GetValue(), boundUnits[unitIndex]) - divideDown(c.boundBase, boundUnits[unitIndex])
	}
	bitstream.CodeBits(c.Codec, &unitIndex, boundUnitWidth)
	bitstream.CodeBits(c.Codec, &delta, boundDeltaWidth)
	switch unitIndex {
	case unitFirst:
		state.Bound = iterator.FirstKey
		state.HasHead = false
	case unitLast:
		state.Bound = iterator.LastKey
	default:
		unit := boundUnits[unitIndex]
		start := (divideDown(c.boundBase, unit) + delta) * unit
		state.Bound, state.MaxBound = iterator.NewKey(max(start, c.boundBase)), iterator.NewKey(start+unit-1)
	}
	if c.CodeBool(&state.HasHead); !state.HasHead {
		state.MaxBound = iterator.FirstKey
	}
	bitstream.CodeBits(c.Codec, &state.RowsPerDelivery, merge.RowsPerEventWidth)
}
