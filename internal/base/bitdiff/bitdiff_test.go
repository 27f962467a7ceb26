package bitdiff

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/fedsearch/fedsearch/internal/base/bitstream"
)

// requireRoundTrip returns the size of the difference.
func requireRoundTrip(t *testing.T, base, target []byte) int {
	writer := &bitstream.Writer{}
	Write(writer, base, target)
	encoded := writer.Finish()
	reader := bitstream.NewReader(encoded)
	require.True(t, bytes.Equal(target, Read(reader, base)))
	require.NoError(t, reader.Err())
	return len(encoded)
}

func TestDifferenceGrowsWithTheChangedFields(t *testing.T) {
	const maxBytesPerChange = 8 + 6
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var base, target bitstream.Writer
		changeCount := 0
		for range random.IntN(500) {
			value, width := random.Uint64(), 1+random.IntN(64)
			base.WriteBits(value, width)
			if random.IntN(20) == 0 {
				value, width = random.Uint64(), random.IntN(65)
				changeCount++
			}
			target.WriteBits(value, width)
		}
		require.LessOrEqual(t, requireRoundTrip(t, base.Finish(), target.Finish()), (changeCount+1)*maxBytesPerChange, "seed %d", seed)
	}
}

func FuzzDifference(f *testing.F) {
	f.Add([]byte{}, []byte{})
	f.Add([]byte{1}, make([]byte, 100))
	f.Add(make([]byte, 10), make([]byte, 100))
	f.Add([]byte("the base of a difference"), []byte("a difference of the base"))
	f.Fuzz(func(t *testing.T, base, target []byte) {
		base, target = base[:min(len(base), MaxSize)], target[:min(len(target), MaxSize)]
		requireRoundTrip(t, base, target)
		require.LessOrEqual(t, len(Read(bitstream.NewReader(target), base)), MaxSize)
	})
}
