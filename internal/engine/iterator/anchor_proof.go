package iterator

import (
	"math/bits"
	"slices"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/source"
)

// anchorProof is the proof of a stream without a key. If ids order the stream, the id of the anchor is compared with
// each row. Any other stream has no proof, and every page lists it as unverified: see anchor_locate.go.
type anchorProof struct {
	anchorPosition
	contract *Contract
	// startKey is the least key of the first row, and lastKey the time of the anchor if that was read.
	startKey, lastKey Key
	// hasPassedSuccessor and hasPassedCandidate describe the rows that a search has passed.
	hasPassedSuccessor, hasPassedCandidate bool
	// hasRejectedAnchor is true if it has found the anchor beside other rows, which its next windows may lack.
	hasRejectedAnchor bool
	// hasSameStart is true if it has started with the same first row as the walk.
	hasSameStart bool
	// hasFailedSearch is true if a whole search has not found the position, which an edit of the anchor then explains.
	hasFailedSearch bool
}

// decodeAnchorProof returns the proof of stored, which has KindKeyless or only a key.
func decodeAnchorProof(contract *Contract, stored Continuation) (*anchorProof, error) {
	decoded, err := decodeAnchorPosition(&stored)
	return &anchorProof{anchorPosition: decoded, contract: contract, startKey: stored.Key}, err
}

func (p *anchorProof) clone() proof { return new(*p) }

func (p *anchorProof) encodePosition() (Key, string) {
	stored := p.anchorPosition
	// With row cursors no row is read again, so only a stored id lets a trend continue.
	needsID := p.contract.IsOrderedByID() || p.contract.HasStableCursors() && p.hasIDTrend()
	if !needsID || len(p.lastID) > cursorpack.MaxLength {
		stored.lastID = ""
	}
	if p.hasIDTrend() && p.rowCount > maxShuffledRows {
		stored.firstRow = rowHash{}
	}
	return p.startKey, stored.encode()
}

func (p *anchorProof) hasIDTrend() bool { return p.keptTrends&idTrends != 0 }

func (p *anchorProof) codeSearch(codec *bitstream.Codec) {
	codec.CodeBool(&p.hasPassedSuccessor)
	codec.CodeBool(&p.hasPassedCandidate)
	codec.CodeBool(&p.hasRejectedAnchor)
	codec.CodeBool(&p.hasSameStart)
}

func (p *anchorProof) resetSearch() {
	p.hasPassedSuccessor, p.hasPassedCandidate, p.hasRejectedAnchor, p.hasSameStart = false, false, false, false
}

func (p *anchorProof) passRows(passed *window) {
	p.hasSameStart = p.hasSameStart || passed.start == startOfSelection && p.firstRow.matches(&passed.rows[0])
	p.hasPassedSuccessor = p.hasPassedSuccessor || p.isSuccessorAmong(passed.rows, passed.expectedCut)
	p.hasPassedCandidate = p.hasPassedCandidate || p.candidate.find(passed.rows) >= 0
}

// isSuccessorAmong reports whether rows hold the successor. Far from expectedCut, 16 bits often match by chance.
func (p *anchorProof) isSuccessorAmong(rows []ScannedRow, expectedCut int64) bool {
	if p.successor.width <= shortHashWidth {
		rows = rows[min(max(expectedCut-maxNearbyRows, 0), int64(len(rows))):]
	}
	return p.successor.find(rows) >= 0
}

func (p *anchorProof) getSelection() (_ selection, consumedCount int64) {
	return selection{}, p.rowCount
}

func (*anchorProof) canReopen() bool { return false }

func (*anchorProof) hasStableOrder() bool { return true }

func (*anchorProof) countOverlapRows() int64 { return 1 }

func (p *anchorProof) canCompareRows() bool { return p.contract.IsOrderedByID() && p.lastID != "" }

