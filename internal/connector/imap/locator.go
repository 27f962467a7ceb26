package imap

import (
	"bytes"
	"context"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// locatorMailboxBytes of a mailbox's key are in a locator. The rows of two mailboxes that share them cannot be located,
	// which among 500 mailboxes is a chance of 1 in 30,000 for each.
	locatorMailboxBytes = 3
	locatorMailboxMask  = 1<<(8*locatorMailboxBytes) - 1
	// maxSectionNameBytes bounds the names of sections in a locator, and maxNamedSectionBytes their content. More takes
	// longer to transfer than the round trip that the names save.
	maxSectionNameBytes  = 24
	maxNamedSectionBytes = 1 << 20
	// headerAbbreviation stands for headerSection in them.
	headerAbbreviation = "H"
)

var sectionNamePattern = regexp.MustCompile(`^([1-9]\d*\.)*([1-9]\d*|TEXT|` + headerAbbreviation + `)$`)

// encodeLocator returns the folder's key, a part of the mailbox's, the length of the UID and the UID. A message never
// changes under that name. The bytes that neighboring rows share come first, since a token stores those once.
//
// The names of the sections that took a second FETCH follow if they are short, so that the next one includes them.
func (l cursorLayout) encodeLocator(target location, sections []section) []byte {
	locator := binary.BigEndian.AppendUint32(nil, target.folderKey)
	if l.hasMailboxes {
		locator = appendLittleEndian(locator, target.mailboxKey, locatorMailboxBytes)
	}
	uid := bytes.TrimLeft(binary.BigEndian.AppendUint32(nil, target.uid), "\x00")
	locator = append(append(locator, byte(len(uid))), uid...)
	names := make([]string, len(sections))
	for index, current := range sections {
		names[index] = strings.Replace(current.name, headerSection, headerAbbreviation, 1)
	}
	if joined := strings.Join(names, " "); len(joined) <= maxSectionNameBytes && countBytes(sections) <= maxNamedSectionBytes {
		return append(locator, joined...)
	}
	return locator
}

// decodeLocator returns nil if locator is not a result of encodeLocator. The message has no owner yet.
func (l cursorLayout) decodeLocator(locator string) *message {
	if len(locator) <= len(l.encodeLocator(location{}, nil)) {
		return nil
	}
	reader := bytes.NewBufferString(locator)
	located := &message{locator: locator}
	located.folderKey = binary.BigEndian.Uint32(reader.Next(4))
	if l.hasMailboxes {
		located.mailboxKey = readLittleEndian(reader, locatorMailboxBytes)
	}
	uidBytes := int(reader.Next(1)[0])
	for _, digit := range reader.Next(uidBytes) {
		located.uid = located.uid<<8 | uint32(digit)
	}
	if located.folderKey == 0 || located.uid == 0 || reader.Len() > maxSectionNameBytes ||
		!strings.HasPrefix(locator, string(l.encodeLocator(located.location, nil))) {
		return nil
	}
	for name := range strings.FieldsSeq(reader.String()) {
		if !sectionNamePattern.MatchString(name) {
			return nil
		}
		located.sectionNames = append(located.sectionNames, strings.Replace(name, headerAbbreviation, headerSection, 1))
	}
	return located
}

// listLocatedMessages leaves out a locator that does not name exactly one mailbox that the request covers.
func (r *request) listLocatedMessages(ctx context.Context) (messages []*message, err error) {
	var (
		decoded     []*message
		mailboxKeys []uint64
	)
	for _, locator := range slices.Compact(slices.Sorted(slices.Values(r.Locators))) {
		if located := r.layout.decodeLocator(locator); located != nil {
			decoded, mailboxKeys = append(decoded, located), append(mailboxKeys, located.mailboxKey)
		}
	}
	mailboxes, err := r.listOwners(ctx, mailboxKeys, locatorMailboxMask)
	if err != nil {
		return nil, err
	}
	mailboxesByKey := map[uint64][]mailbox{}
	for _, listed := range mailboxes {
		key := listed.key & locatorMailboxMask
		mailboxesByKey[key] = append(mailboxesByKey[key], listed)
	}
	for _, located := range decoded {
		if len(mailboxesByKey[located.mailboxKey]) != 1 {
			continue
		}
		located.owner = mailboxesByKey[located.mailboxKey][0]
		located.mailboxKey = located.owner.key
		messages = append(messages, located)
	}
	return messages, nil
}

// fetchLocatedRows takes one round trip on warm connections, and one more for a message whose sections its locator cannot name.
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
