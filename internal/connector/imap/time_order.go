package imap

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// minLoginTime is about the least time in which a server opens and searches a mailbox.
	minLoginTime = 100 * time.Millisecond
	// maxMarginKeyCount is the number of keys, of about 170 bytes each, that a request fetches to make a second search unlikely.
	maxMarginKeyCount = 300
	secondsPerDay     = int64(day / time.Second)
)

// timeWalk is a request in a time order. It orders the messages by the times that their rows show, and uses the server
// only to narrow them down: SORT cannot resume, is missing from large providers, and reads some dates differently.
type timeWalk struct {
	*request
	// direction is 1 for OrderOldest and -1 for OrderNewest.
	direction int64
	// after and spacing are those of the cursor, if the request has one.
	after   timeKey
	spacing spacing
	// isAmongCopies is true if the cursor is among the copies of a message. after then precedes all of them.
	isAmongCopies bool
	// storedLocation is that of the cursor, with any digest in it.
	storedLocation location
	// start and end are the first and the last time to deliver, in the direction of the walk.
	start, end int64
	// queryTimes is the range that the query allows, without the bounds of this request.
	queryTimes timeRange
	// untimedFilter is the pushed filter without the conjuncts that start and end hold.
	untimedFilter query.Filter
	// keysByMailbox holds the keys that the request has fetched, so that a second search need not fetch them again.
	keysByMailbox map[mailbox]map[location]timeKey
}

// keyRange lists, in order, the keys of all matches from the cursor to the time horizon.
type keyRange struct {
	keys    []timeKey
	horizon int64
	// uidValidity is that of the folder of a source that has one.
	uidValidity uint32
	// isExhaustive is true if the search has read every message, whatever its date. undatedDigest then identifies those of which the server
	// withholds the time.
	isExhaustive  bool
	undatedDigest uint64
	// refusals is covered by undatedDigest too, in any search.
	refusals []*refusal
}

func (r *request) newTimeWalk() (*timeWalk, error) {
	w := &timeWalk{request: r, direction: 1, queryTimes: allTimes}
	times, conjuncts := allTimes, []query.Filter{r.Filter}
	if r.Filter.Kind == query.KindAnd {
		conjuncts = r.Filter.Children
	}
	isBound := map[*query.Predicate]bool{}
	for _, conjunct := range conjuncts {
		if conjunct.Kind == query.KindPredicate && isTimePredicate(conjunct.Predicate) {
			times = times.narrow(conjunct.Predicate)
			if !conjunct.Predicate.IsRangeBound {
				w.queryTimes = w.queryTimes.narrow(conjunct.Predicate)
			}
			isBound[conjunct.Predicate] = true
		}
	}
	w.untimedFilter = keepPredicates(r.Filter, func(predicate *query.Predicate) bool { return !isBound[predicate] })
	w.start = times.earliest
	w.end = times.latest
	if r.Order == source.OrderNewest {
		w.direction = -1
		w.start, w.end = w.end, w.start
	}
	if !r.Cursor.Valid {
		return w, nil
	}
	err := w.readCursor(r.Cursor.Value)
	if w.isLater(w.after.unixTime, w.start) {
		w.start = w.after.unixTime
	}
	return w, err
}

// isLater reports whether the walk reaches unixTime after other.
func (w *timeWalk) isLater(unixTime, other int64) bool { return w.direction*(unixTime-other) > 0 }

// sortKeys returns those of keys that lie after the cursor and up to horizon, in order.
func (w *timeWalk) sortKeys(keys []timeKey, horizon int64) []timeKey {
	keys = slices.DeleteFunc(keys, func(key timeKey) bool {
		if !w.layout.hasFolders {
			key.folderKey = w.after.folderKey // That may hold a digest.
		}
		comparison := int(w.direction) * key.compare(w.after)
		isPassed := w.Cursor.Valid && (comparison < 0 || comparison == 0 && !w.isAmongCopies)
		return w.isLater(w.start, key.unixTime) || w.isLater(key.unixTime, horizon) || isPassed
	})
	slices.SortFunc(keys, func(a, b timeKey) int { return int(w.direction) * a.compare(b) })
	return keys
}

// listMessagesByTime takes one round trip if the cursor knows the spacing of the matches, and otherwise two or three.
func (r *request) listMessagesByTime(ctx context.Context) (page, error) {
	w, err := r.newTimeWalk()
	if err != nil {
		return page{}, err
	}
	mailboxes, err := r.listMailboxes(ctx, r.Filter)
	if err != nil || w.isLater(w.start, w.end) {
		return page{}, err
	}
	if len(mailboxes) > r.maxTimeOrderMailboxCount {
		return page{}, source.Errorf(api.SourceOverlongPage, "a page in a time order opens all %d selected mailboxes, which outlasts "+
			"source_timeout; select some with custodian:, search in the order interleave, or raise limits.max_concurrency", len(mailboxes))
	}
	w.keysByMailbox = map[mailbox]map[location]timeKey{}
	for _, listed := range mailboxes {
		w.keysByMailbox[listed] = map[location]timeKey{}
	}
	found, err := w.mergeKeys(ctx, mailboxes, w.spacing != 0)
	if err == nil && w.spacing != 0 && len(found.keys) < r.Limit && found.horizon != w.end {
		found, err = w.mergeKeys(ctx, mailboxes, false)
	}
	switch {
	case err != nil:
		return page{}, err
	case found.isExhaustive && !w.hasSameUndatedDigest(found) && len(found.refusals) == 0:
		return page{}, errDatesChanged
	case found.isExhaustive && !w.hasSameUndatedDigest(found), !found.isExhaustive && !w.hasSameRefusals(found):
		return page{}, errRefusalsChanged
	}
	listed := w.buildPage(found, mailboxes)
	return listed, w.buildRefusalRows(listed, found.refusals)
}

