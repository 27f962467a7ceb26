package query

import "strings"

// unsearchableField selects the rows that have an UnsearchablePartsField.
const unsearchableField = "unsearchable"

// builtinFields can be named in Grammar2 for every source. A field that the source declares takes precedence.
var builtinFields = Schema{{Name: IDField, Type: Keyword}, {Name: participantsField, Type: Text}, {Name: unsearchableField, Type: Keyword}}

// findBuiltin returns the built-in field that the term names, if schema does not declare that name.
func (t *term) findBuiltin(schema Schema) (field Field, ok bool) {
	if t.builtinName != "" && schema.resolveName(t.field) < 0 {
		return grammar6Fields.Find(t.builtinName)
	}
	index := builtinFields.resolveName(t.field)
	if index < 0 || (t.texts == nil && t.proximity == nil && t.regex == "") || schema.resolveName(t.field) >= 0 {
		return Field{}, false
	}
	return builtinFields[index], true
}

// findBuiltinMismatch is findMismatch for one of the builtinFields.
func (t *term) findBuiltinMismatch(field Field) string {
	if field.Name == unsearchableField && (t.isPrefix || (!strings.EqualFold(t.text, "true") && !strings.EqualFold(t.text, "false"))) {
		return "expected true or false"
	}
	switch {
	case field.Name == sampleField && !t.isSample():
		return "expected a share from 0% to 100% and an optional seed, such as 5% or 0.5%/2024"
	case field.Name == personField && (t.isPrefix || t.regex != ""), field.Name == sourceField && t.regex != "":
		return "expected a name"
	}
	return t.findMismatch(field.Type)
}

func (b *binder) bindBuiltin(field Field, term *term) Filter {
	switch {
	case term.findBuiltinMismatch(field) != "":
		return Filter{Kind: KindFalse}
	case field.Name == sourceField:
		return b.bindSourceName(term)
	case field.Name == sampleField:
		return b.bindSample(term)
	case field.Name == personField:
		return b.bindPerson(term)
	case field.Name == IDField && term.regex != "":
		return b.bindRegex(field, term)
	case field.Name == IDField:
		return b.bindID(field, term)
	case field.Name == participantsField:
		return b.bindToParticipants(term, Keyword, Text)
	}
	hasParts := Filter{Kind: KindFalse}
	if parts, ok := b.schema.Find(UnsearchablePartsField); ok {
		// Every string starts with the empty prefix.
		hasParts = b.addPredicate(Field{Name: parts.Name, Type: Keyword}, OpPrefix, "")
		if parts.Type != Keyword {
			hasParts.Predicate.Superset = &Filter{}
		}
	}
	return negateIf(hasParts, strings.EqualFold(term.text, "false"))
}

// bindID compares bytewise, since two ids may differ only in letter case.
func (b *binder) bindID(field Field, term *term) Filter {
	operands := make([]Filter, len(term.keywords))
	for index, keyword := range term.keywords {
		if keyword.isGlob || keyword.isPrefix {
			operands[index] = b.addPattern(field, Pattern{Text: keyword.toGlob()}, Filter{})
			continue
		}
		if keyword.text == term.text {
			keyword.text = term.typed
		}
		superset := Filter{}
		if field.Traits&TraitRowID != 0 {
			superset = b.addPredicate(field, OpEqual, keyword.text)
		}
		operands[index] = b.addPredicate(field, OpIdentical, keyword.text)
		operands[index].Predicate.Superset = &superset
	}
	return combine(KindOr, operands...)
}
