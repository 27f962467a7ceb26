package imap

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/internal/query"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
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
	// keysByMailbox holds the keys that the request has fetched, so that a second search need not fetch them again. It is
	// nil in a mailboxMerge.
	keysByMailbox map[mailbox]map[location]timeKey
	// prefetchBatch bounds the messages that all searches download ahead of the reply.
	prefetchBatch *batch
	// hint follows the position in the cursor. writesHints is true if the cursors of the reply have one.
	hint        string
	writesHints bool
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
	// hasUIDs is the result of hasAssignedUIDs for any of the mailboxes.
	hasUIDs bool
	// refusals is covered by undatedDigest too, in any search.
	refusals []*refusal
	// prefetched holds the messages whose download has begun. They may lie outside the range.
	prefetched map[location]*message
}

// addRange merges other, of another mailbox, into r. The keys must be sorted afterwards.
func (w *timeWalk) addRange(r *keyRange, other keyRange) {
	r.refusals = append(r.refusals, other.refusals...)
	r.keys = append(r.keys, other.keys...)
	r.isExhaustive = r.isExhaustive || other.isExhaustive
	r.hasUIDs = r.hasUIDs || other.hasUIDs
	r.undatedDigest += other.undatedDigest
	r.uidValidity = other.uidValidity
	maps.Copy(r.prefetched, other.prefetched)
	if w.isLater(r.horizon, other.horizon) {
		r.horizon = other.horizon
	}
}

func (r *request) newTimeWalk() (*timeWalk, error) {
	w := &timeWalk{request: r, direction: 1, queryTimes: allTimes, prefetchBatch: r.newBatch(nil)}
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
	var position string
	position, w.hint = r.capabilities.SplitCursor(r.Cursor.Value)
	err := w.readCursor(position)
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

// listMessagesByTime takes one round trip if the cursor knows the spacing of the matches, and otherwise two on Dovecot.
func (r *request) listMessagesByTime(ctx context.Context) (page, error) {
	w, err := r.newTimeWalk()
	if err != nil {
		return page{}, err
	}
	mailboxes, err := r.listMailboxes(ctx, r.Filter)
	if err != nil || w.isLater(w.start, w.end) {
		return page{}, err
	}
	if len(mailboxes) > maxUnboundedMailboxCount {
		return w.newMailboxMerge(mailboxes).listMessages(ctx)
	}
	found, err := w.searchAllMailboxes(ctx, mailboxes)
	if err != nil {
		return page{}, err
	}
	if w.layout.hasFolders && w.Cursor.Valid && len(mailboxes) > 0 && !found.hasUIDs {
		return page{}, errStorageAbsent
	}
	w.writesHints = w.needsUpcomingHints(found)
	listed, err := w.finishPage(found, mailboxes)
	if w.writesHints {
		w.appendUpcomingHints(&listed, found.keys)
	}
	return listed, err
}

// finishPage is buildPage after the checks of the cursor's digest.
func (w *timeWalk) finishPage(found keyRange, mailboxes []mailbox) (page, error) {
	switch {
	case w.hasSameDigest(found):
		listed := w.buildPage(found, mailboxes)
		return listed, w.buildRefusalRows(listed, found.refusals)
	case w.needsInterruptionRow(found):
		return w.buildInterruptionPage(found)
	case found.isExhaustive && (len(found.refusals) == 0 || !w.layout.hasFolders):
		return page{}, errDatesChanged
	default:
		return page{}, errRefusalsChanged
	}
}

// searchAllMailboxes searches the period that the spacing of the cursor suggests. If there is none, or if that period
// has too few matches, it takes the period from a sample.
func (w *timeWalk) searchAllMailboxes(ctx context.Context, mailboxes []mailbox) (keyRange, error) {
	w.keysByMailbox = map[mailbox]map[location]timeKey{}
	for _, listed := range mailboxes {
		w.keysByMailbox[listed] = map[location]timeKey{}
	}
	if w.spacing != 0 {
		found, err := w.mergeKeys(ctx, mailboxes, w.estimatePeriod())
		if err != nil || len(found.keys) >= w.Limit || found.horizon == w.end {
			return found, err
		}
	}
	planned, err := w.samplePeriod(ctx, mailboxes)
	if err != nil {
		return keyRange{}, err
	}
	return w.mergeKeys(ctx, mailboxes, planned)
}

// mergeKeys returns the keys of all mailboxes up to the nearest of their horizons. planned is that of listKeys.
func (w *timeWalk) mergeKeys(ctx context.Context, mailboxes []mailbox, planned *period) (keyRange, error) {
	merged := keyRange{horizon: w.end, prefetched: map[location]*message{}}
	search := func(o *operation) (keyRange, error) { return w.listKeys(o, planned) }
	for index, current := range runInMailboxes(ctx, w.request, mailboxes, search) {
		if w.isMailboxRefusal(ctx, current.err) {
			current = outcome[keyRange]{result: w.newRefusedRange(mailboxes[index])}
		}
		if current.err != nil {
			return keyRange{}, current.err
		}
		w.addRange(&merged, current.result)
	}
	merged.keys = w.sortKeys(merged.keys, merged.horizon)
	return merged, nil
}

func (w *timeWalk) newRefusedRange(owner mailbox) keyRange {
	refused := keyRange{horizon: w.end, hasUIDs: true}
	w.addRefusal(&refused, &refusal{owner: owner})
	return refused
}

// buildPage returns the first messages of found. mailboxes is in the order of their keys.
func (w *timeWalk) buildPage(found keyRange, mailboxes []mailbox) (result page) {
	previous := w.after
	for keys := found.keys; len(keys) > 0 && len(result.messages) <= w.Limit; {
		copies := keys[:countCopies(keys, keys[0])]
		isUnique := !keys[0].hasRank(previous) && (len(keys) == 1 || !keys[0].hasRank(keys[1]))
		previous = keys[0]
		keys = keys[len(copies):]
		ownerIndex, _ := slices.BinarySearchFunc(mailboxes, copies[0].mailboxKey, func(listed mailbox, key uint64) int { return cmp.Compare(listed.key, key) })
		var delivered copyProgress
		if w.isAmongCopies && countCopies(copies, w.after) > 0 {
			copies, delivered, _ = w.selectRemainingCopies(found)
		}
		for index, key := range copies[:min(len(copies), w.Limit+1)] {
			listed := found.prefetched[key.location]
			if listed == nil || key.isDateWithheld || listed.parsedTime.Unix() != key.unixTime {
				listed = &message{location: key.location, owner: mailboxes[ownerIndex]}
			}
			listed.keyTime, listed.mayRepeat = time.Unix(key.unixTime, 0), delivered.mayRepeat
			listed.hasReversibleCursor = isUnique && w.layout.hasFolders && w.KeyRules.HasCurrentTieOrder()
			delivered = delivered.addDelivery(key)
			if listed.precedesCopy = w.layout.hasFolders && index+1 < len(copies); listed.precedesCopy {
				listed.cursor = w.encodeCopyCursor(key, copies[index+1], delivered, found)
			} else {
				// A cursor after all copies of a message still follows it when it is moved to another mailbox.
				if len(keys) == 0 || !keys[0].hasRank(key) {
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
