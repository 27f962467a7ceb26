package record

import "github.com/fedsearch/fedsearch/internal/base/simd"

// Each scan function takes the index at which a token starts. It returns the index that follows the token, or one
// of these negative values, so that the hot path carries no error interface.
const (
	failedIncomplete = -1 - iota
	failedSyntax
	failedTooDeep
)

func convertFailure(failure int) error {
	switch failure {
	case failedIncomplete:
		return ErrIncomplete
	case failedTooDeep:
		return ErrTooDeep
	default:
		return ErrSyntax
	}
}

// failAt returns the failure for a token that cannot continue at index.
func failAt(data []byte, index int) int {
	if index >= len(data) {
		return failedIncomplete
	}
	return failedSyntax
}

// SkipValue validates the JSON value at the start of data, after optional white space, and returns the index that
// follows it. A number that reaches the end of data gives ErrIncomplete, because more digits may follow.
func SkipValue(data []byte) (length int, err error) {
	end := scanValue(data, skipSpace(data, 0), 0)
	if end < 0 {
		return 0, convertFailure(end)
	}
	return end, nil
}

func skipSpace(data []byte, index int) int {
	const spaceSet = 1<<' ' | 1<<'\t' | 1<<'\n' | 1<<'\r'
	for index < len(data) && data[index] <= ' ' && uint64(spaceSet)>>data[index]&1 != 0 {
		index++
	}
	return index
}

// scanSeparator scans separator and the white space around it.
func scanSeparator(data []byte, index int, separator byte) int {
	index = skipSpace(data, index)
	if index >= len(data) || data[index] != separator {
		return failAt(data, index)
	}
	return skipSpace(data, index+1)
}

// scanValue scans a value that lies inside depth containers.
func scanValue(data []byte, index, depth int) int {
	if index >= len(data) {
		return failedIncomplete
	}
	switch data[index] {
	case '"':
		return scanString(data, index)
	case '{':
		return scanContainer(data, index, depth+1, '}')
	case '[':
		return scanContainer(data, index, depth+1, ']')
	case 't':
		return scanLiteral(data, index, "true")
	case 'f':
		return scanLiteral(data, index, "false")
	case 'n':
		return scanLiteral(data, index, "null")
	default:
		return scanNumber(data, index)
	}
}

func scanContainer(data []byte, index, depth int, closer byte) int {
	if depth > MaxDepth {
		return failedTooDeep
	}
	index = skipSpace(data, index+1)
	if index < len(data) && data[index] == closer {
		return index + 1
	}
	for {
		if closer == '}' {
			_, index = scanName(data, index)
			if index < 0 {
				return index
			}
		}
		index = scanValue(data, index, depth)
		if index < 0 {
			return index
		}
		index = skipSpace(data, index)
		if index < len(data) && data[index] == closer {
			return index + 1
		}
		index = scanSeparator(data, index, ',')
		if index < 0 {
			return index
		}
	}
}

func scanLiteral(data []byte, index int, literal string) int {
	for offset := range len(literal) {
		if index+offset >= len(data) || data[index+offset] != literal[offset] {
			return failAt(data, index+offset)
		}
	}
	return index + len(literal)
}

func scanNumber(data []byte, index int) int {
	if data[index] == '-' {
		index++
	}
	if index < len(data) && data[index] == '0' {
		index++
	} else {
		index = scanDigits(data, index)
	}
	if index < 0 {
		return index
	}
	if index < len(data) && data[index] == '.' {
		index = scanDigits(data, index+1)
		if index < 0 {
			return index
		}
	}
	if index < len(data) && data[index]|0x20 == 'e' {
		index++
		if index < len(data) && (data[index] == '+' || data[index] == '-') {
			index++
		}
		index = scanDigits(data, index)
	}
	if index == len(data) {
		return failedIncomplete
	}
	return index
}

// scanDigits scans one or more decimal digits.
func scanDigits(data []byte, start int) int {
	index := start
	for index < len(data) && data[index]-'0' <= 9 {
		index++
	}
	if index == start {
		return failAt(data, index)
	}
	return index
}

// skipPlainName returns the index of the first byte from index on that may end a name or start an escape. Names
// repeat from row to row, so a processor predicts this loop and runs ahead, which it cannot do with a vector search.
func skipPlainName(data []byte, index int) int {
	for uint(index) < uint(len(data)) && data[index] > '"' && data[index] != '\\' {
		index++
	}
	return index
}

// scanName scans a member's name and the colon after it. It also returns the index after the name's closing quote.
func scanName(data []byte, index int) (nameEnd, valueStart int) {
	if index >= len(data) || data[index] != '"' {
		return 0, failAt(data, index)
	}
	nameEnd = scanString(data, index)
	if nameEnd < 0 {
		return 0, nameEnd
	}
	return nameEnd, scanSeparator(data, nameEnd, ':')
}

// scanString scans the string whose opening quote is data[index].
func scanString(data []byte, index int) int { return scanStringFrom(data, index+1) }

// scanStringFrom scans the rest of a string. index is not inside an escape.
func scanStringFrom(data []byte, index int) int {
	for ; index >= 0; index = scanEscape(data, index) {
		index = simd.SkipText(data, index)
		if index < len(data) && data[index] == '"' {
			return index + 1
		}
		if index >= len(data) || data[index] != '\\' {
			return failAt(data, index)
		}
	}
	return index
}

func scanEscape(data []byte, index int) int {
	index++
	if index < len(data) && unescapedBytes[data[index]] != 0 {
		return index + 1
	}
	if index >= len(data) || data[index] != 'u' {
		return failAt(data, index)
	}
	for digitIndex := index + 1; digitIndex <= index+4; digitIndex++ {
		if digitIndex >= len(data) || !isHexDigit(data[digitIndex]) {
			return failAt(data, digitIndex)
		}
	}
	return index + 5
}

func isHexDigit(character byte) bool { return character-'0' <= 9 || (character|0x20)-'a' <= 'f'-'a' }
