package extract

import (
	"html"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	"github.com/fedsearch/fedsearch/internal/base/backslash"
	"github.com/fedsearch/fedsearch/internal/base/percent"
	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/htmltext"
)

// The functions of this file return a second reading of one line, or the line itself if it has none. Each tests for a
// character before it runs a pattern, since they run on every line of every text.

var (
	getBackslashEscapePattern = compileLazily(`\\([nrt]|u[[:xdigit:]]{4}|x[[:xdigit:]]{2}|U000[[:xdigit:]]{5}|3[0-7]{2}\\2[0-7]{2})`)
	// getContinuationPattern matches the end of a line that a quoted string of YAML or a Java property continues past.
	getContinuationPattern = compileLazily(`\\\r?\n[ \t]*`)
	// getWindowsPathPattern matches a path whose backslashes are not doubled, which shows that its text has no escapes.
	getWindowsPathPattern   = compileLazily(`\b[A-Z]:\\[^\\\s"']\S*`)
	getJSONStringPattern    = compileLazily(`"\s*:\s*\[?\s*\\*"`)
	getTerminalStylePattern = compileLazily(`\x1b\[[\d;]*[mK]`)
	// getInlineMarkupPattern matches the HTML that interrupts a word or a phrase.
	getInlineMarkupPattern       = compileLazily(`<(?i:/(a|b|i|u|em|strong|bold|italic|underline|span|font|sub|sup|del|ins|mark|div|p|li|td|th|h[1-6])>|(br|wbr|div|p)\s*/?>)`)
	getCharacterReferencePattern = compileLazily(`&#?\w+;`)
)

// lineReading is a decoded line.
type lineReading struct {
	text string
	// notes holds the links and the further readings, which would interrupt a phrase that continues on the next line.
	notes  []string
	isHTML bool
	// isCut is that of htmltext.ConvertWithReadings.
	isCut bool
}

// decodeEscapes undoes backslash escapes, as in a log, a database dump or YAML, and then those of decodeLetters.
func decodeEscapes(line string) lineReading {
	const maxLevelCount = 4
	original := line
	if strings.Contains(strings.TrimSuffix(line, "\n"), "\n") && getContinuationPattern().MatchString(line) {
		line += "\n" + getContinuationPattern().ReplaceAllString(line, "")
	}
	for range maxLevelCount {
		if !hasBackslashEscape(line) {
			break
		}
		// Only a line with an escaped quote can hold JSON inside a string.
		isNested := strings.Contains(line, `\"`)
		line = backslash.Unescape(line)
		if !isNested {
			break
		}
	}
	return joinLineReadings(original, line)
}

func hasBackslashEscape(line string) bool {
	if strings.IndexByte(line, '\\') < 0 {
		return false
	}
	if strings.Contains(line, `:\`) && !getJSONStringPattern().MatchString(line) {
		line = getWindowsPathPattern().ReplaceAllString(line, "")
	}
	return getBackslashEscapePattern().MatchString(line)
}

// decodeLetters undoes the encodings that use no backslash.
func decodeLetters(line string) lineReading { return joinLineReadings(line, line) }

// joinLineReadings decodes line as plain text and, if it has markup, as HTML, which drops what follows any "<" before a letter.
// original is the form of line that the caller has written.
func joinLineReadings(original, line string) lineReading {
	if strings.Contains(line, "=?") {
		line = email.DecodeWords(line)
	}
	plain, hasReference := decodeCharacters(line), hasCharacterReference(line)
	if hasReference && !hasInlineMarkup(line) {
		// The result may be markup, or have references that were escaped twice.
		line = html.UnescapeString(line)
		plain = decodeCharacters(line)
	}
	if !hasInlineMarkup(line) {
		return lineReading{text: plain, isHTML: hasReference && plain != original}
	}
	text, links, isCut := htmltext.ConvertWithLinks(line)
	reading := lineReading{text: decodeCharacters(text), notes: []string{decodeCharacters(strings.Join(links, "\n"))}, isHTML: true, isCut: isCut}
	if plain != original {
		reading.notes = append(reading.notes, plain)
	}
	return reading
}

func decodeCharacters(line string) string {
	if hasCharacterReference(line) {
		line = html.UnescapeString(line)
	}
	return repairDoubleEncoding(removeControlSequences(decodePercentEscapes(line)))
}

// hasCharacterReference reports whether line has a character reference of HTML with its semicolon.
func hasCharacterReference(line string) bool {
	return strings.IndexByte(line, '&') >= 0 && getCharacterReferencePattern().MatchString(line)
}

func hasInlineMarkup(line string) bool {
	return strings.IndexByte(line, '<') >= 0 && getInlineMarkupPattern().MatchString(line)
}

// repairDoubleEncoding decodes a line whose UTF-8 bytes were each taken for a Latin-1 character. The chat exports of
// Facebook and Instagram write "ü" as \u00c3\u00bc.
func repairDoubleEncoding(line string) string {
	// A continuation byte has become one of U+0080 to U+00BF, and a leading byte one of U+00C0 to U+00FF.
	if strings.IndexByte(line, 0xc2) < 0 || strings.IndexByte(line, 0xc3) < 0 {
		return line
	}
	repaired, err := charmap.ISO8859_1.NewEncoder().String(line)
	if err != nil || !utf8.ValidString(repaired) {
		return line
	}
	return repaired
}

// decodePercentEscapes decodes the URLs and form data in line.
func decodePercentEscapes(line string) string {
	return percent.Decode(line, func(content []byte) string {
		text, _ := email.DecodeCharset("", content)
		return text
	})
}

// removeControlSequences removes the colors of a terminal, and the zero bytes of UTF-16 that was appended to a log.
func removeControlSequences(line string) string {
	if strings.IndexByte(line, 0x1b) >= 0 {
		line = getTerminalStylePattern().ReplaceAllString(line, "")
	}
	if strings.Count(strings.Trim(line, "\x00"), "\x00") > 1 {
		line = strings.ReplaceAll(line, "\x00", "")
	}
	return line
}
