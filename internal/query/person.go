package query

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/suggest"
)

const (
	// CustodianField names the person whose records a row belongs to.
	CustodianField = "custodian"
	// definitionsKeyword precedes a JSON object with the identifiers of each name after person:. A token holds it at the end of
	// its query, so that a change of the people file does not change an open search.
	definitionsKeyword = " WITH "
)

// Directory holds what the names after source: and person: may refer to.
type Directory struct {
	SourceNames []string
	// FindPerson returns the identifiers of the person with this name. Its error says why there is none. It may be nil.
	FindPerson func(name string) (identifiers []string, err error)
}

// cutDefinitions returns text without its definitions of people, and those.
func cutDefinitions(text string) (body string, identifiersByName map[string][]string, err error) {
	index := strings.LastIndex(text, definitionsKeyword+`{"`)
	if index < 0 || !strings.HasSuffix(strings.TrimRightFunc(text, isSpace), "]}") {
		return text, nil, nil
	}
	if json.Unmarshal([]byte(text[index+len(definitionsKeyword):]), &identifiersByName) != nil {
		return text, nil, newError(text, index+1, `WITH must end the query, in the form WITH {"name":["identifier"]}`)
	}
	return text[:index], identifiersByName, nil
}

func formatDefinitions(identifiersByName map[string][]string) string {
	if len(identifiersByName) == 0 {
		return ""
	}
	var buffer bytes.Buffer
	encoder := json.NewEncoder(&buffer)
	encoder.SetEscapeHTML(false)
	_ = encoder.Encode(identifiersByName) // Strings are always valid.
	// No string may look like the start of the definitions.
	return definitionsKeyword + "{" + strings.ReplaceAll(strings.TrimSpace(buffer.String())[1:], "{", `\u007b`)
}

// Resolve returns q with the identifiers of each person that it names, or an *Error for a name that directory lacks. Where one
// of schemas declares the field itself, the name may be a value of that field, and is no error.
func (q *Query) Resolve(directory Directory, schemas []Schema) (*Query, error) {
	if !q.hasBuiltinName {
		return q, nil
	}
	resolved := *q
	resolved.identifiersByName = map[string][]string{}
	maps.Copy(resolved.identifiersByName, q.identifiersByName)
	for _, term := range q.terms {
		if term.isKeywordOnly || term.builtinName == "" {
			continue
		}
		err := resolved.resolveName(term, directory)
		isDeclared := func(schema Schema) bool { return schema.resolveName(term.field) >= 0 }
		if err != nil && !slices.ContainsFunc(schemas, isDeclared) {
			return nil, q.relocateError(newError(q.text, term.valueOffset, "%v", err))
		}
	}
	return &resolved, nil
}

func (q *Query) resolveName(term *term, directory Directory) error {
	_, isDefined := q.identifiersByName[term.text]
	switch {
	case term.builtinName == sourceField && !slices.ContainsFunc(directory.SourceNames, term.matchesSourceName):
		return fmt.Errorf("unknown source %.64q%s", term.text, suggest.FormatHint(term.text, directory.SourceNames))
	case term.builtinName != personField || isDefined:
		return nil
	case directory.FindPerson == nil:
		return fmt.Errorf("unknown person %.64q: the node has no people_file, so use the field custodian or participants", term.text)
	}
	identifiers, err := directory.FindPerson(term.text)
	if err == nil {
		q.identifiersByName[term.text] = identifiers
	}
	return err
}

func isCustodian(field Field) bool {
	return strings.EqualFold(field.Name, CustodianField) && (field.Type == Keyword || field.Type == Text)
}

// bindPerson returns the OR of each identifier of a person over the custodian and the fields that name people.
func (b *binder) bindPerson(person *term) Filter {
	var operands []Filter
	for _, identifier := range b.identifiersByName[person.text] {
		value := b.identifiers.getTerm(identifierKey{identifier, person.field, person.grammar, person.ignoresAccents})
		for _, field := range b.schema {
			if field.IsParticipant() || isCustodian(field) {
				operands = append(operands, b.bindIdentifier(field, value))
			}
		}
	}
	return combine(KindOr, operands...)
}

// identifierCache holds the parsed identifiers of people, since a list can name one person in thousands of terms.
type identifierCache struct{ termByKey map[identifierKey]*term }

type identifierKey struct {
	text, field    string
	grammar        Grammar
	ignoresAccents bool
}

// getTerm returns the term of key. c may be nil.
func (c *identifierCache) getTerm(key identifierKey) *term {
	if c != nil && c.termByKey[key] != nil {
		return c.termByKey[key]
	}
	parsed := &term{selector: selector{field: key.field, operator: OpEqual}, literal: parseLiteral(key.text, false)}
	parsed.grammar, parsed.ignoresAccents = key.grammar, key.ignoresAccents
	parsed.addReadings(newQuotedValue(key.text))
	if c != nil {
		if c.termByKey == nil {
			c.termByKey = map[identifierKey]*term{}
		}
		c.termByKey[key] = parsed
	}
	return parsed
}

func newQuotedValue(text string) value { return value{text: text, isQuoted: true} }

// bindIdentifier binds an address or a full name as a term on field does. A login must be the whole of a keyword or of a name, since
// the login dana does not identify every Dana.
func (b *binder) bindIdentifier(field Field, identifier *term) Filter {
	isDisplayName := strings.HasSuffix(strings.ToLower(field.Name), NameSuffix)
	isLogin := identifier.mayBeName() && len(splitName(identifier.plainText)) == 1 && !strings.ContainsAny(identifier.plainText, PartyDelimiters)
	if b.grammar < Grammar7 {
		isLogin = isDisplayName && !strings.ContainsFunc(identifier.text, func(character rune) bool { return !isWordPart(character) })
	} else if !field.IsParticipant() {
		field = convertToParticipant(field)
	}
	switch {
	case field.Type == Keyword:
		return addAlternative(b.bindKeyword(field, identifier), b.bindNameInKeyword(field, identifier))
	case !identifier.hasWord || isDisplayName && isDomain(identifier.plainText):
		return Filter{Kind: KindFalse}
	case !isLogin:
		return b.bindText(field, identifier)
	}
	superset := b.addPredicate(field, OpMatch, identifier.plainText)
	filter := b.addPredicate(field, OpLogin, identifier.plainText)
	if isDisplayName {
		filter.Predicate.Operator = OpEqual
	}
	filter.Predicate.Type, filter.Predicate.IsLenient, filter.Predicate.Superset = Keyword, false, &superset
	return identifier.applyAccents(filter)
}

// convertToParticipant returns field with the traits that a new walk gives a field that names people.
func convertToParticipant(field Field) Field {
	field.Traits |= TraitParticipant
	converted := Schema{field}
	converted.AllowAnyNameOrder()
	converted.EnableLenientFilters()
	return converted[0]
}
