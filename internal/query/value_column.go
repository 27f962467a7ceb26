package query

import (
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

var (
	// columnPattern captures, over the classes of tokens, the lines of words inside the parentheses of a field.
	columnPattern = regexp.MustCompile(`Fn?\(n?((?:Q|[UW]+)(?:n(?:Q|[UW]+))+)n?\)`)
	// columnValuePattern accepts a login, an id or a name, and no list number or bullet.
	columnValuePattern = regexp.MustCompile(`^(?:[\pL_][\pL\pM\pN_.'’\\/\pZ` + typographicDashes + `-]*|\pN+(?:[.-]\pN+)*(?:[_-]?\pL[\pL\pN_.-]*)?)$`)
)

// isListedField reports whether users paste lists of the values of the field with this name, and hardly ever require two of them.
func isListedField(name string) bool {
	name = strings.ToLower(name)
	return IsParticipantName(name) || name == personField || slices.Contains(singleValueFields, name)
}

// rewriteLists rewrites the pasted lists of a new query. The text comes with an error too.
func rewriteLists(text string) (rewrittenText, error) {
	columns := rewriteColumns(text)
	rewritten, err := rewriteAddressLists(columns.text)
	if columns.lists != nil {
		rewritten.previous, rewritten.hasChangedReading = &columns, true
	}
	return rewritten, columns.relocateError(err)
}

// HasChangedReading reports whether Parse reads a part of text as a list that version 0.7.0 did not. A stored search that has only its
// typed text then has no known meaning.
func HasChangedReading(text string) bool {
	text, _, _ = cutDefinitions(text)
	rewritten, _ := rewriteLists(text)
	return rewritten.hasChangedReading
}

// rewriteColumns makes a list of the names on consecutive lines in the parentheses of a field that isListedField. The parser refuses
// any other column there.
func rewriteColumns(text string) rewrittenText {
	if !strings.ContainsAny(text, lineBreaksAndTab) {
		return rewrittenText{text: text}
	}
	tokens := splitListTokens(text)
	var builder strings.Builder
	var lists []rewrittenList
	var copiedOffset, builtLength int
	for _, bounds := range columnPattern.FindAllSubmatchIndex(listClasses(tokens), -1) {
		column := tokens[bounds[2]:bounds[3]]
		values := strings.Join(listColumnValues(text, column), ", ")
		if values == "" || !isListedField(tokens[bounds[0]].value) {
			continue
		}
		start, end := column[0].start, column[len(column)-1].end
		builder.WriteString(text[copiedOffset:start] + values)
		located := rewrittenList{
			start:       builtLength + utf8.RuneCountInString(text[copiedOffset:start]),
			length:      utf8.RuneCountInString(values),
			typedLength: utf8.RuneCountInString(text[start:end]),
		}
		lists, builtLength, copiedOffset = append(lists, located), located.start+located.length, end
	}
	return rewrittenText{text: builder.String() + text[copiedOffset:], lists: lists}
}

// listColumnValues returns each line of column as a value. It returns nil if a line is no plain value, or if tabs divide the lines.
func listColumnValues(text string, column []listToken) (values []string) {
	var hasTab, hasLineBreak bool
	for len(column) > 0 {
		length := slices.IndexFunc(column, func(token listToken) bool { return token.class == classLineBreakOrTab })
		if length < 0 {
			length = len(column)
		} else if gap := text[column[length].start:column[length].end]; strings.Trim(gap, " \t") == "" {
			hasTab = true
		} else {
			hasLineBreak = true
		}
		line := text[column[0].start:column[length-1].end]
		words := strings.Fields(line)
		switch {
		case column[0].class == classQuoted:
		case !columnValuePattern.MatchString(line) || slices.ContainsFunc(words, isLowerCaseOperator):
			return nil
		case len(words) > 1:
			line = QuoteValue(strings.Join(words, " "))
		}
		values, column = append(values, line), column[min(length+1, len(column)):]
	}
	if hasTab && hasLineBreak {
		return nil
	}
	return values
}

func isLowerCaseOperator(word string) bool {
	return strings.EqualFold(word, "and") || strings.EqualFold(word, "or") || strings.EqualFold(word, "not")
}
