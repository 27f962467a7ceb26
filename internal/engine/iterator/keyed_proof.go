package iterator

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
	"github.com/fedsearch/fedsearch/internal/base/cursorpack"
	"github.com/fedsearch/fedsearch/internal/source"
)

const (
	// minOrderedTies is the number of consumed ties from which their declared order of ids is trusted even against the
	// count. Not every API keeps the order that it declares, and 8 rows do so by chance 1 time in 40,000.
	minOrderedTies = 8
	// minDigestTies is the number of movable ties up to the anchor whose digest stands for all consumed ties. A move
	// that leaves them unchanged can cross the anchor only if all of them are copies of the moved row.
	minDigestTies = 16
	// maxReopenedOrderedTies is the longest run of ordered ties that a seekable stream reads again on each request. A
	// longer one is followed by cursor, which takes a second request and space in the token.
	maxReopenedOrderedTies = 32
	// maxRereadTies and maxRereadTieReplies bound the ties in no order that are read again for each page.
	maxRereadTies, maxRereadTieReplies = 1000, 10
)

// keyedRules holds what a keyedProof needs of a Contract.
type keyedRules struct {
	*Contract
	maxLimit int64
	// seeks is true if the stream is read by ranges.
	seeks bool
	// declaresTieOrder is true if the source says that ids order its ties, and hasFixedTies if the connector itself
	// keeps them in one order, whether or not their ids show it.
	declaresTieOrder, hasFixedTies bool
	// hasMovableTies is source.Capabilities.HasMovableTies for a stream that seeks.
	hasMovableTies bool
	segment        nullSegment
}

func newKeyedRules(contract *Contract, start *keyedPosition) *keyedRules {
	capabilities := &contract.Capabilities
	rules := &keyedRules{
		Contract: contract, maxLimit: int64(capabilities.GetMaxLimit()), seeks: contract.seeks(),
		declaresTieOrder: contract.Order == source.OrderSource || capabilities.OrdersTiesByID,
		hasFixedTies:     contract.Class == ClassKeyset || capabilities.ReversesTies,
		segment:          selectNullSegment(contract, start),
	}
	rules.hasMovableTies = rules.seeks && capabilities.HasMovableTies()
	return rules
}

// keyedProof is the proof of a stream with a key.
//
// Invariant: given any window that the source held at some time during the walk, locate passes no unread row that is
// unchanged, unless its result says isUnverified.
//
//  1. A window follows the position only if it starts its range, holds a consumed row, or comes from a keyset cursor.
//  2. A row with a smaller key is consumed.
//  3. Ties are consumed if their count and digest match, or if the source orders them and every reply has kept to that.
//     Otherwise they are delivered again, and those that can be repeats are marked.
type keyedProof struct {
	keyedPosition
	rules  *keyedRules
	search tieSearch
	// bound, if it has a value, ends every reply before the rows with that key.
	bound Key
	// misplacedCount counts the searches since the last consumed row whose replies did not join in the order of the
	// segments.
	misplacedCount int
}

// tieSearch describes the rows that a search has passed.
type tieSearch struct {
	// isWhole is true if no tie of the position lies before them.
	isWhole   bool
	tieCount  int64
	tieDigest uint32
}

// decodeKeyedProof returns the proof of stored, which has KindKeyed or only a key.
func decodeKeyedProof(contract *Contract, stored Continuation) (*keyedProof, error) {
	decoded, err := decodeKeyedPosition(&stored)
	if err != nil {
		return nil, err
	}
	return &keyedProof{keyedPosition: decoded, rules: newKeyedRules(contract, &decoded)}, nil
}

func (p *keyedProof) clone() proof { return new(*p) }

func (p *keyedProof) encodePosition() (Key, string) {
	stored := p.keyedPosition
	// A single tie needs its id only to be compared with the row after its own cursor.
	needsID := p.tieCount > 1 || p.rules.HasStableCursors() && !p.rules.hasFixedTies && !p.canReopen()
	if !needsID || p.getKeptOrders() == 0 || len(p.lastID) > cursorpack.MaxLength {
		stored.lastID = ""
	}
	stored.prefersID = p.rules.seeks && len(stored.lastID) <= maxPreferredIDBytes
	return p.key, stored.encode()
}

