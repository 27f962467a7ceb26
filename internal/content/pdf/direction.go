package pdf

import (
	"cmp"
	"slices"
	"strings"
	"unicode"
)

func isRightToLeft(text string) bool {
	return startsWithByte(text, 0xd6) && isRightToLeftCharacter(getFirstRune(text))
}

func isRightToLeftCharacter(character rune) bool {
	return character >= 0x590 && character < 0x900 && !unicode.IsDigit(character)
}

// listOrders returns the text of a line with right-to-left letters in reading order, and then in the other orders that it may have. texts holds its glyphs and
// separators in drawing order, and drawn is their concatenation. isLeftward is true if some were drawn from the right.
func (l *layout) listOrders(drawn string, texts []string, isLeftward bool) []string {
	score := scoreVisualOrder(drawn)
	if isLeftward && score <= 0 {
		return []string{drawn}
	}
	l.visualOrderScore += score
	// A page does not record the base direction of a paragraph, which orders its runs of either direction.
	readings := []string{joinFromRight(texts), ""}
	reverseRightToLeft(texts)
	readings[1] = strings.Join(texts, "")
	balance := 0
	for _, text := range texts {
		if isRightToLeft(text) {
			balance++
		} else if unicode.IsLetter(getFirstRune(text)) {
			balance--
		}
	}
	if balance < 0 {
		slices.Reverse(readings)
	}
	if score = cmp.Or(score, l.visualOrderScore); score < 0 || isLeftward {
		readings = slices.Insert(readings, 0, drawn)
	} else if score == 0 {
		readings = append(readings, drawn)
	}
	return slices.Compact(readings)
}

// scoreVisualOrder counts the words of text that start with a letter that can only end a word, minus those that end with one.
// The score is negative for text in logical order.
func scoreVisualOrder(text string) (score int) {
	const finalLetters = "ךםןףץة"
	for word := range strings.FieldsFuncSeq(text, func(character rune) bool { return !unicode.In(character, unicode.Letter, unicode.Mark) }) {
		if strings.ContainsRune(finalLetters, getFirstRune(word)) {
			score++
		}
		if strings.ContainsRune(finalLetters, getLastRune(strings.TrimRightFunc(word, unicode.IsMark))) {
			score--
		}
	}
	return score
}

// joinFromRight returns the text of a right-to-left paragraph that was drawn from the left.
func joinFromRight(texts []string) string {
	isLeftToRight := func(text string) bool {
		return !isRightToLeft(text) && unicode.In(getFirstRune(text), unicode.Letter, unicode.Digit)
	}
	hasLetter := func(text string) bool { return unicode.IsLetter(getFirstRune(text)) }
	texts = slices.Clone(texts)
	for start := 0; start < len(texts); start++ {
		if !isLeftToRight(texts[start]) {
			continue
		}
		end := start + 1
		// A space continues a run only after a letter, so separate numbers read from the right.
		isInWords := hasLetter(texts[start])
		for index := end; index < len(texts) && !isRightToLeft(texts[index]) && (isInWords || texts[index] != " "); index++ {
			if isLeftToRight(texts[index]) {
				end = index + 1
				isInWords = isInWords || hasLetter(texts[index])
			}
		}
		slices.Reverse(texts[start:end])
		start = end - 1
	}
	slices.Reverse(texts)
	return strings.Join(texts, "")
}

// reverseRightToLeft puts Arabic and Hebrew that were drawn from the left into reading order.
func reverseRightToLeft(texts []string) {
	isLetter := func(text string) bool { return unicode.IsLetter(getFirstRune(text)) }
	isDigit := func(text string) bool { return unicode.IsDigit(getFirstRune(text)) }
	for start := 0; start < len(texts); start++ {
		if !isRightToLeft(texts[start]) {
			continue
		}
		end := start + 1
		for index := end; index < len(texts) && (isRightToLeft(texts[index]) || !isLetter(texts[index])); index++ {
			if isRightToLeft(texts[index]) {
				end = index + 1
			}
		}
		slices.Reverse(texts[start:end])
		// A number inside reads from the left.
		for ; start < end; start++ {
			length := 0
			for index := start; index < end && (isDigit(texts[index]) || (length > 0 && strings.ContainsAny(texts[index], ".,/:-"))); index++ {
				if isDigit(texts[index]) {
					length = index + 1 - start
				}
			}
			slices.Reverse(texts[start : start+length])
			start += length
		}
		start = end - 1
	}
}
