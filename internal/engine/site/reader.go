package site

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

// batchOverheadBytes is the memory of an empty batch, and checkpointOverheadBytes that of a checkpoint besides its text.
const batchOverheadBytes, checkpointOverheadBytes = 256, 56

// BatchSource is a stream.Reader or a Reader.
type BatchSource interface {
	CountMissingRows(demand iterator.Demand) int64
	EstimateNextRows(demand iterator.Demand) int64
	// Next returns a nil batch if the request in flight has ended, and demand needs no other.
	Next(ctx context.Context, demand iterator.Demand) (*iterator.Batch, error)
}

// Account is the part of a stream.Transport that a Reader needs. It is safe for concurrent use.
type Account interface {
	// Reserve is called for each batch. After an error the rest of the reply is dropped, and can be asked for again.
	Reserve(byteCount int) error
	LimitRetainedBytes(byteCount int) int
	// CountRequest is called for each request that holds the stream.
	CountRequest()
}

// ReaderOptions describes one stream of a source behind a gateway.
type ReaderOptions struct {
	Definition *stream.Definition
	Start      iterator.Start
	Account    Account
	// Waker is set for a reader that is used by Poll instead of Next.
	Waker stream.Waker
	// Profile, if set, records each request.
	Profile *profile.Source
	// Policy, if set, receives the latency of each request.
	Policy      *scheduler.Policy
	Class       scheduler.Class
	HasTimedOut bool
	// Locators replaces Start and the demands. The stream has one batch.
	Locators []string
	// CountMode is that of Stream.
	CountMode CountMode
	// Overlays apply after that of the member.
	Overlays []Overlay
	// NeedsAcceptedFormats is that of Stream.
	NeedsAcceptedFormats bool
}

type readerState uint8

const (
	stateIdle readerState = iota
	// statePending waits for a flush, and stateOpen for the frames of a request.
	statePending
	stateOpen
)

// Reader reads consecutive batches of one source through its gateway. Each demand is one stream of a request, which starts at
// the checkpoint that ends the last batch. So the batches do not depend on when a request is sent, or with which others.
type Reader struct {
	options    ReaderOptions
	member     *Member
	dispatcher *Dispatcher
	// updated is nil with a Waker. isAwaited is true while that is owed a call.
	updated   chan struct{}
	isAwaited atomic.Bool

	// Dispatcher.mutex guards the remaining fields.
	state   readerState
	demand  iterator.Demand
	batches []*iterator.Batch
	// err follows batches.
	err error
	// start and progress follow the batches that have arrived.
	start    iterator.Start
	progress iterator.Progress
	// acceptedFormats is that of the last frame that had any.
	acceptedFormats []source.StreamFormat
	hitCount        *api.HitCount
}

// FindMember returns the site of connector, or nil if it is read directly.
func FindMember(connector source.Connector) *Member {
	if remote, isRemote := source.As[Connector](connector); isRemote {
		return remote.GetMember()
	}
	return nil
}

// NewReader returns a reader of a source for which FindMember is not nil.
func (d *Dispatcher) NewReader(options ReaderOptions) *Reader {
	return d.newMemberReader(FindMember(options.Definition.Connector), options)
}

func (d *Dispatcher) newMemberReader(member *Member, options ReaderOptions) *Reader {
	created := &Reader{options: options, member: member, dispatcher: d, start: options.Start}
	if options.Waker == nil {
		created.updated = make(chan struct{}, 1)
	} else {
		d.wakeAtEnd(created)
	}
	return created
}

// CountMissingRows returns how many more rows demand asks for. It is positive for as long as a request has more to deliver.
func (r *Reader) CountMissingRows(demand iterator.Demand) int64 {
	r.dispatcher.mutex.Lock()
	defer r.dispatcher.mutex.Unlock()
	missingCount := r.progress.CountMissingRows(&demand)
	if r.isBusy() {
		return max(missingCount, 1)
	}
	return missingCount
}

func (r *Reader) isBusy() bool { return r.state != stateIdle || len(r.batches) > 0 || r.err != nil }

