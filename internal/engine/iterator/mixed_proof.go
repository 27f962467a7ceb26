package iterator

import (
	"encoding/binary"
	"slices"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
)

// mixedProof is the proof of a stream with a key whose source does not say where its rows without a readable one sort.
// Such a row is delivered where it stands, and no key is inferred for it.
//
// The ties of the position are all rows between the last one with a smaller key and the first with a greater one. So a
// row without a key counts as consumed only if a consumed row with a key follows it. If those ties have changed, they
// come again, and every later row without a key is marked, since new rows can come to stand before it.
type mixedProof struct {
	mixedState
	keyed keyedProof
	// plainRules applies to ties that all have a key. The source orders the others by values that the stream cannot
	// read, in the same way for each request under fixedRules, and in any way under looseRules.
	plainRules, fixedRules, looseRules *keyedRules
	// lastPassed is the last row with a smaller key that a search has passed.
	lastPassed rowHash
	// hasPassedUnkeyedTies is true if it has passed a tie without a key. Its later windows then need the same rules.
	hasPassedUnkeyedTies bool
}

// mixedState is what a mixedProof stores beside its keyedPosition.
type mixedState struct {
	// hasUnkeyedTies is true if a consumed tie has no key, and marksUnkeyed marks all later rows without one.
	hasUnkeyedTies, marksUnkeyed bool
	// trailCount and trailDigest describe the consumed rows after the last one with a key. They tie with the next key
	// too.
	trailCount  int64
	trailDigest uint32
	// hasRunStart is true if a search has found that the ties start after the row runStart, or else with the stream.
	hasRunStart bool
	runStart    rowHash
}

// A Position is the Kind with these flags, the fields that they name, and a Position of KindKeyed.
const (
	mixedHasUnkeyedTies = 1 << (3 + iota)
	mixedMarksUnkeyed
	mixedHasTrail
	mixedHasRunStart
	mixedHasRunStartRow

	// maxBufferedUnkeyedRows bounds the rows without a key that a search keeps until a key shows whether they are ties.
	maxBufferedUnkeyedRows = 1000
)

// decodeMixedProof returns the proof of stored, which has KindMixed, KindKeyed or only a key.
func decodeMixedProof(contract *Contract, stored Continuation) (*mixedProof, error) {
	state, inner, isValid := splitMixedPosition(stored)
	position, err := decodeKeyedPosition(&inner)
	if !isValid || err != nil {
		return nil, newPositionError(&stored, "a key")
	}
	var rules [3]keyedRules
	for index, base := 0, newKeyedRules(contract, &position); index < len(rules); index++ {
		rules[index] = *base
		rules[index].seeks, rules[index].hasMovableTies, rules[index].segment = false, false, segmentUndeclared
	}
	rules[1].declaresTieOrder, rules[1].hasFixedTies = false, true
	rules[2].declaresTieOrder, rules[2].hasFixedTies = false, false
	decoded := &mixedProof{
		mixedState: state, keyed: keyedProof{keyedPosition: position},
		plainRules: &rules[0], fixedRules: &rules[1], looseRules: &rules[2],
	}
	decoded.hasUnkeyedTies = state.hasUnkeyedTies || position.key == FirstKey && position.tieCount > 0
	decoded.marksUnkeyed = state.marksUnkeyed || position.marksNullRows
	decoded.selectRules(false)
	return decoded, nil
}

// splitMixedPosition returns the state that stored has beside its position of KindKeyed.
func splitMixedPosition(stored Continuation) (state mixedState, inner Continuation, isValid bool) {
	if stored.GetKind() != KindMixed {
		return state, stored, true
	}
	flags, rest := stored.Position[0], stored.Position[1:]
	state.hasUnkeyedTies, state.marksUnkeyed = flags&mixedHasUnkeyedTies != 0, flags&mixedMarksUnkeyed != 0
	if state.hasRunStart = flags&mixedHasRunStart != 0; flags&mixedHasTrail != 0 {
		if state.trailCount, rest, isValid = cutVarint(rest); !isValid || len(rest) < digestBytes {
			return state, stored, false
		}
		state.trailDigest, rest = decodeLittleEndian(rest[:digestBytes]), rest[digestBytes:]
	}
	if flags&mixedHasRunStartRow != 0 && len(rest) >= 4 {
		state.runStart, rest = newRowHash(uint64(decodeLittleEndian(rest[:4])), fullHashWidth), rest[4:]
	}
	return state, Continuation{Key: stored.Key, Position: rest}, rest != ""
}

