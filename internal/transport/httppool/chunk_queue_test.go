package httppool

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestChunkQueueReturnsTheBytesInOrderAndHoldsNoSpareChunk(t *testing.T) {
	content := rand.NewChaCha8([32]byte{1})
	random := rand.New(content)
	lengths := []int{0, 1, 100, chunkBytes - 1, chunkBytes, chunkBytes + 1, 3 * chunkBytes}
	var queue chunkQueue
	var expected bytes.Buffer
	for range 2000 {
		buffer := make([]byte, lengths[random.IntN(len(lengths))])
		if random.IntN(2) == 0 {
			_, _ = content.Read(buffer)
			queue.write(buffer)
			expected.Write(buffer)
		} else {
			require.True(t, bytes.Equal(expected.Next(len(buffer)), buffer[:queue.read(buffer)]))
		}
		require.Equal(t, expected.Len(), queue.byteCount)
		require.LessOrEqual(t, len(queue.chunks), min(queue.byteCount, queue.byteCount/chunkBytes+2))
	}
	queue.reset()
	assert.Empty(t, queue.chunks)
	assert.Zero(t, queue.read(make([]byte, 1)))
}
