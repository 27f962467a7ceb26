package extract

import (
	"cmp"
	"strings"
)

// openDocumentCell is the state of the open cell of a table.
type openDocumentCell struct {
	value string
	// text is the start of what the cell displays, and start its offset in target, which is nil before the first paragraph.
	text       []byte
	start      int
	target     *textBuffer
	hasFormula bool
	// noteDepth is that of the cell, which its annotations and frames exceed.
	noteDepth int
}

func (h *openDocumentHandler) startCell(element *xmlElement) {
	h.cell = openDocumentCell{
		value: cmp.Or(element.getAttribute("value"), element.getAttribute("string-value"), strings.Replace(element.getAttribute("date-value"), "T", " ", 1)),
		text:  h.cell.text[:0], hasFormula: element.getAttribute("formula") != "" && element.getAttribute("value-type") != "string", noteDepth: h.noteDepth,
	}
}

func (h *openDocumentHandler) startParagraph(element *xmlElement) error {
	err := h.markupHandler.startElement(element)
	if h.cell.target == nil && h.noteDepth == h.cell.noteDepth {
		h.cell.target, h.cell.start = h.getTarget(), h.getTarget().byteCount
	}
	return err
}

// addCellValue makes the value of the open cell another reading of its first paragraph, which has just ended.
func (h *openDocumentHandler) addCellValue() error {
	cell := &h.cell
	if cell.target == nil || h.noteDepth != cell.noteDepth || cell.value == "" {
		return nil
	}
	value := cell.value
	cell.value = ""
	if cell.target.byteCount == cell.start {
		return h.x.write(cell.target, value)
	}
	return h.x.addCellReading(cell.target, cell.start, string(cell.text), value)
}

// endCell writes the value of a cell that has no paragraph.
func (h *openDocumentHandler) endCell() error {
	cell, target := h.cell, h.getTarget()
	h.cell = openDocumentCell{text: cell.text[:0]}
	if cell.hasFormula && cell.target == nil && cell.value == "" {
		h.x.addReason(ReasonNoResult)
	}
	if cell.value == "" {
		return nil
	}
	return cmp.Or(h.x.writeSeparator(target, "\n"), h.x.write(target, cell.value), h.x.writeSeparator(target, "\n"))
}
