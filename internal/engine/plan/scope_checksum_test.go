package plan

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestChecksumDecodesAsManyHashesAsItsLengthAllows(t *testing.T) {
	const sourceCount = 280
	random := rand.New(rand.NewPCG(1, 0))
	for range 3000 {
		checksum := make(ScopeChecksum, MinChecksumLength+random.IntN(MaxChecksumLength-MinChecksumLength+1))
		expected, changedCount := make([]int, sourceCount), random.IntN(len(checksum))
		for _, index := range random.Perm(sourceCount)[:changedCount] {
			expected[index] = 1 + random.IntN(ChecksumModulus-1)
			checksum.addHash(index, expected[index])
		}
		actual, isDecoded := checksum.decodeHashes(sourceCount)
		require.Equal(t, 2*changedCount < len(checksum), isDecoded, "%d hashes in %v", changedCount, checksum)
		if isDecoded {
			require.Equal(t, expected, actual)
		}
	}
}
