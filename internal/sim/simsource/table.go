package simsource

import (
	"fmt"
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// table holds the rows of a source. It is safe for concurrent use.
type table interface {
	// listRuns returns the rows that filter accepts, in source order or ascending by time.
	listRuns(filter query.Filter, isByTime bool) []run
	// newRowEncoder returns a function that appends a row with its id and the given fields. Nil means all fields.
	newRowEncoder(fields []string) rowEncoder
	findRow(id string) (rowKey, bool)
}

type rowEncoder func(buffer []byte, key rowKey) []byte

// The orders of the native protocol.
const (
	orderSource = "source"
	orderOldest = "oldest"
	orderNewest = "newest"
)

// catalog turns the filter and the order of a request into a stream.
type catalog struct {
	table      table
	schema     query.Schema
	isSortable bool
	streams    cache[streamKey, streamResult]
}

type streamKey struct{ filter, order string }

type streamResult struct {
	stream *stream
	err    error
}

func newCatalog(settings *federation.Source) (*catalog, error) {
	schema, err := buildSchema(settings.ListFields())
	if err != nil {
		return nil, err
	}
	c := &catalog{schema: schema, isSortable: settings.Sortable}
	if settings.RecordsFile != "" {
		c.table, err = newFileTable(settings.RecordsFile, schema)
	} else {
		c.table, err = newGeneratedTable(settings.Dataset, schema)
	}
	return c, err
}

func buildSchema(fields map[string]federation.Field) (query.Schema, error) {
	var schema query.Schema
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		fieldType, err := query.ParseFieldType(fields[name].Type)
		if err != nil {
			return nil, err
		}
		pushdown, err := query.ParsePushdown(fields[name].Pushdown)
		if err != nil {
			return nil, err
		}
		schema = append(schema, query.Field{Name: name, Type: fieldType, Pushdown: pushdown})
	}
	return schema, nil
}

func (c *catalog) getStream(filterJSON []byte, order string) (*stream, error) {
	result := c.streams.getValue(streamKey{string(filterJSON), order}, func() (result streamResult) {
		result.stream, result.err = c.buildStream(filterJSON, order)
		return result
	})
	return result.stream, result.err
}

func (c *catalog) buildStream(filterJSON []byte, order string) (*stream, error) {
	if order != orderSource && (!c.isSortable || order != orderOldest && order != orderNewest) {
		return nil, fmt.Errorf("order %q is not served", order)
	}
	filter, err := query.DecodeFilter(filterJSON, c.schema)
	if err != nil {
		return nil, err
	}
	result := &stream{isReversed: order == orderNewest, isExact: true, hash: xxh3.Hash(filter.AppendJSON([]byte(order)))}
	// A filter that the configuration does not allow is a bug in the engine, so it is refused and not applied.
	walkPredicates(filter, false, func(predicate *query.Predicate, isNegated bool) {
		field, _ := c.schema.Find(predicate.Field)
		result.isExact = result.isExact && field.Pushdown == query.PushdownExact
		if field.Pushdown == query.PushdownNone || field.Pushdown == query.PushdownInexact && isNegated {
			err = fmt.Errorf("filter field %q has pushdown %s, which does not allow this predicate", field.Name, field.Pushdown)
		}
	})
	if err != nil {
		return nil, err
	}
	result.runs = c.table.listRuns(filter, order != orderSource)
	for _, current := range result.runs {
		result.rowCount += current.rowCount
	}
	return result, nil
}

func walkPredicates(filter query.Filter, isNegated bool, visit func(predicate *query.Predicate, isNegated bool)) {
	if filter.Kind == query.KindPredicate {
		visit(filter.Predicate, isNegated)
	}
	for _, child := range filter.Children {
		walkPredicates(child, isNegated != (filter.Kind == query.KindNot), visit)
	}
}

// predicateIndex caches the rows that the source returns for each predicate.
type predicateIndex struct {
	schema query.Schema
	// findMatches returns exactly the rows that a predicate accepts.
	findMatches func(*query.Predicate) bitmap
	bitmaps     cache[query.Predicate, bitmap]
}

func (p *predicateIndex) getRows(predicate *query.Predicate) bitmap {
	return p.bitmaps.getValue(*predicate, func() bitmap {
		if p.isInexact(predicate) {
			return p.findMatches(predicate).addFalsePositives()
		}
		return p.findMatches(predicate)
	})
}

func (p *predicateIndex) isInexact(predicate *query.Predicate) bool {
	field, _ := p.schema.Find(predicate.Field)
	return field.Pushdown == query.PushdownInexact
}
