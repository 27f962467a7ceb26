package imap

import (
	"bytes"
	"slices"

	"github.com/fedsearch/fedsearch/internal/content/email"
)

// A search that reads the body fetches the whole header, so a scan of Dovecot does not ask for its fields again. For
// a header that is not well formed, it does: the server's reading of that decides the row, as in every other request.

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

// selectsFields reports whether the first FETCH of messageCount messages leaves out their header fields.
func (d *download) selectsFields(messageCount int) bool {
	return d.readsBody && d.isDovecot && messageCount >= minScanCount
}

// completeFields adds the header fields to the items of a FETCH that left them out, or else sets needsFields.
func (m *message) completeFields(items *fetchedItems) {
	if rawHeader := items.sections[rawHeaderSection]; items.omitsFields && items.sections[headerSection] == nil {
		items.sections[headerSection] = selectRowFields(rawHeader)
		m.needsFields = items.sections[headerSection] == nil
	}
}
