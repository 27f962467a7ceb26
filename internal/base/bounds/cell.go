package bounds

import "math/bits"

// cell is an aligned interval of 2^shift keys. Its width is in proportion to its distance from the frontier. Alignment
// keeps it the same interval while the frontier advances, so repeated encoding does not widen it.
type cell struct {
	shift int
	// step is the number of cells of this width between that of the frontier and this one.
	step uint64
}

// toUnsigned maps keys to unsigned numbers in the same order.
func toUnsigned(key int64) uint64 { return uint64(key) ^ 1<<63 }

func toKey(value uint64) int64 { return int64(value ^ 1<<63) }

// maxShift leaves two cells. A bound that neither of them holds is stored as a lower bound.
const maxShift = 63

// newCell returns the narrowest cell of precision bits that holds the keys from low to high. It requires that high is
// at least low and frontier.
func newCell(low, high, frontier int64, precision int) cell {
	origin, last := toUnsigned(frontier), toUnsigned(high)
	shift := max(bits.Len64(last-origin)-1-precision, bits.Len64(toUnsigned(low)^last))
	return cell{shift: shift, step: last>>shift - origin>>shift}
}

func (c cell) getBound(frontier int64) Bound {
	low := (toUnsigned(frontier)>>c.shift + c.step) << c.shift
	return Bound{toKey(low), toKey(low | (1<<c.shift - 1))}
}

// cellModel holds the statistics of cells.
type cellModel struct {
	shifts [maxShift + 1]bitModel
	// stepLengths covers every step, which has at most 2 bits more than its precision.
	stepLengths [16]bitModel
}

func (m *cellModel) codeCell(coder *rangeCoder, written cell) (result cell) {
	result.shift = coder.codeSymbol(m.shifts[:], written.shift)
	if length := coder.codeSymbol(m.stepLengths[:], bits.Len64(written.step)); length > 0 {
		result.step = 1<<(length-1) | coder.codeUniform(written.step, length-1)
	}
	return result
}

// boundModel codes the bounds of one encoding.
type boundModel struct {
	coder    *rangeCoder
	frontier int64
	// Only a writer needs the precisions.
	precision, lowerBoundPrecision int

	isEnded, isEndedMember, isListed, isLowerBound, isUnknown bitModel
	cells, lowerBounds                                        cellModel
}

// codeBound codes a bound that is not Ended. One whose row the frontier has passed becomes Unknown.
func (m *boundModel) codeBound(written Bound) Bound {
	var enclosing cell
	isLowerBound := written.High == Infinity || written.High < m.frontier
	if !isLowerBound {
		enclosing = newCell(written.Low, written.High, m.frontier, m.precision)
	}
	if m.coder.codeBit(&m.isLowerBound, isLowerBound || enclosing.shift > maxShift) {
		return m.codeLowerBound(written.Low)
	}
	return m.cells.codeCell(m.coder, enclosing).getBound(m.frontier)
}

// codeLowerBound rounds low down. A bound beyond the frontier stays beyond it.
func (m *boundModel) codeLowerBound(low int64) Bound {
	if m.coder.codeBit(&m.isUnknown, low <= m.frontier) {
		return Unknown
	}
	enclosing := m.lowerBounds.codeCell(m.coder, newCell(low, low, m.frontier, m.lowerBoundPrecision))
	return NewLowerBound(enclosing.getBound(m.frontier).Low)
}