func (p *keyedProof) codeSearch(codec *bitstream.Codec) {
	codec.CodeBool(&p.search.isWhole)
	codec.CodeCount(&p.search.tieCount, maxTieCount)
	if p.search.tieCount > 0 {
		bitstream.CodeBits(codec, &p.search.tieDigest, digestWidth)
	}
}

func (p *keyedProof) resetSearch() { p.search = tieSearch{} }

func (p *keyedProof) passRows(passed *window) {
	run := p.findRun(passed)
	p.search = tieSearch{
		isWhole:   run.isWhole,
		tieCount:  run.countTiesBefore(run.end),
		tieDigest: run.digestTiesBefore(run.end),
	}
}

// getKeptOrders returns the declared orders of ids that the ties of the stream have kept so far.
func (p *keyedProof) getKeptOrders() tieOrders { return p.getKeptOrdersAt(p.key) }

// getKeptOrdersAt is getKeptOrders for the ties with key.
func (p *keyedProof) getKeptOrdersAt(key Key) tieOrders {
	if !p.rules.declaresTieOrder || p.rules.mayBeClamped(key) {
		return 0
	}
	return allTieOrders &^ p.brokenOrders
}

// listTieOrders returns the orders in which the id next follows previous.
func (r *keyedRules) listTieOrders(previous, next string) (orders tieOrders) {
	all, byValue, bytewise := listIDOrders(previous, next), idsRise, idBytesRise
	if r.Ordering.IsDescending {
		byValue, bytewise = idsFall, idBytesFall
	}
	if all&byValue != 0 {
		orders |= tieOrderByValue
	}
	if all&bytewise != 0 {
		orders |= tieOrderBytewise
	}
	return orders
}

// isIDBefore reports whether the tie with key and the id previous sorts before that with next. It compares by value
// unless the stream has broken that order, which is the one that the protocol declares.
func (p *keyedProof) isIDBefore(key Key, previous, next string) bool {
	kept := p.getKeptOrdersAt(key)
	return kept != 0 && p.rules.listTieOrders(previous, next)&kept&-kept != 0
}

// isIDAlwaysBefore is isIDBefore in every order that the stream has kept. They differ for integers of different lengths, so only
// this result can place the position without its anchor.
func (p *keyedProof) isIDAlwaysBefore(previous, next string) bool {
	kept := p.getKeptOrders()
	return kept != 0 && p.rules.listTieOrders(previous, next)&kept == kept
}

func (p *keyedProof) canCompareIDs() bool { return p.lastID != "" && p.getKeptOrders() != 0 }

func (p *keyedProof) hasStableOrder() bool { return p.rules.hasFixedTies || p.getKeptOrders() != 0 }

// canRereadTies reports whether the consumed ties are few enough to be read again for a page.
func (p *keyedProof) canRereadTies() bool {
	return p.tieCount <= min(maxRereadTies, maxRereadTieReplies*p.rules.maxLimit)
}

func (p *keyedProof) countOverlapRows() int64 {
	if (!p.hasStableOrder() || p.rules.hasMovableTies) && p.canRereadTies() {
		return p.tieCount + 1 // The row before the ties shows where they start.
	}
	return 1
}

func (p *keyedProof) canCompareRows() bool { return true }

func (p *keyedProof) precedes(row *ScannedRow) bool {
	// Ties that can be read again are compared from the first one on.
	return p.isBeforeAnchor(row) && (row.Key != p.key || !p.canRereadTies())
}

// isBeforeAnchor reports whether the order of the stream puts row before the last consumed one.
func (p *keyedProof) isBeforeAnchor(row *ScannedRow) bool {
	if row.Key != p.key {
		return row.Key.Compare(p.key) < 0
	}
	return p.lastID != "" && p.isIDBefore(p.key, row.ID, p.lastID)
}

