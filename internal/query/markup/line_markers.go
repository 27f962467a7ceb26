package markup

import (
	"bytes"
	"regexp"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// A line can start with the name of a block in Jira's markup or Textile, such as "h2. ", or with the language of a block of code in Markdown.

const (
	// blockNames is in the syntax that Go and PostgreSQL share.
	blockNames = `[hH][1-6]|b[qc]|p|pre|fn[0-9]+|notextile|table`
	// maxLineMarkerBytes includes the indentation and the attributes.
	maxLineMarkerBytes = 256
)

var (
	// headingPattern matches the markers that are rarely plain text, unlike the one in "p. 12".
	headingPattern    = regexp.MustCompile(`^(h[1-6]|bq)\.[ \t]$`)
	lineMarkerPattern = regexp.MustCompile(`^((` + blockNames + `)(\([\w #-]*\)|\{[^{}\n]*\}|\[[a-z-]+\]|[<>=()])*\.\.?[ \t]|` +
		"(```|~~~) ?[\\w+#-]+[ \r\n])")
)

// mayStartLineMarker is a fast test of the first bytes of a line, or of its spelling in JSON.
func mayStartLineMarker[Text string | []byte](line Text) bool {
	if len(line) < len("p. ") {
		return false
	}
	switch first, second := line[0], line[1]; first {
	case 'h', 'H':
		return second-'1' < 6
	case 'b':
		return second == 'q' || second == 'c'
	case 'p':
		return second != ' ' && !isAlphanumeric(second) || string(line[:3]) == "pre" && len(line) > 3 && !isLetter(line[3])
	case 'f':
		return second == 'n'
	case 'n', 't':
		return string(line[:min(len(line), 5)]) == "notex" || len(line) > 5 && string(line[:5]) == "table" && line[5] != ' '
	default:
		return first == '`' || first == '~'
	}
}

// startsLineMarkerInJSON is mayStartLineMarker for the content of a JSON string that may be indented.
func startsLineMarkerInJSON(line []byte) bool {
	for isIndented := true; isIndented; {
		line, isIndented = bytes.CutPrefix(bytes.TrimLeft(line, " "), []byte(`\t`))
	}
	return mayStartLineMarker(line)
}

// mayHaveLineMarkerInJSON tests the first line of content, and each that follows an escaped line feed.
func mayHaveLineMarkerInJSON(content []byte) bool {
	for hasLine := true; hasLine; _, content, hasLine = bytes.Cut(content, []byte(`\n`)) {
		if startsLineMarkerInJSON(content) {
			return true
		}
	}
	return false
}

// readLineMarker renders the marker of the line at lineStart, and returns its length with the indentation, or 0.
func (r *renderer) readLineMarker(lineStart int) int {
	line := strings.TrimLeft(r.stored[lineStart:], " \t")
	if !mayStartLineMarker(line) {
		return 0
	}
	marker := lineMarkerPattern.FindString(line[:min(len(line), maxLineMarkerBytes)])
	if marker == "" {
		return 0
	}
	start, length := len(r.stored)-len(line), len(marker)-1 // The white space stays.
	if headingPattern.MatchString(marker) {
		r.replaceRange(start, length, "\n")
		return start + length - lineStart
	}
	offset := r.getOutputOffset(start)
	r.alternatives = append(r.alternatives, reading.Alternative{Start: offset, End: offset + length, Text: " "})
	return start + length - lineStart
}