// getDeclaredTrends returns the declared orders of ids that the stream has kept so far.
func (p *anchorProof) getDeclaredTrends() trends {
	declared := trends(idsRise | idBytesRise)
	if p.contract.Ordering.IsDescending {
		declared = trends(idsFall | idBytesFall)
	}
	// A stream that breaks them all is refused, so if none is left, a token has dropped them.
	if kept := declared & p.keptTrends; kept != 0 {
		return kept
	}
	return declared
}

// isIDBefore compares by value unless the stream has broken that order, which is the one that the protocol declares.
func (p *anchorProof) isIDBefore(previous, next string) bool {
	kept := p.getDeclaredTrends()
	return trends(listIDOrders(previous, next))&kept&-kept != 0
}

// isIDAlwaysBefore is isIDBefore in every order that the stream has kept.
func (p *anchorProof) isIDAlwaysBefore(previous, next string) bool {
	kept := p.getDeclaredTrends()
	return trends(listIDOrders(previous, next))&kept == kept
}

// breaksIDOrder reports whether later does not follow earlier in the order of ids by which the position is compared.
func (p *anchorProof) breaksIDOrder(earlier, later *ScannedRow) bool {
	return p.contract.IsOrderedByID() && !p.isIDBefore(earlier.ID, later.ID)
}

func (p *anchorProof) precedes(row *ScannedRow) bool {
	return p.canCompareRows() && p.isIDBefore(row.ID, p.lastID)
}

func (p *anchorProof) leadsBack(earlier, later *ScannedRow) bool {
	if p.contract.IsOrderedByID() {
		return trends(listIDOrders(earlier.ID, later.ID))&p.getDeclaredTrends() == 0
	}
	return p.contract.isTimeOrder() && later.Key.HasValue() && later.Key.Compare(earlier.Key) < 0
}

func (p *anchorProof) prepareRows(rows []ScannedRow, _ selection) (rowCount int, _ error) {
	if index := findKeyDecrease(rows); index >= 0 && p.contract.isTimeOrder() {
		return 0, newOrderError(p.contract, index)
	}
	return len(rows), nil
}

// findKeyDecrease returns the index of the first of rows whose key is below an earlier one, or -1.
func findKeyDecrease(rows []ScannedRow) int {
	previous := FirstKey
	for index := range rows {
		if key := rows[index].Key; key.HasValue() {
			if key.Compare(previous) < 0 {
				return index
			}
			previous = key
		}
	}
	return -1
}

func (p *anchorProof) listRepeats(rows []ScannedRow) []bool {
	if !p.marksRows && p.formerAnchor.find(rows) < 0 {
		return nil
	}
	mayRepeat := make([]bool, len(rows))
	for index := range rows {
		mayRepeat[index] = p.marksRows || p.formerAnchor.matches(&rows[index])
	}
	return mayRepeat
}

func (p *anchorProof) consumeRows(rows, following []ScannedRow) {
	if p.contract.IsOrderedByID() {
		p.keptTrends = keepTrends(p.getDeclaredTrends(), rows)
	} else {
		p.updateDetectors(rows)
	}
	p.rowCount += int64(len(rows))
	p.startKey, p.candidate, p.verdict, p.wasReached = FirstKey, rowHash{}, candidateUnchecked, false
	p.hasFailedSearch = false
	p.resetSearch()
	p.setAnchor(rows, following)
}

// setAnchor makes the last of rows the anchor. The predecessor is the former anchor if that is the only row.
func (p *anchorProof) setAnchor(rows, following []ScannedRow) {
	last, former := &rows[len(rows)-1], p.anchor
	p.anchor, p.lastID, p.lastKey = newRowHash(last.Hash, fullHashWidth), last.ID, last.Key
	if p.contract.IsOrderedByID() {
		return
	}
	p.content, p.successor = last.ContentHash, rowHash{}
	if len(following) > 0 {
		p.successor = newRowHash(following[0].Hash, p.getSuccessorWidth())
	}
	if len(rows) > 1 {
		p.predecessor = newRowHash(rows[len(rows)-2].Hash, shortHashWidth)
	} else if !former.matches(last) {
		p.predecessor = former.shorten()
	}
}

