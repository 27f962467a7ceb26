package iterator

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestShortenedPositionMarksItsFormerAnchor(t *testing.T) {
	rows := []ScannedRow{{Hash: 0x1234_5678}, {Hash: 0x0bad_5678}}
	for _, rowCount := range []int64{0, 40} {
		state := KeylessState{RowCount: rowCount, AnchorHash: 7, AnchorWidth: fullHashWidth, FormerAnchorHash: rows[0].Hash, FormerAnchorWidth: fullHashWidth}
		for detail := DetailFull; detail <= DetailMinimal; detail++ {
			shortened, err := decodeAnchorProof(&Contract{}, state.NewContinuation().Shorten(detail))
			require.NoError(t, err)
			require.Equal(t, []bool{true, detail == DetailMinimal}, shortened.listRepeats(rows), "rowCount %d, detail %d", rowCount, detail)
		}
	}
}
