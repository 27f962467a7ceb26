package iterator

import (
	"slices"
	"sort"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/source"
)

var missed = location{outcome: outcomeMissed}

func (p *keyedProof) locate(rows *window) (location, error) {
	if isJoined, err := p.checkSegments(rows); !isJoined {
		return missed, err
	}
	wasOrdered := p.hasStableOrder()
	breaksTieOrder := p.checkTieOrder(rows.rows)
	found, err := p.findCut(rows, wasOrdered)
	found.breaksTieOrder = breaksTieOrder
	if err != nil || found.outcome != outcomeFound {
		return found, err
	}
	if p.repeatsTies(rows.rows, found.cut) {
		if !rows.isWholeSearch { // A tie also comes twice if it has moved between two replies.
			return missed, nil
		}
		return found, source.Errorf(api.SourceCursorLoop, "rows that tie in the sort come again")
	}
	if _, end := findTies(rows.rows, FirstKey); p.rules.segment == segmentFormerLead && end < len(rows.rows) {
		found.end = end + 1
	}
	return found, nil
}

func (p *keyedProof) findCut(rows *window, wasOrdered bool) (location, error) {
	if rows.start == startAfterAnchor && !p.isLedBackBy(rows.rows) {
		return location{}, nil
	}
	if rows.start == startAfterAnchor && rows.rows[0].Key != p.key {
		return missed, source.Errorf(api.SourceCursorLoop,
			"the cursor of the last consumed row leads to a row that sorts before it; none was delivered again")
	}
	before, run := p.keyedPosition, p.findRun(rows)
	found, err := run.locate(wasOrdered)
	// Either the remaining rows and the anchor were deleted, or the cursor is wrong. A search tells which.
	endsWithoutAnchor := found.outcome == outcomeFound && found.cut == len(rows.rows) && before.tieCount > 0 && !found.hasAnchor
	if err == nil && endsWithoutAnchor && rows.start == startUnknown && !rows.isWholeSearch {
		p.keyedPosition = before // The search still needs the anchor.
		return missed, nil
	}
	return found, err
}

// isLedBackBy reports whether rows, which should follow the anchor, start before it or hold it.
func (p *keyedProof) isLedBackBy(rows []ScannedRow) bool {
	if len(rows) == 0 {
		return false
	}
	_, end := findTies(rows, p.key)
	return p.isBeforeAnchor(&rows[0]) || !p.rules.hasFixedTies && p.findAnchor(rows[:end]) >= 0
}

func (p *keyedProof) findAnchor(rows []ScannedRow) int {
	for index := range rows {
		if p.isAnchor(&rows[index]) {
			return index
		}
	}
	return -1
}

// checkTieOrder records the declared orders of ids that the ties among rows break, and reports whether they break all.
func (p *keyedProof) checkTieOrder(rows []ScannedRow) (breaksAll bool) {
	if !p.rules.declaresTieOrder {
		return false
	}
	kept := allTieOrders
	for index := 1; index < len(rows) && kept != 0; index++ {
		if key := rows[index].Key; key == rows[index-1].Key && !p.rules.mayBeClamped(key) {
			kept &= p.rules.listTieOrders(rows[index-1].ID, rows[index].ID)
		}
	}
	hadOrder := p.brokenOrders != allTieOrders
	p.brokenOrders |= allTieOrders &^ kept
	// Marks that relied on an order extend to every tie.
	repeats := &p.repeats
	reliesOnOrder := repeats.endsAtAnchor || repeats.anchorDigest != 0 && repeats.restartCount == 0
	if hadOrder && p.brokenOrders == allTieOrders && reliesOnOrder {
		*repeats = tieRepeats{marksTies: true, restartCount: repeats.restartCount}
	}
	return kept == 0
}

// repeatsTies reports whether rows, of which those from cut on follow the position, repeat ties that have no order. A
// cycle among such ties would otherwise never end.
func (p *keyedProof) repeatsTies(rows []ScannedRow, cut int) bool {
	if p.hasStableOrder() {
		return false
	}
	start, end := findTies(rows, p.key)
	ranked := keyedPosition{maxRank: p.maxRank}
	for index := cut; index < end; index++ {
		if ranked.addRank(p.tieCount+int64(index-cut), rows[index].Hash) {
			return true
		}
	}
	var hashes []uint64
	for ; start < len(rows); start = end {
		hashes = hashes[:0]
		for end = start; end < len(rows) && rows[end].Key == rows[start].Key; end++ {
			hashes = append(hashes, rows[end].Hash)
		}
		if slices.Sort(hashes); len(slices.Compact(hashes)) < end-start {
			return true
		}
	}
	return false
}

