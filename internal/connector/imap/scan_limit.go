package imap

import (
	"github.com/fedsearch/fedsearch/internal/connector/imap/wire"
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
	// listedMessageBytes is the memory of a message without its row.
	listedMessageBytes = 512
)

// getSearchLimit returns the number of matches that the search aims at. It exceeds Limit only if the search itself reads no message.
func (w *folderWalk) getSearchLimit() int {
	readsHeaders := isNarrowedBy(w.Filter, isTimePredicate) || isNarrowedBy(w.Filter, isHeaderPredicate)
	if !w.mayExceedLimit || !w.isDovecot || !w.readsBody || readsHeaders || w.acceptsOmissions || w.hasUnreadableMessage || w.getMeter() != nil {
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
	limit := min(max(maxScanBytes/(sampleBytes/sampleCount), w.Limit), matchCount)
	return limit, w.memory.Reserve(listedMessageBytes * (limit - w.Limit))
}
