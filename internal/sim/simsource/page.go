package simsource

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fedsearch/fedsearch/internal/record"
	"github.com/fedsearch/fedsearch/internal/sim/admin"
	"github.com/fedsearch/fedsearch/internal/sim/federation"
)

// ErrCursorExpired is the cause of status 410.
var ErrCursorExpired = errors.New("cursor has expired")

// searchRequest is the body of POST /search. The last three members are the opt-in extensions.
type searchRequest struct {
	Filter     json.RawMessage `json:"filter"`
	Order      string          `json:"order"`
	Cursor     string          `json:"cursor"`
	Limit      int             `json:"limit"`
	Fields     []string        `json:"fields"`
	IDs        []string        `json:"ids"`
	RowCursors bool            `json:"row_cursors"`
}

// page is a reply before it is encoded.
type page struct {
	rows []rowKey
	// rowCursors is nil unless it was requested.
	rowCursors []string
	nextCursor string
	isLast     bool
}

// pager builds the page of one request.
type pager struct {
	server  *Server
	request *searchRequest
	faults  *faultSet
	stream  editedStream
	codec   cursorCodec
	start   cursor
	// epoch counts the expiries so far.
	epoch int
}

func (s *Server) buildPage(request *searchRequest, faults *faultSet) (page, error) {
	if request.IDs != nil {
		return s.fetchByID(request.IDs, faults)
	}
	base, err := s.catalog.getStream(request.Filter, cmp.Or(request.Order, orderSource))
	if err != nil {
		return page{}, err
	}
	return s.readStream(base, request, faults)
}

func (s *Server) readStream(base *stream, request *searchRequest, faults *faultSet) (_ page, err error) {
	if request.Limit < 1 && !s.settings.FixedPageSize {
		return page{}, fmt.Errorf("limit %d is less than 1", request.Limit)
	}
	state := s.changes.getState(true)
	p := &pager{server: s, request: request, faults: faults, stream: faults.applyEdits(base, state), epoch: faults.epoch}
	rejectsOldCursors := faults.has(admin.FaultExpiredCursors)
	if state != nil && state.ExpiryCount > 0 {
		p.epoch += state.ExpiryCount
		rejectsOldCursors = true
	}
	p.codec = cursorCodec{style: s.settings.CursorStyle, byteCount: s.settings.CursorBytes, hidesOffset: s.settings.HidesOffset, stream: &p.stream}
	p.start, err = p.codec.decodeCursor(request.Cursor)
	if err != nil {
		return page{}, err
	}
	isOpaque := request.Cursor != "" && s.settings.CursorStyle != federation.CursorOffset
	if isOpaque && rejectsOldCursors && p.start.epoch != p.epoch%(1<<epochBits) {
		return page{}, ErrCursorExpired
	}
	return p.buildPage(), nil
}

// fetchByID omits an id that no row has.
func (s *Server) fetchByID(ids []string, faults *faultSet) (page, error) {
	if len(ids) > s.settings.MaxPageSize {
		return page{}, fmt.Errorf("id count %d exceeds max_page_size %d", len(ids), s.settings.MaxPageSize)
	}
	result, state := page{isLast: true}, s.changes.getState(false)
	for _, id := range ids {
		key, ok := s.catalog.table.findRow(id)
		if key.isCopy {
			ok = ok && slices.Contains(faults.get(admin.FaultInsertedRows).Rows, key.index)
		} else {
			ok = ok && !slices.Contains(faults.get(admin.FaultDeletedRows).Rows, key.index)
		}
		if ok && state != nil {
			versions := state.AppendVersions(nil, key.index)
			ok = len(versions) > 0 && state.IsPresent(slices.Max(versions))
			if ok {
				key.index, key.idShift = slices.Max(versions), slices.Max(versions)-key.index
			}
		}
		if ok {
			result.rows = append(result.rows, key)
		}
	}
	return result, nil
}

func (p *pager) buildPage() page {
	var result page
	if p.request.RowCursors {
		result.rowCursors = []string{}
	}
	isEmptyFirst, limit := p.drawReply()
	if step, ok := p.findEmptyPageStep(isEmptyFirst); ok {
		result.nextCursor = p.issueCursor(p.start.position, step)
		return result
	}
	position := p.start.position
	if p.faults.has(admin.FaultFirstPage) {
		position = 0
	}
	result.rows = make([]rowKey, 0, limit)
	for {
		key, nextPosition, ok := p.stream.findRow(position)
		result.isLast = !ok
		if !ok || len(result.rows) == limit {
			break
		}
		result.rows = append(result.rows, key)
		position = nextPosition
		if p.request.RowCursors {
			result.rowCursors = append(result.rowCursors, p.issueCursor(position, 0))
		}
	}
	p.setNextCursor(&result, position, limit)
	return result
}