// leadsBack leaves a row in the wrong segment to locate, which names the setting.
func (p *keyedProof) leadsBack(earlier, later *ScannedRow) bool {
	if later.Key != earlier.Key {
		return later.Key.Compare(earlier.Key) < 0 && later.Key.HasValue() && earlier.Key.HasValue()
	}
	return p.isIDBefore(later.Key, later.ID, earlier.ID)
}

func (p *keyedProof) getSelection() (_ selection, consumedCount int64) {
	switch {
	case p.key == FirstKey:
		return selection{}, p.tieCount
	case !p.canSeek():
		return selection{}, -1
	case p.key == LastKey:
		return selection{selectsNullKeys: true}, p.tieCount
	}
	start, _ := p.rules.getRangeStart(p.key)
	return selection{startKey: start}, p.tieCount
}

// canSeek reports whether a selection can start at the key of the position.
func (p *keyedProof) canSeek() bool {
	if p.key == LastKey {
		return p.rules.seeks && p.rules.CanSelectNullKeys()
	}
	_, hasRange := p.rules.getRangeStart(p.key)
	return p.rules.seeks && p.tail != tailIsNext && (p.key == FirstKey || hasRange)
}

func (p *keyedProof) canReopen() bool {
	maxTieCount := min(maxRereadTies, p.rules.maxLimit-1)
	if p.hasStableOrder() {
		maxTieCount = min(maxReopenedOrderedTies, p.rules.maxLimit/2)
	}
	// Only the cursor of a movable tie follows its move.
	needsCursor := p.rules.hasMovableTies && p.rules.HasStableCursors() && p.tieCount > 0
	isCountKnown := p.tieCount == 0 || p.tieDigest != unknownDigest
	return !p.isRangeLoose && !needsCursor && isCountKnown && p.tieCount <= maxTieCount && p.canSeek()
}

func (p *keyedProof) listRepeats(rows []ScannedRow) []bool {
	if p.repeats == (tieRepeats{}) && !p.marksNullRows {
		return nil
	}
	mayRepeat, repeats := make([]bool, len(rows)), p.repeats
	for index := range rows {
		if row := &rows[index]; row.Key == p.key {
			mayRepeat[index] = repeats.marksTies || repeats.isEarlierAnchor(row)
			repeats.consumeTie(row)
		}
		mayRepeat[index] = mayRepeat[index] || p.marksNullRows && rows[index].Key == LastKey
	}
	return mayRepeat
}

func (r *tieRepeats) isEarlierAnchor(row *ScannedRow) bool {
	return r.anchorDigest != 0 && addToDigest(0, row.Hash) == r.anchorDigest
}

func (r *tieRepeats) consumeTie(row *ScannedRow) {
	r.marksTies = r.marksTies && (!r.endsAtAnchor || !r.isEarlierAnchor(row))
}

func (p *keyedProof) consumeRows(rows, _ []ScannedRow) {
	last := &rows[len(rows)-1]
	if p.rules.segment == segmentUnknown && rows[0].Key == FirstKey {
		p.tail = tailAbsent
	}
	if last.Key != p.key {
		p.keyedPosition = p.moveTo(last.Key)
		start, _ := findTies(rows, last.Key)
		rows = rows[start:]
	}
	if p.tieCount == 0 || p.tieDigest != unknownDigest {
		p.tieDigest = addRowsToDigest(p.tieDigest, rows)
	}
	if needsRanks := !p.hasStableOrder(); needsRanks || p.repeats.endsAtAnchor {
		for index := range rows {
			p.repeats.consumeTie(&rows[index])
			if needsRanks {
				p.addRank(p.tieCount+int64(index), rows[index].Hash)
			}
		}
	}
	p.tieCount += int64(len(rows))
	p.isRunChecked, p.search, p.misplacedCount = false, tieSearch{}, 0
	p.setAnchor(last)
}

// findTies returns the bounds of the rows with key.
func findTies(rows []ScannedRow, key Key) (start, end int) {
	start, _ = slices.BinarySearchFunc(rows, key, func(row ScannedRow, key Key) int { return row.Key.Compare(key) })
	for end = start; end < len(rows) && rows[end].Key == key; {
		end++
	}
	return start, end
}
