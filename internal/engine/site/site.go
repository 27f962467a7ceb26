// Package site reads all the sources of one gateway in one round trip. It defines the protocol, and the node's side of it.
//
// The gateway runs a stream.Reader for each stream to the end of its demand, and sends the batches back as they are ready.
// The node does not verify them again. Grants, failures and the audit log name sources, so a request lists only those that
// its caller may read. journal/decisions/site-request.md gives the reasons.
package site

import (
	"context"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// Path is the last element of the endpoint's URL. No source can have this name.
	Path = "_site"
	// HeartbeatInterval bounds the time between two frames of a reply.
	HeartbeatInterval = 200 * time.Millisecond
)

// Client reaches the replicas of one site. It is safe for concurrent use.
type Client interface {
	// Execute calls yield for each frame of the reply but the heartbeats, and returns the first error of yield unchanged.
	// Any other error is the failure of the streams that have had no Frame.End. If that is Transient, the reply was cut,
	// and a request for the remainder may succeed.
	Execute(ctx context.Context, request *Request, yield func(*Frame) error) error
}

type openTimeoutKey struct{}

// WithOpenTimeout returns a context with which Client.Execute fails with a timeout unless the reply begins within timeout. Zero has no effect.
func WithOpenTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, openTimeoutKey{}, timeout)
}

// GetOpenTimeout returns the argument of WithOpenTimeout, or zero.
func GetOpenTimeout(ctx context.Context) time.Duration {
	timeout, _ := ctx.Value(openTimeoutKey{}).(time.Duration)
	return timeout
}

// Relay is implemented by a wrapper of a Connector whose process has peers.
type Relay interface {
	// ExecuteSiteRequest is client.Execute, through a peer if this process cannot reach the site.
	ExecuteSiteRequest(ctx context.Context, client Client, request *Request, yield func(*Frame) error) error
}

// Member is a source of a site.
type Member struct {
	// Client is equal for the sources that share a request.
	Client Client
	// Throttle belongs to Client. It may be nil.
	Throttle *Throttle
	// SourceName is the name in the gateway's configuration.
	SourceName string
	// Overlay is nil if the node's entry adds no field.
	Overlay *Overlay
	// Timeout is the node's source_timeout.
	Timeout time.Duration
	// HasDescription is true if the entry states the pushdown of the source, and CanCount unless it turns counts off.
	HasDescription, CanCount bool
}

// Connector is implemented by the connector of a source behind a gateway.
type Connector interface {
	// GetMember is constant for the life of the connector.
	GetMember() *Member
}

// Request holds the demands of one flush.
type Request struct {
	// CallerHash stands for the user in the queues of the sources.
	CallerHash      uint64
	AllowIncomplete bool
	// Rank is equal at all sites of a page. A saturated gateway refuses the highest first, and the node does not repeat the request unless
	// Rank is zero.
	Rank uint64
	// Timeout, if positive, bounds the silence of a source, as the gateway's own source_timeout does.
	Timeout time.Duration
	// PageLatency is the usual time to the slowest site that the flush asks, and Latency that to this one. Either is zero if unknown.
	PageLatency, Latency time.Duration
	// NeedsScopes asks for Frame.Scopes, for an export.
	NeedsScopes bool
	// AcceptsCompression lets the gateway compress frames.
	AcceptsCompression bool
	// Queries and Filters hold each distinct value once.
	Queries []query.Serialized
	Filters []Filter
	Streams []Stream
}

// Filter holds what the first page has pinned about a source's filter. The gateway binds it as the node does, whatever its own file says by now.
type Filter struct {
	// QueryNumber is an index into Request.Queries plus one, or zero if the filter accepts every row.
	QueryNumber int
	// SourceName is the node's name of one of the sources with this filter.
	SourceName   string
	PinnedSchema query.Schema
	// IsSchemaAssumed is true if PinnedSchema may come from an entry that does not describe its source. The fields of the source then decide
	// what is pushed and what is lenient. Otherwise the gateway refuses a source with a weaker pushdown.
	IsSchemaAssumed bool
	// HasGrammar1 is true for a walk of token format 1, in which no predicate is lenient.
	HasGrammar1 bool
}