// encode returns the Position of s and of inner, which has KindKeyed.
func (s *mixedState) encode(inner string) string {
	if *s == (mixedState{}) {
		return inner
	}
	var buffer [32]byte
	encoded := append(buffer[:0], byte(KindMixed))
	flags := [...]bool{s.hasUnkeyedTies, s.marksUnkeyed, s.trailCount > 0, s.hasRunStart, s.runStart.isKnown()}
	for index, isSet := range flags {
		if isSet {
			encoded[0] |= mixedHasUnkeyedTies << index
		}
	}
	if s.trailCount > 0 {
		encoded = binary.AppendUvarint(encoded, uint64(s.trailCount))
		encoded = binary.LittleEndian.AppendUint32(encoded, s.trailDigest)[:len(encoded)+digestBytes]
	}
	if s.runStart.isKnown() {
		encoded = binary.LittleEndian.AppendUint32(encoded, s.runStart.bits)
	}
	return string(encoded) + inner
}

// shortenMixedPosition returns the Position of stored, which has KindMixed, with at most detail.
func shortenMixedPosition(stored *Continuation, detail Detail) string {
	state, inner, isValid := splitMixedPosition(*stored)
	if !isValid {
		return stored.Position
	}
	return state.encode(shortenKeyedPosition(&inner, detail))
}

// selectRules chooses the rules for the ties, and for a window that hasUnkeyedRows.
func (p *mixedProof) selectRules(hasUnkeyedRows bool) {
	switch p.keyed.rules = p.plainRules; {
	case !p.hasUnkeyedTies && !hasUnkeyedRows:
	case p.keyed.hasStableOrder():
		p.keyed.rules = p.fixedRules
	default:
		p.keyed.rules = p.looseRules
	}
}

func (p *mixedProof) clone() proof { return new(*p) }

func (p *mixedProof) encodePosition() (Key, string) {
	key, inner := p.keyed.encodePosition()
	return key, p.encode(inner)
}

// codeSearch reads zeros for the last two fields if a token of an earlier release has omitted them, before the first tie.
func (p *mixedProof) codeSearch(codec *bitstream.Codec) {
	p.keyed.codeSearch(codec)
	p.lastPassed.code(codec, 0)
	codec.CodeBool(&p.hasPassedUnkeyedTies)
}

func (p *mixedProof) resetSearch() {
	p.keyed.resetSearch()
	p.lastPassed, p.hasPassedUnkeyedTies = rowHash{}, false
}

func (p *mixedProof) getSelection() (_ selection, consumedCount int64) { return p.keyed.getSelection() }

func (*mixedProof) canReopen() bool { return false }

func (*mixedProof) canCompareRows() bool { return true }

func (p *mixedProof) hasStableOrder() bool { return p.keyed.hasStableOrder() }

func (p *mixedProof) countOverlapRows() int64 { return p.keyed.countOverlapRows() }

func (p *mixedProof) precedes(row *ScannedRow) bool {
	return row.Key.HasValue() && p.keyed.precedes(row)
}

func (p *mixedProof) leadsBack(earlier, later *ScannedRow) bool {
	return earlier.Key.HasValue() && later.Key.HasValue() && p.keyed.leadsBack(earlier, later)
}

