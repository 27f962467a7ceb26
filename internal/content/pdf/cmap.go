package pdf

import (
	"cmp"
	"slices"
	"sort"
	"unicode/utf8"
)

// rangeMap maps codes to values. It never expands a range, which may be written in a few bytes and hold billions.
type rangeMap[T any] struct {
	singles map[uint32]T
	// ranges is sorted by low once sortRanges has been called.
	ranges []codeRange[T]
}

type codeRange[T any] struct {
	low, high uint32
	value     T
}

// mappingBytes is the memory of one entry of a rangeMap, or of a font's glyphs.
const mappingBytes = 64

func (m *rangeMap[T]) add(low, high uint32, value T) {
	if low != high {
		m.ranges = append(m.ranges, codeRange[T]{low, high, value})
		return
	}
	if m.singles == nil {
		m.singles = map[uint32]T{}
	}
	m.singles[low] = value
}

func (m *rangeMap[T]) sortRanges() {
	slices.SortStableFunc(m.ranges, func(a, b codeRange[T]) int { return cmp.Compare(a.low, b.low) })
}

// find returns the value of the range that holds code, and the offset of code in it.
func (m *rangeMap[T]) find(code uint32) (value T, offset uint32, isFound bool) {
	value, isFound = m.singles[code]
	if isFound {
		return value, 0, true
	}
	if index := sort.Search(len(m.ranges), func(index int) bool { return m.ranges[index].low > code }) - 1; index >= 0 && code <= m.ranges[index].high {
		return m.ranges[index].value, code - m.ranges[index].low, true
	}
	return value, 0, false
}

// characterMap is a CMap (9.7.5) or a ToUnicode map (9.10.3).
type characterMap struct {
	// lengthByFirstByte holds the length of the codes that start with a byte, or 0.
	lengthByFirstByte [256]uint8
	texts             rangeMap[string]
	identifiers       rangeMap[uint32]
}

func parseCode(encoded []byte) (code uint32) {
	for _, value := range encoded {
		code = code<<8 | uint32(value)
	}
	return code
}

// operandCountBySection holds how many tokens make one entry of a section.
var operandCountBySection = map[string]int{
	"begincodespacerange": 2, "beginbfchar": 2, "begincidchar": 2, "beginbfrange": 3, "begincidrange": 3,
}

func (r *reader) parseCharacterMap(content []byte) *characterMap {
	const maxTextBytes = 512
	parsed, input := &characterMap{}, lexer{content}
	var section string
	var operands []token
	for next := input.readToken(); next.kind != tokenEnd; next = input.readToken() {
		if next.kind == tokenOperator {
			section = string(next.text)
			operands = operands[:0]
			continue
		}
		if operandCountBySection[section] == 0 {
			continue
		}
		operands = append(operands, next)
		if len(operands) < operandCountBySection[section] {
			continue
		}
		first := operands[0].text
		low, high := parseCode(first), parseCode(operands[len(operands)-2].text)
		switch {
		case !r.charge(mappingBytes):
			return parsed
		case section == "begincodespacerange" && len(first) > 0 && len(first) <= 4 && len(next.text) > 0:
			for value := int(first[0]); value <= int(next.text[0]); value++ {
				parsed.lengthByFirstByte[value] = uint8(len(first))
			}
		case next.kind == tokenNumber:
			parsed.identifiers.add(low, high, uint32(next.number))
		case next.kind == tokenName:
			parsed.texts.add(low, high, decodeGlyphName(string(next.text)))
		case next.kind == tokenString:
			parsed.texts.add(low, high, decodeUTF16(next.text[:min(len(next.text), maxTextBytes)]))
		default:
			for next = input.readToken(); next.kind == tokenString && r.charge(mappingBytes); next = input.readToken() {
				parsed.texts.add(low, low, decodeUTF16(next.text[:min(len(next.text), maxTextBytes)]))
				low++
			}
		}
		operands = operands[:0]
	}
	parsed.texts.sortRanges()
	parsed.identifiers.sortRanges()
	return parsed
}

// findText returns "" for a code without a mapping.
func (m *characterMap) findText(code uint32) string {
	if m == nil {
		return ""
	}
	text, offset, _ := m.texts.find(code)
	if offset == 0 || text == "" {
		return text
	}
	last, length := utf8.DecodeLastRuneInString(text)
	return text[:len(text)-length] + string(last+rune(offset))
}
