// Package verify decides which rows of a reply are new, for a stream that has a key or ordered ids. It is pure.
//
// Invariant: given any Segment that the source held at some time during the walk, Locate passes no unread row that is unchanged,
// unless its Result says IsUnverified. It reads no cursor and no estimate, so a wrong hint costs requests and never a row.
//
//  1. A segment follows the position only if it starts its range, holds a consumed row, or comes from a keyset cursor.
//  2. A row with a smaller key is consumed.
//  3. Ties are consumed if their count and digest match, or if the source orders them and every reply has kept to that.
//     Otherwise they are delivered again, and those that can be repeats are marked.
package verify

import (
	"sort"

	"github.com/fedsearch/fedsearch/api"
	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/source"
)

// Start says what is known to precede a segment.
type Start uint8

// The values of Start.
const (
	// StartUnknown is a cursor that may lead anywhere. During a replay it follows the rows that were given to Pass.
	StartUnknown Start = iota
	// StartOfRange is the first row of the stream, or of a range that starts at or before the key of the position.
	StartOfRange
	// StartAfterAnchor is a cursor that the source gave for the point after the anchor.
	StartAfterAnchor
)

// Segment is consecutive rows of a stream, whose keys do not decrease.
type Segment struct {
	position.Rows
	Start Start
	// IsLast is true if the range ends with these rows.
	IsLast bool
	// ExpectedCut is the number of the rows that are consumed if the source has not changed. It is no evidence.
	ExpectedCut int64
	// RepeatedCount is the number of rows that two replies held. ExpectedCut counts them twice, as the source's offsets do.
	RepeatedCount int64
	// ReplyStarts holds the index of the first row of each reply, in ascending order.
	ReplyStarts []int
	// HasLedBack is true if an opaque cursor has given rows again, which explains a cut other than ExpectedCut.
	HasLedBack bool
	// MarkedHashes belong to the rows that a gateway has sent with MayRepeat, after it moved its own position back.
	MarkedHashes []uint64
}

// Outcome says where a position lies in relation to a segment.
type Outcome uint8

// The outcomes.
const (
	// Found means that the first Result.Cut rows are consumed, and the others are to be delivered.
	Found Outcome = iota
	// Ahead means that the rows after the segment are needed.
	Ahead
	// Missed means that the position must be sought from before its ties.
	Missed
)

// Result is the result of Locate.
type Result struct {
	Outcome Outcome
	Cut     int
	// FirstEvidence is the index of the first row on which the outcome rests. From there on, the rows must be consecutive.
	FirstEvidence int
	// IsUnverified is true if the position was accepted without proof.
	IsUnverified bool
	// RunEnd, if positive, is the index at which the ties end. The position must not pass it before they are checked.
	RunEnd int
	// BreaksTieOrder is true if ties of the segment follow none of the declared orders of ids.
	BreaksTieOrder bool
}

// NewFound returns the result for a position that follows the row before cut.
func NewFound(cut int) Result { return Result{Cut: cut, FirstEvidence: max(cut-1, 0)} }

// NewAhead returns the result for a position that lies beyond every row of segment.
func NewAhead(segment *Segment) Result {
	return Result{Outcome: Ahead, FirstEvidence: segment.CountRows()}
}

// CanVerify reports whether proof can be compared with a row.
func CanVerify(rules *position.Rules, proof *position.Proof) bool {
	return rules.HasKey || rules.IsOrderedByID() && (proof.LastID != "" || proof.TieCount == 0)
}

// Locate finds current, for which CanVerify holds, in segment. It records the orders that segment breaks, and moves the proof
// back if its ties have changed. It never moves the proof forward.
func Locate(rules *position.Rules, current *position.Position, segment *Segment) (Result, error) {
	wasOrdered := rules.OrdersTies(&current.Proof)
	breaksTieOrder, err := CheckTieOrder(rules, current, &segment.Rows)
	if err != nil {
		return Result{}, err
	}
	if segment.Start == StartAfterAnchor {
		if !leadsBackFrom(rules, &current.Proof, segment) {
			// Only token format 1 has such a cursor that is no keyset.
			return Result{IsUnverified: !rules.HasStableCursors(), BreaksTieOrder: breaksTieOrder}, nil
		}
		if err := CheckLeadBack(rules, current, &segment.Rows); err != nil {
			return Result{}, err
		}
	}
	run := findRun(rules, current, segment)
	result, err := run.locate(wasOrdered)
	result.BreaksTieOrder = breaksTieOrder
	return result, err
}