// doubtsJoin reports whether later may be a consumed row although no key shows that. It starts the reply after earlier,
// the last consumed row.
func (p *mixedProof) doubtsJoin(earlier, later *ScannedRow) bool {
	if earlier.Key.HasValue() != later.Key.HasValue() {
		return !later.Key.HasValue() || later.Key == p.keyed.key
	}
	plain := keyedProof{keyedPosition: p.keyed.keyedPosition, rules: p.plainRules}
	return p.hasUnkeyedTies && later.Key == earlier.Key && plain.isIDBefore(later.Key, later.ID, earlier.ID)
}

// compareKeys compares the first key among rows that differs from that of the position with the latter, or returns 0.
func (p *mixedProof) compareKeys(rows []ScannedRow) int {
	for index := range rows {
		if key := rows[index].Key; key.HasValue() && key != p.keyed.key {
			return key.Compare(p.keyed.key)
		}
	}
	return 0
}

func (p *mixedProof) prepareRows(rows []ScannedRow, _ selection) (rowCount int, _ error) {
	if index := findKeyDecrease(rows); index >= 0 {
		return 0, newOrderError(p.plainRules.Contract, index)
	}
	return len(rows), nil
}

// findRunStart returns the index after the last of rows with a key below key, or 0.
func findRunStart(rows []ScannedRow, key Key) int {
	for index := len(rows); index > 0; index-- {
		if rowKey := rows[index-1].Key; rowKey.HasValue() && rowKey.Compare(key) < 0 {
			return index
		}
	}
	return 0
}

// completeKeys returns rows with a key for each. Those without one take key from runStart on, up to a greater one.
func completeKeys(rows []ScannedRow, runStart int, key Key) []ScannedRow {
	if !slices.ContainsFunc(rows, lacksKey) {
		return rows
	}
	completed, previous := slices.Clone(rows), FirstKey
	for index := range completed {
		if index == runStart {
			previous = key
		}
		if lacksKey(completed[index]) {
			completed[index].Key = previous
		}
		previous = completed[index].Key
	}
	return completed
}

// completeWindow returns rows as the keyed proof sees them, and the index at which the ties start.
func (p *mixedProof) completeWindow(rows *window) (_ *window, runStart int) {
	key := p.keyed.key
	runStart = findRunStart(rows.rows, key)
	// A start at a key follows the rows without one that precede the first with that key, unless ranges left them for
	// last.
	isAtKey := key != FirstKey && p.keyed.tieCount == 0 && p.keyed.repeats == tieRepeats{}
	if isAtKey && !p.plainRules.declaresTrailingNulls() {
		if unkeyedCount := slices.IndexFunc(rows.rows[runStart:], hasKey); unkeyedCount >= 0 {
			runStart += unkeyedCount
		} else if !p.mayEndWithUnkeyedRows(runStart) {
			runStart = len(rows.rows)
		}
	}
	completed := *rows
	completed.rows = completeKeys(rows.rows, runStart, key)
	if index := p.keyed.findAnchor(rows.rows); index >= 0 && p.isEditedAnchor(&rows.rows[index]) {
		completed.rows = slices.Clone(completed.rows)
		completed.rows[index].Hash = ^completed.rows[index].Hash // It counts as deleted, and as another row.
	}
	return &completed, runStart
}

// isEditedAnchor reports whether anchor has gained or lost its key since it was consumed, which moves it among the ties.
func (p *mixedProof) isEditedAnchor(anchor *ScannedRow) bool {
	lackedKey := p.trailCount > 0 || !p.keyed.key.HasValue()
	isUnknown := !lackedKey && p.hasUnkeyedTies && p.keyed.repeats.restartCount > 0 // A restart resets trailCount.
	return !isUnknown && p.keyed.anchorBytes >= minAnchorBytes && lackedKey != lacksKey(*anchor)
}

// mayEndWithUnkeyedRows reports whether the rows from runStart on, which have no key, come last unless a key follows.
// Those of a stream without any key count as the oldest.
func (p *mixedProof) mayEndWithUnkeyedRows(runStart int) bool {
	followsKey := runStart > 0 || p.lastPassed.isKnown()
	return p.keyed.tail != tailAbsent && (followsKey || p.plainRules.Ordering.IsDescending)
}

