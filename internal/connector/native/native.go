// Package native is the connector for sources that speak the native protocol, described in docs/sources/native.md.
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
	"github.com/fedsearch/fedsearch/internal/transport/httppool"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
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
	options             *options
	capabilities        source.Capabilities
	client              *httppool.Client
	authorizer          httpsource.Authorizer
	searchURL, countURL *url.URL
	// meanRowBytes is a moving average that predicts the size of a reply.
	meanRowBytes atomic.Int64
}

// Open validates the settings of a native source and returns its connector.
func Open(settings *config.Source, environment source.Environment) (source.Connector, error) {
	o, err := decodeOptions(settings, max(environment.FleetSize, 1), options{CursorType: "opaque", Compression: compressionAuto})
	if err != nil {
		return nil, err
	}
	if o.Keyed {
		return nil, settings.Errorf("keyed", "it applies only to type gateway; declare the order of a native source with ordered_by")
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
	tlsConfig, err := o.BuildTLSConfig(settings)
	if err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	authorizer, err := o.BuildAuthorizer(settings)
	if err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	dialer, err := o.Proxy.BuildHTTPDialer(baseURL)
	if err != nil {
		return nil, settings.Errorf("", "%v", err)
	}
	c := &connector{
		options:      o,
		capabilities: capabilities,
		authorizer:   authorizer,
		searchURL:    baseURL.JoinPath("search"),
		countURL:     baseURL.JoinPath("count"),
		client: httppool.New(httppool.Options{
			URL:               baseURL,
			TLSConfig:         tlsConfig,
			Dialer:            dialer,
			UnencryptedHTTP2:  o.HTTP2,
			WarmConnections:   o.WarmConnections,
			MaxConnections:    o.MaxConnections,
			WaitsForCancelled: settings.Limits.MaxConcurrency > 0,
			DialTimeout:       environment.Timeout,
		}),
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
	// gatewayMembers holds further members, each after a comma.
	gatewayMembers []byte
}

func (r *searchRequest) encode(limits replyLimits) []byte {
	body := append(make([]byte, 0, typicalRequestBytes), `{"filter":`...)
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
	body = append(body, r.gatewayMembers...)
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
		maxCursorBytes:    c.capabilities.MaxCursorBytes,
		hasRowCursors:     c.capabilities.CursorType == source.CursorKeyset && request.ids == nil && len(request.Locators) == 0,
		hasMarkers:        c.capabilities.ProgressMarkers && len(request.Locators) == 0,
		hasLocators:       c.capabilities.HasLocators,
		isFromGateway:     c.capabilities.ProgressMarkers,
	}
	header, body := c.encodeBody(c.selectHeader(limits.maxRowCount), func() []byte { return request.encode(limits) })
	response, err := c.postEncoded(ctx, c.searchURL, header, body)
	if err != nil {
		return source.Cursor{}, err
	}
	defer response.Body.Close()

	reply, err := parseSearchReply(ctx, response, limits, yield)
	if err == nil && reply.rowCount > 0 && request.fields == nil {
		c.meanRowBytes.Store((7*c.meanRowBytes.Load() + int64(reply.rowBytes/reply.rowCount)) / 8)
	}
	if c.capabilities.ReportsStreamFormat && request.ReplyStreamFormat != nil {
		*request.ReplyStreamFormat = reply.streamFormat
	}
	if request.ReplyScopes != nil {
		*request.ReplyScopes = reply.scopes
	}
	if reply.isUnverified && request.IsUnverified != nil {
		*request.IsUnverified = true
	}
	if reply.isRecovering && request.IsRecovering != nil {
		*request.IsRecovering = true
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

// authorizeHeader returns header with the source's credentials. It does not change header, which requests share.
func (c *connector) authorizeHeader(ctx context.Context, header http.Header) (http.Header, error) {
	if c.authorizer == nil {
		return header, nil
	}
	header = header.Clone()
	return header, c.authorizer.Authorize(ctx, header)
}

// post returns a response with status 200, or a *source.Error.
func (c *connector) post(ctx context.Context, address *url.URL, header http.Header, body []byte) (*http.Response, error) {
	header, encoded := c.encodeBody(header, func() []byte { return body })
	return c.postEncoded(ctx, address, header, encoded)
}

// postEncoded is post for the results of encodeBody.
func (c *connector) postEncoded(ctx context.Context, address *url.URL, header http.Header, body []byte) (*http.Response, error) {
	header, err := c.authorizeHeader(ctx, header)
	if err != nil {
		return nil, err
	}
	response, err := c.client.Send(ctx, &httppool.Request{Method: http.MethodPost, URL: address, Header: header, Body: body})
	if err != nil {
		return nil, httpsource.ClassifyTransportError(err)
	}
	if failure := httpsource.ClassifyStatus(response.StatusCode, response.Header); failure != nil {
		defer response.Body.Close()
		if response.StatusCode == http.StatusUnauthorized {
			httpsource.DiscardRejectedToken(c.authorizer, header)
		}
		if c.capabilities.ProgressMarkers {
			return nil, readGatewayFailure(response, failure)
		}
		return nil, failure
	}
	return response, nil
}

func (c *connector) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	if !c.options.Count {
		return api.HitCount{}, errors.ErrUnsupported
	}
	body := append(filter.AppendJSON([]byte(`{"filter":`)), '}')
	header, isGateway := identityHeader, c.capabilities.ProgressMarkers
	if isGateway {
		header = header.Clone()
		header.Set(GatewayHeartbeatHeader, "true")
	}
	response, err := c.post(ctx, c.countURL, header, body)
	if err != nil {
		return api.HitCount{}, err
	}
	defer response.Body.Close()
	return parseCountReply(response, isGateway)
}
