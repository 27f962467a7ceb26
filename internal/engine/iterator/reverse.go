package iterator

import (
	"slices"

	"github.com/fedsearch/fedsearch/internal/source"
)

// reverse returns Batch.Reversed for the first of rows, which follows before. isLast is true if rows end their
// selection.
func reverse(contract *Contract, before *keyedPosition, rows []ScannedRow, isLast bool) *Continuation {
	key := rows[0].Key
	switch {
	case before.key == key && before.tieCount > 0:
		return reverseInsideRun(contract, rows, isLast)
	case before.key == key && before.repeats.restartCount > 0:
		// The walk stood inside this run, and no longer knows where. Any of its rows may lie on either side, also after
		// the walk has turned back here.
		reversed := keyedPosition{key: key.Reverse(), repeats: tieRepeats{marksTies: true, restartCount: 1}}
		return &Continuation{Key: reversed.key, Position: reversed.encode()}
	}
	if next, exists := GetKeyAfter(key.Reverse(), !contract.Ordering.IsDescending); exists {
		return &Continuation{Key: next}
	}
	ended := keyedPosition{key: LastKey, streamState: streamState{tail: tailAbsent}}
	return &Continuation{Key: LastKey, Position: ended.encode()}
}

// countLeadingCopies returns the number of rows that the first one and its following copies take.
func countLeadingCopies(rows []ScannedRow) int {
	index := slices.IndexFunc(rows, func(row ScannedRow) bool { return !row.PrecedesCopy })
	if index < 0 {
		return len(rows)
	}
	return index + 1
}

// reverseInsideRun is reverse for a row that ties may precede. In the opposite order, it and the later ties are
// consumed.
func reverseInsideRun(contract *Contract, rows []ScannedRow, isLast bool) *Continuation {
	capabilities := &contract.Capabilities
	_, tieCount := findTies(rows, rows[0].Key)
	isRunEnded := tieCount < len(rows) || isLast
	hasPartialDigest := !isRunEnded && tieCount >= minDigestTies && capabilities.HasMovableTies()
	if hasPartialDigest {
		tieCount = min(tieCount, max(minDigestTies, countLeadingCopies(rows)+1)) // A digest of copies alone is not trusted.
	}
	position := keyedPosition{key: rows[0].Key.Reverse(), tieCount: int64(tieCount)}
	position.setAnchor(&rows[0])
	if isRunEnded || hasPartialDigest {
		position.tieDigest = addRowsToDigest(0, rows[:tieCount])
	} else {
		position.tieCount++ // It is a lower bound, and a single tie would imply its digest.
	}
	opposite := *contract
	opposite.Ordering.IsDescending = !contract.Ordering.IsDescending
	reversed := &keyedProof{keyedPosition: position, rules: newKeyedRules(&opposite, &position)}
	var cursor source.Cursor
	if (capabilities.ReversesCursors || rows[0].HasReversibleCursor) && rows[0].Cursor != "" {
		cursor = source.NewCursor(rows[0].Cursor)
	}
	return new(reversed.newContinuation(cursor))
}
