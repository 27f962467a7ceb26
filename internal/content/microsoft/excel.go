package microsoft

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
)

// The record types of [MS-XLS], section 2.3.
const (
	sheetOldNumber      = 0x0003
	sheetOldLabel       = 0x0004
	sheetFormula        = 0x0006
	sheetPageHeader     = 0x0014
	sheetPageFooter     = 0x0015
	sheetDefinedName    = 0x0018
	sheetNote           = 0x001c
	sheetDate1904       = 0x0022
	sheetFilePassword   = 0x002f
	sheetFont           = 0x0031
	sheetContinue       = 0x003c
	sheetCodePage       = 0x0042
	sheetObject         = 0x005d
	sheetUncalculated   = 0x005e
	sheetExternalCells  = 0x005a
	sheetOldPicture     = 0x007f
	sheetName           = 0x0085
	sheetPackedNumbers  = 0x00bd
	sheetPivotField     = 0x00c7
	sheetPivotNumber    = 0x00c9
	sheetPivotString    = 0x00cd
	sheetRichLabel      = 0x00d6
	sheetCellStyle      = 0x00e0
	sheetDrawingGroup   = 0x00eb
	sheetDrawing        = 0x00ec
	sheetSharedStrings  = 0x00fc
	sheetSharedLabel    = 0x00fd
	sheetExternalBook   = 0x01ae
	sheetTextObject     = 0x01b6
	sheetHyperlink      = 0x01b8
	sheetValidation     = 0x01be
	sheetNumber         = 0x0203
	sheetLabel          = 0x0204
	sheetBoolean        = 0x0205
	sheetFormulaString  = 0x0207
	sheetArrayFormula   = 0x0221
	sheetPackedNumber   = 0x027e
	sheetNumberFormat   = 0x041e
	sheetSharedFormula  = 0x04bc
	sheetLinkTooltip    = 0x0800
	sheetStart          = 0x0809
	sheetEnd            = 0x000a
	sheetOtherPageTexts = 0x089c
	sheetChartText      = 0x100d
)

// cellHeaderBytes holds the row, the column and the style of a cell.
const cellHeaderBytes = 6

// spreadsheet reads an XLS file in BIFF8, or in the BIFF5 of Excel 5.0 and 95.
type spreadsheet struct {
	*reader
	book     Workbook
	isBIFF5  bool
	codePage int
	// isRaisedFont holds for each font whether it is a superscript or a subscript.
	isRaisedFont  []bool
	sharedStrings []string
	isShown       []bool
	// row is that of the last cell, or -1.
	row int
	// drawing joins the fragments of the drawing of the open sheet.
	drawing []byte
	// openCount counts the substreams that have started and not ended.
	openCount   int
	isDecrypted bool
	// formulaStyleIndex is the style of the last cell with a formula.
	formulaStyleIndex int
	results           formulaResults
}

func (r *reader) readWorkbook(storage *entry) {
	const biff8Version = 0x600
	data := r.readStream(cmp.Or(storage.findChild("Workbook"), storage.findChild("Book")))
	if getUint16(data, 0) != sheetStart {
		r.addFault(FaultUnsupported)
		return
	}
	s := &spreadsheet{reader: r, book: r.sink.NewWorkbook(), codePage: codePageWestern, row: -1}
	s.isBIFF5 = getUint16(data, 4) < biff8Version
	if !s.readRecords(data) {
		r.addFault(FaultEncrypted)
		return
	}
	if s.openCount > 0 {
		r.addFault(FaultDamaged)
	}
	if s.results.isMissing() {
		r.addFault(FaultNoResult)
	}
	for index, text := range s.sharedStrings {
		if !s.isShown[index] {
			r.writeNote(text)
		}
	}
	for _, cache := range storage.findChild("_SX_DB_CUR").listChildren() {
		if s.isDecrypted {
			r.addUnreadPart("pivot cache "+cache.Name, FaultEncrypted)
		} else {
			s.readRecords(r.readStream(cache))
		}
	}
	for _, child := range storage.children {
		if strings.HasPrefix(child.Name, "MBD") {
			r.addObject(child)
		}
	}
}

