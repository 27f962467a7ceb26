package fleet

import (
	"context"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/sleep"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/service/fleet/link"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// sourceReplyTimeout lets the other sources of a page answer. A refusal would cancel their requests.
	sourceReplyTimeout      = time.Second
	sourceReplyPollInterval = 20 * time.Millisecond
)

// AttributeFailure implements policy.Router. A node that reaches neither a source nor a peer refuses the page, so that the
// client repeats it on another node.
func (s *Source) AttributeFailure(ctx context.Context, failure *source.Error) error {
	isUnanswered := failure.IsConnectionFailure || failure.Code == api.SourceTimeout
	if !isUnanswered || !s.isIsolated(ctx) {
		return failure
	}
	hasNetwork := s.fleet.waitForSourceReply(ctx, s.getIsolationStartTime())
	if hasNetwork {
		return failure // The peers are down, so no other node could serve the page.
	}
	return limiter.ErrOverloaded
}

// isIsolated reports whether the source has other candidates, and none of them answers.
func (s *Source) isIsolated(ctx context.Context) bool {
	others := slices.DeleteFunc(slices.Clone(s.getCandidates()), (*link.Peer).IsSelf)
	for _, candidate := range others {
		if candidate.IsReachable(ctx, exclusiveSilenceTimeout) {
			return false
		}
		for _, other := range others {
			other.Ping(silenceTimeout)
		}
	}
	return slices.ContainsFunc(others, func(other *link.Peer) bool { return !other.IsSelf() })
}

// getIsolationStartTime returns when the last candidate stopped answering.
func (s *Source) getIsolationStartTime() (startTime time.Time) {
	for _, candidate := range s.getCandidates() {
		if outageStartTime := candidate.GetOutageStartTime(); !candidate.IsSelf() && outageStartTime.After(startTime) {
			startTime = outageStartTime
		}
	}
	return startTime
}

// waitForSourceReply reports whether any source has answered this node since startTime, or does within sourceReplyTimeout.
func (f *Fleet) waitForSourceReply(ctx context.Context, startTime time.Time) bool {
	ctx, cancel := context.WithTimeout(ctx, sourceReplyTimeout)
	defer cancel()
	for ctx.Err() == nil {
		for _, served := range f.view.Load().sourceByDigest {
			if !served.path.isSilentSince(startTime) {
				return true
			}
		}
		_ = sleep.For(ctx, sourceReplyPollInterval) // The loop's condition checks ctx.
	}
	return false
}
