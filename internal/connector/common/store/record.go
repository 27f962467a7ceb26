package store

import (
	"context"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// recordKeyField stands for the row's id in the filter of FetchRecord, also where the configuration declares a field
// called id with another type. No declared field has this name.
const recordKeyField = ""

// emptyID is the id of the row whose key is the empty string, since an id cannot be empty.
const emptyID = "(empty)"

// AppendKeys appends the keys of the store that stand for the row id.
func AppendKeys(keys []string, id string) []string {
	if id == emptyID {
		keys = append(keys, "")
	}
	return append(keys, id)
}

// addImplicitFields returns schema with the fields that every store has without declaring them.
func addImplicitFields(schema query.Schema) query.Schema {
	for _, field := range []query.Field{
		{Name: query.IDField, Type: query.Keyword, Pushdown: query.PushdownInexact, Traits: query.TraitRowID},
		{Name: query.UnsearchablePartsField, Type: query.Keyword},
	} {
		if _, isDeclared := schema.Find(field.Name); !isDeclared {
			schema = append(schema, field)
		}
	}
	slices.SortFunc(schema, func(a, b query.Field) int { return strings.Compare(a.Name, b.Name) })
	return schema
}

// IsRowID reports whether predicate asks for the row whose id is its value.
func IsRowID(schema query.Schema, predicate *query.Predicate) bool {
	field, _ := schema.Find(predicate.Field)
	return predicate.Field == recordKeyField || field.Traits&query.TraitRowID != 0
}

// ClassifyRowID is source.PredicateClassifier for a predicate of IsRowID.
func ClassifyRowID(predicate *query.Predicate) query.Pushdown {
	if predicate.Operator == query.OpEqual {
		return query.PushdownInexact
	}
	return query.PushdownNone
}

// FetchRecord implements source.RecordReader for a connector that pushes the predicates of IsRowID.
func FetchRecord(ctx context.Context, connector source.Connector, id string, yield func(*source.Row) error) error {
	predicate := &query.Predicate{Field: recordKeyField, Type: query.Keyword, Operator: query.OpEqual, Value: id}
	request := source.PageRequest{Filter: query.Filter{Kind: query.KindPredicate, Predicate: predicate}, Order: source.OrderSource, Limit: 1}
	for isFound := false; ; {
		var err error
		request.Cursor, err = connector.FetchPage(ctx, request, func(row *source.Row) error {
			isFound = string(row.ID) == id
			if !isFound {
				return nil
			}
			return yield(row)
		})
		if err != nil || isFound {
			return err
		}
		if !request.Cursor.Valid {
			return source.ErrRecordNotFound
		}
	}
}