// readRecords returns false if the records are encrypted.
func (s *spreadsheet) readRecords(stream []byte) bool {
	for data := stream; len(data) >= 4; {
		kind := getUint16(data, 0)
		input := continuedCursor{cursor: cursor{data: getRange(data, 4, getUint16(data, 2))}}
		data = data[4+len(input.data):]
		if kind == sheetFilePassword {
			getKey := findDefaultKey(input.data)
			if getKey == nil || s.isDecrypted {
				return false
			}
			s.isDecrypted = s.spend(len(data) / 2)
			decryptRecords(stream, len(stream)-len(data), getKey)
		}
		end := 0
		for getUint16(data, end) == sheetContinue {
			end += 4 + getUint16(data, end+2)
		}
		input.continuations, data = getRange(data, 0, end), getSuffix(data, end)
		if !s.spend(recordBytes + len(input.data) + len(input.continuations)) {
			break
		}
		s.readRecord(kind, &input)
	}
	return true
}

func (s *spreadsheet) readRecord(kind int, input *continuedCursor) {
	switch kind {
	case sheetStart:
		s.openCount++
	case sheetEnd:
		s.openCount--
		s.row = -1
		s.readDrawing(s.drawing, 0)
		s.drawing = s.drawing[:0]
	case sheetSharedLabel, sheetLabel, sheetRichLabel, sheetNumber, sheetPackedNumber, sheetPackedNumbers, sheetBoolean:
		s.readCell(kind, input)
	case sheetUncalculated:
		s.results.isUncalculated = true
	case sheetFormula:
		s.readFormulaCell(input.data)
	case sheetFormulaString:
		s.writeText(s.readString(input, input.readUint16()), s.formulaStyleIndex)
	case sheetCodePage, sheetDate1904, sheetFont, sheetNumberFormat, sheetCellStyle, sheetSharedStrings:
		s.readDefinition(kind, input)
	case sheetDrawingGroup, sheetDrawing, sheetObject, sheetTextObject, sheetOldPicture:
		s.readShape(kind, input)
	case sheetArrayFormula, sheetSharedFormula, sheetDefinedName, sheetValidation, sheetExternalCells:
		s.readFormulaRecord(kind, input)
	default:
		s.readAnnotation(kind, input)
	}
}

// readDefinition reads a record that cells refer to.
func (s *spreadsheet) readDefinition(kind int, input *continuedCursor) {
	const scriptOffset, skippedFontIndex = 8, 4
	switch kind {
	case sheetCodePage:
		if codePage := input.readUint16(); codePage != codePageUTF16 {
			s.codePage = codePage
		}
	case sheetDate1904:
		if input.readUint16() != 0 {
			s.book.Use1904Epoch()
		}
	case sheetFont:
		if len(s.isRaisedFont) == skippedFontIndex {
			s.isRaisedFont = append(s.isRaisedFont, false)
		}
		s.isRaisedFont = append(s.isRaisedFont, getUint16(input.data, scriptOffset) != 0)
	case sheetNumberFormat:
		formatID := input.readUint16()
		s.callSink(func() error { return s.book.AddNumberFormat(formatID, s.readVersionedString(input)) })
	case sheetCellStyle:
		s.callSink(func() error { return s.book.AddCellStyle(getUint16(input.data, 2)) })
	case sheetSharedStrings:
		s.readSharedStrings(input)
	}
}

// startCell writes the separator before a cell: a line for each row, and a tab between cells.
func (s *spreadsheet) startCell(header []byte) {
	separator := "\t"
	if row := getUint16(header, 0); row != s.row {
		s.row, separator = row, "\n"
	}
	s.writeRun(separator, Style{})
}

