package scan

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxLeadingTimelessRows bounds the look-ahead of isTimeAhead.
const maxLeadingTimelessRows = 1000

func hasTime(instant Instant) bool { return instant.Micros != WalkStart && instant.Micros != WalkEnd }

// placeTimelessRows follows a source that sorts rows without a time as its newest, as SQL databases do. They then
// start the order "newest" and end the order "oldest".
func (s *Stream) placeTimelessRows(ctx context.Context, batch *Batch, reply *Reply) error {
	if batch.Instants == nil {
		return nil
	}
	isLeading := s.instant.Micros == WalkStart
	if isLeading && s.Order == source.OrderNewest && !hasTime(batch.Instants[0]) {
		var err error
		if isLeading, err = s.isTimeAhead(ctx, batch.Instants, reply.next); err != nil {
			return err
		}
	}
	for index, instant := range batch.Instants {
		switch {
		case hasTime(instant):
			isLeading = false
		case isLeading:
			batch.Instants[index].Micros = WalkStart
		default:
			batch.Instants[index].Micros = WalkEnd
		}
	}
	return nil
}

// isTimeAhead reports whether a row with a time is among the next maxLeadingTimelessRows, which start with instants.
func (s *Stream) isTimeAhead(ctx context.Context, instants []Instant, cursor source.Cursor) (bool, error) {
	remaining := maxLeadingTimelessRows
	for range maxLeadingTimelessRows {
		if slices.ContainsFunc(instants[:min(len(instants), remaining)], hasTime) {
			return true, nil
		}
		if remaining -= len(instants); remaining <= 0 || !cursor.Valid {
			break
		}
		reply, err := s.fetchHashes(ctx, cursor, remaining)
		if err != nil {
			return false, err
		}
		instants, cursor = reply.instants, reply.next
	}
	return false, nil
}

// checkTimeOrder rejects a time that precedes the previous row's.
func (s *Stream) checkTimeOrder(batch *Batch) error {
	previous := s.instant
	for index, instant := range batch.Instants {
		// The stream's first row is compared with a bound, not with a row; checkSuspectRows has judged that.
		if instant.Compare(previous) < 0 && (index > 0 || s.rowCount > 0) {
			code := api.SourceInvalidResponse
			if index == 0 {
				code = api.SourceCursorLoop
			}
			return source.Errorf(code, "row %d is out of the order %q", s.position.RowCount+int64(index)+1, s.Order)
		}
		previous = instant
	}
	return nil
}