// tieRun is the ties of a position that a search has passed, and those that a window holds from start to end.
type tieRun struct {
	*keyedProof
	window *window

	start, end int
	passed     tieSearch
	// hasStart is true if the window shows that no tie precedes start, and isWhole if none precedes the passed ones.
	hasStart, isWhole bool
	// isEnded is true if no tie follows end.
	isEnded bool
}

func (p *keyedProof) findRun(rows *window) tieRun {
	run := tieRun{keyedProof: p, window: rows}
	run.start, run.end = findTies(rows.rows, p.key)
	run.isEnded = run.end < len(rows.rows) || rows.isLast
	run.hasStart = run.start > 0 || rows.start == startOfSelection
	// A search keeps a row before its next reply. If its window starts beyond the ties, deletions have moved its
	// cursor.
	run.isWhole = run.hasStart || p.search.isWhole && run.end > 0
	if !run.hasStart {
		run.passed = p.search
	}
	return run
}

func (r *tieRun) countTiesBefore(cut int) int64 { return r.passed.tieCount + int64(cut-r.start) }

func (r *tieRun) digestTiesBefore(cut int) uint32 {
	return addRowsToDigest(r.passed.tieDigest, r.window.rows[r.start:cut])
}

// findCutAfter returns the index that follows the first tieCount ties of the run, if the window holds the last of them.
func (r *tieRun) findCutAfter(tieCount int64) (cut int, isFound bool) {
	count := tieCount - r.passed.tieCount
	return r.start + int(count), r.isWhole && (count > 0 || tieCount == 0 && r.hasStart) && count <= int64(r.end-r.start)
}

// isAnchorBefore reports whether the anchor is the tie before cut.
func (r *tieRun) isAnchorBefore(cut int64) bool {
	return cut > int64(r.start) && cut <= int64(r.end) && r.isAnchor(&r.window.rows[cut-1])
}

func (r *tieRun) newAhead() location {
	return location{outcome: outcomeAhead, firstEvidence: len(r.window.rows)}
}

// locate applies rule 3 of keyedProof. wasOrdered is true if the ties had an order before this window.
func (r *tieRun) locate(wasOrdered bool) (location, error) {
	if r.start == len(r.window.rows) && !r.isEnded {
		return r.newAhead(), nil
	}
	hasDigest := r.tieDigest != unknownDigest || r.tieCount == 0
	cut, hasAllTies := r.findCutAfter(r.tieCount)
	if hasAllTies && hasDigest && r.digestTiesBefore(cut) == r.tieDigest {
		r.isRunChecked = r.isRunChecked || r.window.isSearch
		return r.accept(cut), nil
	}
	if orderedCut, isFound := r.findOrderedCut(); isFound {
		return r.locateByOrder(orderedCut)
	}
	if !r.isWhole {
		return r.locateInsideRun(wasOrdered), nil
	}
	if hasAllTies && !hasDigest && r.isAnchorBefore(int64(cut)) {
		found := r.accept(cut)
		found.isUnverified = true
		return found, nil
	}
	return r.locateInChangedRun()
}

// locateInChangedRun handles a run that was read from its start, and whose ties so far are not the consumed ones.
func (r *tieRun) locateInChangedRun() (location, error) {
	// Ordered ties show the position wherever it has moved to. Others can do so only at its count.
	isDecided := r.isEnded || r.countTiesBefore(r.end) >= r.tieCount
	cut, hasEarlierTies := r.findCutAfter(r.tieCount - 1)
	lacksOnlyAnchor := hasEarlierTies && r.tieDigest != unknownDigest &&
		addToDigest(r.digestTiesBefore(cut), uint64(r.anchor)) == r.tieDigest
	switch {
	case r.tieCount == 0:
		return missed, nil
	case isDecided && lacksOnlyAnchor && (r.isEnded || !r.canCompareIDs()):
		return r.restartAt(cut)
	case r.isEnded || isDecided && !r.hasStableOrder():
		return r.restartRun(tieRepeats{marksTies: true})
	}
	return r.newAhead(), nil
}

