package overlay

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/base/suggest"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// schemaBuilder extends the schema of a connector, and reports faults at their keys in settings.
type schemaBuilder struct {
	settings *config.Source
	schema   query.Schema
}

// extendSchema also returns the field of each alias, including those that it derives for display names.
func extendSchema(settings *config.Source, inner query.Schema) (_ query.Schema, targetByAlias map[string]string, _ error) {
	b := schemaBuilder{settings: settings, schema: slices.Clone(inner)}
	for _, name := range slices.Sorted(maps.Keys(settings.Constants)) {
		if strings.TrimSpace(settings.Constants[name]) == "" {
			return nil, nil, settings.Errorf("constants."+name, "the value is empty")
		}
		if strings.EqualFold(name, source.TimeField) {
			return nil, nil, settings.Errorf("constants."+name, "a constant is a keyword, so it cannot be named %q", name)
		}
		if err := b.addField("constants", query.Field{Name: name, Type: query.Keyword, Pushdown: query.PushdownExact}); err != nil {
			return nil, nil, err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(settings.Aliases)) {
		index, err := b.findField("aliases."+name, settings.Aliases[name], inner)
		if err != nil {
			return nil, nil, err
		}
		alias := inner[index]
		alias.Name = name
		alias.Traits |= query.TraitAlias
		if err := b.addField("aliases", alias); err != nil {
			return nil, nil, err
		}
	}
	for _, name := range settings.Participants {
		index, err := b.findField("participants", name, b.schema)
		if err != nil {
			return nil, nil, err
		}
		field := &b.schema[index]
		if field.Type != query.Keyword && field.Type != query.Text {
			return nil, nil, settings.Errorf("participants", "field %q has type %s; expected keyword or text", name, field.Type)
		}
		field.Traits |= query.TraitParticipant
	}
	targetByAlias = b.shareParticipantTraits(inner)
	slices.SortFunc(b.schema, func(a, b query.Field) int { return strings.Compare(a.Name, b.Name) })
	return b.schema, targetByAlias, nil
}

// shareParticipantTraits makes every name of a field name people if one of them does, and gives each alias of such a field an alias of
// its display names. It returns the field of each alias.
func (b *schemaBuilder) shareParticipantTraits(inner query.Schema) (targetByAlias map[string]string) {
	getTarget := func(field query.Field) string { return cmp.Or(b.settings.Aliases[field.Name], field.Name) }
	isParticipantTarget := map[string]bool{}
	for _, field := range b.schema {
		isParticipantTarget[getTarget(field)] = isParticipantTarget[getTarget(field)] || field.IsParticipant()
	}
	targetByAlias = maps.Clone(b.settings.Aliases)
	for index, field := range slices.Clone(b.schema) {
		target := getTarget(field)
		if !isParticipantTarget[target] {
			continue
		}
		if !field.IsParticipant() {
			b.schema[index].Traits |= query.TraitParticipant
		}
		names, hasNames := inner.Find(target + query.NameSuffix)
		if !hasNames || names.Type != query.Text || target == field.Name {
			continue
		}
		names.Name = field.Name + query.NameSuffix
		names.Traits |= query.TraitAlias | query.TraitParticipant
		if b.addField("aliases", names) == nil { // A field that has the name already keeps it.
			targetByAlias[names.Name] = target + query.NameSuffix
		}
	}
	return targetByAlias
}

func (b *schemaBuilder) addField(key string, added query.Field) error {
	hasName := func(field query.Field) bool { return strings.EqualFold(field.Name, added.Name) }
	switch {
	case added.Name == "":
		return b.settings.Errorf(key, "a field name is empty")
	case strings.EqualFold(added.Name, query.IDField) || slices.ContainsFunc(b.schema, hasName):
		return b.settings.Errorf(key+"."+added.Name, "the source already has a field %q", added.Name)
	}
	b.schema = append(b.schema, added)
	return nil
}

func (b *schemaBuilder) findField(keyPath, name string, schema query.Schema) (index int, err error) {
	names := make([]string, len(schema))
	for index, field := range schema {
		names[index] = field.Name
	}
	index = slices.Index(names, name)
	if index < 0 {
		return 0, b.settings.Errorf(keyPath, "the source has no field %q%s", name, suggest.FormatHint(name, names))
	}
	return index, nil
}
