package imap

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// locatorMailboxBytes of a mailbox's key are in a locator. The rows of two mailboxes that share them cannot be located,
	// which among 500 mailboxes is a chance of 1 in 30,000 for each.
	locatorMailboxBytes = 3
	locatorMailboxMask  = 1<<(8*locatorMailboxBytes) - 1
)

// encodeLocator returns the folder's key, a part of the mailbox's, and the UID without its leading zeros. A message never
// changes under that name. The bytes that neighboring rows share come first, since a token stores those once.
func (l cursorLayout) encodeLocator(target location) []byte {
	locator := binary.BigEndian.AppendUint32(nil, target.folderKey)
	if l.hasMailboxes {
		locator = appendLittleEndian(locator, target.mailboxKey, locatorMailboxBytes)
	}
	return append(locator, bytes.TrimLeft(binary.BigEndian.AppendUint32(nil, target.uid), "\x00")...)
}

// decodeLocator is the inverse of encodeLocator. The UID is 0 if locator is not of that form.
func (l cursorLayout) decodeLocator(locator string) (target location) {
	if len(locator) <= len(l.encodeLocator(location{})) {
		return location{}
	}
	reader := bytes.NewBufferString(locator)
	target.folderKey = binary.BigEndian.Uint32(reader.Next(4))
	if l.hasMailboxes {
		target.mailboxKey = readLittleEndian(reader, locatorMailboxBytes)
	}
	for _, digit := range reader.Bytes() {
		target.uid = target.uid<<8 | uint32(digit)
	}
	if target.folderKey == 0 || string(l.encodeLocator(target)) != locator {
		return location{}
	}
	return target
}

// listLocatedMessages leaves out a locator that does not name exactly one mailbox that the request covers.
func (r *request) listLocatedMessages(ctx context.Context) (messages []*message, err error) {
	mailboxes, err := r.listMailboxes(ctx, r.Filter)
	if err != nil {
		return nil, err
	}
	mailboxesByKey := map[uint64][]mailbox{}
	for _, listed := range mailboxes {
		key := listed.key & locatorMailboxMask
		mailboxesByKey[key] = append(mailboxesByKey[key], listed)
	}
	for _, locator := range slices.Compact(slices.Sorted(slices.Values(r.Locators))) {
		target := r.layout.decodeLocator(locator)
		if owners := mailboxesByKey[target.mailboxKey]; target.uid != 0 && len(owners) == 1 {
			target.mailboxKey = owners[0].key
			messages = append(messages, &message{location: target, owner: owners[0]})
		}
	}
	return messages, nil
}

// fetchLocatedRows takes one round trip on warm connections, and one more for the sections of large messages.
func (r *request) fetchLocatedRows(ctx context.Context, yield func(*source.Row) error) error {
	remaining, err := r.listLocatedMessages(ctx)
	if err != nil {
		return err
	}
	selector := newSelector(r.Filter, r.layout)
	for len(remaining) > 0 {
		fetched, err := r.fetchRows(ctx, remaining)
		if err != nil {
			return err
		}
		remaining = remaining[len(fetched):]
		for _, current := range fetched {
			// Of all that a filter reads, only the name of the folder can change.
			target := &folder{name: current.folderName, key: current.folderKey}
			if selector.specializeFilter(current.owner, target).Kind == query.KindFalse {
				current.state = stateGone
			}
		}
		if err := yieldRows(fetched, yield); err != nil {
			return err
		}
	}
	return nil
}