func (s *spreadsheet) readCell(kind int, input *continuedCursor) {
	const packedCellBytes = 6
	data := input.data
	if kind == sheetPackedNumber || kind == sheetPackedNumbers {
		for cell := range slices.Chunk(getSuffix(data, 4), packedCellBytes) {
			if len(cell) == packedCellBytes {
				s.startCell(data)
				s.writeNumber(unpackNumber(getUint32(cell, 2)), getUint16(cell, 0))
			}
		}
		return
	}
	s.startCell(input.readBytes(cellHeaderBytes))
	switch kind {
	case sheetSharedLabel:
		if index := input.readUint32(); index < len(s.sharedStrings) {
			s.isShown[index] = true
			s.writeText(s.sharedStrings[index], getUint16(data, 4))
		} else {
			s.addFault(FaultDamaged)
		}
	case sheetLabel, sheetRichLabel:
		s.writeText(s.readString(input, input.readUint16()), getUint16(data, 4))
	case sheetNumber:
		s.writeNumber(math.Float64frombits(getUint64(data, cellHeaderBytes)), getUint16(data, 4))
	case sheetBoolean:
		s.writeBoolean(getUint8(data, cellHeaderBytes), getUint8(data, cellHeaderBytes+1) != 0)
	}
}

// unpackNumber decodes an RkNumber.
func unpackNumber(packed int) float64 {
	const hundredthsFlag, integerFlag = 1, 2
	value := math.Float64frombits(uint64(packed&^3) << 32)
	if packed&integerFlag != 0 {
		value = float64(int32(packed) >> 2)
	}
	if packed&hundredthsFlag != 0 {
		value /= 100
	}
	return value
}

func (s *spreadsheet) writeNumber(value float64, styleIndex int) {
	const formattingBytes = 16
	s.spend(formattingBytes)
	s.callSink(func() error { return s.book.WriteNumber(value, styleIndex) })
}

func (s *spreadsheet) writeText(text string, styleIndex int) {
	s.callSink(func() error { return s.book.WriteText(text, styleIndex) })
}

var errorTextByCode = map[int]string{
	0x00: "#NULL!", 0x07: "#DIV/0!", 0x0f: "#VALUE!", 0x17: "#REF!", 0x1d: "#NAME?", 0x24: "#NUM!", 0x2a: "#N/A",
}

func (s *spreadsheet) writeBoolean(value int, isError bool) {
	if isError {
		s.writeRun(errorTextByCode[value], Style{})
	} else {
		s.writeRun(strings.ToUpper(strconv.FormatBool(value != 0)), Style{})
	}
}

// readFormulaCell writes the last result of a formula. If that is a string, it has a record of its own.
func (s *spreadsheet) readFormulaCell(data []byte) {
	const nonNumberMark, booleanType, errorType, formulaOffset = 0xffff, 1, 2, 20
	s.startCell(data)
	s.formulaStyleIndex = getUint16(data, 4)
	result := getRange(data, cellHeaderBytes, 8)
	if getUint16(result, 6) != nonNumberMark {
		s.writeNumber(math.Float64frombits(getUint64(result, 0)), getUint16(data, 4))
	} else if resultType := getUint8(result, 0); resultType == booleanType || resultType == errorType {
		s.writeBoolean(getUint8(result, 2), resultType == errorType)
	}
	formula := getRange(data, formulaOffset+2, getUint16(data, formulaOffset))
	s.results.addResult(result, formula)
	s.readFormula(formula)
}

// readShape reads a record of a drawing. A Continue record after any of them may hold the next fragment of the drawing.
func (s *spreadsheet) readShape(kind int, input *continuedCursor) {
	const textLengthOffset, runBytesOffset = 10, 12
	switch {
	case kind == sheetOldPicture:
		s.sink.AddPicture(0)
		return
	case kind == sheetObject && s.isBIFF5:
		s.readBIFF5TextBox(input.data)
		return
	case kind == sheetObject:
		input.data = nil
	case kind == sheetTextObject:
		length, runBytes := getUint16(input.data, textLengthOffset), getUint16(input.data, runBytesOffset)
		input.data = nil
		s.writeRun(input.readCharacters(length, false)+"\n", Style{IsAside: true})
		input.skipContinued(runBytes)
	}
	for input.advance() {
		// The pictures themselves are not needed.
		fragment := input.readBytes(len(input.data))
		if (kind != sheetDrawingGroup || len(s.drawing) < chunkBytes) && s.reserve(2*len(fragment)) {
			s.drawing = append(s.drawing, fragment...)
		}
	}
}