// locateInsideRun handles a window that starts at an unknown tie and does not show the position by an order.
func (r *tieRun) locateInsideRun(wasOrdered bool) location {
	expectedCut := r.window.expectedCut
	switch {
	case !wasOrdered && r.isAnchorBefore(expectedCut):
		if r.contradictsDigest(expectedCut) {
			break
		}
		found := r.accept(int(expectedCut))
		// The position must not leave ties in no order before a search has compared them with their digest.
		if r.isEnded && !r.isRunChecked && r.tieDigest != unknownDigest {
			found.end = r.end
		}
		if found.end != found.cut {
			return found
		}
	case r.isEnded:
	case r.canCompareIDs() || expectedCut > int64(r.end):
		return r.newAhead()
	}
	return missed
}

// contradictsDigest reports whether the window holds as many ties before cut as were consumed, and they are other rows.
func (r *tieRun) contradictsDigest(cut int64) bool {
	first := cut - r.tieCount
	return first >= int64(r.start) && r.tieDigest != unknownDigest &&
		addRowsToDigest(0, r.window.rows[first:cut]) != r.tieDigest
}

// findOrderedCut returns the index that follows the anchor of ordered ties, or else the last tie whose id may be smaller.
func (r *tieRun) findOrderedCut() (cut int, isFound bool) {
	ties := r.window.rows[r.start:r.end]
	switch {
	case !r.hasStableOrder() || r.tieCount == 0:
		return 0, false
	case !r.canCompareIDs():
		index := r.findAnchor(ties)
		return r.start + index + 1, index >= 0
	}
	count := sort.Search(len(ties), func(index int) bool { return r.isIDAlwaysBefore(r.lastID, ties[index].ID) })
	return r.start + count, count < len(ties) || r.isEnded || count > 0 && ties[count-1].ID == r.lastID
}

// locateByOrder accepts cut, before which the order puts every consumed tie, unless the evidence is against that order.
func (r *tieRun) locateByOrder(cut int) (location, error) {
	hasAnchor, trustsOrder := r.isAnchorBefore(int64(cut)), r.tieCount >= minOrderedTies || r.tieDigest == unknownDigest
	hasUnreadTie, isCutUnproven := !trustsOrder && r.hasUnreadTieBefore(cut, hasAnchor), r.mayHaveMovedTies(cut) || r.isCutAmbiguous(cut)
	switch {
	case isCutUnproven && r.isWhole:
		return r.restartRun(tieRepeats{marksTies: true})
	case isCutUnproven, cut == 0 && r.window.start != startOfSelection:
		return missed, nil
	case r.rules.hasFixedTies:
	case r.needsEarlierTies(cut, hasAnchor, hasUnreadTie):
		return missed, nil
	case trustsOrder:
	case hasUnreadTie: // So few ties do not show whether it was inserted, or the order is not kept.
		return r.restartRun(r.boundRepeats(cut))
	case !hasAnchor && cut < r.end && r.repeats == (tieRepeats{}):
		r.repeats.anchorDigest = r.getAnchorDigest() // It was deleted only if the order is kept.
	}
	r.recordRunCheck(trustsOrder || hasAnchor)
	return r.accept(cut), nil
}

// isCutAmbiguous reports whether the tie before cut precedes the anchor in only one of the orders that the stream has kept.
func (r *tieRun) isCutAmbiguous(cut int) bool {
	if cut == r.start || !r.canCompareIDs() {
		return false
	}
	previousID := r.window.rows[cut-1].ID
	return previousID != r.lastID && !r.isIDAlwaysBefore(previousID, r.lastID)
}

func (r *tieRun) recordRunCheck(isConclusive bool) {
	r.isRunChecked = isConclusive && (r.isRunChecked || r.window.isSearch && r.isWhole)
}

// hasUnreadTieBefore reports whether the ties before cut and the anchor include one that was not consumed.
func (r *tieRun) hasUnreadTieBefore(cut int, hasAnchor bool) bool {
	tieCount, digest := r.countTiesBefore(cut), r.digestTiesBefore(cut)
	if !hasAnchor {
		tieCount, digest = tieCount+1, addToDigest(digest, uint64(r.anchor))
	}
	return tieCount >= r.tieCount && digest != r.tieDigest
}

// mayHaveMovedTies reports whether a movable tie may have crossed the anchor, which precedes cut. It requires that the
// ties from the start of the run to cut do not match the digest.
func (r *tieRun) mayHaveMovedTies(cut int) bool {
	if !r.rules.hasMovableTies || r.tieDigest == unknownDigest || !r.canRereadTies() {
		return false
	}
	if r.tieCount < minDigestTies || int64(cut-r.start) < r.tieCount || r.contradictsDigest(int64(cut)) {
		return true
	}
	digested := r.window.rows[cut-int(r.tieCount) : cut]
	return countLeadingCopies(digested) == len(digested) // A further copy can have crossed all of them.
}

