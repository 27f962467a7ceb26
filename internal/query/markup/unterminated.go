package markup

import (
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/base/reading"
	"github.com/fedsearch/fedsearch/internal/query/fold"
)

// A browser also decodes a numeric reference, and the names of Latin-1, that lacks its semicolon. Plain text such as a URL can have
// the same characters, so that is only a possible reading.

const (
	letterNames = `[AEIOUYaeiouy](acute|grave|circ|uml)|[ANOano]tilde|[Aa]ring|AElig|aelig|[Cc]cedil|[Oo]slash|szlig|ETH|eth|THORN|thorn|ord[fm]|micro`
	symbolNames = `quot|amp|iexcl|cent|pound|curren|yen|brvbar|sect|uml|copy|[lr]aquo|not|reg|macr|deg|plusmn|sup[123]|acute|para|middot|` +
		`cedil|frac(14|12|34)|iquest|times|divide`
	legacyNames = letterNames + `|` + symbolNames + `|QUOT|AMP|[LG]T|COPY|REG|` + UnterminatedFragmentExpression

	// UnterminatedSeparatorExpression matches, in lower case and in the syntax of Lucene, the names and the numbers of the references
	// that end a word and are decoded directly before the next.
	UnterminatedSeparatorExpression = `(` + symbolNames + `|nbsp|9|[0-9][0-9]+|x[0-9a-f]+)`
	// UnterminatedFragmentExpression matches the names that it lacks: one that can stand inside a word, and two that are too short to
	// select a term together with only two letters.
	UnterminatedFragmentExpression = `shy|[lg]t`
	// UnterminatedInvisibles are decoded inside a word without being one of its letters.
	UnterminatedInvisibles = "\u00ad\u0307\u0345\u034f\u200b\u200c\u200d\u200e\u200f\u202a\u202b\u202c\u202d\u202e\u2060\ufeff"
)

var unterminatedPattern = regexp.MustCompile(`^&(#[0-9]+|#[xX][0-9A-Fa-f]+|nbsp|` + legacyNames + `)`)

// IsUnterminatedLetter reports whether a reference to character is decoded directly before the rest of its word.
func IsUnterminatedLetter(character rune) bool {
	const firstUnspacedCharacter = '\u0e00'
	return (character < firstUnspacedCharacter || unicode.In(character, unicode.Latin, unicode.Greek)) && reading.IsWordCharacter(character)
}

// isDecodedInTerm reports whether a reference to character is decoded directly before a word character. An index of terms joins the two,
// so its query must be able to list the reference.
func isDecodedInTerm(character rune) bool {
	if reading.IsWordCharacter(character) || fold.IsInvisible(character) {
		return IsUnterminatedLetter(character) || strings.ContainsRune(UnterminatedInvisibles, character)
	}
	return character >= '\t'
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
	length := measureReferenceName(text)
	if length == len("&") {
		return 0
	}
	if strings.HasPrefix(text[length:], ";") {
		if _, isValid := decodeCharacter(text[:length+1]); isValid {
			return 0
		}
	}
	reference := unterminatedPattern.FindString(text[:min(len(text), maxReferenceBytes)])
	character, isValid := decodeCharacter(reference + ";")
	rest := text[len(reference):]
	next, _ := utf8.DecodeRuneInString(rest)
	// An index of terms joins the reference with what follows it. It cannot tell these from ordinary numbers.
	isInNumber := len(rest) > 1 && (next == '.' || next == ',') && rest[1]-'0' <= 9
	isInTerm := reading.IsWordCharacter(next) || next == '_'
	if reference == "" || !isValid || isInNumber || isInTerm && !isDecodedInTerm(character) || reference == "&nbsp" && !isInTerm {
		return 0
	}
	return len(reference)
}
