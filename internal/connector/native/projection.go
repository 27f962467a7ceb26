package native

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// minProjectedReplyBytes is the size of a whole reply from which a second round trip can pay.
	minProjectedReplyBytes = 100 << 10
	// maxRetainedBytes bounds the rows that one projected request holds. Above it the request is repeated without
	// projection, which streams.
	maxRetainedBytes = 1 << 20
	// maxEmptyReplyCount bounds the replies without a row while rows are fetched by id.
	maxEmptyReplyCount = 16
)

// After either error the request is repeated without projection.
var (
	errTooManyRetainedBytes = errors.New("projected rows exceed maxRetainedBytes")
	errPositionChanged      = errors.New("a row has changed its position fields since it was scanned")
)

// projectingConnector scans with only the fields that the residual filter reads, and then fetches the matching
// rows whole, by id. It yields the same rows in the same order, those that do not match with fewer members.
type projectingConnector struct{ *connector }

// projectedPage holds the rows of a projected reply until its matches are complete.
type projectedPage struct {
	rows []retainedRow
	// pendingIndexByID locates the matching rows that have not been fetched whole.
	pendingIndexByID map[string]int
	matchingIDs      []string
	retainedBytes    int
}

type retainedRow struct{ text, cursor []byte }

func (r retainedRow) hasEqualMembers(other *source.Row, names []string) bool {
	var row source.Row
	_, err := row.Parse(r.text)
	return err == nil && !slices.ContainsFunc(names, func(name string) bool { return !bytes.Equal(row.GetValue(name), other.GetValue(name)) })
}

func (c projectingConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	if request.OmitsContent {
		return c.search(ctx, &searchRequest{PageRequest: request, fields: c.listScanFields(request)}, yield)
	}
	fields := c.selectFields(request)
	if fields == nil {
		return c.connector.FetchPage(ctx, request, yield)
	}
	page := projectedPage{pendingIndexByID: make(map[string]int)}
	nextCursor, err := c.scan(ctx, request, fields, &page)
	if err == nil {
		err = c.fetchMatches(ctx, request, &page)
	}
	if errors.Is(err, errTooManyRetainedBytes) || errors.Is(err, errPositionChanged) {
		return c.connector.FetchPage(ctx, request, yield)
	}
	if err != nil {
		return source.Cursor{}, err
	}
	return nextCursor, page.yieldRows(yield)
}

// selectFields returns nil where projection cannot pay: the reply is small, the filter reads text, which is most of a row, or the
// source has applied an inexact filter on each of its fields, so that nearly every row would be fetched twice.
func (c projectingConnector) selectFields(request source.PageRequest) []string {
	fields := request.Residual.ListFields()
	if len(fields) == 0 || int64(c.getMaxRowCount(request.Limit))*c.meanRowBytes.Load() < minProjectedReplyBytes {
		return nil
	}
	pushedFields := request.Filter.ListFields()
	if !slices.ContainsFunc(fields, func(name string) bool { return !slices.Contains(pushedFields, name) }) {
		return nil
	}
	for _, field := range c.capabilities.Schema {
		if field.Type == query.Text && slices.Contains(fields, field.Name) {
			return nil
		}
	}
	return c.listScanFields(request)
}

// listScanFields returns the members besides the id that filter and position a row.
func (c projectingConnector) listScanFields(request source.PageRequest) []string {
	fields := append(request.ListRequiredFields(), c.capabilities.OrderedBy.ListPositionFields()...)
	if request.Residual.Kind != query.KindTrue {
		fields = append(fields, query.UnsearchedFieldsMember)
		if _, listsParts := c.capabilities.Schema.Find(query.UnsearchablePartsField); listsParts {
			fields = append(fields, query.UnsearchablePartsField)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(fields)))
}

func (c projectingConnector) scan(ctx context.Context, request source.PageRequest, fields []string, page *projectedPage) (source.Cursor, error) {
	matcher := source.NewRowMatcher(ctx, match.Compile(request.Residual))
	maxRowCount := c.getMaxRowCount(request.Limit)
	return c.search(ctx, &searchRequest{PageRequest: request, fields: fields}, func(row *source.Row) error {
		if len(page.rows) == maxRowCount {
			return source.Errorf(api.SourceOverlongPage, "the reply has more than %d rows", maxRowCount)
		}
		if matcher.Match(row) {
			if err := matcher.Err(); err != nil {
				return err
			}
			id := string(row.ID)
			if _, isRepeated := page.pendingIndexByID[id]; isRepeated {
				return source.Errorf(api.SourceCursorLoop, "one reply holds the same row twice")
			}
			page.pendingIndexByID[id] = len(page.rows)
			page.matchingIDs = append(page.matchingIDs, id)
		}
		page.rows = append(page.rows, retainedRow{cursor: bytes.Clone(row.Cursor)})
		return page.retain(len(page.rows)-1, row)
	})
}

// fetchMatches replaces each matching row by the whole row. It follows cursors, because any reply may be short.
func (c projectingConnector) fetchMatches(ctx context.Context, request source.PageRequest, page *projectedPage) error {
	byID := &searchRequest{ids: page.matchingIDs}
	byID.Filter = request.Filter
	byID.Order = request.Order
	byID.Limit = len(page.matchingIDs)
	positionFields := append(c.capabilities.OrderedBy.ListPositionFields(), request.RetainedFields...)
	for emptyReplyCount := 0; len(page.pendingIndexByID) > 0; {
		pendingCount := len(page.pendingIndexByID)
		var err error
		byID.Cursor, err = c.search(ctx, byID, func(row *source.Row) error {
			index, isPending := page.pendingIndexByID[string(row.ID)]
			if !isPending {
				return newInvalidError(`the reply to a request with "ids" holds a row that was not asked for`)
			}
			if !page.rows[index].hasEqualMembers(row, positionFields) {
				return errPositionChanged
			}
			delete(page.pendingIndexByID, string(row.ID))
			return page.retain(index, row)
		})
		if err != nil {
			return err
		}
		if len(page.pendingIndexByID) == pendingCount {
			emptyReplyCount++
		}
		if len(page.pendingIndexByID) > 0 && (!byID.Cursor.Valid || emptyReplyCount > maxEmptyReplyCount) {
			// The row was probably deleted between the two requests, in which case a retry does not see it.
			return &source.Error{Code: api.SourceInvalidResponse, Detail: "a scanned row is missing when fetched by id", Transient: true}
		}
	}
	return nil
}

func (p *projectedPage) retain(index int, row *source.Row) error {
	p.retainedBytes += len(row.JSON)
	if p.retainedBytes > maxRetainedBytes {
		return errTooManyRetainedBytes
	}
	p.rows[index].text = bytes.Clone(row.JSON)
	return nil
}

func (p *projectedPage) yieldRows(yield func(*source.Row) error) error {
	var row source.Row
	for _, retained := range p.rows {
		if _, err := row.Parse(retained.text); err != nil {
			return newInvalidError(err.Error())
		}
		row.Cursor = retained.cursor
		if err := yield(&row); err != nil {
			return err
		}
	}
	return nil
}
