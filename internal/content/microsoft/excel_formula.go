package microsoft

import (
	"bytes"
	"strings"
)

// tokenShared refers to the formula of another record.
const tokenShared = 0x01

// The tokens of a formula whose size varies ([MS-XLS], section 2.5.198).
const (
	tokenString    = 0x17
	tokenAttribute = 0x19
)

// operandBytesByToken holds the size after the first byte of every other token that has an operand. The tokens from
// 0x40 on repeat those from 0x20 for other data types.
var operandBytesByToken = [0x40]int{
	0x01: 4, 0x02: 4, 0x18: 5, 0x1c: 1, 0x1d: 1, 0x1e: 2, 0x1f: 8, 0x20: 7, 0x21: 2, 0x22: 3, 0x23: 4, 0x24: 4, 0x25: 8,
	0x26: 6, 0x27: 6, 0x28: 6, 0x29: 2, 0x2a: 4, 0x2b: 8, 0x2c: 4, 0x2d: 8, 0x2e: 2, 0x2f: 2, 0x39: 6, 0x3a: 6, 0x3b: 10,
	0x3c: 6, 0x3d: 10,
}

// formulaResults finds a workbook whose writer has not calculated it. Each formula has a stored result, so such a writer stores the
// empty string for all of them, or stores 0 and asks for a calculation.
type formulaResults struct {
	isUncalculated, hasZero bool
	// hasEmptyResult ignores a formula with a literal for the empty string. hasOtherResult is true if any result is not empty.
	hasEmptyResult, hasOtherResult bool
}

func (f *formulaResults) addResult(result, formula []byte) {
	const nonNumberMark, emptyStringType = 0xffff, 3
	if getUint16(result, 6) == nonNumberMark && getUint8(result, 0) == emptyStringType {
		f.hasEmptyResult = f.hasEmptyResult || getUint8(formula, 0) != tokenShared && !bytes.Contains(formula, []byte{tokenString, 0})
	} else {
		f.hasOtherResult, f.hasZero = true, f.hasZero || getUint64(result, 0) == 0
	}
}

func (f *formulaResults) isMissing() bool {
	return f.hasEmptyResult && !f.hasOtherResult || f.isUncalculated && f.hasZero
}

// readFormula writes the string literals of a formula of BIFF8.
func (s *spreadsheet) readFormula(formula []byte) {
	const chooseFlag = 0x4
	for input := (continuedCursor{cursor: cursor{data: formula}}); input.hasMore() && !s.isBIFF5; {
		switch token := input.readUint8(); {
		case token == tokenString:
			// A zero character separates the choices of a drop-down list.
			s.writeNote(strings.ReplaceAll(s.readString(&input, input.readUint8()), "\x00", "\n"))
		case token == tokenAttribute:
			if flags, count := input.readUint8(), input.readUint16(); flags&chooseFlag != 0 {
				input.skipBytes(2 * (count + 1))
			}
		case token < 0x20:
			input.skipBytes(operandBytesByToken[token])
		default:
			input.skipBytes(operandBytesByToken[token&0x1f|0x20])
		}
	}
}

// readFormulaRecord reads a record, other than a cell, that holds formulas or their constants.
func (s *spreadsheet) readFormulaRecord(kind int, input *continuedCursor) {
	const builtInNameFlag = 0x20
	data := input.data
	switch kind {
	case sheetArrayFormula:
		s.readFormula(getRange(data, 14, getUint16(data, 12)))
	case sheetSharedFormula:
		s.readFormula(getRange(data, 10, getUint16(data, 8)))
	case sheetDefinedName:
		input.skipBytes(14)
		if name := s.readString(input, getUint8(data, 3)); getUint16(data, 0)&builtInNameFlag == 0 {
			s.writeNote(name)
		}
		s.readFormula(input.readBytes(getUint16(data, 4)))
	case sheetValidation:
		input.skipBytes(4)
		// The titles and the texts of the prompt and of the error message.
		for range 4 {
			s.writeNote(s.readVersionedString(input))
		}
		for range 2 {
			s.readFormula(getSuffix(input.readBytes(input.readUint16()+2), 2))
		}
	case sheetExternalCells:
		s.readExternalCells(input)
	}
}

// readExternalCells reads the values that were last copied from another workbook.
func (s *spreadsheet) readExternalCells(input *continuedCursor) {
	const numberType, stringType = 1, 2
	for input.skipBytes(4); input.hasMore(); {
		switch input.readUint8() {
		case stringType:
			s.writeNote(s.readVersionedString(input))
		case numberType:
			s.writeNumberNote(input.readBytes(8))
		default:
			input.skipBytes(8)
		}
	}
}
