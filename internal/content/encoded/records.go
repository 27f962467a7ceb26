package encoded

import (
	"encoding/binary"
	"math/bits"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

var (
	// swiftTagPattern matches the tag of a field of a SWIFT message, such as MT940, at the start of a line.
	swiftTagPattern = regexp.MustCompile(`^:\d\d[A-Z]?:`)
	// continuationPattern matches the code of a record that continues the last value of the previous one, in BAI2 and GEDCOM.
	// swiftContinuationPattern does the same for the narrative and the numbered lines of a SWIFT field.
	continuationPattern      = regexp.MustCompile(`^(88,|\d\d? CONC )`)
	swiftContinuationPattern = regexp.MustCompile(`^(//|\d/)`)
	// segmentPattern matches the start of a segment of EDIFACT or X12, after the end of another.
	segmentPattern = regexp.MustCompile(`^('\r?\n?[A-Z]{3}\+|~\r?\n?[A-Z][A-Z\d]{1,2}\*)`)

	sepaTags = strings.Fields("ABWA ABWE COAM CRED DEBT EREF IBAN KREF MREF OAMT SVWZ")

	// usualWidths holds the widths at which record formats and mail programs wrap a line.
	usualWidths = []int{32, 35, 40, 50, 60, 64, 65, 70, 72, 75, 76, 78, 79, 80, 100, 120, 128, 132, 255, 256, 512, 990, 998, 1000, 1024}
)

// recordSyntax says which syntaxes a text seems to have.
type recordSyntax struct {
	isSWIFT, isEDI, isQIF bool
	// wrapWidths holds the widths at which lines are cut, whatever their words.
	wrapWidths []int
}

// scanRecords adds the places where a record format splits a word, and those where it joins two.
func (s *scanner) scanRecords() {
	if s.limits.stepCount -= strings.Count(s.text, "\n"); s.limits.isExceeded() {
		return
	}
	syntax := s.detectSyntax()
	start := 0
	for line := range strings.Lines(s.text) {
		content := trimLineBreak(line)
		end, next := start+len(content), s.text[start+len(line):]
		isFull := len(syntax.wrapWidths) > 0 &&
			(slices.Contains(syntax.wrapWidths, len(content)) || slices.Contains(syntax.wrapWidths, s.countCharacters(content)))
		switch {
		case content == "" || next == "" || next[0] == '\r' || next[0] == '\n':
		case len(next) > 1 && (next[0] == ' ' || next[0] == '\t') && next[1] > ' ':
			// vCard, iCalendar and LDIF fold a line anywhere, and indent its rest by one character.
			s.addDecoding(end, start+len(line)+1, "")
		case endsInLongLink(content):
			s.addDecoding(end, start+len(line)+len(next)-len(strings.TrimLeft(next, "> ")), "")
		case isFull && !strings.ContainsAny(content[len(content)-1:], " .,:;!") || syntax.isEDI || syntax.isSWIFT && !hasSWIFTTag(next):
			s.addDecoding(end, start+len(line), "")
		}
		s.scanHyphenation(content, end, start+len(line))
		if syntax.isQIF {
			s.addCodeBreak(start)
		}
		if length := measureContinuationCode(next, syntax); length > 0 {
			s.addVariant(end, start+len(line)+length, "")
			s.addVariant(end, start+len(line)+length, " ")
		}
		// The fields of a record of fixed width are padded, and touch where a value fills its field.
		if isFull && strings.Contains(content, "  ") || syntax.isSWIFT {
			s.addFieldBreaks(start, end)
		}
		start += len(line)
	}
	s.scanSubfields(syntax)
	if !s.isASCII {
		s.scanLetterDelimiters()
		s.scanPunctuationLetters()
	}
}

// endsInLongLink reports whether a mail program may have wrapped line inside its last word.
func endsInLongLink(line string) bool {
	const minLinkBytes = 60
	word := line[strings.LastIndexByte(line, ' ')+1:]
	return len(word) >= minLinkBytes && strings.Contains(word, "://")
}

func measureContinuationCode(line string, syntax recordSyntax) int {
	line = line[:min(len(line), len("00 CONC "))]
	switch {
	case syntax.isSWIFT:
		return len(swiftContinuationPattern.FindString(line))
	case isDigitAt(line, 0):
		return len(continuationPattern.FindString(line))
	default:
		return 0
	}
}

func trimLineBreak(line string) string {
	return strings.TrimSuffix(strings.TrimSuffix(line, "\n"), "\r")
}

// countCharacters returns the number of characters in part, which is of the text.
func (s *scanner) countCharacters(part string) int {
	if s.isASCII {
		return len(part)
	}
	return countCharacters(part)
}

// countCharacters is utf8.RuneCountInString for valid text. It counts the continuation bytes, eight at a time.
func countCharacters(text string) int {
	const highBits = 0x8080808080808080
	characterCount := len(text)
	for ; len(text) >= 8; text = text[8:] {
		chunk := binary.LittleEndian.Uint64([]byte(text[:8]))
		characterCount -= bits.OnesCount64(chunk &^ (chunk << 1) & highBits)
	}
	for index := range len(text) {
		if !utf8.RuneStart(text[index]) {
			characterCount--
		}
	}
	return characterCount
}

func hasSWIFTTag(line string) bool {
	return line != "" && line[0] == ':' && swiftTagPattern.MatchString(line[:min(len(line), len(":00A:"))])
}

func (s *scanner) detectSyntax() (syntax recordSyntax) {
	const minWidth, usualLineCount = 20, 128
	byteWidths, characterWidths := make([]int, 0, usualLineCount), make([]int, 0, usualLineCount)
	for line := range strings.Lines(s.text) {
		syntax.isSWIFT = syntax.isSWIFT || hasSWIFTTag(line)
		syntax.isQIF = syntax.isQIF || line == "^\n" || line == "^\r\n" || line == "^" && strings.HasPrefix(s.text, "!")
		if content := trimLineBreak(line); len(content) >= minWidth {
			byteWidths, characterWidths = append(byteWidths, len(content)), append(characterWidths, s.countCharacters(content))
		}
	}
	if !slices.Equal(byteWidths, characterWidths) {
		syntax.wrapWidths = listWrapWidths(characterWidths)
	}
	syntax.wrapWidths = append(syntax.wrapWidths, listWrapWidths(byteWidths)...)
	for _, syntaxCharacters := range []string{"'+", "~*"} {
		terminator, operator := syntaxCharacters[:1], syntaxCharacters[1:]
		s.scanOccurrences(terminator, func(start int) int {
			prefix := s.text[start:min(len(s.text), start+len("'\r\nAAA+"))]
			syntax.isEDI = syntax.isEDI || strings.Contains(prefix, operator) && segmentPattern.MatchString(prefix)
			return 0
		})
	}
	return syntax
}

// listWrapWidths returns the widths that far more lines have than the slightly different ones, which a text that is wrapped
// between words has just as often. One line suffices if it is the longest, and has a usual width.
func listWrapWidths(widths []int) (wrapWidths []int) {
	const maxWordLength = 8
	slices.Sort(widths)
	countBelow := func(width int) int {
		index, _ := slices.BinarySearch(widths, width)
		return index
	}
	for start := 0; start < len(widths); {
		width := widths[start]
		end := countBelow(width + 1)
		lineCount := end - start
		similarCount := countBelow(width+maxWordLength) - countBelow(width-maxWordLength) - lineCount
		isUsualLimit := slices.Contains(usualWidths, width) && end == len(widths)
		if lineCount >= 2 && lineCount > similarCount || isUsualLimit && lineCount >= similarCount {
			wrapWidths = append(wrapWidths, width)
		}
		start = end
	}
	return wrapWidths
}

// addFieldBreaks adds an optional break between each number and a word that touches it.
func (s *scanner) addFieldBreaks(start, end int) {
	for index := start + 1; index < end; index++ {
		if isDigitAt(s.text, index-1) != isDigitAt(s.text, index) && utf8.RuneStart(s.text[index]) && reading.IsInsideWord(s.text, index) {
			s.addVariant(index, index, " ")
		}
	}
}

// addCodeBreak adds an optional break after the letter at start, which may be the code of a field that touches its value.
func (s *scanner) addCodeBreak(start int) {
	if start+1 < len(s.text) && s.text[start] < utf8.RuneSelf && reading.IsInsideWord(s.text, start+1) {
		s.addVariant(start+1, start+1, " ")
	}
}

// scanSubfields adds the separators after which a value that exceeds its subfield continues, even inside a word.
func (s *scanner) scanSubfields(syntax recordSyntax) {
	// A bank statement numbers its subfields. An export to another format keeps the usual separator.
	separators := "?"
	if syntax.isSWIFT {
		separators = "?><~^@+"
	}
	for _, separator := range separators {
		s.scanOccurrences(string(separator), func(start int) int {
			if isDigitAt(s.text, start+1) && isDigitAt(s.text, start+2) {
				s.addDecoding(start, start+len("?20"), "")
				s.addVariant(start, start+len("?20"), " ")
			}
			return 0
		})
	}
	if syntax.isSWIFT {
		// A tag of SEPA, such as SVWZ+, touches the previous value.
		s.scanOccurrences("+", func(end int) int {
			if start := end - len("SVWZ"); start > 0 && slices.Contains(sepaTags, s.text[start:end]) {
				s.addVariant(start, start, " ")
			}
			return 0
		})
	}
	if !syntax.isEDI {
		return
	}
	s.scanOccurrences(":", func(start int) int {
		s.addVariant(start, start+1, "")
		return 0
	})
}
