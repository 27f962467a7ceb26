package imap

import (
	"bytes"
	"slices"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

// A scan of Dovecot fetches each message as one section, which takes the server a third less time than its header and its text.
// For a header that is not well formed, it asks again: the server's reading of that decides the row, as in every other request.

// maxWholeBytes holds a small message, and the header of nearly any.
const maxWholeBytes = smallMessageBytes + 32<<10

// rowFieldNamesByLength holds rowFieldNames by the length of the name.
var rowFieldNamesByLength = func() map[int][][]byte {
	names := map[int][][]byte{}
	for _, name := range rowFieldNames {
		names[len(name)] = append(names[len(name)], []byte(name))
	}
	return names
}()

// selectRowFields returns what the server would send of rawHeader for rowFieldNames, or nil if it is not well formed.
func selectRowFields(rawHeader []byte) []byte {
	const usualFieldBytes = 512
	if !email.HasOnlyFields(rawHeader) {
		return nil
	}
	selected, isSelected := make([]byte, 0, min(len(rawHeader), usualFieldBytes)), false
	for line := range bytes.Lines(rawHeader) {
		if line[0] != ' ' && line[0] != '\t' {
			name, _, hasColon := bytes.Cut(line, []byte(":"))
			isName := func(candidate []byte) bool { return bytes.EqualFold(candidate, name) }
			isSelected = !hasColon || slices.ContainsFunc(rowFieldNamesByLength[len(name)], isName)
		}
		if isSelected {
			selected = append(selected, line...)
		}
	}
	return selected
}

// fetchesWhole reports whether the first FETCH of messageCount messages asks for each as one section.
func (d *download) fetchesWhole(messageCount int) bool {
	return d.readsBody && d.isDovecot && messageCount >= minScanCount
}

// splitMessage replaces wholeSection with the header and the start of the text. It reports whether the section held both.
func (f *fetchedItems) splitMessage() bool {
	const separator = "\r\n\r\n"
	whole := f.sections[wholeSection]
	delete(f.sections, wholeSection)
	headerBytes := bytes.Index(whole, []byte(separator)) + len(separator)
	text := whole[min(headerBytes, len(whole)):]
	if headerBytes < len(separator) || len(whole) > maxWholeBytes && len(text) <= smallMessageBytes {
		return false
	}
	f.sections[rawHeaderSection], f.sections[textSection] = whole[:headerBytes:headerBytes], text[:min(len(text), smallMessageBytes+1)]
	return true
}
