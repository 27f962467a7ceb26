package query

import (
	"bytes"
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// The syntax of a pasted list, over the classes of its tokens.
const (
	displayNameSyntax = `(?:Q|[UW](?:[UW,]|Q[UW]|\((?:[UW,]+|A)\))*)`
	mailboxSyntax     = `(?:` + displayNameSyntax + `?M|A)`
	// contactSyntax is a name that Outlook lists without an address.
	contactSyntax = `(?:U(?:[UW,]*U)?)`
)

var (
	listPattern  = regexp.MustCompile(`(?:` + contactSyntax + `;n?)*` + mailboxSyntax + `(?:[,;n]+` + mailboxSyntax + `|;n?` + contactSyntax + `)*`)
	entryPattern = regexp.MustCompile(mailboxSyntax + `|` + contactSyntax)
)

// rewrittenText is a query whose pasted lists of addresses have become lists of Grammar2. Tokens hold the result, so
// they need no new grammar, and the rules for pasted lists can change without changing what a token means.
type rewrittenText struct {
	text string
	// lists is in the order of the text.
	lists []rewrittenList
	// namedText is text in Grammar5, with the display names that may start with a search term.
	namedText string
	// previous is set if the text that was rewritten is itself the result of a rewrite.
	previous *rewrittenText
	// hasChangedReading is true if the text had a list whose items version 0.7.0 joined by AND.
	hasChangedReading bool
}

// rewrittenList locates a list in the rewritten text. Each value counts code points.
type rewrittenList struct{ start, length, typedLength int }

// relocateError converts the position of err from the rewritten text to the typed one. An error inside a list moves
// to the start of that list.
func (r *rewrittenText) relocateError(err error) error {
	queryError, isQueryError := errors.AsType[*Error](err)
	if !isQueryError {
		return err
	}
	for _, list := range slices.Backward(r.lists) {
		if queryError.Position > list.start+list.length {
			queryError.Position += list.typedLength - list.length
		} else {
			queryError.Position = min(queryError.Position, list.start+1)
		}
	}
	if r.previous != nil {
		return r.previous.relocateError(queryError)
	}
	return queryError
}

// rewriteAddressLists rewrites addresses on consecutive lines, and mailboxes such as Dana Weiss <dana@example.com>.
// Display names are dropped, since an address finds its messages under every name. The text comes with an error too, because
// a stored token may hold a list that is refused in a new query.
func rewriteAddressLists(text string) (rewrittenText, error) {
	if !strings.Contains(text, "@") {
		return rewrittenText{text: text, namedText: text}, nil
	}
	tokens := splitListTokens(text)
	classes := listClasses(tokens)
	var builder, namedBuilder strings.Builder
	var lists []rewrittenList
	var copiedOffset, builtLength int
	var hasChangedReading bool
	listBounds := listPattern.FindAllIndex(classes, -1)
	err := checkLists(text, tokens, classes, listBounds)
	for _, bounds := range listBounds {
		before, list, listClasses := tokens[:bounds[0]], tokens[bounds[0]:bounds[1]], classes[bounds[0]:bounds[1]]
		if !isPastedList(classes, bounds) {
			continue
		}
		entries := entryPattern.FindAllIndex(listClasses, -1)
		if err == nil && (isNameAmbiguous(before, list[:entries[0][1]]) ||
			len(entries) == 1 && !continuesFieldList(classes[:bounds[0]]) && isUnrelatedToBrackets(text, list)) {
			err = newError(text, list[0].start,
				"%q is either a search term or the start of a display name; write AND after a term, or write participants:(...) around the addresses", list[0].value)
		}
		start, end := findListStart(before, list[0]), list[len(list)-1].end
		separator, sign := ", ", findListSign(before, list[0])
		if isMinus(sign) && isAddressPair(text, list) {
			separator = ",\n" // noteExcludedPair finds it in the text of a token.
		}
		values := strings.Join(listValues(text, list, entries, keepsBrackets(before, classes[:bounds[0]])), separator)
		hasChangedReading = hasChangedReading || sign != "" && !startsWithQuote(text, list[0]) || strings.ContainsAny(values, typographicDashes)
		if after := (lexer{text, end}); !isDelimiter(after.peekCharacter()) {
			values += " "
		}
		builder.WriteString(text[copiedOffset:start] + values)
		namedBuilder.WriteString(text[copiedOffset:start] + addDisplayName(values, findUncertainName(text, before, list[:entries[0][1]])))
		located := rewrittenList{
			start:       builtLength + utf8.RuneCountInString(text[copiedOffset:start]),
			length:      utf8.RuneCountInString(values),
			typedLength: utf8.RuneCountInString(text[start:end]),
		}
		lists = append(lists, located)
		builtLength = located.start + located.length
		copiedOffset = end
	}
	rest := text[copiedOffset:]
	return rewrittenText{text: builder.String() + rest, namedText: namedBuilder.String() + rest, lists: lists, hasChangedReading: hasChangedReading}, err
}

// isInterruptedList reports whether the lists at the bounds first and second are parts of one pasted list, which has numbers, bullets
// or a second column. Joined by AND, they would match no row.
func isInterruptedList(tokens []listToken, classes []byte, first, second []int) bool {
	between := classes[first[1]:second[0]]
	hasOperator := slices.ContainsFunc(tokens[first[1]:second[0]], func(token listToken) bool {
		return token.class == classSelector || token.isQuerySyntax() && token.value != "*" && !strings.HasSuffix(token.value, ":")
	})
	isGrouped := bytes.ContainsAny(between, "()") && (first[1]-first[0] > 1 || second[1]-second[0] > 1 || !bytes.ContainsAny(between, "UW"))
	if valuesBetweenPattern.Match(between) && !isPastedList(classes, first) && !isPastedList(classes, second) {
		return false
	}
	return bytes.ContainsAny(between, "n;,") && !hasOperator && !isGrouped
}

// findListStart includes the space after a field name, which a pasted header line such as "To: ..." has.
func findListStart(before []listToken, first listToken) int {
	for _, token := range slices.Backward(before) {
		if token.class == classSelector {
			return token.end
		}
		if token.class != classLineBreakOrTab {
			break
		}
	}
	return first.start
}

// isNameAmbiguous reports whether the display name of a list's first entry may start with a search term. Dropping a
// term would widen the search, and keeping a name would narrow it, in both cases with no sign of it.
func isNameAmbiguous(before, entry []listToken) bool {
	first, last := entry[0], entry[len(entry)-1]
	var previous listToken
	if len(before) > 0 {
		previous = before[len(before)-1]
	}
	isInFieldGroup := previous.class == '(' && len(before) > 1 && before[len(before)-2].class == classSelector
	if first.class == classAddress || first.class == classAngleAddress || isInFieldGroup {
		return false
	}
	if nameWords := splitWords(first.value); last.class == classAngleAddress && len(nameWords) > 0 {
		localPart, _, _ := strings.Cut(last.value, "@")
		if slices.Contains(splitWords(localPart), nameWords[0]) {
			return false
		}
		followsMinus := previous.class == classOther && previous.end == first.start && first.class == classCapitalized && entry[1].class != ','
		if followsMinus || !isAnyClass(previous.class, "FO") && precedesFullName(entry) {
			return true
		}
	}
	isValueOfOtherField := previous.class == classSelector && !slices.Contains(participantNames, strings.ToLower(previous.value))
	return first.class == classWord || isValueOfOtherField
}

// isUnrelatedToBrackets reports whether entry has words before an address in square brackets, none of which the address contains.
// Prose has such brackets too, so the words may be search terms.
func isUnrelatedToBrackets(text string, entry []listToken) bool {
	address := entry[len(entry)-1]
	return len(entry) > 1 && text[address.end-1] == ']' && !slices.ContainsFunc(splitWords(text[entry[0].start:address.start]), func(word string) bool {
		return strings.Contains(strings.ToLower(address.value), word)
	})
}

func splitWords(text string) []string {
	return strings.FieldsFunc(strings.ToLower(text), func(character rune) bool { return !IsWordCharacter(character) })
}

// keepsBrackets reports whether the list after before is the value of a field that names no people. Such a field may store a Message-ID
// with its angle brackets, and a quoted value matches with and without them.
func keepsBrackets(before []listToken, classes []byte) bool {
	index := bytes.LastIndexByte(classes, classSelector)
	if index < 0 || isListedField(before[index].value) && !strings.EqualFold(before[index].value, IDField) {
		return false
	}
	between := classes[index+1:]
	return len(bytes.Trim(between, "n")) == 0 || bytes.Count(between, []byte("(")) > bytes.Count(between, []byte(")")) && between[0] == '('
}

// listValues returns the addresses before the names, because a list without a field name must start with an address.
func listValues(text string, list []listToken, entries [][]int, keepsBrackets bool) []string {
	var addresses, names []string
	for _, bounds := range entries {
		first, last := list[bounds[0]], list[bounds[1]-1]
		switch {
		case last.class == classCapitalized:
			names = append(names, QuoteValue(text[first.start:last.end]))
		case keepsBrackets && first == last && text[first.start] == '<':
			addresses = append(addresses, QuoteValue("<"+last.value+">"))
		default:
			addresses = append(addresses, strings.TrimSuffix(last.value, "."))
		}
	}
	return append(addresses, names...)
}
