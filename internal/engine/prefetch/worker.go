package prefetch

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

// maxQueuedBatches bounds how far a stream runs ahead of the merge, whatever memory there is.
const maxQueuedBatches = 1024

// errShed aborts a speculative reply for which there is no memory. The request is sent again when it is needed.
var errShed = errors.New("speculation was shed")

// batchSource is a stream.Poller or a site.Reader.
type batchSource interface {
	CountMissingRows(demand iterator.Demand) int64
	EstimateNextRows(demand iterator.Demand) int64
	Poll(ctx context.Context, demand iterator.Demand) (*iterator.Batch, error)
}

// worker runs the stream of one source. It has no goroutine: the one that completes a request continues the stream.
type worker struct {
	prefetcher *Prefetcher
	// ctx attributes the work to this source in the page's profile.
	ctx   context.Context //nolint:containedctx // A worker lives for one request, and continues on several goroutines.
	index int
	Source
	stream batchSource
	// member and remote, which is stream, are nil unless the source is behind a gateway.
	member *site.Member
	remote *site.Reader
	// needed is closed when the merge first waits for this source.
	needed chan struct{}
	// filterBytes is Definition.EstimateFilterBytes.
	filterBytes int64
	// stepDemand belongs to the step in progress.
	stepDemand iterator.Demand

	// Prefetcher.mutex guards the remaining fields.
	demands []iterator.Demand
	batches []*iterator.Batch
	// failure follows batches and is final.
	failure                error
	isRunning, isWaitedFor bool
	wasWaitedFor           bool
	// waitDuration is the time for which the merge has waited for this source.
	waitDuration time.Duration
	// hasAdvanced is true if the last batch of the merge has moved the position that a token can store.
	hasAdvanced bool
	// matchlessReplies counts the finished steps as the merge does for merge.MaxMatchlessReplies.
	matchlessReplies int
	// isInactive is true if the source had ended, or took no turns, at an export's last checkpoint.
	isInactive bool
	// class is that of the step in progress. finished counts the rows of the steps before it, and lastBatch those of the last one with any.
	class               scheduler.Class
	finished, lastBatch cost
	// currentBytes is the memory of the batch that the merge is consuming, and currentMatches its matches that still hold their fields.
	// undeliveredCount counts the matches that the merge has received and that no page has delivered.
	currentMatches   []iterator.Match
	undeliveredCount int
	currentBytes     int
	// stepBytes is the memory that was reserved for the step in progress, and creditBytes the part that its replies have yet to use.
	stepBytes, creditBytes int64
	exportReplyBytes       int64
	// consumedRowCount is that of the source at the last checkpoint, and consumption a decaying sum of the bytes of those rows.
	consumedRowCount int64
	consumption      float64
}

// newWorker returns a worker without a stream, so that a page holds little until it is admitted.
func newWorker(prefetcher *Prefetcher, index int) *worker {
	created := &worker{prefetcher: prefetcher, index: index}
	var err *source.Error
	if created.Source, err = prefetcher.options.OpenSource(index); err != nil {
		created.failure = err
		return created
	}
	// The streams of an export advance independently, so each may have a request of its own.
	if created.member = site.FindMember(created.Definition.Connector); created.member != nil && !prefetcher.options.IsExport {
		if created.sharesRequest = slices.Contains(prefetcher.siteClients, created.member.Client); !created.sharesRequest {
			prefetcher.siteClients = append(prefetcher.siteClients, created.member.Client)
		}
	}
	return created
}

