package fleet

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/internal/base/structcodec"
	"github.com/fedsearch/fedsearch/internal/engine/plan"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/policy"
)

// chunkBytes is the size from which the rows of a reply are sent before it has ended.
const chunkBytes = 64 << 10

// serveExchange answers one request as the source's owner.
func (s *Source) serveExchange(ctx context.Context, exchange *link.Exchange) {
	var urgency priority
	asked := new(operation)
	encoded, err := structcodec.Decode(exchange.Request[len(s.digest):], &urgency)
	if err == nil {
		_, err = structcodec.Decode(encoded, asked)
	}
	memory := memoryAccount{budget: &s.fleet.memory}
	defer memory.releaseAll()
	if err == nil {
		err = memory.Reserve(exchangeBytes + 4*len(encoded))
	}
	if err != nil {
		sendResult(exchange, nil, newErrorResult(err))
		return
	}
	if !asked.IsCrossCheck {
		if referral := s.isolation.buildReferral(exchange.IsLocal); referral != nil {
			if asked.Kind != operationOpenContent {
				s.startCrossCheck(asked, true)
			}
			sendResult(exchange, nil, referral)
			return
		}
		if s.load.addRequest(); asked.Kind == operationFetchPage && !asked.IsBulk {
			s.isolation.lastPage.Store(asked)
		}
	}
	call := policy.Call{
		Caller: urgency.Caller, Slack: urgency.Slack, AllowIncomplete: asked.AllowIncomplete, HasTimedOut: asked.IsSuspect,
	}
	if asked.IsBulk {
		call.Class = policy.ClassScan
	}
	switch {
	case asked.Kind == operationOpenContent:
		s.serveContent(ctx, exchange, call, asked.RecordID)
	case s.isExclusive:
		s.serveShared(ctx, exchange, call, asked, string(encoded), urgency.IsSpeculative)
	default:
		(&flight{source: s, operation: asked, members: []*link.Exchange{exchange}}).run(ctx, call)
	}
}

// flight is one call of the owner's policy, whose reply goes to each of its members.
//
// Its attempts run concurrently. Each buffers up to chunkBytes, so a hedge or a retry can replace it unseen until
// then. The first to fill a chunk or to end becomes the sender, and only its rows leave the node.
type flight struct {
	source    *Source
	operation *operation
	// onStart, if set, is called before each attempt. members does not change after it.
	onStart func()
	members []*link.Exchange
	matcher *match.Matcher
	cancel  context.CancelFunc

	mutex  sync.Mutex
	sender *attempt
	// senderErr is the failure of the sender, which no other attempt can repair.
	senderErr error
	hasEnded  bool
}

// attempt is one request to the source.
type attempt struct {
	flight  *flight
	encoder rowEncoder
	memory  memoryAccount
	// chunk is nil before the first row, so that a request that waits holds no buffer.
	chunk                       *link.Buffer
	result                      result
	rowBytes, largestChunkBytes int
}

func (f *flight) run(ctx context.Context, call policy.Call) {
	ctx, f.cancel = context.WithCancel(ctx)
	defer f.cancel()
	f.matcher = plan.CompileOnce(f.operation.Page.Residual)()
	winner, err := f.execute(ctx, call)

	f.mutex.Lock()
	f.hasEnded = true
	senderErr := f.senderErr
	f.mutex.Unlock()
	var outcome *result
	var rows []byte
	var mayBeIsolated bool
	switch {
	case err == nil:
		f.source.isolation.recordSuccess()
		if outcome = &winner.result; winner.chunk != nil {
			defer winner.chunk.Release()
			rows = winner.chunk.Bytes
		}
	case senderErr != nil:
		if outcome = newErrorResult(senderErr); policy.IsTransient(senderErr) {
			outcome.Status = statusInterrupted
		}
	case ctx.Err() != nil:
		return
	default:
		outcome, mayBeIsolated = newErrorResult(err), f.source.waitForVerdict(ctx, f.operation, err)
	}
	outcome.OwnerCount, outcome.IsBusy = f.source.load.getOwnerCount(), f.source.load.isBusy.Load()
	if f.onStart != nil {
		f.onStart()
	}
	for _, member := range f.members {
		if referral := f.source.isolation.buildReferral(member.IsLocal); mayBeIsolated && referral != nil {
			sendResult(member, nil, referral)
		} else {
			sendResult(member, rows, outcome)
		}
	}
}