// mergeKeys returns the keys of all mailboxes up to the nearest of their horizons.
func (w *timeWalk) mergeKeys(ctx context.Context, mailboxes []mailbox, usesSpacing bool) (keyRange, error) {
	merged := keyRange{horizon: w.end}
	for index, current := range runInMailboxes(ctx, w.request, mailboxes, func(o *operation) (keyRange, error) { return w.listKeys(o, usesSpacing) }) {
		if w.isMailboxRefusal(ctx, current.err) {
			current = outcome[keyRange]{result: keyRange{horizon: w.end}}
			w.addRefusal(&current.result, &refusal{owner: mailboxes[index]})
		}
		if current.err != nil {
			return keyRange{}, current.err
		}
		merged.refusals = append(merged.refusals, current.result.refusals...)
		merged.keys = append(merged.keys, current.result.keys...)
		merged.isExhaustive = merged.isExhaustive || current.result.isExhaustive
		merged.undatedDigest += current.result.undatedDigest
		merged.uidValidity = current.result.uidValidity
		if w.isLater(merged.horizon, current.result.horizon) {
			merged.horizon = current.result.horizon
		}
	}
	merged.keys = w.sortKeys(merged.keys, merged.horizon)
	return merged, nil
}

// buildPage returns the first messages of found. mailboxes is in the order of their keys.
func (w *timeWalk) buildPage(found keyRange, mailboxes []mailbox) (result page) {
	for keys := found.keys; len(keys) > 0 && len(result.messages) <= w.Limit; {
		copies := keys[:countCopies(keys, keys[0])]
		keys = keys[len(copies):]
		ownerIndex, _ := slices.BinarySearchFunc(mailboxes, copies[0].mailboxKey, func(listed mailbox, key uint64) int { return cmp.Compare(listed.key, key) })
		var delivered copyProgress
		if w.isAmongCopies && countCopies(copies, w.after) > 0 {
			copies, delivered, _ = w.selectRemainingCopies(found)
		}
		for index, key := range copies[:min(len(copies), w.Limit+1)] {
			listed := &message{location: key.location, owner: mailboxes[ownerIndex], keyTime: time.Unix(key.unixTime, 0), mayRepeat: delivered.mayRepeat}
			delivered = delivered.addDelivery(key)
			if w.layout.hasFolders && index+1 < len(copies) {
				listed.cursor = w.encodeCopyCursor(key, copies[index+1], delivered, found)
			} else {
				// A cursor after all copies of a message still follows it when it is moved to another mailbox.
				if len(keys) == 0 || keys[0].unixTime != key.unixTime || keys[0].identity != key.identity {
					key.mailboxKey = w.getLastKey(key.unixTime, 0).mailboxKey
				}
				listed.cursor = w.encodeCursor(key, found)
			}
			result.messages = append(result.messages, listed)
		}
	}
	if found.horizon != w.end {
		result.next = source.NewCursor(string(w.encodeCursor(w.getLastKey(found.horizon, found.uidValidity), found)))
	}
	result.truncate(w.Limit)
	return result
}

// estimateSpacing returns the spacing of the middle half of the keys, since real mail has outliers in any year.
func (w *timeWalk) estimateSpacing(found keyRange) spacing {
	const minKeyCount = 8
	switch keyCount := len(found.keys); {
	case found.isExhaustive:
		return encodeUndatedDigest(found.undatedDigest)
	case found.horizon == w.end && keyCount <= w.Limit+maxMarginKeyCount:
		return maxSpacing // The next request searches to the end too, so the last page needs no second search.
	case keyCount < minKeyCount:
		return 0
	default:
		first, last := keyCount/4, keyCount*3/4
		return newSpacing(w.direction*(found.keys[last].unixTime-found.keys[first].unixTime), int64(last-first))
	}
}

// estimateHorizon returns a time before which the spacing of the cursor expects more than the requested messages. The
// margin carries the period across a weekend.
func (w *timeWalk) estimateHorizon() int64 {
	const spareKeyCount, marginSeconds = 50, 3 * secondsPerDay
	margin := min(marginSeconds, w.spacing.getDistance(maxMarginKeyCount))
	return w.roundHorizon(w.start + w.direction*(w.spacing.getDistance(w.Limit*3/2+spareKeyCount)+margin))
}

// roundHorizon extends horizon to the end of its day, which SEARCH returns anyway, but not beyond the end of the walk.
func (w *timeWalk) roundHorizon(horizon int64) int64 {
	horizon -= horizon % secondsPerDay
	if w.direction > 0 {
		horizon += secondsPerDay - 1
	}
	if w.isLater(horizon, w.end) || (w.direction > 0 && horizon > lastSearchTime) {
		return w.end
	}
	return horizon
}

// getLastKey returns the key that follows every message of unixTime in the walk.
func (w *timeWalk) getLastKey(unixTime int64, uidValidity uint32) timeKey {
	key := timeKey{unixTime: unixTime}
	if w.direction > 0 {
		key.identity = math.MaxUint32
		key.location = location{math.MaxUint64, math.MaxUint32, math.MaxUint32}
	}
	key.folderKey = cmp.Or(uidValidity, key.folderKey)
	return key
}
