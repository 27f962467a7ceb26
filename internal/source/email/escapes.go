package email

import (
	"regexp"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/backslash"
)

var (
	// escapePattern matches the backslash escape of a code, a character reference of HTML and the start of a terminal's control sequence.
	escapePattern      = regexp.MustCompile(`\\(?:u[[:xdigit:]]{4}|U000|x[[:xdigit:]]{2}|3[0-7]{2}\\2)|&#?\w+;|\x1b\[`)
	spaceEscapePattern = regexp.MustCompile(`\\[nrt]`)
	// accountPattern matches a Windows account such as CORP\rsmith. It excludes \n and \t, which also follow words such as ERROR.
	accountPattern = regexp.MustCompile(`\b[A-Z][A-Z\d_-]+\\r\w`)
)

// hasEscape reports whether line has an escape, as the alerts of programs do.
func hasEscape(line string) bool {
	return strings.ContainsAny(line, "\\&\x1b") && (escapePattern.MatchString(line) ||
		spaceEscapePattern.MatchString(line) && !backslash.HasWindowsPath(line) &&
			(strings.Contains(line, `":`) || spaceEscapePattern.MatchString(accountPattern.ReplaceAllString(line, " "))))
}

// selectEscapedLines returns the lines of text that have an escape, and their neighbors, into which a phrase may continue.
func selectEscapedLines(text string) string {
	var selected strings.Builder
	previousLine, followsEscape := "", false
	for line := range strings.Lines(text) {
		switch {
		case strings.TrimSpace(line) == "":
		case hasEscape(line):
			selected.WriteString(previousLine)
			selected.WriteString(line)
			previousLine, followsEscape = "", true
		case backslash.HasWindowsPath(line):
			previousLine, followsEscape = "", false
		case followsEscape:
			selected.WriteString(line)
			followsEscape = false
		default:
			previousLine = line
		}
	}
	return strings.TrimSpace(selected.String())
}

// addEscapedLines passes the result of selectEscapedLines to the FileReader.
func (e *extractor) addEscapedLines(name, text string) {
	// plainTextPrefix has no word, and prevents the detection of a format from the first selected line.
	const plainTextPrefix = "...\n"
	if lines := selectEscapedLines(text); lines != "" {
		lines = plainTextPrefix + lines
		e.addFile(name, "text/plain; charset=utf-8", []byte(lines), lines)
	}
}