func (p *mixedProof) passRows(passed *window) {
	completed, runStart := p.completeWindow(passed)
	p.keyed.passRows(completed)
	p.hasPassedUnkeyedTies = p.hasPassedUnkeyedTies && runStart == 0 || slices.ContainsFunc(passed.rows[runStart:], lacksKey)
	if runStart > 0 && hasKey(passed.rows[runStart-1]) {
		p.lastPassed = newRowHash(passed.rows[runStart-1].Hash, fullHashWidth)
	}
}

func (p *mixedProof) locate(rows *window) (location, error) {
	completed, runStart := p.completeWindow(rows)
	if findKeyDecrease(rows.rows) >= 0 || p.precedesSmallerKey(rows, runStart) {
		return missed, newLeadBackError()
	}
	p.selectRules(p.hasPassedUnkeyedTies && runStart == 0 || slices.ContainsFunc(rows.rows, lacksKey))
	defer p.selectRules(false)
	before := p.keyed
	found, err := p.keyed.locate(completed)
	isRestarted := p.keyed.repeats.restartCount != before.repeats.restartCount
	ties := rows.rows[runStart:]
	// Until a key follows them, the rows without one may precede a row with a smaller key.
	if isOpen := !rows.isLast && len(ties) > 0 &&
		!slices.ContainsFunc(ties, hasKey); isOpen && before.key != FirstKey &&
		(isRestarted || err != nil || before.tieCount == 0 && !p.isAtRunStart(rows, runStart)) &&
		rows.start != startAfterAnchor {
		if p.keyed = before; len(ties) > maxBufferedUnkeyedRows {
			runStart = len(rows.rows) + 1
		}
		return location{outcome: outcomeAhead, firstEvidence: max(runStart-1, 0)}, nil
	}
	if err != nil {
		return found, err
	}
	return p.completeLocation(rows, completed, found, isRestarted)
}

// precedesSmallerKey reports whether a key below that of the position follows an anchor without one. That is no loop if
// the window shows a key before the anchor, or if no consumed tie has a key, which a restart leaves unknown.
func (p *mixedProof) precedesSmallerKey(rows *window, runStart int) bool {
	if p.trailCount == 0 || p.trailCount >= p.keyed.tieCount || p.keyed.repeats.restartCount > 0 {
		return false
	}
	index := p.keyed.findAnchor(rows.rows[:runStart])
	return index >= 0 && int64(index+1) == rows.expectedCut && !slices.ContainsFunc(rows.rows[:index], hasKey)
}

// isAtRunStart reports whether an earlier search has found that the ties start at runStart.
func (p *mixedProof) isAtRunStart(rows *window, runStart int) bool {
	if runStart == 0 {
		return p.hasRunStart && !p.runStart.isKnown() && rows.start == startOfSelection
	}
	return p.runStart.matches(&rows.rows[runStart-1])
}

// completeLocation updates the state for found, which the keyed proof has made of completed.
func (p *mixedProof) completeLocation(rows, completed *window, found location, isRestarted bool) (location, error) {
	start, end := findTies(completed.rows, p.keyed.key)
	hasUnkeyedTies := p.hasUnkeyedTies || slices.ContainsFunc(rows.rows[start:end], lacksKey) ||
		p.keyed.search.tieCount > 0
	if isRestarted {
		p.marksUnkeyed, p.trailCount, p.trailDigest = p.marksUnkeyed || hasUnkeyedTies, 0, 0
		p.hasUnkeyedTies = p.hasUnkeyedTies && p.keyed.tieCount > 0
	}
	if p.keyed.tieCount == 0 {
		p.recordRunStart(rows.rows[:start], found.outcome)
	}
	plain := keyedProof{keyedPosition: p.keyed.keyedPosition, rules: p.plainRules}
	// The search passes the cut that the ids give, so its later windows without the rows that lack a key need the same rules.
	if found.outcome == outcomeAhead && p.keyed.rules == p.fixedRules && start < end && plain.canCompareIDs() {
		last := &rows.rows[end-1]
		p.hasUnkeyedTies = p.hasUnkeyedTies || last.Key.HasValue() && !plain.isBeforeAnchor(last)
	}
	if found.outcome != outcomeFound || p.keyed.rules != p.fixedRules {
		return found, nil
	}
	p.hasUnkeyedTies = p.hasUnkeyedTies || p.hasPassedUnkeyedTies && start == 0 && p.keyed.tieCount > 0
	// The ids contradict this cut, so a shorter window without the rows that lack a key needs the same rules to find it.
	if found.cut < len(rows.rows) {
		next := &rows.rows[found.cut]
		p.hasUnkeyedTies = p.hasUnkeyedTies || next.Key.HasValue() && plain.isBeforeAnchor(next)
	}
	// No id shows a cycle among these ties.
	if p.keyed.rules = p.looseRules; p.keyed.repeatsTies(completed.rows, found.cut) {
		return missed, newLeadBackError()
	}
	return found, nil
}

