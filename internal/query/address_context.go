package query

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
)

// These patterns match the classes of tokens.
var (
	// valuesBetweenPattern accepts further values of a typed list.
	valuesBetweenPattern = regexp.MustCompile(`^([,;][UWQ])*[,;]$`)
	// nameAfterPattern accepts a name of several words after a list, and lineAfterPattern any further line.
	nameAfterPattern = regexp.MustCompile(`^[,;]n?(U)[UW(]|^;n?(W)W*U`)
	lineAfterPattern = regexp.MustCompile(`^[,;]*n[,;n]*(?:([UWQ])|\(([UW])[UW]*\))`)
	// valuesAfterPattern accepts the rest of a typed list that has a comma at the end of each line.
	valuesAfterPattern = regexp.MustCompile(`^(,n?[UWQ])+,?n?(\)|$)`)
	// remarkPattern accepts the remark that ends a heading such as "Email (work)".
	remarkPattern = regexp.MustCompile(`^\([UW]+\)n+$`)
	// nameTailPattern accepts what may continue the name of a contact.
	nameTailPattern = regexp.MustCompile(`^([WA])|^\(([UW])`)
)

// isPastedList reports whether the list at bounds needs to be rewritten for the parser to read it as one.
func isPastedList(classes []byte, bounds []int) bool {
	list := classes[bounds[0]:bounds[1]]
	return bytes.ContainsAny(list, "Mn") || bytes.Contains(list, []byte("UU")) || bytes.Contains(list, []byte("UW")) ||
		list[0] == classCapitalized && !continuesFieldList(classes[:bounds[0]])
}

// continuesFieldList reports whether before ends with a field name or an address, followed by nothing but values and their separators.
func continuesFieldList(before []byte) bool {
	for {
		if bytes.HasSuffix(before, []byte(",n")) {
			before = before[:len(before)-1]
		}
		if len(before) < 2 || !isAnyClass(before[len(before)-1], ",;") || !isAnyClass(before[len(before)-2], "UWQX") {
			break
		}
		before = before[:len(before)-2]
	}
	if opening := bytes.TrimSuffix(before, []byte("n")); bytes.HasSuffix(opening, []byte("(")) {
		before = bytes.TrimRight(opening, "(")
		return len(before) > 0 && isAnyClass(before[len(before)-1], "FO")
	}
	return slices.ContainsFunc([]string{"F", "O", "A,", "A;", "C,", "C;"}, func(end string) bool { return bytes.HasSuffix(before, []byte(end)) })
}

func isAnyClass(class byte, candidates string) bool { return strings.IndexByte(candidates, class) >= 0 }

// checkLists refuses text that may have been pasted with a list of addresses. Joined by AND, it would hide the rows of the list.
func checkLists(text string, tokens []listToken, classes []byte, listBounds [][]int) error {
	for index, bounds := range listBounds {
		if index > 0 && isInterruptedList(tokens, classes, listBounds[index-1], bounds) {
			start := tokens[bounds[0]-len(bytes.TrimLeft(classes[listBounds[index-1][1]:bounds[0]], ",;n"))].start
			other := text[start:max(start, tokens[bounds[0]].start)]
			return newError(text, start, "%.40q in line %d interrupts this list of addresses; "+
				"paste only the addresses to find any of them, or write AND between them to require all",
				strings.TrimRight(other, ",; \t\r\n"), 1+strings.Count(text[:start], "\n"))
		}
	}
	for _, bounds := range listBounds {
		if index := max(findTextBefore(tokens, classes, bounds), findTextAfter(tokens, classes, bounds)); index >= 0 {
			token := tokens[index]
			return newError(text, token.start, "%.40q in line %d is either a search term or a part of this list of addresses; "+
				"remove it, put a whole name in quotes, or write AND between a term and the list", token.value, 1+strings.Count(text[:token.start], "\n"))
		}
	}
	return nil
}

// findTextBefore returns the index of the token that ends a heading or a name before the list at bounds, or -1.
func findTextBefore(tokens []listToken, classes []byte, bounds []int) int {
	before, list := classes[:bounds[0]], classes[bounds[0]:bounds[1]]
	index := len(bytes.TrimRight(before, ",;n")) - 1
	if index >= 0 && before[index] == ')' && slices.Contains(list, classLineBreakOrTab) {
		if start := bytes.LastIndexByte(before, '('); start >= 0 && remarkPattern.Match(before[start:]) {
			index = start - 1
		}
	}
	if index < 0 || !isAnyClass(classes[index], "UWQ") {
		return -1
	}
	var previous listToken
	if index > 0 {
		previous = tokens[index-1]
	}
	isOperand := previous.isQuerySyntax() || previous.class == classSelector && !slices.Contains(participantNames, strings.ToLower(previous.value))
	separators := before[index+1:]
	isHeading := slices.Contains(separators, classLineBreakOrTab) && slices.Contains(list, classLineBreakOrTab) && !continuesFieldList(before)
	isName := bytes.ContainsAny(separators, ",;") && !continuesFieldList(before) && !isTypedList(tokens[:bounds[0]+1]) ||
		len(separators) == 0 && startsWithContact(list)
	if isOperand || !isHeading && !isName {
		return -1
	}
	return index
}

// isTypedList reports whether tokens ends like alice,carol,bob@example.com: with values in lower case, without a space, and after no word that could start a name.
func isTypedList(tokens []listToken) bool {
	index := len(tokens) - 1
	for index >= 2 && tokens[index-1].class == ',' && isAnyClass(tokens[index-2].class, "WX") && tokens[index-2].end+1 == tokens[index].start {
		index -= 2
	}
	return index < len(tokens)-1 && tokens[len(tokens)-1].class == classAddress && (index == 0 || !isAnyClass(tokens[index-1].class, "UW,;"))
}

func startsWithContact(list []byte) bool {
	entry := entryPattern.Find(list)
	return entry[len(entry)-1] == classCapitalized
}

// findTextAfter returns the index of the token that starts a further line or a name after the list at bounds, or -1.
func findTextAfter(tokens []listToken, classes []byte, bounds []int) int {
	after := classes[bounds[1]:]
	// In from:a@example.com,Bob kickback the comma has no space after it, which a pasted one has.
	isTypedValue := bytes.HasPrefix(after, []byte(",U")) && tokens[bounds[1]].end == tokens[bounds[1]+1].start &&
		!bytes.HasPrefix(bytes.TrimLeft(after[2:], "W"), []byte("U")) && !isPastedList(classes, bounds) && continuesFieldList(classes[:bounds[0]])
	if isTypedValue || valuesAfterPattern.Match(after) {
		return -1
	}
	list, patterns := classes[bounds[0]:bounds[1]], []*regexp.Regexp{nameAfterPattern}
	if slices.Contains(list, classLineBreakOrTab) {
		patterns = append(patterns, lineAfterPattern)
	}
	if list[len(list)-1] == classCapitalized {
		patterns = append(patterns, nameTailPattern)
	}
	for _, pattern := range patterns {
		if found := pattern.FindSubmatchIndex(classes[bounds[1]:]); found != nil {
			return bounds[1] + slices.Max(found[2:]) - 1 // One group matches, and holds one token.
		}
	}
	return -1
}
