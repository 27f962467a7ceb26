package native

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// GatewayPageSize is the most rows that a gateway sends in one reply.
const GatewayPageSize = 1000

// minCompressedRequestBytes is a few packets. A list of addresses, bound to every field that names people, takes 100 KB and more.
const minCompressedRequestBytes = 4 << 10

var getRequestEncoder = sync.OnceValue(func() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithWindowSize(256<<10)) // The options are valid.
	return encoder
})

// gatewayConnector reads a gateway: a native source that applies any filter, and sends a cursor for each row and progress markers.
type gatewayConnector struct {
	*connector
	// description is zero if the entry has none.
	description GatewayDescription
	// fetchedScope is nil until the gateway has described its source.
	fetchedScope atomic.Pointer[string]
	values       source.ValueCache
}

// OpenGateway returns the connector of a source of type gateway.
func OpenGateway(settings *config.Source, environment source.Environment) (source.Connector, error) {
	o, err := decodeOptions(settings, max(environment.FleetSize, 1), options{CursorType: "keyset", Count: true, Compression: compressionAlways})
	switch {
	case err != nil:
		return nil, err
	case o.CursorType != "keyset" || o.FixedPageSize || o.OrderedBy != "" || o.Projection:
		return nil, settings.Errorf("", "cursor_type, fixed_page_size, ordered_by and projection belong in the gateway's own configuration")
	case settings.MaxCursorBytes == 0:
		return nil, settings.Errorf("max_cursor_bytes", "a value is required; `fedsearch gateway --print-sources` prints the whole entry")
	}
	capabilities := o.buildCapabilities(settings)
	capabilities.MaxPageSize = min(cmp.Or(settings.MaxPageSize, GatewayPageSize), GatewayPageSize)
	capabilities.CursorFormat = "gateway"
	capabilities.ProgressMarkers = true
	capabilities.ReportsStreamFormat = true
	capabilities.OpaqueRowCursors = !o.Keyed
	capabilities.OrdersTiesByID = false
	capabilities.NullKeys = source.NullKeysByConnector
	capabilities.Schema = slices.Clone(capabilities.Schema)
	gateway := &gatewayConnector{}
	if o.Upstream == nil {
		capabilities.HasContent = true // Only a request can tell.
		for index := range capabilities.Schema {
			capabilities.Schema[index].Pushdown = query.PushdownExact
		}
	} else {
		gateway.description = *o.Upstream
		if err := gateway.description.applyTo(&capabilities, settings); err != nil {
			return nil, err
		}
	}
	gateway.connector, err = openConnector(settings, environment, o, capabilities)
	if err != nil {
		return nil, err
	}
	if o.Upstream != nil { // An older gateway would ignore the members that it does not know, and has no such path.
		gateway.searchURL = gateway.searchURL.JoinPath("v2")
	}
	if o.Upstream == nil || o.Upstream.HasRecords {
		return recordGatewayConnector{gateway}, nil
	}
	return gateway, nil
}

func (c *gatewayConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	sent := &searchRequest{PageRequest: request}
	sent.Limit = cmp.Or(len(request.Locators), request.Limit)
	var bounds query.Filter
	bounds, sent.Filter = request.Filter.SplitRangeBounds()
	sent.gatewayMembers = c.encodeMembers(&request, bounds)
	return c.search(ctx, sent, yield)
}

// encodeMembers returns the members by which a request to a gateway extends the native protocol.
func (c *gatewayConnector) encodeMembers(request *source.PageRequest, bounds query.Filter) []byte {
	maxCursorBytes := min(cmp.Or(request.MaxCursorBytes, math.MaxInt), c.capabilities.MaxCursorBytes)
	members := fmt.Appendf(nil, `,"progress_markers":true,"any_order":%t,"max_cursor_bytes":%d`, !request.KeepsSourceOrder, maxCursorBytes)
	members = fmt.Appendf(members, `,"key_rules":%q`, request.KeyRules)
	if request.ReplyStreamFormat != nil || request.StreamFormat != 0 {
		members = fmt.Appendf(members, `,"stream_format":%d`, request.StreamFormat)
	}
	if request.StreamFormat == 0 {
		members = fmt.Appendf(members, `,"method_rule":%q`, cmp.Or(request.MethodRule, source.MethodRuleBest))
	}
	if request.ReplyScopes != nil && c.capabilities.AppliesWholeFilter {
		members = append(members, `,"current_scope":true`...)
	}
	if request.ReadsSequentially {
		members = append(members, `,"sequential":true`...)
	}
	if request.UsesContract {
		members = append(members, `,"uses_contract":true`...)
	}
	if request.MarkerPageSize > 0 {
		members = fmt.Appendf(members, `,"marker_page_size":%d`, request.MarkerPageSize)
	}
	if request.MaxFileMemoryBytes > 0 {
		members = fmt.Appendf(members, `,"max_file_memory_bytes":%d`, request.MaxFileMemoryBytes)
	}
	if request.MaxFileBytes > 0 {
		members = fmt.Appendf(members, `,"max_file_bytes":%d`, request.MaxFileBytes)
	}
	if request.MaxTextBytes > 0 {
		members = fmt.Appendf(members, `,"max_text_bytes":%d`, request.MaxTextBytes)
	}
	if request.Filter.ReadsMarkup() || request.Residual.ReadsMarkup() {
		members = append(members, `,"markup":true`...)
	}
	if bounds.Kind != query.KindTrue {
		members = bounds.AppendJSON(append(members, `,"range":`...))
	}
	if request.Residual.Kind != query.KindTrue {
		members = request.Residual.AppendJSON(append(members, `,"residual":`...))
	} else if request.OmitsContent && len(request.RetainedFields) == 0 {
		members = append(members, `,"omits_content":true`...)
	}
	if c.capabilities.AppliesWholeFilter && !request.HashesMarkerIDs {
		members = append(members, `,"marker_ids":true`...)
	}
	if c.capabilities.HasLocators && !request.OmitsContent {
		members = append(members, `,"row_locators":true`...)
	}
	var locators []string
	for _, locator := range request.Locators {
		locators = append(locators, base64.RawURLEncoding.EncodeToString([]byte(locator)))
	}
	return appendStringArray(members, `,"locators":[`, locators)
}

// postToEndpoint is post for the endpoint with this name.
func (c *gatewayConnector) postToEndpoint(ctx context.Context, name string, header http.Header, body []byte) (*http.Response, error) {
	return c.post(ctx, c.countURL.JoinPath("..", name), header, body)
}

func compressGatewayRequest(header http.Header, body []byte) (http.Header, []byte) {
	if len(body) < minCompressedRequestBytes {
		return header, body
	}
	header = header.Clone()
	header.Set("Content-Encoding", "zstd")
	return header, getRequestEncoder().EncodeAll(body, nil)
}