// needsEarlierTies reports whether the run has changed or shifted, and must be read from its start. The ties before the
// window may show that the declared order is not kept.
func (r *tieRun) needsEarlierTies(cut int, hasAnchor, hasUnreadTie bool) bool {
	if r.isWhole || !r.canRereadTies() || r.tieDigest == unknownDigest { // After a turn, the count is only a lower bound.
		return false
	}
	isShifted := int64(cut) != r.window.expectedCut
	return hasUnreadTie || isShifted && r.rules.IsAddressable() || !r.isRunChecked && (isShifted || !hasAnchor)
}

// boundRepeats returns the repeats that cover the ordered ties before cut. The window may lack rows between two
// replies, so they end with the anchor, or else with the first tie that sorts after it.
func (r *tieRun) boundRepeats(cut int) tieRepeats {
	if !r.isAnchorBefore(int64(cut)) {
		cut++
	}
	if cut > r.end {
		return tieRepeats{marksTies: true}
	}
	return tieRepeats{marksTies: true, endsAtAnchor: true, anchorDigest: addToDigest(0, r.window.rows[cut-1].Hash)}
}

// accept returns the location after the ties before cut. Ties in no order are verified only if the window holds all.
func (r *tieRun) accept(cut int) location {
	isOrdered := r.hasStableOrder()
	found := location{cut: cut, firstEvidence: max(cut-1, 0), hasAnchor: r.isAnchorBefore(int64(cut))}
	if found.hasAnchor || !isOrdered && cut > r.start {
		r.setAnchor(&r.window.rows[cut-1])
		found.hasAnchor = true
	}
	found.isUnverified = !isOrdered && !r.hasStart
	if r.hasStart && (!isOrdered || r.tieCount < minOrderedTies) {
		found.firstEvidence = max(r.start-1, 0)
	}
	return found
}

// buildAnchorRepeats returns the repeats that cover the anchor alone. A movable tie can come again with any id.
func (r *tieRun) buildAnchorRepeats() tieRepeats {
	if digest := r.getAnchorDigest(); digest != unknownDigest && !r.rules.hasMovableTies {
		return tieRepeats{anchorDigest: digest}
	}
	return tieRepeats{marksTies: true}
}

// restartAt gives up the anchor alone, because the ties before cut are all the others that were consumed.
func (r *tieRun) restartAt(cut int) (location, error) {
	if r.tieCount == 1 {
		return r.restartRun(tieRepeats{})
	}
	err := r.addRepeats(r.buildAnchorRepeats())
	r.maxRank = 0 // It would take that anchor for a cycle when it comes again.
	r.tieCount--
	r.tieDigest = r.digestTiesBefore(cut)
	r.setAnchor(&r.window.rows[cut-1])
	found := r.accept(cut)
	found.hasAnchor = false
	return found, err
}

// restartRun moves the position before all its ties, of which repeats says which were consumed.
func (r *tieRun) restartRun(repeats tieRepeats) (location, error) {
	if r.tieCount == 1 {
		repeats = r.buildAnchorRepeats()
	}
	err := r.addRepeats(repeats)
	r.keyedPosition = keyedPosition{key: r.key, repeats: r.repeats, streamState: r.streamState}
	if !r.hasStart {
		return missed, err
	}
	return location{cut: r.start, firstEvidence: max(r.start-1, 0)}, err
}

func (p *keyedProof) restartTies() error {
	if p.tieCount == 0 || p.misplacedCount > 0 { // Replies that contradict the segments are refused instead.
		return nil
	}
	err := p.addRepeats(tieRepeats{marksTies: true})
	p.keyedPosition = keyedPosition{key: p.key, repeats: p.repeats, streamState: p.streamState}
	return err
}

// addRepeats makes the repeats of the position cover added too.
func (p *keyedPosition) addRepeats(added tieRepeats) error {
	earlier := p.repeats
	if earlier.restartCount == maxRestartCount {
		return newUnstableTiesError()
	}
	// An earlier anchor that has not come again may have been absent, so the ties after it may be consumed too.
	if earlier.marksTies || !earlier.endsAtAnchor && earlier.restartCount > 0 {
		added = tieRepeats{marksTies: true}
	}
	added.restartCount = earlier.restartCount + 1
	p.repeats = added
	return nil
}

func newUnstableTiesError() error {
	return source.Errorf(api.SourceChanged,
		"the rows that tie in the sort with the last consumed one change their order between requests; sort them by id too")
}
