package gateway

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/engine/scan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

// requestConnector is the connector of a source for the duration of one request. It adds what the request asks for and a
// scan.Stream does not provide.
type requestConnector struct {
	source.Connector
	heartbeat *heartbeat
	// clientResidual is the filter that the client applies to the rows. The content of a row depends on the filters that read it.
	clientResidual query.Filter
	// omitsContent reduces every row to its id and positionFields, once getMatcher's matcher has tested it.
	omitsContent   bool
	getMatcher     func() *match.Matcher
	positionFields []string
	// namedMarkers selects the rows that are stored in markerByVersion, as a replyRow.
	namedMarkers    markerSelector
	markerByVersion sync.Map
	// ordering and keyType define the key of a row.
	ordering source.Ordering
	keyType  query.FieldType
	// formatPin holds the stream format that the source has reported, also with a failure that no retry repairs.
	formatPin plan.FormatPin
}

func (c *requestConnector) Unwrap() source.Connector { return c.Connector }

func (c *requestConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	request.Residual = query.And(request.Residual, c.clientResidual)
	request.OmitsContent = c.omitsContent
	request.ReplyStreamFormat, request.MethodRule = new(source.StreamFormat), source.MethodRuleRelayed
	next, err := c.Connector.FetchPage(c.heartbeat.monitorProgress(ctx), request, c.wrapYield(yield))
	failure, isFailure := errors.AsType[*source.Error](err)
	if actual := *request.ReplyStreamFormat; actual != 0 && (err == nil || isFailure && !failure.IsRetryable()) {
		err = cmp.Or(c.formatPin.AddReply(actual), err)
	}
	if err == nil {
		c.heartbeat.hasProgress.Store(true)
	}
	return next, err
}

func (c *requestConnector) wrapYield(yield func(*source.Row) error) func(*source.Row) error {
	var reduced source.Row
	return func(row *source.Row) error {
		hash := xxh3.Hash(row.ID)
		isMarker := c.namedMarkers.selectsRow(hash) || c.namedMarkers != 0 && row.MayBeUnread()
		if !isMarker && !c.omitsContent {
			return yield(row)
		}
		if err := c.reduceRow(&reduced.Record, row); err != nil {
			return err
		}
		if isMarker {
			version := newRowVersion(hash, scan.ReadKey(&row.Record, c.ordering, c.keyType))
			c.markerByVersion.Store(version, replyRow{id: string(row.ID), fields: reduced.AppendFields(nil), isMarker: true})
		}
		if !c.omitsContent {
			return yield(row)
		}
		reduced.Cursor = row.Cursor
		reduced.MayRepeat = row.MayRepeat
		reduced.IsMatch = isMatch(c.getMatcher(), row)
		reduced.Excluded = !reduced.IsMatch
		if reduced.Excluded && row.MayBeUnread() {
			reduced.SetMember([]byte(source.UnreadReasonMember), row.FindUnreadReason(c.getMatcher()).AppendJSON(nil))
		}
		reduced.OmittedBytes = max(row.GetByteCount()-len(reduced.JSON), 0)
		return yield(&reduced)
	}
}

// isMatch reports whether row passes matcher, which is nil for a filter that accepts every row.
func isMatch(matcher *match.Matcher, row *source.Row) bool {
	return !row.Excluded && (matcher == nil || matcher.Match(&row.Record))
}

func (c *requestConnector) reduceRow(reduced *record.Record, row *source.Row) error {
	var builder record.Builder
	builder.Reset(string(row.ID))
	for _, name := range c.positionFields {
		if value := row.GetValue(name); value != nil {
			builder.AddJSON(name, value)
		}
	}
	return builder.Finish(reduced)
}
