package position

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExtremeRaisesNoAlarmOnDistinctRows(t *testing.T) {
	random := rand.NewPCG(1, 2)
	var detectors Detectors
	for rowCount := range int64(100_000_000) {
		if detectors.AddRank(rowCount, random.Uint64()) {
			require.FailNow(t, "false alarm", "after %d rows", rowCount)
		}
	}
}

func TestExtremeCatchesEveryCycleWithinItsBound(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 2000 {
		hashes := make([]uint64, 2+random.IntN(3000)>>random.IntN(8))
		for index := range hashes {
			hashes[index] = random.Uint64()
		}
		cycleStart, distinctCount := random.IntN(len(hashes)), int64(len(hashes))
		var detectors Detectors
		rowCount := int64(0)
		for index := 0; !detectors.AddRank(rowCount, hashes[index]); rowCount++ {
			if rowCount%10 == 0 { // A full token does this.
				detectors.Extreme = detectors.Extreme >> ShortRankShift << ShortRankShift
			}
			if index++; index == len(hashes) {
				index = cycleStart
			}
			if rowCount > 6*distinctCount+2*firstEpochLength {
				require.FailNow(t, "cycle was not caught", "%d rows, then back to row %d", distinctCount, cycleStart)
			}
		}
		require.LessOrEqual(t, CountRowsBeforeAnyRepeat(rowCount), distinctCount)
	}
}
