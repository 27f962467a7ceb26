package extract

import (
	"bytes"
	"cmp"
	"iter"
	"strings"
	"unicode"

	"github.com/fedsearch/fedsearch/internal/base/backslash"
	"github.com/fedsearch/fedsearch/internal/content/email"
)

var (
	getCharsetParameterPattern = compileLazily(`(?i);CHARSET="?([\w.-]+)`)
	getQuotedPrintablePattern  = compileLazily(`:[ \t]*(?i:quoted-printable)`)
)

// readEncodedText adds what is encoded inside text, which the caller has written as it is. Any format can hold these
// encodings, and none says so reliably. The decoded form is only added, so a wrong guess hides no word.
func (x *extraction) readEncodedText(text string) error {
	return x.readEncodedLines(text, decodeEscapes)
}

// readEncodedLines is readEncodedText with the function that undoes the escapes of a line.
func (x *extraction) readEncodedLines(text string, decodeLine func(string) lineReading) error {
	// Decoding even a short line takes as long as parsing this many bytes.
	const decodedLineBytes = 192
	hasName := strings.Contains(text, "rintable") || strings.Contains(text, "RINTABLE") // This is much faster than the pattern.
	if hasName && getQuotedPrintablePattern().MatchString(text) {
		if err := x.recordFailure(x.readQuotedPrintable(text)); err != nil {
			return err
		}
	}
	passage := linePassage{x: x}
	hasEscapedLine, hasOtherLine := false, false
	for segment := range splitSegments(text) {
		reading := decodeLine(segment)
		if !reading.isHTML && reading.text != segment && strings.ContainsAny(segment, "\\\x1b") {
			hasEscapedLine = true
		} else {
			hasOtherLine = hasOtherLine || strings.ContainsFunc(segment, isLetterOrDigit)
		}
		err := passage.addLine(reading)
		if err == nil && reading.text != segment {
			err = x.spend(decodedLineBytes)
			if !reading.isHTML {
				err = cmp.Or(err, x.writeNote(reading.text))
			}
		}
		if err != nil {
			return cmp.Or(err, passage.flushText())
		}
	}
	if err := passage.flushText(); err != nil {
		return err
	}
	if err := x.readNarrowBase64(text); err != nil {
		return err
	}
	if err := x.readBase64Runs(text); err != nil || !hasEscapedLine || !hasOtherLine {
		return err
	}
	return x.writeDecodedCopy(text, decodeLine)
}

func isLetterOrDigit(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsDigit(character)
}

// splitSegments yields the parts of text that are decoded at once, which are mostly lines.
func splitSegments(text string) iter.Seq[string] {
	return func(yield func(string) bool) {
		for rest := text; rest != ""; {
			end := extendPastOpenTags(rest, extendPastContinuations(rest, findSegmentEnd(rest)))
			if !yield(rest[:end]) {
				return
			}
			rest = rest[end:]
		}
	}
}

// maxSegmentBytes bounds the part of a line that is decoded at once.
const maxSegmentBytes = 64 << 10

// extendPastOpenTags returns end, or if an HTML tag is wrapped there, the end of the line of text on which it closes.
func extendPastOpenTags(text string, end int) int {
	const maxTagBytes = 512
	for start := 0; end < maxSegmentBytes; {
		line := text[start:end]
		if strings.IndexByte(line, '<') < 0 || strings.LastIndexByte(line, '<') < strings.LastIndexByte(line, '>') {
			break
		}
		index := end + strings.IndexAny(text[end:min(len(text), end+maxTagBytes)], "<>")
		if index < end || text[index] != '>' {
			break
		}
		nextEnd := index + findSegmentEnd(text[index:])
		if !hasInlineMarkup(text[start:nextEnd]) {
			break
		}
		start, end = index, nextEnd
	}
	return end
}

// extendPastContinuations returns end, or if a backslash directly after a word continues the line there, the end of the last continued line.
func extendPastContinuations(text string, end int) int {
	for end < min(len(text), maxSegmentBytes) {
		line, isContinued := strings.CutSuffix(strings.TrimSuffix(strings.TrimSuffix(text[:end], "\n"), "\r"), `\`)
		if !isContinued || line == "" || strings.ContainsAny(line[len(line)-1:], " \t\\") ||
			backslash.HasWindowsPath(text[strings.LastIndexByte(line, '\n')+1:end]) {
			break
		}
		end += findSegmentEnd(text[end:])
	}
	return end
}

// findSegmentEnd returns the length of the first line of text, or of its first words if it is very long.
func findSegmentEnd(text string) int {
	prefix := text[:min(len(text), maxSegmentBytes)]
	if index := strings.IndexByte(prefix, '\n'); index >= 0 {
		return index + 1
	}
	if index := strings.LastIndexAny(prefix, wordSeparators); index >= 0 && len(prefix) < len(text) {
		return index + 1
	}
	return len(prefix)
}

// readQuotedPrintable decodes a text that holds the source of a message, such as a mailbox in an unknown format.
func (x *extraction) readQuotedPrintable(text string) error {
	if err := x.reserve(3 * len(text)); err != nil {
		return err
	}
	defer x.release(3 * len(text))
	return x.writeNote(x.decodeQuotedPrintable([]byte(text), ""))
}

func (x *extraction) decodeQuotedPrintable(encoded []byte, charset string) string {
	source := email.Part{MediaType: typePlain, Parameters: map[string]string{"charset": charset}, TransferEncoding: "quoted-printable", Body: encoded}
	text, _, reasons := source.Render()
	for _, reason := range reasons {
		x.addReason(Reason(reason))
	}
	return text
}

// decodeProperties decodes the quoted-printable values of vCard 2.1 and vCalendar 1.0, each of which has its own charset.
func (x *extraction) decodeProperties(content []byte) ([]byte, error) {
	// Decoding a value takes as long as parsing this many bytes.
	const propertyBytes = 512
	decoded := make([]byte, 0, len(content))
	var property []byte
	for line := range bytes.Lines(content) {
		content = content[len(line):]
		name, _, hasColon := bytes.Cut(line, []byte(":"))
		if len(property) == 0 && (!hasColon || !bytes.Contains(bytes.ToUpper(name), []byte("QUOTED-PRINTABLE"))) {
			decoded = append(decoded, line...)
			continue
		}
		property = append(property, line...)
		if bytes.HasSuffix(bytes.TrimRight(line, "\r\n"), []byte("=")) && len(content) > 0 {
			continue
		}
		if err := x.spend(propertyBytes); err != nil {
			return decoded, err
		}
		decoded = append(decoded, x.decodeProperty(property)...)
		property = property[:0]
	}
	return decoded, nil
}

func (x *extraction) decodeProperty(property []byte) string {
	name, value, _ := bytes.Cut(bytes.TrimRight(property, "\r\n"), []byte(":"))
	charset := ""
	if found := getCharsetParameterPattern().FindSubmatch(name); found != nil {
		charset = string(found[1])
	}
	// An indented line of the value must not be unfolded.
	return string(name) + ":" + strings.ReplaceAll(x.decodeQuotedPrintable(value, charset), "\n", `\n`) + "\n"
}
