// Package native is the connector for sources that speak the native protocol, described in docs/reference/sources/native.md.
package native

import (
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// minCompressedReplyBytes is a little over one packet. Each further packet can be lost, and a sender that paces
	// delays it by about 8 ms on a link of 300 ms. See journal/decisions/real-machines.md.
	minCompressedReplyBytes = 2 << 10
	initialRowBytes         = 500
	typicalRequestBytes     = 256
)

var (
	identityHeader    = newRequestHeader("identity")
	compressionHeader = newRequestHeader("zstd, gzip")
)

func newRequestHeader(acceptEncoding string) http.Header {
	return http.Header{"Content-Type": {"application/json"}, "Accept-Encoding": {acceptEncoding}, "User-Agent": {"fedsearch"}}
}

type connector struct {
	*endpoint
	options             *options
	capabilities        source.Capabilities
	searchURL, countURL *url.URL
	// meanRowBytes is a moving average that predicts the size of a reply.
	meanRowBytes      atomic.Int64
	waitingReplyCount atomic.Int64
}

// CountWaitingReplies implements source.BacklogCounter.
func (c *connector) CountWaitingReplies() int { return int(c.waitingReplyCount.Load()) }

// Open validates the settings of a native source and returns its connector.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	o, err := decodeOptions(settings, max(environment.FleetSize, 1), options{CursorType: "opaque", Compression: compressionAuto})
	if err != nil {
		return nil, err
	}
	if o.Keyed {
		return nil, settings.Errorf("keyed", "it applies only to type gateway; declare the order of a native source with ordered_by")
	}
	if len(o.ReplicaURLs) > 0 {
		return nil, settings.Errorf("replica_urls", "it applies only to type gateway")
	}
	if o.Upstream != nil {
		return nil, settings.Errorf("upstream", "it applies only to type gateway")
	}
	capabilities := o.buildCapabilities(settings)
	capabilities.Notices = source.ListMatchingNotices(settings.Fields)
	opened, err := openConnector(settings, environment, o, capabilities)
	if err != nil {
		return nil, err
	}
	if o.Projection {
		return projectingConnector{opened}, nil
	}
	return opened, nil
}

func openConnector(settings *config.Source, environment source.Environment, o *options, capabilities source.Capabilities) (*connector, error) {
	baseURL, err := o.ParseURL(o.URL)
	if err != nil {
		return nil, settings.Errorf("url", "%v", err)
	}
	if baseURL.Path == "" {
		baseURL.Path = "/"
	}
	opened, err := openEndpoint(settings, environment, o, baseURL, nil)
	if err != nil {
		return nil, err
	}
	c := &connector{
		endpoint: opened, options: o, capabilities: capabilities, searchURL: baseURL.JoinPath("search"), countURL: baseURL.JoinPath("count"),
	}
	c.meanRowBytes.Store(initialRowBytes)
	return c, nil
}

func (c *connector) Capabilities() source.Capabilities { return c.capabilities }

func (c *connector) KeepWarm(ctx context.Context) { c.client.KeepWarm(ctx) }

func (c *connector) Close() error {
	c.client.Close()
	return nil
}

func (c *connector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	return c.search(ctx, &searchRequest{PageRequest: request}, yield)
}

// searchRequest is the body of POST /search.
type searchRequest struct {
	source.PageRequest
	// fields and ids are sent unless nil.
	fields, ids []string
}

func (r *searchRequest) encode(limits replyLimits) []byte {
	body := append(make([]byte, 0, typicalRequestBytes+r.Filter.EstimateJSONBytes()), `{"filter":`...)
	body = r.Filter.AppendJSON(body)
	body = record.AppendString(append(body, `,"order":`...), string(r.Order))
	body = append(body, `,"cursor":`...)
	if r.Cursor.Valid {
		body = record.AppendString(body, r.Cursor.Value)
	} else {
		body = append(body, "null"...)
	}
	body = strconv.AppendInt(append(body, `,"limit":`...), int64(r.Limit), 10)
	if limits.hasRowCursors {
		body = append(body, `,"row_cursors":true`...)
	}
	body = appendStringArray(body, `,"fields":[`, r.fields)
	body = appendStringArray(body, `,"ids":[`, r.ids)
	return append(body, '}')
}

func appendStringArray(body []byte, opening string, values []string) []byte {
	if values == nil {
		return body
	}
	body = append(body, opening...)
	for index, value := range values {
		if index > 0 {
			body = append(body, ',')
		}
		body = record.AppendString(body, value)
	}
	return append(body, ']')
}

// getMaxRowCount returns the most rows that a legal reply to a request with limit holds.
func (c *connector) getMaxRowCount(limit int) int {
	if c.capabilities.FixedPageSize {
		return c.capabilities.MaxPageSize
	}
	return limit
}

func (c *connector) search(ctx context.Context, request *searchRequest, yield func(*source.Row) error) (source.Cursor, error) {
	limits := replyLimits{
		maxRowCount:       c.getMaxRowCount(request.Limit),
		maxRowBytes:       c.capabilities.MaxRowBytes,
		oversizedRowBytes: min(oversizedRowFactor*c.capabilities.MaxRowBytes, maxOversizedRowBytes),
		memory:            request.Memory,
		waitingCount:      &c.waitingReplyCount,
		maxCursorBytes:    c.capabilities.MaxCursorBytes,
		hasRowCursors:     c.capabilities.CursorType == source.CursorKeyset && request.ids == nil,
	}
	response, err := c.post(ctx, c.searchURL, c.selectHeader(limits.maxRowCount), request.encode(limits))
	if err != nil {
		return source.Cursor{}, err
	}
	defer response.Body.Close()

	reply, err := parseSearchReply(ctx, response, limits, yield)
	if err == nil && reply.rowCount > 0 && request.fields == nil {
		c.meanRowBytes.Store((7*c.meanRowBytes.Load() + int64(reply.rowBytes/reply.rowCount)) / 8)
	}
	return reply.nextCursor, err
}

func (c *connector) selectHeader(maxRowCount int) http.Header {
	isLarge := int64(maxRowCount)*c.meanRowBytes.Load() >= minCompressedReplyBytes
	if c.options.Compression == compressionAlways || (c.options.Compression == compressionAuto && isLarge) {
		return compressionHeader
	}
	return identityHeader
}

func encodeCountRequest(filter query.Filter) []byte {
	return append(filter.AppendJSON([]byte(`{"filter":`)), '}')
}

func (c *connector) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	if !c.options.Count {
		return api.HitCount{}, errors.ErrUnsupported
	}
	response, err := c.post(ctx, c.countURL, identityHeader, encodeCountRequest(filter))
	if err != nil {
		return api.HitCount{}, err
	}
	defer response.Body.Close()
	return parseCountReply(response)
}