// openStream follows the admission of the page, and precedes the first step.
func (w *worker) openStream() {
	prefetcher := w.prefetcher
	w.needed, w.ctx = make(chan struct{}), prefetcher.ctx
	if names := prefetcher.options.SourceNames; names != nil {
		w.ctx = profile.WithSource(prefetcher.ctx, names[w.index])
	}
	if w.failure == nil { // Each request encodes the filter, so its memory stays reserved.
		w.filterBytes = w.Definition.EstimateFilterBytes()
		w.failure = prefetcher.filterGate.AddStream(w.filterBytes)
	}
	switch {
	case w.failure != nil:
	case w.member != nil:
		w.remote = prefetcher.dispatcher.NewReader(site.ReaderOptions{
			Definition: w.Definition, Start: w.Start, Account: w, Waker: w,
			Policy: w.Policy, HasTimedOut: w.HasTimedOut, Profile: profile.FromContext(w.ctx),
		})
		w.stream = w.remote
	default:
		w.stream, w.failure = stream.NewPoller(w.Definition, w, w, w.Start)
	}
}

// startDirectly is start for a caller without the mutex. It plans the reads of the step on the calling goroutine.
func (w *worker) startDirectly() {
	w.prefetcher.mutex.Lock()
	hasStep := w.claimStep()
	w.prefetcher.mutex.Unlock()
	if hasStep {
		w.run()
	}
}

// start runs the stream if it has a step to take. The caller holds the mutex.
func (w *worker) start() {
	if w.claimStep() {
		go w.run()
	}
}

// claimStep reports whether the caller must call run. The caller holds the mutex.
func (w *worker) claimStep() bool {
	if w.isRunning {
		return false
	}
	w.stepDemand, w.isRunning = w.beginStep()
	return w.isRunning
}

// selectDemand returns the demand of the next step.
func (w *worker) selectDemand() (demand iterator.Demand, hasMissingRows bool) {
	for len(w.demands) > 0 && w.stream.CountMissingRows(w.demands[0]) == 0 {
		w.demands = w.demands[1:]
	}
	if len(w.demands) > 0 {
		demand = w.demands[0]
	}
	if w.prefetcher.options.IsExport {
		demand = w.fitExportDemand(demand)
	}
	return demand, w.stream.CountMissingRows(demand) > 0
}

// beginStep reserves the memory of the stream's next step, if it has one and may take it now.
func (w *worker) beginStep() (demand iterator.Demand, hasStep bool) {
	if w.failure != nil {
		return iterator.Demand{}, false
	}
	demand, hasStep = w.selectDemand()
	if !hasStep || len(w.batches) >= maxQueuedBatches || w.hasReachedScanLimit() || w.isFarEnoughAhead() {
		return iterator.Demand{}, false
	}
	step := w.estimateCost(w.stream.EstimateNextRows(demand))
	held := w.limitStepBytes(step.heldBytes)
	if !w.prefetcher.reserve(held, w.isNeeded()) {
		if w.isNeeded() {
			w.failure = limiter.ErrOverloaded
		}
		return iterator.Demand{}, false
	}
	w.stepBytes = held
	w.creditBytes = held - w.getOverheadBytes()
	w.class = w.selectClass(step)
	if w.remote != nil {
		w.remote.Prepare(demand, w.class)
		w.flushIfNeeded()
	}
	return demand, true
}

// flushIfNeeded sends the demands of all sites if the merge waits for a reply that has not been asked for. A demand that
// comes while the merge can go on is often never needed, and would cost its site a second request.
func (w *worker) flushIfNeeded() {
	if w.isNeeded() && (w.remote == nil || w.remote.IsPending()) {
		w.prefetcher.dispatcher.Flush()
	}
}

// hasReachedScanLimit reports whether the page ends with scan_limit before it needs another batch. An export continues after that.
func (w *worker) hasReachedScanLimit() bool {
	return w.matchlessReplies >= merge.MaxMatchlessReplies && !w.prefetcher.options.IsExport && !w.prefetcher.isPastScanLimit
}

func (w *worker) selectClass(step cost) scheduler.Class {
	switch {
	case w.prefetcher.options.IsExport:
		return scheduler.ClassBackground
	case w.finished.add(step).isScan():
		return scheduler.ClassScan
	}
	return scheduler.ClassPage
}

func (w *worker) isNeeded() bool { return w.isWaitedFor && len(w.batches) == 0 }

