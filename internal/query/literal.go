package query

import (
	"regexp"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"

	"github.com/fedsearch/fedsearch/internal/record"
)

// maxExponent keeps numbers within what sources such as PostgreSQL can parse.
const maxExponent = 1000

// literal is the value of a term, read once as each type so that binding to a source parses nothing.
type literal struct {
	// text is the value as typed, in NFC.
	text string
	// plainText is text with typographic apostrophes and non-breaking spaces in their ASCII form.
	plainText string
	isPrefix  bool
	hasWord   bool
	// wildcardIndex is the index in plainText of the first * that ends a word inside quotes, or -1. Such a * is part of
	// a keyword. Text has no punctuation to match, so there it can only mean a prefix.
	wildcardIndex int
	// number is a JSON number literal, or empty if text is not a number.
	number string
	// start is the timestamp, or the start of the date. It is nil if text is neither.
	start *instant
	// end is set for a date or a minute: the start of the next one.
	end *instant
}

// instant is a time in UTC with its RFC 3339 form.
type instant struct {
	time time.Time
	text string
}

var (
	typographyReplacer = strings.NewReplacer("’", "'", "‘", "'", "\u00A0", " ", "\u202F", " ", "\u2007", " ")
	numberPattern      = regexp.MustCompile(`^(?:\+|([-−–]))?([0-9]*)(?:\.([0-9]*))?(?:[eE]([-+]?[0-9]+))?$`)
)

func parseLiteral(text string, isPrefix bool) literal {
	parsed := literal{text: text, plainText: text, isPrefix: isPrefix, hasWord: strings.ContainsFunc(text, IsWordCharacter)}
	if !isASCII(text) {
		parsed.text = norm.NFC.String(text)
		parsed.plainText = typographyReplacer.Replace(parsed.text)
	}
	parsed.wildcardIndex = findWildcard(parsed.plainText)
	parsed.start = parseInstant(text)
	if parsed.start == nil {
		parsed.number = formatNumber(text)
	} else if len(text) == len(time.DateOnly) {
		parsed.end = newInstant(parsed.start.time.AddDate(0, 0, 1))
	}
	return parsed
}

// findWildcard returns the index of the first * between a word and a space or the end of text, or -1.
func findWildcard(text string) int {
	previous := ' '
	for index, character := range text {
		if character == '*' && (IsWordCharacter(previous) || unicode.IsMark(previous)) && (index+1 == len(text) || text[index+1] == ' ') {
			return index
		}
		previous = character
	}
	return -1
}

// hasFinalWildcard reports whether l has the form "wire trans*".
func (l *literal) hasFinalWildcard() bool {
	return l.wildcardIndex >= 0 && l.wildcardIndex == len(l.plainText)-1
}

// hasInnerWildcard reports whether l has the form "wir* transfer", which a text field cannot match.
func (l *literal) hasInnerWildcard() bool { return l.wildcardIndex >= 0 && !l.hasFinalWildcard() }

// IsWordCharacter reports whether character is a letter or a digit. A word is a run of these, each with its
// combining marks.
func IsWordCharacter(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsDigit(character) || unicode.Is(unicode.Nl, character)
}

// formatNumber returns text as a JSON number literal with the same digits, or "" if text is not a number.
func formatNumber(text string) string {
	if first, _ := utf8.DecodeRuneInString(text); unicode.IsLetter(first) {
		return ""
	}
	parts := numberPattern.FindStringSubmatch(text)
	if parts == nil || parts[2]+parts[3] == "" {
		return ""
	}
	sign, number, fraction, exponent := parts[1], strings.TrimLeft(parts[2], "0"), parts[3], parts[4]
	if number == "" {
		number = "0"
	}
	if sign != "" {
		number = "-" + number
	}
	if fraction != "" {
		number += "." + fraction
	}
	if exponent != "" {
		if value, err := strconv.Atoi(exponent); err != nil || value < -maxExponent || value > maxExponent {
			return ""
		}
		number += "e" + exponent
	}
	return number
}

// parseInstant returns nil unless text is a date or a timestamp that RFC 3339 can express in UTC without loss.
func parseInstant(text string) *instant {
	const maxFractionDigits = 9
	parsed, ok := record.ParseRFC3339([]byte(text))
	if !ok || parsed.Year() < 0 || parsed.Year() > 9999 {
		return nil
	}
	if _, fraction, found := strings.Cut(text, "."); found && strings.IndexAny(fraction, "Zz+-") > maxFractionDigits {
		return nil
	}
	return newInstant(parsed)
}

// newInstant clamps the end of the year 9999, which RFC 3339 cannot express, to its last nanosecond.
func newInstant(value time.Time) *instant {
	if value.Year() > 9999 {
		value = value.Add(-time.Nanosecond)
	}
	return &instant{time: value, text: value.Format(time.RFC3339Nano)}
}
