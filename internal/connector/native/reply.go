package native

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/source"
	"github.com/fedsearch/fedsearch/internal/transport/httpsource"
)

const (
	// windowBytes is the most that one read takes. Each read of a large reply gives up its slot of parseGate, and
	// at 32 KiB those handoffs were a quarter of a saturated node's CPU time.
	windowBytes = 128 << 10
	// smallWindowBytes is all that a reply gets before it has proved large, and so all that is not charged to its page.
	smallWindowBytes = 16 << 10
	// A reply may hold baseOverheadBytes outside its rows, and for each row its indentation and its cursor.
	baseOverheadBytes = 1 << 20
	rowOverheadBytes  = 64
	// maxCursorExpansion is the size of a byte as a JSON escape.
	maxCursorExpansion = 6
	maxCountReplyBytes = 64 << 10
	// A row is parsed up to oversizedRowFactor times max_row_bytes, within maxOversizedRowBytes.
	oversizedRowFactor   = 16
	maxOversizedRowBytes = 64 << 20
)

// replyLimits describes the replies that are legal for one request.
type replyLimits struct {
	maxRowCount, maxRowBytes, maxCursorBytes int
	hasRowCursors, isFromGateway             bool
	// A row above maxRowBytes is yielded up to oversizedRowBytes, because the caller refuses it only if it matches.
	oversizedRowBytes int
	// memory, if set, is charged for the buffers that exceed the small window.
	memory source.MemoryAccount
	// waitingCount, if set, counts the reply while it waits for a slot of parseGate.
	waitingCount *atomic.Int64
}

// searchReply is what remains of a reply once its rows have been yielded.
type searchReply struct {
	nextCursor         source.Cursor
	rowCount, rowBytes int
}

// replyParser parses the reply of POST /search while it streams.
type replyParser struct {
	replyState
	body bodyReader
	row  source.Row
	// releaseSlot is that of body.network.
	releaseSlot func()
	// rowCursors holds the decoded row cursors end to end, and rowCursorEnds the end of each.
	rowCursors    []byte
	rowCursorEnds []int
	window        [smallWindowBytes]byte
}

// replyState is the part of a parser that is reset for each reply.
type replyState struct {
	replyLimits
	searchReply
	stream                             jsonStream
	yield                              func(*source.Row) error
	hasRows, hasNextCursor, hasCursors bool
}

var parserPool = sync.Pool{New: func() any {
	created := new(replyParser)
	created.releaseSlot = created.body.network.releaseSlot
	return created
}}

// parseSearchReply yields the rows of response. yield may run in a slot of parseGate, so it calls source.Row.ReleaseParser before long work.
func parseSearchReply(ctx context.Context, response *http.Response, limits replyLimits, yield func(*source.Row) error) (searchReply, error) {
	p := parserPool.Get().(*replyParser)
	defer p.release()

	overheadBudget := baseOverheadBytes + limits.maxRowCount*rowOverheadBytes
	if limits.hasRowCursors {
		overheadBudget += limits.maxRowCount * limits.maxCursorBytes * maxCursorExpansion
	}
	maxBytes := int64(limits.maxRowCount)*int64(max(limits.maxRowBytes, limits.oversizedRowBytes)) + 2*int64(overheadBudget)
	if err := p.body.open(ctx, response, maxBytes, &limits); err != nil {
		return searchReply{}, err
	}
	p.replyLimits = limits
	p.yield = yield
	p.stream = jsonStream{reader: &p.body, storage: p.window[:], overheadBudget: overheadBudget, memory: limits.memory}
	if err := p.parseObject(); err != nil {
		return searchReply{}, err
	}
	return p.searchReply, nil
}

func (p *replyParser) release() {
	p.body.close()
	if len(p.stream.storage) > windowBytes {
		// The row points into the enlarged storage, which the pool must not retain.
		p.row = source.Row{}
	}
	if p.stream.window != nil {
		windowPool.Put(p.stream.window)
	}
	p.replyState = replyState{}
	p.row.Cursor = nil
	p.rowCursors = p.rowCursors[:0]
	p.rowCursorEnds = p.rowCursorEnds[:0]
	parserPool.Put(p)
}

func (p *replyParser) parseObject() error {
	p.stream.skipByteOrderMark()
	if err := p.stream.expect('{', "the reply is not a JSON object"); err != nil {
		return err
	}
	if err := p.stream.readList('}', p.parseMember); err != nil {
		return err
	}
	switch {
	case !p.hasRows:
		return newInvalidError(`the reply has no member "rows"`)
	case !p.hasNextCursor:
		return newInvalidError(`the reply has no member "next_cursor"`)
	case len(p.rowCursorEnds) > p.rowCount:
		return newInvalidError(`the reply has more "cursors" than "rows"`)
	}
	return p.stream.expectEnd()
}

