package plan

import "github.com/fedsearch/fedsearch/internal/engine/merge"

const (
	// tightRequestsPerSecond is the declared quota below which requests matter more than round trips. All users share it, and
	// one scan in parallel ranges would take it for a second or more.
	tightRequestsPerSecond = 100
	// quotaSecondsPerPage is the share of a quota after which a page ends early, so that it ends before its client gives up.
	quotaSecondsPerPage = 5
	// repliesPerConnection does the same under max_concurrency.
	repliesPerConnection = 32
)

// SetLimits adapts how s is read to the limits that its source now declares. Zero stands for no limit. They never change the row
// order, so a token does not hold them.
func (s *Source) SetLimits(requestsPerSecond float64, maxConcurrency int) {
	s.HasTightQuota = requestsPerSecond > 0 && requestsPerSecond < tightRequestsPerSecond
	s.MaxConcurrency = maxConcurrency
	s.MaxReplies = merge.MaxReplies
	if requestsPerSecond > 0 {
		s.MaxReplies = min(s.MaxReplies, max(int(requestsPerSecond*quotaSecondsPerPage), merge.MaxMatchlessReplies))
	}
	if maxConcurrency > 0 {
		s.MaxReplies = min(s.MaxReplies, maxConcurrency*repliesPerConnection)
	}
}
