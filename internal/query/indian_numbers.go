package query

import (
	"regexp"
	"strings"
)

var (
	// indianNumberPattern finds a number whose digits before the last three are grouped in pairs, as in 12,50,000.
	indianNumberPattern = regexp.MustCompile(`\b[1-9]\d?(?:,\d\d){1,4},\d{3}\b`)
	// longNumberPattern captures what precedes a number that has another form in such groups, and the number.
	longNumberPattern = regexp.MustCompile(`(^|[\s\p{Sc}])([1-9]\d{5,11})\b`)
)

// addIndianSpellings adds to texts, whose first element is the literal, the spellings with and without the digit groups of India.
func addIndianSpellings(texts []spelling) []spelling {
	ungrouped := texts[0]
	ungrouped.text = indianNumberPattern.ReplaceAllStringFunc(ungrouped.text, func(number string) string { return strings.ReplaceAll(number, ",", "") })
	if ungrouped != texts[0] {
		return appendRegrouped(appendDistinct(texts, ungrouped), ungrouped)
	}
	if len(texts) == 1 {
		return texts
	}
	for _, grouped := range texts {
		if grouped.text = longNumberPattern.ReplaceAllStringFunc(grouped.text, groupInPairs); indianNumberPattern.MatchString(grouped.text) {
			return appendDistinct(texts, grouped)
		}
	}
	return texts
}

// groupInPairs takes a match of longNumberPattern.
func groupInPairs(found string) string {
	parts := longNumberPattern.FindStringSubmatch(found)
	digits := parts[2]
	for index := len(digits) - 3; index > 0; index -= 2 {
		digits = digits[:index] + "," + digits[index:]
	}
	return parts[1] + digits
}