func (p *mixedProof) restartTies() error {
	if p.keyed.tieCount > 0 {
		p.mixedState = mixedState{marksUnkeyed: true}
	}
	defer p.selectRules(false)
	return p.keyed.restartTies()
}

// recordRunStart keeps the last row before the ties, which the reader may have to find again. earlier holds the rows of
// the window before them.
func (p *mixedProof) recordRunStart(earlier []ScannedRow, result outcome) {
	switch {
	case result == outcomeMissed && p.keyed.search.isWhole && len(earlier) == 0:
		p.hasRunStart, p.runStart = true, p.lastPassed
	case result == outcomeFound && len(earlier) == 0:
		p.hasRunStart, p.runStart = true, rowHash{}
	case result == outcomeFound:
		p.hasRunStart, p.runStart = true, newRowHash(earlier[len(earlier)-1].Hash, fullHashWidth)
	}
}

func (p *mixedProof) listRepeats(rows []ScannedRow) []bool {
	mayRepeat := p.keyed.listRepeats(completeKeys(rows, 0, p.keyed.key))
	// The rows of an unread gap precede the first row with a key.
	isInGap := p.keyed.repeats == unreadGapRepeats && p.keyed.tieCount == p.trailCount
	for index := 0; index < len(rows) && (p.marksUnkeyed || isInGap); index++ {
		if mayRepeat == nil {
			mayRepeat = make([]bool, len(rows))
		}
		mayRepeat[index] = mayRepeat[index] || lacksKey(rows[index])
		isInGap = isInGap && lacksKey(rows[index])
	}
	return mayRepeat
}

func (p *mixedProof) consumeRows(rows, _ []ScannedRow) {
	key, trailStart := p.keyed.key, findRunStart(rows, LastKey)
	if trailStart > 0 && rows[trailStart-1].Key != key {
		key = rows[trailStart-1].Key
		runStart := findRunStart(rows, key)
		p.keyed.keyedPosition, p.hasUnkeyedTies = p.keyed.moveTo(key), runStart == 0 && p.trailCount > 0
		if runStart == 0 {
			p.keyed.tieCount, p.keyed.tieDigest = p.trailCount, p.trailDigest
		}
		rows, trailStart = rows[runStart:], trailStart-runStart
	}
	if trailStart > 0 {
		p.trailCount, p.trailDigest = 0, 0
	}
	p.trailCount += int64(len(rows) - trailStart)
	p.trailDigest = addRowsToDigest(p.trailDigest, rows[trailStart:])
	p.hasUnkeyedTies = p.hasUnkeyedTies || slices.ContainsFunc(rows, lacksKey)
	p.hasRunStart, p.runStart, p.lastPassed, p.hasPassedUnkeyedTies = false, rowHash{}, rowHash{}, false
	if p.keyed.rules = p.plainRules; p.hasUnkeyedTies {
		p.keyed.rules = p.looseRules // It records the ranks.
	}
	p.keyed.consumeRows(completeKeys(rows, 0, key), nil)
	p.selectRules(false)
}
