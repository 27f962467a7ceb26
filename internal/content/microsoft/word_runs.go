package microsoft

import (
	"cmp"
	"math"
	"slices"
)

// The property modifiers of characters ([MS-DOC], section 2.6.1).
const (
	modifierDeleted        = 0x0800
	modifierInserted       = 0x0801
	modifierFieldData      = 0x0806
	modifierObject         = 0x080a
	modifierHidden         = 0x083c
	modifierScript         = 0x2a48
	modifierPosition       = 0x4845
	modifierCharacterStyle = 0x4a30
	modifierDataOffset     = 0x6a03
)

// characterRun is a range of the main stream whose characters have the same properties.
type characterRun struct {
	start, end int
	modifiers  []byte
}

type characterProperties struct {
	style Style
	// dataOffset locates the picture or the form field of a character in the data stream.
	dataOffset            int
	isFieldData, isObject bool
}

// loadCharacterRuns reads the ChpxFkp pages ([MS-DOC], section 2.9.33).
func (d *wordDocument) loadCharacterRuns() {
	const pageBytes, pageNumberMask, maxRunCount, runMemoryBytes = 512, 0x3fffff, 0x65, 96
	list := d.getStructure(wordCharacterPages)
	pageCount := (len(list) - 4) / 8
	for index := range pageCount {
		page := getRange(d.main, pageBytes*(getUint32(list, 4*(pageCount+1+index))&pageNumberMask), pageBytes)
		runCount := min(getUint8(page, pageBytes-1), maxRunCount)
		if !d.spend(pageBytes) || !d.reserve(runCount*runMemoryBytes) {
			return
		}
		for runIndex := range runCount {
			run := characterRun{start: getUint32(page, 4*runIndex), end: getUint32(page, 4*runIndex+4)}
			if offset := 2 * getUint8(page, 4*(runCount+1)+runIndex); offset > 0 {
				run.modifiers = getRange(page, offset+1, getUint8(page, offset))
			}
			d.runs = append(d.runs, run)
		}
	}
}

// findCharacterRun returns the properties of the character at offset, and for how many bytes they hold.
func (d *wordDocument) findCharacterRun(offset int) (_ characterProperties, byteCount int) {
	index, _ := slices.BinarySearchFunc(d.runs, offset+1, func(run characterRun, end int) int {
		return cmp.Compare(run.end, end)
	})
	if index == len(d.runs) {
		return characterProperties{}, math.MaxInt
	}
	run := d.runs[index]
	if run.start > offset {
		return characterProperties{}, run.start - offset
	}
	d.spend(len(run.modifiers) / 2)
	return parseModifiers(run.modifiers), run.end - offset
}

func parseModifiers(modifiers []byte) (properties characterProperties) {
	// The three high bits of a modifier select the size of its operand. 0 means that a byte with the size precedes it.
	operandBytes := [8]int{1, 1, 2, 4, 2, 2, 0, 3}
	for input := (cursor{data: modifiers}); input.hasMore(); {
		modifier := input.readUint16()
		byteCount := operandBytes[modifier>>13]
		if byteCount == 0 {
			byteCount = input.readUint8()
		}
		operand := input.readBytes(byteCount)
		isOn := getUint8(operand, 0)&1 != 0
		switch modifier {
		case modifierDeleted:
			properties.style.IsDeleted = isOn
		case modifierInserted:
			properties.style.IsInserted = isOn
		case modifierHidden:
			properties.style.IsHidden = isOn
		case modifierFieldData:
			properties.isFieldData = isOn
		case modifierObject:
			properties.isObject = isOn
		case modifierScript:
			properties.style.Baseline += getUint8(operand, 0)
		case modifierPosition:
			properties.style.Baseline += getUint16(operand, 0)
		case modifierCharacterStyle:
			properties.style.CharacterStyle = getUint16(operand, 0)
		case modifierDataOffset:
			properties.dataOffset = getUint32(operand, 0)
		}
	}
	return properties
}