func (f *flight) selectFootprint() *replyFootprint {
	if f.operation.IsBulk {
		return &f.source.bulkFootprint
	}
	return &f.source.cheapFootprint
}

func (f *flight) execute(ctx context.Context, call policy.Call) (*attempt, error) {
	// The limits of a source bound its replies in flight, and its queue must not hold memory that is not in use.
	if !f.source.isExclusive {
		release, err := f.source.fleet.memory.admit(ctx, f.selectFootprint().bytes.Load())
		if err != nil {
			return nil, err
		}
		defer release()
	}
	return policy.Execute(ctx, f.source.policy, call, f.runAttempt)
}

func (f *flight) runAttempt(ctx context.Context) (*attempt, error) {
	if f.onStart != nil {
		f.onStart()
	}
	a := &attempt{
		flight: f, encoder: rowEncoder{matcher: f.matcher, keptFields: f.source.positionFields},
		memory: memoryAccount{budget: &f.source.fleet.memory}, largestChunkBytes: smallChunkBytes,
	}
	err := a.callConnector(ctx)
	if byteCount := a.memory.reservedBytes.Load(); err == nil || byteCount > f.selectFootprint().bytes.Load() {
		f.selectFootprint().add(byteCount)
	}
	a.memory.releaseAll()
	if !f.operation.IsCrossCheck {
		f.source.load.addRows(a.rowBytes)
	}

	f.mutex.Lock()
	if f.sender == nil && err == nil {
		f.sender = a
	}
	isSender, hasEnded := f.sender == a, f.hasEnded
	hasSenderFailed := isSender && err != nil && ctx.Err() == nil
	if hasSenderFailed {
		f.senderErr = err
	}
	isSuperseded := f.sender != nil && !isSender
	f.mutex.Unlock()
	if hasSenderFailed {
		f.cancel()
	}
	if isSuperseded && !hasEnded {
		// The policy ends this context once the sender has succeeded.
		<-ctx.Done()
		return nil, ctx.Err()
	}
	return a, err
}

// callConnector turns a panic into an error, so that a reply that trips a parser fails one request and not the node.
func (a *attempt) callConnector(ctx context.Context) (err error) {
	defer func() {
		if recover() != nil {
			err = errInternal
		}
	}()
	connector, asked := a.flight.source.inner, a.flight.operation
	counter, canCount := source.As[source.Counter](connector)
	reader, canRead := source.As[source.RecordReader](connector)
	switch {
	case asked.Kind == operationFetchPage:
		request := asked.Page
		request.Memory, request.IsRecovering = &a.memory, &a.result.IsRecovering
		a.result.Next, err = connector.FetchPage(ctx, request, a.addRow)
	case asked.Kind == operationCountRows && canCount:
		a.result.Hits, err = counter.CountRows(ctx, asked.Page.Filter)
	case asked.Kind == operationFetchRecord && canRead:
		err = reader.FetchRecord(ctx, asked.RecordID, a.addRow)
	default:
		err = errors.ErrUnsupported
	}
	return err
}

func (a *attempt) addRow(row *source.Row) error {
	if a.chunk == nil {
		a.chunk = link.NewBuffer()
	}
	if neededBytes := len(a.chunk.Bytes) + len(row.JSON) + len(row.Cursor); neededBytes > a.largestChunkBytes {
		neededBytes = chunkBytes + (len(row.JSON)+len(row.Cursor))*5/4
		if err := a.memory.Reserve(neededBytes - a.largestChunkBytes); err != nil {
			return err
		}
		a.chunk.Bytes, a.largestChunkBytes = slices.Grow(a.chunk.Bytes, neededBytes-len(a.chunk.Bytes)), neededBytes
	}
	a.rowBytes += len(row.JSON)
	if a.chunk.Bytes = a.encoder.appendRow(a.chunk.Bytes, row); len(a.chunk.Bytes) >= chunkBytes {
		a.flight.sendChunk(a)
		a.chunk.Bytes = a.chunk.Bytes[:0]
	}
	return nil
}

// sendChunk drops the rows of an attempt that is not the sender, or that outlives the flight as the breaker's probe.
// The mutex keeps a chunk from following the result.
func (f *flight) sendChunk(a *attempt) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.sender == nil {
		f.sender = a
	}
	if f.sender == a && !f.hasEnded {
		for _, member := range f.members {
			member.Send(a.chunk.Bytes, false)
		}
	}
}
