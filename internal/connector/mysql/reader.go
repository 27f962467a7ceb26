package mysql

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/connector/common/keyset"
	"github.com/fedsearch/fedsearch/internal/connector/common/store"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// rowReader turns the results of a pageQuery into rows.
type rowReader struct {
	*pageQuery
	page *keyset.Page
	// matcher, if set, decides the comparisons that the server could not.
	matcher *match.Matcher
	emit    func(*source.Row)
	builder store.RowBuilder
	row     source.Row
	// windowEnd is nil if the stream ends inside the window, or the query has none.
	windowEnd *keyset.Key
	// previous is the id of the last row, or nil unless that is text.
	previous *weightedID
	// err is the first fault of a row. It counts only if the table has not changed.
	err error
}

var errNullID = source.Errorf(api.SourceInvalidResponse, "id_column is null in a row")

func (s *session) readPage(ctx context.Context, q *pageQuery, emit func(*source.Row)) (source.Cursor, error) {
	statements, err := q.formatStatements(s.marker)
	if err != nil {
		return source.Cursor{}, err
	}
	r := &rowReader{pageQuery: q, emit: emit, page: keyset.NewPage(q.request, q.after, q.capabilities, q.getIDComparison())}
	r.builder.MaxRowBytes = q.capabilities.MaxRowBytes
	if q.condition.hasOmittedComparison {
		// Only a comparison is exact, so no other predicate stands under a NOT.
		r.matcher = match.Compile(q.request.Filter.MapPredicates(func(leaf query.Filter) query.Filter {
			if isComparison(leaf.Predicate) {
				return leaf
			}
			return query.Filter{Kind: query.KindTrue}
		}))
	}
	readers := []rowFunction{r.deferError(r.readRow)}
	if q.hasWindow() {
		readers = []rowFunction{r.deferError(r.readWindowEnd), readers[0]}
	}
	if err := s.executeVerified(ctx, statements, readers...); err != nil {
		return source.Cursor{}, err
	}
	if next := r.page.GetNextCursor(); r.err != nil || next.Valid || r.windowEnd == nil {
		return next, r.err
	}
	cursor, err := keyset.NewPage(q.request, q.after, q.capabilities, q.getIDComparison()).Advance(*r.windowEnd)
	return source.NewCursor(string(cursor)), err
}

// deferError stores the first error of read in r.err, and skips the rows after it.
func (r *rowReader) deferError(read rowFunction) rowFunction {
	return func(values [][]byte) error {
		if r.err == nil {
			r.err = read(values)
		}
		return nil
	}
}

func (r *rowReader) readWindowEnd(values [][]byte) error {
	if values[0] == nil {
		return errNullID
	}
	r.windowEnd = &keyset.Key{ID: string(values[0]), Time: parseTimeKey(values[1])}
	return nil
}

// readRow reads the id, the time, the weight of the id, and for each member its value and whether that is too long.
func (r *rowReader) readRow(values [][]byte) error {
	if values[0] == nil {
		return errNullID
	}
	key := keyset.Key{ID: string(values[0]), Time: parseTimeKey(values[1])}
	idOrder := keyset.IDUnordered
	if values[2] != nil {
		current := &weightedID{text: key.ID, weight: slices.Clone(values[2])}
		idOrder, r.previous = current.compare(r.previous), current
	}
	cursor, err := r.page.AdvanceWithOrder(key, idOrder)
	if cursor == nil {
		return err
	}
	for index, each := range r.selected {
		if value, isOverlong := values[3+2*index], values[4+2*index]; string(isOverlong) == "1" {
			r.builder.AddOverlongMember(each.Name)
		} else if converted := each.convertValue(value, &r.builder); each.hasSecondDecoding {
			r.builder.AddMemberWithSecondDecoding(each.Name, each.FieldType, converted, r.request.Residual)
		} else {
			r.builder.AddMember(each.Name, converted)
		}
	}
	if err := r.builder.BuildRow(key.ID, &r.row.Record); err != nil {
		return source.Errorf(api.SourceInvalidResponse, "a row cannot be written as JSON: %v", err)
	}
	if r.matcher == nil || r.matcher.Match(&r.row.Record) {
		r.row.Cursor, r.row.Locator = cursor, keyset.AppendLocator(r.row.Locator[:0], key.ID)
		r.emit(&r.row)
	}
	return nil
}
