package bookmark

import (
	"context"
	"errors"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

// readOverheadBytes is a goroutine's stack and the state of its request.
const readOverheadBytes = 12 << 10

// ErrMismatch means that the sources do not return the rows of a list.
var ErrMismatch = errors.New("the rows differ from those that the bookmark lists")

// Fetcher fetches the rows of one list.
type Fetcher struct {
	SourceNames []string
	// OpenSource and OpenStreams are called from the goroutine of Fetch. The streams start at List.StreamStart.
	OpenSource  func(index int) Source
	OpenStreams func(ctx context.Context) Streams
}

// Streams reads the sources from their positions.
type Streams struct {
	iterator.BatchReader
	// Admit leases the memory of the demands so far and extraBytes at once. A page that held one lease while it was queued for
	// another could block the queue.
	Admit func(extraBytes int64) (*limiter.Usage, error)
	// Dispatcher sends the demands of the sources behind gateways, at FlushDemands.
	Dispatcher *site.Dispatcher
}

// pendingRead is a read of selected rows. matches is valid once done is closed.
type pendingRead struct {
	sourceIndex int
	done        chan struct{}
	matches     []*iterator.Match
}

// estimateBytes returns the memory that fetching the selected rows takes.
func (l *List) estimateBytes() int64 {
	byteCount := 0
	for index := range l.sources {
		if reads := &l.sources[index]; reads.isSelected() {
			byteCount += max(len(reads.selections), 1)*readOverheadBytes + reads.matchCount*(l.meanRowBytes+stream.MatchOverheadBytes)
		}
	}
	return int64(byteCount)
}

// Fetch sends all reads of list at once, and returns its rows. Its error is a *merge.SourceError if a merge would fail at that
// source in the same way, so that the caller need not ask it again.
func (f *Fetcher) Fetch(ctx context.Context, list *List) ([]merge.Row, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	streams := f.OpenStreams(ctx)
	for index := range list.sources {
		if reads := &list.sources[index]; reads.usesStream() {
			rowCount := int64(reads.streamRowCount)
			streams.AddDemand(index, iterator.Demand{MinRowCount: rowCount, MaxRowCount: rowCount, ExpectedRowCount: rowCount})
		}
	}
	memory, err := streams.Admit(list.estimateBytes())
	if err != nil {
		return nil, err
	}
	pending := f.startReads(ctx, cancel, list, memory, streams.Dispatcher)
	streams.FlushDemands()
	matchesBySource, err := readStreams(streams, list)
	if err != nil {
		cancel(err)
	}
	for _, read := range pending {
		profile.GetPage(ctx).RecordBlocked(f.SourceNames[read.sourceIndex], func() { <-read.done })
		matchesBySource[read.sourceIndex] = append(matchesBySource[read.sourceIndex], read.matches...)
	}
	if ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	rows := slices.Clone(list.rows)
	for index := range rows {
		matches := &matchesBySource[rows[index].SourceIndex]
		rows[index].Match = (*matches)[0]
		*matches = (*matches)[1:]
	}
	if !list.HasRows(rows) {
		return nil, ErrMismatch
	}
	return rows, nil
}

// startReads starts the reads of the selected rows, in the order of each source's rows. A read that fails calls cancel.
func (f *Fetcher) startReads(
	ctx context.Context, cancel context.CancelCauseFunc, list *List, memory *limiter.Usage, dispatcher *site.Dispatcher,
) (pending []*pendingRead) {
	maxReplyBytes := 2 * len(list.rows) * (list.meanRowBytes + 1)
	for index := range list.sources {
		reads := &list.sources[index]
		if !reads.isSelected() {
			continue
		}
		fetcher := &sourceFetcher{Source: f.OpenSource(index), memory: memory, meanRowBytes: list.meanRowBytes, maxReplyBytes: maxReplyBytes}
		sourceContext := profile.WithSource(ctx, f.SourceNames[index])
		start := func(isPlainRange bool, fetch fetchFunc) {
			read := &pendingRead{sourceIndex: index, done: make(chan struct{})}
			pending = append(pending, read)
			go func() {
				defer close(read.done)
				var err error
				read.matches, err = fetch()
				if err != nil {
					cancel(attributeFailure(index, err, isPlainRange))
				}
			}()
		}
		isAtSite := fetcher.Definition.Capabilities.AppliesWholeFilter
		switch {
		case reads.locators == nil:
		case fetcher.Definition.Capabilities.HasLocators && isAtSite:
			start(false, fetcher.prepareLocators(sourceContext, dispatcher, reads.locators))
		case fetcher.Definition.Capabilities.HasLocators:
			start(false, func() ([]*iterator.Match, error) { return fetcher.fetchLocators(sourceContext, reads.locators) })
		default: // The source was reconfigured.
			cancel(ErrMismatch)
		}
		for _, read := range reads.selections {
			if isAtSite {
				start(len(read.ranges) <= 1, fetcher.prepareSelection(sourceContext, dispatcher, &read))
				continue
			}
			start(len(read.ranges) <= 1, func() ([]*iterator.Match, error) { return fetcher.fetchSelection(sourceContext, &read) })
		}
	}
	return pending
}

// attributeFailure returns err as a *merge.SourceError of the source at index if a merge would meet it too, and only at the cost
// of another wait or another rejected login. A timeout counts only if isPlainRange, since a selection may be what is slow.
func attributeFailure(index int, err error, isPlainRange bool) error {
	failure, isFailure := errors.AsType[*source.Error](err)
	if isFailure && (failure.IsAuthenticationFailure || failure.Code == api.SourceRateLimited || failure.Code == api.SourceTimeout && isPlainRange) {
		return &merge.SourceError{SourceIndex: index, Err: failure}
	}
	if isFailure && (failure.IsRetryable() || failure.Code == api.SourceTimeout) {
		return &transientError{merge.SourceError{SourceIndex: index, Err: failure}}
	}
	return err
}

// transientError is a failure that a later attempt, or a merge, may not meet.
type transientError struct{ merge.SourceError }

// GetTransientFailure returns the failure behind an error of Fetch if a later attempt may return the rows, and otherwise nil.
func GetTransientFailure(err error) *merge.SourceError {
	if transient, isTransient := errors.AsType[*transientError](err); isTransient {
		return &transient.SourceError
	}
	failure, _ := errors.AsType[*merge.SourceError](err)
	return failure
}

// readStreams returns, for each source, the rows of list that come from its stream. The result is never nil.
func readStreams(streams iterator.BatchReader, list *List) ([][]*iterator.Match, error) {
	matchesBySource := make([][]*iterator.Match, len(list.sources))
	for index := range list.sources {
		if !list.sources[index].usesStream() {
			continue
		}
		var err error
		matchesBySource[index], err = readStream(streams, index, &list.sources[index])
		if err != nil {
			return matchesBySource, attributeFailure(index, err, true)
		}
	}
	return matchesBySource, nil
}

// readStream gives up on a stream that takes many more replies than it did, as after its cursor expired. Only the merge can
// spread such a search over several pages. A demand that differs from the merge's splits a scan into other ranges, hence the factor.
func readStream(streams iterator.BatchReader, index int, reads *sourceReads) ([]*iterator.Match, error) {
	var matches []*iterator.Match
	matchCount := reads.countStreamMatches()
	for range 2*reads.streamBatchCount + spareReplyCount + merge.MaxSearchReplies {
		batch, err := streams.ReadBatch(index)
		if err != nil {
			return nil, err
		}
		if batch == nil {
			break
		}
		for matchIndex := range batch.Matches {
			matches = append(matches, &batch.Matches[matchIndex])
		}
		if reads.hasEnded && len(matches) > matchCount {
			break
		}
		if len(matches) >= matchCount && (!reads.hasEnded || batch.IsLast) {
			return matches[:matchCount], nil
		}
	}
	return nil, ErrMismatch
}
