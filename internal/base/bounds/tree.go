package bounds

import "math/bits"

// The streams of one cell fall due on the same page, and hundreds can have their next rows within minutes, as at the end
// of a working day. layoutTree therefore halves a cell until it is narrow enough and also holds few streams. A stream
// takes about one bit for each division that separates it from others, so a dense cluster costs no more than a sparse one.

// treeLevel says when a writer stops dividing a cell: it has at most maxSharedCount streams, and the given precision.
type treeLevel struct{ precision, maxSharedCount int }

// The classes of a node, by the bit lengths of its stream count and of its cell.step, which select its statistics.
const sizeClassCount, stepClassCount = 5, 8

// treeModel codes the bounds of the streams that surely have a row.
type treeModel struct {
	*boundModel
	// A writer stops once its output has maxBytes.
	level    treeLevel
	maxBytes int
	// bounds is the input of a writer, or the output of a reader.
	bounds []Bound
	// scratch has space for the streams of any node.
	scratch []int32

	keptModels  [sizeClassCount][stepClassCount]subsetModel
	lowerModels [sizeClassCount]subsetModel
}

// subsetModel holds the statistics of the subsets that are empty or whole.
type subsetModel struct{ isMixed, isWhole bitModel }

// codeTree writes bounds, or reads them into it. Only a writer needs level and maxBytes.
func (m *boundModel) codeTree(bounds []Bound, level treeLevel, maxBytes int) {
	members, origin, rootShift := make([]int32, 0, len(bounds)), toUnsigned(m.frontier), 0
	for index, written := range bounds {
		switch {
		case m.coder.codeBit(&m.isEnded, written == Ended):
			written = Ended
		case m.coder.codeBit(&m.isLowerBound, written.High == Infinity || written.High < m.frontier):
			written = m.codeLowerBound(written.Low)
		default:
			members = append(members, int32(index))
			rootShift = max(rootShift, bits.Len64(toUnsigned(written.Low)^origin), bits.Len64(toUnsigned(written.High)^origin))
		}
		if m.coder.isReading {
			bounds[index] = written
		}
	}
	if len(members) > 0 {
		const shiftWidth = 7
		rootShift = min(int(m.coder.codeUniform(uint64(rootShift), shiftWidth)), 64)
		tree := &treeModel{boundModel: m, level: level, maxBytes: maxBytes, bounds: bounds, scratch: make([]int32, len(members))}
		tree.codeNode(origin>>rootShift<<rootShift, rootShift, members)
	}
}

// codeNode codes the streams at members, which lie in the 2^shift keys from low on. It reorders members.
func (t *treeModel) codeNode(low uint64, shift int, members []int32) {
	for origin := toUnsigned(t.frontier); len(members) > 0 && (t.coder.isReading || len(t.coder.data) < t.maxBytes); shift-- {
		high, sizeClass := low|(1<<shift-1), min(bits.Len(uint(len(members))), sizeClassCount)-1
		stepLength := bits.Len64(high>>shift - origin>>shift)
		keptCount := len(members)
		if shift > 0 {
			isFinal := stepLength > t.level.precision && len(members) <= t.level.maxSharedCount
			keptCount = t.codeSubset(&t.keptModels[sizeClass][min(stepLength, stepClassCount-1)], members, func(bound *Bound) bool {
				return isFinal || bits.Len64(uint64(bound.Low^bound.High)) >= shift
			})
		}
		for index := 0; t.coder.isReading && index < keptCount; index++ {
			t.bounds[members[index]] = Bound{toKey(low), toKey(high)}
		}
		if members = members[keptCount:]; len(members) == 0 {
			return
		}
		middle := low | 1<<(shift-1)
		lowerCount := t.codeSubset(&t.lowerModels[sizeClass], members, func(bound *Bound) bool { return toUnsigned(bound.Low) < middle })
		t.codeNode(low, shift-1, members[:lowerCount])
		low, members = middle, members[lowerCount:]
	}
}

// codeSubset moves the members whose bounds are isSelected to the front, in their order, and returns their number.
func (t *treeModel) codeSubset(model *subsetModel, members []int32, isSelected func(*Bound) bool) (selectedCount int) {
	for index := 0; !t.coder.isReading && index < len(members); index++ {
		if isSelected(&t.bounds[members[index]]) {
			selectedCount++
		}
	}
	if len(members) == 1 || !t.coder.codeBit(&model.isMixed, 0 < selectedCount && selectedCount < len(members)) {
		if t.coder.codeBit(&model.isWhole, selectedCount > 0) {
			return len(members)
		}
		return 0
	}
	selected, others, selection := members[:0], t.scratch[:0], bitModel{counts: [2]uint32{1, 1}}
	for _, member := range members {
		if t.coder.codeBit(&selection, !t.coder.isReading && isSelected(&t.bounds[member])) {
			selected = append(selected, member)
		} else {
			others = append(others, member)
		}
	}
	copy(members[len(selected):], others)
	return len(selected)
}
