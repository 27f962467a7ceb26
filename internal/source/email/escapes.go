package email

import (
	"regexp"
	"strconv"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/backslash"
	"github.com/fedsearch/fedsearch/internal/query/match"
)

var (
	// escapePattern matches the backslash escape of a code, a character reference of HTML and the start of a terminal's control sequence.
	escapePattern      = regexp.MustCompile(`\\(?:u[[:xdigit:]]{4}|U000|x[[:xdigit:]]{2}|3[0-7]{2}\\2)|&#?\w+;|\x1b\[`)
	spaceEscapePattern = regexp.MustCompile(`\\[nrt]`)
	// accountPattern matches a Windows account such as CORP\rsmith. It excludes \n and \t, which also follow words such as ERROR.
	accountPattern = regexp.MustCompile(`\b[A-Z][A-Z\d_-]+\\r\w`)
	// memberPattern matches the end of a key of JSON or of a Python dictionary, whose strings double the backslash of an account.
	memberPattern = regexp.MustCompile(`":|["']\s*:\s*\[?["']`)
)

// hasEscape reports whether line has an escape, as the alerts of programs do.
func hasEscape(line string) bool {
	return strings.ContainsAny(line, "\\&\x1b") && (escapePattern.MatchString(line) ||
		spaceEscapePattern.MatchString(line) && !backslash.HasWindowsPath(line) &&
			(memberPattern.MatchString(line) || spaceEscapePattern.MatchString(accountPattern.ReplaceAllString(line, " "))))
}

// PassageMediaType marks a further passage of a part that a FileReader has received, which does not count as another file.
const PassageMediaType = "text/plain; charset=utf-8; passage=further"

// maxPassageCount bounds the calls of the FileReader for one part. The last passage holds all later ones.
const maxPassageCount = 100

// listEscapedPassages returns the runs of lines of text that have an escape, with their neighbors, into which a phrase may continue.
func listEscapedPassages(text string) (passages [][]byte) {
	previousLine, followsEscape, hasGap := "", false, true
	selectLines := func(lines string) {
		if hasGap && len(passages) < maxPassageCount {
			passages = append(passages, nil)
		}
		passages[len(passages)-1], hasGap = append(passages[len(passages)-1], lines...), false
	}
	for line := range strings.Lines(text) {
		switch {
		case strings.TrimSpace(line) == "":
		case hasEscape(line):
			selectLines(previousLine + line)
			previousLine, followsEscape = "", true
		case backslash.HasWindowsPath(line):
			previousLine, followsEscape, hasGap = "", false, true
		case followsEscape:
			selectLines(line)
			followsEscape = false
		default:
			previousLine, hasGap = line, hasGap || len(match.SplitWords(previousLine)) > 0
		}
	}
	return passages
}

// addEscapedLines passes each result of listEscapedPassages to the FileReader separately, so that no phrase spans the lines between them.
func (e *extractor) addEscapedLines(name, text string) {
	// plainTextPrefix has no word, and prevents the detection of a format from the first selected line.
	const plainTextPrefix = "...\n"
	for index, passage := range listEscapedPassages(text) {
		lines := plainTextPrefix + strings.TrimSpace(string(passage))
		if index == 0 {
			e.addFile(name, "text/plain; charset=utf-8", []byte(lines), lines)
		} else if e.err == nil {
			e.addFile(name+"/passage-"+strconv.Itoa(index+1), PassageMediaType, []byte(lines), lines)
		}
	}
}
