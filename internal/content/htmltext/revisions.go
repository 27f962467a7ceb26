package htmltext

import (
	"bytes"
	"strings"

	"golang.org/x/net/html/atom"
)

// changeMarker stands where a reading omits deleted or inserted text, or has it.
const changeMarker = "\ufdd1"

// EstimateRevisionMemory returns the bytes that the conversion of document needs for the readings of its revisions.
func EstimateRevisionMemory(document []byte) int {
	// Each of two readings is held twice with its markers, and twice in each of up to four forms without them.
	const copyCount = 20
	var passageBytes, passageEnd, offset int
	for tag := range bytes.SplitSeq(document, []byte("<")) {
		name := tag[:max(0, bytes.IndexAny(tag[:min(len(tag), len("strike>"))], " \t\r\n>"))]
		switch atom.Lookup(bytes.ToLower(name)) {
		case atom.Del, atom.S, atom.Strike, atom.Ins, atom.Rt, atom.Rp:
			passageStart := max(passageEnd, offset-contextBytes)
			passageEnd = offset + len(tag) + contextBytes
			passageBytes += passageEnd - passageStart
		}
		offset += len("<") + len(tag)
	}
	return copyCount * min(passageBytes, len(document))
}

// revisions collects each passage that has deleted or inserted text as it reads before the changes, and after them.
type revisions struct {
	lines                         strings.Builder
	deletionDepth, insertionDepth int
	// annotationDepth is 1 inside a ruby annotation, which counts as an insertion into its word.
	annotationDepth int
	// before and after hold the open line once isChanged is true.
	before, after strings.Builder
	isChanged     bool
}

func (r *revisions) addDepth(element atom.Atom, step int) {
	switch element {
	case atom.Del, atom.S, atom.Strike:
		r.deletionDepth = max(0, r.deletionDepth+step)
	case atom.Rt, atom.Rp, atom.Ruby: // The end tags of an annotation are optional.
		depth := 0
		if element != atom.Ruby && step > 0 {
			depth = 1
		}
		if step != 0 {
			r.insertionDepth, r.annotationDepth = max(0, r.insertionDepth+depth-r.annotationDepth), depth
		}
	case atom.Ins:
		r.insertionDepth = max(0, r.insertionDepth+step)
	}
}

// addText records text, which follows precedingText in the document.
func (r *revisions) addText(precedingText, text string) {
	if text == "\n" {
		r.endLine()
		return
	}
	if !r.isChanged && r.deletionDepth+r.insertionDepth > 0 {
		r.isChanged = true
		lineStart := precedingText[strings.LastIndexByte(precedingText, '\n')+1:]
		r.before.WriteString(lineStart)
		r.after.WriteString(lineStart)
	}
	if r.deletionDepth+r.insertionDepth > 0 {
		r.before.WriteString(changeMarker)
		r.after.WriteString(changeMarker)
	}
	if r.isChanged && r.insertionDepth == 0 {
		r.before.WriteString(text)
	}
	if r.isChanged && r.deletionDepth == 0 {
		r.after.WriteString(text)
	}
}

func (r *revisions) endLine() {
	if !r.isChanged {
		return
	}
	for _, reading := range []*strings.Builder{&r.before, &r.after} {
		for _, passage := range listPassages(reading.String(), changeMarker) {
			r.lines.WriteString(strings.ReplaceAll(passage, changeMarker, ""))
			r.lines.WriteByte('\n')
		}
		reading.Reset()
	}
	r.isChanged = false
}
