package extract

import (
	"archive/zip"
	"cmp"
	"fmt"
	"maps"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode"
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
	formats             []numberFormat
	formatByID          map[string]numberFormat
	isInStyles, is1904  bool
	isInText            bool
	reservedSharedBytes int
}

var getBuiltInFormats = sync.OnceValue(func() map[string]numberFormat {
	formatByID := map[string]numberFormat{}
	for id, code := range builtInFormatCodes {
		formatByID[id] = parseNumberFormat(code)
	}
	// These built-in formats are dates, the later ones in East Asian and Thai locales.
	for _, ids := range [][2]int{{14, 22}, {27, 36}, {45, 47}, {50, 58}, {71, 81}} {
		for id := ids[0]; id <= ids[1]; id++ {
			formatByID[strconv.Itoa(id)] = numberFormat{isDate: true, isDuration: id == 46}
		}
	}
	return formatByID
})

func newWorkbook(x *extraction) *workbook {
	return &workbook{markupHandler: markupHandler{x: x}, formatByID: maps.Clone(getBuiltInFormats())}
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
	case "numfmt":
		return b.addNumberFormat(element.getAttribute("numfmtid"), element.getAttribute("formatcode"))
	case "cellxfs":
		b.isInStyles = true
	case "xf":
		if b.isInStyles {
			b.formats = append(b.formats, b.formatByID[element.getAttribute("numfmtid")])
		}
	case "rph":
		b.sharedText = append(b.sharedText, ' ')
	case "t":
		b.isInText = true
	}
	return nil
}

func (b *workbook) addNumberFormat(formatID, code string) error {
	if err := b.x.reserve(formatBytesPerCodeByte * len(code)); err != nil {
		return err
	}
	b.formatByID[formatID] = parseNumberFormat(code)
	// A format such as 0 "units" adds its text to each cell.
	return b.writeStringLiterals(code)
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

// readNumber returns the text of a numeric cell. It adds the value, and what the cell displays, to the notes if they differ from that.
func (b *workbook) readNumber(text string, styleIndex int) (string, error) {
	value := b.formatNumber(text, numberFormat{})
	if styleIndex < 0 || styleIndex >= len(b.formats) {
		return value, nil
	}
	format := b.formats[styleIndex]
	text = b.formatNumber(text, format)
	if err := b.x.writeNote(b.formatOtherTime(value, format)); err != nil {
		return "", err
	}
	for _, mask := range format.masks {
		shown := mask.formatValue(value)
		if err := b.x.spend(len(mask.placeholders) + len(shown)); err != nil {
			return "", err
		}
		for _, reading := range []string{value, shown} {
			if trimSymbols(reading) == trimSymbols(text) {
				continue
			}
			if err := b.x.writeNote(reading); err != nil {
				return "", err
			}
		}
	}
	return text, nil
}

// formatOtherTime returns the number text as a duration or as a date if format shows one that formatNumber does not write, and otherwise "".
func (b *workbook) formatOtherTime(text string, format numberFormat) string {
	if format.hasMonthName && !format.isDate {
		return b.formatNumber(text, numberFormat{isDate: true})
	}
	if !format.isDuration {
		return ""
	}
	dayCount, _ := strconv.ParseFloat(text, 64)
	seconds := math.Round(math.Abs(dayCount) * 86400)
	return fmt.Sprintf("%.0f:%02.0f:%02.0f", math.Floor(seconds/3600), math.Mod(math.Floor(seconds/60), 60), math.Mod(seconds, 60))
}

// trimSymbols removes the signs, currency symbols and padding around text, which no search reads.
func trimSymbols(text string) string {
	return strings.TrimFunc(text, func(character rune) bool { return !unicode.In(character, unicode.Letter, unicode.Number, unicode.Mark) })
}

// formatNumber writes a date as in ISO 8601, and any other number with the 15 digits that a spreadsheet keeps.
func (b *workbook) formatNumber(text string, format numberFormat) string {
	if !format.isDate && !format.isPercent && format.minDigitCount == 0 && len(text) <= 15 && !strings.ContainsAny(text, "eE") {
		return text
	}
	value, err := strconv.ParseFloat(text, 64)
	const maxSerial, secondsPerDay = 2958465, 86400
	suffix := ""
	switch {
	case err != nil || math.Abs(value) > 1e30:
		return text
	case format.isDate && value >= 0 && value <= maxSerial:
		epoch := time.Date(1899, 12, 30, 0, 0, 0, 0, time.UTC)
		if b.is1904 {
			epoch = time.Date(1904, 1, 1, 0, 0, 0, 0, time.UTC)
		}
		instant := time.Unix(epoch.Unix()+int64(math.Round(value*secondsPerDay)), 0).UTC()
		if value < 1 {
			return instant.Format(time.TimeOnly)
		}
		return strings.TrimSuffix(instant.Format(time.DateTime), " 00:00:00")
	case format.isPercent:
		value = 100 * value
		suffix = "%"
	case !strings.ContainsAny(text, ".eE"):
		return strings.Repeat("0", max(0, format.minDigitCount-len(text))) + text
	}
	value, _ = strconv.ParseFloat(strconv.FormatFloat(value, 'g', 15, 64), 64)
	return strconv.FormatFloat(value, 'f', -1, 64) + suffix
}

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
	book                *workbook
	cellType, cellStyle string
	isInValue           bool
}

func (h *sheetHandler) startElement(element *xmlElement) error {
	switch string(element.name) {
	case "row":
		return h.x.writeSeparator(&h.x.part.body, "\n")
	case "c":
		h.cellType = element.getAttribute("t")
		h.cellStyle = element.getAttribute("s")
		return h.x.writeSeparator(&h.x.part.body, "\t")
	case "v":
		h.isInValue = true
		return nil
	}
	return h.officeHandler.startElement(element)
}

func (h *sheetHandler) endElement(name []byte) error {
	if h.isInValue {
		h.isInValue = false
		return nil
	}
	return h.officeHandler.endElement(name)
}

func (h *sheetHandler) addText(text []byte) error {
	value := string(text)
	switch {
	case !h.isInValue && h.noteDepth > 0:
		return h.markupHandler.addText(getHeaderCodePattern().ReplaceAll(text, []byte(" ")))
	case !h.isInValue:
		return h.officeHandler.addText([]byte(unescapeCell(value)))
	case h.cellType == "s":
		index, err := strconv.Atoi(strings.TrimSpace(value))
		if err != nil || index < 0 || index >= len(h.book.sharedEnds) {
			h.x.addReason(ReasonDamaged)
			return nil
		}
		value = h.book.getSharedString(index)
		h.book.isShown[index] = true
	case h.cellType == "d" && strings.Contains(value, "T"):
		return cmp.Or(h.x.write(&h.x.part.body, strings.Replace(value, "T", " ", 1)), h.x.writeNote(value))
	case h.cellType == "b":
		value = strings.ToUpper(strconv.FormatBool(value == "1"))
	case cmp.Or(h.cellType, "n") == "n":
		styleIndex, _ := strconv.Atoi(cmp.Or(h.cellStyle, "0"))
		number, err := h.book.readNumber(strings.TrimSpace(value), styleIndex)
		return cmp.Or(err, h.x.write(&h.x.part.body, number))
	}
	return h.x.write(&h.x.part.body, unescapeCell(value))
}