// EstimateNextRows returns about how many rows the next call of Next asks for.
func (r *Reader) EstimateNextRows(demand iterator.Demand) int64 {
	return r.options.Definition.EstimateRows(r.CountMissingRows(demand))
}

// Prepare adds demand to the next flush, unless an earlier request has more to deliver.
func (r *Reader) Prepare(demand iterator.Demand, class scheduler.Class) {
	r.dispatcher.mutex.Lock()
	defer r.dispatcher.mutex.Unlock()
	if !r.isBusy() {
		r.options.Class = class
		r.enqueue(demand)
	}
}

func (r *Reader) enqueue(demand iterator.Demand) {
	if r.progress.CountMissingRows(&demand) > 0 {
		r.state, r.demand = statePending, demand
		r.dispatcher.addPending(r)
	}
}

// IsPending reports whether the reader waits for a flush.
func (r *Reader) IsPending() bool {
	r.dispatcher.mutex.Lock()
	defer r.dispatcher.mutex.Unlock()
	return r.state == statePending
}

// ListAcceptedFormats returns the latest Frame.AcceptedFormats.
func (r *Reader) ListAcceptedFormats() []source.StreamFormat {
	r.dispatcher.mutex.Lock()
	defer r.dispatcher.mutex.Unlock()
	return r.acceptedFormats
}

