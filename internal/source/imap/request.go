package imap

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/source/connpool"
	"github.com/fedsearch/fedsearch/internal/source/email"
	"github.com/fedsearch/fedsearch/internal/source/extract"
)

// request is one call of the connector. It may use several sessions at once, and is not modified.
type request struct {
	*connector
	source.PageRequest
	memory    *detachableAccount
	extractor *extract.Extractor
	// readsText and readsAttachments say what the residual filter depends on.
	readsText, readsAttachments bool
	// queryHash is the key of workDivisor in workDivisors.
	queryHash   uint64
	workDivisor int
}

func (c *connector) newRequest(pageRequest source.PageRequest) *request {
	r := &request{
		connector: c, PageRequest: pageRequest, memory: &detachableAccount{account: pageRequest.Memory},
		readsAttachments: email.ReadsAttachments(pageRequest.Residual),
		queryHash:        xxh3.HashString(pageRequest.Filter.String() + "\x00" + pageRequest.Residual.String()),
	}
	r.readsText = r.readsAttachments || slices.Contains(pageRequest.Residual.ListFields(), email.FieldText)
	r.extractor, r.workDivisor = extract.New(r.memory), c.workDivisors.getDivisor(r.queryHash)
	r.Limit = max(1, r.Limit/r.workDivisor)
	r.extractor.MaxFileMemoryBytes = c.maxFileMemoryBytes
	return r
}

// detachableAccount lets an operation outlive its request, whose memory account must not be used after it.
type detachableAccount struct {
	mutex   sync.Mutex
	account source.MemoryAccount
}

func (a *detachableAccount) Reserve(byteCount int) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.account == nil {
		return nil
	}
	return a.account.Reserve(byteCount)
}

func (a *detachableAccount) detach() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.account = nil
}

// workDivisors holds, for the queries whose requests came near the timeout, the number by which to divide the messages
// that a request searches and fetches. No fixed size fits every server and link, and a request that is too large would
// time out for ever. The size of a reply changes no row.
type workDivisors struct{ *lru.Cache[uint64, int] }

func newWorkDivisors() workDivisors {
	const maxQueryCount = 1024
	cache, _ := lru.New[uint64, int](maxQueryCount) // It fails only on a size below 1.
	return workDivisors{cache}
}

func (w workDivisors) getDivisor(queryHash uint64) int {
	divisor, _ := w.Get(queryHash)
	return max(1, divisor)
}

// recordDuration halves the divisor only where twice the work would still take less than the share that raises it.
func (r *request) recordDuration(duration time.Duration) {
	const slowShare, fastShare, growthFactor = 0.7, 0.25, 8
	switch share := float64(duration) / float64(r.timeout); {
	case r.timeout > 0 && share > slowShare:
		r.workDivisors.Add(r.queryHash, min(growthFactor*r.workDivisor, r.options.SearchWindow))
	case share < fastShare && r.workDivisor > 1:
		r.workDivisors.Add(r.queryHash, r.workDivisor/2)
	}
}

// operation is one attempt to serve a request on one session.
type operation struct {
	*request
	*session
	ctx     context.Context
	mailbox mailbox
	// maxMessageCount bounds the messages to fetch. It falls while the server refuses one of them, and at zero the next
	// message is reported as unsearchable.
	maxMessageCount int
	// needsArrivals is set if the result would differ with messages that arrived before the request.
	needsArrivals bool
}

// runOperation calls run with a session of target, and again if the server's answers show that the session's view was out of date.
func runOperation[R any](ctx context.Context, r *request, target mailbox, maxMessageCount int, run func(*operation) (R, error)) (R, error) {
	const maxStaleCount = 3
	ctx = connpool.Prefer(ctx, func(s *session) bool { return s.suitsMailbox(target) })
	return connpool.Use(ctx, r.pool, func(ctx context.Context, s *session) (result R, err error) {
		defer s.closeOnCancel(ctx)()
		start := time.Now()
		defer func() { r.recordDuration(time.Since(start)) }()
		for staleCount, hasSeenChanges, wasRefused := 0, false, false; ; {
			if err := s.startRequest(ctx, target.name, r.memory); err != nil {
				return result, unwrapStaleError(err)
			}
			o := &operation{request: r, session: s, ctx: ctx, mailbox: target, maxMessageCount: maxMessageCount}
			result, err = run(o)
			_, isStale := errors.AsType[staleError](err)
			switch {
			case err == nil && !hasSeenChanges && (s.hasExpunges || (s.hasArrivals && o.needsArrivals)):
				// A server may report a change only after the commands that were pipelined behind NOOP.
				hasSeenChanges = true
			case errors.Is(err, errFetchRefused) && !wasRefused:
				// The cause may be the connection, as when its folder has been renamed.
				wasRefused, s.client = true, nil
			case errors.Is(err, errFetchRefused) && maxMessageCount > 0:
				maxMessageCount /= 2
			case isStale && staleCount < maxStaleCount:
				staleCount++
			default:
				return result, unwrapStaleError(err)
			}
		}
	})
}

// staleError asks for another attempt on the same session. It wraps the failure to report if none succeeds.
type staleError struct{ error }

func (e staleError) Unwrap() error { return e.error }

func unwrapStaleError(err error) error {
	if stale, isStale := errors.AsType[staleError](err); isStale {
		return stale.error
	}
	return err
}
