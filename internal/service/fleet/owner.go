package fleet

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
	"github.com/fedsearch/fedsearch/internal/source"
)

// chunkBytes is the size from which the rows of a reply are sent before it has ended.
const chunkBytes = 64 << 10

// serveExchange answers one request of another node. The caller sends its error as the result. A panic fails only that request.
func (s *Source) serveExchange(ctx context.Context, exchange *link.Exchange) (err error) {
	defer func() {
		if recover() != nil {
			err = errInternal
		}
	}()
	var received request
	shared, err := s.fleet.longFilters.decodeRequest(ctx, exchange.Request[len(s.digest):], &received, &s.fleet.memory)
	if err != nil {
		return err
	}
	requestBytes, getMatcher := decodedFilterFactor*len(exchange.Request), plan.CompileOnce(received.Operation.Page.Residual)
	if shared != nil {
		defer s.fleet.longFilters.releaseResidual(shared)
		requestBytes, getMatcher = requestBytes-(decodedFilterFactor-1)*len(shared.encoding), shared.getMatcher
	}
	// A vote never waits, so a node without free memory gives it too.
	if received.Operation.Kind == operationRequestVote {
		sendResult(exchange, nil, &result{Vote: s.share.serveVote(received.Operation.Vote, exchange.GetLinkClosure())})
		return nil
	}
	memory := memoryAccount{budget: &s.fleet.memory}
	defer memory.releaseAll()
	if err := memory.Reserve(exchangeBytes + requestBytes); err != nil {
		return err
	}
	call := received.Call
	call.IsLocal = true
	if received.IsSpeculative {
		call.Needed = exchange.Signaled
	}

	switch asked := &received.Operation; asked.Kind {
	case operationAcquirePermit:
		return s.servePermit(ctx, exchange, call, asked.Rank)
	case operationClaimPool:
		sendResult(exchange, nil, &result{NeedsPool: s.pool.serveClaim(s.path.hasFailed())})
		return nil
	case operationRecordPage:
		s.policy.RecordPage(asked.FirstByteDelay)
		return nil
	case operationMeasureSilence:
		sendResult(exchange, nil, &result{Silence: s.policy.MeasureSilence(asked.RequestAge)})
		return nil
	case operationFetchHealth:
		sendResult(exchange, nil, &result{Health: s.ServeHealth(ctx), WindowBytes: s.policy.GetWindowBytes()})
		return nil
	case operationSiteRequest:
		return s.serveSiteRequest(ctx, exchange, asked, &memory)
	case operationOpenContent:
		return s.serveContent(ctx, exchange, call, asked, &memory)
	default:
		if !asked.IsRelayed {
			s.hasServed.Store(true)
		}
		return (&rowReply{source: s, exchange: exchange, operation: asked, getMatcher: getMatcher}).serve(ctx, call)
	}
}

// rowReply is one read of the owner's policy, whose rows go to another node.
//
// Its attempts run concurrently. Each buffers up to chunkBytes, so a hedge or a retry can replace it unseen until
// then. The first to fill a chunk or to succeed becomes the sender, and only its rows leave the node.
type rowReply struct {
	source     *Source
	exchange   *link.Exchange
	operation  *operation
	getMatcher func() *match.Matcher
	footprint  *replyFootprint
	// cancel receives the failure of the sender, which no other attempt can repair.
	cancel context.CancelCauseFunc

	// mutex keeps a chunk from following the result.
	mutex    sync.Mutex
	sender   *attempt
	hasEnded bool
}

// attempt is one request to the source.
type attempt struct {
	reply   *rowReply
	monitor source.Monitor
	memory  memoryAccount
	// isRelayed is true if this node's own path had failed at the start of the attempt.
	isRelayed bool
	encoder   rowEncoder
	// chunk is nil before the first row, so that a request that waits holds no buffer.
	chunk             *link.Buffer
	result            result
	largestChunkBytes int
}

func (r *rowReply) serve(ctx context.Context, call scheduler.Call) error {
	s := r.source
	r.footprint = &s.smallFootprint
	if call.ExpectedBytes >= scheduler.LargeReplyBytes {
		r.footprint = &s.largeFootprint
	}
	// The limits of a source bound its replies in flight, and its queue must not hold memory that is not in use.
	if !s.isExclusive() {
		release, err := s.fleet.memory.admit(ctx, call.IsBulk(), r.footprint.bytes.Load())
		if err != nil {
			return err
		}
		defer release()
	}

	var recorder profile.Source
	ctx, r.cancel = context.WithCancelCause(profile.NewContext(ctx, &recorder))
	defer r.cancel(nil)
	winner, err := scheduler.Execute(ctx, s.policy, call, r.runAttempt)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasEnded = true

	outcome := newErrorResult(err)
	var rows []byte
	switch senderErr := context.Cause(ctx); {
	case err == nil:
		outcome = &winner.result
		if winner.chunk != nil {
			defer winner.chunk.Release()
			rows = winner.chunk.Bytes
		}
	case senderErr != nil:
		outcome = newErrorResult(senderErr)
		if scheduler.IsTransient(senderErr) && (call.IsLastAttempt || s.policy.WithdrawRetry()) {
			outcome.Status = statusInterrupted
		}
	}
	outcome.Profile, outcome.IsCongested = recorder.GetTotals(), s.policy.IsCongested()
	sendResult(r.exchange, rows, outcome)
	return nil
}

