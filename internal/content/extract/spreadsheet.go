package extract

import (
	"archive/zip"
	"cmp"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/content/numberformat"
)

const (
	sharedStringsPart = "xl/sharedstrings.xml"
	// styleBytes is the memory of one cell style.
	styleBytes = 64
)

// workbook holds what the cells of an XLSX file refer to.
type workbook struct {
	markupHandler
	// sharedText is the concatenation of the shared strings, and sharedEnds holds the end of each.
	sharedText []byte
	sharedEnds []int32
	// isShown holds for each shared string whether a cell has referred to it.
	isShown []bool
	runs    runTracker
	// formats holds the number format of each cell style.
	formats             []numberformat.Format
	formatByID          map[int]numberformat.Format
	isInStyles, is1904  bool
	isInText            bool
	reservedSharedBytes int
	// isUncalculated is true if the writer has left the formulas to the program that opens the file.
	isUncalculated bool
}

func newWorkbook(x *extraction) *workbook {
	return &workbook{markupHandler: markupHandler{x: x}, formatByID: map[int]numberformat.Format{}}
}

func (x *extraction) readWorkbook(entries []*zip.File) (*workbook, error) {
	book := newWorkbook(x)
	for _, name := range []string{"xl/workbook.xml", "xl/styles.xml", sharedStringsPart} {
		if err := x.scanEntry(findEntry(entries, name), book); err != nil {
			return nil, err
		}
	}
	return book, nil
}

func (b *workbook) startElement(element *xmlElement) error {
	b.runs.startElement(element)
	switch string(element.name) {
	case "workbookpr":
		// An extension has an element of the same name without this attribute.
		is1904, _ := strconv.ParseBool(element.getAttribute("date1904"))
		b.is1904 = b.is1904 || is1904
	case "calcpr":
		b.isUncalculated, _ = strconv.ParseBool(element.getAttribute("fullcalconload"))
	case "numfmt":
		return b.addNumberFormat(getFormatID(element), element.getAttribute("formatcode"))
	case "cellxfs":
		b.isInStyles = true
	case "xf":
		if b.isInStyles {
			b.addCellStyle(getFormatID(element))
		}
	case "rph":
		b.sharedText = append(b.sharedText, ' ')
	case "t":
		b.isInText = true
	}
	return nil
}

func getFormatID(element *xmlElement) int {
	formatID, _ := strconv.Atoi(element.getAttribute("numfmtid")) // The default is General.
	return formatID
}

func (b *workbook) addNumberFormat(formatID int, code string) (err error) {
	b.formatByID[formatID], err = b.x.parseNumberFormat(code)
	// A conditional format, which is not evaluated, adds its text to a cell too.
	return cmp.Or(err, b.writeStringLiterals(code))
}

func (b *workbook) addCellStyle(formatID int) {
	format, isDefined := b.formatByID[formatID]
	if !isDefined {
		format = numberformat.GetBuiltIn(formatID)
	}
	b.formats = append(b.formats, format)
}

// getFormat returns General for an unknown styleIndex.
func (b *workbook) getFormat(styleIndex int) numberformat.Format {
	if styleIndex < 0 || styleIndex >= len(b.formats) {
		return numberformat.Format{}
	}
	return b.formats[styleIndex]
}

func (b *workbook) endElement(name []byte) error {
	switch string(name) {
	case "cellxfs":
		b.isInStyles = false
	case "t":
		b.isInText = false
	case "si":
		b.sharedEnds = append(b.sharedEnds, int32(len(b.sharedText)))
		b.isShown = append(b.isShown, false)
	}
	growth := cap(b.sharedText) + 5*cap(b.sharedEnds) + styleBytes*(len(b.formats)+len(b.formatByID)) - b.reservedSharedBytes
	b.reservedSharedBytes += growth
	if b.reservedSharedBytes > 2*maxTextBytes {
		return partError{ReasonTooLarge}
	}
	if growth > 0 {
		return b.x.reserve(growth)
	}
	return nil
}

func (b *workbook) addText(text []byte) error {
	if !b.isInText {
		return nil
	}
	isBoundary := b.runs.startText()
	if isBoundary {
		b.sharedText = append(b.sharedText, breakMarker...)
	}
	b.sharedText = append(b.sharedText, text...)
	return nil
}

func (b *workbook) getSharedString(index int) string {
	start := int32(0)
	if index > 0 {
		start = b.sharedEnds[index-1]
	}
	return string(b.sharedText[start:b.sharedEnds[index]])
}

