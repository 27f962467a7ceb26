package store

import (
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
)

// ListParticipantFields returns the fields that name people, themselves or through an alias.
func ListParticipantFields(settings *config.Source) []string {
	isParticipant := func(name string) bool {
		return query.IsParticipantName(name) || slices.Contains(settings.Participants, name)
	}
	names := slices.DeleteFunc(settings.Fields.ListNames(), func(name string) bool { return !isParticipant(name) })
	for alias, target := range settings.Aliases {
		if isParticipant(alias) {
			names = append(names, target)
		}
	}
	return names
}

// EnableWordSearch sets query.TraitWordSearch on the keywords of schema that a name is searched in: those that name people, and the
// custodian. Without it, the node would read the whole table for a name.
func EnableWordSearch(schema query.Schema, settings *config.Source) {
	names := append(ListParticipantFields(settings), query.CustodianField, settings.Aliases[query.CustodianField])
	for index, field := range schema {
		isListed := slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(name, field.Name) })
		if isListed && field.Type == query.Keyword && field.Pushdown != query.PushdownNone && field.Traits&query.TraitLenientFilter != 0 {
			schema[index].Traits |= query.TraitWordSearch
		}
	}
}

// IsWordSearch reports whether predicate seeks words, in a text or in a keyword with query.TraitWordSearch.
func IsWordSearch(predicate *query.Predicate) bool {
	return predicate.Operator == query.OpMatch || predicate.Operator == query.OpMatchPrefix
}
