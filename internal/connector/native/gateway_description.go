package native

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/config"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	// GatewayProtocol is the version of a GatewayDescription. One of earlierProtocol has no Paging, and is read in the same way.
	GatewayProtocol, earlierProtocol = 3, 2
	maxDescriptionBytes              = 1 << 20
	reprintAdvice                    = "replace the entry with the one that `fedsearch gateway --print-sources` prints"
)

// GatewayDescription is what the engine must know about the source behind a gateway, besides its fields, to treat it as if it
// read that source itself. It is the key `upstream` of the engine's entry.
type GatewayDescription struct {
	Protocol int    `json:"protocol" yaml:"protocol"`
	Scope    string `json:"scope,omitempty" yaml:"scope,omitempty"`
	// HasRecords is true if the source is a source.RecordReader.
	HasRecords    bool                    `json:"records,omitempty" yaml:"records,omitempty"`
	TraitsByField map[string]query.Traits `json:"traits,omitempty" yaml:"traits,omitempty,flow"`
	// RangeByOrdering has an element for each ordering in which the source can seek.
	RangeByOrdering map[string]GatewayRange `json:"ranges,omitempty" yaml:"ranges,omitempty,flow"`
	Paging          *GatewayPaging          `json:"paging,omitempty" yaml:"paging,omitempty,flow"`
	// Settings is source.Capabilities.GatewaySettings.
	Settings string `json:"settings,omitempty" yaml:"settings,omitempty"`
	// StreamsPages and MarkerPageSize stand for Paging in earlierProtocol: the source has a MaxLimit, and this MaxPageSize.
	MarkerPageSize int  `json:"marker_page_size,omitempty" yaml:"marker_page_size,omitempty"`
	StreamsPages   bool `json:"streams_pages,omitempty" yaml:"streams_pages,omitempty"`

	// The other fields are those of source.Capabilities.
	OrderedBy        string `json:"ordered_by,omitempty" yaml:"ordered_by,omitempty"`
	PrefersRanges    bool   `json:"prefers_ranges,omitempty" yaml:"prefers_ranges,omitempty"`
	ConjunctionsOnly bool   `json:"conjunctions_only,omitempty" yaml:"conjunctions_only,omitempty"`
	OrdersTiesByID   bool   `json:"orders_ties_by_id,omitempty" yaml:"orders_ties_by_id,omitempty"`
	ReversesTies     bool   `json:"reverses_ties,omitempty" yaml:"reverses_ties,omitempty"`
	MaySortNullsLast bool   `json:"may_sort_nulls_last,omitempty" yaml:"may_sort_nulls_last,omitempty"`
	HasLocators      bool   `json:"locators,omitempty" yaml:"locators,omitempty"`
	HasContent       bool   `json:"content,omitempty" yaml:"content,omitempty"`

	MaxFileMemoryBytes int `json:"max_file_memory_bytes,omitempty" yaml:"max_file_memory_bytes,omitempty"`

	NullKeys     source.NullKeys `json:"null_keys,omitempty" yaml:"null_keys,omitempty"`
	IsUnverified bool            `json:"unverified,omitempty" yaml:"unverified,omitempty"`

	FileLimit *source.FileLimit `json:"file_limit,omitempty" yaml:"file_limit,omitempty"`

	Notices []source.Notice `json:"notices,omitempty" yaml:"notices,omitempty"`

	ClosedFields []string `json:"closed_fields,omitempty" yaml:"closed_fields,omitempty,flow"`
}

// GatewayRange says how a source applies the bound that starts a range, and whether it applies the one that ends it.
type GatewayRange struct {
	StartPushdown string `json:"start" yaml:"start"`
	HasEnd        bool   `json:"end" yaml:"end"`
}

// GatewayField is an element of `fields` in the engine's entry.
type GatewayField struct {
	Type     string `json:"type" yaml:"type"`
	Pushdown string `json:"pushdown" yaml:"pushdown"`
}

// GatewayDescribeReply is the reply to POST /describe.
type GatewayDescribeReply struct {
	Upstream    GatewayDescription      `json:"upstream"`
	FieldByName map[string]GatewayField `json:"fields"`
}

// NewGatewayDescribeReply returns the reply for a source with description and schema.
func NewGatewayDescribeReply(description GatewayDescription, schema query.Schema) GatewayDescribeReply {
	reply := GatewayDescribeReply{Upstream: description, FieldByName: map[string]GatewayField{}}
	for _, field := range schema {
		reply.FieldByName[field.Name] = GatewayField{Type: field.Type.String(), Pushdown: field.Pushdown.String()}
	}
	return reply
}

