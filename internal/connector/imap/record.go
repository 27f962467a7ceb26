package imap

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// contentChunkBytes of an original are fetched at a time, so that a slow reader holds no connection.
const contentChunkBytes = 2 << 20

// findMailbox returns the mailbox of a row. An id opens only a mailbox that the source covers.
func (r *request) findMailbox(ctx context.Context, target location) (mailbox, error) {
	mailboxes, err := r.listOwners(ctx, []uint64{target.mailboxKey}, math.MaxUint64)
	if err != nil {
		return mailbox{}, err
	}
	index := slices.IndexFunc(mailboxes, func(candidate mailbox) bool { return candidate.key == target.mailboxKey })
	if index < 0 || target.uid == 0 {
		return mailbox{}, source.ErrRecordNotFound
	}
	return mailboxes[index], nil
}

func (c *connector) FetchRecord(ctx context.Context, id string, yield func(*source.Row) error) error {
	r := c.newRequest(source.PageRequest{UsesContract: true})
	r.readsRecord = true
	r.readsBody, r.KeyRules = true, source.KeyRulesTruncatedTime
	r.readsAttachments = true
	owner, isRefusalRow, err := r.findRefusalOwner(ctx, id)
	if err != nil {
		return err
	}
	if isRefusalRow {
		return r.fetchRefusalRow(ctx, owner, yield)
	}
	target := c.layout.parseID(id)
	owner, err = r.findMailbox(ctx, target)
	if err != nil {
		return err
	}
	fetched, err := r.fetchRows(ctx, []*message{{location: target, owner: owner}})
	if errors.Is(err, errFolderCopied) {
		fetched, err = r.fetchCopiedRow(ctx, owner, target)
	}
	switch {
	case err != nil:
		return err
	case fetched[0].state == stateGone:
		return source.ErrRecordNotFound
	default:
		return yield(&fetched[0].row)
	}
}

// fetchCopiedRow is fetchRows for the message at target, whose folder has another key because of a copy.
func (r *request) fetchCopiedRow(ctx context.Context, owner mailbox, target location) ([]*message, error) {
	copies, err := r.findFolderCopies(ctx, owner, target)
	if err != nil {
		return nil, err
	}
	target.folderKey = copies[0].key
	return r.fetchRows(ctx, []*message{{location: target, owner: owner, folderCopies: copies}})
}

func (c *connector) OpenContent(ctx context.Context, id string) (*source.Content, error) {
	reader := &contentReader{ctx: ctx, request: c.newRequest(source.PageRequest{}), target: c.layout.parseID(id)}
	reader.request.readsRecord = true
	owner, isRefusalRow, err := reader.request.findRefusalOwner(ctx, id)
	if isRefusalRow && !c.layout.hasFolders { // Only Gmail's size limit gives such a source that row.
		err = reader.request.fetchRefusalRow(ctx, owner, func(*source.Row) error { return nil })
	}
	if err != nil || isRefusalRow {
		return nil, cmp.Or(err, errors.ErrUnsupported)
	}
	reader.owner, err = reader.request.findMailbox(ctx, reader.target)
	if err != nil {
		return nil, err
	}
	err = reader.fetchChunk()
	if errors.Is(err, errFolderCopied) {
		var copies []folder
		if copies, err = reader.request.findFolderCopies(ctx, reader.owner, reader.target); err == nil {
			reader.target.folderKey = copies[0].key
			err = reader.fetchChunk()
		}
	}
	if err != nil {
		return nil, err
	}
	// RFC822.SIZE is only an estimate on Exchange.
	content := &source.Content{Body: io.NopCloser(reader), FileName: id + ".eml", MediaType: "message/rfc822", ByteCount: -1}
	content.UIDValidity = reader.uidValidity
	if reader.isAtEnd {
		content.ByteCount = int64(reader.offset)
	}
	return content, nil
}

// contentReader reads the original of a message.
type contentReader struct {
	ctx     context.Context
	request *request
	owner   mailbox
	target  location
	chunk   bytes.Reader
	// uidValidity is that of the folder of the chunk.
	uidValidity uint32
	// offset follows the chunk.
	offset  int
	isAtEnd bool
}

