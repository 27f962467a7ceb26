package imap

import (
	"cmp"
	"math"
	"slices"

	"github.com/emersion/go-imap/v2"
	"github.com/emersion/go-imap/v2/imapclient"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

const maxSearchWindow = 1 << 20

// fetchPageByUID takes one round trip if the cursor lists the UIDs of the page: their FETCH is pipelined with the
// SEARCH that finds those of the next page. Otherwise a second FETCH follows the SEARCH.
func (s *session) fetchPageByUID(request source.PageRequest, after position, emit func(*source.Row)) (source.Cursor, error) {
	examine := s.examineMailbox()
	window := s.chooseWindow(after, request.Limit)
	criteria := s.buildCriteria(request.Filter)
	criteria.UID = []imap.UIDSet{{window}}
	search := s.sendSearch(criteria, imap.SearchOptions{ReturnAll: true})
	batch := s.newBatch(request.Residual)
	knownCount := min(len(after.upcoming), request.Limit)
	fetchErr := batch.fetchMessages(after.upcoming[:knownCount])
	mailbox, err := waitForMailbox(examine, after)
	if err = cmp.Or(err, fetchErr); err != nil {
		return source.Cursor{}, err
	}
	found, err := waitForUIDs(search, window)
	if err != nil {
		return source.Cursor{}, err
	}
	// The window of a cursor at the highest possible UID overlaps the cursor.
	found = slices.DeleteFunc(found, func(uid imap.UID) bool { return uid <= after.getLastKnownUID() })
	uids := slices.Concat(after.upcoming, found)
	if err := batch.fetchMessages(uids[knownCount:min(len(uids), request.Limit)]); err != nil {
		return source.Cursor{}, err
	}

	next := position{uidValidity: mailbox.UIDValidity, upcoming: uids}
	for _, uid := range batch.uids {
		next.uid, next.upcoming = uid, next.upcoming[1:]
		if message := batch.messageByUID[uid]; message != nil {
			message.row.Cursor = next.encodeUIDCursor(s.capabilities.MaxCursorBytes)
			emit(&message.row)
		}
	}
	if len(next.upcoming) == 0 {
		if next.uid, err = s.skipUnusedUIDs(window.Stop, mailbox, len(uids) == 0); err != nil || next.uid == math.MaxUint32 {
			return source.Cursor{}, err
		}
	}
	return source.NewCursor(string(next.encodeUIDCursor(s.capabilities.MaxCursorBytes))), nil
}

func (p position) getLastKnownUID() imap.UID {
	if len(p.upcoming) == 0 {
		return p.uid
	}
	return p.upcoming[len(p.upcoming)-1]
}

// chooseWindow returns the UIDs to search. Where the cursor shows how dense the matches are, the window is expected
// to hold a few pages of them. Its end is a number, because "n:*" includes the last message even if its UID is below n.
func (s *session) chooseWindow(after position, limit int) imap.UIDRange {
	const pagesPerWindow, minMatchCount = 4, 16
	lastKnown, size := uint64(after.getLastKnownUID()), uint64(s.options.SearchWindow)
	if count := uint64(len(after.upcoming)); count > 0 {
		size = min(size, (lastKnown-uint64(after.uid))*pagesPerWindow*uint64(max(limit, minMatchCount))/count)
	}
	return imap.UIDRange{Start: imap.UID(min(lastKnown+1, math.MaxUint32)), Stop: imap.UID(min(lastKnown+size, math.MaxUint32))}
}

// waitForUIDs returns the result of a search in ascending order.
func waitForUIDs(search *imapclient.SearchCommand, window imap.UIDRange) ([]imap.UID, error) {
	result, err := search.Wait()
	if err != nil {
		return nil, classifyError("SEARCH", err)
	}
	ranges, isUIDSet := result.All.(imap.UIDSet)
	if !isUIDSet && result.All != nil {
		return nil, source.Errorf(api.SourceInvalidResponse, "UID SEARCH returned sequence numbers")
	}
	var uids []imap.UID
	for _, found := range ranges {
		if found.Start < window.Start || found.Stop > window.Stop || found.Stop < found.Start {
			return nil, source.Errorf(api.SourceCursorLoop, "SEARCH returned a UID outside the requested range")
		}
		for offset := range found.Stop - found.Start + 1 {
			uids = append(uids, found.Start+offset)
		}
	}
	return uids, nil
}

// skipUnusedUIDs returns a UID from which to continue after lastSearched, or the highest possible UID at the end of
// the mailbox. After a window without a match it asks for the next message, so that a gap costs one page at most.
func (s *session) skipUnusedUIDs(lastSearched imap.UID, mailbox *imap.SelectData, wasWindowEmpty bool) (imap.UID, error) {
	if lastSearched == math.MaxUint32 || (mailbox.UIDNext != 0 && lastSearched >= mailbox.UIDNext-1) {
		return math.MaxUint32, nil
	}
	if !wasWindowEmpty {
		return lastSearched, nil
	}
	remainder := imap.SearchCriteria{UID: []imap.UIDSet{{{Start: lastSearched + 1, Stop: math.MaxUint32}}}}
	result, err := s.sendSearch(remainder, imap.SearchOptions{ReturnMin: true}).Wait()
	if err != nil {
		return 0, classifyError("SEARCH", err)
	}
	nextUID := imap.UID(result.Min)
	if ranges, _ := result.All.(imap.UIDSet); len(ranges) > 0 {
		nextUID = ranges[0].Start
	}
	if nextUID <= lastSearched {
		return math.MaxUint32, nil
	}
	return nextUID - 1, nil
}
