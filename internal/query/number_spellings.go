package query

import (
	"regexp"
	"slices"
	"strings"
)

// maxRegroupedCount bounds the combinations of the spellings of the amounts in one phrase.
const maxRegroupedCount = 8

var (
	// wideAmountPattern is amountPattern with one group after any separator, and with one decimal.
	wideAmountPattern = regexp.MustCompile(`^\p{Sc}?([1-9][0-9]{3,11}|[1-9][0-9]{0,2}(?:,[0-9]{3}){1,3}|[1-9][0-9]{0,2}(?:[.'’][0-9]{3}){1,3})([.,][0-9]{1,2})?\p{Sc}?$`)
	// spaceGroupsPattern captures what precedes a number whose groups are separated by spaces, and the number.
	spaceGroupsPattern = regexp.MustCompile(`(^|[\s\p{Sc}])([1-9][0-9]{0,2}(?:\p{Zs}[0-9]{3}){1,3})\b`)
	// noBreakGroupsPattern accepts such a number with the spaces that programs put inside one.
	noBreakGroupsPattern = regexp.MustCompile(`^\p{Sc}?[1-9][0-9]{0,2}(?:[\x{A0}\x{2007}\x{2009}\x{202F}][0-9]{3}){1,3}\b`)
	// amountWordPattern captures a word without its sign and punctuation, and a unit such as /year.
	amountWordPattern = regexp.MustCompile(`^[-+−("'\[]*(.*?)(/\pL+)?[-.,;:!?)"'\]]*$`)
	// commaNumberPattern accepts a number whose commas group digits or start the decimals, with any sign and unit.
	commaNumberPattern = regexp.MustCompile(`^[^\d,]*(\d{1,3}(,\d\d)*(,\d{3})+(\.\d+)?|[\d.'’]+,\d\d?|0,\d+)[^\d,]*$`)
	// numberPairPattern accepts those that are as likely to be a list of two numbers.
	numberPairPattern = regexp.MustCompile(`^([1-9]\d{0,2},[1-9]\d?|0\d,\d\d)$`)
)