// applyTo completes the capabilities of a gateway, whose schema has the pushdown of its source.
func (d *GatewayDescription) applyTo(capabilities *source.Capabilities, settings *config.Source) (err error) {
	if d.Protocol != GatewayProtocol && d.Protocol != earlierProtocol {
		return settings.Errorf("upstream.protocol", "expected %d, got %d; %s", GatewayProtocol, d.Protocol, reprintAdvice)
	}
	if d.MarkerPageSize < 0 || d.MaxFileMemoryBytes < 0 {
		return settings.Errorf("upstream", "marker_page_size and max_file_memory_bytes must not be negative; %s", reprintAdvice)
	}
	for _, declared := range d.RangeByOrdering {
		if _, err := query.ParsePushdown(declared.StartPushdown); err != nil {
			return settings.Errorf("upstream.ranges", "%v", err)
		}
	}
	capabilities.OrderedBy, err = source.ParseOrdering(d.OrderedBy, capabilities.Schema)
	if err != nil {
		return settings.Errorf("upstream.ordered_by", "%v", err)
	}
	for index, field := range capabilities.Schema {
		capabilities.Schema[index].Traits = d.TraitsByField[field.Name] | field.Traits&query.TraitMarkup // The gateway decides on markup.
	}
	capabilities.PrefersRanges = d.PrefersRanges
	capabilities.ConjunctionsOnly = d.ConjunctionsOnly
	capabilities.OrdersTiesByID = d.OrdersTiesByID
	capabilities.ReversesTies = d.ReversesTies
	capabilities.MaySortNullsLast = d.MaySortNullsLast
	capabilities.NullKeys, capabilities.IsUnverified = d.getNullKeys(), d.IsUnverified
	capabilities.HasLocators = d.HasLocators
	capabilities.HasContent = d.HasContent
	capabilities.MaxFileMemoryBytes = d.MaxFileMemoryBytes
	capabilities.FileLimit = d.FileLimit
	capabilities.Notices = d.Notices
	capabilities.ClosedFields, capabilities.GatewaySettings = d.ClosedFields, d.Settings
	if d.StreamsPages {
		capabilities.MaxLimit = capabilities.MaxPageSize
	}
	if d.MarkerPageSize > 0 {
		capabilities.MaxPageSize = min(d.MarkerPageSize, GatewayPageSize)
	}
	if d.Paging != nil {
		return d.Paging.applyTo(capabilities, settings)
	}
	return nil
}

// ClassifyPredicate says how the source behind the gateway applies a range bound. The gateway applies any other predicate itself.
func (c *gatewayConnector) ClassifyPredicate(predicate *query.Predicate) query.Pushdown {
	if !predicate.IsRangeBound {
		return query.PushdownExact
	}
	isDescending := predicate.Operator == query.OpLessOrEqual || predicate.Operator == query.OpGreater
	isEnd := predicate.Operator == query.OpLess || predicate.Operator == query.OpGreater
	declared := c.description.RangeByOrdering[source.Ordering{Field: predicate.Field, IsDescending: isDescending}.String()]
	if isEnd && !declared.HasEnd {
		return query.PushdownNone
	}
	pushdown, _ := query.ParsePushdown(declared.StartPushdown) // applyTo has validated it.
	return pushdown
}

func (c *gatewayConnector) DescribeScope() string { return c.description.Scope }

func (c *gatewayConnector) FetchScope(ctx context.Context) (scope string, isCurrent bool) {
	if c.description.Protocol == 0 {
		return "", false
	}
	scopeByName, err := fetchSummaries[string](ctx, c.client, GatewayScopesPath, []byte("{}"))
	if fetched, isStated := scopeByName[c.member.SourceName]; err == nil && isStated {
		c.fetchedScope.Store(&fetched)
		return fetched, true
	}
	return *cmp.Or(c.fetchedScope.Load(), &c.description.Scope), false
}

