package imap

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/fedsearch/fedsearch/internal/content/email"
	"github.com/fedsearch/fedsearch/internal/content/extract"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/query/match"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/connpool"
)

// request is one call of the connector. It may use several sessions at once, and only probeOnce modifies it.
type request struct {
	*connector
	source.PageRequest
	account    *detachableAccount
	extractor  *extract.Extractor
	fileMemory source.FileMemory
	// maxAttachmentBytes bounds the searched attachments of one message, of which this node can hold availableAttachmentBytes.
	maxAttachmentBytes, availableAttachmentBytes int
	// memory charges account with the peak of what the request holds.
	memory *extract.Memory
	// residual is nil if every row passes.
	residual *match.Matcher
	// screen rejects most messages that fail residual without a row. It may be nil.
	screen *match.Screen
	// readsBody, readsAttachments and readsJournalReports say what the residual filter depends on.
	readsBody, readsAttachments, readsJournalReports bool
	// readsRecord is true if the request names a message by its id.
	readsRecord bool
	// acceptsOmissions is true if the server's own search decides, although it can omit a match: in an estimate, and in a walk
	// whose row order depends on it.
	acceptsOmissions bool
	// readsLabels is true if a search also reads the labels of Gmail.
	readsLabels bool
	// scanLimit is the limit of the caller. Limit is at most Capabilities.GetMaxLimit.
	scanLimit          int
	holdsLongReplySlot bool
	// probeOnce sets opensOtherMailbox, the result of probeMailboxes.
	probeOnce         sync.Once
	opensOtherMailbox bool
}

func (c *connector) newRequest(pageRequest source.PageRequest) *request {
	r := &request{
		connector: c, PageRequest: pageRequest, account: &detachableAccount{account: pageRequest.Memory},
		readsAttachments: email.ReadsAttachments(pageRequest.Residual), acceptsOmissions: pageRequest.NeedsFormat1Rows(),
	}
	r.scanLimit, r.Limit = r.Limit, min(r.Limit, c.capabilities.GetMaxLimit())
	if !r.acceptsOmissions && searchesBodies(r.Filter) {
		r.Filter = removeBodyPredicates(r.Filter)
	}
	r.readsLabels = r.acceptsOmissions || r.selectsFolders()
	fields := pageRequest.Residual.ListFields()
	r.readsBody = r.readsAttachments || slices.ContainsFunc(fields, func(name string) bool { return slices.Contains(bodyFields, name) })
	r.readsJournalReports = slices.ContainsFunc(fields, isOtherPartiesField)
	r.extractor = extract.New(r.account)
	r.extractor.OCR, r.extractor.RuleRevision = c.recognizer, pageRequest.RuleRevision
	r.applyFileMemory()
	r.memory = r.extractor.Memory
	if r.Residual.Kind != query.KindTrue {
		r.residual, r.screen = match.Compile(r.Residual), match.NewScreen(r.Residual)
	}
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

// operation is one attempt to do a part of a request on one session.
type operation struct {
	*request
	*session
	ctx     context.Context
	mailbox mailbox
	// isRepeated is true unless this is the first attempt, and wasRefused if an earlier one met errFetchRefused.
	isRepeated, wasRefused bool
	// hasExcessGuess is true if an earlier attempt met errExcessGuess.
	hasExcessGuess bool
	// hasUnreadableMessage is true if an earlier attempt suggests that Dovecot cannot read the file of a message. It then
	// fails every SEARCH that reads a header, so the source filters the headers itself.
	hasUnreadableMessage bool
	// needsArrivals is set if the result would differ with messages that arrived before the request. ignoresExpunges is
	// set if the operation itself finds out why a message is missing.
	needsArrivals, ignoresExpunges bool
}

// runOperation calls run with a session of target, and again if the server's answers show that the session's view was out of date.
func runOperation[R any](ctx context.Context, r *request, target mailbox, run func(*operation) (R, error)) (R, error) {
	const maxStaleCount = 3
	return connpool.Use(ctx, r.pools.GetPool(target.name), func(ctx context.Context, s *session) (result R, err error) {
		defer s.closeOnCancel(ctx)()
		s.attachRequest(ctx, r.memory)
		o := &operation{request: r, session: s, ctx: ctx, mailbox: target}
		for staleCount, hasSeenChanges := 0, false; ; o.isRepeated = true {
			if err := s.startAttempt(ctx); err != nil {
				return result, unwrapStaleError(err)
			}
			// The sizes of headers and keys are unknown beforehand, so they are only counted.
			if _, err := o.reserveDownload(0); err != nil {
				return result, err
			}
			result, err = run(o)
			_, isStale := errors.AsType[staleError](err)
			hasChanges := (s.hasExpunges && !o.ignoresExpunges) || (s.hasArrivals && o.needsArrivals)
			switch {
			case err == nil && hasChanges && !hasSeenChanges:
				// The commands of a pipeline have seen different states of a folder.
				hasSeenChanges = true
			case errors.Is(err, errFetchRefused) && !o.wasRefused:
				// The cause may be the connection, as when its folder has been renamed.
				o.wasRefused = true
				s.client = nil
			case s.isDovecot && !o.hasUnreadableMessage && (errors.Is(err, errSearchRefused) || errors.Is(err, errFetchRefused) || errors.Is(err, errDateRefused)):
				o.hasUnreadableMessage = true
				s.client = nil
			case isStale && staleCount < maxStaleCount:
				staleCount++
			default:
				return result, unwrapStaleError(err)
			}
		}
	})
}