// addNumberSpellings adds to texts, which holds the literal, the other readings of its numbers in Grammar3.
func (t *term) addNumberSpellings(texts []spelling, isQuoted bool) []spelling {
	literal := texts[0]
	if !strings.ContainsAny(literal.text, "0123456789") {
		return texts
	}
	texts = appendRegrouped(texts, literal)
	if t.grammar >= Grammar4 && len(texts) > 1 {
		t.sequence = buildAmountSequence(literal)
	}
	if separated := separateAmounts(literal.text); t.grammar >= Grammar4 && separated != literal.text {
		texts = appendRegrouped(texts, spelling{text: separated, isPrefix: literal.isPrefix})
	}
	if t.grammar >= Grammar7 {
		texts = addZeroCents(addIndianSpellings(texts), literal)
	}
	if len(texts) > 1 || isQuoted || t.field == "" {
		return texts
	}
	if numberPairPattern.MatchString(literal.text) {
		t.ambiguousType, t.ambiguity = Text, "a comma between digits is ambiguous; quote a number, or put a space after the comma of a list"
	}
	if commaNumberPattern.MatchString(literal.text) {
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

// addZeroCents adds to texts the phrase with zero cents after each whole amount that a further word follows. They are a word between the two.
func addZeroCents(texts []spelling, phrase spelling) []spelling {
	words := strings.Fields(phrase.text)
	for index := 0; index < len(words)-1 && len(texts) <= 2*maxRegroupedCount; index++ {
		if parts := wideAmountPattern.FindStringSubmatch(words[index]); parts != nil && parts[2] == "" && !yearPattern.MatchString(words[index]) {
			extended := slices.Clone(words)
			extended[index] = parts[1] + ".00"
			texts = appendRegrouped(texts, spelling{text: strings.Join(extended, " "), isPrefix: phrase.isPrefix})
		}
	}
	return texts
}

// appendRegrouped appends phrase with each combination of the spellings of its amounts. Beyond maxRegroupedCount, the remaining
// amounts are grouped as the last combined one is. The phrases that spell all amounts alike are always included.
func appendRegrouped(texts []spelling, phrase spelling) []spelling {
	phrases := [][]string{nil}
	var uniformPhrases [4][]string // One for each form of listWordForms.
	for _, forms := range listPhraseForms(phrase.text) {
		if len(forms) > 1 && len(phrases)*len(forms) <= maxRegroupedCount {
			copies := make([][]string, len(phrases)*len(forms))
			for index := range copies {
				copies[index] = slices.Clone(phrases[index/len(forms)])
			}
			phrases = copies
		}
		for index := range phrases {
			phrases[index] = append(phrases[index], forms[index%len(forms)])
		}
		for index := range uniformPhrases {
			uniformPhrases[index] = append(uniformPhrases[index], forms[index%len(forms)])
		}
	}
	if len(phrases) == 1 {
		return texts
	}
	for _, regrouped := range slices.Concat(phrases, uniformPhrases[:]) {
		texts = appendDistinct(texts, spelling{text: strings.Join(regrouped, " "), isPrefix: phrase.isPrefix})
	}
	return texts
}

// buildAmountSequence returns the pattern of every combination of the spellings of the amounts in phrase, or nil if appendRegrouped lists them all.
func buildAmountSequence(phrase spelling) *Pattern {
	formsByWord := slices.DeleteFunc(listPhraseForms(phrase.text), func(forms []string) bool { return !strings.ContainsFunc(forms[0], IsWordCharacter) })
	sequence, combinationCount := &Pattern{Kind: PatternSequence}, 1
	for index, forms := range formsByWord {
		combinationCount = min(combinationCount*len(forms), maxRegroupedCount+1)
		var spellings []spelling
		for _, form := range forms {
			spellings = append(spellings, spelling{text: form, isPrefix: phrase.isPrefix && index == len(formsByWord)-1})
		}
		word := term{readings: readings{texts: addRepairedSpellings(spellings)}}
		sequence.Operands = append(sequence.Operands, word.buildTextPattern())
	}
	if combinationCount <= maxRegroupedCount {
		return nil
	}
	return sequence
}

// listPhraseForms returns listWordForms for each word of phrase. A number whose groups are separated by spaces is one word.
func listPhraseForms(phrase string) (formsByWord [][]string) {
	words := strings.Fields(spaceGroupsPattern.ReplaceAllStringFunc(phrase, func(found string) string {
		parts := spaceGroupsPattern.FindStringSubmatch(found)
		return parts[1] + strings.Join(strings.Fields(parts[2]), ",")
	}))
	for index, word := range words {
		formsByWord = append(formsByWord, listWordForms(word, index == len(words)-1))
	}
	return formsByWord
}

// listWordForms returns word or, if it is an amount, pairs of its ungrouped and its grouped spelling.
func listWordForms(word string, isLast bool) []string {
	parts := amountWordPattern.FindStringSubmatch(word)
	amount, unit := parts[1], parts[2]
	forms := listAmounts(wideAmountPattern, amount)
	if forms == nil {
		return []string{word}
	}
	// listAmounts omits zero cents, which are a word between the amount and the rest of a phrase.
	if cents := wideAmountPattern.FindStringSubmatch(amount)[2]; strings.HasSuffix(cents, "00") && (!isLast || unit != "") {
		forms = append([]string{forms[0] + cents, forms[1] + cents}, forms...)
	}
	for index := range forms {
		forms[index] += unit
	}
	return forms
}

// amountBoundaryPatterns capture the text on both sides of a word boundary at an amount, which amountWordPattern does not find.
var amountBoundaryPatterns = []*regexp.Regexp{
	regexp.MustCompile(`(\d[.,'’]?\d{3}(?:[.,]\d\d)?\p{Sc}?)[-/](\p{Sc}?[1-9]\d{0,2}[.,'’]?\d{3})`), // 15000-20000
	regexp.MustCompile(`(\pL\p{Sc}|[#–—“„«≈~])(\p{Sc}?\d)`),                                         // US$5000
	regexp.MustCompile(`(\d[.,]?)(\p{Sc}\pL|[–—“”»%])`),                                             // 8400.–
}

// separateAmounts returns text with the same words, and a hyphen between spaces at each of amountBoundaryPatterns. A space alone would
// join two short numbers into a grouped one.
func separateAmounts(text string) string {
	for _, pattern := range amountBoundaryPatterns {
		text = pattern.ReplaceAllString(text, "$1 - $2")
	}
	return text
}