func (p *replyParser) parseMember() error {
	literal, err := p.stream.readOverhead()
	if err != nil {
		return err
	}
	var storage [16]byte
	name, isString := appendStringValue(storage[:0], literal)
	if !isString {
		return newInvalidError(malformedDetail)
	}
	if err := p.stream.expect(':', malformedDetail); err != nil {
		return err
	}
	switch {
	case string(name) == "rows":
		return p.parseArray(&p.hasRows, `the reply must have one array "rows"`, p.parseRow)
	case string(name) == "cursors" && p.hasRowCursors:
		return p.parseArray(&p.hasCursors, `the reply must have one array "cursors"`, p.parseRowCursor)
	case string(name) == "problem" && p.isFromGateway:
		return p.parseLateProblem()
	case string(name) == "next_cursor":
		return p.parseNextCursor()
	}
	_, err = p.stream.readOverhead()
	return err
}

func (p *replyParser) parseArray(isSeen *bool, detail string, parseElement func() error) error {
	if *isSeen {
		return newInvalidError(detail)
	}
	*isSeen = true
	if err := p.stream.expect('[', detail); err != nil {
		return err
	}
	return p.stream.readList(']', parseElement)
}

func (p *replyParser) parseRow() error {
	text, err := p.stream.readValue(max(p.maxRowBytes, p.oversizedRowBytes), p.row.Parse)
	if err != nil {
		if errors.Is(err, errValueTooLarge) {
			return source.Errorf(api.SourceOverlongPage, "a row exceeds max_row_bytes %d", p.maxRowBytes)
		}
		return err
	}
	if p.hasRowCursors {
		if p.rowCount >= len(p.rowCursorEnds) {
			return newInvalidError(`cursor_type keyset requires one of "cursors" for each row, before "rows"`)
		}
		start := 0
		if p.rowCount > 0 {
			start = p.rowCursorEnds[p.rowCount-1]
		}
		p.row.Cursor = p.rowCursors[start:p.rowCursorEnds[p.rowCount]]
	}
	p.rowCount++
	p.rowBytes += len(text)
	if len(text) > ungatedBytes { // Even a word takes longer to match in such a row than the row has taken to parse.
		p.releaseSlot()
	}
	p.row.ReleaseParser = p.releaseSlot
	return p.yield(&p.row)
}

func (p *replyParser) parseRowCursor() error {
	if len(p.rowCursorEnds) == p.maxRowCount {
		return source.Errorf(api.SourceOverlongPage, "the reply has more than %d row cursors", p.maxRowCount)
	}
	literal, err := p.stream.readOverhead()
	if err != nil {
		return err
	}
	var isString bool
	p.rowCursors, isString = appendStringValue(p.rowCursors, literal)
	if !isString {
		return newInvalidError(`an element of "cursors" is not a string of valid UTF-8`)
	}
	p.rowCursorEnds = append(p.rowCursorEnds, len(p.rowCursors))
	return nil
}

func (p *replyParser) parseNextCursor() error {
	literal, err := p.stream.readOverhead()
	if err != nil {
		return err
	}
	var storage [64]byte
	value, isString := appendStringValue(storage[:0], literal)
	if p.hasNextCursor || (!isString && string(literal) != "null") {
		return newInvalidError(`the reply must have one "next_cursor": null, or a string of valid UTF-8`)
	}
	p.hasNextCursor = true
	p.nextCursor = source.Cursor{Value: string(value), Valid: isString}
	return nil
}

// appendStringValue appends the text of a validated JSON value. It returns false unless that is a string that can
// be sent back unchanged.
func appendStringValue(buffer, literal []byte) ([]byte, bool) {
	if literal[0] != '"' || !utf8.Valid(literal) {
		return buffer, false
	}
	return record.AppendUnescaped(buffer, literal[1:len(literal)-1]), true
}

func parseCountReply(response *http.Response) (api.HitCount, error) {
	body, err := httpsource.BufferBody(response, maxCountReplyBytes, nil)
	if err != nil {
		return api.HitCount{}, err
	}
	if string(bytes.TrimSpace(body)) == "null" {
		return api.HitCount{}, errors.ErrUnsupported
	}
	count := api.HitCount{Count: -1}
	if err := json.Unmarshal(body, &count); err != nil || count.Count < 0 {
		return api.HitCount{}, newInvalidError(`the reply is not an object whose "count" is a non-negative integer`)
	}
	return count, nil
}
