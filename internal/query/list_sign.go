package query

import (
	"fmt"
	"strings"
)

// A minus before a column of addresses excludes all of them. Two addresses may also be an excluded and a required term on lines of
// their own, so a pair has a note.

// findListSign returns the minus or the ~ directly before first, the first token of a list, or "".
func findListSign(before []listToken, first listToken) string {
	if len(before) > 0 {
		if last := before[len(before)-1]; last.class == classOther && last.end == first.start && (last.value == "~" || isMinus(last.value)) {
			return last.value
		}
	}
	return ""
}

func isMinus(sign string) bool { return len([]rune(sign)) == 1 && strings.Contains(minusSigns, sign) }

// startsWithQuote is true for a token whose sign version 0.7.0 has applied to the whole list too.
func startsWithQuote(text string, token listToken) bool {
	rest := lexer{text, token.start}
	return isQuote(rest.peekCharacter())
}

// isAddressPair reports whether list is two addresses without names, on consecutive lines.
func isAddressPair(text string, list []listToken) bool {
	return len(list) == 3 && isAnyClass(list[0].class, "AM") && isAnyClass(list[2].class, "AM") &&
		strings.ContainsAny(text[list[1].start:list[1].end], lineBreaksAndTab)
}

// noteExcludedPair adds a note if terms, the operand of a minus that has just been parsed, are two addresses on consecutive lines.
func (p *parser) noteExcludedPair(terms []*term) {
	if p.grammar >= Grammar7 && len(terms) == 2 && terms[0].field == "" && terms[0].isAddress() && terms[1].isAddress() &&
		strings.HasSuffix(p.text[:terms[1].valueOffset], ",\n") {
		p.notes = appendDistinct(p.notes, fmt.Sprintf("the minus excludes both %.60q and %.60q; write AND before the second to require it", terms[0].text, terms[1].text))
	}
}
