package native

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"net/url"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// GatewayPageSize is the window of a source whose entry does not state its max_page_size.
const GatewayPageSize = 1000

// gatewayConnector is one source of a gateway. The engine reads its rows through site.Reader.
type gatewayConnector struct {
	capabilities source.Capabilities
	member       site.Member
	client       *siteClient
	closeClient  func()
	options      *options
	// description is zero if the entry has none.
	description GatewayDescription
	// fetchedScope is nil until the gateway has described its source.
	fetchedScope atomic.Pointer[string]
	values       source.ValueCache
}

// OpenGateway returns the connector of a source of type gateway.
func OpenGateway(settings *config.Source, environment source.Environment) (source.Connector, error) {
	defaults := options{CursorType: "keyset", Count: true, Compression: compressionAlways}
	o, err := decodeOptions(settings, max(environment.FleetSize, 1), defaults)
	switch {
	case err != nil:
		return nil, err
	case o.CursorType != "keyset" || o.FixedPageSize || o.OrderedBy != "" || o.Projection:
		return nil, settings.Errorf("", "cursor_type, fixed_page_size, ordered_by and projection belong in the gateway's own configuration")
	case settings.MaxCursorBytes == 0:
		return nil, settings.Errorf("max_cursor_bytes", "a value is required; `fedsearch gateway --print-sources` prints the whole entry")
	}
	gateway := &gatewayConnector{options: o}
	if gateway.capabilities, err = buildGatewayCapabilities(settings, o); err != nil {
		return nil, err
	}
	siteURLs, sourceName, err := parseGatewayURLs(settings, o)
	if err != nil {
		return nil, err
	}
	if gateway.client, err = acquireSiteClient(settings, environment, o, siteURLs); err != nil {
		return nil, err
	}
	gateway.closeClient = sync.OnceFunc(gateway.client.release)
	gateway.member = site.Member{
		Client: gateway.client, Throttle: &gateway.client.throttle,
		SourceName: sourceName, Overlay: buildOverlay(settings), Timeout: environment.Timeout,
		HasDescription: o.Upstream != nil, CanCount: o.Count,
	}
	if o.Upstream != nil {
		gateway.description = *o.Upstream
	}
	if o.Upstream == nil || o.Upstream.HasRecords {
		return recordGatewayConnector{gateway}, nil
	}
	return gateway, nil
}

// buildGatewayCapabilities returns those of the source behind the gateway, as far as the entry describes them. An entry of an
// earlier release gives a source whose cursors are the gateway's continuations.
func buildGatewayCapabilities(settings *config.Source, o *options) (source.Capabilities, error) {
	capabilities := o.buildCapabilities(settings)
	capabilities.MaxPageSize = min(cmp.Or(settings.MaxPageSize, GatewayPageSize), GatewayPageSize)
	capabilities.CursorFormat = "gateway"
	capabilities.AppliesWholeFilter = true
	capabilities.ReportsStreamFormat = true
	capabilities.OpaqueRowCursors = !o.Keyed
	capabilities.OrdersTiesByID = false
	capabilities.NullKeys = source.NullKeysByConnector
	capabilities.Schema = slices.Clone(capabilities.Schema)
	if o.Upstream != nil {
		err := o.Upstream.applyTo(&capabilities, settings)
		return capabilities, err
	}
	capabilities.HasContent = true // Only a request can tell.
	for index := range capabilities.Schema {
		capabilities.Schema[index].Pushdown = query.PushdownExact
	}
	return capabilities, nil
}

// parseGatewayURLs returns the URL of each replica, and the name of the source, which ends url and each of replica_urls.
func parseGatewayURLs(settings *config.Source, o *options) (siteURLs []*url.URL, sourceName string, _ error) {
	for index, text := range append([]string{o.URL}, o.ReplicaURLs...) {
		key := []string{"url", "replica_urls"}[min(index, 1)]
		address, err := o.ParseURL(text)
		if err != nil {
			return nil, "", settings.Errorf(key, "%v", err)
		}
		name := path.Base(path.Clean("/" + address.Path))
		if name == "/" || index > 0 && name != sourceName {
			return nil, "", settings.Errorf(key, "the path must end with the name that the source has at the gateway")
		}
		sourceName = name
		siteURLs = append(siteURLs, address.JoinPath(".."))
	}
	return siteURLs, sourceName, nil
}

func buildOverlay(settings *config.Source) *site.Overlay {
	if len(settings.Constants)+len(settings.Aliases)+len(settings.Participants) == 0 {
		return nil
	}
	listElements := func(valueByName map[string]string) (elements []site.NamedValue) {
		for _, name := range slices.Sorted(maps.Keys(valueByName)) {
			elements = append(elements, site.NamedValue{Name: name, Value: valueByName[name]})
		}
		return elements
	}
	return &site.Overlay{
		Constants: listElements(settings.Constants), Aliases: listElements(settings.Aliases), Participants: settings.Participants,
	}
}

func (c *gatewayConnector) Capabilities() source.Capabilities { return c.capabilities }

func (c *gatewayConnector) GetMember() *site.Member { return &c.member }

func (c *gatewayConnector) KeepWarm(ctx context.Context) { c.client.keepWarm(ctx) }

func (c *gatewayConnector) Close() error {
	c.closeClient()
	return nil
}

func (c *gatewayConnector) FetchPage(ctx context.Context, request source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	return site.FetchPage(ctx, c, request, yield)
}

func (c *gatewayConnector) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	return site.CountRows(ctx, c, filter)
}

// postToEndpoint returns a response with status 200 from the source's endpoint with this name.
func (c *gatewayConnector) postToEndpoint(ctx context.Context, name string, header http.Header, body []byte) (*http.Response, error) {
	header, body = compressGatewayRequest(header, body)
	return c.client.postToAnyReplica(ctx, header, body, c.member.SourceName, name)
}
