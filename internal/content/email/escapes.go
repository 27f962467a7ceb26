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

// DecodedCopyMediaType marks a whole body, of which a FileReader returns only the decoded form, or nothing at its limits.
// No header can declare it, because of its zero byte.
const DecodedCopyMediaType = "\x00decoded-copy"

// CopiedPassageMediaType marks a passage of a body that is also passed with DecodedCopyMediaType. It needs no copy of its own,
// and does not count as another file.
const CopiedPassageMediaType = "text/plain; charset=utf-8; passage=copied"

// maxCopiedBodyBytes is the largest body that is passed with DecodedCopyMediaType.
const maxCopiedBodyBytes = 1 << 20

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
// If they are several, it also passes the whole text, in which a proximity can span those lines.
func (e *extractor) addEscapedLines(name, text string) {
	// plainTextPrefix has no word, and prevents the detection of a format from the first selected line.
	const plainTextPrefix = "...\n"
	passages := listEscapedPassages(text)
	isCopied := len(passages) > 1 && len(text) <= maxCopiedBodyBytes
	for index, passage := range passages {
		lines := plainTextPrefix + strings.TrimSpace(string(passage))
		passageName, mediaType := name, "text/plain; charset=utf-8"
		if index > 0 {
			passageName, mediaType = name+"/passage-"+strconv.Itoa(index+1), PassageMediaType
		}
		if isCopied {
			mediaType = CopiedPassageMediaType
		}
		if e.err == nil {
			e.addFile(passageName, mediaType, []byte(lines), lines)
		}
	}
	if isCopied && e.err == nil {
		lines := replaceLiteralBackslashes(text)
		e.addFile(name+"/decoded", DecodedCopyMediaType, []byte(lines), lines)
	}
}

// replaceLiteralBackslashes replaces the backslashes of the lines without an escape by spaces, so that no path or account is decoded.
func replaceLiteralBackslashes(text string) string {
	var replaced strings.Builder
	for line := range strings.Lines(text) {
		if !hasEscape(line) {
			line = strings.ReplaceAll(line, `\`, " ")
		}
		replaced.WriteString(line)
	}
	return replaced.String()
}
