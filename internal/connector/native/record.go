package native

import (
	"context"
	"errors"

	"github.com/fedsearch/fedsearch/internal/source"
)

// FetchRecord asks for the stream of one id. It follows cursors, because any reply may be empty.
func (c projectingConnector) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) (err error) {
	request := &searchRequest{PageRequest: source.PageRequest{Order: source.OrderSource, Limit: 1}, ids: []string{id}}
	for range maxEmptyReplyCount + 1 {
		isFound := false
		request.Cursor, err = c.search(ctx, request, func(row *source.Row) error {
			if isFound || string(row.ID) != id {
				return newInvalidError(`the reply to a request with "ids" holds a row that was not asked for`)
			}
			isFound = true
			return yield(row)
		})
		if isFound || err != nil {
			return err
		}
		if !request.Cursor.Valid {
			return source.ErrRecordNotFound
		}
	}
	return newInvalidError(`the replies to a request with "ids" stay empty and do not end`)
}

// OpenContent always fails, because the native protocol has nothing but rows.
func (projectingConnector) OpenContent(context.Context, string) (*source.Content, error) {
	return nil, errors.ErrUnsupported
}