func (c *contentReader) Read(buffer []byte) (int, error) {
	if c.chunk.Len() == 0 && !c.isAtEnd {
		if err := c.fetchChunk(); err != nil {
			return 0, err
		}
	}
	return c.chunk.Read(buffer)
}

// contentChunk is a part of an original. content is nil if the message does not exist.
type contentChunk struct {
	content                []byte
	folderKey, uidValidity uint32
}

func (o *operation) fetchChunk(target location, offset int) (chunk contentChunk, err error) {
	o.needsArrivals = true
	folders, err := o.resolveFolders([]uint32{target.folderKey})
	found := folders[target.folderKey]
	if err != nil || found == nil {
		return chunk, err
	}
	chunk.folderKey, chunk.uidValidity = found.key, found.uidValidity
	uids := []uint32{target.uid}
	commands := o.listFetchCommands(uids, fmt.Sprintf("BODY.PEEK[]<%d.%d>", offset, contentChunkBytes), false)
	err = o.runSteps(newFetchStep(found, commands, nil, func(items *fetchedItems) error {
		chunk.content = items.sections[wholeSection]
		return nil
	}))
	if err != nil || chunk.content != nil {
		return chunk, err
	}
	existing, err := o.findExistingUIDs(map[*folder][]uint32{found: uids})
	if len(existing[found]) > 0 {
		return chunk, errFetchRefused
	}
	return chunk, err
}

func (c *contentReader) fetchChunk() error {
	target, offset := c.target, c.offset
	chunk, err := runOperation(c.ctx, c.request, c.owner, func(o *operation) (contentChunk, error) {
		return o.fetchChunk(target, offset)
	})
	switch {
	case err != nil:
		return err
	case chunk.content != nil:
	case c.offset == 0:
		return source.ErrRecordNotFound
	default:
		return source.Errorf(api.SourceChanged, "the message was deleted or moved during the download")
	}
	c.chunk.Reset(chunk.content)
	c.target.folderKey, c.uidValidity = chunk.folderKey, chunk.uidValidity
	c.offset += len(chunk.content)
	c.isAtEnd = len(chunk.content) < contentChunkBytes
	return nil
}

// CountRows gives no count where that would read the text of every message, or open every mailbox.
func (c *connector) CountRows(ctx context.Context, filter query.Filter) (api.HitCount, error) {
	r := c.newRequest(source.PageRequest{Filter: filter})
	r.acceptsOmissions = true
	mailboxes, err := r.listMailboxes(ctx, filter)
	if err != nil {
		return api.HitCount{}, err
	}
	if len(mailboxes) > c.maxConnectionCount || slices.ContainsFunc(listPredicates(filter), isBodyPredicate) {
		return api.HitCount{}, errors.ErrUnsupported
	}
	total := api.HitCount{Exact: true}
	for _, current := range runInMailboxes(ctx, r, mailboxes, (*operation).countMessages) {
		if r.isMailboxRefusal(ctx, current.err) {
			current.result, current.err = api.HitCount{Count: 1}, nil
		}
		if current.err != nil {
			return api.HitCount{}, current.err
		}
		total = api.HitCount{Count: total.Count + current.result.Count, Exact: total.Exact && current.result.Exact}
	}
	return total, nil
}

func (o *operation) countMessages() (api.HitCount, error) {
	o.needsArrivals = true
	folders, err := o.listFolders()
	if err != nil {
		return api.HitCount{}, err
	}
	total := api.HitCount{Exact: true}
	var filtered []*segment
	for _, counted := range o.listWholeFolders(folders, o.Filter) {
		if counted.filter.Kind == query.KindTrue {
			total.Count += int64(counted.folder.messageCount)
		} else {
			filtered = append(filtered, counted)
		}
	}
	err = o.runSteps(o.listSearchSteps(filtered)...)
	for _, counted := range filtered {
		total = api.HitCount{Count: total.Count + int64(len(counted.matches))}
	}
	if o.findRefusal() != nil {
		total = api.HitCount{Count: total.Count + 1}
	}
	return total, err
}