func (r *rowReply) runAttempt(ctx context.Context) (*attempt, error) {
	if scheduler.IsRedirected(ctx) && r.interruptSender() {
		return nil, context.Canceled
	}
	a := &attempt{reply: r, monitor: source.GetMonitor(ctx), memory: memoryAccount{budget: &r.source.fleet.memory}, largestChunkBytes: smallChunkBytes}
	a.isRelayed = r.source.path.hasFailed()
	err := a.fetchRows(ctx)

	r.mutex.Lock()
	if r.sender == nil && err == nil {
		r.sender = a
	}
	isSender := r.sender == a
	isSuperseded := r.sender != nil && !isSender && !r.hasEnded
	r.mutex.Unlock()
	if isSender && err != nil && ctx.Err() == nil {
		r.cancel(err)
	}
	if isSuperseded {
		// The policy ends this context once the sender has ended.
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return a, err
}

// interruptSender ends a read that has timed out after some of its rows were sent, and reports whether any were. A redirected attempt
// cannot replace those, so the client repeats the read, unless another node has already tried.
func (r *rowReply) interruptSender() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sender == nil {
		return false
	}
	if !r.sender.isRelayed {
		r.source.path.setProbeTime(time.Now().Add(probeInterval))
	}
	detail := fmt.Sprintf("the source was silent for %v in the middle of a reply", r.source.policy.GetTimeout())
	r.cancel(&source.Error{Code: api.SourceTimeout, Detail: detail, Transient: !r.sender.isRelayed})
	return true
}

func (a *attempt) fetchRows(ctx context.Context) (err error) {
	defer a.memory.releaseAll()
	a.encoder = rowEncoder{matcher: source.NewRowMatcher(ctx, a.reply.getMatcher()), positionFields: a.reply.source.positionFields}
	var isUnverified bool
	asked := *a.reply.operation
	asked.Page.Memory = &a.memory
	asked.Page.IsUnverified = &isUnverified
	asked.Page.ReplyStreamFormat = new(source.StreamFormat)
	err = a.reply.source.fetchRows(ctx, &asked, &a.result, a.addRow)
	a.result.IsUnverified = a.result.IsUnverified || isUnverified
	a.result.StreamFormat |= *asked.Page.ReplyStreamFormat // Either a further hop or the connector has set it.
	if byteCount := a.memory.reservedBytes.Load(); err == nil || byteCount > a.reply.footprint.bytes.Load() {
		a.reply.footprint.add(byteCount)
	}
	return err
}

func (a *attempt) addRow(row *source.Row) error {
	if a.chunk == nil {
		a.chunk = link.NewBuffer()
	}
	rowBytes := len(row.JSON) + len(row.Cursor) + len(row.Locator)
	if len(a.chunk.Bytes)+rowBytes > a.largestChunkBytes {
		neededBytes := chunkBytes + rowBytes*5/4
		if err := a.memory.Reserve(neededBytes - a.largestChunkBytes); err != nil {
			return err
		}
		a.chunk.Bytes = slices.Grow(a.chunk.Bytes, neededBytes-len(a.chunk.Bytes))
		a.largestChunkBytes = neededBytes
	}
	a.chunk.Bytes = a.encoder.appendRow(a.chunk.Bytes, row)
	if err := a.encoder.matcher.Err(); err != nil {
		return err
	}
	if len(a.chunk.Bytes) >= chunkBytes {
		a.sendChunk()
		a.chunk.Bytes = a.chunk.Bytes[:0]
	}
	return nil
}

// sendChunk drops the rows of an attempt that is not the sender, or that outlives the read as the breaker's probe.
func (a *attempt) sendChunk() {
	resumeTimeout := a.monitor.SuspendTimeout() // A client that reads slowly is no silence of the source.
	defer resumeTimeout()
	r := a.reply
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.sender == nil {
		r.sender = a
	}
	if r.sender == a && !r.hasEnded {
		r.exchange.Send(a.chunk.Bytes, false)
	}
}
