// Package query parses the query language, binds a query to the schema of a source, and splits the resulting
// filter into the part that the source applies and the part that the engine applies.
//
// Source cursors are valid only with the filter that produced them, and tokens hold the query as text. So for one
// grammar, query and schema, the output of Bind and Split must never change once released. The files in testdata pin it.
package query

import (
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/api"
)

// The limits of a query.
const (
	MaxBytes = 64 << 10
	MaxTerms = 2048
	// MaxDepth bounds the nesting of parentheses, NOT and proximity operators.
	MaxDepth = 64
	// MaxPatternBytes bounds a term with wildcards, since the time to match it grows with its length.
	MaxPatternBytes = 512
)

// Error is a fault in a query.
type Error struct {
	// Position is the 1-based index, in Unicode code points, of the fault.
	Position int
	Message  string
	// LacksOperator is true if an AND at Position would remove the fault.
	LacksOperator bool
}

func (e *Error) Error() string { return fmt.Sprintf("%s at position %d", e.Message, e.Position) }

func newError(text string, offset int, format string, arguments ...any) error {
	return &Error{Position: utf8.RuneCountInString(text[:offset]) + 1, Message: fmt.Sprintf(format, arguments...)}
}

// Query is a parsed query that is not yet bound to a schema. It is immutable.
type Query struct {
	rewrittenText
	grammar Grammar
	root    node
	// terms lists the leaves of root from left to right.
	terms []*term
	// termCount also counts the operands of proximity operators.
	termCount int
	notes     []string
	// hasBuiltinName is true if a term or a listed term names one of grammar6Fields.
	hasBuiltinName bool
	// identifiersByName defines the names after person:.
	identifiersByName map[string][]string
	// sourceName is set by ForSource, and listedTerms by WithTerms.
	sourceName  string
	listedTerms []*Query
}

// GetText returns the text that a token must hold for q. Parsing it in the grammar of q gives the same query.
func (q *Query) GetText() string { return q.namedText + formatDefinitions(q.identifiersByName) }

// GetGrammar returns the grammar in which GetText must be parsed.
func (q *Query) GetGrammar() Grammar { return q.grammar }

// CountTerms returns the number of words, phrases and comparisons of q.
func (q *Query) CountTerms() int { return q.termCount }

// ListNotes describes each part of q that was read in one of two ways.
func (q *Query) ListNotes() []string { return q.notes }

// IsStoredAs reports whether a token whose query is storedText can belong to a search for typedText.
func IsStoredAs(typedText, storedText string) bool {
	if typedText == storedText {
		return true
	}
	typedText, typedDefinitions, _ := cutDefinitions(typedText)
	storedText, storedDefinitions, _ := cutDefinitions(storedText)
	for name, identifiers := range typedDefinitions {
		if !slices.Equal(identifiers, storedDefinitions[name]) {
			return false
		}
	}
	rewritten, _ := rewriteLists(typedText)
	return typedText == storedText || rewritten.text == storedText || rewritten.namedText == storedText
}

// node is a node of the syntax tree. Its kind is never KindFalse.
type node struct {
	kind     Kind
	children []node
	term     *term
}

// selector is a field name with the operator that follows it.
type selector struct {
	// field is empty for a term that applies to every text field.
	field       string
	fieldOffset int
	// operator is OpEqual or one of the four inequalities.
	operator Operator
}

// term is a leaf of the syntax tree. Which of its readings applies depends on the type of the field.
type term struct {
	selector
	literal
	readings
	valueOffset int
	isNegated   bool
}

// ListTerms returns the distinct words, phrases and keywords that are not negated, in the order of the query.
func (q *Query) ListTerms() []api.Term {
	terms := make([]api.Term, 0, len(q.terms))
	for _, term := range q.terms {
		listed := api.Term{Field: term.field, IgnoreAccents: term.ignoresAccents}
		switch identifiers := q.identifiersByName[term.text]; {
		case term.isNegated || term.operator != OpEqual || term.isKeywordOnly:
		case term.regex != "":
			terms = appendDistinct(terms, api.Term{Field: term.field, Text: term.regex, Regex: true})
		case term.builtinName == personField && identifiers != nil:
			for _, listed.Text = range identifiers {
				for _, listed.Field = range []string{participantsField, CustodianField} {
					terms = appendDistinct(terms, listed)
				}
			}
		default:
			terms = term.appendTerms(terms, listed)
		}
	}
	return terms
}

// appendTerms appends listed once with each spelling of the term.
func (t *term) appendTerms(terms []api.Term, listed api.Term) []api.Term {
	for _, operand := range t.operands {
		terms = operand.appendTerms(terms, listed)
	}
	if t.texts == nil && t.proximity == nil {
		listed.Text, listed.Prefix = t.plainText, t.isPrefix || t.hasFinalWildcard()
		return appendDistinct(terms, listed)
	}
	for _, text := range t.texts {
		listed.Text = text.text
		listed.Prefix = text.isPrefix
		listed.Wildcard = text.isGlob
		terms = appendDistinct(terms, listed)
	}
	return terms
}

// SelectFields returns the fields of schema that q reads. Binding q to them equals binding it to schema.
func (q *Query) SelectFields(schema Schema) Schema {
	isRead := make([]bool, len(schema))
	var readsAllText, readsParticipants, readsUnsearchable bool
	readsCustodian := q.listedTerms != nil
	for term := range q.iterateAllTerms() {
		if term.field == "" {
			readsAllText, readsParticipants = true, readsParticipants || term.readsParticipants(schema)
		} else if field, ok := term.findBuiltin(schema); ok {
			readsParticipants = readsParticipants || field.Name == participantsField || field.Name == personField
			readsCustodian = readsCustodian || field.Name == personField
			readsUnsearchable = readsUnsearchable || field.Name == unsearchableField
		} else if index := schema.resolveName(term.field); index >= 0 {
			isRead[index] = true
			if nameIndex := schema.findDisplayNames(index); nameIndex >= 0 && term.mayBeName() {
				isRead[nameIndex] = true
			}
		}
	}
	var selected Schema
	for index, field := range schema {
		if isRead[index] || (readsAllText && field.isDefaultText()) || (readsParticipants && field.IsParticipant()) ||
			(readsUnsearchable && field.Name == UnsearchablePartsField) || (readsCustodian && isCustodian(field)) {
			selected = append(selected, field)
		}
	}
	return selected
}
