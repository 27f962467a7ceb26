package rest

import (
	"context"
	"maps"
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
)

// checkRangeConditions fails if the API applies the key or a time bound of sent, whose reply was empty, so that it matches no row. It
// repeats sent without them, and then with values that one of those rows satisfies.
func (c *connector) checkRangeConditions(ctx context.Context, sent call) error {
	isTimeBound := func(predicate *query.Predicate) bool { return predicate.Type == query.Time }
	_, hasKey := sent.values[placeholderKey]
	if !hasKey && !slices.ContainsFunc(sent.predicates, isTimeBound) {
		return nil
	}
	probe := call{
		predicates: slices.DeleteFunc(slices.Clone(sent.predicates), isTimeBound), limit: min(sampleRowCount, c.maxPageSize),
		values: maps.Clone(sent.values), memory: sent.memory,
	}
	if !c.usesPlaceholder(placeholderLimit) {
		probe.limit = c.maxPageSize
	}
	delete(probe.values, placeholderKey)
	delete(probe.values, placeholderNextKey)
	sample, err := c.readNonEmptyPage(ctx, probe)
	if err != nil || len(sample.items) == 0 {
		return ignoreRejection(err)
	}
	if hasKey && len(sample.items) > 1 {
		key, err := c.readKey(sample.items[0], "")
		if err != nil {
			return err
		}
		c.bindKey(probe.values, key)
	}
	for _, predicate := range sent.predicates {
		if instant, hasTime := c.readTimeField(sample.items[len(sample.items)-1], predicate.Field); hasTime && isTimeBound(predicate) {
			probe.predicates = append(probe.predicates, &query.Predicate{Field: predicate.Field, Type: query.Time, Operator: predicate.Operator, Time: instant})
		}
	}
	matched, err := c.readNonEmptyPage(ctx, probe)
	if err != nil || len(matched.items) > 0 {
		return ignoreRejection(err)
	}
	failure := newInvalidReplyError("a condition on the key or a time matches no row, although a row satisfies it; check that the account may query ranges")
	failure.Transient = true // That row may have been deleted between the two requests.
	return failure
}
