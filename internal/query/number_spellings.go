package query

import (
	"regexp"
	"slices"
	"strings"
)

var (
	// wideAmountPattern is amountPattern with one group after any separator, and with one decimal.
	wideAmountPattern = regexp.MustCompile(`^\p{Sc}?([1-9][0-9]{3,11}|[1-9][0-9]{0,2}(?:,[0-9]{3}){1,3}|[1-9][0-9]{0,2}(?:[.'’][0-9]{3}){1,3})([.,][0-9]{1,2})?\p{Sc}?$`)
	// spaceGroupsPattern captures what precedes a number whose groups are separated by spaces, and the number.
	spaceGroupsPattern = regexp.MustCompile(`(^|[\s\p{Sc}])([1-9][0-9]{0,2}(?:\p{Zs}[0-9]{3}){1,3})\b`)
	// noBreakGroupsPattern accepts such a number with the spaces that programs put inside one.
	noBreakGroupsPattern = regexp.MustCompile(`^\p{Sc}?[1-9][0-9]{0,2}(?:[\x{A0}\x{2007}\x{2009}\x{202F}][0-9]{3}){1,3}\b`)
)

// addNumberSpellings adds to texts, which holds the literal, the other readings of its numbers in Grammar3.
func (t *term) addNumberSpellings(texts []spelling, isQuoted bool) []spelling {
	literal := texts[0]
	if !strings.ContainsAny(literal.text, "0123456789") {
		return texts
	}
	texts = appendRegrouped(texts, literal)
	if len(texts) > 1 || isQuoted || t.field == "" {
		return texts
	}
	// The parser leaves 4711,4712 whole, since it may be a number.
	items := strings.Split(literal.text, ",")
	for index, item := range items {
		added := spelling{text: item, isPrefix: literal.isPrefix && index == len(items)-1}
		texts = appendRegrouped(appendDistinct(texts, added), added)
	}
	return texts
}

// appendRegrouped appends phrase with all its amounts ungrouped, and with all of them grouped.
func appendRegrouped(texts []spelling, phrase spelling) []spelling {
	joined := spaceGroupsPattern.ReplaceAllStringFunc(phrase.text, func(found string) string {
		parts := spaceGroupsPattern.FindStringSubmatch(found)
		return parts[1] + strings.Join(strings.Fields(parts[2]), ",")
	})
	ungrouped := strings.Fields(joined)
	grouped, hasAmount := slices.Clone(ungrouped), false
	for index, word := range ungrouped {
		if amounts := listAmounts(wideAmountPattern, strings.Trim(strings.TrimRight(word, ".,;:"), "()")); amounts != nil {
			ungrouped[index], grouped[index] = amounts[0], amounts[1]
			hasAmount = true
		}
	}
	if !hasAmount {
		return texts
	}
	for _, words := range [][]string{ungrouped, grouped} {
		texts = appendDistinct(texts, spelling{text: strings.Join(words, " "), isPrefix: phrase.isPrefix})
	}
	return texts
}
