package imap

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"
	"golang.org/x/sync/errgroup"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// bodyPrefixBytes of each message are fetched at once. They hold the text of nearly all mail, which precedes its
	// attachments. Text beyond them costs one more round trip for the page.
	bodyPrefixBytes = 64 << 10
	// maxBatchBytes bounds the messages that a page holds in memory. A page that reaches it is short.
	maxBatchBytes = 8 << 20
)

// errMissingItems means that the client took an unsolicited update of the flags for the reply. Its code is retried.
var errMissingItems = source.Errorf(api.SourceUnreachable, "a reply to FETCH lacks the requested items")

// messageItems uses BODY.PEEK, which does not set \Seen.
var messageItems = &imap.FetchOptions{
	UID:           true,
	InternalDate:  true,
	Envelope:      true,
	BodyStructure: &imap.FetchItemBodyStructure{Extended: true},
	BodySection: []*imap.FetchItemBodySection{
		{Peek: true, Specifier: imap.PartSpecifierHeader, HeaderFields: []string{
			"From", "To", "Cc", "Subject", "Date", "Message-ID", "Content-Type", "Content-Transfer-Encoding", "Content-Disposition",
		}},
		{Peek: true, Specifier: imap.PartSpecifierText, Partial: &imap.SectionPartial{Size: bodyPrefixBytes}},
	},
}

// fetchedItems is the reply to FETCH for one message.
type fetchedItems struct {
	uid       imap.UID
	arrival   time.Time
	envelope  *imap.Envelope
	structure imap.BodyStructure
	// sections is keyed by formatSectionKey.
	sections map[string][]byte
	// isOverlong is true if sections were cut.
	isOverlong bool
}

func formatSectionKey(specifier imap.PartSpecifier, part []int) string {
	return fmt.Sprint(specifier, part)
}

// readItems keeps at most maxBytes of all sections.
func readItems(data *imapclient.FetchMessageData, maxBytes int) (fetchedItems, error) {
	items := fetchedItems{sections: map[string][]byte{}}
	for item := data.Next(); item != nil; item = data.Next() {
		switch item := item.(type) {
		case imapclient.FetchItemDataUID:
			items.uid = item.UID
		case imapclient.FetchItemDataInternalDate:
			items.arrival = item.Time
		case imapclient.FetchItemDataEnvelope:
			items.envelope = item.Envelope
		case imapclient.FetchItemDataBodyStructure:
			items.structure = item.BodyStructure
		case imapclient.FetchItemDataBodySection:
			var content []byte
			if item.Literal != nil {
				var err error
				if content, err = readLiteral(item.Literal, maxBytes); err != nil {
					return items, err
				}
				maxBytes -= len(content)
				items.isOverlong = items.isOverlong || int64(len(content)) < item.Literal.Size()
			}
			items.sections[formatSectionKey(item.Section.Specifier, item.Section.Part)] = content
		}
	}
	return items, nil
}

// readLiteral consumes the whole literal, and returns its first maxBytes.
func readLiteral(literal imap.LiteralReader, maxBytes int) ([]byte, error) {
	content := make([]byte, min(literal.Size(), int64(maxBytes)))
	if _, err := io.ReadFull(literal, content); err != nil {
		return nil, err
	}
	skipped, err := io.Copy(io.Discard, literal)
	if err == nil && int64(len(content))+skipped < literal.Size() {
		err = io.ErrUnexpectedEOF
	}
	return content, err
}

// receiveMessages calls handle for each message of the reply to command. It consumes the whole reply even if handle
// fails, because the client reads nothing else until then.
func (s *session) receiveMessages(command *imapclient.FetchCommand, handle func(fetchedItems) error) error {
	maxBytes := computeMaxFetchedBytes(s.capabilities.MaxRowBytes)
	var failure error
	for data := command.Next(); data != nil; data = command.Next() {
		items, err := readItems(data, maxBytes)
		if err != nil {
			// The connection is lost. Closing the command would read the literal again, in a race with the client.
			return classifyError("FETCH", err)
		}
		switch {
		case failure != nil:
		case items.isOverlong:
			failure = source.Errorf(api.SourceOverlongPage, "the header or the text of a message exceeds %d bytes; raise max_row_bytes", maxBytes)
		default:
			failure = handle(items)
		}
	}
	return cmp.Or(classifyError("FETCH", command.Close()), failure)
}

// batch collects the messages of one page. A server may send them in any order.
type batch struct {
	*session
	residual query.Filter
	// uids lists the requested messages in the order of the page, up to the first that did not fit.
	// Each is in messageByUID unless it has been deleted.
	uids         []imap.UID
	isFull       bool
	byteCount    int
	messageByUID map[imap.UID]*message
}

func (s *session) newBatch(residual query.Filter) *batch {
	return &batch{session: s, residual: residual, messageByUID: map[imap.UID]*message{}}
}

func (b *batch) fetchMessages(uids []imap.UID) error {
	if len(uids) == 0 || b.isFull {
		return nil
	}
	start := len(b.uids)
	b.uids = append(b.uids, uids...)
	command := b.client.Fetch(imap.UIDSetNum(uids...), messageItems)
	if err := b.receiveMessages(command, b.addMessage); err != nil {
		return err
	}
	var messages []*message
	for _, uid := range b.uids[start:] {
		if message := b.messageByUID[uid]; message != nil {
			messages = append(messages, message)
		}
	}
	if err := b.fetchMissingText(messages); err != nil {
		return err
	}
	for _, message := range messages {
		if err := message.finishRow(b.capabilities.MaxRowBytes, b.residual); err != nil {
			return err
		}
	}
	return nil
}

func (b *batch) addMessage(items fetchedItems) error {
	index := slices.Index(b.uids, items.uid)
	if index < 0 {
		return nil
	}
	if items.structure == nil || items.envelope == nil {
		return errMissingItems
	}
	added := parseMessage(items, b.options.TimeSource, b.capabilities.MaxRowBytes)
	b.messageByUID[items.uid] = added
	b.byteCount += added.estimateBytes()
	for b.byteCount > maxBatchBytes && len(b.uids) > 1 {
		last := b.uids[len(b.uids)-1]
		if dropped := b.messageByUID[last]; dropped != nil {
			b.byteCount -= dropped.estimateBytes()
			delete(b.messageByUID, last)
		}
		b.uids, b.isFull = b.uids[:len(b.uids)-1], true
	}
	return nil
}

// fetchMissingText fetches, in one round trip, the text parts that were not in the prefix of their message.
func (b *batch) fetchMissingText(messages []*message) error {
	var commands []*imapclient.FetchCommand
	for _, message := range messages {
		if len(message.missingParts) == 0 {
			continue
		}
		options := &imap.FetchOptions{UID: true}
		for _, part := range message.missingParts {
			options.BodySection = append(options.BodySection, &part.section)
		}
		commands = append(commands, b.client.Fetch(imap.UIDSetNum(message.uid), options))
	}
	// The replies may come in any order, and each blocks the client until it is read.
	var group errgroup.Group
	for _, command := range commands {
		group.Go(func() error {
			return b.receiveMessages(command, func(items fetchedItems) error { return b.messageByUID[items.uid].setParts(items.sections) })
		})
	}
	return group.Wait()
}
