package legacy

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/bitdiff"
	"github.com/fedsearch/fedsearch/internal/base/bitstream"
)

func TestOnlyAPatchThatChangesNothingIsConverted(t *testing.T) {
	t.Parallel()
	random := rand.NewChaCha8([32]byte{})
	for size := 16; size < 200; size++ {
		predicted := make([]byte, size)
		_, _ = random.Read(predicted)
		isConverted := func(actual []byte) bool {
			patch := bitstream.NewWriter(nil)
			patch.WriteBits(random.Uint64()>>(64-patchChecksumWidth), patchChecksumWidth)
			bitdiff.Write(patch, predicted, actual)
			return isIdentityPatch(patch.Finish())
		}
		edited := slices.Clone(predicted)
		edited[size/2] ^= 1
		require.True(t, isConverted(predicted), "size %d", size)
		require.False(t, isConverted(edited), "size %d, with a literal", size)
		require.False(t, isConverted(slices.Concat(predicted[8:], predicted[:8])), "size %d, with only copies", size)
	}
}
