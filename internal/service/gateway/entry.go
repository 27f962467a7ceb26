package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"

	"go.yaml.in/yaml/v3"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/connector/native"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

// engineEntry is an element of `sources` in the engine's configuration.
type engineEntry struct {
	Name           string                       `yaml:"name"`
	Type           string                       `yaml:"type"`
	URL            string                       `yaml:"url"`
	ReplicaURLs    []string                     `yaml:"replica_urls,omitempty"`
	Credentials    map[string]map[string]string `yaml:"credentials,omitempty,flow"`
	TLS            map[string]string            `yaml:"tls,omitempty,flow"`
	MaxCursorBytes int                          `yaml:"max_cursor_bytes"`
	MaxRowBytes    int                          `yaml:"max_row_bytes"`
	Sortable       bool                         `yaml:"sortable"`
	Fields         map[string]*yaml.Node        `yaml:"fields"`
	Upstream       native.GatewayDescription    `yaml:"upstream"`

	MaxEmptyReplies int `yaml:"max_empty_replies,omitempty"`
}

// WriteEngineSources writes the `sources` by which an engine uses the gateway whose replicas are at baseURLs. It writes
// no secret.
func (g *Gateway) WriteEngineSources(output io.Writer, baseURLs ...string) error {
	var addresses []*url.URL
	for _, text := range baseURLs {
		address, err := new(httpsource.Options).ParseURL(text)
		if err != nil {
			return fmt.Errorf("the gateway's URL: %w", err)
		}
		addresses = append(addresses, address)
	}
	var entries []engineEntry
	current := g.current.Load()
	for index := range current.settings.Sources {
		settings := &current.settings.Sources[index]
		entry := current.buildEngineEntry(current.upstreamByName[settings.Name], addresses)
		entry.MaxEmptyReplies = settings.MaxEmptyReplies
		entries = append(entries, entry)
	}
	encoder := yaml.NewEncoder(output)
	encoder.SetIndent(2)
	if err := encoder.Encode(map[string]any{"sources": entries}); err != nil {
		return err
	}
	return encoder.Close()
}

func (n *generation) buildEngineEntry(target *upstream, addresses []*url.URL) engineEntry {
	described := target.describe()
	entry := engineEntry{
		Name: target.name, Type: "gateway", URL: addresses[0].JoinPath(target.name).String(), Fields: map[string]*yaml.Node{},
		MaxCursorBytes: max(described.Upstream.Paging.MaxCursorBytes, 1), MaxRowBytes: target.capabilities.MaxRowBytes,
		Sortable: target.capabilities.Sortable, Upstream: described.Upstream,
	}
	for _, address := range addresses[1:] {
		entry.ReplicaURLs = append(entry.ReplicaURLs, address.JoinPath(target.name).String())
	}
	entry.Upstream.Scope = config.EscapeReferences(entry.Upstream.Scope)
	if len(n.access.tokenDigests) > 0 {
		entry.Credentials = map[string]map[string]string{"bearer": {"token_file": "gateway.token"}}
	}
	if n.access.requiresCertificate() {
		entry.TLS = map[string]string{"certificate_file": "client.pem", "key_file": "client.key"}
	}
	for name, field := range described.FieldByName {
		node := &yaml.Node{}
		_ = node.Encode(field) // It holds two strings.
		node.Style = yaml.FlowStyle
		entry.Fields[name] = node
	}
	return entry
}

// describe returns what an engine must know about the source, to plan as it would without the gateway.
func (u *upstream) describe() native.GatewayDescribeReply {
	capabilities := &u.capabilities
	description := native.GatewayDescription{
		Protocol: native.GatewayProtocol, TraitsByField: map[string]query.Traits{}, RangeByOrdering: u.listRanges(),
		ConjunctionsOnly: capabilities.ConjunctionsOnly, OrdersTiesByID: capabilities.OrdersTiesByID,
		ReversesTies: capabilities.ReversesTies, HasLocators: capabilities.HasLocators, Notices: capabilities.Notices,
		MaySortNullsLast: capabilities.MaySortNullsLast, HasContent: capabilities.HasContent,
		MaxFileMemoryBytes: capabilities.MaxFileMemoryBytes, FileLimit: capabilities.FileLimit,
	}
	description.ClosedFields, description.Settings = capabilities.ClosedFields, string(u.settings[0])
	description.NullKeys, description.IsUnverified = capabilities.NullKeys, capabilities.IsUnverified
	_, description.HasRecords = source.GetRecordReader(u.connector)
	if describer, canDescribe := source.As[source.ScopeDescriber](u.connector); canDescribe {
		description.Scope = describer.DescribeScope()
	}
	for _, field := range capabilities.Schema.RemoveMarkupTraits() {
		if field.Traits != 0 {
			description.TraitsByField[field.Name] = field.Traits
		}
	}
	description.PrefersRanges = capabilities.PrefersRanges
	if capabilities.OrderedBy.Field != "" {
		description.OrderedBy = capabilities.OrderedBy.String()
	}
	description.Paging = native.NewGatewayPaging(capabilities)
	if _, hasClassifier := source.As[source.PredicateClassifier](u.connector); !hasClassifier {
		description.Paging.PushesByField = true
	}
	if capabilities.RequestsRunAhead {
		guarded := iterator.GuardCapabilities(*capabilities)
		description.Paging.MaxCursorBytes, description.Paging.MaxTimeCursorBytes = guarded.MaxCursorBytes, guarded.MaxTimeCursorBytes
	}
	return native.NewGatewayDescribeReply(description, capabilities.Schema)
}

// listRanges returns how the source applies a range, for each ordering in which it applies one.
func (u *upstream) listRanges() map[string]native.GatewayRange {
	orderings := []source.Ordering{u.capabilities.OrderedBy}
	if u.capabilities.Sortable {
		orderings = append(orderings, plan.GetTimeOrdering(source.OrderOldest), plan.GetTimeOrdering(source.OrderNewest))
	}
	rangeByOrdering := map[string]native.GatewayRange{}
	for _, ordering := range orderings {
		if startPushdown, hasEnd := plan.DescribeRange(u.connector, ordering); startPushdown != query.PushdownNone {
			rangeByOrdering[ordering.String()] = native.GatewayRange{StartPushdown: startPushdown.String(), HasEnd: hasEnd}
		}
	}
	return rangeByOrdering
}

func describeSource(_ context.Context, x *exchange) (func(http.ResponseWriter) error, error) {
	return func(writer http.ResponseWriter) error { return json.NewEncoder(writer).Encode(x.upstream.describe()) }, nil
}
