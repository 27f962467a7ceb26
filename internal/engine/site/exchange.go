package site

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxRetryCount bounds the requests for the remainder of a reply that was cut, or for which the gateway had no memory.
	maxRetryCount = 3
	// overloadDelay precedes the first retry at a gateway without memory, and doubles.
	overloadDelay = 100 * time.Millisecond
)

var errAbandoned = errors.New("no reader takes the rest of the reply")

// exchange is one request and its reply.
type exchange struct {
	request Request
	// streams is parallel to request.Streams.
	streams   []openStream
	openCount int
	sendTime  time.Time
	// isAnswered is true once a frame has arrived.
	canRetry, isAnswered bool
	// retried lists the readers that need another request. isOverloaded is true if it must wait.
	retried      []*Reader
	isOverloaded bool
	// hasDroppedStream is true if frames arrive that no reader takes.
	hasDroppedStream bool
}

type openStream struct {
	// reader is nil once the stream has ended.
	reader     *Reader
	batchCount int
	replayed   replayedStream
	span       profile.Span
	// work is zero until the gateway has ended the stream.
	work profile.Totals
}

// endSpan records the work at the site as one round trip, since the others take place on a local network.
func (s *openStream) endSpan() {
	work := s.work
	work.RequestCount, work.RoundTripCount, work.ByteCount = max(work.RequestCount, 1), 1, max(work.ByteCount, 0)
	s.span.EndSequence(work)
}

// serveReaders sends the demands of readers, which belong to one site, until each has ended or failed.
func serveReaders(ctx context.Context, template Request, readers []*Reader) {
	for retryCount := 0; len(readers) > 0; retryCount++ {
		x := &exchange{request: template, canRetry: retryCount < maxRetryCount, openCount: len(readers)}
		for _, reader := range readers {
			x.streams = append(x.streams, openStream{reader: reader, span: reader.options.Profile.StartRequest()})
		}
		member := readers[0].member
		member.Throttle.startRequest(template.Rank)
		err := x.execute(ctx, member)
		member.Throttle.endRequest(template.Rank, isSiteRefusal(err))
		for index := range x.streams {
			x.finishStream(ctx, index, err)
		}
		if readers = x.retried; x.isOverloaded {
			delay := overloadDelay << retryCount
			_ = sleep.For(ctx, delay/2+rand.N(delay)) // The next request reports the end of ctx.
		}
	}
}

// isSiteRefusal reports whether err says that the site as a whole is overloaded.
func isSiteRefusal(err error) bool {
	failure, isFailure := errors.AsType[*source.Error](err)
	return isFailure && source.IsGatewayOverload(failure.Code, failure.Detail) && !strings.Contains(failure.Detail, source.CostlySourcePrefix)
}

// refuseReaders fails the demands of readers as a saturated gateway would.
func refuseReaders(readers []*Reader) {
	for _, reader := range readers {
		reader.finishRequest(source.Errorf(api.SourceRateLimited, "gateway: "+source.GatewaySaturationDetail))
	}
}

// execute returns the failure of the streams that it leaves open.
func (x *exchange) execute(ctx context.Context, member *Member) (err error) {
	defer stream.RecoverPanic(&err)
	x.request.Timeout = member.Timeout
	filters := filterTable{request: &x.request}
	for _, open := range x.streams {
		options := &open.reader.options
		options.Account.CountRequest()
		x.request.NeedsScopes = x.request.NeedsScopes || options.Definition.ScopeLog != nil
		x.request.Streams = append(x.request.Streams, open.reader.buildStream(filters.add(options.Definition, open.reader.member)))
	}
	x.sendTime = time.Now()
	client := member.Client
	if relay, hasPeers := source.As[Relay](x.streams[0].reader.options.Definition.Connector); hasPeers {
		client = relayedClient{relay: relay, direct: client}
	}
	return x.replayRequest(ctx, client, x.send(ctx, client, &x.request))
}

type relayedClient struct {
	relay  Relay
	direct Client
}

func (c relayedClient) Execute(ctx context.Context, request *Request, yield func(*Frame) error) error {
	return c.relay.ExecuteSiteRequest(ctx, c.direct, request, yield)
}

func (x *exchange) send(ctx context.Context, client Client, request *Request) error {
	if err := client.Execute(ctx, request, x.acceptFrame); err != nil {
		return err
	}
	return &source.Error{Code: api.SourceInvalidResponse, Detail: "the gateway's reply ends before its stream", Transient: true}
}

func (x *exchange) acceptFrame(frame *Frame) error {
	x.isAnswered = true
	open := &x.streams[frame.StreamIndex]
	if open.reader == nil {
		return nil
	}
	if frame.End != nil {
		open.work = frame.End.Work
	}
	var err error
	if open.replayed.skipCount > 0 {
		err = open.replayed.skipBatch(frame, &open.reader.start)
	} else if frame.Batch != nil {
		if open.batchCount == 0 {
			open.reader.reportOutcome(time.Since(x.sendTime), frame.Batch.RowCount > 0, nil)
		}
		open.batchCount++
		err = open.reader.acceptBatch(frame)
	}
	switch {
	case err != nil:
		x.hasDroppedStream = x.hasDroppedStream || frame.End == nil
	case frame.End == nil:
		return nil
	case frame.End.Failure != nil:
		err = frame.End.Failure.ToError()
	case open.batchCount == 0: // The reader would ask again without end.
		err = source.Errorf(api.SourceInvalidResponse, "the gateway ended a stream without a batch")
	}
	x.finishStream(context.Background(), frame.StreamIndex, err)
	if x.openCount == 0 && x.hasDroppedStream {
		return errAbandoned
	}
	return nil
}

// finishStream ends the stream at index with err, which may be nil, or lists it for another request.
func (x *exchange) finishStream(ctx context.Context, index int, err error) {
	reader := x.streams[index].reader
	if reader == nil {
		return
	}
	x.streams[index].reader = nil
	x.streams[index].endSpan()
	x.openCount--
	failure, isFailure := errors.AsType[*source.Error](err)
	switch {
	case ctx.Err() != nil:
		err = ctx.Err()
	case !isFailure:
	case x.canRetry && x.isRetryable(failure) && reader.progress.CountMissingRows(&reader.demand) > 0:
		x.retried = append(x.retried, reader)
		x.isOverloaded = x.isOverloaded || !failure.Transient
		reader.signal()
		return
	default:
		reader.reportOutcome(time.Since(x.sendTime), false, failure)
	}
	reader.finishRequest(err)
}

// isRetryable is false for the refusal of a whole request, which the Client has already repeated, and for a page that a gateway behind
// this one has shed.
func (x *exchange) isRetryable(failure *source.Error) bool {
	if x.request.Rank > 0 && failure.IsGatewaySaturation() {
		return false
	}
	return failure.Transient || x.isAnswered && source.IsGatewayOverload(failure.Code, failure.Detail)
}
