package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/merge"
	"github.com/fedsearch/fedsearch/internal/engine/site"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxStreamBytes bounds the matches of one stream in one reply, give or take a batch.
	maxStreamBytes = 4 << 20
	// relayLinger gathers the streams of a gateway behind this one into one request.
	relayLinger = time.Millisecond
)

// siteStream serves one site.Stream. Where it ends depends only on the request and on the source's replies.
type siteStream struct {
	transport
	reply    *siteReply
	index    int
	asked    *site.Stream
	upstream *upstream
	// cancel ends ctx with a cause. It is nil unless the heartbeat watches the stream.
	ctx    context.Context //nolint:containedctx // A stream lives for one request.
	cancel context.CancelCauseFunc
	// silence is the time for which the heartbeat has found the source silent.
	silence time.Duration

	definition *stream.Definition
	start      iterator.Start
	wrapping   iterator.Wrapping
	isWrapped  bool
	// startsAtEnd is true if the cursor of an earlier release follows the last row.
	startsAtEnd bool
	// format is that of the request, or else of the first batch, without the relayed part.
	format          source.StreamFormat
	isFormatChecked bool
	// adaptations describes what the source and the overlays make of the pinned fields, if the format covers that.
	adaptations []byte
	// lacksGuard is true if a change of a setting since the first page may have gone unnoticed.
	lacksGuard bool

	// running ends once the demand of the request is served.
	running sync.WaitGroup
	reader  site.BatchSource
	work    profile.Source
	demand  iterator.Demand
	sent    iterator.Progress
	// matchKeys, spacing and rowCost serve the goal.
	matchKeys []iterator.Key
	spacing   float64
	rowCost   int
	// matchlessCount counts the round trips to the source without a match, and byteCount the matches.
	replyCount, maxReplyCount, matchlessCount, byteCount int
	// maxBatchBytes is the memory of the largest batch.
	maxBatchBytes int
	// lacksHint is true if the last checkpoint has lost the progress of a search, which must then end in this reply.
	lacksHint bool
	hasEnded  bool
}

// serve sends the batches of the demand. It then ends the stream, unless its goal may need more.
func (s *siteStream) serve() {
	defer s.reply.runningCount.Add(-1)
	if err := s.sendBatches(s.ctx); err != nil || s.hasEnded || !s.mayExtend() {
		s.finish(err)
	}
}

// finish sends the End of the stream unless its last batch has, and counts the stream.
func (s *siteStream) finish(err error) {
	code, end := "ok", &site.StreamEnd{Work: s.work.GetTotals()}
	if err != nil && s.reply.ctx.Err() != nil {
		code = "canceled"
	} else if err != nil {
		if s.ctx.Err() != nil {
			err = context.Cause(s.ctx)
		}
		failure := s.reply.gateway.reportFailure(s.asked.SourceName, err)
		code, end.Failure = string(failure.Code), &site.Failure{
			Code: failure.Code, Detail: failure.Detail, RetryAfter: failure.RetryAfter,
			IsAuthenticationFailure: failure.IsAuthenticationFailure, IsResultCap: failure.IsResultCap,
		}
	}
	if s.upstream != nil {
		s.upstream.metrics.recordStream(&s.sent)
		s.upstream.metrics.recordRequest(code, time.Since(s.reply.startTime))
	}
	if !s.hasEnded {
		s.hasEnded = true
		_ = s.reply.sendFrame(&site.Frame{StreamIndex: s.index, End: end}, true) // The node has gone.
	}
}

func (s *siteStream) sendBatches(ctx context.Context) (err error) {
	defer stream.RecoverPanic(&err)
	if s.reader != nil {
		return s.serveDemand(ctx)
	}
	if s.upstream == nil {
		return source.Errorf(api.SourceReconfigured, "no source is named %.64q; check the path of url", s.asked.SourceName)
	}
	if err := s.define(ctx); err != nil {
		return err
	}
	isStreamEmpty := isEmpty(s.definition)
	if s.definition.FormatPin == nil || s.format != 0 && s.format&innerFormatFlag == 0 || isStreamEmpty { // No reply can change the result.
		if err := s.compareStreamFormat(); err != nil {
			return err
		}
	}
	if s.asked.CountMode != 0 {
		return s.sendCount(ctx)
	}
	if isStreamEmpty || s.startsAtEnd {
		return s.sendBatch(&iterator.Batch{IsLast: true, Resumer: iterator.Checkpoints{}})
	}
	if err := s.openReader(); err != nil {
		return err
	}
	return s.serveDemand(ctx)
}

func (s *siteStream) openReader() (err error) {
	switch {
	case site.FindMember(s.upstream.connector) != nil:
		if s.reply.request.NeedsScopes {
			s.definition.ScopeLog = &source.ScopeLog{}
		}
		s.definition.MaxContinuationBytes = s.asked.MaxContinuationBytes
		s.reader = s.reply.relay.NewReader(site.ReaderOptions{
			Definition: s.definition, Start: s.start, Account: &s.transport, Policy: s.policy, Class: s.asked.Class,
			HasTimedOut: s.asked.HasTimedOut, Locators: s.asked.Locators, Overlays: s.asked.Overlays, Profile: &s.work,
			NeedsAcceptedFormats: s.asked.NeedsAcceptedFormats || s.format&innerFormatFlag != 0,
		})
	case len(s.asked.Locators) > 0:
		s.reader = &locatorReader{definition: s.definition, transport: &s.transport, locators: s.asked.Locators}
	default:
		if s.dropsSurplus() {
			s.definition.OnlyDemand = &s.asked.Demand
		}
		s.share = s.reply.share
		s.filterBytes = s.definition.EstimateFilterBytes()
		if err := s.filterGate.AddStream(s.filterBytes); err != nil {
			return err
		}
		s.reader, err = stream.NewReader(s.definition, &s.transport, s.start)
	}
	return err
}

