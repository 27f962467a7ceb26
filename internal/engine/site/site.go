// Package site defines the request by which a node reads all the sources of one gateway in one round trip.
//
// The gateway runs an iterator.Iterator for each stream to the end of its demands, and streams the batches back. The node
// does not verify them again. Grants, failures and the audit log name sources, so a request lists only those that its
// caller may read. journal/decisions/iterator-interfaces.md gives the reasons.
package site

import (
	"context"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Client reaches the replicas of one site. It is safe for concurrent use.
type Client interface {
	// Execute calls yield for each frame of the reply, in order, and returns the first error of yield unchanged. Any other
	// error is the failure of the streams that have had no Frame.End. Equal requests get equal frames for each stream, so
	// a client may hedge, retry on another replica, and drop the frames that it has already yielded.
	Execute(ctx context.Context, request *Request, yield func(*Frame) error) error
}

// Request holds the demands of one flush.
type Request struct {
	// CallerID and IsBulk place the reads in the queues of the sources.
	CallerID string
	IsBulk   bool
	// Filters holds each distinct filter once, as query.Filter.AppendJSON writes it.
	Filters []string
	// OmitsContent reduces each match to its time, for a count.
	OmitsContent bool
	// NeedsScopes asks for StreamEnd.Scope, for an export.
	NeedsScopes bool
	// MergedMatchCount, if positive, lets the gateway merge the streams by key, and then by their order in Streams. It
	// sends the first matches up to this count, and ends the other streams early with their lower bounds.
	MergedMatchCount int
	Streams          []Stream
}

// Stream is one source's part of a Request.
type Stream struct {
	// SourceName is the name in the gateway's configuration.
	SourceName  string
	FilterIndex int
	Order       source.Order
	Start       iterator.Start
	// Demands are served in order. Their counts start at Start.
	Demands []iterator.Demand
	// Locators, if not empty, replaces Start and Demands, as in source.PageRequest.
	Locators []string
	// MaxReplyCount ends the stream after that many replies of the source, so that no clock has to.
	MaxReplyCount int
	// MaxContinuationBytes is the space that the token has for the Position and the Hint of a continuation together.
	MaxContinuationBytes int
	Pins                 Pins
}

// Pins holds what the first page has fixed. A gateway whose source no longer agrees reports source_reconfigured.
type Pins struct {
	// StreamFormat is zero until a reply has stated it.
	StreamFormat source.StreamFormat
	KeyRules     source.KeyRules
	// The limits are those of source.PageRequest.
	MaxFileMemoryBytes, MaxFileBytes, MaxTextBytes int
}

// Frame is one element of a reply. The frames of different streams may come in any order. One with neither Batch nor End
// is a heartbeat, which shows that the stream's source is making progress.
type Frame struct {
	StreamIndex int
	// Batch has no Resumer on the wire. Checkpoints stands for it.
	Batch       *iterator.Batch
	Checkpoints iterator.Checkpoints
	// End makes this the last frame of its stream. A reply that lacks it was cut off.
	End *StreamEnd
}

// StreamEnd follows the batches of a stream.
type StreamEnd struct {
	StreamFormat source.StreamFormat
	Scope        string
	// RequestCount counts the requests that the source received.
	RequestCount int
	// Failure, if set, is why the demands were not served. The earlier batches stay valid.
	Failure *Failure
}

// Failure is a source.Error on the wire.
type Failure struct {
	Code                    api.SourceCode
	Detail                  string
	RetryAfter              time.Duration
	IsAuthenticationFailure bool
}
