package bookmark

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/internal/engine/iterator"
	"github.com/fedsearch/fedsearch/internal/engine/limiter"
	"github.com/fedsearch/fedsearch/internal/engine/stream"
	"github.com/fedsearch/fedsearch/internal/scheduler"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Source is a source whose rows are selected by locators or keys.
type Source struct {
	Definition *stream.Definition
	Policy     *scheduler.Policy
	Call       scheduler.Call
	// Start is the position at which the page begins.
	Start iterator.Start
}

// sourceFetcher sends the requests of one Source. It is safe for concurrent use.
type sourceFetcher struct {
	Source
	memory       *limiter.Usage
	meanRowBytes int
	// maxReplyBytes is twice the size of all rows of the list. It ends a reply whose rows have grown beyond the lease.
	maxReplyBytes int
}

// rowSelector selects the first matchCount matches that follow the first skipCount rows of a reply. Rows for which isInRange is
// set and false do not count.
type rowSelector struct {
	skipCount, matchCount int
	isInRange             func(*source.Row) bool
}

// reply holds the selected matches of one request. rowCount counts its rows in range.
type reply struct {
	matches  []*iterator.Match
	rowCount int
	next     source.Cursor
}

// fetchLocators returns the row of each locator.
func (s *sourceFetcher) fetchLocators(ctx context.Context, locators []string) ([]*iterator.Match, error) {
	request := s.Definition.BuildRequest(&iterator.Read{Limit: len(locators)})
	request.Locators = slices.Clip(locators)
	received, err := s.fetchReply(ctx, request, len(locators), rowSelector{matchCount: len(locators)})
	if err != nil {
		return nil, err
	}
	return orderByLocators(received.matches, locators)
}

// orderByLocators returns the element of received that has each locator.
func orderByLocators(received []*iterator.Match, locators []string) ([]*iterator.Match, error) {
	matchesByLocator := make(map[string]*iterator.Match, len(locators))
	for _, match := range received {
		matchesByLocator[match.Locator] = match
	}
	matches := make([]*iterator.Match, len(locators))
	for index, locator := range locators {
		matches[index] = matchesByLocator[locator]
		if matches[index] == nil {
			return nil, ErrMismatch
		}
	}
	return matches, nil
}

// fetchReply sends request, which is expected to return rowCount rows, under the source's policy.
func (s *sourceFetcher) fetchReply(ctx context.Context, request source.PageRequest, rowCount int, selector rowSelector) (*reply, error) {
	call := s.Call
	call.ExpectedBytes = rowCount * s.meanRowBytes
	return scheduler.Execute(ctx, s.Policy, call, func(ctx context.Context) (*reply, error) { return s.collectReply(ctx, request, selector) })
}

// collectReply runs one attempt. It need not validate the rows, since the digest of the list covers them.
func (s *sourceFetcher) collectReply(ctx context.Context, request source.PageRequest, selector rowSelector) (_ *reply, err error) {
	defer stream.RecoverPanic(&err)
	buffers := &bufferAccount{memory: s.memory}
	defer buffers.release()
	request.Memory = buffers
	collected, matcher := &reply{}, source.NewRowMatcher(ctx, s.Definition.GetMatcher())
	var rowCount, byteCount int
	collected.next, err = s.Definition.Connector.FetchPage(ctx, request, func(row *source.Row) error {
		rowCount++
		if rowCount > request.Limit {
			return ErrMismatch
		}
		if selector.isInRange != nil && !selector.isInRange(row) {
			return nil
		}
		collected.rowCount++
		if collected.rowCount <= selector.skipCount || len(collected.matches) == selector.matchCount {
			return nil
		}
		match, err := s.buildMatch(row, matcher)
		if err = cmp.Or(matcher.Err(), err); err != nil || match == nil {
			return err
		}
		collected.matches = append(collected.matches, match)
		byteCount += len(match.ID) + len(match.Fields)
		if byteCount > s.maxReplyBytes {
			return ErrMismatch
		}
		return nil
	})
	profile.FromContext(ctx).AddRows(rowCount)
	return collected, err
}

// buildMatch returns row as a scan delivers it, or nil if it does not match.
func (s *sourceFetcher) buildMatch(row *source.Row, matcher *source.RowMatcher) (*iterator.Match, error) {
	if !matcher.Match(row) {
		return nil, nil
	}
	if len(row.JSON) > s.Definition.Capabilities.MaxRowBytes {
		return nil, ErrMismatch
	}
	if err := s.memory.Reserve(int64(len(row.JSON) + stream.MatchOverheadBytes)); err != nil {
		return nil, err
	}
	matcher.GetMatcher().MarkUnreadable(&row.Record)
	return &iterator.Match{ID: string(row.ID), Fields: row.AppendFields(make([]byte, 0, len(row.JSON))), Locator: string(row.Locator)}, nil
}

// bufferAccount is the source.MemoryAccount of one attempt.
type bufferAccount struct {
	memory    *limiter.Usage
	usedBytes atomic.Int64
}

// Reserve implements source.MemoryAccount.
func (a *bufferAccount) Reserve(byteCount int) error {
	limiter.WaitForCollector(byteCount)
	err := a.memory.Reserve(int64(byteCount))
	if err == nil {
		a.usedBytes.Add(int64(byteCount))
	}
	return err
}

func (a *bufferAccount) release() { a.memory.Free(a.usedBytes.Swap(0)) }
