package imap

import (
	"context"
	"slices"

	"github.com/fedsearch/fedsearch/internal/source"
)

// A request has two phases. The first lists the messages of the reply: by UID (uid_order.go), by time (time_order.go)
// or from locators (locator.go). The second turns them into rows (batch.go, download.go).
//
// Invariant: a reply depends only on the request, the configuration and the server's messages. What a connection has
// cached, the idle connections and the clock decide only which commands are sent, and when.

// page lists the messages of a reply. next follows all of them.
type page struct {
	messages []*message
	next     source.Cursor
	// appendHints, if set, completes the cursors once the rows are known.
	appendHints func(*page) error
	// buildDeferred, if set, returns the actual page, which has more than Limit messages. Only folderWalk.listMessages sets it.
	buildDeferred func() (page, error)
}

// truncate keeps at most messageCount messages. It requires that messageCount is positive.
func (p *page) truncate(messageCount int) {
	if messageCount < len(p.messages) {
		p.messages = p.messages[:messageCount]
		p.next = source.NewCursor(string(p.messages[messageCount-1].cursor))
	}
}

func (c *connector) FetchPage(ctx context.Context, pageRequest source.PageRequest, yield func(*source.Row) error) (source.Cursor, error) {
	r := c.newRequest(pageRequest)
	defer r.account.detach()
	defer r.releaseLongReplySlot()
	if len(r.Locators) > 0 {
		return source.Cursor{}, r.fetchLocatedRows(ctx, yield)
	}
	fetched, err := r.fetchNextRows(ctx)
	if err == nil && fetched.appendHints != nil {
		err = fetched.appendHints(&fetched)
	}
	if err != nil {
		return source.Cursor{}, err
	}
	return fetched.next, yieldRows(fetched.messages, yield)
}

func (r *request) fetchNextRows(ctx context.Context) (page, error) {
	const maxAttemptCount = 3
	listMessages := r.listMessagesByTime
	if r.Order == source.OrderSource {
		listMessages = r.listMessagesByUID
	}
	for range maxAttemptCount {
		listed, err := listMessages(ctx)
		if err != nil || len(listed.messages) == 0 {
			return listed, err
		}
		fetched, err := r.fetchRows(ctx, listed.messages)
		if err != nil {
			return page{}, err
		}
		// A message that has just left its folder may be in another one, where only a new search finds it.
		if index := slices.IndexFunc(fetched, func(m *message) bool { return m.state == stateGone }); index >= 0 && r.layout.hasFolders {
			fetched = fetched[:index]
		}
		if len(fetched) > 0 {
			listed.truncate(len(fetched))
			return listed, nil
		}
	}
	return page{}, errMessageMoved.error
}

func yieldRows(messages []*message, yield func(*source.Row) error) error {
	for _, current := range messages {
		if current.state == stateGone {
			continue
		}
		current.row.Cursor, current.row.MayRepeat = current.cursor, current.mayRepeat
		current.row.PrecedesCopy, current.row.HasReversibleCursor = current.precedesCopy, current.hasReversibleCursor
		if err := yield(&current.row); err != nil {
			return err
		}
	}
	return nil
}
