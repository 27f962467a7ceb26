package imap

import (
	"context"

	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
	"github.com/fedsearch/fedsearch/internal/scheduler/profile"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Dovecot lists the directory of a Maildir for the first body after each EXAMINE, and no folder may stay open between two round trips.
// A scan of small messages therefore has longer replies, so that it opens its folder less often.

const (
	defaultMaxScanLimit = 4 * defaultMaxLimit
	// maxScanBytes bounds the expected download of such a reply. A reply of defaultMaxLimit messages of 24 KB takes as much.
	maxScanBytes = 96 << 20
	// sizeSampleCount messages give that expectation. Their structures lack the header, which has about usualHeaderBytes.
	sizeSampleCount  = 64
	usualHeaderBytes = 2 << 10
	// longReplyBytes is charged for each reply above Limit. It covers 512 bytes for each of defaultMaxScanLimit messages without their rows.
	// A page would keep a smaller charge in its lease until it ends.
	longReplyBytes = 8 << 20
	// maxLongReplyCount bounds the replies above Limit that a connector builds at once. Each takes about 11 MB and several sessions.
	maxLongReplyCount = 2
	// minLongReplyFileMemory is just below the file memory of a node with the default memory_limit and peers. A search pins that value, so
	// all nodes choose the same replies.
	minLongReplyFileMemory = 80 << 20
)

// getSearchLimit returns the number of matches that the search aims at. It exceeds Limit only if the search itself reads no message.
func (w *folderWalk) getSearchLimit() int {
	readsHeaders := isNarrowedBy(w.Filter, isTimePredicate) || isNarrowedBy(w.Filter, isHeaderPredicate)
	if !w.mayExceedLimit || !w.isDovecot || !w.readsBody || readsHeaders || w.acceptsOmissions || w.hasUnreadableMessage || w.getMeter() != nil {
		return w.Limit
	}
	if w.fileMemory.Limit.LimitFileBytes(minLongReplyFileMemory, 1) < minLongReplyFileMemory {
		return w.Limit
	}
	return w.scanLimit
}

// chooseReplyLimit returns the number of matches of segments that the reply may hold. It takes a round trip if that can exceed Limit.
func (w *folderWalk) chooseReplyLimit(segments []*segment) (int, error) {
	matchCount := min(countMatches(segments), w.getSearchLimit())
	if matchCount <= w.Limit {
		return w.Limit, nil
	}
	var (
		steps                                 []step
		passedCount, sampleCount, sampleBytes int
	)
	stride := max(1, matchCount/sizeSampleCount)
	for _, current := range segments {
		var uids []uint32
		for _, uid := range current.matches[:min(len(current.matches), matchCount-passedCount)] {
			if passedCount++; passedCount%stride == 0 {
				uids = append(uids, uid)
			}
		}
		if len(uids) == 0 {
			continue
		}
		// RFC822.SIZE would make Dovecot record the sizes that it lacks.
		commands := []*wire.Command{newFetchCommand(wire.NewSet(uids).String(), "BODYSTRUCTURE INTERNALDATE")}
		steps = append(steps, newFetchStep(current.folder, commands, nil, func(items *fetchedItems) error {
			defer w.releaseItems(items)
			_, bodyBytes := countLeafBytes(items.structure, 0)
			sampleCount, sampleBytes = sampleCount+1, sampleBytes+min(usualHeaderBytes+bodyBytes, maxWholeBytes)
			return nil
		}))
	}
	if err := w.runSteps(steps...); err != nil || sampleCount == 0 {
		return w.Limit, err
	}
	return min(max(maxScanBytes/(sampleBytes/sampleCount), w.Limit), matchCount), nil
}

// buildLongReply calls buildPage once r has one of longReplySlots, which it keeps until FetchPage returns. The caller must hold no session.
func (r *request) buildLongReply(ctx context.Context, buildPage func() (page, error)) (page, error) {
	if !r.holdsLongReplySlot {
		span := profile.FromContext(ctx).StartQueue()
		err := source.AcquireLocally(ctx, r.longReplySlots, 1)
		span.End()
		if err != nil {
			return page{}, err
		}
		r.holdsLongReplySlot = true
		if err := r.memory.Reserve(longReplyBytes); err != nil {
			return page{}, err
		}
	}
	return buildPage()
}

func (r *request) releaseLongReplySlot() {
	if r.holdsLongReplySlot {
		r.longReplySlots.Release(1)
	}
}
