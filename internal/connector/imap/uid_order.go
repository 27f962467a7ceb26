package imap

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/fedsearch/fedsearch/internal/source"
)

// mailboxBatchSize is the number of mailboxes that a request searches at once after two have ended without filling it.
const mailboxBatchSize = 16

// listMessagesByUID reads on in the mailbox of the cursor, and then in the following ones.
func (r *request) listMessagesByUID(ctx context.Context) (result page, err error) {
	var after uidPosition
	if r.Cursor.Valid {
		after, err = r.layout.decodeUIDCursor(r.Cursor.Value)
		if err != nil {
			return page{}, err
		}
	}
	mailboxes, err := r.listMailboxes(ctx, r.Filter)
	if err != nil {
		return page{}, err
	}
	mailboxes = slices.DeleteFunc(mailboxes, func(candidate mailbox) bool {
		ended := r.layout.getPositionAfterRefusal(candidate)
		return candidate.key < after.mailboxKey || after.location == ended.location && after.progress.sums == ended.progress.sums
	})
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	searches := r.prepareSearches(ctx, mailboxes[:min(len(mailboxes), 2+mailboxBatchSize)], after)
	for index, search := range searches {
		if index == 2 {
			// Most mailboxes hold no match of a rare term.
			startSearches(searches[index:])
		}
		found, err := search()
		if err == nil && found.buildDeferred != nil {
			found, err = r.buildLongReply(ctx, found.buildDeferred)
		}
		if r.isMailboxRefusal(ctx, err) {
			found, err = r.appendRefusal(page{}, &refusal{owner: mailboxes[index]})
		}
		_, isFolderRefused := errors.AsType[folderError](err)
		switch {
		case index > 0 && (isFolderRefused || source.IsAuthenticationFailure(err)):
			// The rows before this mailbox stay readable. The next request starts at it, and reports its failure.
			return result, nil
		case err != nil:
			return page{}, err
		}
		result.messages = append(result.messages, found.messages...)
		result.next = found.next
		if !found.next.Valid && index+1 < len(mailboxes) {
			result.next = r.layout.newUIDCursor(after.moveToMailbox(mailboxes[index+1]))
		}
		if index > 0 {
			result.truncate(r.Limit)
		}
		if found.next.Valid || len(result.messages) >= r.Limit {
			break
		}
	}
	return result, nil
}

func (l cursorLayout) newUIDCursor(position uidPosition) source.Cursor {
	return source.NewCursor(string(l.encodeUIDCursor(position)))
}

// moveToMailbox returns p if it is in target, and otherwise the start of target.
func (p uidPosition) moveToMailbox(target mailbox) uidPosition {
	if p.mailboxKey == target.key {
		return p
	}
	return uidPosition{location: location{mailboxKey: target.key}, spacing: p.spacing}
}

// mailboxSearch returns the next messages of a mailbox, with a cursor that is not Valid at its end. Only its first call searches.
type mailboxSearch func() (page, error)

func startSearches(searches []mailboxSearch) {
	for _, search := range searches {
		go func() { _, _ = search() }() // A later call returns the same result.
	}
}

// prepareSearches returns the search of each of mailboxes. The first starts the second once it expects to reach its
// end, and each starts the next while the reply probably lacks matches.
func (r *request) prepareSearches(ctx context.Context, mailboxes []mailbox, after uidPosition) []mailboxSearch {
	searches, guessDistances := make([]mailboxSearch, len(mailboxes)), make([]atomic.Int64, len(mailboxes))
	if len(mailboxes) > 0 {
		guessDistances[0].Store(after.spacing.getDistance(r.countGuessedMatches()))
	}
	for index, target := range mailboxes {
		template := folderWalk{after: after.moveToMailbox(target)}
		template.startNextMailbox = func(guessDistance int64) {
			if index+1 < len(searches) && (index == 0 || guessDistance > 0) {
				guessDistances[index+1].Store(guessDistance)
				startSearches(searches[index+1 : index+2])
			}
		}
		if index == 0 {
			template.prefetchCount, template.mayExceedLimit = r.Limit, true
		}
		searches[index] = sync.OnceValues(func() (page, error) {
			release, err := r.admitDownload(ctx, target, template.prefetchCount)
			if err != nil {
				return page{}, err
			}
			defer release()
			return runOperation(ctx, r, target, func(o *operation) (page, error) {
				walk := template
				walk.operation, walk.guessDistance = o, guessDistances[index].Load()
				return walk.listMessages()
			})
		})
	}
	return searches
}