// Overlay holds the fields that the node's entry adds to those of the gateway's.
type Overlay struct {
	Constants, Aliases []NamedValue
	Participants       []string
}

// NamedValue is one element of a mapping.
type NamedValue struct{ Name, Value string }

// Stream is one source's part of a Request.
type Stream struct {
	SourceName  string
	FilterIndex int
	// Conditions is a further conjunct of the filter, such as a range of keys.
	Conditions query.Filter
	// Overlays apply in this order. There are several if gateways are nested.
	Overlays []Overlay
	// Method and Window are those of the node's plan. The gateway reads the source by another method if the node's
	// entry does not describe it.
	Method iterator.Method
	Window int
	Start  iterator.Start
	// Demand counts from Start. The gateway may end the stream earlier, by counts, and the node then asks for the remainder.
	Demand iterator.Demand
	// ReceivedBatchCount counts the batches that the node has from a reply that was cut. The gateway omits their matches.
	ReceivedBatchCount int
	// Locators, if not empty, replaces Start and Demand, as in source.PageRequest.
	Locators []string
	// CountMode, unless it is zero, asks for Frame.HitCount in place of rows.
	CountMode CountMode
	// OmitsContent is that of stream.Definition.
	OmitsContent      bool
	ReadsSequentially bool
	Class             scheduler.Class
	HasTimedOut       bool
	// MaxRetainedBytes bounds the matches of one batch, and in an export those of the whole stream.
	MaxRetainedBytes int
	// MaxContinuationBytes is the space that the token has for the Position and the Hint of a continuation together.
	MaxContinuationBytes int
	// StreamFormat is zero until a reply has stated it. A gateway whose source no longer has that format, or no longer
	// allows Rules, reports source_reconfigured.
	StreamFormat source.StreamFormat
	// NeedsAcceptedFormats asks for Frame.AcceptedFormats. A gateway that relays a stream holds only a hash of its StreamFormat.
	NeedsAcceptedFormats bool
	// GatewaySettings is that of stream.Definition. The gateway reports source_reconfigured if it has others.
	GatewaySettings string
	stream.Rules
}

// hasMatchCheckpoints reports whether the batches of s have a checkpoint after each match. A count consumes whole batches.
func (s *Stream) hasMatchCheckpoints() bool { return !s.OmitsContent && len(s.Locators) == 0 }

// HasOrderedKeys reports whether the keys of the matches of s must ascend within one reply.
func (s *Stream) HasOrderedKeys() bool {
	return s.Method.Order != source.OrderSource && len(s.Locators) == 0
}

// Frame is one element of a reply. The frames of different streams may come in any order. One with neither Batch nor End
// is a heartbeat.
type Frame struct {
	StreamIndex int
	// Batch has no Resumer on the wire. Checkpoints stands for it.
	Batch       *iterator.Batch
	Checkpoints iterator.Checkpoints
	// StreamFormat and Scopes are those in which Batch was read.
	StreamFormat source.StreamFormat
	Scopes       []string
	// AcceptedFormats lists the values of Stream.StreamFormat with which the gateway would have sent Batch too.
	AcceptedFormats []source.StreamFormat
	// HitCount answers Stream.CountMode, beside an empty last batch. It is nil if the source has no cheap way to count.
	HitCount *api.HitCount
	// End makes this the last frame of its stream. A reply that lacks it was cut off.
	End *StreamEnd
}

// StreamEnd follows the batches of a stream.
type StreamEnd struct {
	// Failure, if set, is why the demand was not served. The earlier batches stay valid.
	Failure *Failure
	// Work is that of the gateway at the source, for the profile of the page.
	Work profile.Totals
}

// Failure is a source.Error on the wire.
type Failure struct {
	Code                    api.SourceCode
	Detail                  string
	RetryAfter              time.Duration
	IsAuthenticationFailure bool
	IsResultCap             bool
}

// ToError returns f as the node reports it.
func (f *Failure) ToError() *source.Error {
	return &source.Error{
		Code: f.Code, Detail: "gateway: " + f.Detail, RetryAfter: f.RetryAfter, IsAuthenticationFailure: f.IsAuthenticationFailure,
		IsResultCap: f.IsResultCap,
	}
}
