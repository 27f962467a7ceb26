package source

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/query/match"
)

// RowMatcher applies a residual filter to the rows of one reply, under a match.Guard. It is not safe for concurrent use.
type RowMatcher struct {
	matcher *match.Matcher
	guard   *match.Guard
	// releaseParser is that of the row that Match has received last.
	releaseParser func()
}

// NewRowMatcher returns a RowMatcher that ends with ctx, or nil if matcher is nil. The nil RowMatcher accepts every row that is not Excluded.
func NewRowMatcher(ctx context.Context, matcher *match.Matcher) *RowMatcher {
	if matcher == nil {
		return nil
	}
	created := &RowMatcher{guard: NewGuard(ctx, nil)}
	created.matcher = matcher.WithGuard(created.guard)
	suspendTimeout := created.guard.BeginLongMatch
	created.guard.BeginLongMatch = func() func() {
		if created.releaseParser != nil {
			created.releaseParser()
		}
		return suspendTimeout()
	}
	return created
}

// Match reports whether row passes the filter. The caller checks Err before it uses a result of true.
func (m *RowMatcher) Match(row *Row) bool {
	if m == nil || row.Excluded {
		return !row.Excluded
	}
	m.releaseParser = row.ReleaseParser
	return row.IsMatch || m.matcher.Match(&row.Record)
}

// GetMatcher returns the filter under the guard of m, or nil if m is nil. The caller checks Err after it has used the result.
func (m *RowMatcher) GetMatcher() *match.Matcher {
	if m == nil {
		return nil
	}
	return m.matcher
}

// Err is match.Guard.Err.
func (m *RowMatcher) Err() error {
	if m == nil {
		return nil
	}
	return m.guard.Err()
}
