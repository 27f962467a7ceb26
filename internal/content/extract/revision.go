package extract

import (
	"bytes"
	"strings"
)

// originalParagraph collects the open paragraph as it read before its tracked changes. A change of part of a word or a phrase
// leaves the old one neither in the body nor among the deletions.
type originalParagraph struct {
	text      []byte
	isChanged bool
}

// addText records running text of the paragraph, which a tracked change may have inserted or deleted.
func (p *originalParagraph) addText(x *extraction, text []byte, isInserted, isDeleted bool) error {
	p.isChanged = p.isChanged || (len(text) > 0 && (isInserted || isDeleted))
	if isDeleted || !isInserted {
		p.text = append(p.text, text...)
	}
	if len(p.text) < 4*chunkBytes || (len(p.text) < 8*chunkBytes && !bytes.HasSuffix(p.text, []byte(" "))) {
		return nil
	}
	return p.writeText(x)
}

// writeText adds the paragraph to the notes if it has a change, and starts the next one.
func (p *originalParagraph) writeText(x *extraction) (err error) {
	if p.isChanged {
		err = x.writeNote(string(p.text))
	}
	*p = originalParagraph{text: p.text[:0]}
	return err
}

// changeIndex holds the tracked changes of an OpenDocument file, which precede its body. The body refers to them by id.
type changeIndex struct {
	// deletedTextByID has nil for an insertion, and no entry for a change of format.
	deletedTextByID map[string][]byte
	regionID        string
	isInDeletion    bool
	// isInserted is true between the start and the end of an insertion in the body.
	isInserted bool
}

// trackChangeElement is the part of startElement that concerns tracked changes.
func (h *openDocumentHandler) trackChangeElement(element *xmlElement) error {
	const entryBytes = 128
	changes := &h.changes
	switch name := string(element.name); name {
	case "changed-region":
		changes.regionID = element.getAttribute("id")
		return h.x.reserve(entryBytes + len(changes.regionID))
	case "insertion", "deletion":
		changes.deletedTextByID[changes.regionID] = nil
		changes.isInDeletion = name == "deletion"
	case "change-start", "change-end":
		if text, isTracked := changes.deletedTextByID[element.getAttribute("change-id")]; isTracked && text == nil {
			changes.isInserted = strings.HasSuffix(name, "start")
		}
	case "change":
		text := changes.deletedTextByID[element.getAttribute("change-id")]
		if err := h.x.spend(len(text)); err != nil {
			return err
		}
		return h.original.addText(h.x, text, false, true)
	case "p", "h":
		if changes.isInDeletion && changes.deletedTextByID[changes.regionID] != nil {
			return h.trackChangeText([]byte("\n"))
		}
	case "s", "tab", "line-break":
		return h.trackChangeText([]byte(" "))
	}
	return nil
}

func (h *openDocumentHandler) trackChangeText(text []byte) error {
	switch changes := &h.changes; {
	case changes.isInDeletion:
		changes.deletedTextByID[changes.regionID] = append(changes.deletedTextByID[changes.regionID], text...)
		return h.x.reserve(2 * len(text))
	case h.noteDepth == 0:
		return h.original.addText(h.x, text, changes.isInserted, false)
	default:
		return nil
	}
}