// run takes steps until one lacks a reply, or none is left.
func (w *worker) run() {
	for {
		batch, err := w.readBatch()
		if err == stream.ErrPending { //nolint:errorlint // Poll does not wrap it.
			return
		}
		if hasStep := w.finishStep(batch, err); !hasStep {
			return
		}
	}
}

// Wake implements stream.Waker.
func (w *worker) Wake() { w.run() }

// finishStep queues the result of a step, and begins the next.
func (w *worker) finishStep(batch *iterator.Batch, err error) (hasStep bool) {
	w.prefetcher.mutex.Lock()
	defer w.prefetcher.mutex.Unlock()
	w.prefetcher.usage.Free(w.creditBytes + w.getOverheadBytes())
	w.stepBytes = 0
	w.creditBytes = 0
	if batch != nil {
		w.batches = append(w.batches, batch)
		added := cost{rowCount: int64(batch.RowCount), matchCount: int64(len(batch.Matches)), heldBytes: int64(batch.ByteCount)}
		w.finished = w.finished.add(added)
		if batch.RowCount > 0 {
			w.lastBatch = added
		}
		if batch.IsMatchlessRoundTrip() {
			w.matchlessReplies++
		}
	} else if err != nil && !errors.Is(err, errShed) {
		w.failure = err
	}
	if w.isWaitedFor {
		w.prefetcher.updated.Signal()
	}
	w.isRunning = false
	return (err == nil || w.isNeeded()) && w.claimStep()
}

func (w *worker) readBatch() (batch *iterator.Batch, err error) {
	defer stream.RecoverPanic(&err)
	batch, err = w.stream.Poll(w.ctx, w.stepDemand)
	if batch != nil {
		profile.FromContext(w.ctx).AddRows(batch.RowCount)
		w.RowSize.addBatch(batch)
	} else if failure, isFailure := errors.AsType[*source.Error](err); isFailure && !errors.As(err, new(*stream.TransportError)) {
		w.Policy.RecordFailure(failure.Code) // The policy has counted the failures of requests.
	}
	return batch, err
}

// checkWaitDuration fails a source that has held back a page for too long, over any number of replies. It never interrupts a wait, so
// each page with allow_incomplete consumes a batch, and the walk advances. The caller holds the mutex.
func (w *worker) checkWaitDuration() error {
	options := &w.prefetcher.options
	if options.IsExport || w.failure != nil || len(w.batches) > 0 || options.AllowIncomplete && !w.hasAdvanced {
		return nil
	}
	maxWait := w.Policy.GetMaxPageWait(options.AllowIncomplete)
	if w.waitDuration < maxWait {
		return nil
	}
	if w.start(); !w.isRunning {
		return nil
	}
	advice := ""
	if !options.AllowIncomplete {
		advice = "; allow_incomplete keeps the progress of its scan, and an export waits for as long as it takes"
	}
	w.failure = source.Errorf(api.SourceTimeout, "the page has waited over %v for the replies of this source%s", maxWait, advice)
	w.Policy.RecordFailure(api.SourceTimeout)
	return w.failure
}

// waitForBatch returns the next batch, or nil if every demand is served.
func (w *worker) waitForBatch() (*iterator.Batch, error) {
	prefetcher := w.prefetcher
	prefetcher.mutex.Lock()
	defer prefetcher.mutex.Unlock()
	if !w.wasWaitedFor {
		w.wasWaitedFor = true
		close(w.needed)
	}
	if len(w.batches) == 0 && w.hasReachedScanLimit() { // The merge cannot end this page at the limit.
		prefetcher.isPastScanLimit, prefetcher.hasPausedWorker = true, true
		prefetcher.resumeWorkers()
	}
	if err := w.checkWaitDuration(); err != nil {
		return nil, err
	}
	w.isWaitedFor = true
	startTime := time.Now()
	for w.start(); len(w.batches) == 0 && w.isRunning; w.start() {
		w.flushIfNeeded()
		prefetcher.updated.Wait() // A running stream returns promptly once the context is done.
	}
	w.isWaitedFor = false
	w.waitDuration += time.Since(startTime)
	if len(w.batches) == 0 {
		return nil, w.failure
	}
	batch := w.batches[0]
	w.batches[0], w.batches = nil, w.batches[1:]
	w.releaseCurrentBatch()
	w.hasAdvanced = !batch.IsSearching && !batch.IsStalled
	w.currentBytes = batch.ByteCount
	w.currentMatches = batch.Matches
	w.undeliveredCount += len(batch.Matches)
	return batch, nil
}