// getSuccessorWidth returns the bits that identify a row among all consumed ones, with which a search compares it.
func (p *anchorProof) getSuccessorWidth() int {
	const minWideRowCount = 256
	if p.rowCount < minWideRowCount {
		return shortHashWidth
	}
	return fullHashWidth
}

// updateDetectors records rows, which follow the position.
func (p *anchorProof) updateDetectors(rows []ScannedRow) {
	if p.rowCount == 0 {
		p.keptTrends, p.firstRow = allTrends, newRowHash(rows[0].Hash, shortHashWidth)
	} else {
		tested, kept := p.compareTrends(&rows[0])
		p.keptTrends = kept | p.keptTrends&timeTrends&^tested
	}
	p.keptTrends = keepTrends(p.keptTrends, rows)
	if p.hasIDTrend() {
		p.history = p.history.addRows(rows, trendHistoryLength)
		return
	}
	for index := range rows {
		if addRank(&p.maxRank, p.rowCount+int64(index), rows[index].Hash) && p.marksRows {
			// A third occurrence of this row counts as a cycle.
			p.formerAnchor = newRowHash(rows[index].Hash, fullHashWidth)
		}
	}
	p.history = p.history.addRows(rows, MaxHistoryLength)
}

// compareTrends returns the trends that have held so far and can be tested on row, which follows the anchor, and those
// that it keeps.
func (p *anchorProof) compareTrends(row *ScannedRow) (tested, kept trends) {
	if p.lastID != "" && p.hasIDTrend() {
		tested, kept = idTrends, trends(listIDOrders(p.lastID, row.ID))
	}
	if p.lastKey.HasValue() {
		tested, kept = tested|timeTrends, kept|listTimeTrends(p.lastKey, row.Key)
	}
	return tested & p.keptTrends, kept & p.keptTrends
}

const firstEpochLength = 32

// addRank records the row with hash, which follows rowCount others, and reports whether it repeats the row with the
// greatest rank of its epoch. An epoch ends when the count reaches a power of two. A cycle repeats its greatest rank,
// so it is found in the first epoch that holds it twice. See journal/decisions/loop-guards.md.
func addRank(maxRank *uint32, rowCount int64, hash uint64) (isRepeat bool) {
	if rowCount >= firstEpochLength && rowCount&(rowCount-1) == 0 {
		*maxRank = 0
	}
	// The rank is a floating-point code: 5 bits count the leading zeros, and 27 follow the first one.
	zeroCount := min(bits.LeadingZeros64(hash), 31)
	rank := uint32(zeroCount)<<27 | uint32(^(hash<<(zeroCount+1))>>37)
	isRepeat = *maxRank != 0 && (rank == *maxRank || rank>>shortRankShift<<shortRankShift == *maxRank)
	*maxRank = max(*maxRank, rank)
	return isRepeat
}

func (p *anchorProof) findRankRepeat(rows []ScannedRow) int {
	if p.contract.IsOrderedByID() || p.hasIDTrend() {
		return -1
	}
	maxRank := p.maxRank
	for index := range rows {
		isRepeat := addRank(&maxRank, p.rowCount+int64(index), rows[index].Hash)
		if isRepeat && (p.marksRows || !p.formerAnchor.matches(&rows[index])) {
			return index
		}
	}
	return -1
}

