package imap

import (
	"context"
	"math/bits"
	"slices"
	"time"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bounds"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// maxUnboundedMailboxCount mailboxes can all have a connection by default. Up to that number, each request searches all
	// of them, and so finds every message that has arrived ahead of the position.
	maxUnboundedMailboxCount = 32
	// minLoginTime is about the least time in which a server opens and searches a mailbox.
	minLoginTime = 100 * time.Millisecond
	// hintedTimeoutFactor times source_timeout may be spent on all mailboxes if hints spare the following pages that. The
	// scheduler allows a reply that keeps arriving 20 times source_timeout or more.
	hintedTimeoutFactor = 10
)

// mailboxMerge is a request in a time order over many mailboxes, in which each search costs a login. It searches only
// those whose bounds in the cursor's hint precede the end of the reply. Keys are the times multiplied by direction.
type mailboxMerge struct {
	*timeWalk
	mailboxes []mailbox
	// remainders is indexed like mailboxes. It bounds the first match after the keys of searchByIndex, if any.
	remainders    []bounds.Bound
	searchByIndex map[int]mailboxKeys
}

// mailboxKeys is the result of searching one mailbox.
type mailboxKeys struct {
	keyRange
	remainder bounds.Bound
	// isFinal is true if another search in this request would find no more.
	isFinal bool
	// isAlwaysSearched is true if the digest in the cursors depends on the mailbox.
	isAlwaysSearched bool
}

func (w *timeWalk) newMailboxMerge(mailboxes []mailbox) *mailboxMerge {
	w.writesHints = w.MaxHintBytes >= minHintBytes
	m := &mailboxMerge{timeWalk: w, mailboxes: mailboxes, searchByIndex: map[int]mailboxKeys{}}
	m.remainders = m.decodeHint()
	return m
}

func (m *mailboxMerge) listMessages(ctx context.Context) (page, error) {
	const maxRoundCount = 3
	if err := m.checkMailboxCount(); err != nil {
		return page{}, err
	}
	hintedBounds := slices.Clone(m.remainders)
	for round := range maxRoundCount {
		if err := m.searchNextMailboxes(ctx, round == 0 && m.spacing != 0); err != nil {
			return page{}, err
		}
	}
	if len(m.searchByIndex) == 0 {
		return page{}, nil // No mailbox has a further match.
	}
	if m.hasLostStorage(hintedBounds) {
		return page{}, errStorageAbsent
	}
	listed, err := m.finishPage(m.mergeSearches(), m.mailboxes)
	if m.writesHints {
		listed.appendHints = m.appendHints
	}
	return listed, err
}

// hasLostStorage reports whether no searched mailbox has ever had a message, although the cursor shows that one had.
func (m *mailboxMerge) hasLostStorage(hintedBounds []bounds.Bound) bool {
	expectsMessage := m.Cursor.Valid && len(m.searchByIndex) == len(m.mailboxes)
	for index, searched := range m.searchByIndex {
		if searched.hasUIDs {
			return false
		}
		expectsMessage = expectsMessage || hintedBounds[index].High != bounds.Infinity
	}
	return expectsMessage
}

func (m *mailboxMerge) checkMailboxCount() error {
	maxCount := m.maxTimeOrderMailboxCount
	if m.writesHints {
		maxCount *= hintedTimeoutFactor
	}
	if len(m.mailboxes) <= maxCount {
		return nil
	}
	return source.Errorf(api.SourceOverlongPage, "a page in a time order opens all %d selected mailboxes, which outlasts "+
		"source_timeout; select some with custodian:, search in the order interleave, or raise limits.max_concurrency",
		len(m.mailboxes))
}

// searchNextMailboxes searches those that may have a match before the end of the reply. With usesSpacing they share one
// period. Otherwise each finds its own, which takes more round trips in a large one.
func (m *mailboxMerge) searchNextMailboxes(ctx context.Context, usesSpacing bool) error {
	known := slices.Clone(m.remainders)
	for _, searched := range m.searchByIndex {
		for _, key := range searched.keys {
			known = append(known, bounds.NewExact(m.direction*key.unixTime))
		}
	}
	horizon := min(bounds.FindHorizon(known, m.Limit), m.direction*m.end)
	// The messages that the reply probably holds are downloaded while their mailbox has a connection.
	var planned *period
	downloadHorizon := horizon
	if usesSpacing {
		horizon = min(horizon, m.direction*m.estimateHorizon())
		planned = &period{horizon: m.direction * horizon, looksAhead: m.writesHints}
		downloadHorizon = min(horizon, m.direction*m.start+m.spacing.getDistance(m.Limit+maxMarginKeyCount/2))
	} else if horizon == m.direction*m.end {
		downloadHorizon = bounds.Unknown.Low
	}
	indexes, _ := bounds.SelectStreams(m.remainders, horizon)
	if usesSpacing && m.writesHints {
		indexes = append(indexes, bounds.SelectRefreshes(m.remainders, horizon, m.Limit)...)
	}
	indexes = slices.DeleteFunc(indexes, func(index int) bool { return m.searchByIndex[index].isFinal })
	selected := make([]mailbox, len(indexes))
	for position, index := range indexes {
		selected[position] = m.mailboxes[index]
	}
	search := func(o *operation) (mailboxKeys, error) { return m.searchMailbox(o, planned, downloadHorizon) }
	for position, current := range runInMailboxes(ctx, m.request, selected, search) {
		if m.isMailboxRefusal(ctx, current.err) {
			current.result, current.err = m.summarizeKeys(m.newRefusedRange(selected[position])), nil
		}
		if current.err != nil {
			return current.err
		}
		m.searchByIndex[indexes[position]], m.remainders[indexes[position]] = current.result, current.result.remainder
	}
	return nil
}

