package query

import (
	"fmt"
	"slices"
	"strings"
)

// FieldType selects the predicates that apply to a field. Tokens store these values.
type FieldType uint8

// The field types.
const (
	Keyword FieldType = iota + 1
	Text
	Number
	Time
)

// Pushdown says how a source evaluates a predicate. A greater value is stronger. Tokens store these values.
type Pushdown uint8

// The pushdown levels.
const (
	// PushdownNone leaves the predicate to the engine.
	PushdownNone Pushdown = iota
	// PushdownInexact returns a superset of the matches, so the engine filters again.
	PushdownInexact
	// PushdownExact returns the rows that the engine would.
	PushdownExact
)

// Field is one searchable member of a source's rows.
type Field struct {
	Name     string
	Type     FieldType
	Pushdown Pushdown
	Traits   Traits
}

// Traits is a bit set that says which terms read a field besides those that name it. Tokens store it from format 2 on.
type Traits uint8

// The traits. Tokens store these values.
const (
	// TraitParticipant marks a field that names people, besides those that do so by their name (people.go).
	TraitParticipant Traits = 1 << iota
	// TraitAlias marks a copy of another field, which a term without a field name need not read again.
	TraitAlias
	// TraitWordSearch marks a keyword field whose connector also accepts OpMatch and OpMatchPrefix, and
	// returns a superset of the values that contain those words.
	TraitWordSearch
	// TraitRowID marks the inexact keyword field IDField, on which a connector accepts OpEqual and may compare bytewise.
	TraitRowID
	// TraitAnyNameOrder marks a field that names people in which a phrase also matches with the surname first. No source
	// declares it: see AllowAnyNameOrder.
	TraitAnyNameOrder
	// TraitLenientFilter marks a field whose connector keeps every match of a predicate with IsLenientAtSource. For a REST source,
	// those are the matches that its API returns.
	TraitLenientFilter
	// TraitLenientAtSource marks a field whose predicates have IsLenientAtSource. No source declares it: see EnableLenientFilters.
	TraitLenientAtSource
	// TraitMarkup marks a text field whose values may hold HTML or wiki markup, so that its predicates have ReadsMarkup. Older tokens
	// lack it, and so keep their rows.
	TraitMarkup
)

// The members of a row that the language refers to.
const (
	IDField = "id"
	// UnsearchablePartsField is an array of strings, one for each part of the row that could not be read.
	UnsearchablePartsField = "unsearchable_parts"
	// UnsearchedFieldsMember is an array of the names of the fields whose values the source has withheld, wholly or in part. A later
	// search may get them, and then cannot tell that this one did not. So the row matches whatever those values could make it match.
	UnsearchedFieldsMember = "unsearched_fields"
	// UnparsedValuesMember is an object that holds, by field, the times and numbers that the source could not parse. Comparisons
	// read them beside the field's own value. The source does not sort by them, so the bounds of a range ignore them.
	UnparsedValuesMember = "unparsed_values"
)

// isDefaultText reports whether a term without a field name reads f as text.
func (f Field) isDefaultText() bool { return f.Type == Text && f.Traits&TraitAlias == 0 }

// Schema lists the fields of a source, sorted by name.
type Schema []Field

var (
	fieldTypeNames = []string{Keyword: "keyword", Text: "text", Number: "number", Time: "time"}
	pushdownNames  = []string{PushdownNone: "none", PushdownInexact: "inexact", PushdownExact: "exact"}
)

// ParseFieldType is the inverse of FieldType.String.
func ParseFieldType(name string) (FieldType, error) {
	for fieldType := Keyword; fieldType <= Time; fieldType++ {
		if fieldType.String() == name {
			return fieldType, nil
		}
	}
	return 0, fmt.Errorf("field type %q is not keyword, text, number or time", name)
}

// ParsePushdown is the inverse of Pushdown.String. An empty name is PushdownNone.
func ParsePushdown(name string) (Pushdown, error) {
	for pushdown := PushdownNone; pushdown <= PushdownExact; pushdown++ {
		if name == "" || pushdown.String() == name {
			return pushdown, nil
		}
	}
	return 0, fmt.Errorf("pushdown %q is not none, exact or inexact", name)
}

func (t FieldType) String() string { return getName(fieldTypeNames, int(t)) }

func (p Pushdown) String() string { return getName(pushdownNames, int(p)) }

func getName(names []string, index int) string {
	if index >= len(names) || names[index] == "" {
		return fmt.Sprintf("invalid(%d)", index)
	}
	return names[index]
}

// Find returns the field with exactly this name.
func (s Schema) Find(name string) (Field, bool) {
	if index := slices.IndexFunc(s, func(field Field) bool { return field.Name == name }); index >= 0 {
		return s[index], true
	}
	return Field{}, false
}

// ListNames returns the names of the fields, without excludedNames.
func (s Schema) ListNames(excludedNames ...string) (names []string) {
	for _, field := range s {
		if !slices.Contains(excludedNames, field.Name) {
			names = append(names, field.Name)
		}
	}
	return names
}

// resolveName returns the index of the field that a query means by name, or -1: the field with exactly this name,
// else the first that differs only in letter case.
func (s Schema) resolveName(name string) int {
	resolved := -1
	for index := range s {
		if s[index].Name == name {
			return index
		}
		if resolved < 0 && strings.EqualFold(s[index].Name, name) {
			resolved = index
		}
	}
	return resolved
}