func (p *anchorProof) acceptRankRepeat(row *ScannedRow, result lookaheadResult) error {
	if result == lookaheadEnded || result == lookaheadExhausted && !p.formerAnchor.matches(row) {
		p.marksRows = true // The row has moved, and others may have moved with it.
		return nil
	}
	// A cycle that began in the first quarter of the start of this epoch would have fitted twice into the previous one.
	var rowOffset int64
	if !p.contract.IsFiltered && p.rowCount >= 2*firstEpochLength { // Only then is each source row a row of the walk.
		rowOffset = 1 << (bits.Len64(uint64(p.rowCount)) - 1) / 4
	}
	if p.marksRows { // The first alarm was accepted, an epoch earlier.
		rowOffset /= 2
	}
	return source.Errorf(api.SourceCursorLoop,
		"the source repeats its rows in a cycle; they may have repeated from row_offset %d", rowOffset)
}

func (p *anchorProof) rateJoin(rows []ScannedRow, isLast bool) joinRating {
	if p.contract.IsOrderedByID() || p.rowCount == 0 || len(rows) == 0 {
		return joinIsNew
	}
	first := &rows[0]
	tested, kept := p.compareTrends(first)
	isCovered := int64(len(p.history)) >= p.rowCount
	// The times are not compared across a resume from a row cursor, so both of their trends can survive untested.
	hasTimeProof := kept != 0 && first.Key != p.lastKey && (!isCovered || tested&timeTrends != timeTrends)
	switch {
	case p.candidate.matches(first) && p.verdict == candidateRepeats:
		return joinRepeats
	case p.candidate.matches(first) && p.verdict == candidateIsNew,
		kept&idTrends != 0, hasTimeProof:
		return joinIsNew
	case !isCovered && (tested != kept || p.firstRow.matches(first)):
		return joinIsSuspect
	}
	if rating := p.compareHistory(rows, isLast); rating != joinIsUnknown || !isCovered {
		return rating
	}
	return joinIsNew
}

// compareHistory says whether rows, which follow the position, start with a run of the history, or lead to the anchor.
func (p *anchorProof) compareHistory(rows []ScannedRow, isLast bool) joinRating {
	const minSoughtWidth = 24
	run := rows[:min(len(rows), historyRunLength)]
	if index := p.anchor.find(rows); index >= 0 && (index < len(run) || p.anchor.width >= minSoughtWidth) {
		return joinIsSuspect
	}
	switch {
	case !p.history.contains(newHistory(run)), isLast && len(run) < historyRunLength:
		return joinIsUnknown
	case len(run) < historyRunLength:
		return joinNeedsRows
	}
	return joinIsSuspect
}

func (p *anchorProof) suspectRow(row *ScannedRow) {
	p.candidate, p.verdict = newRowHash(row.Hash, fullHashWidth), candidateUnchecked
	p.successor, p.wasReached = rowHash{}, !p.contract.IsAddressable()
}

func (p *anchorProof) widenRequest(missingRows int64) int64 {
	switch {
	case p.contract.IsOrderedByID():
		return missingRows
	case !p.contract.HasStableCursors():
		return missingRows + 1 // The row after the anchor tells an insertion from a move.
	case !p.hasIDTrend() && len(p.history) >= historyRunLength:
		return max(missingRows, minComparedRows)
	}
	return missingRows
}

// needsSuccessor is false for a filtered stream, which ends most reads with a reply, while an order of the ids or times
// makes a move of its rows unlikely.
func (p *anchorProof) needsSuccessor() bool {
	hasTimeOrder := p.keptTrends&timeTrends == timesRise || p.keptTrends&timeTrends == timesFall
	isOrderless := !p.hasIDTrend() && !hasTimeOrder
	return !p.contract.IsOrderedByID() && !p.contract.HasStableCursors() && !p.successor.isKnown() &&
		(!p.contract.IsFiltered || isOrderless)
}

func (p *anchorProof) countRows() (consumedCount, knownCount int64) {
	return p.rowCount, int64(len(p.history))
}

// hasDuplicates reports whether two of rows have the same id.
func hasDuplicates(rows []ScannedRow) bool {
	hashes := make([]uint64, len(rows))
	for index := range rows {
		hashes[index] = rows[index].Hash
	}
	slices.Sort(hashes)
	return len(slices.Compact(hashes)) < len(rows)
}
