package extract

import (
	"cmp"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// revisionWriter adds the readings of a document before its tracked changes: without each insertion, and with each deletion in
// its place. A change of part of a word or a phrase leaves the old one neither in the body nor among the deletions.
type revisionWriter struct {
	// deletionCount is the number of the alternatives of the body up to and including the last deletion.
	deletionCount int
	// bodyStart and notesStart are the offsets at which the open change starts.
	bodyStart, notesStart int
}

func (w *revisionWriter) startChange(x *extraction) {
	w.bodyStart, w.notesStart = x.part.body.byteCount, x.part.notes.byteCount
}

// endChange lets a reading leave out what was written since startChange.
func (w *revisionWriter) endChange(x *extraction) error {
	return cmp.Or(x.addOmission(&x.part.body, w.bodyStart), x.addOmission(&x.part.notes, w.notesStart))
}

func (x *extraction) addOmission(buffer *textBuffer, start int) error {
	if start == buffer.byteCount {
		return nil
	}
	omission := reading.Alternative{Start: start, End: buffer.byteCount}
	err := x.addAlternative(buffer, omission)
	if err != nil || buffer.lastByte > ' ' {
		return err
	}
	// The separator at the end of the range may also stand for one after it.
	omission.Text = " "
	return x.addAlternative(buffer, omission)
}

// addDeletedText records text, which was deleted at the end of the body so far. Deletions at one offset form one alternative of up
// to chunkBytes.
func (w *revisionWriter) addDeletedText(x *extraction, text []byte) error {
	body := &x.part.body
	insertion := reading.Alternative{Start: body.byteCount, End: body.byteCount, Text: string(text)}
	if index := w.deletionCount - 1; index >= 0 && body.alternatives[index].Start == insertion.Start {
		if previous := &body.alternatives[index]; len(previous.Text) < chunkBytes {
			previous.Text += insertion.Text
			return cmp.Or(x.spend(len(previous.Text)/32), x.chargeAlternatives(1, len(text)))
		}
	}
	err := x.addAlternative(body, insertion)
	if err == nil {
		w.deletionCount = len(body.alternatives)
	}
	return err
}

// endParagraph separates a deletion from one in the next paragraph, which has the same offset if the whole paragraph is deleted.
func (w *revisionWriter) endParagraph(x *extraction) error {
	if index := w.deletionCount - 1; index >= 0 && x.part.body.alternatives[index].Start == x.part.body.byteCount &&
		!strings.HasSuffix(x.part.body.alternatives[index].Text, "\n") {
		return w.addDeletedText(x, []byte("\n"))
	}
	return nil
}

// changeIndex holds the tracked changes of an OpenDocument file, which precede its body. The body refers to them by id.
type changeIndex struct {
	// deletedTextByID has nil for an insertion, and no entry for a change of format.
	deletedTextByID map[string][]byte
	regionID        string
	isInDeletion    bool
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
			if name == "change-end" {
				return h.revisions.endChange(h.x)
			}
			h.revisions.startChange(h.x)
		}
	case "change":
		text := changes.deletedTextByID[element.getAttribute("change-id")]
		if err := h.x.spend(len(text)); err != nil {
			return err
		}
		return h.revisions.addDeletedText(h.x, text)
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
	changes := &h.changes
	if !changes.isInDeletion {
		return nil
	}
	changes.deletedTextByID[changes.regionID] = append(changes.deletedTextByID[changes.regionID], text...)
	return h.x.reserve(2 * len(text))
}