// readBIFF5TextBox reads the text of a text box or a button, which follows its name and its macro.
func (s *spreadsheet) readBIFF5TextBox(data []byte) {
	const textBoxType, buttonType, textLengthOffset, nameOffset = 6, 7, 44, 70
	if objectType := getUint16(data, 4); objectType != textBoxType && objectType != buttonType {
		return
	}
	offset := nameOffset
	if getUint16(data, 30) > 0 {
		offset += (getUint8(data, offset) + 2) &^ 1
	}
	offset += (getUint16(data, 26) + 1) &^ 1
	text := s.decodeCodePage(getRange(data, offset, getUint16(data, textLengthOffset)), s.codePage)
	s.writeRun(text+"\n", Style{IsAside: true})
}

// readAnnotation reads a record whose text is outside the cells.
func (s *spreadsheet) readAnnotation(kind int, input *continuedCursor) {
	const otherPageLengthsOffset, otherPageTextCount = 30, 4
	writePageText := func(code string) { s.callSink(func() error { return s.book.WritePageHeader(code) }) }
	switch kind {
	case sheetName:
		input.skipBytes(6)
		s.writeNote(s.readString(input, input.readUint8()))
	case sheetPageHeader, sheetPageFooter:
		writePageText(s.readVersionedString(input))
	case sheetOtherPageTexts:
		input.skipBytes(otherPageLengthsOffset)
		for length := range slices.Chunk(input.readBytes(2*otherPageTextCount), 2) {
			if getUint16(length, 0) > 0 {
				writePageText(s.readVersionedString(input))
			}
		}
	case sheetNote:
		// BIFF5 has the text here, and BIFF8 the author.
		if input.skipBytes(4); !s.isBIFF5 {
			input.skipBytes(4)
		}
		s.writeNote(s.readString(input, input.readUint16()))
	case sheetHyperlink:
		s.readHyperlink(getSuffix(input.data, 8))
	case sheetLinkTooltip:
		s.writeNote(decodeUTF16(getSuffix(input.data, 10)))
	case sheetOldLabel:
		// A chart of BIFF5 keeps its data in the cell records of BIFF2.
		input.skipBytes(cellHeaderBytes + 1)
		s.writeNote(s.readVersionedString(input))
	case sheetOldNumber:
		s.writeNumberNote(getSuffix(input.data, cellHeaderBytes+1))
	case sheetChartText:
		input.skipBytes(2)
		s.writeNote(s.readString(input, input.readUint8()))
	case sheetPivotField, sheetPivotString, sheetPivotNumber, sheetExternalBook:
		s.readCachedValue(kind, input)
	}
}

// readCachedValue reads a copy of data from a pivot table's source or from another workbook.
func (s *spreadsheet) readCachedValue(kind int, input *continuedCursor) {
	const fieldNameOffset, maxPathLength = 14, 0xff
	switch kind {
	case sheetPivotField:
		input.skipBytes(fieldNameOffset)
		s.writeNote(s.readString(input, input.readUint16()))
	case sheetPivotString:
		s.writeNote(s.readString(input, input.readUint16()))
	case sheetPivotNumber:
		s.writeNumberNote(input.data)
	case sheetExternalBook:
		// The path, whose separators are control characters, and the names of the sheets.
		for input.skipBytes(2); getUint16(input.data, 0) <= maxPathLength && input.hasMore(); {
			s.writeNote(strings.Map(func(character rune) rune { return max(character, ' ') },
				s.readString(input, input.readUint16())))
		}
	}
}

func (s *spreadsheet) writeNumberNote(value []byte) {
	s.writeNote(strconv.FormatFloat(math.Float64frombits(getUint64(value, 0)), 'g', 15, 64))
}
