package gateway

import (
	"cmp"
	"context"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
)

// locatorReader is the site.BatchSource of a stream with locators. Its only batch holds the matches that have them.
type locatorReader struct {
	definition *stream.Definition
	transport  *transport
	locators   []string
}

func (r *locatorReader) CountMissingRows(iterator.Demand) int64 { return int64(len(r.locators)) }

func (r *locatorReader) EstimateNextRows(iterator.Demand) int64 { return int64(len(r.locators)) }

func (r *locatorReader) Next(ctx context.Context, _ iterator.Demand) (*iterator.Batch, error) {
	request := r.definition.BuildRequest(&iterator.Read{Limit: r.definition.Capabilities.MaxPageSize})
	request.Locators, request.Memory = r.locators, r.transport
	return execute(ctx, r.transport, r.transport.call, func(ctx context.Context) (_ *iterator.Batch, err error) {
		defer stream.RecoverPanic(&err)
		batch, matcher := &iterator.Batch{IsLast: true, Resumer: iterator.Checkpoints{}}, source.NewRowMatcher(ctx, r.definition.GetMatcher())
		_, err = r.definition.Connector.FetchPage(ctx, request, func(row *source.Row) error {
			batch.RowCount++
			switch {
			case batch.RowCount > len(r.locators):
				return source.Errorf(api.SourceOverlongPage, "a reply has more rows than its %d locators", len(r.locators))
			case !matcher.Match(row):
				return nil
			}
			copied, err := r.transport.copyRow(row, matcher.GetMatcher(), r.definition.Capabilities.MaxRowBytes)
			copied.Index = batch.RowCount - 1
			batch.Matches = append(batch.Matches, copied)
			return cmp.Or(matcher.Err(), err)
		})
		return batch, err
	})
}

// copyRow returns row, a match of matcher, which may be nil. Its memory stays reserved until the end of the request.
func (t *transport) copyRow(row *source.Row, matcher *match.Matcher, maxRowBytes int) (iterator.Match, error) {
	if len(row.JSON) > maxRowBytes {
		return iterator.Match{}, source.Errorf(api.SourceOverlongPage, "a row of %d bytes exceeds max_row_bytes %d", len(row.JSON), maxRowBytes)
	}
	if err := t.Reserve(len(row.JSON)); err != nil {
		return iterator.Match{}, err
	}
	matcher.MarkUnreadable(&row.Record)
	return iterator.Match{ID: string(row.ID), Fields: row.AppendFields(nil), Locator: string(row.Locator)}, nil
}
