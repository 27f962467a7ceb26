package rest

import (
	"context"
	"errors"

	"github.com/tidwall/gjson"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxRecordScanReplies bounds the part of the API's quota that one original can take.
const maxRecordScanReplies = 20

// findItemForContent is findItem, but reads the list itself where the engine would, since the engine serves the row that
// its scan finds in place of the original.
func (c *connector) findItemForContent(ctx context.Context, id string) (gjson.Result, error) {
	item, err := c.findItem(ctx, id)
	if c.Content == nil || !errors.Is(err, errors.ErrUnsupported) {
		return item, err
	}
	request := source.PageRequest{Order: source.OrderSource, Limit: c.capabilities.MaxPageSize}
	predicate := query.Predicate{Field: source.IDField, Type: query.Keyword, Operator: query.OpEqual, Value: id}
	if c.usesPlaceholder(placeholderIDEqual) && c.ClassifyPredicate(&predicate) != query.PushdownNone {
		request.Filter = query.NewFilter(predicate)
	}
	for range maxRecordScanReplies {
		listed, err := c.readBatch(ctx, request)
		if err != nil {
			return gjson.Result{}, err
		}
		for _, listedRow := range listed.entries {
			if c.readID(listedRow.item) == id {
				return listedRow.item, nil
			}
		}
		if !listed.next.Valid {
			return gjson.Result{}, source.ErrRecordNotFound
		}
		request.Cursor = listed.next
	}
	return gjson.Result{}, source.Errorf(api.SourceLookupLimit,
		"the row is not in the first %d replies of the list; give the entry record, or an exact condition with {id.eq}", maxRecordScanReplies)
}
