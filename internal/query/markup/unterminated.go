package markup

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
)

// A browser also decodes a numeric reference, and the name of a Latin-1 letter, that lacks its semicolon. Plain text such as a URL can have
// the same characters, so that is only a possible reading.

const (
	latin1Names = `[AEIOUYaeiouy](acute|grave|circ|uml)|[ANOano]tilde|[Aa]ring|AElig|aelig|[Cc]cedil|[Oo]slash|szlig`
	// UnterminatedSeparatorExpression matches, in lower case and in the syntax of Lucene, the numbers of the spaces and the punctuation
	// that are decoded directly before a word.
	UnterminatedSeparatorExpression = `(0*(160|8[1-3][0-9][0-9])|x0*(a0|20[0-6][0-9a-f]))`
)

var unterminatedPattern = regexp.MustCompile(`^&(#[0-9]+|#[xX][0-9A-Fa-f]+|nbsp|` + latin1Names + `)`)

// IsUnterminatedLetter reports whether a reference to character is decoded directly before the rest of its word.
func IsUnterminatedLetter(character rune) bool {
	const firstUnspacedCharacter = '\u0e00'
	return character >= utf8.RuneSelf && character < firstUnspacedCharacter && reading.IsWordCharacter(character)
}

// terminateReferences adds the semicolon to each reference of stored that lacks it.
func terminateReferences(stored string) string {
	var terminated strings.Builder
	copiedOffset := 0
	for offset := 0; ; {
		index := strings.IndexByte(stored[offset:], '&')
		if index < 0 {
			break
		}
		start := offset + index
		offset = start + max(measureUnterminated(stored[start:]), 1)
		if offset > start+1 {
			terminated.WriteString(stored[copiedOffset:offset] + ";")
			copiedOffset = offset
		}
	}
	if copiedOffset == 0 {
		return stored
	}
	return terminated.String() + stored[copiedOffset:]
}

// measureUnterminated returns the length of the reference without a semicolon at the start of text, or 0.
func measureUnterminated(text string) int {
	if length := measureReferenceName(text); length == len("&") || strings.HasPrefix(text[length:], ";") {
		return 0
	}
	reference := unterminatedPattern.FindString(text[:min(len(text), maxReferenceBytes)])
	character, isValid := decodeCharacter(reference + ";")
	rest := text[len(reference):]
	next, _ := utf8.DecodeRuneInString(rest)
	isSeparator := character == '\u00a0' || character >= '\u2000' && character <= '\u206f'
	// An index of terms joins the reference with what follows it. It cannot tell these from ordinary numbers.
	isInNumber := len(rest) > 1 && (next == '.' || next == ',') && rest[1]-'0' <= 9
	isInTerm := reading.IsWordCharacter(next) || next == '_'
	if reference == "" || !isValid || isInNumber || isInTerm && !isSeparator && !IsUnterminatedLetter(character) || reference == "&nbsp" && !isInTerm {
		return 0
	}
	return len(reference)
}
