package query

import (
	"slices"
	"strings"
	"unicode"
)

const (
	// participantsField stands for every field that names people, in a source that has no field of this name.
	participantsField = "participants"
	// PartyDelimiters end a party of a list, or the name before its address. A comma may also lie inside a name.
	PartyDelimiters = ";|<>()[]{}\"“”\t\r\n；、，"
	// PartySeparators lie between no two words of one name.
	PartySeparators = ";|<>()[]\"“”/&\t；、"
	// NameSuffix turns the name of a field of addresses into that of the field with their display names.
	NameSuffix = "_name"
)

// participantNames lists the fields that name people whatever their traits. Tokens depend on it, so it never changes.
var participantNames = []string{"from", "to", "cc", "bcc", "sender", "reply_to", "recipient", "recipients", participantsField}

// IsParticipant reports whether f names people.
func (f Field) IsParticipant() bool {
	return (f.Type == Keyword || f.Type == Text) && (f.Traits&TraitParticipant != 0 || IsParticipantName(f.Name))
}

// IsParticipantName reports whether a keyword or text field with this name names people without TraitParticipant.
func IsParticipantName(name string) bool {
	return slices.Contains(participantNames, strings.TrimSuffix(strings.ToLower(name), NameSuffix))
}

// findDisplayNames returns the index of the text field with the display names of the field at index, or -1.
func (s Schema) findDisplayNames(index int) int {
	if s[index].IsParticipant() {
		if found := s.resolveName(s[index].Name + NameSuffix); found >= 0 && s[found].Type == Text {
			return found
		}
	}
	return -1
}

// isDomain accepts @example.com, and not a mention such as @dana.
func isDomain(text string) bool {
	return strings.HasPrefix(text, "@") && strings.Contains(text, ".") && !strings.Contains(text, " ")
}

// isAddress reports whether the term is an address, a domain or a pattern of these.
func (t *term) isAddress() bool {
	index := strings.LastIndexByte(t.plainText, '@')
	return t.proximity == nil && ((index > 0 && t.plainText[index-1] != ' ' && !strings.Contains(t.plainText[index:], " ")) || isDomain(t.plainText))
}

// readsParticipants reports whether a term without a field name reads the keyword fields that name people. An address
// always does, and is pushed as an equality. No source can find a name inside a keyword, so several words do only
// where the engine reads every row anyway.
func (t *term) readsParticipants(schema Schema) bool {
	if t.texts == nil {
		return false
	}
	text := t.plainText
	if t.grammar >= Grammar7 {
		text = strings.TrimLeft(text, "*?.")
	}
	isPhrase := strings.ContainsAny(strings.Trim(text, " ."), " .") && strings.IndexFunc(text, unicode.IsLetter) == 0
	return t.isAddress() || (isPhrase && slices.ContainsFunc(schema, func(field Field) bool {
		return field.isDefaultText() && field.Pushdown == PushdownNone
	}))
}

// bindToParticipants returns the OR of the term over the fields of the given types that name people.
func (b *binder) bindToParticipants(term *term, types ...FieldType) Filter {
	var operands []Filter
	for _, field := range b.schema {
		switch {
		case !slices.Contains(types, field.Type) || !field.IsParticipant():
		case field.Type == Text:
			// A display name that merely spells the domain is no address in it.
			if !isDomain(term.plainText) || !strings.HasSuffix(strings.ToLower(field.Name), NameSuffix) {
				operands = append(operands, b.bindText(field, term))
			}
		case term.isAddress():
			operands = append(operands, b.bindKeyword(field, term))
		default:
			operands = append(operands, b.bindText(field, term))
		}
	}
	return combine(KindOr, operands...)
}

// mayBeName is false for an address, and for the prefix of one: dana.*, and before Grammar7 any single word with a final *.
func (t *term) mayBeName() bool {
	isExcludedPrefix := t.isPrefix && !strings.Contains(t.text, " ") && (t.grammar < Grammar7 || spelling{text: t.text, isGlob: true}.endsWithSeparator())
	return t.isNameProximity() || t.texts != nil && t.hasWord && !t.isKeywordOnly && !t.isAddress() && !isExcludedPrefix
}

// isNameProximity reports whether the term is a proximity that a field which names people reads as a name, as in from:"Dana Weiss"~1.
func (t *term) isNameProximity() bool { return t.proximity != nil && t.grammar >= Grammar7 }

// getComparedType returns the type as which the term reads field.
func (t *term) getComparedType(field Field) FieldType {
	if t.isNameProximity() && field.IsParticipant() {
		return Text
	}
	return field.Type
}