// serveDemand sends batches until the demand is served, or the stream has had its share of one reply.
func (s *siteStream) serveDemand(ctx context.Context) error {
	demand := s.demand
	demand.Goal, demand.PageLimit = iterator.Goal{}, iterator.PageLimit{}
	defer s.endTurn()
	for s.sent.CountMissingRows(&demand) > 0 && !s.hasReachedLimit() {
		s.endTurn()
		if gate := s.reply.gateway.gate; gate != nil && s.asked.Class == scheduler.ClassBackground {
			gate.PauseStream(ctx)
		}
		batch, err := s.readBatch(ctx, demand)
		if err != nil {
			return cmp.Or(s.checkStreamFormat(false), err) // A changed format explains the failure.
		}
		if batch == nil { // Only a gateway behind this one ends a request before it has served the demand.
			return nil
		}
		if err := s.checkStreamFormat(batch.RowCount > 0); err != nil {
			return err
		}
		if s.asked.HasOrderedKeys() && slices.ContainsFunc(batch.Matches, s.precedesSentRows) {
			// A gateway behind this one has resumed, and found a row that has arrived since. It must start the node's next request.
			s.Release(batch.ByteCount)
			s.maxReplyCount, s.lacksHint = 0, false
			return nil
		}
		if err := s.sendBatch(batch); err != nil {
			return err
		}
	}
	return nil
}

func (s *siteStream) precedesSentRows(match iterator.Match) bool {
	return !match.LacksKey && match.Key.Compare(s.sent.LowerBound) < 0
}

func (s *siteStream) hasReachedLimit() bool {
	maxBytes := maxStreamBytes
	if s.asked.Class == scheduler.ClassBackground { // An export has memory for one reply of each source.
		maxBytes = s.LimitRetainedBytes(maxBytes)
	}
	isAtLimit := s.replyCount >= s.maxReplyCount || s.matchlessCount > (merge.MaxMatchlessReplies-1)*s.reply.maxScanRequests || s.byteCount >= maxBytes
	return isAtLimit && !s.lacksHint
}

func (s *siteStream) sendBatch(batch *iterator.Batch) error {
	defer s.Release(batch.ByteCount)
	matches := batch.Matches
	s.trimSurplus(batch)
	frame := s.reply.request.NewBatchFrame(s.index, batch)
	frame.StreamFormat, frame.Batch.ByteCount = s.getReplyFormat(), 0
	if s.asked.NeedsAcceptedFormats && s.isFormatChecked {
		frame.AcceptedFormats = s.listAcceptedFormats()
	}
	// The node's entry may have been printed before the source lost its ranges, or by a release without the declaration.
	frame.Batch.IsUnverified = batch.IsUnverified || s.lacksGuard || s.upstream.capabilities.IsUnverified ||
		s.asked.UsesContract && s.definition.Class == iterator.ClassUnordered && s.isWrapped
	for index := range frame.Checkpoints {
		var hasHint bool
		frame.Checkpoints[index].Continuation, hasHint = s.wrap(frame.Checkpoints[index].Continuation)
		s.lacksHint = !hasHint && (batch.IsStalled || batch.IsSearching)
	}
	if s.reply.request.NeedsScopes && (s.replyCount == 0 || s.definition.ScopeLog != nil) {
		frame.Scopes = s.listScopes()
	}
	if batch.IsMatchlessRoundTrip() { // A round trip at the site is short, so several count as one toward the limits of a page.
		frame.Batch.IsPipelined = s.matchlessCount%s.reply.maxScanRequests != 0
	}
	if s.replyCount < s.asked.ReceivedBatchCount {
		frame.OmitMatches()
	}
	s.countBatch(batch)
	clear(matches) // frame has a copy, and the reader must not keep the rows alive beyond their lease.
	if s.hasReachedLimit() || s.sent.CountMissingRows(&s.demand) == 0 && !s.mayExtend() {
		frame.End, s.hasEnded = &site.StreamEnd{Work: s.work.GetTotals()}, true
	}
	return s.reply.sendFrame(frame, s.hasEnded || s.sent.CountMissingRows(&s.demand) == 0)
}

func (s *siteStream) countBatch(batch *iterator.Batch) {
	s.sent.AddBatch(batch)
	s.recordKeys(batch)
	s.replyCount++
	s.maxBatchBytes = max(s.maxBatchBytes, batch.ByteCount)
	if batch.IsMatchlessRoundTrip() {
		s.matchlessCount++
	}
	for index := range batch.Matches {
		s.byteCount += len(batch.Matches[index].Fields) + stream.MatchOverheadBytes
	}
}

// listScopes returns the scopes in which s has read its source. It is empty if a gateway behind this one states none.
func (s *siteStream) listScopes() []string {
	if s.definition.ScopeLog != nil {
		return s.definition.ScopeLog.ListScopes()
	}
	if describer, canDescribe := source.As[source.ScopeDescriber](s.upstream.connector); canDescribe {
		return []string{describer.DescribeScope()}
	}
	return nil
}
