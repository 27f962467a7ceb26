package site

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// filterTable collects the distinct queries and filters of a request.
type filterTable struct {
	request *Request
	// queries is parallel to request.Queries, and bound to request.Filters.
	queries []*query.Query
	bound   []query.Filter
}

// add returns the Stream.FilterIndex and the Stream.Conditions that stand for the filter of definition, a stream of member.
func (t *filterTable) add(definition *stream.Definition, member *Member) (filterIndex int, conditions query.Filter) {
	pinned := definition.PinnedQuery
	conditions, isExtension := removeConjuncts(definition.Pushed, pinned.Filter)
	if !isExtension {
		pinned.Query, pinned.Filter, conditions = nil, query.Filter{}, definition.Pushed
	}
	added := Filter{
		SourceName: pinned.SourceName, PinnedSchema: pinned.Schema, HasGrammar1: definition.KeepsSourceOrder,
		IsSchemaAssumed: pinned.IsSchemaAssumed || !member.HasDescription || mayBeAssumed(definition),
	}
	if pinned.Query != nil {
		if !slices.Contains(t.queries, pinned.Query) {
			t.queries, t.request.Queries = append(t.queries, pinned.Query), append(t.request.Queries, pinned.Query.Serialize())
		}
		added.QueryNumber = slices.Index(t.queries, pinned.Query) + 1
	}
	for index, known := range t.request.Filters { // A plan binds its query once for the sources to which it means the same.
		if isIdentical(t.bound[index], pinned.Filter) && slices.Equal(known.PinnedSchema, added.PinnedSchema) &&
			known.HasGrammar1 == added.HasGrammar1 && known.IsSchemaAssumed == added.IsSchemaAssumed {
			return index, conditions
		}
	}
	t.bound, t.request.Filters = append(t.bound, pinned.Filter), append(t.request.Filters, added)
	return len(t.bound) - 1, conditions
}

// mayBeAssumed reports whether the walk of definition may have begun under an entry without a description, which a printed one has
// replaced since. Such an entry has keyset cursors, and takes every pushdown for exact.
func mayBeAssumed(definition *stream.Definition) bool {
	hasWeakerField := false
	for _, pinned := range definition.PinnedQuery.Schema {
		if pinned.Pushdown != query.PushdownExact {
			return false
		}
		current, _ := definition.Capabilities.Schema.Find(pinned.Name)
		hasWeakerField = hasWeakerField || current.Pushdown != query.PushdownExact
	}
	return hasWeakerField && definition.CursorType == source.CursorKeyset && definition.GatewaySettings == ""
}

// isIdentical reports whether left and right are the same node of a filter in memory, or equal constants.
func isIdentical(left, right query.Filter) bool {
	return left.Kind == right.Kind && left.Predicate == right.Predicate && len(left.Children) == len(right.Children) &&
		(len(left.Children) == 0 || &left.Children[0] == &right.Children[0])
}

func listConjuncts(filter query.Filter) []query.Filter {
	if filter.Kind == query.KindAnd || filter.Kind == query.KindTrue {
		return filter.Children
	}
	return []query.Filter{filter}
}

// removeConjuncts returns the filter whose conjunction with part is whole, and reports whether whole has all conjuncts of part.
func removeConjuncts(whole, part query.Filter) (remainder query.Filter, isFound bool) {
	if isIdentical(whole, part) {
		return query.Filter{}, true
	}
	var others []query.Filter
	missing := listConjuncts(part)
	for _, conjunct := range listConjuncts(whole) {
		if len(missing) > 0 && isIdentical(conjunct, missing[0]) {
			missing = missing[1:]
		} else {
			others = append(others, conjunct)
		}
	}
	return query.And(others...), len(missing) == 0
}