func (m *mailboxMerge) searchMailbox(o *operation, planned *period, downloadHorizon int64) (mailboxKeys, error) {
	found, err := m.listKeys(o, planned)
	if err != nil {
		return mailboxKeys{}, err
	}
	result := m.summarizeKeys(found)
	result.isFinal = result.isFinal || planned == nil
	result.isAlwaysSearched = result.isAlwaysSearched || o.hasUnreadableMessage
	hasLaterKey := planned != nil && len(result.keys) > 0 && m.isLater(result.keys[len(result.keys)-1].unixTime, planned.horizon)
	if m.writesHints && !result.isFinal && !result.isAlwaysSearched && !hasLaterKey {
		// A bound at the horizon of this search would make every page open a mailbox that is no longer in use.
		following := *m.timeWalk
		following.start = result.horizon + m.direction
		later, err := following.listKeys(o, nil)
		if err != nil {
			return mailboxKeys{}, err
		}
		if later.undatedDigest == 0 {
			result.remainder = m.findFirstBound(later)
		}
	}
	neededCount := m.countKeysUpTo(result.keys, downloadHorizon)
	result.prefetched = o.fetchKnownMessages(m.prefetchBatch, result.keys[:min(neededCount, m.Limit)])
	return result, nil
}

// summarizeKeys keeps only those keys of one mailbox that the reply can hold.
func (m *mailboxMerge) summarizeKeys(found keyRange) mailboxKeys {
	found.keys = m.sortKeys(found.keys, found.horizon) // The key of a refusal may lie outside the range.
	kept, cut := m.splitRange(found, m.Limit)
	kept.keys = slices.Clone(kept.keys)
	return mailboxKeys{
		keyRange: kept, remainder: m.findFirstBound(cut),
		isFinal: len(cut.keys) > 0 || found.horizon == m.end, isAlwaysSearched: found.undatedDigest != 0,
	}
}

// splitRange divides found after keyCount keys and their ties.
func (m *mailboxMerge) splitRange(found keyRange, keyCount int) (first, second keyRange) {
	keyCount = min(keyCount, len(found.keys))
	if keyCount > 0 {
		keyCount = m.countKeysUpTo(found.keys, m.direction*found.keys[keyCount-1].unixTime)
	}
	first, second = found, found
	first.keys, second.keys = found.keys[:keyCount], found.keys[keyCount:]
	if len(second.keys) > 0 {
		first.horizon = second.keys[0].unixTime - m.direction
	}
	return first, second
}

// countKeysUpTo returns the number of leading keys that do not exceed last, which is a key of bounds.
func (m *mailboxMerge) countKeysUpTo(keys []timeKey, last int64) int {
	keyCount, _ := slices.BinarySearchFunc(keys, last, func(key timeKey, last int64) int {
		if m.direction*key.unixTime <= last {
			return -1
		}
		return 1
	})
	return keyCount
}

func (m *mailboxMerge) findFirstBound(found keyRange) bounds.Bound {
	switch {
	case len(found.keys) > 0:
		return bounds.NewExact(m.direction * found.keys[0].unixTime)
	case found.horizon == m.end:
		return bounds.Ended
	}
	return bounds.NewLowerBound(m.direction*found.horizon + 1)
}

// mergeSearches returns the keys before the least of remainders, as many as the reply and its spacing need.
func (m *mailboxMerge) mergeSearches() keyRange {
	merged := keyRange{prefetched: map[location]*message{}}
	horizon := m.direction * m.end
	for index, remainder := range m.remainders {
		if remainder != bounds.Ended {
			horizon = min(horizon, remainder.Low-1)
		}
		if searched, isSearched := m.searchByIndex[index]; isSearched {
			m.addRange(&merged, searched.keyRange)
		}
	}
	merged.horizon = m.direction * horizon
	merged.keys = m.sortKeys(merged.keys, merged.horizon)
	merged, _ = m.splitRange(merged, m.Limit+maxMarginKeyCount/2)
	return merged
}

// extendHorizon returns the end of a period that probably holds the next match of a mailbox with folders, and few more.
func (w *timeWalk) extendHorizon(horizon int64, folders []folder) int64 {
	const assumedSeconds, unfilteredCount, filteredCount = 5 * 365 * secondsPerDay, 64, 1024
	lookaheadCount := int64(unfilteredCount)
	if slices.ContainsFunc(listPredicates(w.untimedFilter), isHeaderPredicate) {
		lookaheadCount = filteredCount
	}
	// New mail rarely changes a power of two, so the search that is sent with the listing stays valid.
	messageCount := int64(1) << bits.Len64(uint64(countMessages(folders)))
	if messageCount <= 2*lookaheadCount {
		return w.end
	}
	return w.roundHorizon(horizon + w.direction*assumedSeconds*lookaheadCount/messageCount)
}
