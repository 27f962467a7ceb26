package imap

import (
	"cmp"
	"slices"
	"time"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

// sortSpan is the period next to the cursor that a page sorts first. SORT cannot resume, and lists every message in
// its range, so the whole remainder is sorted only if this period does not hold the page.
const sortSpan = 30 * day

// timePage is one request in a time order.
type timePage struct {
	*session
	request source.PageRequest
	after   position
	// direction is 1 for OrderOldest and -1 for OrderNewest.
	direction int
}

// fetchPageByTime takes two round trips, SORT and then FETCH.
func (s *session) fetchPageByTime(request source.PageRequest, after position, emit func(*source.Row)) (source.Cursor, error) {
	if !s.client.Caps().Has(imap.CapSort) {
		return source.Cursor{}, source.Errorf(api.SourceInvalidResponse, "the server lacks the extension SORT; remove sortable")
	}
	page := timePage{session: s, request: request, after: after, direction: 1}
	if request.Order == source.OrderNewest {
		page.direction = -1
	}
	if !after.isStart() {
		if next, err := page.fetchSpan(sortSpan, emit); err != nil || next.Valid {
			return next, err
		}
	}
	return page.fetchSpan(0, emit)
}

func (p *timePage) compareToCursor(message *message, cursor position) int {
	return p.direction * cmp.Or(cmp.Compare(message.unixTime, cursor.unixTime), cmp.Compare(message.uid, cursor.uid))
}

// fetchSpan emits the next messages within span of the cursor. With a span, a cursor that is not Valid means that it
// emitted none. Without, it means the end.
func (p *timePage) fetchSpan(span time.Duration, emit func(*source.Row)) (source.Cursor, error) {
	uids, uidValidity, err := p.sortRemainder(span)
	if err != nil || (span > 0 && len(uids) <= p.request.Limit) {
		return source.Cursor{}, err
	}
	batch := p.newBatch(p.request.Residual)
	if err := batch.fetchMessages(uids[:min(len(uids), p.request.Limit)]); err != nil {
		return source.Cursor{}, err
	}
	last, next := p.after, source.Cursor{}
	for _, uid := range batch.uids {
		message := batch.messageByUID[uid]
		if message == nil {
			return source.Cursor{}, errDeletedDuringPage
		}
		// The search returns a superset of the span, and is complete only inside it.
		if span > 0 && int64(p.direction)*(message.unixTime-p.after.unixTime) > int64(span/time.Second) {
			break
		}
		if !last.isStart() && p.compareToCursor(message, last) <= 0 {
			return source.Cursor{}, source.Errorf(api.SourceInvalidResponse,
				"the server sorts a message by another time than its row shows; set time_source to %s", timeFromArrival)
		}
		last = position{uidValidity: uidValidity, uid: uid, unixTime: message.unixTime}
		message.row.Cursor = last.encodeTimeCursor()
		next = source.NewCursor(string(message.row.Cursor))
		emit(&message.row)
	}
	if span == 0 && len(batch.uids) == len(uids) {
		return source.Cursor{}, nil
	}
	return next, nil
}

// errDeletedDuringPage has a code that is retried.
var errDeletedDuringPage = source.Errorf(api.SourceUnreachable, "a message was deleted between SORT and FETCH")

// sortRemainder returns the UIDs after the cursor, in the order of the request.
func (p *timePage) sortRemainder(span time.Duration) (uids []imap.UID, uidValidity uint32, err error) {
	criteria := p.buildCriteria(p.request.Filter)
	if !p.after.isStart() {
		bounds := [2]time.Time{time.Unix(p.after.unixTime, 0)}
		if span > 0 {
			bounds[1] = bounds[0].Add(time.Duration(p.direction) * span)
		}
		if p.direction < 0 {
			slices.Reverse(bounds[:])
		}
		criteria = buildAnd(criteria, p.buildTimeCriteria(bounds[0], bounds[1]))
	}
	key := imapclient.SortKeyDate
	if p.options.TimeSource == timeFromArrival {
		key = imapclient.SortKeyArrival
	}
	examine := p.examineMailbox()
	sort := p.client.UIDSort(&imapclient.SortOptions{SearchCriteria: &criteria, SortCriteria: []imapclient.SortCriterion{{Key: key}}})
	mailbox, err := waitForMailbox(examine, p.after)
	if err != nil {
		return nil, 0, err
	}
	numbers, err := sort.Wait()
	if err != nil {
		return nil, 0, classifyError("SORT", err)
	}
	for _, number := range numbers {
		uids = append(uids, imap.UID(number))
	}
	if p.direction < 0 {
		// The key REVERSE would leave ties in ascending order.
		slices.Reverse(uids)
	}
	uids, err = p.skipThroughCursor(uids)
	return uids, mailbox.UIDValidity, err
}

// skipThroughCursor removes the UIDs up to the cursor. If the cursor's message has been deleted, it finds the index
// by binary search, at one round trip a step.
func (p *timePage) skipThroughCursor(uids []imap.UID) ([]imap.UID, error) {
	if index := slices.Index(uids, p.after.uid); index >= 0 || p.after.isStart() {
		return uids[index+1:], nil
	}
	var err error
	index, _ := slices.BinarySearchFunc(uids, p.after, func(uid imap.UID, after position) int {
		batch := p.newBatch(query.Filter{})
		if err = cmp.Or(err, batch.fetchMessages([]imap.UID{uid})); err != nil || batch.messageByUID[uid] == nil {
			err = cmp.Or(err, error(errDeletedDuringPage))
			return 0
		}
		return p.compareToCursor(batch.messageByUID[uid], after)
	})
	return uids[index:], err
}