// writeUnusedStrings adds the shared strings that no worksheet showed, such as those of deleted cells.
func (b *workbook) writeUnusedStrings() error {
	for index, isShown := range b.isShown {
		if isShown {
			continue
		}
		if err := b.x.writeNote(unescapeCell(b.getSharedString(index))); err != nil {
			return err
		}
	}
	return nil
}

var (
	// getEscapePattern matches how SpreadsheetML writes a character that XML lacks, such as a carriage return.
	getEscapePattern = compileLazily(`_x[0-9A-Fa-f]{4}_`)
	// getHeaderCodePattern matches the commands in a page header, such as &C and &"Arial,Bold", and the escaped ampersand.
	getHeaderCodePattern = compileLazily(`&("[^"]*"|\d+|K\w{6}|K\d\d[-+]\d{3}|[A-Z&])`)
)

func unescapeCell(text string) string {
	if !strings.Contains(text, "_x") {
		return text
	}
	return getEscapePattern().ReplaceAllStringFunc(text, func(escape string) string {
		character, _ := strconv.ParseUint(escape[2:6], 16, 16)
		return string(rune(character))
	})
}

// sheetHandler writes a worksheet with a line for each row, and a tab between cells.
type sheetHandler struct {
	officeHandler
	book *workbook
	cell sheetCell
}

// sheetCell is the state of the open cell of a worksheet.
type sheetCell struct {
	valueType             string
	format                numberformat.Format
	isInValue             bool
	hasFormula, hasResult bool
	// inlineText collects a string inside the cell if the format adds to it.
	inlineText []byte
}

func (h *sheetHandler) startElement(element *xmlElement) error {
	switch string(element.name) {
	case "row":
		return h.x.writeSeparator(&h.x.part.body, "\n")
	case "c":
		styleIndex, _ := strconv.Atoi(cmp.Or(element.getAttribute("s"), "0"))
		h.cell = sheetCell{valueType: cmp.Or(element.getAttribute("t"), "n"), format: h.book.getFormat(styleIndex)}
		return h.x.writeSeparator(&h.x.part.body, "\t")
	case "f":
		h.cell.hasFormula = true
	case "is":
		h.cell.hasResult = true
	case "v":
		// Only a string can be empty.
		h.cell.isInValue, h.cell.hasResult = true, h.cell.valueType == "str"
		return nil
	}
	return h.officeHandler.startElement(element)
}

func (h *sheetHandler) endElement(name []byte) (err error) {
	switch {
	case h.cell.isInValue:
		h.cell.isInValue = false
		return nil
	case string(name) == "is":
		err = h.x.writeTextCell(unescapeCell(string(h.cell.inlineText)), h.cell.format)
	case string(name) == "c":
		if h.cell.hasFormula && !h.cell.hasResult {
			h.x.addReason(ReasonNoResult)
		}
		h.cell = sheetCell{}
	}
	return cmp.Or(err, h.officeHandler.endElement(name))
}

func (h *sheetHandler) addText(text []byte) error {
	switch {
	case h.cell.isInValue:
		return h.writeValue(string(text))
	case h.noteDepth > 0:
		return h.markupHandler.addText(getHeaderCodePattern().ReplaceAll(text, []byte(" ")))
	case h.textDepth > 0 && h.cell.format.HasTextSection():
		if h.runs.startText() {
			h.cell.inlineText = append(h.cell.inlineText, breakMarker...)
		}
		if h.cell.inlineText = append(h.cell.inlineText, text...); len(h.cell.inlineText) > maxTokenBytes {
			return partError{ReasonTooLarge}
		}
		return nil
	default:
		return h.officeHandler.addText([]byte(unescapeCell(string(text))))
	}
}

func (h *sheetHandler) writeValue(value string) error {
	trimmed := strings.TrimSpace(value)
	// A writer that calculates nothing may store 0 for each formula.
	h.cell.hasResult = h.cell.hasResult || trimmed != "" && (trimmed != "0" || h.cell.valueType != "n" || !h.book.isUncalculated)
	switch h.cell.valueType {
	case "s":
		index, err := strconv.Atoi(trimmed)
		if err != nil || index < 0 || index >= len(h.book.sharedEnds) {
			h.x.addReason(ReasonDamaged)
			return nil
		}
		value = h.book.getSharedString(index)
		h.book.isShown[index] = true
	case "d":
		return h.x.writeDateCell(trimmed, h.cell.format)
	case "b":
		return h.x.write(&h.x.part.body, formatBoolean(trimmed))
	case "n", "":
		return h.x.writeNumberCell(trimmed, h.cell.format, h.book.is1904)
	}
	return h.x.writeTextCell(unescapeCell(value), h.cell.format)
}
