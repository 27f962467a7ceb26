package htmltext

import (
	"strings"

	"golang.org/x/net/html/atom"
)

// revisions collects each line that has deleted or inserted text as it reads before the changes, and after them.
type revisions struct {
	lines                         strings.Builder
	deletionDepth, insertionDepth int
	// before and after hold the open line once isChanged is true.
	before, after strings.Builder
	isChanged     bool
}

func (r *revisions) addDepth(element atom.Atom, step int) {
	switch element {
	case atom.Del, atom.S, atom.Strike:
		r.deletionDepth = max(0, r.deletionDepth+step)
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
		r.lines.WriteString(reading.String())
		r.lines.WriteByte('\n')
		reading.Reset()
	}
	r.isChanged = false
}