// Pass adds segment, which lies before the position, to the replay of current.
func Pass(rules *position.Rules, current *position.Position, segment *Segment) {
	run := findRun(rules, current, segment)
	current.Replay.IsWhole = run.isWhole
	if rules.HasKey {
		current.Replay.HasPassedValue = segment.Keys[segment.CountRows()-1] != position.FirstKey
		current.Replay.TieCount = run.countTiesBefore(run.end)
		current.Replay.TieDigest = run.digestTiesBefore(run.end)
	}
}

// CanReplayFrom reports whether a replay that starts with the first of rows leads to the position of proof.
func CanReplayFrom(rules *position.Rules, proof *position.Proof, rows *position.Rows) bool {
	if rules.HasKey && rows.Keys[0] != proof.Key {
		return rows.Keys[0].Compare(proof.Key) < 0
	}
	trend := selectIDTrend(rules, proof)
	return proof.LastID != "" && ListIDTrends(rows.IDs[0], proof.LastID)&trend != 0
}

// LeadsBack reports whether the first row of later sorts before the last row of earlier.
func LeadsBack(rules *position.Rules, proof *position.Proof, earlier, later *position.Rows) bool {
	hasInferredKey := later.HasInferredKey(0, 1) || earlier.HasInferredKey(earlier.CountRows()-1, earlier.CountRows())
	if hasInferredKey && later.Keys[0] == earlier.Keys[earlier.CountRows()-1] { // The source does not order these rows by id.
		return false
	}
	last := position.Proof{BrokenTrends: proof.BrokenTrends}
	earlier.SetAnchor(&last, earlier.CountRows()-1)
	return (rules.HasKey || rules.IsOrderedByID()) && CanReplayFrom(rules, &last, later)
}

// CheckLeadBack handles rows that the source gives directly after the anchor of current, and that sort before it. With a smaller
// key that is a fault. Among ties, either the cursor leads back or they do not follow their ids, which a replay has to tell.
func CheckLeadBack(rules *position.Rules, current *position.Position, rows *position.Rows) error {
	switch {
	case current.TieCount == 0:
	case rules.HasKey && rows.Keys[0] == current.Key:
		current.Replay.MustMeetAnchor = rules.OrdersTies(&current.Proof)
	default:
		return source.Errorf(api.SourceCursorLoop, "the cursor after row %d leads to a row that sorts before it; none was delivered again", current.RowCount)
	}
	return nil
}

// leadsBackFrom reports whether segment, which should follow the anchor of proof, starts before it or holds it without a mark.
func leadsBackFrom(rules *position.Rules, proof *position.Proof, segment *Segment) bool {
	rows := &segment.Rows
	if rows.CountRows() == 0 {
		return false
	}
	_, end := findTies(rules, proof.Key, rows)
	hasAnchor := proof.TieCount > 0 && !rules.HasFixedTies && proof.Anchor.FindID(rows.Hashes[:end]) >= 0
	return CanReplayFrom(rules, proof, rows) || hasAnchor && proof.Anchor.FindID(segment.MarkedHashes) < 0
}

// findTies returns the bounds of the rows with key.
func findTies(rules *position.Rules, key position.Key, rows *position.Rows) (start, end int) {
	if !rules.HasKey {
		return 0, rows.CountRows()
	}
	start = sort.Search(rows.CountRows(), func(index int) bool { return rows.Keys[index].Compare(key) >= 0 })
	end = sort.Search(rows.CountRows(), func(index int) bool { return rows.Keys[index].Compare(key) > 0 })
	return start, end
}