// releaseCurrentBatch frees the batch that the merge has replaced, except for what the page in progress holds: in an export the
// matches, and otherwise all of it, for the row list. The caller holds the mutex.
func (w *worker) releaseCurrentBatch() {
	if !w.prefetcher.options.IsExport {
		w.prefetcher.consumedBytes += int64(w.currentBytes)
		return
	}
	pageBytes := 0
	for index := range w.currentMatches {
		pageBytes += len(w.currentMatches[index].Fields) + stream.MatchOverheadBytes
	}
	pageBytes = min(pageBytes, w.currentBytes)
	w.prefetcher.consumedBytes += int64(pageBytes)
	w.prefetcher.usage.Free(int64(w.currentBytes - pageBytes))
}

// dropDeliveredFields lets the garbage collector have the delivered rows of the current batch. The caller holds the mutex.
func (w *worker) dropDeliveredFields() {
	for len(w.currentMatches) > w.undeliveredCount {
		byteCount := min(len(w.currentMatches[0].Fields), w.currentBytes)
		w.currentBytes -= byteCount
		w.prefetcher.consumedBytes += int64(byteCount)
		w.currentMatches[0].Fields = nil
		w.currentMatches = w.currentMatches[1:]
	}
}

// StartRequest implements stream.Starter.
func (w *worker) StartRequest(ctx context.Context, request stream.Request, task scheduler.Task) {
	prefetcher := w.prefetcher
	prefetcher.mutex.Lock()
	prefetcher.requestCount++
	class := w.class
	isFollowUp := w.finished.rowCount > 0
	prefetcher.mutex.Unlock()
	call := scheduler.Call{
		Caller: prefetcher.options.CallerID, Class: class, IsFollowUp: isFollowUp, Needed: w.needed,
		Sequence: request.Sequence, ExpectedBytes: request.RowCount * int(w.RowSize.GetBytes()),
		AllowIncomplete: prefetcher.options.AllowIncomplete, HasTimedOut: w.HasTimedOut,
		Slack: max(prefetcher.slowestLatency-w.Policy.GetLatency(), 0),
	}
	if w.filterBytes > 0 {
		go w.startGatedRequest(ctx, call, task)
		return
	}
	w.Policy.Start(ctx, call, task)
}

// RecordReply implements stream.Starter.
func (w *worker) RecordReply(reply *stream.Reply) { w.RowSize.raiseGuess(reply.MeanRowBytes) }

// CountRequest implements site.Account.
func (w *worker) CountRequest() {
	w.prefetcher.mutex.Lock()
	defer w.prefetcher.mutex.Unlock()
	w.prefetcher.requestCount++
}

// Reserve implements stream.Account.
func (w *worker) Reserve(byteCount int) error {
	limiter.WaitForCollector(byteCount)
	w.prefetcher.mutex.Lock()
	defer w.prefetcher.mutex.Unlock()
	credit := min(w.creditBytes, int64(byteCount))
	switch {
	case w.prefetcher.reserve(int64(byteCount)-credit, w.isNeeded()):
		w.creditBytes -= credit
		return nil
	case w.isNeeded():
		return limiter.ErrOverloaded
	}
	return errShed
}

// Release implements stream.Account.
func (w *worker) Release(byteCount int) {
	w.prefetcher.usage.Free(int64(byteCount))
}

// LimitRetainedBytes implements stream.Account.
func (w *worker) LimitRetainedBytes(byteCount int) int {
	w.prefetcher.mutex.Lock()
	defer w.prefetcher.mutex.Unlock()
	return w.limitRetainedBytes(byteCount)
}