// isFullName reports whether the term may be a name of several words, which no login is.
func (t *term) isFullName() bool {
	return t.mayBeName() && len(splitName(t.plainText)) > 1 && strings.ContainsFunc(t.plainText, unicode.IsLetter)
}

// isOneFullName is isFullName, except for a text that would itself be a list of parties.
func (t *term) isOneFullName() bool {
	return t.isFullName() && t.proximity == nil && !strings.ContainsAny(t.plainText, PartySeparators) && strings.Count(t.plainText, ",") <= 1
}

// markPartyName changes a predicate that the binder has just added.
func markPartyName(leaf Filter) Filter {
	leaf.Predicate.IsPartyName = true
	return leaf
}

func splitName(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool { return character == ',' || unicode.IsSpace(character) })
}

// bindName returns what from:"Dana Weiss" matches besides the keyword itself, for the field at index: the words of
// its display names and of its addresses.
func (b *binder) bindName(index int, term *term) Filter {
	if !term.mayBeName() {
		return Filter{Kind: KindFalse}
	}
	nameIndex := b.schema.findDisplayNames(index)
	if nameIndex < 0 {
		return b.bindNameInKeyword(b.schema[index], term)
	}
	names := b.bindText(b.schema[nameIndex], term)
	if term.getComparedType(b.schema[index]) == Text {
		return names
	}
	return combine(KindOr, names, b.bindText(b.schema[index], term))
}

// bindNameInKeyword returns what a full name matches in field besides the keyword itself. That is its words in any order of the name,
// unless the source compares the field by its own rules. Such a source is asked for each order as a whole, and need not be scanned.
func (b *binder) bindNameInKeyword(field Field, name *term) Filter {
	switch {
	case b.grammar < Grammar7 || field.Type != Keyword || !field.IsParticipant() || !name.isFullName():
		return Filter{Kind: KindFalse}
	case field.isLenient():
		return b.bindText(field, name)
	}
	var orders []spelling
	for _, words := range listNameOrders(name.plainText) {
		orders = append(orders, spelling{text: strings.Join(words, " "), isPrefix: name.isPrefix})
	}
	for _, text := range listSurnameFirstForms(name.plainText) {
		orders = append(orders, spelling{text: text, isPrefix: name.isPrefix})
	}
	return name.bindSpellings(orders, func(order spelling) Filter { return b.bindKeywordSpelling(field, order) })
}

// listSurnameFirstForms returns each way to write a name without a comma as "Weiss, Dana".
func listSurnameFirstForms(name string) (forms []string) {
	if strings.Contains(name, ",") {
		return nil
	}
	for index, words := range listNameOrders(name) {
		surnameLength := len(words) - index - 1
		forms = append(forms, strings.Join(words[:surnameLength], " ")+", "+strings.Join(words[surnameLength:], " "))
	}
	return forms
}

// AllowAnyNameOrder sets TraitAnyNameOrder on the fields of s that name people. The engine does so in the schema that it
// stores in the token of a new walk. Older tokens lack the trait, and so keep their rows.
func (s Schema) AllowAnyNameOrder() {
	for index := range s {
		if s[index].IsParticipant() {
			s[index].Traits |= TraitAnyNameOrder
		}
	}
}

// addNameOrders adds the rotations of each phrase that may be a name, so that "Dana Weiss" matches "Weiss, Dana" and
// "Berg, Jan van" matches "Jan van Berg".
func (g Grammar) addNameOrders(texts []spelling) []spelling {
	all := slices.Clone(texts)
	for _, text := range texts {
		if text.isGlob || text.isPrefix {
			if g < Grammar7 {
				continue
			}
			text = spelling{text: text.toGlob(), isGlob: true} // Each wildcard stays on its word.
		}
		for _, words := range listNameOrders(text.text) {
			all = appendDistinct(all, spelling{text: strings.Join(words, " "), isGlob: text.isGlob})
		}
	}
	return all
}

// listNameOrders returns the words of text in each other rotation, or nil if text cannot be a name.
func listNameOrders(text string) (orders [][]string) {
	const maxNameWords = 4
	isNoName := func(character rune) bool { return character == '@' || unicode.IsDigit(character) }
	words := splitName(text)
	if len(words) > maxNameWords || strings.ContainsFunc(text, isNoName) {
		return nil
	}
	for index := 1; index < len(words); index++ {
		orders = append(orders, slices.Concat(words[index:], words[:index]))
	}
	return orders
}
