package encoded

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

var (
	// accentPattern matches an accented letter in TeX, as in \"u, \"{u} and \'{e}.
	accentPattern = regexp.MustCompile("^\\\\([\"'`^~])(?:([A-Za-z])|\\{([A-Za-z])\\})")
	markByAccent  = map[string]string{`"`: "\u0308", "'": "\u0301", "`": "\u0300", "^": "\u0302", "~": "\u0303"}
)

// scanAccent adds an accented letter of TeX. It is a variant, because JSON has the same escape for a quote.
func (s *scanner) scanAccent(start int) {
	const maxAccentBytes = len(`\"{u}`)
	previous, _ := utf8.DecodeLastRuneInString(s.text[:start])
	rest := s.text[start:min(len(s.text), start+maxAccentBytes)]
	if !unicode.IsLetter(previous) && !strings.Contains(rest, "}") {
		return
	}
	groups := accentPattern.FindStringSubmatch(rest)
	if groups == nil {
		return
	}
	end := start + len(groups[0])
	if strings.HasSuffix(s.text[:start], "{") && strings.HasPrefix(s.text[end:], "}") {
		start, end = start-1, end+1
	}
	s.addVariant(start, end, norm.NFC.String(groups[2]+groups[3]+markByAccent[groups[1]]))
}

// scanBackspace removes the character that the next one overstrikes, as in the bold and underlined text of a printer.
func (s *scanner) scanBackspace(start int) int {
	if _, length := utf8.DecodeLastRuneInString(s.text[:start]); length > 0 && start+1 < len(s.text) {
		s.addDecoding(start-length, start+1, "")
	}
	return 1
}

// scanHyphenation adds the hyphen with which a program or an author may have divided a word at the end of a line, and the "!" with
// which sendmail cuts a long line. The line's content ends at end, and the next line starts at nextStart.
func (s *scanner) scanHyphenation(content string, end, nextStart int) {
	const minCutLineBytes = 900
	if strings.HasSuffix(content, "-") || strings.HasSuffix(content, "!") && len(content) >= minCutLineBytes {
		rest := s.getPrefix(nextStart)
		s.addJoin(end-1, nextStart+len(rest)-len(strings.TrimLeft(rest, " \t>")))
	}
}

// scanPunctuationLetters adds the letters of Unicode that are used as none: the modifier apostrophe, and the Arabic tatweel, which
// stretches a word.
func (s *scanner) scanPunctuationLetters() {
	for _, replacement := range [][2]string{{"\u02bc", "'"}, {"\u0640", ""}} {
		s.scanOccurrences(replacement[0], func(start int) int {
			length := len(s.text) - start - len(strings.TrimLeft(s.text[start:], replacement[0]))
			s.addVariant(start, start+length, replacement[1])
			return length
		})
	}
}
