package reading

import "slices"

// boundaryText has no word, so as an ordinary alternative it changes no reading.
const boundaryText = "\x1d\x1d"

// WithBoundary returns t with an alternative that says that t does not continue the text to which it is joined. No phrase or proximity
// matches across it.
func (t Text) WithBoundary() Text {
	t.Alternatives = append([]Alternative{{Text: boundaryText}}, t.Alternatives...)
	return t
}

// CutBoundaries returns t without the alternatives of WithBoundary, and their offsets.
func (t Text) CutBoundaries() (_ Text, offsets []int) {
	isBoundary := func(a Alternative) bool { return a.Text == boundaryText && a.Start == a.End }
	for _, alternative := range t.Alternatives {
		if isBoundary(alternative) {
			offsets = append(offsets, alternative.Start)
		}
	}
	if offsets != nil {
		t.Alternatives = slices.DeleteFunc(slices.Clone(t.Alternatives), isBoundary)
	}
	return t, offsets
}
