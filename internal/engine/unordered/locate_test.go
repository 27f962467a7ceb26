package unordered

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/zeebo/xxh3"

	"github.com/fedsearch/fedsearch/internal/engine/position"
	"github.com/fedsearch/fedsearch/internal/engine/verify"
)

const consumedCount = 40

var testRules = position.Rules{MaxPageSize: 20}

// newConsumedStream returns the hashes of 60 rows, and the position after consumedCount of them.
func newConsumedStream() ([]uint64, position.Position) {
	hashes := make([]uint64, 60)
	for index := range hashes {
		hashes[index] = xxh3.HashString(strconv.Itoa(index))
	}
	current := position.Position{RowCount: consumedCount}
	current.TieCount = consumedCount
	current.Anchor = position.NewSignature(hashes[consumedCount-1], 0)
	current.Detectors.History = position.NewHistory(hashes[:consumedCount])
	return hashes, current
}

func TestMovedAnchorWithoutAVisiblePredecessorIsRejected(t *testing.T) {
	hashes, current := newConsumedStream()
	current.Replay = position.Replay{IsActive: true, IsWhole: true}
	// The anchor has changed places with the next row, which now precedes the segment.
	rows := position.Rows{Hashes: slices.Concat(hashes[consumedCount-1:consumedCount], hashes[consumedCount+1:])}
	result := Locate(&testRules, &current, &verify.Segment{Rows: rows})
	require.Equal(t, verify.Missed, result.Outcome)
}

func TestRowThatComesAgainIsCountedOnce(t *testing.T) {
	hashes, current := newConsumedStream()
	current.TieCount++
	current.Repeats.RowCount = 3
	segment := verify.Segment{Rows: position.Rows{Hashes: hashes}, Start: verify.StartOfRange, ExpectedCut: current.TieCount}
	result := Locate(&testRules, &current, &segment)
	require.Equal(t, verify.Found, result.Outcome)
	require.EqualValues(t, consumedCount, current.TieCount)
}