// Next returns the next batch, whose ByteCount the caller releases. A *source.Error is final. After any other error the call
// can be repeated. Unless the Dispatcher flushes by itself, Next sends nothing: Prepare and a flush precede it.
func (r *Reader) Next(ctx context.Context, demand iterator.Demand) (*iterator.Batch, error) {
	for {
		if batch, err := r.Poll(ctx, demand); !errors.Is(err, stream.ErrPending) {
			return batch, err
		}
		select {
		case <-r.updated:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// Poll is Next that returns stream.ErrPending instead of waiting. With a Waker, ctx must end with that of the Dispatcher.
func (r *Reader) Poll(ctx context.Context, demand iterator.Demand) (*iterator.Batch, error) {
	r.dispatcher.mutex.Lock()
	defer r.dispatcher.mutex.Unlock()
	if len(r.batches) == 0 && r.err == nil {
		if r.state == stateIdle && r.dispatcher.options.Linger > 0 {
			r.enqueue(demand)
		}
		if r.state == stateIdle {
			return nil, nil //nolint:nilnil // BatchSource defines this result.
		}
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		r.isAwaited.Store(true)
		return nil, stream.ErrPending
	}
	if len(r.batches) == 0 {
		err := r.err
		if _, isFinal := errors.AsType[*source.Error](err); !isFinal {
			r.err = nil
		}
		return nil, err
	}
	batch := r.batches[0]
	r.batches[0], r.batches = nil, r.batches[1:]
	return batch, nil
}

// buildStream returns the stream that serves the remainder of the demand. It requires stateOpen.
func (r *Reader) buildStream(filterIndex int, conditions query.Filter) Stream {
	definition, demand := r.options.Definition, r.demand
	demand.MinRowCount -= r.progress.RowCount
	demand.MaxRowCount -= r.progress.RowCount
	demand.ExpectedRowCount = max(demand.ExpectedRowCount-r.progress.RowCount, 0)
	demand.MinMatchCount -= r.progress.MatchCount
	if r.progress.RowCount > 0 { // Which streams share the request for a remainder depends on timing.
		demand.Goal, demand.PageLimit = iterator.Goal{}, iterator.PageLimit{}
	}
	built := Stream{
		SourceName: r.member.SourceName, FilterIndex: filterIndex, Conditions: conditions, Overlays: r.options.Overlays,
		Method: definition.Method, Window: definition.Window, Start: r.start, Demand: demand, Locators: r.options.Locators,
		OmitsContent: definition.OmitsContent, ReadsSequentially: definition.Capabilities.ReadsSequentially,
		CountMode: r.options.CountMode, Class: r.options.Class, HasTimedOut: r.options.HasTimedOut, Rules: definition.Rules,
		NeedsAcceptedFormats: r.options.NeedsAcceptedFormats,
		MaxRetainedBytes:     r.options.Account.LimitRetainedBytes(definition.GetMaxRetainedBytes()),
		MaxContinuationBytes: definition.MaxContinuationBytes, GatewaySettings: definition.GatewaySettings,
	}
	if r.member.Overlay != nil {
		built.Overlays = append([]Overlay{*r.member.Overlay}, built.Overlays...)
	}
	if definition.FormatPin != nil {
		built.StreamFormat = definition.FormatPin.Load()
	}
	return built
}

// acceptBatch queues the batch of frame. After an error the stream has ended, and lacks that batch.
func (r *Reader) acceptBatch(frame *Frame) error {
	definition, batch := r.options.Definition, frame.Batch
	if definition.FormatPin != nil && len(r.options.Locators) == 0 && r.options.CountMode == 0 {
		if err := definition.FormatPin.AddReply(frame.StreamFormat); err != nil {
			return err
		}
	}
	definition.ScopeLog.AddScopes(frame.Scopes)
	batch.ByteCount = frame.MeasureBytes()
	if err := r.options.Account.Reserve(batch.ByteCount); err != nil {
		return err
	}
	if frame.End == nil { // Otherwise the reader wakes once it can also see the end.
		defer r.signal()
	}
	r.dispatcher.mutex.Lock()
	defer r.dispatcher.mutex.Unlock()
	if batch.LowerBound.Compare(r.progress.LowerBound) < 0 { // Each request starts a new iterator.
		batch.LowerBound = r.progress.LowerBound
	}
	if checkpoint, isFound := frame.Checkpoints.GetContinuation(batch.RowCount); isFound {
		r.start.Continuation = checkpoint.Continuation
	}
	if len(frame.AcceptedFormats) > 0 {
		r.acceptedFormats = frame.AcceptedFormats
	}
	r.start.RowCount += int64(batch.RowCount)
	r.start.RaiseBound(batch)
	r.start.NeedsReversal = r.start.NeedsReversal && len(batch.Matches) == 0
	if batch.Spacing > 0 {
		r.start.Spacing = batch.Spacing
	}
	r.progress.AddBatch(batch)
	r.batches, r.hitCount = append(r.batches, batch), frame.HitCount
	return nil
}

// MeasureBytes returns the memory of the batch of f.
func (f *Frame) MeasureBytes() int {
	if f.Batch == nil {
		return 0
	}
	byteCount := batchOverheadBytes
	for index := range f.Batch.Matches {
		match := &f.Batch.Matches[index]
		byteCount += stream.MatchOverheadBytes + len(match.ID) + len(match.Fields) + len(match.Locator)
	}
	for index := range f.Checkpoints {
		continuation := &f.Checkpoints[index].Continuation
		byteCount += checkpointOverheadBytes + len(continuation.Position) + len(continuation.Hint)
	}
	return byteCount
}

// finishRequest ends stateOpen. A failure after the end of the demand is left to the request that needs those rows.
func (r *Reader) finishRequest(err error) {
	defer r.signal()
	r.dispatcher.mutex.Lock()
	defer r.dispatcher.mutex.Unlock()
	r.state = stateIdle
	if r.progress.CountMissingRows(&r.demand) > 0 {
		r.err = err
	}
}

// signal may continue the reader's caller on this goroutine, so the mutex must not be held.
func (r *Reader) signal() {
	if waker := r.options.Waker; waker != nil {
		if r.isAwaited.Swap(false) {
			waker.Wake()
		}
		return
	}
	select {
	case r.updated <- struct{}{}:
	default:
	}
}

// reportOutcome tells the source's metrics and health about the first frame of a request, or about its failure.
func (r *Reader) reportOutcome(duration time.Duration, hasRows bool, err error) {
	if r.options.Policy == nil {
		return
	}
	if err == nil {
		r.options.Policy.RecordRemoteRead(duration)
	}
	if observer, isObserved := source.As[source.ReadObserver](r.options.Definition.Connector); isObserved {
		observer.ObserveRead(duration, hasRows, err)
	}
}