// Diagnose reports an entry that differs from the one that its gateway would print now.
func (c *gatewayConnector) Diagnose(ctx context.Context, _ []source.Connector) []source.Finding {
	if c.description.Protocol == 0 {
		return []source.Finding{{Message: "the entry has no key `upstream`, so searches of this source have no previous page or start time, " +
			"and manifests do not state its scope; upgrade the gateway, and " + reprintAdvice}}
	}
	current, err := c.fetchDescription(ctx)
	if err != nil {
		return []source.Finding{{IsFault: true, Message: fmt.Sprintf("the gateway does not describe its source: %v", err)}}
	}
	configured, _ := json.Marshal(NewGatewayDescribeReply(c.description, c.capabilities.Schema)) // It holds only plain data.
	if slices.Equal(configured, current) {
		return nil
	}
	if c.description.Protocol == earlierProtocol {
		current = editDescription(current, (*GatewayDescription).convertToEarlierProtocol)
	}
	if c.description.Settings == "" {
		current = editDescription(current, func(d *GatewayDescription) { d.Settings = "" })
	} else if !source.GatewayHashes(c.description.Settings).IsComplete() {
		current = editDescription(current, func(d *GatewayDescription) { d.Settings = string(source.GatewayHashes(d.Settings).GetEarlierPart()) })
	}
	if c.description.NullKeys == "" && !c.description.IsUnverified {
		current = removeContract(current)
	}
	if slices.Equal(removeLaterAdditions(configured), removeLaterAdditions(current)) ||
		slices.Equal(removeLaterAdditions(configured), removeOptionalMembers(current, c.description.Scope)) {
		return []source.Finding{{Message: "the entry lacks matches and settings that the gateway's release adds; once all nodes are upgraded, " + reprintAdvice}}
	}
	return []source.Finding{{IsFault: true, Message: "`fields` or `upstream` differs from the source behind the gateway; " + reprintAdvice}}
}

// removeOptionalMembers returns the GatewayDescribeReply in encoded without what an entry of an earlier release lacks, or nil if it is malformed.
func removeOptionalMembers(encoded []byte, configuredScope string) []byte {
	var reply GatewayDescribeReply
	if json.Unmarshal(encoded, &reply) != nil {
		return nil
	}
	description := &reply.Upstream
	description.MarkerPageSize, description.MaxFileMemoryBytes, description.FileLimit = 0, 0, nil
	description.removeLaterAdditions()
	// Releases up to 0.4.0 state no hash of an IMAP source's mailboxes, and do not sort its excluded folders.
	if slices.Equal(sortWords(mailboxListHashPattern.ReplaceAllString(description.Scope, "")), sortWords(configuredScope)) {
		description.Scope = configuredScope
	}
	encoded, _ = json.Marshal(reply) // It holds only plain data.
	return encoded
}

var mailboxListHashPattern = regexp.MustCompile(` \(list [0-9a-f]{8}\)`)

func sortWords(text string) []string { return slices.Sorted(strings.FieldsSeq(text)) }

// fetchDescription asks every replica, since a search would hide one that is down.
func (c *gatewayConnector) fetchDescription(ctx context.Context) (first []byte, _ error) {
	for index, current := range c.client.replicas {
		description, err := current.fetchDescription(ctx, c.member.SourceName)
		switch {
		case err != nil && len(c.client.replicas) > 1:
			return nil, fmt.Errorf("replica %s: %w", current.address.Host, err)
		case err != nil:
			return nil, err
		case index == 0:
			first = description
		case !bytes.Equal(description, first):
			return nil, fmt.Errorf("replica %s has other settings than %s", current.address.Host, c.client.replicas[0].address.Host)
		}
	}
	return first, nil
}

func (r *replica) fetchDescription(ctx context.Context, sourceName string) ([]byte, error) {
	response, err := r.post(ctx, r.address.JoinPath(sourceName, "describe"), identityHeader, []byte("{}"))
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := httpsource.BufferBody(response, maxDescriptionBytes, nil)
	return bytes.TrimSpace(body), err
}

// getNullKeys returns the declaration, or for an entry that a release without it printed, the default of its source.
func (d *GatewayDescription) getNullKeys() source.NullKeys {
	isNative := d.Scope == ""
	switch {
	case d.NullKeys != source.NullKeysByConnector:
		return d.NullKeys
	case d.ReversesTies: // PostgreSQL, OpenSearch or IMAP.
		return source.NullKeysFirst
	case d.MaySortNullsLast:
		return source.NullKeysUndeclared
	case isNative && d.RangeByOrdering[source.TimeField].StartPushdown == query.PushdownExact.String():
		return source.NullKeysImplied
	case isNative:
		return source.NullKeysUndeclared
	}
	return source.NullKeysByConnector
}
