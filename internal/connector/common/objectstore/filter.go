package objectstore

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
)

// caselessCharacters are equal only to themselves when keywords are compared.
const caselessCharacters = "0123456789/-_."

func (r *Reader) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	if predicate.Field == query.IDField {
		return store.ClassifyRowID(predicate)
	}
	return query.PushdownInexact
}

// selectPrefix returns a prefix of every key that can satisfy filter. Stores compare it bytewise.
func (r *Reader) selectPrefix(filter query.Filter) string {
	// Some stores refuse a prefix with an empty segment, a segment of dots, or a long one.
	const maxAddedBytes = 200
	added := r.findAddedPrefix(filter)
	for index, character := range added {
		if strings.HasSuffix("/"+r.Prefix+added[:index], "/") && strings.ContainsRune("/. ", character) ||
			index >= maxAddedBytes || character == '\\' || character == utf8.RuneError || unicode.IsControl(character) {
			return r.Prefix + added[:index]
		}
	}
	return r.Prefix + added
}

// findAddedPrefix returns what follows the configured prefix in every key that satisfies filter.
func (r *Reader) findAddedPrefix(filter query.Filter) string {
	var prefixes []string
	for _, child := range filter.Children {
		prefixes = append(prefixes, r.findAddedPrefix(child))
	}
	switch predicate := filter.Predicate; {
	case filter.Kind == query.KindAnd:
		return slices.MaxFunc(prefixes, func(a, b string) int { return len(a) - len(b) })
	case filter.Kind == query.KindOr:
		last := slices.Max(prefixes)
		return last[:countSharedBytes(slices.Min(prefixes), last)]
	case filter.Kind != query.KindPredicate || len(predicate.Value) < len(r.Prefix):
		return ""
	case predicate.Field == query.IDField && strings.HasPrefix(predicate.Value, r.Prefix):
		return predicate.Value[len(r.Prefix):]
	case predicate.Field == fieldKey && strings.EqualFold(predicate.Value[:len(r.Prefix)], r.Prefix):
		rest := predicate.Value[len(r.Prefix):]
		return rest[:len(rest)-len(strings.TrimLeft(rest, caselessCharacters))]
	default:
		return ""
	}
}

func isContentField(name string) bool {
	field, isDeclared := schema.Find(name)
	return isDeclared && field.Pushdown == query.PushdownNone
}
