package encoded

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// concatenationPattern matches the end of a string literal and the start of another that is appended to it.
var concatenationPattern = regexp.MustCompile(`^["'](?:\s*(?:\+|\|\||&)\s*(?:[_\\]\s*)?| \.\s+|[ \t]*\\?\r?\n[ \t]+|[ \t]*\\\r?\n)["']`)

// scanSplitStrings adds a join where source code divides a word between two string literals.
func (s *scanner) scanSplitStrings() {
	const maxGapBytes = 128
	for _, quote := range []byte(`"'`) {
		for start := 0; !s.limits.isExceeded(); start++ {
			index := strings.IndexByte(s.text[start:], quote)
			if index < 0 {
				break
			}
			start += index
			gap := s.text[start:min(len(s.text), start+maxGapBytes)]
			if len(gap) < len(`"+"`) || isLetterAt(gap, 1) {
				continue
			}
			if next := strings.TrimLeft(gap[1:], " "); next != "" && strings.IndexByte("+|&.\\\r\n", next[0]) >= 0 && isLetterAt(s.text, start-1) {
				if length := len(concatenationPattern.FindString(gap)); length > 0 {
					s.addJoin(start, start+length)
				}
			}
		}
	}
}

// tableCell is the text between two vertical rules of a line.
type tableCell struct {
	// start and end bound the text without its padding.
	start, end int
	// width is the number of characters between the rules.
	width int
}

func isColumnRule(character rune) bool {
	return character == '|' || character == '│' || character == '║'
}

func hasColumnRule(text string) bool {
	return strings.Contains(text, "|") || strings.Contains(text, "│") || strings.Contains(text, "║")
}

// scanTables adds the rest of the line after a cell of a ruled table as an interruption, if that cell may continue below.
func (s *scanner) scanTables() {
	if !hasColumnRule(s.text) {
		return
	}
	var upper, lower []tableCell
	end, ruleCount := 0, 0
	for line := range strings.Lines(s.text) {
		upper, lower = lower, appendCells(upper[:0], trimLineBreak(line), end)
		end += len(line)
		switch {
		case isRowRule(line):
			lower, ruleCount = lower[:0], ruleCount+1
		case len(lower) < 2:
			ruleCount = 0
		case !s.limits.takeStep():
			return
		case areAligned(upper, lower):
			// A line starts no record if it leaves a cell empty, or if a rule separates it from the next record.
			if leavesCellEmpty(upper, lower) || ruleCount > 0 && endsInInnerRule(s.getPrefix(end)) {
				s.addWrappedCells(upper, lower)
			}
		}
	}
}

func isRowRule(line string) bool {
	return (strings.Contains(line, "--") || strings.Contains(line, "==") || strings.Contains(line, "──")) && !strings.ContainsFunc(line, unicode.IsLetter) &&
		!strings.ContainsFunc(line, unicode.IsDigit)
}

// endsInInnerRule reports whether the table at the start of text has a horizontal rule with a line of cells after it.
func endsInInnerRule(text string) bool {
	followsRule := false
	for line := range strings.Lines(text) {
		switch {
		case isRowRule(line):
			followsRule = true
		case !hasColumnRule(line):
			return false
		case followsRule:
			return true
		}
	}
	return false
}

// appendCells appends the cells of line, which is at offset, and the texts before its first rule and after its last.
func appendCells(cells []tableCell, line string, offset int) []tableCell {
	if !hasColumnRule(line) {
		return cells
	}
	for {
		index := strings.IndexFunc(line, isColumnRule)
		padded := line
		if index >= 0 {
			padded = line[:index]
		}
		start := offset + len(padded) - len(strings.TrimLeft(padded, " "))
		cells = append(cells, tableCell{start, start + len(strings.Trim(padded, " ")), utf8.RuneCountInString(padded)})
		if index < 0 {
			return cells
		}
		_, ruleBytes := utf8.DecodeRuneInString(line[index:])
		line, offset = line[index+ruleBytes:], offset+index+ruleBytes
	}
}

// areAligned reports whether two lines have their rules in the same columns.
func areAligned(upper, lower []tableCell) bool {
	return len(upper) == len(lower) && slices.EqualFunc(upper[:len(upper)-1], lower[:len(lower)-1], func(a, b tableCell) bool { return a.width == b.width })
}

func leavesCellEmpty(upper, lower []tableCell) bool {
	for index, cell := range lower {
		// The first cell of the third line of a record is empty in the second too.
		isFirst := index == 0 && cell.width > 2 || index == 1 && upper[0].width <= 2
		if cell.start == cell.end && cell.width > 0 && (isFirst || upper[index].start < upper[index].end) {
			return true
		}
	}
	return false
}

// addWrappedCells joins each upper cell to the lower one if the first word of that would not have fitted into it.
func (s *scanner) addWrappedCells(upper, lower []tableCell) {
	// A column below minWidth holds flags or codes.
	const paddingWidth, minWidth = 2, 5
	for index, cell := range upper {
		if cell.width < minWidth {
			continue
		}
		text, continuation := s.text[cell.start:cell.end], s.text[lower[index].start:lower[index].end]
		word, _, _ := strings.Cut(continuation, " ")
		isFull := utf8.RuneCountInString(text+" "+word) > cell.width-paddingWidth
		if isFull && strings.ContainsFunc(text, unicode.IsLetter) && strings.ContainsFunc(continuation, unicode.IsLetter) {
			s.addVariant(cell.end, lower[index].start, " ")
		}
	}
}
