package encoded

import (
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query/markup"
)

// An interruption is text that a reader passes over within a sentence. Its alternative is a space, which makes no new word.

var (
	// linkTargetPattern matches what a mail program writes for a link or a picture in the plain form of an HTML message.
	linkTargetPattern = regexp.MustCompile(`^(<(https?://|mailto:|tel:)[^<>]+>|\[(cid:|image: |https?://|mailto:)[^][]+\]|\( ?https?://[^()\s]+ ?\))`)
	// cuePattern matches the start of a subtitle in SubRip and WebVTT from its arrow on, and cueStartPattern the lines before that.
	cuePattern         = regexp.MustCompile(`^ --> [\d:]+[.,]\d+.*\n(<v [^<>]*>)?`)
	cueStartPattern    = regexp.MustCompile(`(\n[\w/-]+\r?)?\n[\d:]+[.,]\d+$`)
	officeSpacePattern = regexp.MustCompile(`^_x00(0[9ADad]|20)_`)
	// initialsPattern matches the initials with which some mail programs quote a line.
	initialsPattern = regexp.MustCompile(`^[ >]*\pL{1,12}>+ `)
)

func (s *scanner) scanInterruptions() {
	for start, end := range markup.IterateWikiMarkup(s.text) {
		if !s.limits.takeStep() {
			return
		}
		if strings.ContainsFunc(s.text[start:end], reading.IsWordCharacter) {
			s.addInterruption(start, end)
		} else {
			s.addJoin(start, end)
		}
	}
	for _, opener := range []string{"<", "[", "("} {
		s.scanOccurrences(opener, func(start int) int {
			if next := s.text[start+1 : min(len(s.text), start+2)]; !strings.ContainsAny(next, "hmtci ") {
				return 0
			}
			length := len(linkTargetPattern.FindString(s.getPrefix(start)))
			s.addInterruption(start, start+length)
			return length
		})
	}
	// Office writes a tab, a line break or a space in this way, and its exports keep that.
	s.scanOccurrences("_x00", func(start int) int {
		s.addInterruption(start, start+len(officeSpacePattern.FindString(s.getPrefix(start))))
		return 0
	})
	s.scanOccurrences(" --> ", s.scanCue)
	s.scanOccurrences("\f", s.scanPageBreak)
	s.scanLineLabels()
}

// addInterruption adds the range unless the sentence ends there.
func (s *scanner) addInterruption(start, end int) {
	const maxSpaceBytes = 64
	rest := strings.TrimLeft(s.text[end:min(len(s.text), end+maxSpaceBytes)], " \t\r\n>")
	if start < end && (rest == "" || !strings.ContainsAny(rest[:1], ".!?")) {
		s.addVariant(start, end, " ")
	}
}

// addJoin lets the range vanish if it lies between two letters. It must hold no letter.
func (s *scanner) addJoin(start, end int) {
	previous, _ := utf8.DecodeLastRuneInString(s.text[:start])
	next, _ := utf8.DecodeRuneInString(s.text[end:])
	if unicode.IsLetter(previous) && unicode.IsLetter(next) {
		s.addVariant(start, end, "")
	}
}

func (s *scanner) scanCue(start int) int {
	const maxStartBytes = 96
	length := len(cuePattern.FindString(s.getPrefix(start)))
	if before := cueStartPattern.FindString(s.text[max(0, start-maxStartBytes):start]); length > 0 && before != "" {
		s.addVariant(start-len(before), start+length, " ")
	}
	return length
}

// scanPageBreak adds the footer before a form feed and the header after it. The text does not say how many lines they have.
func (s *scanner) scanPageBreak(offset int) int {
	const maxLineCount = 3
	before, after := s.text[max(0, offset-maxTagBytes):offset], s.getPrefix(offset+1)
	for range maxLineCount {
		trimmed := strings.TrimRight(before, " \t\r\n")
		index := strings.LastIndexAny(trimmed, "\n\f")
		if index < 0 || trimmed[index] == '\f' {
			break
		}
		s.addVariant(offset-min(offset, maxTagBytes)+index, offset, " ")
		before = before[:index]
	}
	end := offset + 1
	for range maxLineCount {
		trimmed := strings.TrimLeft(after, " \t\r\n")
		index := strings.IndexAny(trimmed, "\n\f")
		if index < 0 || trimmed[index] == '\f' {
			break
		}
		end, after = end+len(after)-len(trimmed)+index, trimmed[index:]
		s.addVariant(offset+1, end, " ")
	}
	return 0
}

// scanLineLabels adds the number before each line of a transcript or a pleading, with any page header before the line 1, and the
// initials before each line of a quotation.
func (s *scanner) scanLineLabels() {
	// A page has at least minPageLineCount numbered lines, and at most maxGapBytes between two of them.
	const minPageLineCount, maxGapBytes = 10, 512
	start, previousNumber, previousEnd, previousInitials := 0, -1, 0, ""
	for line := range strings.Lines(s.text) {
		if number, length := parseLineNumber(line); length > 0 {
			isNext := number == previousNumber+1 && number > 1 || number == 1 && previousNumber >= minPageLineCount
			if isNext && start-previousEnd <= maxGapBytes {
				s.addVariant(start, start+length, " ")
				s.addVariant(previousEnd, start+length, " ")
			}
			// A number alone on its line may be that of the page.
			if isNext || len(strings.TrimSpace(line[length:])) > 0 {
				previousNumber, previousEnd = number, start+len(trimLineBreak(line))
			}
		}
		initials := ""
		if strings.Contains(line[:min(len(line), maxInitialsBytes)], "> ") && line[0] != '>' {
			initials = initialsPattern.FindString(line)
		}
		if initials != "" && initials == previousInitials {
			s.addVariant(start, start+len(initials), " ")
		}
		start, previousInitials = start+len(line), initials
	}
}

const maxInitialsBytes = 20

// parseLineNumber returns the length 0 unless line starts with a number that white space follows.
func parseLineNumber(line string) (number, length int) {
	const maxDigitCount = 5
	start := len(line) - len(strings.TrimLeft(line, " \t\f"))
	for length = start; isDigitAt(line, length) && length-start < maxDigitCount; {
		length++
	}
	if length == start || length < len(line) && line[length] > ' ' {
		return 0, 0
	}
	number, _ = strconv.Atoi(line[start:length]) // These are at most five digits.
	return number, length
}
