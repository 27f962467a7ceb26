package opensearch

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// fetchLocatedRows serves request.Locators, each of which is a packed id, by one search.
//
// The filter is applied here and not in the cluster, where its regular expressions would scan whole term dictionaries
// for the sake of a few documents.
func (c *connector) fetchLocatedRows(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) error {
	ids, err := keyset.DecodeLocators(request.Locators)
	if err != nil {
		return err
	}
	predicates := make([]*query.Predicate, len(ids))
	for index, id := range ids {
		predicates[index] = &query.Predicate{Value: id}
	}
	// An expired mapping can lose only matches of the filter, and the caller knows which rows to expect.
	m := c.mapping.Load()
	if m == nil {
		m, err = c.reloadMapping(ctx)
		if err != nil {
			return err
		}
	}
	request.Cursor = source.Cursor{}
	request.Limit = len(predicates)
	matcher := match.Compile(request.Filter)
	_, err = c.searchRows(ctx, m, request, m.buildIDClause(predicates), &indexCheck{}, func(row *source.Row) error {
		if !matcher.Match(&row.Record) {
			return nil
		}
		return yield(row)
	})
	return err
}