// findEmptyPageStep returns the step of the next cursor if the reply is an empty page.
func (p *pager) findEmptyPageStep(isDrawn bool) (step int, ok bool) {
	switch {
	case p.faults.has(admin.FaultEmptyCycle):
		return (p.start.step + 1) % p.faults.getCount(admin.FaultEmptyCycle, 2), true
	case p.faults.has(admin.FaultEmptyPages):
		return p.start.step + 1, p.start.step < p.faults.getCount(admin.FaultEmptyPages, 1000)
	}
	return 1, isDrawn && p.start.step == 0
}

// drawReply gives the same filter, order and cursor the same reply.
func (p *pager) drawReply() (isEmptyFirst bool, limit int) {
	settings, firstIndex := p.server.settings, p.stream.hash
	if key, _, hasRow := p.stream.findRow(p.start.position); hasRow {
		firstIndex = uint64(key.index)
	}
	excessCount := 0
	if p.faults.has(admin.FaultOverlongPage) {
		settings.ShortPageFraction = 0
		excessCount = p.faults.getCount(admin.FaultOverlongPage, 1)
	}
	isEmptyFirst, limit = settings.DrawReply(firstIndex, p.request.Limit)
	return isEmptyFirst, limit + excessCount
}

// setNextCursor sets the cursor of position, or the wrong cursor that an active fault calls for.
func (p *pager) setNextCursor(result *page, position, limit int) {
	switch faults := p.faults; {
	case faults.has(admin.FaultRepeatedCursor) && p.request.Cursor != "":
		result.nextCursor = p.request.Cursor
		result.isLast = false
		return
	case faults.has(admin.FaultEmptyCursor):
		result.nextCursor = ""
		result.isLast = false
		return
	case faults.has(admin.FaultFirstPage):
		position = p.start.position + position
		result.isLast = false
	case faults.has(admin.FaultOffsetSkip):
		position += 2 * faults.getCount(admin.FaultOffsetSkip, 1)
	case faults.has(admin.FaultStepBack):
		position = max(position-2*faults.getCount(admin.FaultStepBack, 5), 0)
	case faults.has(admin.FaultCycle):
		// The stream is cut into blocks of count pages, and the end of a block leads back to its start.
		blockSize := 2 * limit * faults.getCount(admin.FaultCycle, 2)
		if blockStart := p.start.position - p.start.position%blockSize; result.isLast || position >= blockStart+blockSize {
			position = blockStart
			result.isLast = false
		}
	}
	result.nextCursor = p.issueCursor(position, 0)
	if p.faults.has(admin.FaultLongCursor) {
		result.nextCursor += strings.Repeat("7", p.faults.getCount(admin.FaultLongCursor, 2000))
	}
}

func (p *pager) issueCursor(position, step int) string {
	next := cursor{position: position, step: step, epoch: p.epoch}
	if p.server.settings.MintCursors {
		next.nonce = int(p.server.mintedCursorCount.Add(1))
	}
	return p.codec.encodeCursor(next)
}

// appendJSON appends the body of the reply. With omitsLastID the member "id" of the last row has another name.
func (p *page) appendJSON(buffer []byte, encodeRow rowEncoder, omitsLastID bool) []byte {
	buffer = append(buffer, '{')
	if p.rowCursors != nil {
		buffer = append(buffer, `"cursors":[`...)
		for _, rowCursor := range p.rowCursors {
			buffer = append(record.AppendString(buffer, rowCursor), ',')
		}
		buffer = append(bytes.TrimSuffix(buffer, []byte(",")), "],"...)
	}
	buffer = append(buffer, `"rows":[`...)
	lastRowStart := len(buffer)
	for _, key := range p.rows {
		lastRowStart = len(buffer)
		buffer = append(encodeRow(buffer, key), ',')
	}
	if omitsLastID {
		buffer = append(buffer[:lastRowStart], bytes.ReplaceAll(buffer[lastRowStart:], []byte(`"id"`), []byte(`"key"`))...)
	}
	buffer = append(bytes.TrimSuffix(buffer, []byte(",")), `],"next_cursor":`...)
	if p.isLast {
		return append(buffer, "null}"...)
	}
	return append(record.AppendString(buffer, p.nextCursor), '}')
}
