package match

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// lattice is a directed acyclic graph. The labels along its paths spell splitWords of each reading of a text.
//
// Whether a space stands between two segments of a text depends on the last character of the first. So each position between
// segments has one vertex for each class of that character, and a segment has one edge for each such vertex that a path reaches.
type lattice struct {
	labels []byte
	// edges is in topological order.
	edges       []edge
	isReachable []bool
}

// positionClassCount counts classSeparator, classSpaced and classUnspaced.
const positionClassCount = 3

type edge struct {
	from, to int32
	// labelStart and labelEnd delimit the label in lattice.labels.
	labelStart, labelEnd int32
	// wordCount counts the words that start in the label.
	wordCount int32
	// followsSpace is true if the label's first byte follows a space on every path.
	followsSpace bool
}

// startsWord reports whether a word starts at label[index]. In a script without spaces each letter is a word.
func (e *edge) startsWord(label []byte, index int) bool {
	followsSpace := e.followsSpace
	if index > 0 {
		followsSpace = label[index-1] == ' '
	}
	return label[index] != ' ' && (followsSpace || label[index] >= utf8.RuneSelf && startsUnspaced(label[index:]))
}

// latticeBuilder adds the segments of one text, in the order of their start positions.
type latticeBuilder struct {
	*lattice
	form    textForm
	buffers *normalizer
}

// buildLattice ignores the alternatives whose range is invalid, since a source may send any.
func buildLattice(text reading.Text, form textForm, buffers *normalizer) *lattice {
	value := []byte(text.Value)
	alternatives := slices.DeleteFunc(slices.Clone(text.Alternatives), func(a reading.Alternative) bool { return !a.IsValid(len(value)) })
	// The stable order keeps that of several insertions at one offset.
	slices.SortStableFunc(alternatives, func(a, b reading.Alternative) int {
		if a.Start == b.Start {
			return a.End - b.End
		}
		return a.Start - b.Start
	})
	// offsets holds the offset of each position. Each insertion has a position of its own after it.
	offsets := []int{0, len(value)}
	for _, alternative := range alternatives {
		offsets = append(offsets, alternative.Start, alternative.End)
	}
	slices.Sort(offsets)
	offsets = slices.Compact(offsets)
	for _, alternative := range alternatives {
		if alternative.Start == alternative.End {
			offsets = append(offsets, alternative.Start)
		}
	}
	slices.Sort(offsets)

	b := latticeBuilder{form: form, buffers: buffers, lattice: &lattice{
		labels: append(make([]byte, 0, len(value)+4*len(offsets)), ' '), edges: make([]edge, 0, 3*len(offsets)),
		isReachable: make([]bool, (len(offsets)+1)*positionClassCount+1),
	}}
	// The last vertex is the source, whose edge is the space before the first word.
	b.addEdge(edge{from: int32(len(b.isReachable) - 1), labelEnd: 1})
	for position, offset := range offsets[:len(offsets)-1] {
		b.addSegment(position, position+1, value[offset:offsets[position+1]])
		for len(alternatives) > 0 && alternatives[0].Start == offset {
			alternative := alternatives[0]
			alternatives = alternatives[1:]
			if alternative.End == offset {
				b.addSegment(position, position+1, []byte(alternative.Text))
				break
			}
			target, _ := slices.BinarySearch(offsets, alternative.End)
			b.addSegment(position, target, []byte(alternative.Text))
		}
	}
	b.addSegment(len(offsets)-1, len(offsets), []byte(" "))
	return b.lattice
}

// addSegment adds text, and the other forms in which a predicate compares it.
func (b *latticeBuilder) addSegment(from, to int, text []byte) {
	b.addForm(from, to, text)
	if repaired := b.buffers.repairIf(b.form.isLenient, text); repaired != nil {
		b.addForm(from, to, repaired)
	} else if b.form.isLenient && b.buffers.mayNeedRepair && len(bytes.TrimFunc(text, isInvisible)) == 0 {
		b.addForm(from, to, nil)
	}
	if replaced := replaceSharpS(text); replaced != nil {
		b.addForm(from, to, replaced)
	}
}

func isInvisible(character rune) bool { return getCharacter(character).isInvisible }

func isClassless(character rune) bool { return getCharacter(character).class >= classMark }

func (b *latticeBuilder) addForm(from, to int, text []byte) {
	words := b.form.splitWords(text, b.buffers)
	text = bytes.TrimFunc(text, isClassless)
	first, _ := utf8.DecodeRune(text)
	last, _ := utf8.DecodeLastRune(text)
	firstClass, lastClass := getCharacter(first).class, getCharacter(last).class
	if len(words) == 1 {
		firstClass, lastClass = classSeparator, classSeparator
	}
	if lastClass != classSeparator {
		words = words[:len(words)-1]
	}
	labelStart := int32(len(b.labels))
	b.labels = append(b.labels, words...)
	for class := range characterClass(positionClassCount) {
		added := edge{
			from: int32(from*positionClassCount + int(class)), to: int32(to*positionClassCount + int(lastClass)),
			labelStart: labelStart, labelEnd: int32(len(b.labels)), followsSpace: class == classSeparator,
		}
		if len(text) == 0 {
			added.to = int32(to*positionClassCount + int(class))
		}
		if len(text) == 0 || class == classSeparator || class == firstClass {
			added.labelStart++ // No word ends between the two segments.
		}
		if b.isReachable[added.from] {
			b.addEdge(added)
		}
	}
}

func (l *lattice) addEdge(added edge) {
	label := l.labels[added.labelStart:added.labelEnd]
	for index := range label {
		if added.startsWord(label, index) {
			added.wordCount++
		}
	}
	l.edges = append(l.edges, added)
	l.isReachable[added.to] = true
}
